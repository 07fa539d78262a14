//! What three link keys sign at each cut.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{
    Amount, AssetId, BlockInfo, DeploymentId, FinePrice, Frontier, Hash, Height, KeySet, LedgerId,
    Price, Rate, Span, Stamp, Usd,
};

use crate::Fault;

/// How far ahead of a signer's or a reader's wall clock a state may be dated.
pub const CLOCK_SKEW_MAX: Span = Span::seconds(5);

/// One ledger after one block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct State {
    pub deployment: DeploymentId,
    pub ledger: LedgerId,
    pub block: BlockInfo,
    /// How far the block's stamp is ahead of the replicas' wall clocks.
    pub clock_offset: Span,
    /// When it was last restored from a backup. States from before that may have been abandoned.
    pub restored: Option<Stamp>,
    /// In order of peer.
    pub links: Vec<LinkEnd>,
    pub totals: Totals,
    /// Of the trees of [records](crate::records).
    pub roots: Vec<Hash>,
    /// Of all that the ledger stores, in its own layout.
    pub rest: Hash,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LinkEnd {
    pub peer: LedgerId,
    pub frozen: bool,
    /// At the venue: whether it awaits the statement that ends a repair.
    pub restating: bool,
    /// The epoch of the last repair, or 0.
    pub lane_epoch: u32,
    pub peer_keys: KeySet,
    /// The age of the newest of its own stamps that the peer has echoed. The peer had not retired
    /// `peer_keys` then, and may have since.
    pub lag: Option<Span>,
    /// At the venue: a height that the peer cannot have passed. It is [`Height::NEVER`] for a retired
    /// ledger, and [unmeasured](Height::unmeasured) after an outage that only wall clocks timed.
    pub upper: Option<Height>,
    /// By lane.
    pub sent: Vec<Frontier>,
    pub applied: Vec<Frontier>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Totals {
    Venue(VenueTotals),
    Collateral(Vec<AssetSupply>),
    /// A collateral ledger that has a gate.
    Gated(Vec<AssetSupply>, crate::GateTotals),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VenueTotals {
    /// Each one's id is its place.
    pub markets: Vec<MarketMark>,
    pub assets: Vec<AssetCount>,
    /// What the venue reckons would be left if everyone were paid, and every debt collected.
    pub fund_value: Usd,
    /// Whether some claims have yet to be moved in or out of [`AssetCount::credited`].
    pub is_ageing: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MarketMark {
    pub mark: Price,
    pub funding_index: FinePrice,
    pub maintenance_margin: Rate,
}

/// An asset as the venue counts it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AssetCount {
    pub name: String,
    pub ledger: LedgerId,
    /// Zero until it has been reported.
    pub price: Price,
    /// While it is, units that were locked since may give less credit than that price would.
    pub in_doubt: bool,
    pub haircut: Rate,
    pub conversion_fee: Rate,
    pub claimed: Amount,
    /// The part of `claimed` that gives credit, and that credit.
    pub credited: Amount,
    pub credit: Usd,
    /// What is proven to be in the pool, less the payouts issued.
    pub pool: Amount,
    pub in_flight: Amount,
    /// The part of `pool` and `in_flight` that is held for its owners.
    pub held: Amount,
}

/// An asset as its own ledger counts it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AssetSupply {
    pub asset: AssetId,
    pub free: Amount,
    pub locked: Amount,
    pub pool: Amount,
}

impl State {
    /// This is also the hash by which replicas compare and endorse a snapshot.
    pub fn hash(&self) -> Hash {
        Hash::of(&[&wire::encode(self)])
    }

    /// What a link key signs for the state with this `hash`.
    pub fn signing_bytes(hash: Hash) -> Vec<u8> {
        [b"tidewater/state/1\0", &hash.0[..]].concat()
    }

    /// The time of its block by the replicas' wall clocks.
    pub fn time(&self) -> Stamp {
        Stamp(self.block.stamp.0.saturating_sub(self.clock_offset.0))
    }

    pub fn link(&self, peer: LedgerId) -> Option<&LinkEnd> {
        self.links.iter().find(|link| link.peer == peer)
    }

    pub fn venue_totals(&self) -> Result<&VenueTotals, Fault> {
        let Totals::Venue(totals) = &self.totals else { return Err(Fault::Misaddressed) };
        Ok(totals)
    }

    pub fn supplies(&self) -> Result<&[AssetSupply], Fault> {
        let (Totals::Collateral(supplies) | Totals::Gated(supplies, _)) = &self.totals else {
            return Err(Fault::Misaddressed);
        };
        Ok(supplies)
    }
}

/// Refuses what is dated more than `limit` before `now`, or well after it.
pub fn require_recent(time: Stamp, now: Stamp, limit: Span) -> Result<(), Fault> {
    match (now.since(time), time.since(now)) {
        (age, _) if age > limit => Err(Fault::TooOld { age: Span::millis(age.0 / 1_000), limit }),
        (_, ahead) if ahead > CLOCK_SKEW_MAX => Err(Fault::InTheFuture(ahead)),
        _ => Ok(()),
    }
}
