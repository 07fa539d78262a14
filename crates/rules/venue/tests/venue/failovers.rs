//! The first blocks of a new leader, whose links have yet to echo its term.

use ledger::Rules;
use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;
use crate::usual::*;

/// Runs the first block of a term, `after` the last block, and reloads the state.
fn fail_over(desk: &mut Desk, after: Span) {
    (desk.fresh, desk.interrupted) = (vec![false; 4], true);
    desk.block_after(after, vec![]);
    desk.interrupted = false;
    desk.venue = reload(&desk.venue);
}

fn hear_echoes(desk: &mut Desk) {
    desk.fresh = vec![true; 4];
    desk.tick();
}

/// `A` is long 1,000 on 10,300, and the well-funded `M` bids for twice that.
fn long_over_a_book() -> Desk {
    let mut desk = usual().with_long(USD, "10300", "1000", DAY);
    desk.lock('M', FERRO, "1000000");
    (0..20).for_each(|_| _ = desk.place('M', limit(Buy, "100", "91.9")).unwrap());
    desk
}

fn ask_at_home(desk: &mut Desk, lien: LienId, amount: &str, within: Span) {
    let (owner, amount, deadline) = (key('A'), Some(n(amount)), desk.height_in(within));
    let request = Message::ReleaseRequested { lien, owner, amount, deadline, seize_max: None };
    desk.inbox.push((lien.ledger, request));
}

fn refusals(desk: &Desk) -> Vec<&'static str> {
    let code = |message: &Message| match message {
        Message::ReleaseRefused { refusal, .. } => Some(refusal.code()),
        _ => None,
    };
    desk.sent.iter().filter_map(code).collect()
}

#[test]
fn a_breach_at_a_failover_closes_on_the_book_however_long_the_election_took() {
    for election in [PACE, Span::millis(1_950), Span::seconds(20)] {
        let mut desk = long_over_a_book();
        desk.marks[0] = n("92");
        fail_over(&mut desk, election);
        fail_over(&mut desk, election);
        (0..5).for_each(|_| desk.tick());
        assert_eq!((desk.position('A'), desk.account('M').orders.len()), (n("1000"), 20));
        hear_echoes(&mut desk);
        desk.finish_work();
        let positions = ['A', 'B', 'M'].map(|name| desk.position(name));
        assert_eq!(positions, ["0", "-1000", "1000"].map(n));
    }
}

#[test]
fn a_stop_waits_for_the_echoes_and_then_fills() {
    let mut desk = long_over_a_book();
    let trigger = Some(Trigger::Stop { mark: n("96.5") });
    desk.place('A', NewOrder { trigger, ..market_order(Sell, "100") }).unwrap();
    desk.marks[0] = n("96");
    fail_over(&mut desk, PACE);
    assert_eq!((desk.account('M').orders.len(), desk.venue.has_work()), (20, false));
    hear_echoes(&mut desk);
    assert_eq!((desk.position('A'), desk.account('M').orders.len()), (n("900"), 19));
}

#[test]
fn an_order_stops_at_an_awaited_maker_and_cancels_it_only_once_its_link_is_dark() {
    let mut desk = long_over_a_book();
    desk.mark("96");
    fail_over(&mut desk, PACE);
    desk.set_link(USD, true);
    let post_only = NewOrder::new(BTC, Sell, n("1"), OrderKind::PostOnly { price: n("91.9") });
    for order in [market_order(Sell, "1"), post_only] {
        assert_eq!(code(desk.place('A', order)), "link_stale");
    }
    assert_eq!(desk.account('M').orders.len(), 20);
    (0..55).for_each(|_| desk.tick());
    assert_eq!(code(desk.place('A', market_order(Sell, "1"))), "link_stale");
    assert_eq!(code(desk.place('A', market_order(Sell, "1"))), "no_liquidity");
    assert_eq!(desk.account('M').orders.len(), 0);
}

