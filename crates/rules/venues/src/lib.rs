//! Runs each block on the venue of its version, and converts the state from each layout to the next.
//!
//! Only this crate knows of the frozen venues. The live venue runs versions 6 and 7.

mod rounds;
mod to_v5;
mod to_v6;

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::{Context, Conversion, Listed, Reading, Rules, Trader, Uncounted};
use venue::Venue;
use wire::{
    Command, Deployment, Height, Key, LedgerId, MarketId, Message, Outcome, Price, Query, Refusal,
    SeizureId, Usd, Version, View,
};

use crate::rounds::Rounds;
use crate::to_v5::ToV5;
use crate::to_v6::ToV6;

/// The venue as replicas run it. A state is converted in the first block of a later version.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Versioned {
    /// It only replays a log, and answers no query.
    V1(Box<venue_v1::Venue>),
    /// Versions 2 and 3, which share a layout. It only replays, too.
    V3(Box<venue_v3::Venue>),
    /// Versions 4 and 5, which share another.
    V5(Box<venue_v5::Venue>),
    /// The live venue, for versions 6 and 7.
    V6(Box<Venue>),
}

/// Evaluates `$body` with whichever venue this is, or `$v1` for version 1.
macro_rules! with_venue {
    ($self:ident, $venue:ident => $body:expr, $old:pat => $v1:expr) => {
        match $self {
            Self::V6($venue) => $body,
            Self::V5($venue) => $body,
            Self::V3($venue) => $body,
            Self::V1($old) => $v1,
        }
    };
}

impl Versioned {
    /// What the reporters last said of a market's price, whether or not it is the mark.
    pub fn last_reported(&self, market: MarketId) -> Option<Price> {
        match self {
            Self::V6(it) => it.last_reported(market),
            Self::V5(it) => it.shared.listings.market(market).ok()?.pricing.last_reported(),
            Self::V3(_) | Self::V1(_) => None,
        }
    }

    /// The expiry of the lien that an unconfirmed seizure is on.
    pub fn expiry_under(&self, ledger: LedgerId, seizure: SeizureId) -> Option<Height> {
        match self {
            Self::V6(it) => it.expiry_under(ledger, seizure),
            Self::V5(it) => Some(it.traders.claims.seized_place(ledger, seizure)?.expiry),
            Self::V3(_) | Self::V1(_) => None,
        }
    }

    /// Converts the state to the layout of `version`, if it has an earlier one.
    pub fn convert_to(&mut self, version: Version) {
        if let Self::V1(old) = self
            && version > Version::V1
        {
            *self = Self::V3(Box::new(venue_v3::Venue::upgraded(old)));
        }
        if matches!(self, Self::V3(_)) && version > Version::V3 {
            *self = Rounds::<ToV5>::default().complete(self);
        }
        if matches!(self, Self::V5(_)) && version > Version::V5 {
            *self = Rounds::<ToV6>::default().complete(self);
        }
    }
}

impl Rules for Versioned {
    const AWAITS_PROOFS: bool = Venue::AWAITS_PROOFS;

    /// Replicas compare founding states byte for byte, so every release founds the same one from a file.
    fn found(deployment: &Deployment, ledger: LedgerId) -> Self {
        match deployment.founding_version {
            None => Self::V3(Box::new(venue_v3::Venue::found(deployment, ledger))),
            Some(Version::V6 | Version::V7) => Self::V6(Box::new(Venue::found(deployment, ledger))),
            Some(other) => unreachable!("no venue is founded on {other:?}"),
        }
    }

    fn load_v1(reader: &mut impl io::Read) -> io::Result<Self> {
        BorshDeserialize::deserialize_reader(reader).map(Self::V1)
    }

    fn execute(
        &mut self,
        context: &mut Context,
        inbox: &[(LedgerId, Message)],
        commands: &[&Command],
    ) -> Vec<Outcome> {
        self.convert_to(context.version);
        // Version 3 changed what the survey counts, and a ledger that skips it must count again too.
        if let Self::V5(venue) = self
            && context.upgraded_from.is_some_and(|from| from < Version::V3)
        {
            venue.treasury.fund.survey.restart();
        }
        with_venue!(
            self,
            it => it.execute(context, inbox, commands),
            old => venue_v3::versioned::replay(old, context, inbox, commands)
        )
    }

    fn can_time_an_outage(&self) -> bool {
        with_venue!(self, it => it.can_time_an_outage(), _ => false)
    }

    fn time_outage(&mut self, context: &Context, commands: &[&Command]) -> Uncounted {
        self.convert_to(context.version);
        with_venue!(self, it => it.time_outage(context, commands), _ => Uncounted::default())
    }

