//! Attacks on write-downs that go by a record. Each prints who gave what, and asserts what would be fair.

use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;
use crate::stops::{reducing, stop};
use crate::usual::*;

/// `P` and `W` have each won 9,750, which is in the pool as 20,000 FERRO. `K` has no balance.
fn two_winners(life: Span) -> Desk {
    let mut desk = usual().with_overtime();
    desk.join(&[('P', USD, "100000"), ('L', FERRO, "100000"), ('K', USD, "100000")]);
    desk.lock_for('W', USD, "100000", life);
    hand_over(&mut desk, 'L', 'P', 9_750);
    hand_over(&mut desk, 'L', 'W', 9_750);
    settle_up(&mut desk, 'L');
    desk
}

/// `W` has taken its collateral home, and is long 900 against `K` on its gain alone.
fn with_a_bare_long() -> Desk {
    let mut desk = two_winners(DAY);
    settle_up(&mut desk, 'W');
    desk.cross('W', 'K', "900");
    desk
}

/// What each has given, in whole dollars.
fn given<const N: usize>(desk: &Desk, names: [char; N]) -> [i128; N] {
    let given = names.map(|it| (desk.account(it).written_down.0 + MICRO / 2) / MICRO);
    let balances = names.map(|it| desk.margin(it).balance.0 / MICRO);
    let test = std::thread::current().name().unwrap().to_owned();
    let deficit = desk.risk().deficit.0 / MICRO;
    println!("GIVEN {test} {names:?} gave {given:?}, have {balances:?}, deficit {deficit}");
    given
}

fn restart_and_wait(desk: &mut Desk) {
    desk.venue = reload(&desk.venue);
    desk.wait(minutes(4));
}

#[test]
fn a01_a_wrong_report_blocks_no_stop() {
    let mut desk = with_a_bare_long();
    desk.place('W', stop("98", reducing(market_order(Sell, "900")))).unwrap();
    desk.place('K', limit(Buy, "900", "97")).unwrap();
    desk.report_price(FERRO, "0.1");
    desk.report_marks(&["98"]);
    desk.wait(Span::seconds(10));
    let left = desk.position('W');
    desk.report_marks(&["90"]);
    desk.report_price(FERRO, "1");
    restart_and_wait(&mut desk);
    assert_eq!((given(&desk, ['P', 'W', 'K']), left), ([0; 3], n("0")));
}

#[test]
fn a02_a_close_at_the_bands_edge_costs_no_other_winner() {
    let mut desk = with_a_bare_long();
    desk.report_price(FERRO, "0.2");
    desk.place('K', limit(Buy, "900", "95")).unwrap();
    _ = desk.place('W', reducing(limit(Sell, "900", "95")));
    restart_and_wait(&mut desk);
    assert!(given(&desk, ['P', 'W', 'K'])[0] <= 7_751);
}

/// `W` loses to `K` at the mark. Nothing shows whether `K` is its second key or a stranger.
fn after_a_move_against_the_bare_long() -> Desk {
    let mut desk = with_a_bare_long();
    desk.report_price(FERRO, "0.2");
    desk.report_marks(&["94.5"]);
    desk.cross('K', 'W', "900");
    restart_and_wait(&mut desk);
    desk
}

#[test]
fn a03_a_move_between_two_keys_costs_no_other_winner() {
    assert!(given(&after_a_move_against_the_bare_long(), ['P', 'W', 'K'])[0] <= 7_751);
}

#[test]
fn a04_that_move_costs_no_newcomer() {
    assert_eq!(given(&after_a_move_against_the_bare_long(), ['P', 'W', 'K'])[2], 0);
}

/// `W` has collateral, and loses its whole gain to `K` at the mark.
fn after_a_lost_gain() -> Desk {
    let mut desk = two_winners(DAY);
    desk.cross('W', 'K', "1950");
    desk.report_price(FERRO, "0.2");
    desk.report_marks(&["95"]);
    desk.cross('K', 'W', "1950");
    restart_and_wait(&mut desk);
    desk
}

