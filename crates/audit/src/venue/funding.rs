//! Funding: the rate is one that the book could have given, and each lot pays that rate.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use super::Venue;
use super::margin::slot;
use crate::report::{Findings, require};
use crate::wide::{ONE, Wide, ZERO, wide};

/// A rate is for this long.
const RATE_PERIOD: Span = Span::hours(8);
/// The rate is this while the premium is within `DAMPER` of it, and never beyond `RATE_MAX`.
const INTEREST: Wide = Wide(100);
const DAMPER: Wide = Wide(500);
const RATE_MAX: Wide = Wide(80_000);

/// For each market, the lowest and highest premium that its best prices have had since it last
/// paid. The venue's samples, and so their average, lie between the two.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Premiums(Vec<Option<(Wide, Wide)>>);

fn rate_for(premium: Wide) -> Wide {
    (premium + (INTEREST - premium).clamp(-DAMPER, DAMPER)).clamp(-RATE_MAX, RATE_MAX)
}

impl Premiums {
    /// For an audit that has seen every book from its start.
    pub fn founded(markets: usize) -> Self {
        Self(vec![Some((ZERO, ZERO)); markets])
    }
}

impl Venue {
    /// Called whenever a market's mark or best prices may have moved apart.
    pub(super) fn note_premium(&mut self, market: MarketId) {
        let Some(Some((lowest, highest))) = self.premiums.0.get_mut(market.index()) else { return };
        let mark = self.world.scene.mark(market);
        let premium = |price| (wide(price) - wide(mark)) * ONE / wide(mark);
        if let Some(bid) = self.orders.best_price(market, Side::Buy).filter(|bid| *bid > mark) {
            *highest = premium(bid).max(*highest);
        }
        if let Some(ask) = self.orders.best_price(market, Side::Sell).filter(|ask| *ask < mark) {
            *lowest = premium(ask).min(*lowest);
        }
    }

    pub(super) fn charge_funding(
        &mut self,
        market: MarketId,
        rate: Rate,
        per_lot: Usd,
        out: &mut Findings,
    ) {
        self.check_rate(market, rate, out);
        let lot = self.world.market(market).map_or(ZERO, |it| wide(it.lot));
        let (interval, mark) =
            (self.world.terms.settlement_interval, self.world.scene.mark(market));
        let (time, period) = (Wide(interval.0.into()), Wide(RATE_PERIOD.0.into()));
        let due = (lot * wide(mark)).share(wide(rate) * time, period * ONE * ONE);
        require!(
            out,
            wide(per_lot).is_near(due, 1 + lot.times(mark).0 / (MICRO * MICRO)),
            WrongFunding,
            "a lot of market {market} pays ${per_lot}, and at a rate of {rate} it owes ${due}"
        );
        self.world.add_funding(market, per_lot);
        self.past.start_afresh(self.now.number);
    }

    fn check_rate(&mut self, market: MarketId, rate: Rate, out: &mut Findings) {
        let seen = slot(&mut self.premiums.0, market.index()).replace((ZERO, ZERO));
        let (lowest, highest) =
            seen.filter(|_| self.orders.untold.reserved.is_empty()).unwrap_or((-ONE, ONE));
        let (least, most) = (rate_for(lowest - Wide(1)), rate_for(highest + Wide(1)));
        require!(
            out,
            (least..=most).contains(&wide(rate)),
            WrongFunding,
            "market {market}'s funding rate is {rate}, and its book allows {least} to {most}"
        );
        self.note_premium(market);
    }
}
