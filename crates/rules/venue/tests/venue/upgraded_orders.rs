//! Orders that were open under version 1 keep their places, their triggers and their switches.

use ledger::{Context, Rules};
use tidewater_venue::Versioned;
use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;
use crate::stops::stop;

/// Runs a block on `venue` with what `desk` has queued, and three reports.
fn run(desk: &mut Desk, venue: &mut Versioned, version: Version, actions: Vec<(char, Action)>) {
    let inbox = std::mem::take(&mut desk.inbox);
    desk.tick();
    let reports = desk.deployment.venue.reporters[..3].iter().map(|it| (*it, desk.report()));
    let actions = actions.into_iter().map(|(name, action)| (key(name), action));
    let commands = Vec::from_iter(reports.chain(actions).map(|it| desk.command(it)));
    let mut context = Context { version, ..desk.context() };
    let outcomes = venue.execute(&mut context, &inbox, &Vec::from_iter(&commands));
    assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
}

#[test]
fn resting_held_and_void_orders_and_a_far_switch_come_through_the_upgrade() {
    let mut desk = Desk::new();
    desk.shadow = None;
    let founded = venue_v1::Venue::found(&decode(&encode(&desk.deployment)).unwrap());
    let mut venue = Versioned::V1(Box::new(founded));
    for name in ['A', 'B', 'C', 'D'] {
        desk.queue_lock(key(name), USD, n("100000"), DAY);
    }
    let switch = |after| Action::DeadMansSwitch { account: None, after: Some(after) };
    let asks = trade([Instruction::Place { order: limit(Sell, "1", "99") }; 100]);
    let mut actions = vec![('D', asks); 6];
    actions.extend([
        ('D', switch(Span::seconds(5))),
        ('B', place(limit(Sell, "2", "100"))),
        ('A', place(limit(Sell, "2", "100"))),
        ('A', switch(Span(u64::MAX))),
        ('C', place(stop("101", market_order(Buy, "3")))),
    ]);
    run(&mut desk, &mut venue, Version::V1, actions);
    // The last of these fires the switch, and removes only some of its orders.
    (0..50).for_each(|_| run(&mut desk, &mut venue, Version::V1, vec![]));
    let last_of_version_1 = desk.now;
    desk.allowance = 1;
    run(&mut desk, &mut venue, Version::CURRENT, vec![]);
    let Versioned::Current(upgraded) = venue else { panic!("it was not converted") };
    desk.venue = *upgraded;

    assert_eq!(desk.risk().open_orders, 3 + 600 - 511 - 1);
    assert_eq!((desk.account('D').orders, desk.margin('D').initial), (vec![], n("0")));
    assert_eq!(desk.margin('A').initial, n("10"));
    assert_eq!(desk.account('A').cancel_at, Some(last_of_version_1.after(Span::hours(366 * 24))));
    desk.allowance = 1_024;
    desk.mark("101");
    assert_eq!(['A', 'B', 'C', 'D'].map(|it| desk.position(it)), ["-1", "-2", "3", "0"].map(n));
}
