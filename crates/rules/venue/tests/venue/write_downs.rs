//! Who bears a deficit, and how it is given back.

use wire::*;

use crate::desk::*;
use crate::usual::*;

impl Desk {
    /// `E` has won 195,000, and the pool holds the loser's 200,000 `FERRO`.
    fn with_a_pool_of_ferro(mut self) -> Self {
        self.join(&[('E', USD, "500000"), ('D', FERRO, "500000")]);
        hand_over(&mut self, 'D', 'E', 195_000);
        settle_up(&mut self, 'D');
        self
    }

    fn cash_and_written_down(&self, name: char) -> (Usd, Usd) {
        (self.margin(name).cash, self.account(name).written_down)
    }
}

#[test]
fn a_deficit_falls_on_earlier_gains_and_a_later_winner_is_paid_in_full() {
    let mut desk = usual().with_a_pool_of_ferro();
    desk.price(FERRO, "0.6");
    assert!(desk.events.contains(&Event::WriteDown { loss: n("75000"), gains: n("195000") }));
    assert_eq!(desk.cash_and_written_down('E'), (n("120000"), n("75000")));
    assert_eq!((desk.risk().deficit, desk.risk().pause), (n("0"), None));

    desk.join(&[('W', USD, "1000000"), ('L', USD, "1000000")]);
    hand_over(&mut desk, 'L', 'W', 100_000);
    settle_up(&mut desk, 'L');
    assert_eq!(desk.payout('W', USD, "100000", "0").unwrap().amount, n("100000"));
}

#[test]
fn a_newcomer_gets_back_what_settlement_seized_in_a_dip() {
    let desk = usual_with(1, |it| it.venue.settlement_interval = Span::seconds(3));
    let mut desk = desk.with_a_pool_of_ferro();
    desk.price(FERRO, "0.6");
    desk.join(&[('N', USD, "20000"), ('M', USD, "100000")]);
    desk.cross('N', 'M', "1000");
    desk.mark("92");
    desk.wait(Span::seconds(3));
    desk.confirm('N', true);
    desk.mark("100");
    desk.cross('M', 'N', "1000");
    let cash = desk.margin('N').cash;
    let payout = desk.payout('N', USD, &cash.to_string(), "0").unwrap();
    assert_eq!(payout.amount + desk.claimed('N'), n("19999.998913"), "all but its funding");
}

#[test]
fn settlement_repays_a_passing_dip_and_only_then_may_operators_draw() {
    let mut desk = usual().with_a_pool_of_ferro();
    desk.price(FERRO, "0.6");
    desk.price(FERRO, "1");
    let to = SecretKey::from_phrase("treasury").public();
    let draw = Operation::DrawFund { asset: FERRO, value: n("5000"), to };
    let refusal = Refusal::invalid("the fund must first repay the $75000 that it wrote down");
    assert_eq!(desk.operate(draw.clone()), Err(refusal));
    desk.wait(Span::hours(1));
    assert_eq!(desk.cash_and_written_down('E'), (n("195000"), n("0")));
    desk.operate(draw).unwrap();
}

#[test]
fn repayment_takes_only_what_the_fund_could_spare_at_worst() {
    let mut desk = usual().with_a_pool_of_ferro();
    desk.price(FERRO, "0.6");
    desk.price(FERRO, "0.7");
    let (mut stale, mut suspect) = (desk.clone(), desk.clone());
    stale.set_link(FERRO, false);
    suspect.report_price(FERRO, "0.01");
    for (desk, owed) in [(&mut desk, "55000"), (&mut stale, "75000"), (&mut suspect, "75000")] {
        desk.wait(Span::hours(1));
        assert_eq!(desk.risk().written_down, n(owed));
    }
}

#[test]
fn collateral_seized_before_the_deficit_counts_as_a_gain() {
    let mut desk = usual().with_a_pool_of_ferro();
    desk.join(&[('X', USD, "20000"), ('M', USD, "1000000")]);
    desk.cross('X', 'M', "1000");
    desk.mark("92");
    desk.wait(Span::hours(1));
    desk.mark("100");
    desk.price(FERRO, "0.6");
    // `M` has a gain too, of an hour's funding.
    assert_eq!(desk.account('X').written_down, n("2955.648275"));
}

#[test]
fn a_small_deficit_or_a_second_within_a_minute_is_left_to_the_cut() {
    let mut desk = usual().with_a_pool_of_ferro();
    desk.price(FERRO, "0.966");
    assert_eq!((desk.risk().deficit, desk.risk().written_down), (n("1800"), n("0")));
    desk.price(FERRO, "0.965");
    assert_eq!((desk.risk().deficit, desk.risk().written_down), (n("0"), n("2000")));
    desk.price(FERRO, "0.9");
    desk.wait(Span::seconds(58));
    assert_eq!((desk.risk().deficit, desk.risk().written_down), (n("13000"), n("2000")));
    desk.wait(Span::seconds(2));
    assert_eq!((desk.risk().deficit, desk.risk().written_down), (n("0"), n("15000")));
}

