//! Saved commands at the venue, and ledgers that run them when they must not.

use tidewater_audit::Check;
use wire::*;

use crate::tape::Tape;
use crate::world::*;
use crate::wrong_venues::{catches, long_and_short};

fn revoking() -> Action {
    Action::ApproveAgent { agent: trader("agent").public(), life: None }
}

/// Has the last block that holds `signed` accept it.
fn accept(tape: &mut Tape, signed: &Signed) {
    let record = tape.of(VENUE).rfind(|it| it.block.commands.contains(signed)).unwrap();
    let place = record.block.commands.iter().position(|it| it == signed).unwrap();
    let (block, stamp) = (record.number, record.block.stamp);
    record.effects.receipts[place] = Receipt { block, stamp, outcome: Ok(Done::Accepted) };
}

#[test]
fn one_that_runs_twice_or_over_a_day_early_is_caught_and_a_stranger_gets_no_slot() {
    let mut world = long_and_short(Version::CURRENT, |_| ());
    let saved = world.venue.save(&trader("long"), revoking(), SAVED_DEADLINE_MAX);
    let early = world.venue.save(&trader("long"), revoking(), Span::hours(25));
    let strangers = world.venue.save(&trader("stranger"), revoking(), SAVED_DEADLINE_MAX);
    world.submit(vec![saved.clone()]).unwrap();
    world.pass(3);
    world.submit(vec![saved.clone()]).unwrap();
    for it in [&early, &strangers] {
        assert_eq!(world.submit(vec![it.clone()]).unwrap_err().code(), "deadline_too_far");
    }
    catches(&world, Check::RanTwice, "Ok(Accepted)", |tape| accept(tape, &saved));
    catches(&world, Check::RanLate, "over a day early", |tape| accept(tape, &early));
}

#[test]
fn one_that_runs_after_a_later_restore_is_caught() {
    let mut world = long_and_short(Version::CURRENT, |_| ());
    let old = world.venue.save(&trader("long"), revoking(), SAVED_DEADLINE_MAX);
    world.restore(&world.back_up(VENUE));
    assert_eq!(world.submit(vec![old.clone()]), Err(Refusal::OutcomeForgotten));
    let new = world.venue.save(&trader("long"), revoking(), SAVED_DEADLINE_MAX);
    world.submit(vec![new]).unwrap();
    catches(&world, Check::RanLate, "ran after a later restore", |tape| accept(tape, &old));
}
