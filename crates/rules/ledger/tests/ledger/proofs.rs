//! What a light client takes from relays, and what it refuses.

use fixtures::{key, key_set};
use link::{CheckedProof, Excerpt, Unsigned};

use super::*;

/// A venue that has had nothing yet, and a good proof of five messages for it.
fn five_waiting() -> (Solo<Puppet>, Solo<Puppet>, Proof) {
    let (venue, mut home) = pair();
    home.say(VENUE, notes(0..5));
    let proof = home.proofs_for(&venue, 0).remove(0);
    (venue, home, proof)
}

/// `proof` with its checkpoint changed, and signed again by the true keys.
fn resigned(home: &Solo<Puppet>, proof: &Proof, change: impl Fn(&mut Checkpoint)) -> Proof {
    let mut checkpoint = proof.certificate.checkpoint.clone();
    change(&mut checkpoint);
    let certificate = home.certify(&Unsigned { checkpoint, keys: key_set("link", HOME) }).unwrap();
    Proof { certificate, run: proof.run.clone() }
}

#[test]
fn overlapping_runs_apply_each_message_once() {
    let (mut venue, mut home) = pair();
    home.say(VENUE, notes(0..100));
    let first = home.proofs_for(&venue, 0).remove(0);
    home.say(VENUE, notes(100..150));
    let mut second = home.proofs_for(&venue, 0).remove(0);
    second.run.start = 50;
    second.run.messages.drain(..50);

    assert_refused(&venue, HOME, &second, ProofFault::Gap);
    venue.commit(vec![first.clone(), second.clone(), first], vec![]);
    venue.commit(vec![second], vec![]);
    assert_eq!(venue.received(), notes(0..150));
}

#[test]
fn only_what_is_new_enters_the_log_counting_what_is_proposed() {
    let (mut venue, mut home, first) = five_waiting();
    home.say(VENUE, notes(5..8));
    let second = home.proofs_for(&venue, 0).remove(0);
    let link = venue.link(HOME);
    let mut proposed = link.inbox().clone();
    let mut offer = |proof: &Proof| {
        let admitted = link.admit(&mut proposed, CheckedProof::unchecked(proof.clone()));
        admitted.unwrap().map(|it| it.proof().clone())
    };

    let log: Vec<_> =
        [&first, &first, &second, &second, &first].into_iter().filter_map(&mut offer).collect();
    let runs: Vec<_> = log.iter().map(|proof| (proof.run.start, proof.run.end())).collect();
    assert_eq!(runs, [(0, 6), (6, 9)]);
    venue.commit(log, vec![]);
    assert_eq!(venue.received(), notes(0..8));
}

#[test]
fn a_run_that_was_hashed_early_proves_the_same_from_any_cursor() {
    for (start, cursor) in (0..12).flat_map(|cursor| (0..=cursor).map(move |it| (it, cursor))) {
        let (mut venue, mut home) = pair();
        home.say(VENUE, notes(0..cursor));
        let first = home.proofs_for(&venue, 0).remove(0);
        home.say(VENUE, notes(cursor..21));
        let mut second = home.proofs_for(&venue, 0).remove(0);
        second.run.start = start;
        second.run.messages.drain(..start as usize);
        let mut forged = second.clone();
        forged.run.messages.swap((cursor - start) as usize, (20 - start) as usize);

        venue.commit(vec![first, forged], vec![]);
        assert_eq!(venue.received(), notes(0..cursor));
        venue.commit(vec![second], vec![]);
        assert_eq!(venue.received(), notes(0..21));
    }
}

#[test]
fn a_newer_checkpoint_from_a_rival_does_not_shut_an_older_run_out() {
    let (mut venue, mut home, older) = five_waiting();
    home.say(VENUE, notes(5..9));
    let mut newer = home.proofs_for(&venue, 0).remove(0);
    newer.run.messages.clear();

    venue.commit(vec![newer], vec![]);
    assert!(admit(&venue, HOME, &older).unwrap().is_some());
    venue.commit(vec![older], vec![]);
    assert_eq!(venue.received(), notes(0..5));
}

