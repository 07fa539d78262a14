//! Prices that are suspect, old or halted, and markets that are wound down.

use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;
use crate::usual::*;

fn in_doubt(name: &str, doubt: Doubt) -> Refusal {
    Refusal::PriceInDoubt { name: name.to_owned(), doubt }
}

#[test]
fn a_price_is_suspect_beyond_a_factor_of_two_of_any_in_this_minute_or_the_last() {
    let mut desk = usual();
    desk.report_marks(&["50"]);
    assert_eq!(desk.btc(), (n("50"), None));
    desk.report_marks(&["49.99"]);
    assert_eq!(desk.btc(), (n("50"), suspect("49.99")));
    let of = Priced::Market { market: BTC };
    assert_eq!(desk.events, [Event::Doubt { of, doubt: suspect("49.99") }]);
    desk.report_marks(&["100.01"]);
    assert_eq!(desk.btc(), (n("50"), suspect("100.01")));

    desk.report_marks(&["50"]);
    desk.wait(minutes(2));
    desk.report_marks(&["25"]);
    assert_eq!(desk.btc(), (n("25"), None));
}

#[test]
fn a_unit_mistake_seizes_nothing_and_pays_nothing() {
    let mut desk = usual();
    desk.fund_pool(ETH, "500");
    desk.join(&[('H', ETH, "100"), ('O', USD, "100000"), ('Q', USD, "10000")]);
    hand_over(&mut desk, 'O', 'Q', 900);
    desk.cross('H', 'O', "400");
    desk.mark("99.5");

    desk.report_price(ETH, "1.12");
    let refusal = in_doubt(&desk.deployment.assets[1].name, suspect("1.12").unwrap());
    assert_eq!(desk.payout('Q', ETH, "500", "1"), Err(refusal.clone()));
    assert_eq!(desk.place('H', limit(Buy, "10", "99")), Err(refusal));
    desk.wait(minutes(2));
    assert_eq!(desk.listings().assets[1].price, Some(n("2000")), "only operators can let it in");

    desk.report_price(ETH, "2000");
    assert_eq!((desk.claimed('H'), desk.position('H')), (n("100"), n("400")));
    assert_eq!(desk.payout('Q', ETH, "500", "0").unwrap().amount, n("0.25"));
}

#[test]
fn operators_confirm_only_the_step_that_is_being_held() {
    let mut desk = usual();
    let confirm =
        |price| Operation::ConfirmPrice { of: Priced::Market { market: BTC }, price: n(price) };
    assert_eq!(code(desk.operate(confirm("100"))), "invalid");
    desk.report_marks(&["5"]);
    assert_eq!(code(desk.operate(confirm("0.5"))), "invalid");
    desk.operate(confirm("6")).unwrap();
    desk.report_marks(&["0.005"]);
    assert_eq!(desk.btc(), (n("100"), suspect("0.005")));
    desk.report_marks(&["4.9"]);
    assert_eq!(desk.btc(), (n("4.9"), None));
}

#[test]
fn nothing_is_paid_at_the_old_price_while_a_new_one_is_suspect() {
    let mut desk = usual();
    desk.fund_pool(USD, "100000");
    desk.fund_pool(FERRO, "10000");
    desk.join(&[('W', USD, "10000"), ('L', USD, "10000")]);
    hand_over(&mut desk, 'L', 'W', 900);
    desk.report_price(FERRO, "3");
    assert_eq!(code(desk.payout('W', FERRO, "900", "1")), "price_in_doubt");
    assert_eq!(desk.payout('W', USD, "900", "0").unwrap().amount, n("900"));
}

