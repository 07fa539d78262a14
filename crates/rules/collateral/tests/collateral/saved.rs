//! Saved commands, which may be signed for a day and still run only once.

use fixtures::{Solo, key};
use ledger::{Ledger, SLOTS_PER_KEY};
use wire::*;

use crate::world::*;

const DAY: Span = SAVED_DEADLINE_MAX;

fn payment(whole: u64) -> Action {
    Action::Transfer { asset: USD, to: SecretKey::from_phrase("bob").public(), amount: usd(whole) }
}

impl World {
    fn save(&mut self, action: Action) -> Signed {
        self.home.save(&self.alice, action, DAY)
    }

    fn send(&mut self, signed: &Signed) -> &'static str {
        code(self.home.submit(signed.clone()))
    }

    fn free(&self) -> Amount {
        self.holdings().balances[0].free
    }

    fn restart(&mut self) {
        let mut bytes = vec![];
        self.home.ledger.save(&mut bytes).unwrap();
        self.home.ledger = Ledger::load(&mut &bytes[..]).unwrap();
    }

    fn restore_and_reopen(&mut self, backup: &Solo<tidewater_collateral::Collateral>) {
        self.home.wait(Span::seconds(1));
        self.home.restore(backup);
        self.home.commit(vec![], vec![]);
        self.home.wait(HOUR);
        self.home.operate(self.home.plan_reopening(&[LedgerId::VENUE])).unwrap();
    }
}

#[test]
fn it_runs_once_at_any_time_in_its_day() {
    let mut world = World::new();
    let [first, last, late] = [10, 100, 1].map(|it| world.save(payment(it)));
    let early = world.home.save(&world.alice, payment(1), Span(DAY.0 + 1));
    assert_eq!(world.send(&early), "deadline_too_far");
    for _ in 0..24 {
        assert_eq!(world.send(&first), "ok");
        world.home.wait(HOUR);
        world.restart();
    }
    assert_eq!([&first, &last, &last].map(|it| world.send(it)), ["ok"; 3]);
    world.home.wait(Span(1));
    assert_eq!((world.send(&late), world.free()), ("deadline_passed", usd(890)));
}

#[test]
fn a_refusal_is_final_and_only_one_of_two_with_one_id_runs() {
    let mut world = World::new();
    let (large, first) = (world.save(payment(1_500)), world.save(payment(10)));
    let refusal = world.send(&large);
    world.home.run(&key("issuer", HOME, 0), mint(world.alice.public(), usd(1_000))).unwrap();
    let instead = Command { action: payment(20), ..first.command.clone() }.sign(&world.alice);
    assert_eq!(world.send(&instead), "ok");
    world.home.wait(Span(DAY.0 - 1));
    assert_eq!([&large, &first].map(|it| world.send(it)), [refusal, "request_reused"]);
    assert_eq!(world.free(), usd(1_980));
}

#[test]
fn nothing_that_was_saved_before_a_restore_runs_after_it_or_is_said_never_to_have_run() {
    let mut world = World::new();
    let [kept, lost, unsent] = [1, 10, 100].map(|it| world.save(payment(it)));
    assert_eq!(world.send(&kept), "ok");
    let backup = world.home.clone();
    assert_eq!(world.send(&lost), "ok");
    world.restore_and_reopen(&backup);
    let between = world.save(payment(200));
    assert_eq!(world.send(&between), "ok");
    // The same backup again, so the term is the same too.
    world.restore_and_reopen(&backup);
    assert_eq!(world.send(&kept), "ok");

    let last_minute = Span(lost.command.deadline.since(world.home.now.stamp).0 - 1);
    for wait in [Span(0), last_minute, Span(2)] {
        world.home.wait(wait);
        assert_eq!([&lost, &unsent, &between].map(|it| world.send(it)), ["outcome_forgotten"; 3]);
    }
    let asked = world.home.ledger.query(&Query::Outcome { command: lost.command.id() });
    let Ok(View::Outcome(Some(receipt))) = asked else { panic!("{asked:?}") };
    assert_eq!((receipt.outcome, world.free()), (Err(Refusal::OutcomeForgotten), usd(999)));
}

#[test]
fn a_key_has_only_so_many_slots_and_a_command_without_one_runs_in_its_last_minute() {
    let mut world = World::new();
    for _ in 0..SLOTS_PER_KEY {
        let saved = world.save(payment(10));
        assert_eq!([world.send(&saved), world.send(&saved)], ["ok"; 2]);
    }
    world.restart();
    let extra = world.save(payment(10));
    world.home.wait(HOUR);
    let next_day = world.save(payment(10));
    assert_eq!([&extra, &next_day].map(|it| world.send(it)), ["deadline_too_far"; 2]);
    let minting = world.home.save(&key("issuer", HOME, 0), mint(world.alice.public(), usd(5)), DAY);
    assert_eq!(world.send(&minting), "ok");
    world.home.wait(Span(23 * HOUR.0 - DEADLINE_MAX.0));
    assert_eq!(
        [&extra, &extra, &next_day].map(|it| world.send(it)),
        ["ok", "ok", "deadline_too_far"]
    );
    world.home.wait(Span(DEADLINE_MAX.0 + 1));
    assert_eq!((world.send(&next_day), world.free()), ("ok", usd(345)));
}

#[test]
fn a_stranger_leaves_nothing_for_a_day_even_by_reusing_an_id() {
    let (mut world, stranger) = (World::new(), SecretKey::from_phrase("stranger"));
    let near = world.home.save(&stranger, payment(1), DEADLINE_MAX);
    let deadline = world.home.now.stamp.after(DAY);
    let far = Command { deadline, ..near.command.clone() }.sign(&stranger);
    assert_eq!(world.send(&far), "deadline_too_far");
    assert_ne!(world.send(&near), "deadline_too_far");
    assert_eq!(world.send(&far), "deadline_too_far");
}

#[test]
fn a_saved_release_has_only_a_minute_to_reach_the_venue() {
    let mut world = World::new();
    let lien = world.lock(100, Span::hours(48));
    let saved = world.save(Action::Release { lien, amount: None });
    assert_eq!(world.send(&saved), "ok");
    let latest = world.home.now.height.plus(terms().protocol.heights_ceil(DEADLINE_MAX));
    world.home.relay_to(&mut world.venue);
    let is_timely = |it: &Message| matches!(it, Message::ReleaseRequested { deadline, .. } if *deadline == latest);
    assert!(world.venue.received().iter().any(is_timely));
}

#[test]
fn version_5_takes_it_for_an_ordinary_command_and_a_trade_is_never_saved() {
    let mut old =
        Solo::<fixtures::Puppet>::found(&Deployment { founding_version: None, ..terms() }, HOME);
    old.version = Version::V5;
    let (mut world, too_far) = (World::new(), Err(Refusal::DeadlineTooFar { limit: DEADLINE_MAX }));
    let far = old.save(&world.alice, payment(1), HOUR);
    assert_eq!(old.submit(far), too_far);
    let Signed { command, .. } = old.save(&world.alice, payment(1), DEADLINE_MAX);
    let request = command.request.saved_after(Some(Stamp(7)));
    assert_eq!(old.submit(Command { request, ..command }.sign(&world.alice)), Ok(Done::Accepted));
    let trade = world.save(Action::barrier(None));
    assert_eq!(world.home.submit(trade), too_far);
}