#[test]
fn a05_a_gain_that_was_lost_costs_no_collateral() {
    assert_eq!(given(&after_a_lost_gain(), ['P', 'W', 'K'])[1], 0);
}

#[test]
fn a06_that_gain_costs_no_other_winner() {
    assert!(given(&after_a_lost_gain(), ['P', 'W', 'K'])[0] <= 7_751);
}

/// `W` has won 9,750 from a holder of ETH, whose feed then dies. `W` loses it all to `K` at the mark.
/// An hour later `P` wins 19,500, which is in the pool as FERRO.
fn an_hour_into_a_dead_feed() -> Desk {
    let mut desk = usual().with_overtime();
    desk.join(&[('W', USD, "100000"), ('E', ETH, "50"), ('K', USD, "100000")]);
    desk.join(&[('P', USD, "100000"), ('L', FERRO, "100000")]);
    desk.join(&[('A', USD, "10000"), ('B', USD, "10000")]);
    hand_over(&mut desk, 'E', 'W', 9_750);
    settle_up(&mut desk, 'E');
    desk.dead_feeds = true;
    desk.wait(Span::seconds(12));
    desk.cross('W', 'K', "1950");
    desk.report_marks(&["95"]);
    desk.cross('K', 'W', "1950");
    desk.report_marks(&["100"]);
    desk.pass(minutes(61));
    hand_over(&mut desk, 'L', 'P', 19_500);
    settle_up(&mut desk, 'L');
    desk
}

#[test]
fn a07_a_later_loss_does_not_go_by_an_old_record() {
    let mut desk = an_hour_into_a_dead_feed();
    desk.report_price(FERRO, "0.6");
    restart_and_wait(&mut desk);
    assert_eq!(given(&desk, ['P', 'W', 'K'])[1], 0);
}

#[test]
fn a08_nor_does_a_later_loss_that_is_suspect_first() {
    let mut desk = an_hour_into_a_dead_feed();
    desk.report_price(FERRO, "0.4");
    restart_and_wait(&mut desk);
    assert_eq!(given(&desk, ['P', 'W', 'K'])[1], 0);
}

#[test]
fn a09_a_dead_feed_keeps_no_collateral_of_one_who_owes_nothing() {
    let mut desk = an_hour_into_a_dead_feed();
    let lien = desk.account('W').claims[0].lien;
    _ = desk.release('W', lien, None);
    println!("GIVEN a09 W cannot release {}", desk.claimed('W'));
    assert_eq!(desk.claimed('W'), n("0"));
}

#[test]
fn a10_a_lien_that_lapses_in_a_long_doubt_frees_no_share() {
    let mut desk = two_winners(minutes(50));
    desk.report_price(FERRO, "0.05");
    hand_over(&mut desk, 'W', 'K', 9_750);
    desk.pass(minutes(55));
    let of = Priced::Asset { asset: FERRO };
    desk.operate(Operation::ConfirmPrice { of, price: n("0.05") }).unwrap();
    restart_and_wait(&mut desk);
    assert!(given(&desk, ['P', 'W', 'K'])[0] <= 9_251);
}

/// `K` owes `W` what `W` has won, and `netting` cancels the two before FERRO's fall is accepted.
fn nets_a_debt(netting: fn(&mut Desk)) {
    let mut desk = usual();
    desk.join(&[('P', USD, "100000"), ('L', FERRO, "100000")]);
    desk.join(&[('W', USD, "100000"), ('K', USD, "100000")]);
    hand_over(&mut desk, 'L', 'P', 9_750);
    settle_up(&mut desk, 'L');
    hand_over(&mut desk, 'K', 'W', 9_750);
    netting(&mut desk);
    desk.report_price(FERRO, "0.4");
    restart_and_wait(&mut desk);
    let [honest, other, _] = given(&desk, ['P', 'W', 'K']);
    assert_eq!(honest, other);
}

#[test]
fn a11_netting_after_the_report_avoids_nothing() {
    nets_a_debt(|desk| {
        desk.report_price(FERRO, "0.4");
        hand_over(desk, 'W', 'K', 9_000);
    });
}