#[test]
fn a_backlog_lands_in_runs_and_a_short_run_is_refused() {
    let (mut venue, mut home) = pair();
    home.say(VENUE, notes(0..5_000));
    let newest = home.certificates.last().unwrap();
    let short = home.link(VENUE).outbox().prove(newest, 0, &mut Cursor::default(), 1_023).unwrap();
    assert_eq!(admit(&venue, HOME, &short), Err(ProofFault::ShortRun));

    let proofs = home.proofs_for(&venue, 0);
    assert_eq!(proofs.len(), 5);
    venue.commit(proofs[..2].to_vec(), vec![]);
    restart(&mut venue);
    assert_eq!(home.proofs_for(&venue, 0), proofs[2..], "another relay resumes at the cursor");
    home.relay_to(&mut venue);
    assert_eq!(venue.received(), notes(0..5_000));
}

#[test]
fn seizures_overtake_a_queue_of_releases() {
    let (mut venue, mut home) = pair();
    let lien = LienId { ledger: HOME, serial: 1 };
    venue.say(HOME, vec![Message::Drop { lien, amount: Amount(1) }; 3_000]);
    let seize = Message::Seize { seizure: SeizureId(1), lien, amount: Amount(5) };
    venue.say(HOME, [seize.clone()]);
    home.commit(venue.proofs_for(&home, URGENT_LANE), vec![]);
    assert_eq!(home.received(), [seize]);
}

#[test]
fn a_sender_prunes_only_what_the_peer_has_applied() {
    let (mut venue, mut home, _) = five_waiting();
    home.relay_to(&mut venue);
    home.say(VENUE, notes(5..7));
    venue.relay_to(&mut home);
    assert_eq!(home.link(VENUE).outbox().backlog(), 3, "two notes, and its version in reply");
    home.relay_to(&mut venue);
    assert_eq!(venue.received(), notes(0..7));
}

#[test]
fn no_flipped_bit_gets_anything_false_accepted() {
    let (venue, mut home) = pair();
    home.say(VENUE, notes(0..7));
    let newest = home.certificates.last().unwrap();
    let good = home.link(VENUE).outbox().prove(newest, 0, &mut Cursor::default(), 3).unwrap();
    let receive = |proof: Proof| {
        let (mut link, checked) = (venue.link(HOME).clone(), CheckedProof::unchecked(proof));
        link.receive(&checked, venue.ledger.last(), Version::CURRENT).is_ok()
    };
    assert!(receive(good.clone()));

    let bytes = encode(&good);
    for bit in 0..bytes.len() * 8 {
        let mut flipped = bytes.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        if let Ok(proof) = decode::<Proof>(&flipped) {
            assert_eq!(encode(&proof), flipped, "accepted bytes re-encode identically");
            assert!(!receive(proof), "bit {bit} does not matter");
        }
    }
    assert!(decode::<Proof>(&[&bytes[..], &[0]].concat()).is_err());
}

#[test]
fn an_added_leaf_or_boundary_hash_is_refused() {
    let (venue, _, good) = five_waiting();
    let (mut leaf, mut node) = (good.clone(), good);
    leaf.run.messages.push(Payload::of(&notes(5..6)[0]));
    node.run.boundary.push(Hash([0; 32]));
    assert_refused(&venue, HOME, &leaf, ProofFault::Misshapen);
    assert_refused(&venue, HOME, &node, ProofFault::Misshapen);
}

#[test]
fn a_zero_root_without_signatures_is_refused_at_founding_and_after_a_restart() {
    let (mut venue, _, mut proof) = five_waiting();
    proof.certificate.checkpoint.lanes[0].root = Hash([0; 32]);
    proof.certificate.attestations.clear();
    assert_refused(&venue, HOME, &proof, ProofFault::NoQuorum);
    restart(&mut venue);
    assert_refused(&venue, HOME, &proof, ProofFault::NoQuorum);
}

