//! Prices in doubt, dark links and graces, where they meet lapses and debts.

use ledger::Rules;
use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;
use crate::usual::*;

/// `A` is long $80,000 on 20,000 that expire in 50 minutes, and the market is halted.
fn halted_long(reported: &str) -> Desk {
    let mut desk = usual().with_long(USD, "20000", "800", minutes(50));
    desk.fund_pool(USD, "200000");
    desk.set_status(BTC, MarketStatus::Halted);
    desk.report_marks(&[reported]);
    desk
}

fn total_seized(desk: &Desk) -> Amount {
    seized(desk).iter().map(|(_, amount)| *amount).sum()
}

#[test]
fn a_lapsed_claim_without_a_price_keeps_no_position_open() {
    for fresh in [true, false] {
        let mut desk = usual().with_long(ETH, "10", "800", minutes(50));
        desk.dead_feeds = true;
        desk.set_link(ETH, fresh);
        desk.pass(minutes(21));
        assert_eq!(desk.position('A'), n("0"));
    }
}

#[test]
fn an_unpriced_claim_that_gives_no_credit_holds_off_no_liquidation() {
    let mut desk = usual_with(2, |it| it.assets[ETH.index()].haircut = Rate::ONE);
    desk.lock('A', ETH, "1000");
    let mut desk = desk.with_long(USD, "10300", "1000", DAY);
    desk.dead_feeds = true;
    desk.wait(minutes(1));
    desk.mark("92");
    desk.finish_work();
    assert_eq!(desk.position('A'), n("0"));
}

#[test]
fn a_halted_position_shelters_no_other_from_a_lapse() {
    let mut desk = usual().with_long(USD, "10000", "800", minutes(50));
    desk.cross_in(SOL, 'A', 'B', "100");
    desk.set_status(SOL, MarketStatus::Halted);
    desk.pass(minutes(51));
    let margin = desk.margin('A');
    assert_eq!((desk.position('A'), desk.claimed('A')), (n("0"), n("0")));
    assert_eq!((margin.equity, margin.initial), (n("1000"), n("1000")));
}

#[test]
fn a_halt_that_outlasts_a_lien_keeps_initial_margin_as_cash() {
    let mut desk = halted_long("100");
    desk.pass(minutes(19));
    assert_eq!(seized(&desk), []);
    desk.pass(minutes(32));
    assert_eq!((desk.claimed('A'), desk.margin('A').cash), (n("0"), n("8000")));
}

#[test]
fn a_loser_pays_all_that_it_lost_in_a_halt_that_outlasted_its_lien() {
    let mut desk = halted_long("80");
    desk.pass(minutes(51));
    let before = (desk.margin('B').balance, desk.risk().fund_value);
    desk.set_status(BTC, MarketStatus::Open);
    desk.pass(minutes(1));
    let gain = desk.margin('B').balance - before.0;
    assert!(gain >= n("16000") && desk.risk().fund_value >= before.1, "the short gained {gain}");
}

#[test]
fn a_rescue_that_was_never_used_still_leaves_maintenance_margin_behind_a_halted_position() {
    let mut desk = usual().with_long(FERRO, "12500", "1000", DAY);
    desk.lock_for('A', USD, "20000", minutes(50));
    desk.price(FERRO, "0.3");
    desk.set_status(BTC, MarketStatus::Halted);
    desk.pass(minutes(51));
    let margin = desk.margin('A');
    assert_eq!((desk.position('A'), desk.claimed('A')), (n("1000"), n("12500")));
    assert_eq!((margin.cash, margin.equity), (n("2000"), margin.maintenance));
}

#[test]
fn a_halted_short_is_judged_at_what_the_reporters_say() {
    let mut desk = usual();
    let lien = desk.lock('A', USD, "30000");
    desk.lock('B', USD, "100000");
    desk.cross('B', 'A', "100");
    desk.set_status(BTC, MarketStatus::Halted);
    desk.report_marks(&["350"]);
    assert_eq!(desk.release('A', lien, None), Ok(n("3469.387755")));
}

