//! What a scenario came to, added up from the venue's events.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use venues::Versioned;
use wire::*;

use crate::copy::{Loaded, listings, margin, totals};
use crate::scenario::prices;

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Forecast {
    /// The block that it starts from.
    pub at: BlockInfo,
    /// How much of the venue's time it covers.
    pub lasted: Span,
    /// The prices that moved, or ended in doubt.
    pub prices: Vec<PriceMove>,
    /// The ledgers whose links were not fresh at the start, and so stayed dark.
    pub stale_links: Vec<String>,
    /// How many accounts fell into breach.
    pub breached: u64,
    /// How many had positions closed by force, and how many of those were bankrupt.
    pub liquidated: u64,
    pub bankrupt: u64,
    /// How many had profitable positions closed against those.
    pub deleveraged: u64,
    /// How many are still in breach at the end, waiting for the book or for a price.
    pub still_in_breach: u64,
    /// The value of the positions closed by force, and how much of that the fund took over.
    pub closed: Usd,
    pub taken_over: Usd,
    pub seized: Vec<Seized>,
    /// The insurance fund's value.
    pub fund_before: Usd,
    pub fund_lowest: Usd,
    pub fund_after: Usd,
    /// The largest deficit just before a dark ledger is back, or at the end. Payouts are cut by it.
    pub deficit_highest: Usd,
    /// What write-downs took from traders' gains.
    pub written_down: Usd,
    /// How many accounts were affected in any way, of which `accounts` lists the worst.
    pub affected: u64,
    pub accounts: Vec<Affected>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PriceMove {
    pub name: String,
    pub before: Option<Price>,
    pub after: Option<Price>,
    pub doubt: Option<Doubt>,
}

/// What was seized of one asset.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Seized {
    pub asset: String,
    pub amount: Amount,
    /// The debt that it paid.
    pub value: Usd,
    /// How much of `amount` reached its lien only after that had expired.
    pub late: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Affected {
    pub account: Key,
    #[serde(flatten)]
    pub harm: Harm,
    pub equity_before: Usd,
    pub equity_after: Usd,
}

/// What happened to one account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Harm {
    pub breached: bool,
    pub bankrupt: bool,
    /// The value of its positions that were closed by force, and the fees for that.
    pub closed: Usd,
    pub fees: Usd,
    /// The value of its positions that were closed against another account's.
    pub deleveraged: Usd,
    /// The debt that seizures of its collateral paid.
    pub seized: Usd,
    pub written_down: Usd,
}

#[derive(Default)]
pub(crate) struct Tally {
    forecast: Forecast,
    accounts: HashMap<Key, Harm>,
    seized: BTreeMap<AssetId, Seized>,
    /// The seizures that the scenario has issued, and their ledgers have yet to answer.
    unconfirmed: HashSet<SeizureId>,
}

impl Tally {
    pub fn new(&Risk { fund_value, .. }: &Risk) -> Self {
        let forecast =
            Forecast { fund_before: fund_value, fund_lowest: fund_value, ..Forecast::default() };
        Self { forecast, ..Self::default() }
    }

    /// Takes a block's events, and the fund's value after it.
    pub fn add(&mut self, events: &[Event], fund_value: Usd) {
        events.iter().for_each(|event| self.count(event));
        self.forecast.fund_lowest = fund_value.min(self.forecast.fund_lowest);
    }

    pub fn add_deficit(&mut self, deficit: Usd) {
        self.forecast.deficit_highest = deficit.max(self.forecast.deficit_highest);
    }

    fn count(&mut self, event: &Event) {
        match *event {
            Event::Breach { account, .. } => self.of(account).breached = true,
            Event::Bankruptcy { account, .. } => {
                let harm = self.of(account);
                (harm.breached, harm.bankrupt) = (true, true);
            }
            Event::Fill { account, fill } => self.count_fill(account, &fill),
            Event::Seizure { account, seizure, .. } => {
                self.unconfirmed.insert(seizure.id);
                self.of(account).seized += seizure.value;
                let seized = self.seized.entry(seizure.asset).or_default();
                seized.amount += seizure.amount;
                seized.value += seizure.value;
            }
            Event::SeizureSettled { account, seizure, executed } => {
                let is_counted = self.unconfirmed.remove(&seizure.id);
                if !executed {
                    self.count_late(account, &seizure, is_counted);
                }
            }
            Event::Cash { account, reason: CashReason::WriteDown, change, .. } => {
                self.of(account).written_down -= change;
            }
            _ => {}
        }
    }