#[test]
fn after_a_minute_the_mildest_price_is_accepted_and_the_latest_is_judged_again() {
    let mut desk = usual();
    desk.join(&[('M', USD, "100000"), ('S', USD, "100000")]);
    desk.place('M', limit(Buy, "100", "48")).unwrap();
    desk.report_marks(&["49"]);
    desk.marks[0] = n("20");
    desk.wait(Span::seconds(58));
    assert_eq!(desk.btc(), (n("100"), suspect("20")));
    desk.wait(Span::seconds(2));
    assert_eq!(desk.btc(), (n("49"), suspect("20")));
    assert_eq!(code(desk.place('S', limit(Sell, "100", "48"))), "price_in_doubt");
    desk.wait(minutes(1));
    assert_eq!(desk.btc(), (n("20"), None));
}

#[test]
fn a_silence_or_an_outage_starts_the_minute_again() {
    for outage in [false, true] {
        let mut desk = usual();
        desk.report_marks(&["40"]);
        desk.reporting = false;
        if outage {
            _ = desk.block_after(minutes(1), vec![])
        } else {
            desk.wait(minutes(1))
        }
        desk.reporting = true;
        desk.tick();
        desk.wait(Span::seconds(59));
        assert_eq!(desk.btc(), (n("100"), suspect("40")));
        desk.wait(Span::seconds(1));
        assert_eq!(desk.btc(), (n("40"), None));
    }
}

#[test]
fn only_the_fastest_crashes_shut_a_market() {
    let seconds_shut = |(left, over): (f64, u32)| {
        let mut desk = usual();
        desk.shadow = None;
        desk.block_after(Span::millis(900), vec![]);
        let shut = (1..900).filter(|second| {
            let price = 100e6 * left.powf(f64::from(over.min(*second)) / f64::from(over));
            desk.marks[0] = Price(price as u64);
            desk.block_after(Span::seconds(1), vec![]);
            desk.btc().1.is_some()
        });
        shut.count()
    };
    assert_eq!([(0.4, 40), (0.2, 40), (0.05, 600)].map(seconds_shut), [60, 120, 0]);
}

#[test]
fn a_price_is_as_old_as_the_limit_now_in_force_says() {
    let mut desk = usual();
    desk.join(&[('A', USD, "10000")]);
    let set_limit = |desk: &mut Desk, price_age_max| {
        let terms = VenueTerms { price_age_max, ..desk.deployment.venue.clone() };
        (key('o'), desk.propose(Operation::SetTerms { terms }))
    };
    let lenient = set_limit(&mut desk, DAY);
    desk.block_after(PACE, vec![lenient]);
    desk.reporting = false;
    desk.wait(Span::seconds(15));
    let order = (key('A'), place(limit(Buy, "1", "100")));
    let block = vec![order.clone(), set_limit(&mut desk, Span::seconds(10)), order];
    let outcomes = desk.block_after(PACE, block);
    assert_eq!([0, 2].map(|it| code(placed(outcomes[it].clone()))), ["ok", "prices_stale"]);
}

#[test]
fn a_dead_market_freezes_only_its_worse_value() {
    let mut desk = usual();
    desk.fund_pool(USD, "100000");
    desk.join(&[('L', USD, "1000"), ('S', USD, "1000"), ('R', USD, "100000")]);
    hand_over(&mut desk, 'R', 'L', 100);
    desk.cross_in(SOL, 'L', 'S', "0.2");
    desk.dead_feeds = true;
    desk.wait(Span::seconds(11));

    // The long counts at zero and the short at twice the mark, so each is taken to have lost 20.
    assert_eq!(['L', 'S'].map(|it| desk.margin(it).free), [n("1058"), n("958")]);
    desk.cross('L', 'R', "1");
    let waits = in_doubt("M1", Doubt::Old);
    assert_eq!(desk.payout('L', USD, "80.01", "0"), Err(waits.clone()));
    assert_eq!(code(desk.payout('L', USD, "100.01", "0")), "cash_short");
    desk.payout('L', USD, "80", "0").unwrap();
    let lien = desk.account('S').claims[0].lien;
    assert_eq!(desk.release('S', lien, None), Ok(n("977.55102")));
    assert_eq!(desk.release('S', lien, Some("1")), Err(waits));
}

