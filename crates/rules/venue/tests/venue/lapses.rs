//! What a lapse closes, and what that costs.

use wire::Side::Buy;
use wire::*;

use crate::desk::*;
use crate::held::returned;
use crate::usual::*;

fn pass(desk: &mut Desk, span: Span) {
    desk.wait(span);
    desk.finish_work();
    desk.confirm('A', true);
}

/// How far `A`'s equity is below initial margin, without its unrealised gains.
fn gap(desk: &Desk) -> Usd {
    let Account { margin, positions, .. } = desk.account('A');
    margin.initial - margin.equity
        + positions.iter().map(|it| it.unrealised).sum::<Usd>().max(n("0"))
}

/// `A` is long 950 with a gap of 500, and 1 of its collateral lapses in 16 minutes.
fn long_with_a_gap() -> (Desk, LienId) {
    let mut desk = usual();
    let lien = desk.lock_for('A', USD, "1", minutes(46));
    let mut desk = desk.with_long(FERRO, "12500", "950", DAY);
    desk.price(FERRO, "0.9");
    (desk, lien)
}

#[test]
fn a_dollar_that_lapses_closes_a_dollars_worth_of_margin() {
    let (mut desk, lien) = long_with_a_gap();
    desk.place('B', limit(Buy, "2000", "97")).unwrap();
    desk.place('A', NewOrder { reduce_only: true, ..limit(Side::Sell, "1", "104") }).unwrap();
    pass(&mut desk, minutes(16));
    assert_eq!((desk.position('A'), desk.account('A').orders.len()), (n("949.902"), 1));
    assert_eq!((seized(&desk), desk.dropped(lien)), (vec![(lien, n("0.38906"))], n("0.61094")));
}

#[test]
fn a_lapse_passes_over_its_accounts_own_bids() {
    let mut desk = usual();
    desk.lock_for('A', USD, "1", minutes(46));
    let mut desk = desk.with_long(FERRO, "12500", "950", DAY);
    (0..10).for_each(|_| _ = desk.place('A', limit(Buy, "1", "98")).unwrap());
    desk.place('B', limit(Buy, "2000", "97")).unwrap();
    desk.price(FERRO, "0.9");
    pass(&mut desk, minutes(16));
    assert_eq!((desk.position('A'), desk.account('A').orders.len()), (n("949.902"), 10));
    assert_eq!(desk.account('B').orders[0].order.size, n("1999.902"));
}

#[test]
fn a_lock_that_was_never_used_closes_nothing_whatever_its_price_does() {
    for life in [minutes(10), minutes(46)] {
        let mut desk = usual().with_long(FERRO, "12500", "1000", DAY);
        desk.price(FERRO, "0.7");
        let lien = desk.lock_for('A', QUILL, "100000", life);
        desk.price(QUILL, "1.03");
        desk.pass(minutes(17));
        assert_eq!((desk.position('A'), desk.dropped(lien)), (n("1000"), n("100000")));
    }
}

#[test]
fn a_replacement_that_dips_in_price_does_not_excuse_the_lapse() {
    let mut desk = usual().with_long(USD, "10300", "1000", minutes(50));
    desk.mark("110");
    desk.lock_for('A', FERRO, "1000000", minutes(55));
    desk.price(FERRO, "0.98");
    desk.pass(minutes(56));
    assert!(desk.claimed('A') == n("0") && gap(&desk) <= n("0"));
}

#[test]
fn a_liquidation_does_not_excuse_a_later_lapse() {
    let mut desk = usual().with_long(USD, "61300", "6000", minutes(50));
    desk.place('B', limit(Buy, "6000", "93")).unwrap();
    desk.mark("93");
    desk.pass(Span::seconds(1));
    assert!((n("1")..n("6000")).contains(&desk.position('A')));
    desk.run('B', trade([Instruction::CancelAll { market: None }])).unwrap();
    desk.mark("106");
    desk.pass(minutes(51));
    assert!(desk.claimed('A') == n("0") && gap(&desk) <= n("0"));
}

