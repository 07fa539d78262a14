//! Venues that get an order's options wrong. Each is a true history whose command asked for something else.

use tidewater_audit::Check;
use wire::*;

use crate::tape::change;
use crate::world::*;
use crate::wrong_venues::{catches, limit, long_and_short};

const GROUP: GroupId = GroupId(1);

fn instruct(world: &mut World, instruction: Instruction) {
    let action = Action::Trade { account: None, instructions: vec![instruction] };
    world.run(VENUE, &trader("short"), action).unwrap();
}

/// "short" sends `first` and two offers of 10 with `options`, and "buyer" takes both.
fn two_fills(first: Option<Instruction>, options: OrderOptions) -> World {
    let mut world = long_and_short(Version::CURRENT, |_| {});
    world.lock(&trader("buyer"), DOLLARS, 50_000, Span::hours(1));
    world.pass(2);
    let offers = [Instruction::place(limit(Side::Sell, 10, 100), options); 2];
    first.into_iter().chain(offers).for_each(|it| instruct(&mut world, it));
    world.pass(2);
    world.place(&trader("buyer"), limit(Side::Buy, 20, 100)).unwrap();
    world
}

#[track_caller]
fn catches_if_asked(world: &World, ending: &str, ask: impl Fn(&mut Instruction)) {
    catches(world, Check::WrongMatch, ending, |tape| {
        for signed in tape.of(VENUE).flat_map(|record| &mut record.block.commands) {
            if let Action::Trade { instructions, .. } = &mut signed.command.action {
                instructions.iter_mut().for_each(&ask);
            }
        }
    });
}

fn options_of(ask: impl Fn(&mut OrderOptions)) -> impl Fn(&mut Instruction) {
    move |instruction| {
        if let Instruction::PlaceWith { options, .. } = instruction {
            ask(options);
        }
    }
}

#[test]
fn one_that_leaves_out_a_stop_loss_or_fills_an_expired_order() {
    let bracket =
        Bracket { take_profit: Some(Price::whole(90)), stop_loss: None, slippage: Rate(50_000) };
    let world = two_fills(None, OrderOptions { bracket: Some(bracket), ..Default::default() });
    let both = Some(Bracket { stop_loss: Some(Price::whole(110)), ..bracket });
    catches_if_asked(&world, "too small", options_of(|it| it.bracket = both));
    catches_if_asked(
        &world,
        "after it had expired",
        options_of(|it| it.expires_at = Some(Stamp(1))),
    );
}

#[test]
fn one_that_ignores_a_groups_switch() {
    let switch = Instruction::GroupSwitch { group: GROUP, after: Some(Span::hours(1)) };
    let world = two_fills(Some(switch), OrderOptions { group: Some(GROUP), ..Default::default() });
    let pace = world.tape.deployment.protocol.pace;
    catches_if_asked(&world, "after the end of its group", |instruction| {
        if let Instruction::GroupSwitch { after, .. } = instruction {
            *after = Some(pace);
        }
    });
}

#[test]
fn one_whose_protection_trips_late_or_early() {
    for (kept, told, ending) in
        [(5_000, 1_000, "after the end of its group"), (1_000, 5_000, "under its limits")]
    {
        let at = |dollars| {
            let (window, gross_max) = (Span::seconds(1), Usd::whole(dollars));
            Some(Protection { window, gross_max, net_max: None, freeze: None })
        };
        let protect = Instruction::ProtectGroup { group: GROUP, protection: at(kept) };
        let world =
            two_fills(Some(protect), OrderOptions { group: Some(GROUP), ..Default::default() });
        catches(&world, Check::WrongMatch, ending, |tape| {
            for event in tape.of(VENUE).flat_map(|record| &mut record.effects.events) {
                if let Event::GroupProtected { protection, .. } = event {
                    *protection = at(told);
                }
            }
        });
    }
}

#[test]
fn one_that_trails_at_another_distance() {
    let mut world = long_and_short(Version::CURRENT, |_| {});
    let order = NewOrder {
        kind: OrderKind::Market { slippage: Rate(10_000) },
        ..limit(Side::Buy, 10, 100)
    };
    let options = OrderOptions { trail: Some(Rate(20_000)), ..Default::default() };
    instruct(&mut world, Instruction::place(order, options));
    catches_if_asked(
        &world,
        "at the wrong distance",
        options_of(|it| it.trail = Some(Rate(10_000))),
    );
}

#[test]
fn one_whose_trailing_stop_never_moves() {
    let mut world = long_and_short(Version::CURRENT, |_| {});
    let kind = OrderKind::Market { slippage: Rate(10_000) };
    let options = OrderOptions { trail: Some(Rate(20_000)), ..Default::default() };
    instruct(
        &mut world,
        Instruction::place(NewOrder { kind, ..limit(Side::Buy, 10, 100) }, options),
    );
    world.marks[0] = Price::whole(99);
    world.pass(40);
    catches(&world, Check::WrongMatch, "does not trail its mark", |tape| {
        let is_move = |it: &Event| matches!(it, Event::Order { change: OrderChange::Amended, .. });
        tape.of(VENUE).for_each(|record| record.effects.events.retain(|it| !is_move(it)));
    });
}

