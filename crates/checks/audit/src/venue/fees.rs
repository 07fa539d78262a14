//! Fees: each side pays the rate of its market or its tier, and no rebate passes the taker's fee.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use super::Venue;
use super::account::Book;
use super::trading::is_off_book;
use crate::Map;
use crate::report::{Findings, require};
use crate::wide::{Wide, ZERO, wide};

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Fees {
    tiers: Vec<FeeTier>,
    period: u64,
    /// In this period, and in the one before.
    traded: [Map<Key, Traded>; 2],
    #[borsh(skip)]
    recent: Map<Key, Recent>,
}

/// From version 4, an account's volume in this block. A market may not have seen that in others.
#[derive(Clone, Copy, Default)]
struct Recent {
    all: Wide,
    /// The market of its last fill, and its volume there since it last filled elsewhere.
    market: MarketId,
    run: Wide,
}

impl Recent {
    fn seen_by(self, market: MarketId) -> Wide {
        if market == self.market { self.run } else { ZERO }
    }
}

/// Bounds on a volume. The venue forgets it when it closes an empty account, which has no event.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Traded {
    least: Wide,
    most: Wide,
}

impl Fees {
    pub fn operate(&mut self, operation: &Operation) {
        if let Operation::SetFeeTiers { tiers } = operation {
            self.tiers.clone_from(tiers);
        }
    }

    pub fn advance(&mut self, now: Stamp) {
        self.recent.clear();
        let period = now.0 / VOLUME_PERIOD.0;
        for _ in 0..period.saturating_sub(self.period).min(2) {
            self.traded = [Map::default(), std::mem::take(&mut self.traded[0])];
        }
        self.period = period;
    }

    pub fn import(&mut self, account: Key, said: Volume, now: Stamp) {
        self.advance(now);
        for (traded, volume) in self.traded.iter_mut().zip([said.this_period, said.last_period]) {
            traded.insert(account, Traded { least: wide(volume), most: wide(volume) });
        }
    }

    /// The account may have been closed since it last traded.
    pub fn allow_reset(&mut self, account: Key) {
        let periods = self.traded.iter_mut().filter_map(|traded| traded.get_mut(&account));
        periods.for_each(|traded| traded.least = ZERO);
    }

    /// Brings an account's volume into the cache.
    pub fn fetch(&self, account: &Key) {
        std::hint::black_box(self.traded[0].get(account).map(|it| it.most));
    }

    fn count(&mut self, account: Key, market: MarketId, notional: Wide, is_seen_at_once: bool) {
        if !is_seen_at_once && !self.tiers.is_empty() {
            let it = self.recent.entry(account).or_default();
            *it = Recent { all: it.all + notional, market, run: it.seen_by(market) + notional };
        }
        let traded = self.traded[0].entry(account).or_default();
        traded.least += notional;
        traded.most += notional;
    }

    /// The lowest and the highest rate that the account may be due.
    fn rates(&self, account: Key, market: &Market, is_taker: bool) -> [Rate; 2] {
        let usual = if is_taker { market.taker_fee } else { market.maker_fee };
        let rate_of = |tier: &FeeTier| if is_taker { tier.taker_fee } else { tier.maker_fee };
        if self.tiers.is_empty() {
            return [usual; 2];
        }
        let [this, last] =
            self.traded.each_ref().map(|it| it.get(&account).copied().unwrap_or_default());
        let unseen = self.recent.get(&account).map_or(ZERO, |it| it.all - it.seen_by(market.id));
        [this.most.max(last.most), (this.least - unseen).max(last.least)].map(|volume| {
            let earned = self.tiers.iter().filter(|tier| volume >= wide(tier.volume));
            earned.map(rate_of).fold(usual, Rate::min)
        })
    }
}

impl Venue {
    pub(super) fn check_fee(
        &mut self,
        account: Key,
        fill: &Fill,
        is_taker: bool,
        earlier: &[Event],
        out: &mut Findings,
    ) {
        // Whoever takes a position off the book for a lapse receives its fee.
        let paid = std::mem::replace(&mut self.block.last_fee, fill.fee);
        if is_off_book(fill.kind) && !is_taker && !self.is_v1() && wide(fill.fee) == -wide(paid) {
            return;
        }
        let (fee, notional) = (fill.fee, wide(fill.notional).abs());
        let floor = if is_taker { ZERO } else { -wide(paid) };
        let rates = self.fee_rates(account, fill, is_taker);
        let [least, most] = rates.map_or([ZERO; 2], |[low, high]| {
            [notional.times(low).max(floor), notional.times(high).max(floor) + Wide(1)]
        });
        let is_cut = !is_taker && wide(fee) > most && self.taker_may_not_pay(fill, earlier);
        let most = if is_cut { most.max(ZERO) } else { most };
        require!(
            out,
            wide(fee) >= floor,
            Overcharged,
            "{account} got a rebate of ${}, and the most is ${}",
            -wide(fee),
            -floor
        );
        require!(
            out,
            (least.min(ZERO)..=most).contains(&wide(fee)),
            Overcharged,
            "{account} paid a fee of ${fee}, and the most is ${most}"
        );
        let has_order = fill.order.is_some();
        require!(
            out,
            !has_order || account == Key::FUND || wide(fee) >= least,
            WrongMatch,
            "{account} paid a fee of ${fee}, and its rate gives ${least}"
        );
        let trader = Some(account).filter(|_| has_order && !self.is_v1());
        if is_taker {
            self.block.last_taker = trader;
            return;
        }
        // Two orders that together pay no more than rounding earn no volume.
        let taker = self.block.last_taker.take();
        if !(self.is_v3() && taker.is_some() && wide(fee) + wide(paid) <= Wide(1)) {
            let traders = taker.into_iter().chain(trader);
            traders.for_each(|it| {
                self.fees.count(it, fill.market, notional, self.version < Version::V4)
            });
        }
    }

    /// From version 5, a maker's rebate is cut if the fee has left its taker insolvent.
    fn taker_may_not_pay(&self, fill: &Fill, earlier: &[Event]) -> bool {
        let is_insolvent = |book: &Book| {
            self.world.now().solvency(book).0 < book.rounding() || book.is_uncertain()
        };
        self.version.has(Change::RebatesArePaidFor)
            && self.block.last_taker.is_some_and(|taker| {
                is_insolvent(self.book(taker))
                    || self.solvency(taker).0 < ZERO
                    || self.passes_by_itself(taker, fill.market, earlier, is_insolvent)
            })
    }

    /// The lowest and the highest rate for one side of a fill, unless it is free.
    fn fee_rates(&self, account: Key, fill: &Fill, is_taker: bool) -> Option<[Rate; 2]> {
        let market = self.world.market(fill.market);
        Some(match (fill.kind, is_taker) {
            (FillKind::Order, true) => self.fees.rates(account, market?, true),
            (FillKind::Delisting, _) => return None,
            (FillKind::Lapse, true) if self.is_v1() => return None,
            (FillKind::Liquidation, true) if self.now.stamp < self.free_until => return None,
            (_, true) => [self.world.terms.liquidation_fee; 2],
            (kind, false) if is_off_book(kind) => [market?.maker_fee; 2],
            (_, false) => self.fees.rates(account, market?, false),
        })
    }
}
