//! Worked examples: A to E from other venues' documents, and F to R for Tidewater's own rules.

use collateral::Collateral;
use fixtures::Solo;
use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;

/// `A` has an equity of exactly 1,000, and the markets need 5% and 10% maintenance margin.
fn dydx_account(first: &str, second: &str) -> Desk {
    let mut desk = Desk::with(|it| {
        it.assets[0].haircut = Rate::ZERO;
        (it.markets[0].initial_margin, it.markets[0].maintenance_margin) = (n("0.06"), n("0.05"));
        (it.markets[1].initial_margin, it.markets[1].maintenance_margin) = (n("0.2"), n("0.1"));
    });
    desk.marks = vec![n(first), n(second)];
    desk.confirm_prices();
    desk.lock('A', USD, "1000");
    desk.lock('B', USD, "1000000");
    desk
}

#[test]
fn a_the_liquidation_price_of_one_short() {
    let mut desk = dydx_account("3000", "1");
    desk.cross('B', 'A', "3");
    assert_eq!(desk.account('A').positions[0].liquidation_price, Some(n("3174.603174")));
    desk.mark("3174.603174");
    assert_eq!((desk.margin('A').equity, desk.risk().breaches), (n("476.190478"), 0));
    desk.mark("3174.603175");
    assert_eq!(desk.risk().breaches, 1);
}

#[test]
fn b_another_position_brings_the_liquidation_price_nearer() {
    let mut desk = dydx_account("3000", "1.75");
    desk.cross_in(SOL, 'A', 'B', "1000");
    assert_eq!(desk.margin('A').maintenance, n("175"));
    desk.cross('B', 'A', "1.5");
    assert_eq!(desk.account('A').positions[0].liquidation_price, Some(n("3380.95238")));
}

#[test]
fn the_liquidation_price_counts_collateral_that_moves_with_the_mark() {
    let holding = |size: &str| {
        let mut desk =
            Desk::with(|it| it.markets[BTC.index()].name = it.assets[ETH.index()].name.clone());
        desk.marks[BTC.index()] = n("2000");
        desk.confirm_prices();
        desk.lock('A', ETH, "1");
        desk.lock('B', USD, "1000000");
        match size.strip_prefix('-') {
            Some(size) => desk.cross('B', 'A', size),
            None => desk.cross('A', 'B', size),
        }
        desk
    };
    // For the long, 0.8 p + 10 (p - 2000) = 0.03 × 10 p.
    for (size, shown, [safe, breached]) in [
        ("10", "1904.761905", ["1904.77", "1904.76"]),
        ("-10", "2105.263157", ["2105.26", "2105.27"]),
    ] {
        let mut desk = holding(size);
        assert_eq!(desk.account('A').positions[0].liquidation_price, Some(n(shown)));
        for (price, breaches) in [(safe, 0), (breached, 1)] {
            desk.prices[ETH.index()] = n(price);
            desk.mark(price);
            assert_eq!(desk.risk().breaches, breaches);
        }
    }
    for hedge in ["-0.5", "-0.8"] {
        let mut desk = holding(hedge);
        desk.lock('A', ETH, "0.03");
        assert_eq!(desk.account('A').positions[0].liquidation_price, None);
    }
}

#[test]
fn c_deleveraging_closes_a_bankrupt_short_at_its_bankruptcy_price() {
    let mut desk = Desk::with(|it| it.assets[0].haircut = Rate::ZERO);
    desk.mark("1");
    desk.lock('A', USD, "100");
    desk.lock('B', USD, "100");
    desk.cross('B', 'A', "500");
    desk.mark("2");
    assert_eq!(desk.trades(), [(FillKind::Deleverage, n("500"), n("1.2"))]);
    assert_eq!((desk.margin('A').equity, desk.margin('B').equity), (n("0"), n("200")));
}

#[test]
fn d_an_hour_of_funding_at_a_premium_of_one_percent() {
    let mut desk = Desk::new();
    desk.mark("10000");
    let mut desk = desk.with_long(USD, "50000", "10", DAY);
    desk.place('B', limit(Buy, "1", "10100")).unwrap();
    // The set-up took 0.8 s, and for 0.2 s of that the price was suspect.
    desk.wait(Span::millis(3_599_400));
    assert_eq!(desk.account('A').positions[0].funding, n("-118.75"));
    assert_eq!(desk.account('B').positions[0].funding, n("118.75"));
    assert_eq!(desk.listings().markets[0].funding_rate, n("0"), "the samples start again");
    desk.wait(Span::seconds(6));
    assert_eq!(desk.listings().markets[0].funding_rate, n("0.0095"));
}