#[test]
fn a_rescue_that_arrives_lapsed_does_not_end_the_wait_for_the_book() {
    let mut desk = usual().with_long(FERRO, "12500", "1000", DAY);
    desk.price(FERRO, "0.6");
    desk.price(FERRO, "0.45");
    desk.lock_for('A', USD, "5000", minutes(20));
    desk.pass(minutes(1));
    assert_eq!((desk.position('A'), desk.margin('A').cash), (n("1000"), n("0")));
}

#[test]
fn a_dollar_that_lapses_adds_no_fee_to_a_free_liquidation() {
    let (mut desk, _) = long_with_a_gap();
    let market = Market { maintenance_margin: n("0.099"), ..desk.deployment.markets[0].clone() };
    desk.run('o', desk.propose(Operation::SetMarket { market })).unwrap();
    desk.pass(minutes(17));
    assert_eq!(desk.position('A'), n("950"), "it waits for the book");
    desk.place('B', limit(Buy, "950", "100")).unwrap();
    desk.pass(Span::seconds(1));
    assert_eq!((desk.position('A'), desk.margin('A').cash), (n("0"), n("0")));
}

#[test]
fn a_claim_that_lapses_twice_frees_its_credit_once() {
    let mut desk = usual();
    desk.lock_for('A', USD, "500", minutes(46));
    let mut desk = desk.with_long(FERRO, "12500", "1000", DAY);
    desk.price(FERRO, "0.7");
    desk.wait(minutes(16));
    assert_eq!(desk.position('A'), n("951"));
    desk.stalled = minutes(1);
    desk.tick();
    assert_eq!(desk.account('A').claims[0].stage, Stage::Expiring);
    desk.pass(minutes(2));
    assert_eq!((desk.position('A'), desk.claimed('A')), (n("951"), n("12500")));
}

#[test]
fn a_spare_lien_that_lapsed_beside_dust_in_doubt_closes_no_more_than_that_dust_later() {
    for (ferro, left) in [("12600", "1000"), ("12520", "997.2")] {
        let mut desk = usual();
        desk.lock_for('A', USD, "5000", minutes(46));
        let mut desk = desk.with_long(FERRO, ferro, "1000", DAY);
        desk.cross_in(SOL, 'A', 'B', "0.4");
        desk.set_status(SOL, MarketStatus::Halted);
        desk.pass(minutes(47));
        desk.price(FERRO, "0.7");
        desk.pass(minutes(1));
        assert_eq!(desk.position('A'), n(left));
    }
}

/// `A` is long 1,000, and holds a lapsed lien. Dust in doubt leaves $28 of it as margin to free.
fn long_with_a_lapse_in_doubt() -> (Desk, LienId) {
    let mut desk = usual();
    let lien = desk.lock_for('A', USD, "500", minutes(46));
    let mut desk = desk.with_long(FERRO, "12520", "1000", DAY);
    desk.cross_in(SOL, 'A', 'B', "0.4");
    desk.set_status(SOL, MarketStatus::Halted);
    desk.pass(minutes(17));
    assert_eq!(desk.account('A').claims[0].stage, Stage::Lapsed);
    (desk, lien)
}

#[test]
fn a_lapse_in_doubt_closes_nothing_once_its_lien_is_renewed() {
    let (mut desk, lien) = long_with_a_lapse_in_doubt();
    desk.queue_top_up('A', lien, "0", DAY);
    desk.report_price(FERRO, "0.9");
    desk.pass(minutes(1));
    assert_eq!(desk.position('A'), n("1000"));
}