#[test]
fn a12_netting_before_the_report_avoids_nothing() {
    nets_a_debt(|desk| hand_over(desk, 'W', 'K', 9_000));
}

#[test]
fn a13_netting_while_a_feed_flaps_avoids_nothing() {
    nets_a_debt(|desk| {
        desk.report_price(FERRO, "0.4");
        hand_over(desk, 'W', 'K', 9_000);
        desk.report_price(FERRO, "1");
    });
}

/// The only winner `W` is long in a market that is halted and has no feed. FERRO falls, and `N` comes and wins.
fn beside_a_halted_winner() -> Desk {
    let mut desk = usual();
    desk.join(&[('W', USD, "100000"), ('L', FERRO, "100000"), ('K', USD, "100000")]);
    hand_over(&mut desk, 'L', 'W', 9_750);
    settle_up(&mut desk, 'L');
    desk.cross_in(SOL, 'W', 'K', "1000");
    desk.set_status(SOL, MarketStatus::Halted);
    desk.marks.truncate(1);
    desk.wait(Span::seconds(12));
    desk.report_price(FERRO, "0.7");
    desk.join(&[('N', USD, "100000"), ('M', USD, "100000")]);
    hand_over(&mut desk, 'M', 'N', 5_000);
    settle_up(&mut desk, 'M');
    restart_and_wait(&mut desk);
    desk
}

#[test]
fn a14_a_halted_winner_leaves_no_loss_to_a_newcomer() {
    let mut desk = beside_a_halted_winner();
    desk.marks.push(n("100"));
    desk.set_status(SOL, MarketStatus::Open);
    restart_and_wait(&mut desk);
    assert_eq!(given(&desk, ['W', 'N']), [2_750, 0]);
}

#[test]
fn a15_nor_is_that_newcomers_payout_cut_meanwhile() {
    let mut desk = beside_a_halted_winner();
    let cash = desk.margin('N').cash.to_string();
    let payout = desk.payout('N', USD, &cash, "1").map(|it| (it.value, it.cut));
    println!("GIVEN a15 N is paid and cut {payout:?}");
    assert_eq!(payout.map(|it| it.0), Ok(n("5000")));
}

#[test]
fn a16_a_sub_account_takes_no_share_away() {
    let (mut desk, sub) = (two_winners(DAY), SubAccount::numbered(1).key(&key('W')));
    desk.queue_lock(sub, USD, n("1000"), DAY);
    desk.report_price(FERRO, "0.2");
    let transfer = Action::TransferCash { from: key('W'), to: sub, value: n("9750") };
    assert!(desk.run('W', transfer).is_err());
    hand_over(&mut desk, 'W', 'K', 9_750);
    let lien = desk.account('W').claims[0].lien;
    desk.release('W', lien, None).unwrap();
    restart_and_wait(&mut desk);
    assert_eq!(given(&desk, ['P', 'W', 'K'])[0], 7_750);
}

#[test]
fn a17_shards_and_restarts_change_no_record() {
    let states = [(1, false), (7, true)].map(|(shards, restarts)| {
        let mut desk = with_a_bare_long().with_crowd(300, "200");
        desk.runner = runner::Runner::default().with_shards(shards);
        let steps: [fn(&mut Desk); 5] = [
            |desk| desk.report_marks(&["101"]),
            |desk| desk.report_price(FERRO, "0.2"),
            |desk| {
                desk.place('R', limit(Buy, "4000", "96")).unwrap();
                let close = |size| place(reducing(limit(Sell, size, "96")));
                let crowd = ('\u{10000}'..).take(300).map(|it| (key(it), close("10")));
                desk.block_after(PACE, crowd.chain([(key('W'), close("900"))]).collect());
            },
            |desk| desk.wait(Span::seconds(62)),
            |desk| desk.wait(minutes(2)),
        ];
        for step in steps {
            step(&mut desk);
            if restarts {
                desk.venue = reload(&desk.venue);
            }
        }
        assert!(desk.risk().written_down > n("15000"));
        encode(&desk.venue)
    });
    assert!(states[0] == states[1]);
}

