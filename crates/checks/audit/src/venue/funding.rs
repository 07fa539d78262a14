//! Funding: the rate is one that the book could have given, and it is paid for the time
//! that the market was open.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use super::Venue;
use super::margin::{FINE, for_each_contract, slot};
use crate::report::{Findings, require};
use crate::wide::{ONE, Wide, wide};

/// A rate is for this long.
const RATE_PERIOD: Span = Span::hours(8);
/// The rate is this while the premium is within `DAMPER` of it, and never beyond `RATE_MAX`.
const INTEREST: Wide = Wide(100);
const DAMPER: Wide = Wide(500);
const RATE_MAX: Wide = Wide(80_000);

/// A market that has been open for less than this may have no sample, and so no rate.
const SAMPLE_TIME_MAX: Span = Span::seconds(10);

/// What each market has done since it last paid, where the audit has seen all of that time.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Premiums(Vec<Option<Accrual>>);

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Accrual {
    /// The premiums of its best prices. The venue's samples, and so their average, lie between.
    lowest: Wide,
    highest: Wide,
    /// For how long its price has not been in doubt.
    open: Span,
    /// The part of that time in which blocks had room for samples.
    sampled: Span,
}

fn rate_for(premium: Wide) -> Wide {
    (premium + (INTEREST - premium).clamp(-DAMPER, DAMPER)).clamp(-RATE_MAX, RATE_MAX)
}

impl Premiums {
    /// For an audit that has seen every book from its start.
    pub fn founded(markets: usize) -> Self {
        Self(vec![Some(Accrual::default()); markets])
    }
}

impl Venue {
    /// Called whenever a market's mark or best prices may have moved apart.
    pub(super) fn note_premium(&mut self, market: MarketId) {
        let Some(Some(Accrual { lowest, highest, .. })) = self.premiums.0.get_mut(market.index())
        else {
            return;
        };
        let mark = self.world.scene.mark(market);
        let premium = |price| (wide(price) - wide(mark)) * ONE / wide(mark);
        if let Some(bid) = self.orders.best_price(market, Side::Buy).filter(|bid| *bid > mark) {
            *highest = premium(bid).max(*highest);
        }
        if let Some(ask) = self.orders.best_price(market, Side::Sell).filter(|ask| *ask < mark) {
            *lowest = premium(ask).min(*lowest);
        }
    }

    /// Version 1 paid each lot for a whole interval, of up to eight hours.
    pub(super) fn charge_lots(
        &mut self,
        market: MarketId,
        rate: Rate,
        per_lot: Usd,
        out: &mut Findings,
    ) {
        self.check_rate(market, rate, out);
        let lot = self.world.market(market).map_or(Size::ZERO, |it| it.lot);
        let worth = wide(lot) * wide(self.world.scene.mark(market));
        let due = owed_on(worth, rate, self.world.terms.settlement_interval.min(RATE_PERIOD)) / ONE;
        require!(
            out,
            wide(per_lot).is_near(due, 1 + (worth / (ONE * FINE)).0),
            WrongFunding,
            "a lot of market {market} pays ${per_lot}, and at a rate of {rate} it owes ${due}"
        );
        self.world.add_funding(market, for_each_contract(wide(per_lot), lot));
        self.past.start_afresh(self.now.number);
    }

    pub(super) fn charge_contracts(
        &mut self,
        market: MarketId,
        rate: Rate,
        (per_contract, open): (FinePrice, Span),
        out: &mut Findings,
    ) {
        self.require_running("funding", out);
        if let Some(seen) = self.check_rate(market, rate, out) {
            require!(
                out,
                open.0.abs_diff(seen.open.0) <= self.world.protocol.stale_after.0,
                WrongFunding,
                "market {market} pays for {open}, and was open for {}",
                seen.open
            );
        }
        let start = self.anchor_start(market);
        let due = match self.version >= Version::V5 {
            true => {
                let (mark, most) =
                    (FinePrice::from(self.world.scene.mark(market)), start / Wide(2));
                owed_on(Wide(mark.0), rate, open).clamp(-most, most)
            }
            false => owed_on(start, rate, open),
        };
        require!(
            out,
            Wide(per_contract.0).is_near(due, 1),
            WrongFunding,
            "a contract of market {market} pays ${per_contract}, and at a rate of {rate} it owes ${}",
            FinePrice(due.0)
        );
        self.world.add_funding(market, Wide(per_contract.0));
        self.sweep.leave(market, self.world.scene.mark(market), Wide(per_contract.0));
        self.past.start_afresh(self.now.number);
    }

    /// Ends a market's accrual, and returns it.
    fn check_rate(&mut self, market: MarketId, rate: Rate, out: &mut Findings) -> Option<Accrual> {
        let seen = slot(&mut self.premiums.0, market.index()).replace(Accrual::default());
        let known = seen.filter(|_| self.orders.untold.reserved.is_empty());
        let (lowest, highest) = known.map_or((-ONE, ONE), |it| (it.lowest, it.highest));
        let (least, most) = (rate_for(lowest - Wide(1)), rate_for(highest + Wide(1)));
        let unsampled = rate == Rate::ZERO && seen.is_none_or(|it| it.sampled < SAMPLE_TIME_MAX);
        require!(
            out,
            (least..=most).contains(&wide(rate)) || unsampled,
            WrongFunding,
            "market {market}'s funding rate is {rate}, and its book allows {least} to {most}"
        );
        self.note_premium(market);
        seen
    }

    /// Adds a block's time to the markets that are open, and notices one that does not pay. That
    /// is due once its prices have moved, before any payment and before any command.
    pub(super) fn accrue(&mut self, out: &mut Findings) {
        let Some(passed) = self.block.unaccrued.take() else { return };
        if self.is_v1() || self.block.follows_outage || self.sweep.pause == Some(Pause::Restored) {
            return;
        }
        // A change of terms does not move the settlement that is next.
        let interval = self.world.terms.settlement_interval.min(RATE_PERIOD);
        let before = if self.block.settles { interval } else { self.longest_interval };
        self.longest_interval = interval.max(before);
        let longest = self.longest_interval.0 * 2 + self.world.protocol.stale_after.0;
        // A settlement waits for the last grace to end, and for an asset that it could seize.
        let is_priced = |of| {
            matches!(of, Priced::Asset { asset } if self.world.scene.price(asset) > Price::ZERO)
                && self.doubts.of(of).is_none()
        };
        let waits = self.sweep.pause.is_some()
            || self.is_in_any_grace()
            || self.is_v3() && !self.world.priced().any(is_priced);
        for market in self.world.markets() {
            let priced = Priced::Market { market };
            let is_open = self.world.scene.mark(market) > Price::ZERO
                && self.doubts.of(priced).is_none()
                && self.doubts.final_price(priced).is_none();
            let Some(Some(accrual)) = self.premiums.0.get_mut(market.index()).filter(|_| is_open)
            else {
                continue;
            };
            let overdue = accrual.open.0 <= longest && accrual.open.0 + passed.0 > longest;
            accrual.open.0 += passed.0;
            accrual.sampled.0 += passed.0 * u64::from(self.block.has_room);
            require!(
                out,
                !overdue || waits || self.block.settles || self.block.paying.contains(&market),
                WrongFunding,
                "market {market} has paid nothing for {}",
                accrual.open
            );
        }
    }
}

/// What `worth` owes at an eight-hour `rate` over `time`.
fn owed_on(worth: Wide, rate: Rate, time: Span) -> Wide {
    worth.share(wide(rate) * Wide(time.0.into()), ONE * Wide(RATE_PERIOD.0.into()))
}