#[test]
fn a_stop_that_an_awaited_link_held_up_fires_before_liquidation() {
    let mut desk = long_over_a_book();
    let trigger = Some(Trigger::Stop { mark: n("96.5") });
    desk.place('A', NewOrder { trigger, ..market_order(Sell, "1000") }).unwrap();
    fail_over(&mut desk, PACE);
    desk.mark("96");
    desk.mark("92");
    let is_liquidation =
        |it: &Event| matches!(it, Event::Trade { kind: FillKind::Liquidation, .. });
    desk.fresh = vec![true; 4];
    for _ in 0..20 {
        desk.tick();
        assert!(!desk.events.iter().any(is_liquidation));
    }
    assert_eq!(desk.position('A'), Size::ZERO);
}

#[test]
fn a_link_whose_relays_are_far_is_awaited_for_longer() {
    let mut desk = long_over_a_book();
    desk.mark("96");
    // Its echoes take 0.8 s, so a relay needs over 2 s to find a new leader and bring one.
    desk.lag = 8;
    desk.tick();
    fail_over(&mut desk, PACE);
    desk.set_link(USD, true);
    // That is awaited for 4.4 s, and then it has the 4 s of any stale link.
    (0..81).for_each(|_| desk.tick());
    assert_eq!(code(desk.place('A', market_order(Sell, "1"))), "link_stale");
    assert_eq!(desk.account('M').orders.len(), 20);
    assert_eq!(code(desk.place('A', market_order(Sell, "1"))), "no_liquidity");
}

#[test]
fn a_collateral_ledger_that_replaces_a_sick_leader_costs_no_maker_its_orders() {
    let mut desk = long_over_a_book();
    desk.mark("96");
    let stale_for = |desk: &mut Desk, millis| {
        desk.set_link(FERRO, false);
        desk.wait(Span::millis(millis));
        desk.venue = reload(&desk.venue);
        let answer = code(desk.place('A', market_order(Sell, "1")));
        desk.set_link(FERRO, true);
        (answer, desk.account('M').orders.len())
    };
    let (spared, cancelled) = (("link_stale", 20), ("no_liquidity", 0));
    assert_eq!(stale_for(&mut desk.clone(), 3_900), cancelled);
    assert_eq!(stale_for(&mut desk, 3_000), spared);
    desk.wait(Span::seconds(10));
    assert_eq!(stale_for(&mut desk.clone(), 3_000), cancelled, "it is stale too often");
    desk.wait(Span::seconds(20));
    assert_eq!(stale_for(&mut desk, 3_000), spared);
    desk.place('A', market_order(Sell, "1")).unwrap();
}

/// Whether `M` still has its bids once an order has met them.
fn keeps_its_orders(desk: &Desk) -> bool {
    let mut desk = desk.clone();
    desk.venue = reload(&desk.venue);
    _ = desk.place('A', market_order(Sell, "1"));
    desk.account('M').orders.len() == 20
}

/// `M`'s link comes back under a new leader of its own ledger.
fn hear_a_new_leader(desk: &mut Desk) {
    desk.peers[ledger_of(FERRO).index() - 1].term += 1;
    hear_echoes(desk);
}

#[test]
fn two_sick_leaders_in_quick_succession_cost_no_maker_its_orders() {
    for at_venue in [[false, false], [false, true], [true, false], [true, true]] {
        let mut desk = long_over_a_book();
        desk.mark("96");
        for is_at_venue in at_venue {
            desk.set_link(FERRO, false);
            desk.wait(Span::seconds(3));
            assert!(keeps_its_orders(&desk), "{at_venue:?}");
            if is_at_venue {
                fail_over(&mut desk, PACE);
                hear_echoes(&mut desk);
            } else {
                hear_a_new_leader(&mut desk);
            }
        }
    }
}

#[test]
fn a_dead_links_bid_keeps_no_offer_off_the_book() {
    let mut desk = long_over_a_book();
    desk.mark("96");
    desk.set_link(FERRO, false);
    desk.wait(minutes(1));
    desk.place('A', limit(Sell, "1", "91.9")).unwrap();
}

