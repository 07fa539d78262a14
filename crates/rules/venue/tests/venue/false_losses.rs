//! Nobody is closed, cut or written down for a loss that only a missing price or a waiting seizure shows.

use wire::*;

use crate::desk::*;
use crate::usual::*;

/// `A` owes `B` 9,700 on `units` of ETH. The last seizure has been issued during `doubt`.
fn after_a_last_seizure(units: &str, dollars: Option<&str>, doubt: fn(&mut Desk)) -> Desk {
    let mut desk = usual();
    desk.fund_pool(USD, "100");
    desk.lock_for('A', ETH, units, minutes(46));
    desk.lose('A', 9_700);
    desk.wait(Span::seconds(15 * 60 + 30));
    doubt(&mut desk);
    desk.wait(Span::seconds(40));
    assert_eq!(desk.margin('A').balance.0 / MICRO, 0);
    dollars.inspect(|it| _ = desk.lock('A', USD, it));
    desk
}

fn fall_twice(desk: &mut Desk) {
    desk.report_price(ETH, "600");
    desk.report_price(ETH, "240");
}

/// The fund's value in whole dollars, and all that is written down.
fn fund_and_written_down(desk: &Desk) -> (i128, Usd) {
    (desk.risk().fund_value.0 / MICRO, desk.risk().written_down)
}

#[test]
fn held_units_count_as_far_as_each_step_of_a_fall_requires() {
    let mut desk = after_a_last_seizure("500", None, fall_twice);
    desk.confirm('A', true);
    for price in ["600", "240"] {
        desk.wait(Span::seconds(45));
        desk.venue = reload(&desk.venue);
        assert_eq!(desk.listings().assets[ETH.index()].price, Some(n(price)));
        assert_eq!(fund_and_written_down(&desk), (348, n("0")));
    }
}

#[test]
fn held_units_in_flight_count_and_cut_no_payout() {
    let mut desk = after_a_last_seizure("500", None, |it| it.report_price(ETH, "100"));
    desk.price(ETH, "100.000001");
    assert!(desk.risk().fund_value >= n("348"));
    assert_eq!(desk.payout('B', USD, "100", "1").unwrap().cut, n("0"));
    desk.set_link(ETH, false);
    desk.wait(minutes(2));
    assert_eq!(desk.risk().written_down, n("0"));
}

#[test]
fn held_units_that_come_too_late_count_no_longer() {
    let mut desk = after_a_last_seizure("500", None, |it| it.report_price(ETH, "100"));
    desk.price(ETH, "100.000001");
    desk.wait(minutes(31));
    assert_eq!(desk.risk().written_down, n("0"));
    desk.confirm('A', false);
    assert_eq!(fund_and_written_down(&desk), (0, n("9600")));
}

#[test]
fn what_an_owner_has_yet_to_be_charged_is_neither_written_down_nor_cut() {
    for (dollars, lost) in [(Some("20000"), 0), (None, 9_102)] {
        let mut desk = after_a_last_seizure("500", dollars, |it| it.dead_feeds = true);
        desk.wait(minutes(31));
        desk.dead_feeds = false;
        desk.price(ETH, "100");
        assert_eq!(desk.risk().written_down, n("0"));
        assert!(desk.payout('B', USD, "100", "1").is_err_and(|it| it.is_retryable()));
        desk.confirm('A', true);
        desk.tick();
        assert_eq!(desk.risk().written_down.0 / MICRO, lost);
    }
}

/// Each makes every price old.
const SILENCES: [fn(&mut Desk); 5] = [
    |desk| _ = desk.block_after(minutes(1), vec![]),
    |desk| {
        desk.block_after(minutes(1), vec![]);
        desk.wait(minutes(1));
    },
    |desk| desk.wait(minutes(1)),
    |desk| desk.now = desk.now.after(minutes(1)),
    |desk| {
        desk.deployment.venue.reporters[0] = SecretKey::from_phrase("another reporter").public();
        desk.operate(Operation::SetTerms { terms: desk.deployment.venue.clone() }).unwrap();
    },
];

impl Desk {
    /// After `silence`, every price but `SOL`'s and ETH's is reported for three seconds.
    fn with_half_the_prices(mut self, silence: fn(&mut Desk)) -> Self {
        self.reporting = false;
        silence(&mut self);
        (self.reporting, self.dead_feeds) = (true, true);
        self.tick();
        self.venue = reload(&self.venue);
        self.wait(Span::seconds(3));
        self
    }

    fn report_the_rest(&mut self) {
        self.dead_feeds = false;
        self.tick();
    }
}