#[test]
fn e_haircuts_and_the_cost_of_converting() {
    let mut desk =
        Desk::with(|it| (it.assets[1].haircut, it.assets[2].haircut) = (n("0.05"), n("0.1")));
    desk.lock('C', ETH, "0.5");
    desk.lock('D', ALT, "1000");
    assert_eq!((desk.margin('C').credit, desk.margin('D').credit), (n("950"), n("900")));

    let lien = desk.lock('A', ALT, "100000");
    desk.lose('A', 20_000);
    desk.release('A', lien, Some("1")).unwrap();
    assert_eq!(desk.account('A').seizures[0].amount, n("20512.820513"));
}

#[test]
fn f_a_seizure_that_cures_the_breach_keeps_the_position() {
    let mut desk = Desk::long(ALT, "10000", "1000");
    desk.mark("95.4");
    let account = desk.account('A');
    assert_eq!(account.seizures[0].amount, n("4717.948718"));
    assert_eq!((account.margin.cash, account.margin.equity), (n("4600"), n("3433.333333")));
    assert_eq!(desk.position('A'), n("1000"));
}

#[test]
fn g_a_solvent_account_is_closed_at_the_mark() {
    let mut desk = Desk::long(ALT, "10000", "1000");
    desk.mark("92");
    assert_eq!(desk.trades(), [(FillKind::Deleverage, n("1000"), n("92"))]);
    assert_eq!((desk.claimed('A'), desk.margin('A').cash), (n("1794.871794"), n("0")));
    assert_eq!(desk.margin('B').cash, n("8000"));
}

/// `A` owes 1,000, and its earliest lien is 1 ETH.
fn seized_in_eth() -> Desk {
    let mut desk = Desk::new();
    let later = desk.lock('A', USD, "5000");
    desk.lock_for('A', ETH, "1", Span::hours(2));
    desk.lose('A', 1_000);
    desk.release('A', later, Some("1")).unwrap();
    desk
}

#[test]
fn h_a_seizure_takes_the_earliest_lien_and_rounds_up() {
    let account = seized_in_eth().account('A');
    assert_eq!(
        account.seizures.iter().map(|it| (it.asset, it.amount)).collect::<Vec<_>>(),
        [(ETH, n("0.512821"))]
    );
    assert_eq!(account.margin.cash, n("0.00095"));
}

#[test]
fn i_a_late_seizure_reverses_exactly_its_cash() {
    let mut desk = seized_in_eth();
    desk.fund_pool(USD, "1000");
    desk.price(ETH, "1500");
    desk.confirm('A', false);
    assert_eq!(desk.margin('A').cash, n("-1000"));
    assert_eq!((desk.risk().late_seizures, desk.risk().assets[1].pool), (1, n("0")));
}

#[test]
fn j_nothing_is_released_against_a_seizure_that_may_be_late() {
    for ask in [Some("1000"), None] {
        let mut desk = Desk::new();
        desk.lock_for('A', USD, "1000", Span::hours(1));
        let other = desk.lock('A', USD2, "1000");
        desk.lose('A', 800);
        // The venue is down until the first lien has a second left.
        desk.block_after(Span::seconds(3_598), vec![]);
        assert_eq!(desk.account('A').seizures[0].amount, n("800"));
        let refusal = if ask.is_some() { "margin_short" } else { "backlogged" };
        assert_eq!(code(desk.release('A', other, ask)), refusal);

        desk.wait(Span::seconds(2));
        desk.confirm('A', false);
        assert_eq!(desk.release('A', other, ask), Ok(n("200")));
        assert_eq!((desk.claimed('A'), desk.margin('A').cash), (n("0"), n("0")));
    }
}

