//! What a restored ledger does before it is reopened, and when that is.

use tidewater_audit::Check;
use wire::*;

use crate::repairs::{NO_LIMIT, reports};
use crate::world::*;
use crate::wrong_venues::{catches, long_and_short};

fn restored(version: Version) -> World {
    let mut world = long_and_short(version, |_| ());
    world.restore(&world.back_up(VENUE));
    world.repair_link(FIRST, NO_LIMIT);
    world
}

fn is_operation(event: &Event, wanted: impl Fn(&Operation) -> bool) -> bool {
    matches!(event, Event::Operated { operation } if wanted(operation))
}

#[test]
fn a_venue_that_trades_once_it_is_repaired_as_version_5_did_is_caught() {
    let mut world = restored(Version::V5);
    world.repair_link(SECOND, NO_LIMIT);
    world.trade(&trader("short"), &trader("long"), 1);
    for ending in ["ran before the restored ledger was reopened", "resumed before it was reopened"]
    {
        catches(&world, Check::NotPaused, ending, |tape| {
            tape.of(VENUE).for_each(|record| record.block.version = Version::V6)
        });
    }
}

#[test]
fn a_reopening_that_is_too_early_or_passes_over_a_link_is_caught() {
    let mut world = restored(Version::CURRENT);
    let reopening = world.venue.plan_reopening(&[]);
    world.operate(VENUE, reopening.clone()).unwrap_err();
    let accept = |tape: &mut crate::tape::Tape| {
        let proposes = |it: &Signed| it.command.action.operation() == Some(&reopening);
        let record = tape.of(VENUE).find(|it| it.block.commands.iter().any(proposes)).unwrap();
        let place = record.block.commands.iter().position(proposes).unwrap();
        record.effects.receipts[place].outcome = Ok(Done::Accepted);
        record.effects.events.insert(0, Event::Operated { operation: reopening.clone().into() });
    };
    catches(&world, Check::WrongRepair, "while lost commands could still run", accept);
    catches(&world, Check::WrongRepair, "its link with ledger 2 is not repaired", accept);
}

#[test]
fn a_release_while_an_abandoned_link_is_undecided_is_caught() {
    let mut world = restored(Version::CURRENT);
    world.reopen_venue_without(&[SECOND]);
    world.operate(VENUE, Operation::AcceptShortfalls { total_max: Usd::ZERO }).unwrap();
    let lien = LienId { ledger: FIRST, serial: 2 };
    let release = Action::Release { lien, amount: Some(Amount::whole(1)) };
    world.run(VENUE, &trader("short"), release).unwrap();
    reports(&world).into_iter().for_each(|report| assert_eq!(report.violations, []));
    let accepts =
        |it: &Event| is_operation(it, |it| matches!(it, Operation::AcceptShortfalls { .. }));
    catches(&world, Check::WrongRepair, "has made no statement since the restore", |tape| {
        tape.record_with(VENUE, accepts).effects.events.retain(|it| !accepts(it))
    });
}
