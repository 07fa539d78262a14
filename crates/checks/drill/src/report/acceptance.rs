//! Whether enough of the traffic was accepted for a drill to have tested what it set out to.
//!
//! A stale link or price rightly puts off new risk. So in a drill that met one, the shares are of
//! the operations that were not put off, and each stale refusal excuses one at most. Staleness also
//! empties the books, so the limits fall with the square of the share that is left.
//!
//! A scenario that expects much to be shed is judged on the rest, by the full limits. So is a run whose
//! venue was down until a link went stale, since orders have short deadlines and rightly expire meanwhile.

use wire::Refusal;

use super::{share, text};
use crate::measure::Count::*;
use crate::measure::{Count, Tally};

const ACCEPTED_MIN: f64 = 0.75;
const FILLED_MIN: f64 = 0.5;
/// If fewer than this were judged on their merits, their share is too much a matter of chance.
const JUDGED_MIN: u64 = 200;

/// `outage` is the share of the run that the venue's longest staged outage took.
pub fn troubles(
    tally: &Tally,
    had_stale_link: bool,
    outage: f64,
    served_min: Option<f64>,
) -> Vec<String> {
    let expects_shedding = served_min.is_some_and(|least| least < ACCEPTED_MIN);
    let codes = ["link_stale", "prices_stale", "price_in_doubt"];
    let stale: u64 = codes.iter().filter_map(|it| tally.refusals().get(*it)).sum();
    let met_stale = had_stale_link || stale > 0;
    let sum = |counts: &[Count]| counts.iter().map(|it| tally.get(*it)).sum::<u64>();
    let shortfall = |what: &str, least: f64, [part, all, judged]: [u64; 3], shed: u64| {
        let all = if expects_shedding { all.saturating_sub(shed) } else { all };
        let judged = judged.max(all.saturating_sub(stale));
        let (reached, least) = (share(part, judged)?, least * share(judged, all)?.powi(2));
        let aside = if met_stale { ", leaving out what was put off" } else { "" };
        (reached < least && (!met_stale || judged >= JUDGED_MIN))
            .then(|| format!("only {} of {what}{aside}", text::percent(Some(reached))))
    };
    let due_in_outage = if had_stale_link { outage * tally.get(OrdersDue) as f64 } else { 0.0 };
    // An order that expires while its client waits to read the timeline is never sent.
    let codes = [Refusal::DeadlinePassed.code(), "unreachable"];
    let expired: u64 = codes.iter().filter_map(|it| tally.refusals().get(*it)).sum();
    let accepted = [
        sum(&[OrdersAccepted, LienOpsAccepted]),
        sum(&[OrdersDue, LienOpsDue]).saturating_sub(expired.min(due_in_outage as u64)),
        sum(&[OrdersServed, LienOpsAccepted, LienOpsRefused]),
    ];
    let filled = [MarketOrdersFilled, MarketOrders, MarketOrdersServed].map(|it| tally.get(it));
    let shed = tally.refusals().get(Refusal::Overloaded.code()).copied().unwrap_or(0);
    let accepted = shortfall("the traffic was accepted", ACCEPTED_MIN, accepted, shed);
    let filled = shortfall("market orders filled", FILLED_MIN, filled, tally.get(MarketOrdersShed));
    accepted.into_iter().chain(filled).collect()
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
        troubles(&tally, false, 0.0, None).len()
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
            assert_eq!(troubles(&tally, true, 0.0, None).len(), 1);
        }
    }

    #[test]
    fn what_was_shed_is_left_out_only_where_the_scenario_expects_shedding() {
        let troubles_with = |filled, served_min| {
            let mut tally = Tally::default();
            [OrdersDue, MarketOrders].into_iter().for_each(|it| tally.count(it, 1_000));
            [OrdersServed, MarketOrdersServed].into_iter().for_each(|it| tally.count(it, 300));
            [OrdersAccepted, MarketOrdersFilled].into_iter().for_each(|it| tally.count(it, filled));
            tally.count(MarketOrdersShed, 700);
            tally.refused("overloaded", 700);
            troubles(&tally, false, 0.0, served_min).len()
        };
        assert_eq!([None, Some(0.75), Some(0.2)].map(|it| troubles_with(300, it)), [2, 2, 0]);
        assert_eq!([225, 224, 149].map(|filled| troubles_with(filled, Some(0.2))), [0, 1, 2]);
    }

    #[test]
    fn expired_orders_are_left_out_only_as_far_as_a_long_outage_explains_them() {
        let mut tally = Tally::default();
        tally.count(OrdersDue, 1_000);
        [OrdersServed, OrdersAccepted].into_iter().for_each(|it| tally.count(it, 600));
        tally.refused("deadline_passed", 100);
        tally.refused("unreachable", 300);
        let runs = [(true, 0.4), (true, 0.1), (true, 0.0), (false, 0.4)];
        let found = runs.map(|(stale, outage)| troubles(&tally, stale, outage, None).len());
        assert_eq!(found, [0, 1, 1, 1]);
    }

    #[test]
    fn what_a_stale_link_put_off_does_not_count_against_the_traffic() {
        assert_eq!([50, 45, 30].map(|filled| troubles_with(600, filled)), [0, 1, 2]);
    }
}