#[test]
fn a_lapse_in_doubt_closes_nothing_while_its_stage_has_gone_back() {
    let (mut desk, _) = long_with_a_lapse_in_doubt();
    desk.stalled = minutes(5);
    desk.report_price(FERRO, "0.9");
    desk.pass(minutes(1));
    assert_eq!(desk.position('A'), n("1000"));
    desk.pass(minutes(5));
    assert_eq!(desk.position('A'), n("997.2"), "it has lapsed again");
}

#[test]
fn a_lapse_closes_nothing_where_the_rest_covers_initial_margin() {
    let mut desk = usual();
    let lien = desk.lock_for('A', USD, "5000", minutes(46));
    let mut desk = desk.with_long(FERRO, "12500", "1000", DAY);
    pass(&mut desk, minutes(16));
    assert_eq!((desk.position('A'), desk.dropped(lien)), (n("1000"), n("5000")));
}

#[test]
fn a_lapse_is_no_free_exit_and_its_fee_goes_to_the_holder_that_is_closed() {
    let mut desk = usual().with_long(USD, "400000", "20000", minutes(50));
    desk.mark("110");
    let before = desk.margin('B').balance;
    pass(&mut desk, minutes(21));
    let cents = |value: i128| (value + 5_000) / 10_000;
    assert_eq!(cents((n::<Size>("20000") - desk.position('A')).wide()), 1_127_106);
    assert_eq!(cents((desk.margin('B').balance - before).0), 1_239_816);
    assert_eq!(desk.claimed('A'), n("0"));
}

#[test]
fn a_hedgers_lapse_closes_its_winner_and_leaves_the_gap_no_wider() {
    let mut desk = usual();
    desk.lock_for('A', USD, "1000", minutes(50));
    let mut desk = desk.with_long(USD, "1050", "100", DAY);
    desk.cross_in(SOL, 'B', 'A', "100");
    desk.marks = vec![n("130"), n("131")];
    desk.tick();
    assert_eq!(gap(&desk), n("701"));
    pass(&mut desk, minutes(21));
    let sizes: Vec<_> = desk.account('A').positions.iter().map(|it| it.size).collect();
    assert_eq!((sizes, gap(&desk)), (vec![n("32.154"), n("-100")], n("699.002")));
}

#[test]
fn lapses_of_less_than_a_lot_add_up() {
    let mut desk = usual();
    for price in ["200", "400", "800", "1600", "3200", "4000"] {
        desk.wait(minutes(2));
        desk.mark(price);
    }
    for second in 0..50 {
        desk.queue_lock(key('A'), USD, n("0.01"), Span::seconds(46 * 60 + 1 + 2 * second));
    }
    let first_lapse = desk.now.after(minutes(16));
    let mut desk = desk.with_long(USD, "42000", "100", DAY);
    desk.mark("4600");
    desk.wait(first_lapse.since(desk.now));
    let positions = (0..50).map(|_| {
        desk.wait(Span::seconds(2));
        desk.position('A')
    });
    assert_eq!(positions.collect::<Vec<_>>(), [vec![n("100"); 46], vec![n("99.999"); 4]].concat());
}

#[test]
fn a_stage_that_goes_back_takes_its_margin_to_free_with_it() {
    let mut desk = usual();
    desk.lock('B', USD, "10000000");
    desk.lock('A', FERRO, "12500");
    let lien = desk.lock_for('A', USD, "500", minutes(46));
    desk.cross_in(SOL, 'A', 'B', "1000");
    desk.price(FERRO, "0.9");
    desk.dead_feeds = true;
    desk.wait(minutes(17));
    let kept = (desk.claimed('A'), desk.margin('A').cash);
    assert_eq!(kept, (n("12500"), n("500")), "it is kept while the position is in doubt");

    desk.queue_top_up('A', lien, "0", DAY);
    desk.dead_feeds = false;
    pass(&mut desk, Span::seconds(2));
    assert_eq!(desk.account('A').positions[0].size, n("1000"));
}

