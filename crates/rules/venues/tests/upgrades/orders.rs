//! Orders that were open under an earlier version keep their places, their triggers and their switches.

use ledger::{Context, Rules};
use tidewater_venues::Versioned;
use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;

fn stop(mark: &str, order: NewOrder) -> NewOrder {
    NewOrder { trigger: Some(Trigger::Stop { mark: n(mark) }), ..order }
}

fn reducing(order: NewOrder) -> NewOrder {
    NewOrder { reduce_only: true, ..order }
}

/// Runs a block on `venue` with what `desk` has queued, and three reports.
fn run(desk: &mut Desk, venue: &mut Versioned, version: Version, actions: Vec<(char, Action)>) {
    let inbox = std::mem::take(&mut desk.inbox);
    desk.tick();
    let reports = desk.deployment.venue.reporters[..3].iter().map(|it| (*it, desk.report()));
    let actions = actions.into_iter().map(|(name, action)| (key(name), action));
    let command = |(signer, action): (Key, Action)| Command {
        action: action.clone().timed_for(version, desk.context().block.echo(), desk.now),
        ..desk.command((signer, action))
    };
    let commands = Vec::from_iter(reports.chain(actions).map(command));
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
    let Versioned::V6(upgraded) = venue else { panic!("it was not converted") };
    desk.venue = *upgraded;

    assert_eq!(desk.risk().open_orders, 3 + 600 - 511 - 1);
    assert_eq!((desk.account('D').orders, desk.margin('D').initial), (vec![], n("0")));
    assert_eq!(desk.margin('A').initial, n("10"));
    assert_eq!(desk.account('A').cancel_at, Some(last_of_version_1.after(Span::hours(366 * 24))));
    desk.allowance = 1_024;
    desk.mark("101");
    assert_eq!(['A', 'B', 'C', 'D'].map(|it| desk.position(it)), ["-1", "-2", "3", "0"].map(n));
}

#[test]
fn reduce_only_orders_of_version_3_outlive_a_switch_and_end_with_their_position() {
    let mut desk = Desk::new();
    desk.shadow = None;
    let mut venue = Versioned::found(&desk.deployment, LedgerId::VENUE);
    for name in ['A', 'B'] {
        desk.queue_lock(key(name), USD, n("100000"), DAY);
    }
    run(&mut desk, &mut venue, Version::V3, vec![]);
    let stop_loss = stop("98", reducing(market_order(Sell, "1")));
    let orders = [reducing(limit(Sell, "1", "103")), stop_loss, limit(Buy, "1", "90")];
    let mut actions = vec![
        ('B', place(limit(Sell, "1", "100"))),
        ('A', place(market_order(Buy, "1"))),
        ('A', trade([Instruction::Place { order: stop_loss }; 100])),
        ('A', trade([Instruction::CancelAll { market: None }])),
        ('A', Action::DeadMansSwitch { account: None, after: Some(Span::seconds(5)) }),
    ];
    actions.extend(orders.map(|order| ('A', place(order))));
    desk.allowance = 1;
    run(&mut desk, &mut venue, Version::V3, actions);
    venue.convert_to(Version::CURRENT);
    let Versioned::V6(upgraded) = venue else { panic!("it was not converted") };
    desk.venue = reload(&upgraded);

    let open = |desk: &Desk| Vec::from_iter(desk.account('A').orders.iter().map(|it| it.order));
    assert!(desk.risk().open_orders > 10, "some void orders are left");
    assert_eq!(open(&desk), orders);
    desk.allowance = 1_024;
    desk.wait(Span::seconds(6));
    desk.run('A', Action::DeadMansSwitch { account: None, after: None }).unwrap();
    assert_eq!((open(&desk), desk.risk().open_orders), (vec![stop_loss], 1));
    desk.cross('B', 'A', "1");
    assert_eq!(desk.risk().open_orders, 0);
}