#[test]
fn a_collateral_ledgers_two_sick_leaders_in_a_row_cost_no_maker_its_orders() {
    let mut desk = long_over_a_book();
    desk.mark("96");
    desk.set_link(FERRO, false);
    desk.wait(Span::seconds(3 + 5));
    assert!(keeps_its_orders(&desk), "the maker lost its orders");
}

#[test]
fn the_links_that_a_sick_leader_of_the_venue_cut_off_are_awaited_by_the_next() {
    let mut desk = long_over_a_book();
    desk.fresh = vec![false; 4];
    desk.wait(Span::seconds(3));
    desk.marks[0] = n("92");
    fail_over(&mut desk, Span::seconds(1));
    // The next leader is sick too.
    (0..50).for_each(|_| desk.tick());
    fail_over(&mut desk, PACE);
    assert_eq!((desk.position('A'), desk.account('M').orders.len()), (n("1000"), 20));
    hear_echoes(&mut desk);
    desk.finish_work();
    assert_eq!(['A', 'B', 'M'].map(|name| desk.position(name)), ["0", "-1000", "1000"].map(n));
}

#[test]
fn a_link_that_died_just_before_an_election_holds_up_others_stops_for_2_s() {
    let mut desk = long_over_a_book();
    desk.place('B', limit(Buy, "100", "96")).unwrap();
    let trigger = Some(Trigger::Stop { mark: n("96.5") });
    desk.place('A', NewOrder { trigger, ..market_order(Sell, "100") }).unwrap();
    desk.set_link(FERRO, false);
    desk.wait(Span::seconds(3));
    desk.marks[0] = n("96");
    fail_over(&mut desk, PACE);
    desk.fresh = vec![true, true, false, true];
    (0..19).for_each(|_| desk.tick());
    assert_eq!(desk.position('A'), n("1000"));
    desk.tick();
    assert_eq!(desk.position('A'), n("900"));
}

#[test]
fn an_election_at_the_venue_takes_no_time_from_a_ledger_that_is_replacing_a_sick_leader() {
    let mut desk = long_over_a_book();
    desk.mark("96");
    fail_over(&mut desk, PACE);
    desk.set_link(USD, true);
    (0..50).for_each(|_| desk.tick());
    assert!(keeps_its_orders(&desk));
}

#[test]
fn a_ledger_that_keeps_changing_leaders_holds_up_a_book_for_a_sixth_of_the_time_at_most() {
    let mut desk = long_over_a_book();
    desk.mark("96");
    let mut is_spared = |fresh_for| {
        desk.wait(Span::seconds(fresh_for));
        desk.set_link(FERRO, false);
        desk.wait(Span::seconds(3));
        let is_spared = keeps_its_orders(&desk);
        hear_a_new_leader(&mut desk);
        is_spared
    };
    assert_eq!([0; 13].map(&mut is_spared).iter().position(|it| !it), Some(11));
    assert_eq!([10; 5].map(&mut is_spared), [false; 5]);
    assert_eq!([20; 5].map(&mut is_spared), [false, true, true, true, true]);
}

#[test]
fn a_link_that_was_long_dark_is_not_awaited_after_an_election() {
    let mut desk = long_over_a_book();
    desk.set_link(FERRO, false);
    desk.mark("96");
    desk.wait(Span::seconds(4));
    fail_over(&mut desk, PACE);
    desk.fresh = vec![true, true, false, true];
    assert!(!keeps_its_orders(&desk));
}