#[test]
fn j_a_lien_on_a_dark_link_pays_only_what_the_others_cannot() {
    let mut desk = Desk::new();
    let dark = desk.lock_for('A', USD, "1000", Span::hours(1));
    let other = desk.lock('A', USD2, "1000");
    desk.lose('A', 1_200);
    desk.set_link(USD, false);
    desk.block_after(Span::seconds(3_598), vec![]);
    let seized = desk.account('A').seizures.into_iter().map(|it| (it.lien, it.amount));
    assert_eq!(Vec::from_iter(seized), [(dark, n("200")), (other, n("1000"))]);

    // A top-up does not leave while the seizure in the dark may be late.
    let top_up = desk.lock('A', USD2, "500");
    assert_eq!(code(desk.release('A', top_up, Some("500"))), "link_stale");
    desk.wait(Span::seconds(2));
    desk.set_link(USD, true);
    let results = desk.account('A').seizures.into_iter().map(|it| {
        (it.lien.ledger, Message::SeizureResult { seizure: it.id, executed: it.lien != dark })
    });
    desk.inbox = results.collect();
    assert_eq!(desk.release('A', top_up, None), Ok(n("300")));
    assert_eq!((desk.claimed('A'), desk.margin('A').cash), (n("0"), n("0")));
}

/// `A` locks `amount`, and is long 500 against each of `C` and `D`.
fn against_two_winners(mut desk: Desk, asset: AssetId, amounts: &[&str]) -> Desk {
    for amount in amounts {
        desk.lock('A', asset, amount);
    }
    for winner in ['C', 'D'] {
        desk.lock(winner, USD, "10000");
        desk.cross('A', winner, "500");
    }
    desk
}

#[test]
fn k_winners_share_a_fall_in_the_pool() {
    let mut desk = against_two_winners(Desk::new(), ALT, &["10000"]);
    desk.mark("90.25");
    desk.confirm('A', true);
    assert_eq!((desk.margin('C').cash, desk.risk().assets[2].pool), (n("4875"), n("10000")));
    desk.price(ALT, "0.7");
    assert!(desk.events.contains(&Event::WriteDown { loss: n("2750"), gains: n("9750") }));
    for winner in ['C', 'D'] {
        assert_eq!(desk.account(winner).written_down, n("1375"));
        assert_eq!(desk.payout(winner, ALT, "3500", "0").unwrap().amount, n("5000"));
    }
    assert_eq!((desk.risk().assets[2].pool, desk.risk().fund_value), (n("0"), n("0")));
}

#[test]
fn l_the_bankrupt_account_is_closed_before_its_accomplice_can_cash_in() {
    let mut desk = Desk::long(USD, "5200", "1000");
    desk.lock('C', USD, "1000000");
    desk.marks[0] = n("80");
    let close = NewOrder { reduce_only: true, ..limit(Buy, "1000", "80") };
    let block = vec![(key('C'), place(limit(Sell, "1000", "80"))), (key('B'), place(close))];
    let outcomes = desk.block_after(PACE, block);
    assert_eq!(placed(outcomes[1].clone()), Err(Refusal::NothingToReduce));
    assert_eq!((desk.margin('B').cash, desk.risk().fund_value), (n("5200"), n("0")));
}

#[test]
fn m_a_debtor_cannot_swap_in_a_lien_that_is_about_to_expire() {
    let mut desk = Desk::new();
    let lien = desk.lock_for('A', USD, "6000", minutes(50));
    desk.lock('B', USD, "10000000");
    desk.cross('A', 'B', "100");
    desk.mark("50");
    desk.cross('B', 'A', "100");
    assert_eq!(desk.margin('A').cash, n("-5000"));

    let (home, owner) = (ledger_of(USD), SecretKey::from_phrase("A"));
    let mut ledger = Solo::<Collateral>::found(&desk.deployment, home);
    let grants = vec![Grant { to: owner.public(), amount: n("5000") }];
    ledger.run(&fixtures::key("issuer", home, 0), Action::Mint { asset: USD, grants }).unwrap();
    let brief = Action::Lock { asset: USD, amount: n("5000"), life: Span::seconds(2) };
    assert_eq!(code(ledger.run(&owner, brief)), "life_too_short");

    desk.wait(minutes(20));
    assert_eq!((desk.account('A').seizures[0].amount, desk.dropped(lien)), (n("5000"), n("0")));
    desk.confirm('A', true);
    assert_eq!(desk.dropped(lien), n("1000"));
}

