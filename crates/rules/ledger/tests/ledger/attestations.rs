//! Which attestations stand for a trader's signature. A forged trade runs exactly when one does.

use fixtures::{attest, founder, key_set};

use super::*;

type Holder = (Attester, SecretKey);

fn trade(solo: &mut Solo<Puppet>) -> Signed {
    let instructions = vec![Instruction::CancelAll { market: None }];
    solo.sign(&SecretKey::from_phrase("alice"), Action::Trade { account: None, instructions })
}

fn forged(signed: Signed) -> Signed {
    Signed { signature: Signature([1; 64]), ..signed }
}

/// For each command, whether it was taken for its signer's.
fn passes(solo: &mut Solo<Puppet>, commands: &[Signed], batch: AttestedBatch) -> Vec<bool> {
    let block = Block { attested: vec![batch], ..solo.block(vec![], commands.to_vec()) };
    let receipts = solo.commit_block(decode(&encode(&block)).unwrap()).receipts;
    receipts.iter().map(|it| it.outcome != Err(Refusal::BadSignature)).collect()
}

/// Whether these two can forge a trade. A true trade beside it must run in any case.
fn can_forge(solo: &mut Solo<Puppet>, by: [Holder; 2]) -> bool {
    let commands = [forged(trade(solo)), trade(solo)];
    let passed = passes(solo, &commands, attest(&commands, by));
    assert!(passed[1], "an attestation caused a refusal");
    passed[0]
}

fn replace(venue: &mut Solo<Puppet>, seat: u8, secret: SecretKey) -> Holder {
    let (replica, old) = (ReplicaId(seat), venue.ledger.replicas()[usize::from(seat)].clone());
    let with = ReplicaInfo { identity: secret.public(), generation: old.generation + 1, ..old };
    let attester = Attester::new(replica, &with);
    venue.operate(Operation::ReplaceReplica { replica, with }).unwrap();
    (attester, secret)
}

#[test]
fn two_holders_are_believed_and_one_is_not_whatever_it_calls_itself() {
    let (mut venue, (liar, secret)) = (pair().0, founder(0));
    assert!(can_forge(&mut venue, [founder(0), founder(3)]));
    let stranger = SecretKey::from_phrase("stranger");
    for second in [
        founder(0),
        (Attester { replica: ReplicaId(1), ..liar }, secret.clone()),
        (founder(1).0, secret),
        (Attester { identity: stranger.public(), ..founder(1).0 }, stranger.clone()),
        (Attester { replica: ReplicaId(9), generation: 0, identity: stranger.public() }, stranger),
    ] {
        assert!(!can_forge(&mut venue, [founder(0), second.clone()]));
        assert!(!can_forge(&mut venue, [second, founder(0)]));
    }
}

#[test]
fn a_true_attestation_covers_no_other_command_or_signature() {
    let mut venue = pair().0;
    let good = [trade(&mut venue), trade(&mut venue)];
    let batch = attest(&good, [founder(0), founder(1)]);
    let changed = Signed { command: trade(&mut venue).command, ..good[1].clone() };
    for bad in [changed, forged(good[1].clone())] {
        assert_eq!(
            passes(&mut venue, &[good[0].clone(), bad.clone()], batch.clone()),
            [true, false]
        );
        let commands = [good[0].clone(), good[1].clone(), bad];
        for places in [&[0, 1][..], &[0, 1, 2], &[0, 2], &[2, 2], &[2, u32::MAX], &[]] {
            let members = places.iter().copied().map(Member::Present).collect();
            let batch = AttestedBatch { members, ..batch.clone() };
            assert_eq!(passes(&mut venue, &commands, batch), [true, true, false]);
        }
    }
}

