//! Every market's trades of the last day, in one read.

use std::collections::BTreeMap;

use serde::Serialize;
use utoipa::ToSchema;
use wire::*;

use crate::candles::{CANDLES, DAY, HOUR, MINUTE, Place};
use crate::{Candle, Error, History, Page, Period};

/// A day begins at a multiple of this, so that at most 45 minutes are read besides its hours.
const STEP: Span = Span::seconds(15 * 60);

/// One candle for all of a market's trades in the last day.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct MarketDay {
    pub market: MarketId,
    #[serde(flatten)]
    pub candle: Candle,
}

impl History {
    /// From the first quarter hour of the last 24 hours stored. A market with no trade is left out.
    pub fn days(&self) -> Result<Page<MarketDay>, Error> {
        let progress = self.progress(LedgerId::VENUE);
        let newest = progress.coverage(LedgerId::VENUE).stamp;
        let start = Stamp(newest.0.saturating_sub(DAY.0).next_multiple_of(STEP.0));
        let first_hour = Stamp(start.0.next_multiple_of(HOUR.0));
        let coverage =
            progress.coverage_of(LedgerId::VENUE, Period { from: Some(start), to: None });
        self.read(|database| {
            let (snapshot, mut days) = (database.unchecked_transaction()?, BTreeMap::new());
            for (length, from, to) in
                [(MINUTE, start, first_hour), (HOUR, first_hour, Stamp(u64::MAX))]
            {
                for row in CANDLES.from(&snapshot, &Place::first(length, from).key())? {
                    let (key, part): (_, Candle) = row?;
                    let place = Place::of(&key)?;
                    if place.length != length.0 || place.start >= to {
                        break;
                    }
                    days.entry(place.market)
                        .and_modify(|day: &mut Candle| *day = day.followed_by(part))
                        .or_insert(Candle { start, ..part });
                }
            }
            let items = days.into_iter().map(|(market, candle)| MarketDay { market, candle });
            Ok(Page { items: items.collect(), next: None, coverage: vec![coverage] })
        })
    }
}