#[test]
fn a_suspect_price_counts_at_the_worse_of_the_old_and_the_new() {
    let mut desk = usual();
    desk.join(&[('L', FERRO, "10000"), ('S', USD, "10000")]);
    desk.cross('L', 'S', "10");
    let free = |desk: &Desk| ['L', 'S'].map(|it| desk.margin(it).free);
    desk.report_marks(&["40"]);
    assert_eq!(free(&desk), [n("7300"), n("9700")]);
    desk.report_marks(&["300"]);
    assert_eq!(free(&desk), [n("7900"), n("7700")]);
    desk.report_price(FERRO, "0.25");
    assert_eq!(free(&desk), [n("1900"), n("7700")]);
    assert_eq!(desk.risk().breaches, 0);
}

#[test]
fn a_payout_waits_while_a_debt_rests_on_a_suspect_price() {
    let mut desk = usual();
    desk.fund_pool(USD, "40000");
    desk.join(&[('W', USD, "100000"), ('L', FERRO, "150000")]);
    hand_over(&mut desk, 'L', 'W', 80_000);
    let mut milder = desk.clone();
    milder.report_price(FERRO, "0.499");
    assert_eq!(code(milder.payout('W', USD, "10000", "0")), "ok", "the fund could bear it");
    desk.report_price(FERRO, "0.2");
    assert_eq!(code(desk.payout('W', USD, "10000", "1")), "price_in_doubt");
    desk.wait(minutes(3));
    assert_eq!(desk.account('W').written_down, n("10750"));
}

#[test]
fn a_position_can_be_closed_near_the_mark_while_its_collateral_is_suspect() {
    let mut desk = usual();
    desk.join(&[('X', FERRO, "10000"), ('F', USD, "100000")]);
    desk.cross('X', 'F', "790");
    desk.report_price(FERRO, "0.2");
    desk.place('F', limit(Buy, "790", "95")).unwrap();
    assert_eq!(code(desk.place('X', market_order(Sell, "790"))), "price_in_doubt");
    cross_at(&mut desk, 'F', 'X', "790", "99.99");
    desk.wait(Span::seconds(62));
    assert_eq!(desk.solvency('X'), n("1942.1"));
}

/// What `X` owes beyond its collateral, after it has tried to pass 0.25% of its position to `F`.
fn bad_debt_after_a_close_near_the_mark(collapse: fn(&mut Desk)) -> Usd {
    let mut desk = usual();
    desk.join(&[('X', FERRO, "10000"), ('F', USD, "100000")]);
    desk.cross('X', 'F', "790");
    collapse(&mut desk);
    desk.place('F', limit(Buy, "790", "99.76")).unwrap();
    if let Err(refusal) = desk.place('X', market_order(Sell, "790")) {
        assert_eq!(refusal.code(), "price_in_doubt");
        cross_at(&mut desk, 'F', 'X', "790", "100");
    }
    assert_eq!(desk.position('X'), Size::ZERO);
    (-desk.margin('X').cash - n("10")).max(Usd::ZERO)
}

#[test]
#[should_panic = "the close left bad debt"]
fn a_close_takes_nothing_from_collateral_whose_collapse_is_reported() {
    let debt = bad_debt_after_a_close_near_the_mark(|it| it.report_price(FERRO, "0.001"));
    assert_eq!(debt, Usd::ZERO, "the close left bad debt");
}

/// A known issue: a sound trader whose feed has died gives the same blocks.
#[test]
#[should_panic = "the close left bad debt"]
fn a_close_takes_nothing_from_collateral_whose_collapse_is_not_reported() {
    let debt = bad_debt_after_a_close_near_the_mark(|desk| {
        desk.dead_feeds = true;
        desk.wait(Span::seconds(11));
    });
    assert_eq!(debt, Usd::ZERO, "the close left bad debt");
}

