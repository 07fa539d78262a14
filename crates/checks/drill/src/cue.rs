//! What a drill's conductor and its senders say to each other, on one machine or across many.

use audit::Observation;
use borsh::{BorshDeserialize, BorshSerialize};
use tokio::sync::mpsc;
use wire::{Asset, Key, LedgerId, Listings, Market, MarketId, Price, Span};

use crate::measure::Tally;
use crate::scenario::Source;

/// From the conductor to every sender, in this order.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Cue {
    /// Load your part of the population. Answered by `Loaded`.
    Load(Box<Part>),
    /// Load the accounts that events need, and fill the books. Answered by `Prepared`.
    Prepare,
    /// Measuring starts this long from now. Answered by `Done` when all has settled.
    Start { after: Span },
}

/// From a sender to the conductor.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Word {
    /// Receipts, for the audit.
    Told(Vec<Observation>),
    /// What has happened since the last tally.
    Tally(Box<Tally>),
    /// The value of the collateral that was locked, in dollars.
    Loaded {
        collateral: f64,
    },
    Prepared(Prepared),
    Done,
    Failed(String),
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Prepared {
    /// How long the liens need, from now, to have the lives that the scenario asks for.
    pub wait: Span,
    /// The accounts that are to go into breach.
    pub breaching: Vec<Key>,
    /// The accounts that send backlogs.
    pub backlogging: Vec<Key>,
}

/// One sender's share of a drill.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Part {
    pub number: u64,
    pub of: u64,
    pub source: Source,
    pub board: Board,
    /// Makes this run's accounts new ones, on a cluster that has seen other runs.
    pub run: [u8; 16],
}

/// What the venue lists, with the prices at which the population is loaded.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Board {
    pub listings: Listings,
    /// The market of each `breach` event. The scenario's own markets are the first ones listed.
    pub breach_markets: Vec<MarketId>,
}

/// The conductor's end of the line to one sender.
pub type Cues = mpsc::UnboundedSender<Cue>;
/// Where senders send their words.
pub type Words = mpsc::UnboundedSender<Word>;

impl Part {
    /// This sender's numbers among `0..count`.
    pub fn own(&self, count: u64) -> impl Iterator<Item = u64> + Clone + use<> {
        (self.number..count).step_by(self.of as usize)
    }
}

impl Board {
    pub fn market(&self, id: MarketId) -> (&Market, Price) {
        let listed = &self.listings.markets[id.index()];
        (&listed.market, listed.mark.unwrap_or_default())
    }

    /// The asset that the drill uses on `ledger`, which is the first that it holds.
    pub fn asset(&self, ledger: LedgerId) -> (&Asset, Price) {
        let listed = self.listings.assets.iter().find(|listed| listed.asset.ledger == ledger);
        let listed = listed.expect("the conductor has checked that each ledger has an asset");
        (&listed.asset, listed.price.unwrap_or_default())
    }
}