#[test]
fn a_breach_and_a_home_release_wait_for_a_link_that_has_just_gone_stale() {
    for mark in ["93.5", "92"] {
        let mut desk = long_over_a_book();
        desk.set_link(FERRO, false);
        desk.mark(mark);
        desk.wait(Span::seconds(2));
        assert_eq!((desk.position('A'), desk.account('M').orders.len()), (n("1000"), 20));
        hear_echoes(&mut desk);
        desk.finish_work();
        assert_eq!(['A', 'B', 'M'].map(|name| desk.position(name)), ["0", "-1000", "1000"].map(n));
    }

    let mut desk = usual().with_long(FERRO, "25000", "1000", DAY);
    let lien = desk.account('A').claims[0].lien;
    desk.set_link(FERRO, false);
    ask_at_home(&mut desk, lien, "10", minutes(1));
    desk.wait(Span::seconds(2));
    hear_echoes(&mut desk);
    assert_eq!((desk.dropped(lien), refusals(&desk)), (n("10"), vec![]));
}

#[test]
fn a_deep_breach_costs_no_maker_its_orders_on_a_link_that_has_just_gone_stale() {
    let mut desk = long_over_a_book();
    desk.set_link(FERRO, false);
    desk.mark("92");
    assert_eq!(desk.account('M').orders.len(), 20, "the maker lost its orders");
    assert!(!desk.venue.has_work());

    let mut jumped = desk.clone();
    jumped.mark("80");
    assert_eq!((jumped.position('A'), jumped.solvency('A')), (n("0"), n("0")));
    desk.wait(Span::millis(3_800));
    assert_eq!(desk.position('A'), n("1000"));
    desk.tick();
    assert_eq!(desk.position('A'), n("0"), "it waits for 4 s at most");
}

#[test]
fn an_amendment_that_meets_a_spared_maker_is_refused_and_leaves_its_order() {
    let mut desk = long_over_a_book();
    desk.mark("96");
    let (order, ..) = desk.place('A', limit(Sell, "1", "99")).unwrap();
    let before = desk.account('A').orders;
    desk.set_link(FERRO, false);
    assert_eq!(code(desk.instruct('A', crate::orders::amend(order, "1", "91.9"))), "link_stale");
    assert_eq!(desk.account('A').orders, before);
}

#[test]
fn elections_cannot_keep_a_dead_link_awaited() {
    let mut desk = long_over_a_book();
    desk.marks[0] = n("92");
    // Four use up its wait. The link then gets one more, and the 4 s of any stale link.
    (0..12).for_each(|_| fail_over(&mut desk, Span::seconds(1)));
    assert_eq!(desk.position('A'), n("1000"));
    fail_over(&mut desk, Span::seconds(1));
    assert_eq!(desk.position('A'), n("0"));
}

#[test]
fn home_releases_wait_for_every_link_and_run_in_order_within_their_deadlines() {
    let mut desk = usual().with_long(FERRO, "12500", "1000", DAY);
    let lien = desk.lock('A', USD, "100");
    ask_at_home(&mut desk, lien, "10", minutes(1));
    ask_at_home(&mut desk, lien, "20", Span::millis(500));
    fail_over(&mut desk, PACE);
    desk.set_link(USD, true);
    ask_at_home(&mut desk, lien, "30", minutes(1));
    desk.wait(Span::seconds(1));
    assert_eq!((desk.dropped(lien), refusals(&desk)), (n("0"), vec![]));
    hear_echoes(&mut desk);
    let drop = |amount| Message::Drop { lien, amount: n(amount) };
    assert_eq!((&desk.sent[0], &desk.sent[2]), (&drop("10"), &drop("30")));
    assert_eq!(refusals(&desk), ["release_expired"]);
}

#[test]
fn a_waiting_home_release_stays_late_when_its_stalled_ledger_comes_back() {
    let mut desk = usual().with_long(FERRO, "12500", "1000", DAY);
    let lien = desk.lock('A', USD, "100");
    ask_at_home(&mut desk, lien, "10", Span::seconds(5));
    ask_at_home(&mut desk, lien, "20", minutes(1));
    fail_over(&mut desk, PACE);
    fail_over(&mut desk, Span::seconds(30));
    desk.stalled = Span::seconds(30);
    desk.set_link(USD, true);
    desk.tick();
    hear_echoes(&mut desk);
    assert_eq!((desk.dropped(lien), refusals(&desk)), (n("20"), vec!["release_expired"]));
}