#[test]
fn one_that_ignores_a_groups_cancel_or_its_protection() {
    let mut world = long_and_short(Version::CURRENT, |_| {});
    let options = OrderOptions { group: Some(GROUP), ..Default::default() };
    let harmless = Instruction::CancelGroup { group: GroupId(2) };
    instruct(&mut world, Instruction::place(limit(Side::Buy, 10, 100), options));
    instruct(&mut world, harmless);
    world.place(&trader("long"), limit(Side::Sell, 10, 100)).unwrap();
    for (asked, ending) in [
        (Instruction::CancelGroup { group: GROUP }, "after the end of its group"),
        (protect_with_freeze(None), "was ignored"),
    ] {
        catches_if_asked(&world, ending, |it| *it = if *it == harmless { asked } else { *it });
    }
}

#[test]
fn one_that_keeps_a_revoked_agents_group() {
    let (mut world, agent) = (long_and_short(Version::CURRENT, |_| {}), trader("agent"));
    let approve = |key: &SecretKey, life| Action::ApproveAgent { agent: key.public(), life };
    world.run(VENUE, &trader("short"), approve(&agent, Some(Span::hours(1)))).unwrap();
    let options = OrderOptions { group: Some(GROUP), ..Default::default() };
    let instructions = vec![Instruction::place(limit(Side::Buy, 10, 100), options)];
    let account = Some(trader("short").public());
    world.run(VENUE, &agent, Action::Trade { account, instructions }).unwrap();
    let harmless = approve(&trader("long"), None);
    world.run(VENUE, &trader("short"), harmless.clone()).unwrap();
    world.place(&trader("long"), limit(Side::Sell, 10, 100)).unwrap();
    catches(&world, Check::WrongMatch, "after the end of its group", |tape| {
        let commands = tape.of(VENUE).flat_map(|record| &mut record.block.commands);
        for signed in commands.filter(|it| it.command.action == harmless) {
            signed.command.action = approve(&agent, None);
        }
    });
}

fn protect_with_freeze(freeze: Option<Span>) -> Instruction {
    let (window, gross_max) = (Span::seconds(1), Usd::whole(1_000));
    let protection = Some(Protection { window, gross_max, net_max: None, freeze });
    Instruction::ProtectGroup { group: GROUP, protection }
}

#[test]
fn one_that_ends_a_freeze_early() {
    let options = OrderOptions { group: Some(GROUP), ..Default::default() };
    let mut world = two_fills(Some(protect_with_freeze(Some(Span(1)))), options);
    world.pass(1);
    instruct(&mut world, Instruction::place(limit(Side::Sell, 1, 101), options));
    world.place(&trader("buyer"), limit(Side::Buy, 1, 101)).unwrap();
    catches(
        &world,
        Check::WrongMatch,
        "while it was frozen",
        |tape| change!(tape, VENUE, Event::GroupProtected { protection: Some(it), .. } => it.freeze = None),
    );
}

#[test]
fn one_that_lets_a_buyer_past_orders_that_have_not_ended() {
    for (price, fault) in [(101, "filled ahead of order"), (100, "has a bid at")] {
        let mut world = long_and_short(Version::CURRENT, |_| {});
        world.lock(&trader("buyer"), DOLLARS, 50_000, Span::hours(1));
        world.pass(2);
        let options = OrderOptions { group: Some(GROUP), ..Default::default() };
        let instructions = vec![Instruction::place(limit(Side::Sell, 1, 100), options); 100];
        for _ in 0..2 {
            let action = Action::Trade { account: None, instructions: instructions.clone() };
            world.run(VENUE, &trader("short"), action).unwrap();
        }
        world.place(&trader("short"), limit(Side::Sell, 1, 101)).unwrap();
        world.allowance = 1;
        instruct(&mut world, Instruction::CancelGroup { group: GROUP });
        world.place(&trader("buyer"), limit(Side::Buy, 1, price)).unwrap();
        assert_eq!(world.tape.audit().violations, []);

        for signed in world.tape.of(VENUE).flat_map(|record| &mut record.block.commands) {
            if let Action::Trade { instructions, .. } = &mut signed.command.action {
                instructions.iter_mut().for_each(options_of(|it| it.group = None));
            }
        }
        let report = world.tape.audit();
        assert!(report.violations.iter().any(|it| it.detail.contains(fault)), "{report}");
    }
}

#[test]
fn one_that_fills_an_order_of_a_revoked_agent() {
    let (mut world, owner) = (long_and_short(Version::CURRENT, |_| {}), trader("short"));
    world.lock(&trader("buyer"), DOLLARS, 50_000, Span::hours(1));
    world.pass(2);
    let approve = |name, life| Action::ApproveAgent { agent: trader(name).public(), life };
    for name in ["revoked", "kept"] {
        world.run(VENUE, &owner, approve(name, Some(Span::hours(1)))).unwrap();
        let instructions = vec![Instruction::Place { order: limit(Side::Sell, 1, 100) }; 5];
        let offers = Action::Trade { account: Some(owner.public()), instructions };
        world.run(VENUE, &trader(name), offers).unwrap();
    }
    let instructions = vec![Instruction::Place { order: limit(Side::Buy, 1, 100) }];
    let bid = world.sign(VENUE, &trader("buyer"), Action::Trade { account: None, instructions });
    let revocation = world.sign(VENUE, &owner, approve("revoked", None));
    world.submit(vec![revocation, bid]).unwrap();
    world.place(&trader("buyer"), limit(Side::Buy, 1, 100)).unwrap();
    catches(&world, Check::WrongMatch, "after its agent was revoked", |tape| {
        for signed in tape.of(VENUE).flat_map(|record| &mut record.block.commands) {
            if signed.command.action == approve("revoked", None) {
                signed.command.action = approve("kept", None);
            }
        }
    });
}