    fn query(&self, context: Context, query: &Query) -> Result<View, Refusal> {
        with_venue!(
            self,
            it => it.query(context, query),
            _ => Err(Refusal::unavailable("the venue is replaying its log for an upgrade"))
        )
    }

    fn holders(&self) -> Vec<Key> {
        with_venue!(self, it => it.holders(), _ => vec![])
    }

    fn reporters(&self) -> Vec<Key> {
        match self {
            Self::V6(it) => it.reporters(),
            Self::V5(it) => it.shared.terms.reporters.clone(),
            Self::V3(it) => it.terms.reporters.clone(),
            Self::V1(it) => it.terms.reporters.clone(),
        }
    }

    fn trader(&self, signer: &Key, account: Option<&Key>) -> Option<Trader> {
        match self {
            Self::V6(it) => it.trader(signer, account),
            Self::V5(it) => trader_of_v5(it, signer, account.unwrap_or(signer)),
            Self::V3(_) | Self::V1(_) => None,
        }
    }

    fn stake(&self, command: &Command) -> u64 {
        if let Self::V6(it) = self { it.stake(command) } else { 0 }
    }

    fn warm_traders(&self, keys: &[Key]) {
        match self {
            Self::V6(venue) => venue.warm_traders(keys),
            Self::V5(venue) => {
                let accounts = &venue.traders.accounts;
                accounts.guess_all(keys).into_iter().for_each(|id| accounts.warm_row(id));
            }
            Self::V3(_) | Self::V1(_) => {}
        }
    }

    fn read(&mut self, context: Context, query: &Query) -> Reading<Self> {
        match self {
            Self::V6(venue) => venue.read(context, query).within_some(|it| match it {
                Self::V6(venue) => Some(&mut **venue),
                _ => None,
            }),
            Self::V5(venue) => venue.read(context, query).within_some(|it| match it {
                Self::V5(venue) => Some(&mut **venue),
                _ => None,
            }),
            Self::V3(_) | Self::V1(_) => Reading::now(self.query(context, query)),
        }
    }

    fn read_part(&mut self, query: &Query) -> Option<Reading<Self>> {
        let Self::V6(venue) = self else { return None };
        Some(venue.read_part(query)?.within_some(|it| match it {
            Self::V6(venue) => Some(&mut **venue),
            _ => None,
        }))
    }

    fn tables(&mut self) -> Vec<Listed<'_>> {
        with_venue!(self, it => it.tables(), _ => vec![])
    }

    fn reindex(&mut self) -> io::Result<()> {
        with_venue!(self, it => it.reindex(), _ => Ok(()))
    }

    fn prepare(&mut self) {
        with_venue!(self, it => it.prepare(), _ => ())
    }

    fn drop_indexes(&mut self) {
        match self {
            Self::V6(venue) => venue.drop_indexes(),
            Self::V5(venue) => {
                venue.books.drop_indexes();
                venue.treasury.repairs.all_totals().for_each(|totals| totals.drop_index());
            }
            Self::V3(_) | Self::V1(_) => {}
        }
    }

    fn begin_conversion(&self, to: Version) -> Option<Box<dyn Conversion<Self>>> {
        match self {
            Self::V3(_) if to > Version::V3 => Some(Box::new(Rounds::<ToV5>::default())),
            Self::V5(_) if to > Version::V5 => Some(Box::new(Rounds::<ToV6>::default())),
            _ => None,
        }
    }

    fn counted_rows(&self) -> u32 {
        with_venue!(self, it => it.counted_rows(), _ => 0)
    }

    fn sources(&self) -> &'static [certified::Source] {
        with_venue!(self, it => it.sources(), _ => &[])
    }

    fn totals(&self) -> certified::Totals {
        match self {
            Self::V6(venue) => venue.totals(),
            Self::V5(venue) => venue.totals(),
            Self::V3(_) | Self::V1(_) => unreachable!("nothing is certified before version 4"),
        }
    }

    fn has_work(&self) -> bool {
        with_venue!(self, it => it.has_work(), _ => false)
    }
}

fn trader_of_v5(venue: &venue_v5::Venue, signer: &Key, account: &Key) -> Option<Trader> {
    if let Some(family) = venue.family_trader(signer, account) {
        return Some(family);
    }
    let venue_v5::Venue { shared, traders, .. } = venue;
    let id = traders.accounts.find(account)?;
    let account = &traders.accounts[id];
    let mut agents = account.agents.iter().filter(|it| shared.now < it.until);
    let credits = account.holdings.iter().map(|holding| {
        let [backing, ..] = holding.tallies();
        shared.listings[holding.asset].credit(backing.claimed)
    });
    (account.key == *signer || agents.any(|it| it.key == *signer)).then(|| Trader {
        account: id.0,
        credit: credits.sum::<Usd>() + account.cash.max(Usd::ZERO),
        has_positions: !account.positions().is_empty(),
    })
}