#[test]
fn a_halt_acts_at_once_and_ends_with_the_next_report() {
    let mut desk = usual().with_thin_long();
    let halt = Operation::SetMarketStatus { market: BTC, status: MarketStatus::Halted };
    let block = vec![(key('o'), desk.propose(halt)), (key('S'), place(limit(Buy, "1", "100")))];
    assert_eq!(placed(desk.block_after(PACE, block).remove(1)), Err(in_doubt("M0", Doubt::Halted)));
    desk.report_marks(&["80"]);
    desk.wait(Span::seconds(20));
    assert_eq!((desk.btc(), desk.position('X')), ((n("100"), Some(Doubt::Halted)), n("100")));
    desk.set_status(BTC, MarketStatus::Open);
    assert_eq!(desk.btc(), (n("100"), Some(Doubt::Old)));
    desk.tick();
    assert_eq!(desk.trades(), [(FillKind::Deleverage, n("100"), n("85"))]);
}

#[test]
fn in_a_reduce_only_market_both_sides_of_a_fill_must_reduce() {
    let mut desk = usual().with_thin_long();
    desk.join(&[('N', USD, "10000")]);
    desk.place('N', limit(Buy, "10", "100")).unwrap();
    desk.set_status(BTC, MarketStatus::ReduceOnly);
    assert_eq!(desk.place('X', limit(Buy, "1", "99")), Err(Refusal::MarketReduceOnly));
    assert_eq!(desk.place('S', limit(Buy, "101", "99")), Err(Refusal::MarketReduceOnly));
    desk.place('S', limit(Buy, "40", "99")).unwrap();
    assert_eq!(desk.place('X', market_order(Sell, "50")).unwrap().1, n("40"));
    assert_eq!(['X', 'S', 'N'].map(|it| desk.position(it)), ["60", "-60", "0"].map(n));
}

#[test]
fn delisting_sweeps_to_the_final_price_and_closes_everything_there() {
    let mut desk = usual().with_thin_long();
    desk.join(&[('L', USD, "10000")]);
    desk.cross('L', 'S', "50");
    desk.place('L', limit(Buy, "1", "90")).unwrap();
    let stop = Some(Trigger::Stop { mark: n("70") });
    desk.place('L', NewOrder { trigger: stop, ..market_order(Sell, "50") }).unwrap();
    desk.set_status(BTC, MarketStatus::Halted);
    desk.operate(Operation::Delist { market: BTC, price: n("60") }).unwrap();
    desk.tick();

    // The second that the market was open costs each contract 0.00000031 in funding.
    let trades =
        [(FillKind::Deleverage, n("100"), n("85")), (FillKind::Delisting, n("50"), n("60"))];
    assert_eq!(desk.trades(), trades);
    assert_eq!(desk.order_changes('L'), [OrderChange::Delisted; 2]);
    assert_eq!(
        (desk.risk().positions, desk.risk().open_orders, desk.risk().deficit),
        (0, 0, n("0"))
    );
    desk.wait(minutes(1));
    assert_eq!(desk.btc(), (n("60"), None));
    assert_eq!(desk.place('L', limit(Buy, "1", "60")), Err(Refusal::MarketDelisted));
    let reopen = Operation::SetMarketStatus { market: BTC, status: MarketStatus::Open };
    assert_eq!(desk.operate(reopen), Err(Refusal::MarketDelisted));
}

#[test]
fn a_proposal_to_reopen_cannot_undo_a_later_halt() {
    let mut desk = usual();
    desk.set_status(BTC, MarketStatus::ReduceOnly);
    let reopen =
        desk.propose(Operation::SetMarketStatus { market: BTC, status: MarketStatus::Open });
    desk.set_status(BTC, MarketStatus::Halted);
    assert_eq!(desk.run('o', reopen), Err(Refusal::ProposalOutdated));
}