#[test]
fn a_home_release_waits_for_the_prices_that_a_slow_election_made_old() {
    let mut desk = usual().with_long(FERRO, "25000", "1000", DAY);
    let lien = desk.account('A').claims[0].lien;
    desk.reporting = false;
    ask_at_home(&mut desk, lien, "10", minutes(1));
    fail_over(&mut desk, Span::seconds(3));
    hear_echoes(&mut desk);
    ask_at_home(&mut desk, lien, "20", minutes(1));
    desk.wait(Span::seconds(2));
    let mut unreported = desk.clone();
    desk.reporting = true;
    desk.tick();
    assert_eq!((desk.dropped(lien), refusals(&desk)), (n("30"), vec![]));
    unreported.wait(Span::seconds(8));
    assert_eq!(refusals(&unreported), ["prices_stale"; 2]);
}

#[test]
fn a_home_release_is_answered_when_an_awaited_link_stays_silent() {
    let mut desk = usual().with_long(FERRO, "25000", "1000", DAY);
    let lien = desk.account('A').claims[0].lien;
    ask_at_home(&mut desk, lien, "10", minutes(1));
    fail_over(&mut desk, PACE);
    assert_eq!(refusals(&desk), [""; 0]);
    (0..58).for_each(|_| desk.tick());
    assert_eq!(refusals(&desk), [""; 0]);
    desk.tick();
    assert_eq!(refusals(&desk), ["link_stale"]);
}

#[test]
fn a_payout_is_not_cut_for_a_pool_whose_link_is_awaited() {
    let mut desk = usual();
    desk.join(&[('W', USD, "10000"), ('A', FERRO, "10000"), ('C', USD, "10000")]);
    for loser in ['A', 'C'] {
        hand_over(&mut desk, loser, 'W', 1_000);
        settle_up(&mut desk, loser);
    }
    fail_over(&mut desk, PACE);
    desk.set_link(USD, true);
    assert_eq!(code(desk.payout('W', USD, "100", "1")), "link_stale");
    hear_echoes(&mut desk);
    assert_eq!(desk.payout('W', USD, "100", "1").unwrap().cut, n("0"));
}

/// `A` is long 1,000 with a stop at 96.5, and `M` bids on ETH. The venue stalls, and the mark comes
/// back at `mark` while ETH has no price.
fn stall_without_eth(mark: &str) -> Desk {
    let mut desk = usual().with_long(USD, "10300", "1000", DAY);
    desk.lock('M', ETH, "1000");
    (0..20).for_each(|_| _ = desk.place('M', limit(Buy, "100", "91.9")).unwrap());
    let trigger = Some(Trigger::Stop { mark: n("96.5") });
    desk.place('A', NewOrder { trigger, ..market_order(Sell, "100") }).unwrap();
    (desk.marks[0], desk.dead_feeds) = (n(mark), true);
    desk.block_after(Span::seconds(3), vec![]);
    desk.venue = reload(&desk.venue);
    desk
}

#[test]
fn a_stall_costs_no_maker_its_orders_while_its_collateral_price_is_on_its_way() {
    for (mark, left) in [("96", "900"), ("92", "0")] {
        let mut desk = stall_without_eth(mark);
        assert!(desk.place('A', market_order(Sell, "1")).unwrap_err().is_retryable());
        desk.wait(Span::seconds(5));
        assert_eq!((desk.position('A'), desk.account('M').orders.len()), (n("1000"), 20));
        desk.dead_feeds = false;
        desk.pass(Span::seconds(1));
        assert_eq!([desk.position('A'), desk.position('B')], [n(left), n("-1000")]);
    }
}