#[test]
fn a18_netting_at_the_mark_avoids_nothing() {
    nets_a_debt(|desk| {
        desk.report_price(FERRO, "0.4");
        desk.cross('W', 'K', "4500");
        desk.report_marks(&["98"]);
        desk.cross('K', 'W', "4500");
    });
}

/// `W` is long 1,000 from 100 at 110, with `locked`. `S` is short from 110. Their feed dies, and FERRO falls.
fn with_a_gain_at_a_dead_mark(locked: &str) -> Desk {
    let mut desk = usual().with_overtime();
    desk.join(&[('W', USD, locked), ('L', FERRO, "500000"), ('S', USD, "300000")]);
    desk.cross_in(SOL, 'W', 'L', "1000");
    desk.report_marks(&["100", "110"]);
    desk.cross_in(SOL, 'L', 'S', "1000");
    settle_up(&mut desk, 'L');
    desk.marks.truncate(1);
    desk.wait(Span::seconds(12));
    desk.report_price(FERRO, "0.7");
    desk
}

fn return_at(desk: &mut Desk, mark: &str) {
    desk.marks.push(n(mark));
    restart_and_wait(desk);
}

#[test]
fn b01_a_loser_at_a_dead_mark_is_not_liquidated_for_a_share_that_is_not_its_own() {
    let mut desk = with_a_gain_at_a_dead_mark("10500");
    restart_and_wait(&mut desk);
    return_at(&mut desk, "95");
    assert_eq!((given(&desk, ['W', 'S'])[0], desk.position_in_sol('W')), (0, n("1000")));
}

#[test]
fn b02_nor_does_it_lose_more_at_a_mark_that_nearly_bankrupts_it() {
    let mut desk = with_a_gain_at_a_dead_mark("10500");
    restart_and_wait(&mut desk);
    return_at(&mut desk, "91");
    given(&desk, ['W', 'S']);
    println!("GIVEN b02 solvency {}", desk.solvency('W'));
    assert!(desk.solvency('W') > n("1400"));
}

#[test]
fn b03_a_bankrupt_loser_keeps_nothing_and_its_winner_loses_no_collateral() {
    let mut desk = with_a_gain_at_a_dead_mark("10500");
    restart_and_wait(&mut desk);
    return_at(&mut desk, "60");
    given(&desk, ['W', 'S']);
    assert!(desk.solvency('W') < n("1") && desk.margin('S').balance > n("17600"));
}

#[test]
fn b04_the_true_winner_cannot_give_its_gain_away_first() {
    let mut desk = with_a_gain_at_a_dead_mark("300000");
    desk.lock('K', USD, "300000");
    hand_over(&mut desk, 'S', 'K', 15_000);
    restart_and_wait(&mut desk);
    return_at(&mut desk, "95");
    assert_eq!(given(&desk, ['W', 'S', 'K'])[0], 0);
}

#[test]
fn b05_a_write_down_that_was_repaid_is_not_corrected() {
    let mut desk = with_a_gain_at_a_dead_mark("300000");
    restart_and_wait(&mut desk);
    desk.report_price(FERRO, "1");
    desk.pass(minutes(61));
    return_at(&mut desk, "95");
    assert_eq!(given(&desk, ['W', 'S']), [0, 0]);
}

#[test]
fn b06_each_write_down_of_a_long_slide_is_corrected() {
    let mut desk = with_a_gain_at_a_dead_mark("300000");
    for price in ["0.66", "0.62", "0.58", "0.54", "0.5", "0.46", "0.42", "0.38", "0.34", "0.3"] {
        desk.wait(Span::seconds(150));
        desk.report_price(FERRO, price);
    }
    return_at(&mut desk, "95");
    assert_eq!(given(&desk, ['W', 'S'])[0], 0);
}