#[test]
fn a_reopened_market_does_not_trade_at_a_mark_that_the_reporters_have_left() {
    let mut desk = halted_long("99");
    let reopen = Operation::SetMarketStatus { market: BTC, status: MarketStatus::Open };
    let block = vec![(key('o'), desk.propose(reopen)), (key('B'), place(limit(Buy, "1", "99")))];
    assert_eq!(code(placed(desk.block_after(PACE, block).remove(1))), "prices_stale");
    desk.tick();
    assert_eq!(desk.btc(), (n("99"), None));
}

#[test]
fn a_close_gives_away_nothing_that_exists_only_at_a_halted_price() {
    let mut desk = usual().with_long(USD, "20000", "1000", DAY);
    desk.cross_in(SOL, 'A', 'B', "900");
    desk.set_status(SOL, MarketStatus::Halted);
    desk.place('B', limit(Buy, "1000", "99.74")).unwrap();
    assert_eq!(code(desk.place('A', market_order(Sell, "1000"))), "price_in_doubt");
    desk.place('B', limit(Buy, "1000", "99.76")).unwrap();
    assert_eq!(desk.place('A', market_order(Sell, "1000")).unwrap().1, n("1000"));
}

#[test]
fn a_forced_close_spends_no_lien_that_may_have_expired() {
    let mut desk = usual().with_long(FERRO, "12500", "1000", minutes(50));
    desk.place('B', limit(Buy, "1000", "95")).unwrap();
    desk.set_link(FERRO, false);
    desk.block_after(minutes(60), vec![]);
    desk.pass(minutes(1));
    assert_eq!((desk.position('A'), desk.margin('A').balance), (n("0"), n("0")));
}

#[test]
fn a_stop_fills_at_the_mark_while_doubt_holds_off_liquidation() {
    let mut desk = usual().with_long(FERRO, "25000", "1000", DAY);
    desk.cross_in(SOL, 'A', 'B', "100");
    desk.set_status(SOL, MarketStatus::Halted);
    let trigger = Some(Trigger::Stop { mark: n("80") });
    desk.place('A', NewOrder { trigger, ..market_order(Sell, "1000") }).unwrap();
    desk.place('B', limit(Buy, "1000", "79")).unwrap();
    desk.mark("79");
    assert_eq!(desk.trades(), [(FillKind::Order, n("1000"), n("79"))]);
}

#[test]
fn a_loss_at_a_halted_mark_is_seized_neither_by_a_release_nor_from_another_lien() {
    let mut desk = usual();
    let dust = desk.lock_for('A', USD, "1", minutes(50));
    let mut desk = desk.with_long(FERRO, "100000", "200", DAY);
    let lien = desk.account('A').claims[1].lien;
    desk.mark("55");
    desk.set_status(BTC, MarketStatus::Halted);
    let release = Action::ReleaseWithLimits {
        lien,
        amount: Some(n("1")),
        seize_max: Some(n("0")),
        within: None,
    };
    desk.run('A', release).unwrap();
    desk.pass(minutes(40));
    assert_eq!(seized(&desk), [(dust, n("1"))]);
}

#[test]
fn a_debt_is_taken_from_a_fresh_link_first_and_the_rest_can_be_released() {
    let mut desk = usual();
    desk.lock_for('A', FERRO, "1000", minutes(60));
    let healthy = desk.lock('A', USD, "50000");
    desk.lose('A', 12);
    desk.set_link(FERRO, false);
    assert_eq!(desk.release('A', healthy, None), Ok(n("49988")));
}

#[test]
fn a_release_of_all_does_not_wait_for_a_seizure_that_it_only_plans() {
    let mut desk = usual();
    desk.lock_for('A', USD2, "1000", minutes(44));
    let healthy = desk.lock('A', USD, "50000");
    desk.lose('A', 12);
    assert_eq!(desk.release('A', healthy, None), Ok(n("49987.755102")));
}

#[test]
fn a_healthy_lien_pays_once_for_a_seizure_on_a_dark_link() {
    let mut desk = usual_with(2, |it| it.venue.settlement_interval = minutes(1));
    let dark = desk.lock_for('A', FERRO, "10000", minutes(48));
    let healthy = desk.lock_for('A', USD, "20000", minutes(60));
    desk.lose('A', 3_900);
    desk.wait(minutes(1));
    desk.set_link(FERRO, false);
    desk.pass(minutes(61));
    assert_eq!(seized(&desk), [(dark, n("4000")), (healthy, n("3900"))]);
    desk.set_link(FERRO, true);
    desk.confirm('A', false);
    assert_eq!(desk.margin('A').balance, n("0"));
}