#[test]
fn the_first_price_to_return_closes_no_leg_of_a_hedge() {
    for silence in SILENCES {
        let mut desk = usual().with_long(USD, "2100", "100", DAY);
        desk.cross_in(SOL, 'B', 'A', "100");
        desk.marks.fill(n("72"));
        let mut desk = desk.with_half_the_prices(silence);
        desk.report_the_rest();
        assert_eq!((desk.btc(), desk.account('A').positions.len()), ((n("72"), None), 2));
    }
}

#[test]
fn nor_if_one_turned_old_just_before_an_outage() {
    let mut desk = usual().with_long(USD, "2100", "100", DAY);
    desk.cross_in(SOL, 'B', 'A', "100");
    desk.dead_feeds = true;
    desk.wait(Span::seconds(12));
    desk.marks.fill(n("72"));
    let mut desk = desk.with_half_the_prices(SILENCES[0]);
    desk.report_the_rest();
    assert_eq!((desk.btc(), desk.account('A').positions.len()), ((n("72"), None), 2));
}

#[test]
fn nor_if_its_market_is_halted_while_it_waits() {
    let mut desk = usual().with_long(USD, "2100", "100", DAY);
    desk.cross_in(SOL, 'B', 'A', "100");
    desk.marks.fill(n("72"));
    let mut desk = desk.with_half_the_prices(SILENCES[0]);
    desk.set_status(BTC, MarketStatus::Halted);
    desk.tick();
    desk.report_the_rest();
    desk.wait(Span::seconds(10));
    assert_eq!((desk.btc().0, desk.account('A').positions.len()), (n("72"), 2));
}

#[test]
fn nor_a_short_that_hedges_its_own_collateral() {
    for silence in SILENCES {
        let mut desk = usual();
        desk.join(&[('A', ETH, "2"), ('B', USD, "100000")]);
        desk.cross('B', 'A', "60");
        (desk.marks[BTC.index()], desk.prices[ETH.index()]) = (n("180"), n("3600"));
        let mut desk = desk.with_half_the_prices(silence);
        desk.report_the_rest();
        assert_eq!((desk.position('A'), seized(&desk)), (n("-60"), vec![]));
    }
}

#[test]
fn a_feed_that_has_died_holds_the_others_up_once_and_briefly() {
    for silence in SILENCES {
        let mut desk = usual();
        desk.marks.fill(n("72"));
        let mut desk = desk.with_half_the_prices(silence);
        assert_eq!(desk.btc(), (n("100"), Some(Doubt::Old)));
        desk.wait(Span::seconds(7));
        assert_eq!(desk.btc(), (n("72"), None));
        desk.marks.fill(n("80"));
        desk.block_after(minutes(1), vec![]);
        assert_eq!(desk.btc(), (n("80"), None));
    }
}

#[test]
fn further_outages_do_not_renew_that_wait() {
    let mut desk = usual();
    desk.marks.fill(n("72"));
    let mut desk = desk.with_half_the_prices(SILENCES[0]);
    (0..3).for_each(|_| _ = desk.block_after(minutes(1), vec![]));
    assert_eq!(desk.btc(), (n("72"), None));
}

#[test]
fn a_sweep_still_waits_for_the_price_of_added_units_if_no_mark_has_moved() {
    let mut desk = usual().with_long(USD, "10300", "1000", DAY);
    desk.report_price(ETH, "100");
    desk.lock('A', ETH, "500");
    desk.report_marks(&["85"]);
    let mut desk = desk.with_half_the_prices(SILENCES[0]);
    assert_eq!(desk.risk().pause, Some(Pause::Sweep));
    desk.report_the_rest();
    desk.tick();
    assert_eq!((desk.position('A'), desk.risk().pause), (n("1000"), None));
}

/// The pool's FERRO is for the gain of `L`, who is long from 100. `S` is short from 110.
fn with_yesterdays_winner() -> Desk {
    let mut desk = usual();
    desk.join(&[('L', USD, "300000"), ('D', FERRO, "500000"), ('S', USD, "300000")]);
    desk.cross('L', 'D', "1000");
    desk.mark("110");
    desk.cross('D', 'S', "1000");
    settle_up(&mut desk, 'D');
    desk.prices[FERRO.index()] = n("0.7");
    desk
}

fn is_written_down(desk: &Desk) -> [bool; 2] {
    ['L', 'S'].map(|it| desk.account(it).written_down > n("0"))
}

#[test]
fn a_write_down_waits_for_the_marks_after_an_outage() {
    let mut desk = with_yesterdays_winner();
    desk.marks.clear();
    desk.block_after(minutes(1), vec![]);
    desk.wait(Span::seconds(3));
    desk.marks = vec![n("95"); 2];
    desk.tick();
    assert_eq!(is_written_down(&desk), [false, true]);
}

#[test]
fn a_write_down_waits_for_a_suspect_mark() {
    let mut desk = with_yesterdays_winner();
    desk.report_marks(&["45"]);
    desk.wait(Span::seconds(62));
    assert_eq!(is_written_down(&desk), [false, true]);
}

