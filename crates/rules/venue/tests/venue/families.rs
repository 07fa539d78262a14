//! No number of its own or its relatives' orders blocks a fired order, or makes its tries costly.

use rand::{RngExt, SeedableRng};
use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;
use crate::stops::{reducing, stop};
use crate::usual::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Exit {
    Leg,
    AgentsStop,
    OwnersStop,
}

const EXITS: [Exit; 3] = [Exit::Leg, Exit::AgentsStop, Exit::OwnersStop];

fn sub(number: u16) -> Key {
    SubAccount::numbered(number).key(&key('P'))
}

fn agent() -> Key {
    SecretKey::from_phrase("agent").public()
}

/// The parent `P` and the stranger `S` are rich. So many sub-accounts are each long 10, with an `exit` at 98.
fn family(subs: u16, exit: Exit) -> Desk {
    let mut desk = usual_at_high_leverage();
    desk.shadow = None;
    desk.join(&[('P', USD, "10000000"), ('S', USD, "10000000")]);
    (1..=subs).for_each(|it| _ = desk.queue_lock(sub(it), USD, n("60"), DAY));
    desk.place('S', limit(Sell, &(10 * subs).to_string(), "100")).unwrap();
    for account in (1..=subs).map(sub) {
        let (entry, order) =
            (limit(Buy, "10", "100"), stop("98", reducing(market_order(Sell, "10"))));
        let bracket =
            Bracket { stop_loss: Some(n("98")), take_profit: None, slippage: STOP_SLIPPAGE };
        let options = OrderOptions {
            bracket: (exit == Exit::Leg).then_some(bracket),
            ..OrderOptions::default()
        };
        let approval = Action::ApproveAgent { agent: agent(), life: Some(DAY) };
        let mut actions = vec![
            (key('P'), approval.on_behalf_of(account)),
            (key('P'), trade([Instruction::place(entry, options)]).on_behalf_of(account)),
        ];
        let signer = if exit == Exit::AgentsStop { agent() } else { key('P') };
        actions.extend((exit != Exit::Leg).then(|| (signer, place(order).on_behalf_of(account))));
        assert!(desk.block_after(PACE, actions).iter().all(Result::is_ok));
    }
    desk
}

fn parent_bids(desk: &mut Desk, hundreds: usize, price: &str) {
    let bids = trade([Instruction::Place { order: limit(Buy, "0.2", price) }; 100]);
    desk.block_after(Span::millis(1), vec![(key('P'), bids); hundreds]);
}

fn is_closed(desk: &Desk) -> bool {
    desk.account_of(sub(1)).positions.is_empty()
}

#[test]
fn a_fired_order_fills_past_any_number_of_a_relatives_orders() {
    for exit in EXITS {
        // The second is more than one try reads.
        for (hundreds, tries) in [(11, 1), (900, 2)] {
            let mut desk = family(1, exit);
            parent_bids(&mut desk, hundreds, "98");
            desk.place('S', limit(Buy, "10", "97.5")).unwrap();
            (desk.allowance, desk.marks[0]) = (1, n("98"));
            for _ in 0..tries {
                desk.venue = reload(&desk.venue);
                desk.tick();
                assert!(desk.work.background < 1_100, "{exit:?}: {:?}", desk.work);
            }
            assert_eq!(desk.trades(), [(FillKind::Order, n("10"), n("97.5"))], "{exit:?}");
            let cancelled = 100 * hundreds as u64 - desk.risk().open_orders;
            assert_eq!(cancelled, if exit == Exit::OwnersStop { 10 } else { 0 });
        }
    }
}

#[test]
fn a_leg_fills_past_a_relatives_orders_before_its_liquidation() {
    let mut desk = family(1, Exit::Leg);
    parent_bids(&mut desk, 50, "95.5");
    desk.place('S', limit(Buy, "10", "95")).unwrap();
    desk.report_marks(&["96"]);
    assert_eq!(desk.trades(), [(FillKind::Order, n("10"), n("95"))]);
    assert!(desk.events.iter().any(|it| matches!(it, Event::Breach { .. })));
}

#[test]
fn tries_that_find_only_relatives_orders_are_cheap() {
    for exit in EXITS {
        let mut desk = family(50, exit);
        parent_bids(&mut desk, 9, "98");
        desk.report_marks(&["98"]);
        desk.tick();
        assert!((100..200).contains(&desk.work.background), "{exit:?}: {:?}", desk.work);
        assert_eq!(desk.account('P').orders.len(), 900);
    }
}