#[test]
fn a_seizure_on_a_dark_link_calls_for_no_other_there() {
    let mut desk = usual();
    desk.lock_for('A', FERRO, "20000", minutes(50));
    desk.lose('A', 100);
    desk.set_link(FERRO, false);
    desk.pass(minutes(55));
    assert_eq!(total_seized(&desk), n("102.564103"));
}

#[test]
fn an_election_makes_no_seizure_in_flight_count_as_late() {
    let mut desk = usual();
    desk.lock_for('A', USD, "20000", minutes(46));
    desk.lock_for('A', FERRO, "20000", minutes(47));
    desk.lose('A', 1_000);
    desk.wait(minutes(33));
    desk.set_link(USD, false);
    desk.interrupted = true;
    (0..3).for_each(|_| desk.tick());
    assert_eq!(total_seized(&desk), n("1000"));
}

#[test]
fn a_debtors_lapsed_claim_is_not_dropped_before_prices_return() {
    let mut desk = usual();
    let lapsing = desk.lock_for('A', USD, "5000", minutes(50));
    desk.lock('A', FERRO, "10000");
    desk.lose('A', 4_000);
    desk.reporting = false;
    desk.block_after(minutes(25), vec![]);
    desk.wait(Span::seconds(5));
    assert_eq!(desk.dropped(lapsing), n("0"));
    desk.reporting = true;
    desk.pass(Span::seconds(4));
    assert_eq!((seized(&desk), desk.dropped(lapsing)), (vec![(lapsing, n("4000"))], n("1000")));
}

#[test]
fn a_grace_excuses_a_lien_that_may_have_expired_for_30_s_and_the_close_is_free() {
    let mut desk = usual().with_long(USD, "12000", "1000", minutes(50));
    desk.set_link(USD, false);
    desk.block_after(minutes(60), vec![]);
    desk.wait(Span::millis(29_900));
    assert_eq!(desk.position('A'), n("1000"));
    desk.tick();
    desk.finish_work();
    assert_eq!((desk.position('A'), desk.margin('A').cash), (n("0"), n("0")));
}

#[test]
fn a_healthy_lien_is_not_handed_back_for_one_that_only_a_grace_excuses() {
    let mut desk = usual();
    desk.lock_for('A', FERRO, "13000", minutes(60));
    let healthy = desk.lock_for('A', USD, "10000", minutes(60));
    desk.lock('B', USD, "10000000");
    desk.cross('A', 'B', "800");
    desk.set_link(FERRO, false);
    desk.block_after(minutes(31), vec![]);
    desk.pass(minutes(10));
    assert_eq!((desk.position('A'), desk.dropped(healthy)), (n("800"), n("0")));
}

#[test]
fn a_grace_that_runs_into_expiry_keeps_margin_from_a_lien_whose_link_is_back() {
    let mut desk = usual().with_long(USD, "20000", "800", minutes(50));
    desk.set_link(QUILL, false);
    desk.block_after(minutes(48), vec![]);
    desk.pass(minutes(4));
    assert_eq!((desk.position('A'), desk.margin('A').cash), (n("800"), n("8000")));
}

#[test]
fn orders_outlive_a_night_that_only_seems_to_have_aged_their_collateral() {
    let mut desk = usual();
    desk.lock_for('A', USD, "100000", minutes(60));
    desk.place('A', limit(Buy, "100", "101")).unwrap();
    desk.set_link(USD, false);
    desk.block_after(minutes(120), vec![]);
    desk.wait(Span::seconds(10));
    assert_eq!(code(desk.place('A', limit(Buy, "1", "99"))), "link_stale");
    assert_eq!(desk.account('A').orders.len(), 1);
}

#[test]
fn a_call_takes_the_sure_debt_of_an_account_with_a_little_in_doubt() {
    let mut desk = usual();
    desk.join(&[('W', USD, "10000"), ('A', USD, "10000")]);
    hand_over(&mut desk, 'A', 'W', 1_000);
    desk.lock('B', USD, "10000");
    desk.cross_in(SOL, 'A', 'B', "0.4");
    desk.set_status(SOL, MarketStatus::Halted);
    assert_eq!(code(desk.payout('W', USD, "1000", "0")), "pool_short");
    desk.finish_work();
    assert_eq!(total_seized(&desk), n("960"));
}