#[test]
fn a_quorum_is_three_distinct_true_keys_on_one_checkpoint() {
    let (venue, home, good) = five_waiting();
    let checkpoint = &good.certificate.checkpoint;
    let by =
        |name, seat: u8| link::attest(checkpoint, ReplicaId(seat), &key(name, HOME, seat.into()));
    let on_another = resigned(&home, &good, |it| it.block += 1).certificate.attestations[2];
    for attestations in [
        vec![by("link", 0), by("link", 1)],
        vec![by("link", 0), by("link", 0), by("link", 1)],
        vec![by("link", 2), by("link", 1), by("link", 0)],
        vec![by("link", 0), by("link", 1), by("link", 5)],
        vec![by("link", 0), by("link", 1), on_another],
        vec![by("link", 0), by("link", 1), by("relay", 2)],
        vec![by("relay", 0), by("relay", 1), by("relay", 2)],
    ] {
        let mut proof = good.clone();
        proof.certificate.attestations = attestations;
        assert_refused(&venue, HOME, &proof, ProofFault::NoQuorum);
    }
}

#[test]
fn the_same_keys_prove_nothing_for_another_ledger_destination_or_deployment() {
    let (venue, home, good) = five_waiting();
    for change in [
        (|it| it.deployment = DeploymentId([8; 16])) as fn(&mut Checkpoint),
        |it| it.destination = LedgerId(2),
        |it| it.source = LedgerId(2),
    ] {
        assert_refused(&venue, HOME, &resigned(&home, &good, change), ProofFault::Misaddressed);
    }
}

#[test]
fn the_same_block_signed_again_by_other_replicas_freezes_nothing() {
    let (mut venue, mut home, first) = five_waiting();
    home.key_ring.drain(..2);
    let again = resigned(&home, &first, |_| ());
    assert_ne!(again, first);
    venue.commit(vec![first, again], vec![]);
    round_trip(&mut venue, &mut home);
    assert_eq!(venue.received(), notes(0..5));
    assert!(bound(&venue).fresh);
}

#[test]
fn every_message_of_a_run_can_be_cut_out_and_checked_offline() {
    let (mut venue, mut home, _) = five_waiting();
    home.relay_to(&mut venue);
    home.key_ring.extend((0..5).map(|seat| key("next", HOME, seat)));
    home.operate(Operation::RotateKeys { keys: key_set("next", HOME) }).unwrap();
    home.say(VENUE, notes(5..45));
    let outbox = home.link(VENUE).outbox();
    let mut cursor = Cursor { epoch: 1, applied: 3 };
    let proof = outbox.prove(home.certificates.last().unwrap(), 0, &mut cursor, 18).unwrap();
    let before = outbox.lane(0).unwrap().tree_at(5).unwrap().frontier().clone();
    let verify = |excerpt: &Excerpt, handovers| {
        excerpt.verify(DeploymentId([7; 16]), HOME, (0, key_set("link", HOME)), handovers)
    };

    for position in 5..21 {
        let mut excerpt = Excerpt::cut(&proof, &before, position).unwrap();
        // Position 0 has the ledger's version.
        assert_eq!(excerpt.message.message().as_ref(), Ok(&notes(0..45)[position as usize - 1]));
        assert_eq!(verify(&excerpt, outbox.handovers()), Ok(()));
        assert_eq!(verify(&excerpt, &[]), Err(ProofFault::WrongEpoch));
        excerpt.message = Payload::of(&notes(99..100)[0]);
        assert_eq!(verify(&excerpt, outbox.handovers()), Err(ProofFault::WrongRoot));
    }
    assert_eq!([4, 21].map(|position| Excerpt::cut(&proof, &before, position)), [None, None]);
}