#[test]
fn a_change_of_reporters_costs_no_order_or_home_release_while_their_prices_are_on_the_way() {
    let mut desk = usual().with_long(ETH, "20", "1000", DAY);
    let lien = desk.account('A').claims[0].lien;
    desk.join(&[('M', ETH, "1000"), ('C', USD, "1000")]);
    (0..20).for_each(|_| _ = desk.place('M', limit(Buy, "100", "99")).unwrap());
    desk.deployment.venue.reporters[0] = desk.deployment.assets[0].issuer;
    desk.dead_feeds = true;
    desk.operate(Operation::SetTerms { terms: desk.deployment.venue.clone() }).unwrap();
    ask_at_home(&mut desk, lien, "1", minutes(1));
    desk.wait(Span::seconds(6));
    assert_eq!(code(desk.place('C', market_order(Sell, "1"))), "prices_stale");
    let mut unreported = desk.clone();
    desk.dead_feeds = false;
    desk.tick();
    assert_eq!((desk.dropped(lien), desk.account('M').orders.len()), (n("1"), 20));
    unreported.wait(Span::seconds(4));
    assert_eq!(code(unreported.place('C', market_order(Sell, "1"))), "no_liquidity");
}

#[test]
fn stalls_cannot_keep_a_dead_price_awaited() {
    let mut desk = stall_without_eth("92");
    (0..4).for_each(|_| _ = desk.block_after(Span::seconds(3), vec![]));
    desk.finish_work();
    assert_eq!((desk.position('A'), desk.account('M').orders.len()), (n("0"), 0));
}

#[test]
fn the_end_of_a_hold_waits_for_the_first_echoes() {
    let mut desk = long_over_a_book();
    let trigger = Some(Trigger::Stop { mark: n("96.5") });
    desk.place('A', NewOrder { trigger, ..market_order(Sell, "100") }).unwrap();
    (desk.closed, desk.marks[0]) = (true, n("96"));
    fail_over(&mut desk, minutes(1));
    desk.wait(minutes(1));
    desk.closed = false;
    (0..5).for_each(|_| desk.tick());
    assert_eq!(desk.account('M').orders.len(), 20);
    hear_echoes(&mut desk);
    assert_eq!((desk.position('A'), desk.account('M').orders.len()), (n("900"), 19));
}

#[test]
fn a_maker_on_cash_keeps_its_orders_while_a_dark_links_debts_are_counted_again() {
    let mut desk = usual().with_crowd(1_000, "1000");
    desk.join(&[('W', USD, "10000"), ('L', USD, "10000"), ('D', FERRO, "1000000")]);
    hand_over(&mut desk, 'L', 'W', 5_000);
    ['L', 'W'].into_iter().for_each(|name| settle_up(&mut desk, name));
    desk.place('W', limit(Buy, "100", "99")).unwrap();
    desk.set_link(FERRO, false);
    desk.wait(Span::seconds(10));
    fail_over(&mut desk, PACE);
    desk.fresh = vec![true, true, false, true];
    let sale = || vec![(key('R'), place(market_order(Sell, "1")))];
    assert_eq!(code(placed(desk.block_after(Span(100), sale()).remove(0))), "link_stale");
    desk.finish_work();
    assert_eq!(placed(desk.block_after(PACE, sale()).remove(0)).unwrap().1, n("1"));
}

#[test]
fn a_stop_that_was_reached_while_a_link_was_awaited_outlives_an_outage() {
    let mut desk = long_over_a_book();
    desk.place('M', limit(Buy, "100", "96")).unwrap();
    let trigger = Some(Trigger::Stop { mark: n("96.5") });
    desk.place('A', NewOrder { trigger, ..market_order(Sell, "100") }).unwrap();
    desk.marks[0] = n("96");
    fail_over(&mut desk, PACE);
    desk.reporting = false;
    fail_over(&mut desk, Span::seconds(5));
    (desk.reporting, desk.marks[0]) = (true, n("97"));
    hear_echoes(&mut desk);
    desk.tick();
    assert_eq!(desk.position('A'), n("900"));
}