#[test]
fn only_trades_at_a_venue_of_version_4_are_attested() {
    let ((mut venue, mut home), liars) = (pair(), [founder(0), founder(1)]);
    venue.version = Version::V3;
    assert!(!can_forge(&mut venue, liars.clone()));
    assert_eq!(venue.ledger.attesters(), []);

    let of_home = [0, 1].map(|seat| {
        let secret = fixtures::key("identity", HOME, seat);
        (Attester { identity: secret.public(), ..founder(seat).0 }, secret)
    });
    assert!(!can_forge(&mut home, of_home));

    let mut venue = pair().0;
    let payout = Action::Payout { asset: AssetId(0), value: Usd::whole(1), cut_max: Rate(0) };
    let payout = venue.sign(&SecretKey::from_phrase("alice"), payout);
    for signed in [payout, venue.sign_operation(Operation::EndGrace)] {
        let commands = [forged(signed)];
        assert_eq!(passes(&mut venue, &commands, attest(&commands, liars.clone())), [false]);
    }
}

#[test]
fn a_retired_key_or_generation_attests_nothing_from_the_next_block_on() {
    let mut venue = pair().0;
    for (seat, secret) in [(1, SecretKey::from_phrase("new")), (2, founder(2).1)] {
        let successor = replace(&mut venue, seat, secret);
        assert!(!can_forge(&mut venue, [founder(0), founder(seat.into())]));
        assert!(can_forge(&mut venue, [founder(0), successor]));
    }
}

#[test]
fn after_each_restore_nobody_attests_until_the_operators_confirm_the_holders() {
    let mut venue = pair().0;
    let founders = key_set("identity", VENUE);
    venue.operate(Operation::ConfirmReplicas { identities: founders }).unwrap();
    let backup = venue.clone();
    let left_over = venue.sign_operation(Operation::ConfirmReplicas { identities: founders });
    let (successor, secret) = replace(&mut venue, 1, SecretKey::from_phrase("new"));
    let mut identities = founders;
    identities.0[1] = successor.identity;

    venue.restore(&backup);
    assert!(!can_forge(&mut venue, [founder(0), founder(1)]), "in the restore's own block");
    assert_eq!(venue.submit(left_over), Err(Refusal::ProposalOutdated));
    let refusal = venue.operate(Operation::ConfirmReplicas { identities }).unwrap_err();
    assert!(refusal.to_string().contains("replica 1 is"), "{refusal}");
    let successor = replace(&mut venue, 1, secret);
    restart(&mut venue);
    assert!(!can_forge(&mut venue, [founder(0), founder(2)]));

    venue.operate(Operation::ConfirmReplicas { identities }).unwrap();
    restart(&mut venue);
    assert!(can_forge(&mut venue, [founder(0), successor.clone()]));
    assert!(!can_forge(&mut venue, [founder(0), founder(1)]));

    venue.restore(&venue.clone());
    assert!(!can_forge(&mut venue, [founder(0), successor]));
}

#[test]
fn a_batch_that_is_spread_over_blocks_covers_each_part_that_is_worth_it() {
    let mut venue = pair().0;
    let mut good = Vec::from_iter((0..40).map(|_| Verified::check(trade(&mut venue)).unwrap()));
    let members = AttestedBatch::members_of(&good);
    let signatures = [0, 1].map(founder).map(|(by, secret)| by.sign(&secret, &members));
    AttestedBatch { members, signatures }.attach(&mut good);
    good.reverse();
    for (part, unattested) in [(&good[..31], 0), (&good[31..36], 0), (&good[36..], 4)] {
        let commands = part.iter().map(|it| it.signed().clone()).collect();
        let sifted = Sifted::new(commands, &AttestedBatch::covering(part));
        assert_eq!(sifted.unattested.len(), unattested);
    }
}

#[test]
fn a_batch_is_signed_and_stored_as_it_always_was() {
    let mut batch = attest(&[trade(&mut pair().0)], [founder(0), founder(1)]);
    batch.members.push(Member::Absent(Hash([7; 32])));
    assert_eq!(hex::encode(&Hash::of(&[&encode(&batch)]).0[..8]), "ead748ddfec70e9b");
}