#[test]
fn a_write_off_takes_no_room_under_the_cap_for_a_loss_at_a_halted_mark() {
    let mut desk = usual().with_long(FERRO, "20000", "100", minutes(50));
    desk.set_cap(FERRO, "100000");
    desk.mark("90");
    desk.set_status(BTC, MarketStatus::Halted);
    desk.block_after(minutes(60), vec![]);
    assert_eq!((desk.claimed('A'), risk_of(&desk, FERRO).room), (n("0"), n("100000")));
}

#[test]
fn a_late_lock_of_collapsed_collateral_is_not_turned_into_margin_at_its_old_price() {
    let mut desk = usual().with_long(FERRO, "12500", "1000", DAY);
    desk.price(FERRO, "0.6");
    desk.price(FERRO, "0.45");
    desk.report_price(QUILL, "0.001");
    desk.lock_for('A', QUILL, "5000", minutes(10));
    desk.pass(minutes(1));
    assert_eq!(seized(&desk), []);
}

/// Reporters say that ETH has fallen to a twentieth, which waits for the operators.
fn collapse_eth(desk: &mut Desk) {
    desk.prices[ETH.index()] = Price(desk.prices[ETH.index()].0 / 20);
    desk.wait(Span::seconds(2));
}

fn seized_from(desk: &Desk, lien: LienId) -> Amount {
    seized(desk).iter().filter(|(from, _)| *from == lien).map(|(_, amount)| *amount).sum()
}

#[test]
fn a_collapsed_claim_pays_no_margin_that_a_healthy_lapsed_claim_can() {
    let mut desk = usual();
    desk.lock('A', ETH, "5");
    desk.queue_lock(key('A'), USD, n("3000"), minutes(50));
    let expiry = desk.now.after(minutes(50));
    let collapsed = desk.lock_for('A', ETH, "5", minutes(50));
    collapse_eth(&mut desk);
    let life = expiry.since(desk.now);
    let mut desk = desk.with_long(USD, "7000", "800", life);
    desk.pass(minutes(56));
    assert_eq!((desk.position('A'), seized_from(&desk, collapsed)), (n("800"), n("0")));
    assert!(desk.margin('A').cash > n("7000"));
}

#[test]
fn one_that_lapses_apart_from_the_healthy_claims_pays_only_provisionally() {
    let mut desk = usual();
    desk.lock('A', ETH, "5");
    desk.lock_for('A', USD, "3000", minutes(49));
    let collapsed = desk.lock_for('A', ETH, "5", minutes(50));
    collapse_eth(&mut desk);
    let mut desk = desk.with_long(USD, "7000", "800", minutes(49));
    desk.pass(minutes(56));
    let units = seized_from(&desk, collapsed);
    assert!(desk.position('A') == n("800") && units > n("0"), "{:?}", seized(&desk));
    desk.price(ETH, "100.000001");
    let dollars = seized(&desk).into_iter().filter(|it| it.0 != collapsed).map(|it| it.1.wide());
    assert_eq!(
        (desk.margin('A').cash.0 - dollars.sum::<i128>()) / MICRO,
        units.wide() * 975 / 10 / MICRO
    );
    assert!(desk.margin('A').cash > n("7000") && desk.risk().fund_value >= n("0"));
}

#[test]
fn a_collapsed_claim_that_was_never_used_is_not_bought_at_its_old_price() {
    let mut desk = usual().with_long(ETH, "10", "800", DAY);
    collapse_eth(&mut desk);
    desk.lock_for('A', ETH, "10", minutes(50));
    desk.pass(minutes(51));
    assert_eq!((seized(&desk), desk.margin('A').cash), (vec![], n("0")));
}

/// The venue stops for 3 s in every 13, for `span`.
fn stall_repeatedly(desk: &mut Desk, span: Span) {
    for _ in 0..span.0 / Span::seconds(13).0 {
        desk.block_after(Span::seconds(3), vec![]);
        desk.wait(Span::seconds(10));
    }
}