#[test]
fn a_home_release_waits_for_no_price_but_its_owners_not_even_behind_one_that_does() {
    let mut desk = usual();
    let (waiting, free) = (desk.lock('A', ETH, "100"), desk.lock('F', USD, "100"));
    desk.dead_feeds = true;
    desk.block_after(Span::seconds(3), vec![]);
    ask_at_home(&mut desk, waiting, "10", minutes(1));
    let (owner, deadline) = (key('F'), desk.height_in(Span::seconds(5)));
    let request =
        Message::ReleaseRequested { lien: free, owner, amount: None, deadline, seize_max: None };
    desk.inbox.push((free.ledger, request));
    desk.wait(Span::seconds(4));
    assert_eq!((desk.dropped(waiting), desk.dropped(free)), (n("0"), n("100")));
}

#[test]
fn an_amendment_that_would_fill_in_part_before_a_spared_maker_is_refused_whole() {
    let mut desk = long_over_a_book();
    desk.mark("96");
    desk.place('B', limit(Buy, "1", "95")).unwrap();
    let (order, ..) = desk.place('A', limit(Sell, "2", "99")).unwrap();
    let before = desk.account('A').orders;
    fail_over(&mut desk, PACE);
    desk.set_link(USD, true);
    let amend = |size| crate::orders::amend(order, size, "91.9");
    assert_eq!(code(desk.instruct('A', amend("2"))), "link_stale");
    assert_eq!(desk.account('A').orders, before);
    assert_eq!(desk.instruct('A', amend("1")), Ok((order, n("1"), n("0"))));
}

#[test]
fn a_reducing_amendment_that_its_own_awaited_link_would_stop_is_refused_whole() {
    let desk = usual_with(1, |it| it.markets[0].band = Rate(200_000));
    let mut desk = desk.with_long(FERRO, "13750", "1000", DAY);
    for price in ["100", "85"] {
        desk.place('B', limit(Buy, "1", price)).unwrap();
    }
    let (order, ..) = desk.place('A', limit(Sell, "3", "101")).unwrap();
    let before = desk.account('A').orders;
    fail_over(&mut desk, PACE);
    desk.set_link(USD, true);
    assert_eq!(code(desk.instruct('A', crate::orders::amend(order, "3", "85"))), "link_stale");
    assert_eq!(desk.account('A').orders, before);
}

#[test]
fn an_amendment_counts_on_no_position_twice_to_keep_it_from_a_spared_maker() {
    let mut desk = long_over_a_book();
    desk.mark("96");
    desk.lock('C', USD, "1000");
    desk.cross('B', 'C', "1");
    for _ in 0..2 {
        desk.place('C', NewOrder { reduce_only: true, ..limit(Buy, "1", "95") }).unwrap();
    }
    let (order, ..) = desk.place('A', limit(Sell, "2", "99")).unwrap();
    let before = desk.account('A').orders;
    desk.set_link(FERRO, false);
    assert_eq!(code(desk.instruct('A', crate::orders::amend(order, "2", "91.9"))), "link_stale");
    assert_eq!(desk.account('A').orders, before);
}

#[test]
fn an_amendment_is_refused_if_its_first_fill_would_leave_a_makers_next_order_spared() {
    let mut desk = long_over_a_book();
    desk.mark("96");
    desk.lock('C', FERRO, "1000");
    desk.cross('B', 'C', "1");
    for reduce_only in [true, false] {
        desk.place('C', NewOrder { reduce_only, ..limit(Buy, "1", "95") }).unwrap();
    }
    let (order, ..) = desk.place('A', limit(Sell, "2", "99")).unwrap();
    let before = desk.account('A').orders;
    desk.set_link(FERRO, false);
    assert_eq!(code(desk.instruct('A', crate::orders::amend(order, "2", "95"))), "link_stale");
    assert_eq!(desk.account('A').orders, before);
}