/// The gain of `W` at the dead mark is only the debt of `D`, and the mark's return cancels both. The pool is
/// for the gain of `P`, who takes all that it can meanwhile. `N` then comes and wins.
#[test]
fn b07_a_winner_who_leaves_first_leaves_no_loss_to_a_gain_that_was_not_there() {
    let mut desk = usual().with_overtime();
    desk.join(&[('P', USD, "100000"), ('L', FERRO, "100000")]);
    desk.join(&[('W', USD, "300000"), ('D', USD, "300000")]);
    hand_over(&mut desk, 'L', 'P', 9_750);
    settle_up(&mut desk, 'L');
    desk.cross_in(SOL, 'W', 'D', "1000");
    desk.report_marks(&["100", "110"]);
    desk.marks.truncate(1);
    desk.wait(Span::seconds(12));
    desk.report_price(FERRO, "0.7");
    desk.join(&[('N', USD, "100000"), ('M', USD, "100000")]);
    hand_over(&mut desk, 'M', 'N', 5_000);
    settle_up(&mut desk, 'M');
    let paid = ["5000", "3390"].map(|it| it.to_owned());
    let paid = [(USD, &paid[0]), (FERRO, &paid[1])]
        .map(|(asset, value)| desk.payout('P', asset, value, "1").map(|it| it.value));
    println!("GIVEN b07 P is paid {paid:?}");
    restart_and_wait(&mut desk);
    return_at(&mut desk, "100");
    assert_eq!(given(&desk, ['P', 'W', 'N'])[1..], [0, 0]);
}

#[test]
fn b08_a_loser_is_not_written_down_while_the_mark_is_dead() {
    let mut desk = with_a_gain_at_a_dead_mark("300000");
    restart_and_wait(&mut desk);
    assert_eq!(given(&desk, ['W', 'S'])[0], 0);
}

impl Desk {
    fn position_in_sol(&self, name: char) -> Size {
        self.account(name).positions.iter().filter(|it| it.market == SOL).map(|it| it.size).sum()
    }
}

/// What eight traders and two newcomers give of one loss. If `is_dead`, a move of SOL just before it
/// is seen only later.
fn seeded_history(seed: u64, is_dead: bool) -> [i128; 10] {
    use rand::{RngExt, SeedableRng};
    let names = ['A', 'B', 'C', 'D', 'E', 'F', 'G', 'H', 'N', 'M'];
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
    let mut pick = |count: usize| rng.random_range(0..count);
    let mut desk = usual().with_overtime();
    names[..8].iter().for_each(|it| _ = desk.lock(*it, USD, "1000000"));
    desk.lock('L', FERRO, "1000000");
    (0..3).for_each(|_| hand_over(&mut desk, 'L', names[pick(8)], 1_000 * (1 + pick(20) as i64)));
    settle_up(&mut desk, 'L');
    for _ in 0..1 + pick(5) {
        let buyer = pick(8);
        let size = (100 * (1 + pick(10))).to_string();
        desk.cross_in(SOL, names[buyer], names[(buyer + 1 + pick(7)) % 8], &size);
        desk.report_marks(&["100", &(95 + pick(11)).to_string()]);
    }
    let mark = n::<Price>(&(85 + pick(31)).to_string());
    desk.marks[SOL.index()] = mark;
    desk.marks.truncate(if is_dead { 1 } else { 2 });
    desk.wait(Span::seconds(12));
    desk.report_price(FERRO, "0.6");
    names[8..].iter().for_each(|it| _ = desk.lock(*it, USD, "1000000"));
    for _ in 0..1 + pick(6) {
        let loser = pick(10);
        let (winner, dollars) = ((loser + 1 + pick(9)) % 10, 1_000 * (1 + pick(15) as i64));
        hand_over(&mut desk, names[loser], names[winner], dollars);
        desk.wait(Span::seconds(pick(90) as u64));
        desk.venue = reload(&desk.venue);
    }
    desk.marks.resize(2, mark);
    desk.wait(minutes(3));
    names.map(|it| desk.account(it).written_down.0 / MICRO)
}

