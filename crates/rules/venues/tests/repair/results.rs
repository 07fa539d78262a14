//! Results of seizures that travel together.

use wire::*;

use crate::world::*;

fn seize_ten_times(world: &mut World) {
    world.ann_loses();
    for _ in 0..10 {
        world.at_venue(ANN, Action::PayDebt { lien: ANNS, value: Some(usd(40)) }).unwrap();
    }
}

/// How many results each message holds that the venue has yet to apply.
fn results_waiting(world: &World) -> Vec<usize> {
    let proofs = world.home.proofs_for(&world.venue, URGENT_LANE);
    let messages = proofs.iter().flat_map(|it| &it.run.messages);
    messages.filter(|it| it.message().unwrap().is_result()).map(Payload::steps).collect()
}

#[test]
fn results_are_joined_only_between_ledgers_of_version_4() {
    for (at_venue, at_home, expected) in [
        (Version::V4, Version::V4, vec![8, 2]),
        (Version::V3, Version::V4, vec![1; 10]),
        (Version::V4, Version::V3, vec![1; 10]),
    ] {
        let mut world = World::of_versions(at_venue, at_home);
        seize_ten_times(&mut world);
        world.carry_to_home();
        assert_eq!(results_waiting(&world), expected);
        world.relay();
        assert_eq!(world.account(ANN).seizures, []);
        world.assert_sound();
    }
}

#[test]
fn joined_results_reach_a_venue_that_is_restored_to_version_3() {
    let mut world = World::of_versions(Version::V3, Version::V4);
    seize_ten_times(&mut world);
    let backup = world.clone();
    world.venue.version = Version::V4;
    world.block(vec![], vec![]);
    world.carry_to_home();
    assert_eq!(results_waiting(&world), [8, 2]);

    world.venue.version = Version::V3;
    world.restore_venue(&backup);
    world.events.clear();
    world.repair(0);
    let is_executed = |it: &&Event| matches!(it, Event::SeizureSettled { executed: true, .. });
    assert_eq!(
        (world.venue.version, world.events.iter().filter(is_executed).count()),
        (Version::V3, 10)
    );
    assert!(world.statement().0.agreed);
    world.assert_sound();
}

#[test]
fn joined_results_make_no_proof_longer_and_no_step_dearer_than_the_limit() {
    let joined = |count| Message::SeizuresExecuted { seizures: vec![SeizureId(1); count] };
    let (amount, seize_max) = (Some(salt(1)), Some(usd(1)));
    let request = Message::ReleaseRequested {
        lien: ANNS,
        owner: public(ANN),
        amount,
        deadline: Height(1),
        seize_max,
    };
    assert!(encode(&joined(JOINED_RESULTS_MAX)).len() <= encode(&request).len());
    assert_eq!(
        [joined(9_000).split().count(), Payload::of(&joined(9_000)).steps()],
        [JOINED_RESULTS_MAX; 2]
    );
}