#[test]
fn a_write_down_charges_no_loser_in_a_market_whose_feed_is_dead() {
    let mut desk = with_yesterdays_winner();
    desk.marks.clear();
    desk.block_after(minutes(1), vec![]);
    desk.wait(minutes(1));
    desk.marks = vec![n("95"); 2];
    desk.tick();
    assert_eq!(is_written_down(&desk), [false, true], "the loser was written down");
}

#[test]
fn nor_however_long_that_mark_is_dead_halted_or_far_off() {
    let doubts: [fn(&mut Desk); 4] = [
        |desk| desk.marks.clear(),
        |desk| desk.marks[BTC.index()] = n("9"),
        |desk| {
            desk.set_status(BTC, MarketStatus::Halted);
            desk.marks[BTC.index()] = n("95");
        },
        |desk| {
            desk.set_status(BTC, MarketStatus::Halted);
            desk.marks.clear();
        },
    ];
    for doubt in doubts {
        let mut desk = with_yesterdays_winner();
        desk.prices[FERRO.index()] = n("1");
        doubt(&mut desk);
        desk.wait(Span::seconds(12));
        desk.report_price(FERRO, "0.7");
        desk.wait(minutes(10));
        desk.marks = vec![n("95"); 2];
        desk.set_status(BTC, MarketStatus::Open);
        desk.wait(minutes(1));
        assert_eq!(is_written_down(&desk), [false, true]);
    }
}

/// FERRO has just fallen, and two bystanders hold `size` in a market whose feed is dead.
fn after_a_loss_beside_a_dead_feed(size: &str) -> Desk {
    let mut desk = with_yesterdays_winner();
    desk.prices[FERRO.index()] = n("1");
    desk.join(&[('A', USD, "10000"), ('B', USD, "10000")]);
    desk.cross_in(SOL, 'B', 'A', size);
    desk.marks.truncate(1);
    desk.wait(Span::seconds(12));
    desk.report_price(FERRO, "0.7");
    desk
}

#[test]
fn a_write_down_waits_for_no_mark_with_little_at_stake() {
    assert_eq!(is_written_down(&after_a_loss_beside_a_dead_feed("0.2")), [true, false]);
}

#[test]
fn a_dead_feed_leaves_no_loss_to_a_newcomer() {
    let mut desk = after_a_loss_beside_a_dead_feed("100");
    desk.join(&[('N', USD, "10000"), ('M', USD, "10000")]);
    desk.cross('N', 'M', "100");
    desk.marks[BTC.index()] = n("115");
    desk.wait(minutes(2));
    assert_eq!(desk.account('N').written_down, n("0"), "the newcomer was written down");
}

#[test]
fn a_halt_spares_no_winner_whom_the_reporters_bear_out() {
    let mut desk = with_yesterdays_winner();
    desk.prices[FERRO.index()] = n("1");
    desk.set_status(BTC, MarketStatus::Halted);
    desk.report_marks(&["109"]);
    desk.report_price(FERRO, "0.7");
    assert_eq!((is_written_down(&desk), desk.risk().fund_value.0 / MICRO), ([true, false], 0));
}

/// A crowd has been written down alike, and the fund has just begun to repay half of that.
fn during_a_repayment() -> Desk {
    let mut desk = usual();
    desk.join(&[('E', USD, "500000"), ('D', FERRO, "500000")]);
    hand_over(&mut desk, 'D', 'E', 195_000);
    settle_up(&mut desk, 'D');
    let mut desk = desk.with_crowd(10_500, "200");
    desk.mark("101");
    desk.price(FERRO, "0.6");
    desk.finish_work();
    desk.price(FERRO, "0.7875");
    while !desk.events.iter().any(|it| matches!(it, Event::Repayment { .. })) {
        desk.wait(Span::seconds(2));
    }
    desk
}

#[test]
fn a_repayment_reaches_every_account_though_the_fund_falls_meanwhile() {
    let repaying = during_a_repayment();
    for (price, each) in [("0.7874", "1.25"), ("0.6", "2.498827")] {
        let mut desk = repaying.clone();
        desk.report_price(FERRO, price);
        desk.finish_work();
        desk.tick();
        desk.finish_work();
        let ends = [0, 10_499].map(|it| char::from_u32(0x10000 + it).unwrap());
        assert_eq!(ends.map(|it| desk.account(it).written_down), [n(each); 2]);
    }
}

#[test]
fn no_payout_escapes_the_deficit_that_such_a_repayment_will_leave() {
    let mut desk = during_a_repayment();
    desk.report_price(FERRO, "0.78");
    assert_eq!(desk.payout('E', FERRO, "1000", "1"), Err(Refusal::Backlogged));
}
