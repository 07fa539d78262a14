//! Whether enough of the traffic was accepted for a drill to have tested what it set out to.
//!
//! A stale link or price rightly puts off new risk. So in a drill that met one, the shares are of
//! the operations that were not put off, and each stale refusal excuses one at most. Staleness also
//! empties the books, so the limits fall with the square of the share that is left.

use super::{share, text};
use crate::measure::Count::*;
use crate::measure::{Count, Tally};

const ACCEPTED_MIN: f64 = 0.75;
const FILLED_MIN: f64 = 0.5;
/// If fewer than this were judged on their merits, their share is too much a matter of chance.
const JUDGED_MIN: u64 = 200;

pub fn troubles(tally: &Tally, had_stale_link: bool) -> Vec<String> {
    let codes = ["link_stale", "prices_stale", "price_in_doubt"];
    let stale: u64 = codes.iter().filter_map(|it| tally.refusals().get(*it)).sum();
    let met_stale = had_stale_link || stale > 0;
    let sum = |counts: &[Count]| counts.iter().map(|it| tally.get(*it)).sum();
    let shortfall = |what: &str, least: f64, [part, all, judged]: [u64; 3]| {
        let judged = judged.max(all.saturating_sub(stale));
        let (reached, least) = (share(part, judged)?, least * share(judged, all)?.powi(2));
        let aside = if met_stale { ", leaving out what was put off" } else { "" };
        (reached < least && (!met_stale || judged >= JUDGED_MIN))
            .then(|| format!("only {} of {what}{aside}", text::percent(Some(reached))))
    };
    let accepted = [
        sum(&[OrdersAccepted, LienOpsAccepted]),
        sum(&[OrdersDue, LienOpsDue]),
        sum(&[OrdersServed, LienOpsAccepted, LienOpsRefused]),
    ];
    let filled = [MarketOrdersFilled, MarketOrders, MarketOrdersServed].map(|it| tally.get(it));
    let accepted = shortfall("the traffic was accepted", ACCEPTED_MIN, accepted);
    accepted.into_iter().chain(shortfall("market orders filled", FILLED_MIN, filled)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of 1,000 market orders, so many are refused as stale, so many fill, and the rest are refused for good.
    fn troubles_with(stale: u64, filled: u64) -> usize {
        let mut tally = Tally::default();
        for (counts, times) in [
            ([OrdersDue, MarketOrders], 1_000),
            ([OrdersServed, MarketOrdersServed], 1_000 - stale),
            ([OrdersAccepted, MarketOrdersFilled], filled),
        ] {
            counts.into_iter().for_each(|it| tally.count(it, times));
        }
        (0..stale).for_each(|_| tally.refused("link_stale", 1));
        troubles(&tally, false).len()
    }

    #[test]
    fn a_stale_refusal_does_not_excuse_the_rest_of_the_traffic() {
        assert_eq!([0, 1].map(|stale| troubles_with(stale, 400)), [2, 2]);
        assert_eq!([0, 1].map(|stale| troubles_with(stale, 700)), [1, 1]);
        assert_eq!([0, 1].map(|stale| troubles_with(stale, 800)), [0, 0]);
    }

    #[test]
    fn nor_does_it_excuse_what_was_shed_or_never_answered() {
        for stale in [0, 1] {
            let mut tally = Tally::default();
            tally.count(OrdersDue, 1_000);
            [OrdersServed, OrdersAccepted].into_iter().for_each(|it| tally.count(it, 150));
            tally.refused("overloaded", 400);
            tally.refused("link_stale", stale);
            assert_eq!(troubles(&tally, true).len(), 1);
        }
    }

    #[test]
    fn what_a_stale_link_put_off_does_not_count_against_the_traffic() {
        assert_eq!([50, 45, 30].map(|filled| troubles_with(600, filled)), [0, 1, 2]);
    }
}
