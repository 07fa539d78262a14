//! Which traders each sender has: as many as the others, and as nearly as can be the same traffic.
//!
//! Dealing them out in turn would not do. Of 180,000 traders the busiest sends 8% of all orders, so
//! one sender in eleven would have twice the work of another, and its delay would set every p99.

use super::pace::zipf;
use crate::cue::Part;
use crate::scenario::Scenario;

/// The ranks of one sender's traders, busiest first.
pub fn own_ranks(scenario: &Scenario, part: &Part) -> Vec<u64> {
    let skew = scenario.stretches().iter().map(|it| it.traffic.trader_skew).fold(0.0, f64::max);
    deal(scenario.population.traders, skew, part.of).swap_remove(part.number as usize)
}

/// Gives each trader in turn to the sender with the least traffic, of those that have room.
fn deal(traders: u64, skew: f64, senders: u64) -> Vec<Vec<u64>> {
    let mut hands = vec![(0.0, vec![]); senders as usize];
    for (rank, share) in (0..).zip(zipf(0..traders, traders, skew)) {
        let with_room = (0..).zip(&mut hands).filter_map(|(number, hand)| {
            (number + hand.1.len() as u64 * senders < traders).then_some(hand)
        });
        let least = with_room.min_by(|a, b| f64::total_cmp(&a.0, &b.0));
        let (traffic, ranks) = least.expect("there is room for every trader");
        *traffic += share;
        ranks.push(rank);
    }
    hands.into_iter().map(|(_, ranks)| ranks).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_traders_are_dealt_in_turn() {
        assert_eq!(deal(7, 0.0, 3), [vec![0, 3, 6], vec![1, 4], vec![2, 5]]);
    }

    #[test]
    fn the_sender_of_the_busiest_trader_has_no_more_traffic_than_the_rest() {
        let hands = deal(180_000, 1.0, 11);
        let percent = |ranks: &Vec<u64>| {
            (100.0 * zipf(ranks.iter().copied(), 180_000, 1.0).iter().sum::<f64>()).round()
        };
        assert_eq!(hands.iter().map(percent).collect::<Vec<_>>(), [9.0; 11]);
        let mut all = hands.concat();
        all.sort_unstable();
        assert!(all.into_iter().eq(0..180_000));
    }
}