    /// A late seizure pays nothing. One that was issued before the scenario is not yet counted.
    fn count_late(&mut self, account: Key, seizure: &Seizure, is_counted: bool) {
        let unpaid = if is_counted { seizure.value } else { Usd::ZERO };
        self.of(account).seized -= unpaid;
        let seized = self.seized.entry(seizure.asset).or_default();
        seized.value -= unpaid;
        seized.late += seizure.amount;
        if !is_counted {
            seized.amount += seizure.amount;
        }
    }

    fn count_fill(&mut self, account: Key, fill: &Fill) {
        let value = Usd(fill.notional.0.abs());
        match (fill.kind, fill.maker) {
            (FillKind::Order, _) | (FillKind::Liquidation | FillKind::Lapse, true) => {}
            (FillKind::Takeover, true) => self.forecast.taken_over += value,
            (FillKind::Deleverage, true) => self.of(account).deleveraged += value,
            _ => {
                let harm = self.of(account);
                harm.closed += value;
                harm.fees += fill.fee;
            }
        }
    }

    fn of(&mut self, account: Key) -> &mut Harm {
        self.accounts.entry(account).or_default()
    }

    /// `after` is the venue at the end. The `limit` worst accounts are listed.
    pub fn finish(
        mut self,
        before: &Loaded,
        after: &Versioned,
        lasted: Span,
        limit: usize,
    ) -> Result<Forecast, Refusal> {
        self.accounts.remove(&Key::FUND);
        let mut accounts = Vec::from_iter(self.accounts);
        accounts.sort_unstable_by_key(|(key, it)| {
            (Reverse((it.closed, it.breached, it.written_down, it.deleveraged, it.seized)), *key)
        });
        let harms = || accounts.iter().map(|(_, harm)| harm);
        let count = |holds: fn(&Harm) -> bool| harms().filter(|it| holds(it)).count() as u64;
        let affected = |&(account, harm): &(Key, Harm)| Affected {
            account,
            harm,
            equity_before: margin(&before.venue, account).equity,
            equity_after: margin(after, account).equity,
        };
        let (risk, listed) = (totals(after)?, listings(after)?);
        let named = |(asset, seized): (AssetId, Seized)| Seized {
            asset: listed.assets[asset.index()].asset.name.clone(),
            ..seized
        };
        Ok(Forecast {
            at: before.context.block,
            lasted,
            prices: price_moves(&listings(&before.venue)?, &listed),
            stale_links: before.stale_links(),
            breached: count(|it| it.breached),
            liquidated: count(|it| it.closed > Usd::ZERO),
            bankrupt: count(|it| it.bankrupt),
            deleveraged: count(|it| it.deleveraged > Usd::ZERO),
            still_in_breach: risk.in_breach,
            closed: harms().map(|it| it.closed).sum(),
            seized: self.seized.into_iter().map(named).collect(),
            fund_after: risk.fund_value,
            written_down: harms().map(|it| it.written_down).sum(),
            affected: accounts.len() as u64,
            accounts: accounts.iter().take(limit).map(affected).collect(),
            ..self.forecast
        })
    }
}

fn price_moves(before: &Listings, after: &Listings) -> Vec<PriceMove> {
    let old = BTreeMap::from_iter(prices(before).map(|(_, of, price, _)| (of, price)));
    let moves = prices(after).map(|(name, of, after, doubt)| PriceMove {
        name: name.to_owned(),
        before: old.get(&of).copied().flatten(),
        after,
        doubt,
    });
    moves.filter(|it| it.before != it.after || it.doubt.is_some()).collect()
}