#[test]
fn nothing_is_written_down_while_a_link_has_time_to_answer_after_an_outage() {
    let mut desk = usual().with_a_pool_of_ferro();
    desk.set_link(USD2, false);
    desk.prices[FERRO.index()] = n("0.6");
    desk.block_after(minutes(1), vec![]);
    desk.wait(Span::seconds(10));
    assert_eq!((desk.risk().fund_value, desk.risk().written_down), (n("-75000"), n("0")));
    desk.set_link(USD2, true);
    desk.tick();
    assert_eq!(desk.risk().written_down, n("75000"));
}

#[test]
fn the_rest_of_a_grace_leaves_no_loss_to_a_newcomer() {
    let mut desk = usual().with_a_pool_of_ferro();
    desk.set_link(USD2, false);
    desk.block_after(Span::seconds(3), vec![]);
    desk.price(FERRO, "0.6");
    desk.wait(Span::seconds(31));
    desk.join(&[('W', USD, "1000000"), ('L', USD, "1000000")]);
    hand_over(&mut desk, 'L', 'W', 100_000);
    desk.set_link(USD2, true);
    desk.wait(minutes(2));
    assert_eq!(['E', 'W'].map(|it| desk.account(it).written_down), ["75000", "0"].map(n));
}

#[test]
fn a_write_down_and_a_repayment_of_a_crowd_span_blocks() {
    let mut desk = usual().with_a_pool_of_ferro().with_crowd(10_500, "200");
    desk.mark("101");
    desk.price(FERRO, "0.6");
    assert_eq!(desk.payout('E', FERRO, "1", "1"), Err(Refusal::Paused { pause: Pause::WriteDown }));
    desk.finish_work();
    // Gains are 300,000 in all, so each gives a quarter.
    let last = char::from_u32(0x10000 + 10_499).unwrap();
    assert_eq!(['E', last].map(|it| desk.account(it).written_down), ["48750", "2.5"].map(n));
    assert_eq!((desk.risk().written_down, desk.risk().fund_value), (n("75000"), n("0")));

    desk.price(FERRO, "0.7875");
    desk.wait(Span::hours(1));
    assert!(desk.risk().pause.is_none() && desk.finish_work() > 1);
    assert_eq!(['E', last].map(|it| desk.account(it).written_down), ["24375", "1.25"].map(n));
}

#[test]
fn a_write_down_that_is_still_adding_up_gains_when_a_grace_begins_takes_nothing() {
    let mut desk = usual().with_crowd(70_000, "150");
    desk.join(&[('L', FERRO, "10000"), ('W', USD, "100000")]);
    (0..5).for_each(|_| hand_over(&mut desk, 'L', 'W', 1_000));
    settle_up(&mut desk, 'L');
    desk.finish_work();
    desk.allowance = 64;
    desk.report_price(FERRO, "0.6");
    while desk.risk().pause == Some(Pause::Sweep) {
        desk.tick();
    }
    assert_eq!(desk.risk().pause, Some(Pause::WriteDown));
    desk.allowance = 512;
    desk.fresh[0] = false;
    desk.block_after(Span::seconds(10), vec![]);
    desk.finish_work();
    assert_eq!((desk.risk().written_down, desk.risk().pause), (n("0"), None));

    desk.fresh[0] = true;
    desk.wait(minutes(1));
    desk.finish_work();
    assert_eq!(desk.risk().written_down, n("1923.076923"));
}

/// A last seizure has kept $8,000 out of the `asset` of `A`, whose market is halted.
fn with_kept_margin(asset: AssetId) -> Desk {
    let mut desk = usual();
    desk.lock_for('A', asset, "20000", minutes(46));
    desk.lock('B', USD, "100000");
    desk.cross_in(SOL, 'A', 'B', "800");
    desk.set_status(SOL, MarketStatus::Halted);
    desk.pass(minutes(32));
    assert_eq!(desk.margin('A').cash, n("8000"));
    desk.venue = reload(&desk.venue);
    desk
}

#[test]
fn the_margin_that_a_last_seizure_kept_is_no_gain() {
    let mut desk = with_kept_margin(USD).with_a_pool_of_ferro();
    desk.price(FERRO, "0.6");
    assert_eq!(['A', 'E'].map(|it| desk.account(it).written_down), ["0", "75000"].map(n));
}