#[test]
fn a_claim_that_would_expire_while_prices_are_in_doubt_is_kept_as_cash() {
    let mut desk = usual();
    desk.lock('B', USD, "10000000");
    desk.lock('A', FERRO, "12500");
    desk.lock_for('A', USD, "500", minutes(46));
    desk.cross_in(SOL, 'A', 'B', "1000");
    desk.price(FERRO, "0.9");
    desk.dead_feeds = true;
    desk.wait(minutes(47));
    assert_eq!((desk.claimed('A'), desk.account('A').positions[0].size), (n("12500"), n("1000")));
    desk.dead_feeds = false;
    pass(&mut desk, Span::seconds(2));
    assert_eq!((desk.margin('A').cash, desk.account('A').positions[0].size), (n("500"), n("1000")));
}

#[test]
fn a_lapsed_claim_is_kept_until_its_seizure_is_confirmed_and_pays_if_that_was_late() {
    let mut desk = usual();
    let lien = desk.lock_for('A', USD, "5000", minutes(46));
    desk.lose('A', 1_000);
    desk.wait(minutes(17));
    desk.confirm('A', false);
    assert_eq!((seized(&desk), desk.dropped(lien)), (vec![(lien, n("1000")); 2], n("0")));
    desk.confirm('A', true);
    assert_eq!(desk.dropped(lien), n("3000"));
}

#[test]
fn a_lien_that_runs_out_while_its_price_is_suspect_still_pays_its_debt() {
    let mut desk = usual();
    desk.lock('W', USD, "10000");
    let lien = desk.lock_for('A', FERRO, "10000", minutes(50));
    hand_over(&mut desk, 'A', 'W', 1_000);
    desk.report_price(FERRO, "0.001");
    pass(&mut desk, minutes(36));
    assert_eq!(seized(&desk), [(lien, n("1025.641026")), (lien, n("8974.358974"))]);
    desk.report_price(FERRO, "1");
    assert_eq!((desk.margin('A').cash, returned(&desk)), (n("0"), n("8974.358974")));
}

#[test]
fn a_lapse_is_not_missed_when_the_bound_goes_back_and_returns_before_the_pass_has_followed() {
    let mut desk = usual();
    let life = Span::seconds(50 * 60);
    for name in "AYYYYY".chars() {
        desk.queue_lock(key(name), USD, n("10000"), life);
    }
    desk.join(&[('B', USD, "100000")]);
    "AY".chars().for_each(|name| desk.cross(name, 'B', "10"));
    desk.queue_lock(key('A'), QUILL, n("10000"), DAY);
    desk.mark("99");
    // Their seizures stay unconfirmed, so both keep their lapsed claims.
    desk.wait(minutes(20));
    let lien = desk.account('A').claims[0].lien;
    let from_a = |desk: &Desk| Vec::from_iter(seized(desk).into_iter().filter(|it| it.0 == lien));
    assert_eq!(from_a(&desk), [(lien, n("10"))]);

    (desk.stalled, desk.allowance) = (Span::seconds(2), 1);
    (0..3).for_each(|_| desk.tick());
    (desk.stalled, desk.allowance) = (Span(0), 512);
    desk.tick();
    desk.mark("97");
    let seizures = desk.account('A').seizures;
    let values = Vec::from_iter(seizures.iter().map(|it| (it.lien == lien, it.value)));
    assert_eq!(values, [(true, n("10")), (false, n("20"))]);
}

#[test]
fn a_lapsed_claim_that_its_owner_released_closes_nothing_later() {
    let mut desk = usual();
    let lien = desk.lock_for('A', USD, "5000", minutes(46));
    let mut desk = desk.with_long(FERRO, "12600", "1000", DAY);
    desk.cross_in(SOL, 'A', 'B', "0.5");
    desk.price(FERRO, "0.9");
    desk.dead_feeds = true;
    desk.set_status(BTC, MarketStatus::Halted);
    desk.wait(minutes(17));
    desk.price(FERRO, "1");
    desk.set_status(BTC, MarketStatus::Open);
    desk.inbox.push((lien.ledger, Message::ReleaseAsked { lien, owner: key('A'), amount: None }));
    desk.tick();
    assert_eq!((desk.dropped(lien), desk.margin('A').cash), (n("4067"), n("933")));
    desk.price(FERRO, "0.7");
    desk.pass(minutes(1));
    assert_eq!(desk.position('A'), n("1000"));
}