#[test]
fn short_outages_do_not_put_off_the_last_seizure() {
    let mut desk = usual().with_long(ETH, "10", "800", minutes(50));
    desk.set_status(BTC, MarketStatus::Halted);
    desk.dead_feeds = true;
    stall_repeatedly(&mut desk, minutes(49));
    assert!(desk.margin('A').cash >= n("8000"));
}

#[test]
fn short_outages_do_not_keep_an_expired_lien_excused() {
    let mut desk = usual().with_long(USD, "12000", "1000", minutes(50));
    desk.set_link(USD, false);
    desk.block_after(minutes(60), vec![]);
    stall_repeatedly(&mut desk, minutes(1));
    assert_eq!(desk.position('A'), n("0"));
}

#[test]
fn a_halt_does_not_make_the_last_seizure_wait_after_an_outage() {
    let mut desk = halted_long("100");
    desk.block_after(Span::seconds(49 * 60 + 40), vec![]);
    desk.wait(Span::seconds(10));
    assert_eq!(desk.margin('A').cash, n("8000"));
}

#[test]
fn a_claim_with_no_price_does_not_let_a_healthy_lien_expire_behind_a_position() {
    let mut desk = usual();
    desk.dead_feeds = true;
    desk.wait(minutes(1));
    desk.lock('A', ETH, "5");
    let mut desk = desk.with_long(USD, "10000", "800", minutes(50));
    desk.pass(minutes(51));
    assert_eq!((desk.position('A'), desk.margin('A').cash), (n("800"), n("8000")));
}

#[test]
fn one_last_seizure_allows_for_the_excused_credit_that_it_takes() {
    let mut desk = usual().with_long(FERRO, "12500", "1000", minutes(50));
    desk.mark("99");
    desk.set_status(BTC, MarketStatus::Halted);
    desk.set_link(FERRO, false);
    desk.block_after(minutes(36), vec![]);
    (0..3).for_each(|_| desk.tick());
    // It lacks $900, and each unit turns 0.80 of credit into 0.975 of cash.
    assert_eq!((seized(&desk).len(), total_seized(&desk).0 / 10_000), (1, 514_285));
    assert!(!desk.venue.has_work());
}

#[test]
fn one_last_seizure_allows_for_the_old_price_that_a_replacement_loses_by_it() {
    let mut desk = usual();
    let replaced = desk.lock_for('A', FERRO, "12500", minutes(50));
    desk.report_price(FERRO, "0.09");
    desk.lock('A', FERRO, "12500");
    let mut desk = desk.with_long(USD, "10300", "1000", DAY);
    desk.mark("95");
    desk.pass(minutes(34));
    desk.wait(Span::seconds(62));
    // It lacks $3,406, and each unit takes 0.072 of the replacement's credit with it. Both liens
    // are too small for that at the reported price, so this one pays half and the rest of it is held.
    assert_eq!((seized(&desk).len(), seized(&desk)[1].1.0 * 2 / 10_000), (3, 377_187));
    assert_eq!(seized_from(&desk, replaced), n("12500"));
}

#[test]
fn a_breach_that_is_deep_only_without_the_benefit_of_the_doubt_waits_for_the_book() {
    let mut desk = usual().with_long(USD, "10500", "1000", DAY);
    desk.cross_in(SOL, 'A', 'B', "10");
    desk.set_status(SOL, MarketStatus::Halted);
    desk.mark("92");
    desk.finish_work();
    assert_eq!(desk.position('A'), n("1000"));
    desk.place('B', limit(Buy, "1000", "92")).unwrap();
    desk.tick();
    assert_eq!(desk.position('A'), n("0"));
}

#[test]
fn a_collapse_that_is_confirmed_after_a_liens_expiry_is_paid_for_with_the_whole_claim() {
    let mut desk = usual().with_long(FERRO, "40000", "800", minutes(50));
    desk.report_marks(&["0.1"]);
    desk.pass(minutes(51));
    let (of, price) = (Priced::Market { market: BTC }, n("0.1"));
    desk.operate(Operation::ConfirmPrice { of, price }).unwrap();
    desk.pass(minutes(1));
    assert!(desk.margin('B').balance >= n("39000"), "{:?}", desk.margin('B'));
}
