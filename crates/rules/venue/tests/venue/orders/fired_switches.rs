//! Orders that were on their way when a dead-man's switch ran out.

use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;
use crate::groups::{GROUP, quote};
use crate::orders::traders;

const DELAY: Span = Span::seconds(5);
const SWITCHES: [fn(Option<Span>) -> Action; 2] = [
    |after| Action::DeadMansSwitch { account: None, after },
    |after| trade([Instruction::GroupSwitch { group: GROUP, after }]),
];

#[test]
fn a_switch_that_has_fired_refuses_orders_until_it_is_set_again_or_they_have_expired() {
    for switch in SWITCHES {
        for renewal in [Some(Some(DELAY)), Some(None), None] {
            let mut desk = traders();
            desk.run('A', switch(Some(DELAY))).unwrap();
            for wait in [DELAY, Span::seconds(50)] {
                desk.wait(wait);
                assert_eq!(code(desk.instruct('A', quote(BTC, Buy, "99"))), "invalid");
            }
            assert_eq!((desk.account('A').cancel_at, desk.account('A').groups), (None, vec![]));
            match renewal {
                Some(after) => _ = desk.run('A', switch(after)).unwrap(),
                None => desk.wait(Span::seconds(10)),
            }
            desk.instruct('A', quote(BTC, Buy, "99")).unwrap();
            desk.place('B', market_order(Sell, "1")).unwrap();
        }
    }
}

#[test]
fn a_position_can_be_closed_just_after_a_switch_has_fired() {
    let mut desk = Desk::long(USD, "10000", "1");
    desk.run('A', SWITCHES[0](Some(DELAY))).unwrap();
    desk.wait(DELAY);
    desk.place('B', limit(Buy, "1", "100")).unwrap();
    let exit = |order| NewOrder { reduce_only: true, ..order };
    assert_eq!(code(desk.place('A', exit(limit(Sell, "1", "101")))), "invalid");
    desk.place('A', exit(market_order(Sell, "1"))).unwrap();
    assert_eq!(desk.account('A').positions, []);
}

#[test]
fn a_power_cut_does_not_fire_a_fired_switch_again() {
    for switch in SWITCHES {
        let mut desk = traders();
        desk.run('A', switch(Some(DELAY))).unwrap();
        desk.wait(Span::seconds(35));
        desk.downtime = Downtime::Estimated;
        desk.block_after(Span::seconds(1), vec![]);
        desk.downtime = Downtime::Measured;
        desk.wait(Span::seconds(35));
        desk.instruct('A', quote(BTC, Buy, "99")).unwrap();
    }
}

fn group_switches(groups: std::ops::Range<u8>, after: Span) -> Action {
    trade(groups.map(|id| Instruction::GroupSwitch { group: GroupId(id), after: Some(after) }))
}

#[test]
fn groups_whose_switches_have_fired_leave_room_for_others() {
    for allowance in [0, 1_024] {
        let mut desk = traders();
        desk.run('A', group_switches(0..32, DELAY)).unwrap();
        desk.allowance = allowance;
        desk.wait(DELAY);
        desk.run('A', group_switches(32..64, DAY)).unwrap();
        desk.finish_work();
        assert_eq!(desk.account('A').groups.len(), 32);
        assert_eq!(code(placed(desk.run('A', group_switches(0..1, DAY)))), "past_limit");
    }
}

#[test]
fn groups_whose_switches_have_fired_take_no_deposit_from_a_live_one() {
    let mut desk = Desk::new();
    let lien = desk.lock('A', USD, "10");
    desk.run('A', group_switches(0..20, DELAY)).unwrap();
    desk.run('A', group_switches(20..21, DAY)).unwrap();
    desk.wait(DELAY);
    desk.release('A', lien, Some("9")).unwrap();
    assert_eq!(Vec::from_iter(desk.account('A').groups.iter().map(|it| it.id)), [GroupId(20)]);
}