#[test]
fn a_seizure_from_a_used_lien_does_not_make_a_spare_lock_used() {
    let mut desk = usual_with(2, |it| it.venue.settlement_interval = minutes(1));
    let used = desk.lock_for('A', USD, "10300", minutes(49));
    desk.lock('B', USD, "100000");
    desk.cross('A', 'B', "1000");
    desk.mark("97");
    desk.lock_for('A', USD, "3000", minutes(50));
    desk.pass(minutes(2));
    assert_eq!(seized(&desk)[0].0, used);
    desk.queue_top_up('A', used, "0", DAY);
    desk.pass(minutes(20));
    assert_eq!((desk.position('A'), desk.account('A').claims.len()), (n("1000"), 1));
}

#[test]
fn a_seizure_from_a_lien_that_only_seems_lapsed_does_not_make_a_spare_lock_used() {
    let mut desk = usual().with_long(USD, "10300", "1000", minutes(50));
    let used = desk.account('A').claims[0].lien;
    desk.mark("97");
    desk.lock_for('A', USD, "3000", minutes(60));
    desk.set_link(USD, false);
    desk.block_after(minutes(25), vec![]);
    desk.wait(Span::seconds(2));
    assert_eq!(seized(&desk), [(used, n("3000"))]);
    desk.stalled = minutes(25);
    desk.set_link(USD, true);
    desk.queue_top_up('A', used, "0", DAY);
    desk.pass(minutes(31));
    assert_eq!((desk.position('A'), desk.account('A').claims.len()), (n("1000"), 1));
}

#[test]
fn a_lock_that_gave_no_credit_at_a_trade_was_not_used() {
    let mut desk = usual_with(2, |it| it.assets[FERRO.index()].haircut = Rate::ONE);
    desk.lock_for('A', FERRO, "5000", minutes(50));
    let mut desk = desk.with_long(QUILL, "12500", "1000", DAY);
    let asset = Asset { haircut: n("0.2"), ..desk.deployment.assets[FERRO.index()].clone() };
    desk.operate(Operation::SetAsset { asset }).unwrap();
    desk.price(QUILL, "0.9");
    desk.pass(minutes(21));
    assert_eq!(desk.position('A'), n("1000"));
}

#[test]
fn a_liquidation_for_want_of_a_rescue_on_a_dark_link_pays_no_fee() {
    let mut desk = usual().with_long(USD, "10300", "1000", DAY);
    desk.lock_for('A', FERRO, "5000", minutes(50));
    desk.mark("94");
    desk.place('B', limit(Buy, "1000", "94")).unwrap();
    desk.set_link(FERRO, false);
    desk.pass(minutes(21));
    assert_eq!((desk.position('A'), desk.risk().fund_balance), (n("0"), n("0")));
}

#[test]
fn a_liquidation_for_want_of_a_seizure_on_a_dark_link_pays_no_fee() {
    let mut desk = usual().with_long(USD, "10300", "1000", DAY);
    let lien = desk.lock_for('A', FERRO, "2000", minutes(50));
    desk.mark("92.9");
    desk.place('B', limit(Buy, "1000", "92.9")).unwrap();
    assert_eq!((seized(&desk)[0], desk.position('A')), ((lien, n("2000")), n("1000")));
    desk.set_link(FERRO, false);
    desk.pass(minutes(51));
    assert_eq!((desk.position('A'), desk.risk().fund_balance), (n("0"), n("0")));
}
