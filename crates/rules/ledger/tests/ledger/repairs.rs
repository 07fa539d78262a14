//! What a leader admits while a link is being repaired.

use super::*;

fn run_half(solo: &mut Solo<Puppet>, peer: LedgerId, epoch: u32) {
    let half = solo.plan_repair(peer, epoch, Usd::ZERO);
    solo.operate(half).unwrap();
}

/// Carries as much of the urgent lane as the receiver's leader admits.
fn carry(sender: &Solo<Puppet>, receiver: &mut Solo<Puppet>) {
    let proofs = sender.proofs_for(receiver, URGENT_LANE);
    let admitted = proofs.iter().filter_map(|it| admit(receiver, sender.id(), it).ok()?).collect();
    receiver.wait(Span::millis(100));
    receiver.commit(admitted, vec![]);
}

#[test]
fn a_link_reopens_however_many_results_its_repair_sends_again() {
    for (results, downtime) in
        [(7, Downtime::Unknown), (8, Downtime::Measured), (50, Downtime::Unknown)]
    {
        let mut deployment = deployment(1);
        deployment.protocol.backlog_max = 8;
        let [mut venue, mut home] = [VENUE, HOME].map(|id| Solo::<Puppet>::found(&deployment, id));
        round_trip(&mut venue, &mut home);
        home.say(VENUE, notes(0..results));
        venue.now.term += 1;
        venue.commit_block(Block { downtime, ..venue.block(vec![], vec![]) });
        run_half(&mut venue, HOME, 1);
        run_half(&mut home, VENUE, 1);
        home.say(VENUE, [Message::StatementEnd { height: home.now.height }]);
        carry(&venue, &mut home);
        carry(&home, &mut venue);

        let lien = LienId { ledger: HOME, serial: 1 };
        let seize = |id| Message::Seize { seizure: SeizureId(id), lien, amount: Amount(1) };
        venue.say(HOME, (100..120).map(seize));
        carry(&venue, &mut home);
        carry(&home, &mut venue);
        assert!(bound(&venue).fresh, "with {results} results");
        assert_eq!((venue.received().len() as u64, home.received().len()), (results + 1, 20));
    }
}

#[test]
fn old_lanes_that_another_links_repair_hands_over_are_refused() {
    for is_acknowledged in [false, true] {
        let (mut venue, mut home) = pair();
        venue.say(HOME, notes(0..3));
        venue.relay_to(&mut home);
        if is_acknowledged {
            home.say(VENUE, [Message::PoolFunded { asset: AssetId(0), amount: Amount(1) }]);
            home.relay_to(&mut venue);
        }
        run_half(&mut home, VENUE, 1);
        run_half(&mut venue, LedgerId(2), 1);
        let proof = &venue.proofs_for(&home, URGENT_LANE)[0];
        assert_eq!(
            admit(&home, VENUE, proof).map(|it| it.map(|it| it.run.messages.len())),
            Err(ProofFault::WrongEpoch)
        );
    }
}

#[test]
fn activating_version_5_gives_one_set_of_keys_to_links_that_were_repaired_with_two() {
    let [mut venue, mut home] = [VENUE, HOME].map(|id| Solo::<Puppet>::found(&deployment(2), id));
    venue.version = Version::V4;
    venue.commit(vec![], vec![]);
    venue.restore(&venue.clone());
    venue.commit(vec![], vec![]);
    run_half(&mut venue, HOME, 10);
    run_half(&mut home, VENUE, 10);
    run_half(&mut venue, LedgerId(2), 20);
    let latest = fixtures::key_set("repair 20", VENUE);
    assert_ne!(venue.link(HOME).outbox().keys(), &latest);

    venue.version = Version::V5;
    venue.commit(vec![], vec![]);
    round_trip(&mut venue, &mut home);
    assert_eq!(home.link(VENUE).inbox().keys(), &latest);
}