#[test]
fn n_winners_share_a_bad_debt_whatever_else_is_going_on() {
    for (dead_ledger, paper) in [(false, false), (true, false), (false, true)] {
        let mut desk = against_two_winners(Desk::new(), USD, &["6000", "4000"]);
        desk.set_link(ALT, !dead_ledger);
        if paper {
            desk.lock('E', USD, "1000000");
            desk.lock('F', USD, "1000000");
            desk.cross_in(SOL, 'E', 'F', "10000");
            desk.marks[1] = n("110");
        }
        desk.mark("90");
        for (seizure, executed) in desk.account('A').seizures.iter().zip([true, false]) {
            desk.inbox
                .push((ledger_of(USD), Message::SeizureResult { seizure: seizure.id, executed }));
        }
        for winner in ['C', 'D'] {
            // The paper gain of 100,000 bears its share of the 4,000 too.
            let left = if paper { "4818.181818" } else { "3000" };
            desk.tick();
            assert_eq!(desk.margin(winner).cash, n(left));
        }
    }
}

#[test]
fn o_cash_that_only_offsets_a_loss_is_not_cut_by_a_deficit() {
    let mut desk = Desk::long(USD, "10000", "1000");
    desk.mark("96");
    desk.wait(Span::seconds(1));
    // A payout that finds the pool short has debts seized early.
    desk.lock('C', USD, "100000");
    desk.cross('B', 'C', "1000");
    assert_eq!(code(desk.payout('B', USD, "4000", "0")), "pool_short");
    desk.finish_work();
    assert_eq!(desk.account('A').seizures[0].amount, n("4000"));
    desk.confirm('A', true);
    assert_eq!((desk.margin('A').free, desk.risk().deficit), (n("1080"), n("0")));

    desk.fund_pool(ALT, "2");
    let to = SecretKey::from_phrase("operator").public();
    desk.operate(Operation::DrawFund { asset: USD, value: n("2"), to }).unwrap();
    desk.price(ALT, "0.5");
    assert_eq!((desk.margin('A').free, desk.risk().deficit), (n("1080"), n("1")));
}

#[test]
fn p_a_position_cannot_live_on_a_seizure_that_may_never_land() {
    let desk = Desk::with(|it| it.venue.settlement_interval = minutes(1));
    let mut desk = desk.with_long(USD2, "10000", "500", minutes(50));
    let expiry = desk.account('A').claims[0].expiry;
    desk.set_link(USD2, false);
    desk.mark("90");
    desk.wait(minutes(1));
    assert_eq!(desk.account('A').seizures[0].amount, n("5000.009454"), "with a minute's funding");
    desk.mark("100");
    desk.wait(minutes(48));
    while desk.peers[3].bound.upper < Some(expiry) {
        desk.tick();
    }
    // It has paid 48 minutes of funding, and no fee for a lapse on a dark link.
    assert_eq!((desk.position('A'), desk.margin('A').cash), (n("0"), n("4999.499983")));
}

#[test]
fn q_a_night_with_every_ledger_stopped_costs_nothing() {
    let mut desk = Desk::new().with_long(USD, "10000", "1000", Span::hours(2));
    let before = desk.account('A');
    desk.fresh = vec![false; 4];
    desk.reporting = false;
    desk.block_after(Span::hours(8), vec![]);
    desk.reporting = true;
    desk.wait(Span::seconds(1));
    assert_eq!(
        (desk.account('A').claims[0].stage, desk.margin('A').credit),
        (Stage::Lapsed, n("0"))
    );

    desk.stalled = Span::hours(8);
    desk.fresh = vec![true; 4];
    desk.wait(Span::seconds(10));
    assert_eq!((desk.account('A').claims, desk.position('A')), (before.claims, n("1000")));
}

#[test]
fn r_a_replacement_locked_while_the_venue_was_down_keeps_the_position() {
    for stop in [10, 25, 29, 40] {
        let mut desk = Desk::new().with_long(USD, "10000", "1000", Span::seconds(45 * 60 + 1));
        desk.fresh = vec![false; 4];
        desk.block_after(minutes(stop), vec![]);
        desk.fresh = vec![true, true, true, false];
        desk.wait(Span::seconds(30));
        desk.set_link(USD2, true);
        desk.lock('A', USD2, "10000");
        desk.wait(minutes(21));
        assert_eq!((desk.position('A'), desk.claimed('A')), (n("1000"), n("10000")), "{stop}");
    }
}