#[test]
fn a_stop_that_would_rest_across_its_familys_orders_cancels_them_only_if_its_sender_may() {
    for (signer, rests) in [(key('P'), true), (agent(), false)] {
        let mut desk = family(1, Exit::AgentsStop);
        let order = stop("99", reducing(limit(Sell, "10", "98.5")));
        desk.run_as(signer, place(order).on_behalf_of(sub(1))).unwrap();
        parent_bids(&mut desk, 25, "98.5");
        desk.report_marks(&["99"]);
        (0..5).for_each(|_| desk.tick());
        let book = desk.book(BTC);
        assert_eq!((book.bids.is_empty(), book.asks.is_empty()), (rests, !rests));
        assert_eq!(desk.account('P').orders.len(), if rests { 0 } else { 2_500 });
    }
}

#[test]
fn strangers_among_a_familys_orders_keep_their_priority() {
    for seed in 0..20 {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let mut desk = family(1, Exit::Leg);
        ["98", "97", "96"].iter().for_each(|price| parent_bids(&mut desk, 1, price));
        desk.report_marks(&["98"]);
        // All of these come between two tries. A cancelled one may leave the book before it is removed.
        let mut expected = vec![];
        for _ in 0..30 {
            let price = format!("{}", 95 + random.random_range(0..4));
            let (name, action) = match random.random_range(0..10) {
                0 => ('S', trade([Instruction::CancelAll { market: None }])),
                1..4 => ('P', place(limit(Buy, "1", &price))),
                _ => ('S', place(limit(Buy, "1", &price))),
            };
            match action.instructions()[0] {
                Instruction::CancelAll { .. } => expected.clear(),
                _ if name == 'S' => {
                    expected.push((FillKind::Order, n::<Size>("1"), n::<Price>(&price)))
                }
                _ => {}
            }
            desk.block_after(Span::millis(1), vec![(key(name), action)]);
        }
        expected.sort_by_key(|it| std::cmp::Reverse(it.2));
        expected.truncate(10);
        desk.venue = reload(&desk.venue);
        desk.tick();
        assert_eq!(desk.trades(), expected, "seed {seed}");
        assert_eq!(is_closed(&desk), expected.len() == 10);
    }
}

#[test]
fn a_stop_meets_the_best_strangers_bid_through_amendments_void_orders_and_restarts() {
    let mut fills = 0;
    for seed in 0..8 {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let mut desk = usual_at_high_leverage();
        desk.shadow = None;
        desk.join(&['P', 'S', 'T', 'U'].map(|name| (name, USD, "1000000")));
        desk.queue_lock(sub(1), USD, n("100000"), DAY);
        desk.place('U', limit(Sell, "500", "100")).unwrap();
        let approval = Action::ApproveAgent { agent: agent(), life: Some(DAY) };
        for action in [approval, place(limit(Buy, "500", "100"))] {
            desk.run('P', action.on_behalf_of(sub(1))).unwrap();
        }
        desk.allowance = 1;
        // The strangers' bids, in order of arrival.
        let mut bids: Vec<(char, OrderId, Price)> = vec![];
        for _ in 0..300 {
            let price = Price::whole(random.random_range(96..100));
            let bid = NewOrder::new(BTC, Buy, n("1"), OrderKind::Limit { price });
            let stranger = ['S', 'T'][random.random_range(0..2)];
            match random.random_range(0..12) {
                0..2 => _ = desk.run('P', trade([Instruction::Place { order: bid }; 30])).unwrap(),
                2..6 => bids.push((stranger, desk.place(stranger, bid).unwrap().0, price)),
                6 | 7 if !bids.is_empty() => {
                    let place = random.random_range(0..bids.len());
                    let (owner, id, old) = bids[place];
                    let order = OrderRef::Id(id);
                    desk.instruct(owner, Instruction::Amend { order, price, size: n("1") })
                        .unwrap();
                    if price != old {
                        bids.remove(place);
                        bids.push((owner, id, price));
                    }
                }
                8 => {
                    let owner = ['P', stranger][random.random_range(0..2)];
                    desk.instruct(owner, Instruction::CancelAll { market: None }).unwrap();
                    bids.retain(|it| it.0 != owner);
                }
                9 => desk.venue = reload(&desk.venue),
                _ if !bids.is_empty() => {
                    let best = (0..bids.len()).rev().max_by_key(|it| bids[*it].2).unwrap();
                    let (owner, id, _) = bids.remove(best);
                    let order = stop("100", reducing(market_order(Sell, "1")));
                    desk.run_as(agent(), place(order).on_behalf_of(sub(1))).unwrap();
                    for _ in 0..100 {
                        if desk.trades().is_empty() {
                            desk.tick();
                        }
                    }
                    let is_its = |event: &Event| matches!(event, Event::Fill { account, fill, .. } if (*account, fill.order) == (key(owner), Some(id)));
                    assert!(desk.events.iter().any(is_its), "seed {seed}: {id} was passed over");
                    fills += 1;
                }
                _ => {}
            }
        }
    }
    assert!(fills > 200);
}