#[test]
fn a_delisting_closes_nothing_in_other_markets_for_margin_that_it_ends() {
    for allowance in [1, 1_024] {
        let mut desk = usual().with_long(USD, "26000", "500", DAY);
        desk.join(&[('C', USD, "100000"), ('D', USD, "100000")]);
        desk.cross_in(SOL, 'C', 'D', "100");
        "BCD".chars().for_each(|short| desk.cross_in(SOL, 'A', short, "600"));
        desk.place('A', limit(Buy, "1", "90")).unwrap();
        desk.place('B', limit(Buy, "500", "99.5")).unwrap();
        desk.allowance = allowance;
        desk.operate(Operation::Delist { market: SOL, price: n("90") }).unwrap();
        desk.tick();
        desk.finish_work();
        assert_eq!((desk.position('A'), desk.account('A').orders.len()), (n("500"), 1));
        // The delisting also pays the funding so far.
        assert_eq!(
            (desk.account('A').positions.len(), desk.margin('A').cash),
            (1, n("-18000.000957"))
        );
    }
}

#[test]
fn settlement_waits_for_live_prices_after_a_delisting() {
    let mut desk = usual_with(2, |it| it.venue.settlement_interval = minutes(1));
    desk.lock('A', USD, "10000");
    desk.lose('A', 800);
    desk.operate(Operation::Delist { market: SOL, price: n("100") }).unwrap();
    desk.reporting = false;
    desk.wait(Span::seconds(70));
    desk.reporting = true;
    desk.tick();
    assert_eq!(desk.margin('A').cash, n("0"));
}

#[test]
fn four_reporters_give_the_lower_of_their_middle_two() {
    let mut desk = usual_with(2, |it| it.venue.reporters.truncate(4));
    desk.reporting = false;
    let reporters = desk.deployment.venue.reporters.clone();
    let reports =
        reporters.into_iter().zip(["105", "105.5", "107", "107.5"]).map(|(key, price)| {
            let markets = vec![MarketPrice { market: BTC, price: n(price) }];
            (key, Action::Report { markets, assets: vec![] })
        });
    desk.block_after(PACE, reports.collect());
    assert_eq!(desk.btc(), (n("105.5"), None));
}

/// After an outage, BTC and FERRO have new prices that wait for the dead feeds, and so stay old.
fn waiting_for_dead_feeds() -> Desk {
    let mut desk = usual();
    desk.join(&[('L', USD, "10000"), ('S', USD, "10000")]);
    desk.cross('L', 'S', "10");
    (desk.dead_feeds, desk.marks[0], desk.prices[FERRO.index()]) = (true, n("101"), n("0.99"));
    desk.block_after(Span::seconds(5), vec![]);
    desk.tick();
    assert_eq!(desk.btc(), (n("100"), Some(Doubt::Old)));
    desk
}

#[test]
fn an_event_gives_the_report_that_lowers_credit_while_a_price_stays_old() {
    let mut desk = waiting_for_dead_feeds();
    desk.lock('A', FERRO, "1000");
    for (price, reported, credit) in [("0.4", Some(n("0.4")), "320"), ("0.98", None, "800")] {
        desk.report_price(FERRO, price);
        let of = Priced::Asset { asset: FERRO };
        assert_eq!(desk.events, [Event::PriceHeldBack { of, reported }]);
        assert_eq!(desk.margin('A').credit, n(credit));
    }
}

#[test]
fn a_report_that_moves_an_old_marks_worse_value_counts_alike_after_a_restart() {
    let mut desk = waiting_for_dead_feeds();
    desk.lock('S', USD, "1000");
    let before = desk.margin('S').free;
    desk.report_marks(&["250"]);
    assert_eq!(desk.btc(), (n("100"), Some(Doubt::Old)));
    let mut restarted = desk.clone();
    restarted.venue = reload(&desk.venue);
    assert_eq!([desk, restarted].map(|it| it.margin('S').free), [before - n("500"); 2]);
}