#[test]
fn that_margin_gives_only_what_all_gains_cannot_cover() {
    for (gain, rest) in [(0, 3_076), (390, 3_076 - 240)] {
        let mut desk = with_kept_margin(FERRO);
        if gain > 0 {
            desk.join(&[('E', USD, "5000"), ('D', FERRO, "5000")]);
            hand_over(&mut desk, 'D', 'E', gain);
            settle_up(&mut desk, 'D');
        }
        desk.price(FERRO, "0.6");
        desk.finish_work();
        let given = ['E', 'A'].map(|it| desk.account(it).written_down.0 / MICRO);
        assert_eq!((given, desk.risk().deficit), ([gain.into(), rest], n("0")));
    }
}

#[test]
fn once_that_margin_is_paid_out_it_shields_no_gain() {
    let mut desk = with_kept_margin(USD);
    desk.set_status(SOL, MarketStatus::Open);
    desk.join(&[('A', USD, "500000"), ('D', FERRO, "500000")]);
    desk.payout('A', USD, "8000", "0").unwrap();
    hand_over(&mut desk, 'D', 'A', 1_000);
    let mut desk = desk.with_a_pool_of_ferro();
    desk.price(FERRO, "0.6");
    assert_eq!(desk.account('A').written_down.0 / MICRO, 384);
}

#[test]
fn a_loss_uses_up_gains_and_then_that_margin() {
    // Each leaves `A` with $1,000 beyond what it has not lost of its margin.
    for results in [[-8_000, 1_000], [-3_000, 1_000], [3_000, -2_000]] {
        let mut desk = with_kept_margin(USD);
        desk.set_status(SOL, MarketStatus::Open);
        desk.join(&[('A', USD, "500000"), ('C', USD, "500000")]);
        for result in results {
            let (loser, winner) = if result < 0 { ('A', 'C') } else { ('C', 'A') };
            hand_over(&mut desk, loser, winner, i64::abs(result));
        }
        let mut desk = desk.with_a_pool_of_ferro();
        desk.price(FERRO, "0.6");
        let [own, other] = ['A', 'E'].map(|it| desk.account(it).written_down.0);
        assert_eq!(own / MICRO, other / 195 / MICRO, "after {results:?}");
    }
}

#[test]
fn a_paid_open_loss_hides_no_loss_of_that_margin() {
    // The open loss alone uses up none of it.
    for (loss, mark, gain) in [(8_000, "88", 1_000), (0, "100", 1_000 + 1_600)] {
        let mut desk = with_kept_margin(USD);
        desk.set_status(SOL, MarketStatus::Open);
        let lien = desk.lock('A', USD, "500000");
        desk.lock('C', USD, "500000");
        desk.report_marks(&["100", "88"]);
        if loss > 0 {
            desk.cross('A', 'C', "1000");
            desk.report_marks(&["92"]);
        }
        desk.run('A', Action::PayDebt { lien, value: None }).unwrap();
        desk.confirm('A', true);
        if loss > 0 {
            desk.cross('C', 'A', "1000");
        }
        desk.venue = reload(&desk.venue);
        desk.report_marks(&["100", mark]);
        hand_over(&mut desk, 'C', 'A', 1_000);
        let mut desk = desk.with_a_pool_of_ferro();
        desk.price(FERRO, "0.6");
        let [own, other] = ['A', 'E'].map(|it| desk.account(it).written_down.0);
        assert_eq!(own / MICRO, other * gain / 195_000 / MICRO, "after a loss of {loss}");
    }
}

#[test]
fn a_paid_loss_that_is_realised_during_a_dip_uses_up_none_of_that_margin() {
    // `A` closes some of its `BTC` at the first mark. Only what that loses below 92 is unpaid.
    for (size, marks) in [("1000", ["92", "90"]), ("500", ["92", "90"]), ("500", ["88", "100"])] {
        let mut desk = usual().with_a_pool_of_ferro();
        desk.lock_for('A', USD, "50000", minutes(46));
        desk.lock('B', USD, "500000");
        desk.cross_in(SOL, 'A', 'B', "800");
        desk.cross('A', 'B', "1000");
        desk.report_marks(&["92", "100"]);
        desk.set_status(SOL, MarketStatus::Halted);
        desk.set_status(BTC, MarketStatus::Halted);
        desk.pass(minutes(32));
        let Margin { cash, balance, .. } = desk.margin('A');
        assert!(cash - balance == n("8000") && balance > n("8000"), "{cash} and {balance}");
        desk.lock('A', USD, "500000");
        desk.set_status(SOL, MarketStatus::Open);
        desk.set_status(BTC, MarketStatus::Open);
        desk.venue = reload(&desk.venue);
        desk.report_marks(&marks);
        desk.cross('B', 'A', size);
        desk.report_marks(&["92", "100"]);
        desk.price(FERRO, "0.6");
        assert!(desk.account('E').written_down > n("0"));
        assert_eq!(desk.account('A').written_down, n("0"), "{size} at {marks:?}");
    }
}
