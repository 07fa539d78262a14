//! What version 3 did with stops is clean in its own blocks, and caught in those of version 4.
//! The same goes for what version 5 did with them in a liquidation.

use wire::*;

use crate::world::*;

fn limit(side: Side, price: u64) -> NewOrder {
    NewOrder::new(MARKET, side, Size::whole(10), OrderKind::Limit { price: Price::whole(price) })
}

/// "long" holds 10 contracts from 100, with a stop at 98 that sells down to 97.
fn protected(version: Version) -> World {
    let mut world = World::found_with(version, |_| {});
    for name in ["long", "short"] {
        world.lock(&trader(name), DOLLARS, 50_000, Span::hours(1));
    }
    world.pass(2);
    world.trade(&trader("long"), &trader("short"), 10);
    let stop = NewOrder {
        reduce_only: true,
        trigger: Some(Trigger::Stop { mark: Price::whole(98) }),
        client_id: Some(ClientOrderId([1; 16])),
        ..limit(Side::Sell, 97)
    };
    world.place(&trader("long"), stop).unwrap();
    world
}

fn fall_to_the_stop(world: &mut World) {
    world.marks[0] = Price::whole(98);
    world.pass(3);
}

fn let_the_switch_run_out(world: &mut World) {
    let switch = Action::DeadMansSwitch { account: None, after: Some(Span::seconds(5)) };
    world.run(VENUE, &trader("long"), switch).unwrap();
    world.pass(60);
}

#[track_caller]
fn check(finding: &str, story: impl Fn(&mut World)) {
    for version in [Version::V3, Version::V4] {
        let mut world = protected(version);
        let begun = world.tape.of(VENUE).count();
        story(&mut world);
        fall_to_the_stop(&mut world);
        world.place(&trader("short"), limit(Side::Buy, 97)).unwrap();
        assert_eq!(world.tape.audit().violations, []);

        world.tape.of(VENUE).skip(begun).for_each(|it| it.block.version = Version::V4);
        let report = world.tape.audit();
        let is_found = report.violations.iter().any(|it| it.detail.ends_with(finding));
        assert_eq!(is_found, version == Version::V3, "{report}");
    }
}

#[test]
fn a_stop_that_closes_the_next_position() {
    check("filled after it was cancelled", |world| {
        world.trade(&trader("short"), &trader("long"), 10);
        world.trade(&trader("long"), &trader("short"), 10);
    });
}

#[test]
fn a_switch_that_cancels_a_stop_whether_held_or_resting() {
    check("which protects a position", let_the_switch_run_out);
    check("which protects a position", |world| {
        fall_to_the_stop(world);
        let_the_switch_run_out(world);
    });
}

#[test]
fn an_amendment_that_moves_a_trigger_past_its_price() {
    check("unable to fill at its trigger", |world| {
        let (order, trigger) = (OrderRef::ClientId(ClientOrderId([1; 16])), Some(Price::whole(96)));
        let instructions = vec![Instruction::Modify { order, price: None, total: None, trigger }];
        world.run(VENUE, &trader("long"), Action::Trade { account: None, instructions }).unwrap();
    });
}

#[test]
fn a_stop_that_rested_before_an_upgrade_or_an_export_raises_no_alarm() {
    for version in [Version::V3, Version::V4] {
        let mut world = protected(version);
        fall_to_the_stop(&mut world);
        let state = world.export(VENUE);
        world.upgrade(VENUE);
        let_the_switch_run_out(&mut world);
        world.place(&trader("short"), limit(Side::Buy, 97)).unwrap();
        assert_eq!(world.tape.audit().violations, []);
        assert_eq!(world.tape.audit_from(&state).violations, []);
    }
}

/// "long" is in breach at 93, and has a stop at `level`. There is a bid for all of its position.
#[track_caller]
fn check_liquidation(level: u64, finding: &str, is_left_out: fn(&Event) -> bool) {
    for version in [Version::V5, Version::V6] {
        let mut world = crate::wrong_venues::long_and_short(version, |_| {});
        let kind = OrderKind::Market { slippage: STOP_SLIPPAGE };
        let trigger = Some(Trigger::Stop { mark: Price::whole(level) });
        let stop = NewOrder::new(MARKET, Side::Sell, Size::whole(100), kind);
        world.place(&trader("long"), NewOrder { reduce_only: true, trigger, ..stop }).unwrap();
        let bid = NewOrder { size: Size::whole(100), ..limit(Side::Buy, 92) };
        world.place(&trader("short"), bid).unwrap();
        let begun = world.tape.of(VENUE).count();
        world.marks[0] = Price::whole(93);
        world.pass(3);
        assert_eq!(world.tape.audit().violations, []);

        for record in world.tape.of(VENUE).skip(begun) {
            record.block.version = Version::V6;
            record.effects.events.retain(|it| !is_left_out(it));
        }
        let report = world.tape.audit();
        let is_found = report.violations.iter().any(|it| it.detail.ends_with(finding));
        assert_eq!(is_found, version == Version::V5, "{report}");
    }
}

#[test]
fn a_liquidation_that_cancels_a_stop() {
    check_liquidation(90, "which protects a position", |_| false);
}

#[test]
fn a_liquidation_that_comes_before_a_due_stop() {
    // Without its removal, the stop seems to have been spared and not tried.
    check_liquidation(98, "was tried", |it| {
        matches!(it, Event::Order { change: OrderChange::Liquidation, .. })
    });
}