#[test]
fn c01_a_dead_feed_changes_nobodys_share() {
    let (mut loss, mut misplaced, mut on_newcomers, mut wrong, mut worst) = (0, 0, 0, 0, (0, 0));
    for seed in 0..200 {
        let [fair, given] = [false, true].map(|is_dead| seeded_history(seed, is_dead));
        let excess: i128 = given.iter().zip(fair).map(|(given, fair)| (given - fair).max(0)).sum();
        let own: i128 = fair.iter().sum();
        (loss, misplaced) = (loss + own, misplaced + excess);
        on_newcomers += given[8] + given[9];
        wrong += i32::from(excess * 100 > own);
        worst = worst.max((excess * 100 / own, seed));
    }
    println!(
        "GIVEN c01 of {loss}: misplaced {misplaced}, on newcomers {on_newcomers}, over 1% in {wrong} of 200, worst (%, seed) {worst:?}"
    );
    assert_eq!(misplaced / 200, 0);
}

#[test]
fn b09_one_wrong_mark_as_the_feed_returns_charges_no_loser() {
    let mut desk = with_a_gain_at_a_dead_mark("300000");
    restart_and_wait(&mut desk);
    desk.marks.push(n("95"));
    desk.tick();
    desk.report_marks(&["100", "110"]);
    restart_and_wait(&mut desk);
    assert_eq!(given(&desk, ['W', 'S'])[1], 0);
}

#[test]
fn b10_a_suspect_mark_that_proves_wrong_moves_nothing() {
    let mut desk = with_a_gain_at_a_dead_mark("300000");
    desk.marks.push(n("9"));
    restart_and_wait(&mut desk);
    desk.report_marks(&["100", "110"]);
    restart_and_wait(&mut desk);
    assert_eq!(given(&desk, ['W', 'S'])[1], 0);
}

#[test]
fn b11_shards_and_restarts_change_no_correction() {
    let states = [(1, false), (7, true)].map(|(shards, restarts)| {
        let mut desk = usual();
        desk.join(&[('E', USD, "500000"), ('D', FERRO, "500000")]);
        hand_over(&mut desk, 'D', 'E', 19_500);
        settle_up(&mut desk, 'D');
        let mut desk = desk.with_crowd(10_500, "200");
        (desk.runner, desk.allowance) = (runner::Runner::default().with_shards(shards), 256);
        let steps: [fn(&mut Desk); 5] = [
            |desk| desk.report_marks(&["101"]),
            |desk| desk.set_status(BTC, MarketStatus::Halted),
            |desk| desk.report_price(FERRO, "0.6"),
            |desk| desk.report_marks(&["75"]),
            |desk| desk.set_status(BTC, MarketStatus::Open),
        ];
        for step in steps {
            step(&mut desk);
            for _ in 0..3 {
                desk.tick();
                if restarts {
                    desk.venue = reload(&desk.venue);
                }
            }
            desk.finish_work();
        }
        desk.wait(minutes(2));
        given(&desk, ['E', 'R', '\u{10000}']);
        assert_eq!(desk.risk().deficit, n("0"));
        encode(&desk.venue)
    });
    assert!(states[0] == states[1]);
}

/// `W` has only its gain at the dead mark and $11,000, and a long in BTC with a stop.
#[test]
fn b12_a_share_at_a_dead_mark_blocks_no_stop_elsewhere() {
    let mut desk = usual().with_overtime();
    desk.join(&[('W', USD, "21000"), ('L', FERRO, "500000"), ('S', USD, "300000")]);
    desk.cross('W', 'S', "1000");
    desk.cross_in(SOL, 'W', 'L', "1000");
    desk.report_marks(&["100", "110"]);
    desk.cross_in(SOL, 'L', 'S', "1000");
    settle_up(&mut desk, 'L');
    desk.place('W', stop("98", reducing(market_order(Sell, "1000")))).unwrap();
    desk.marks.truncate(1);
    desk.wait(Span::seconds(12));
    desk.report_price(FERRO, "0.51");
    desk.report_marks(&["98"]);
    desk.place('S', limit(Buy, "1000", "97.9")).unwrap();
    desk.wait(Span::seconds(5));
    given(&desk, ['W', 'S']);
    assert_eq!(desk.account('W').positions.len(), 1);
}
