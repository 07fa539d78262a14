use fixtures::{deployment, key, key_set, replica_evidence};

use super::*;

const VENUE: LedgerId = LedgerId::VENUE;
const CHALLENGE: Hash = Hash([1; 32]);

/// A letter for each seat: `f` for its founder, `h` for its heir, and `-` for nobody.
fn keys(seats: &str) -> Vec<SecretKey> {
    let held = seats.chars().enumerate().filter(|(_, it)| *it != '-');
    held.map(|(seat, it)| key(if it == 'f' { "identity" } else { "heir" }, VENUE, seat)).collect()
}

fn holders(seats: &str) -> Vec<ReplicaInfo> {
    let founders = deployment(1).ledgers[0].replicas.clone();
    let holder = |(founder, key): (ReplicaInfo, SecretKey)| {
        let generation = (founder.identity != key.public()).into();
        ReplicaInfo { identity: key.public(), generation, ..founder }
    };
    founders.into_iter().zip(keys(seats)).map(holder).collect()
}

fn evidence(signers: &str, listed: &str) -> ReplicaEvidence {
    replica_evidence((&deployment(1), VENUE), CHALLENGE, keys(signers), &holders(listed))
}

/// The command that gives `seat` to its heir, signed by the first `count` operators.
fn mandate(seat: usize, count: usize) -> Signed {
    let (replica, with) = (ReplicaId(seat as u8), holders("hhhhh").swap_remove(seat));
    let action = Action::Operate { operation: Operation::ReplaceReplica { replica, with }.into() };
    let (first, deployment) = (key("operator", VENUE, 0), deployment(1).id);
    let (signer, request, deadline) = (first.public(), RequestId([0; 16]), Stamp(0));
    let signed =
        Command { deployment, ledger: VENUE, signer, request, deadline, action }.sign(&first);
    (1..count).fold(signed, |it, index| it.cosign(&key("operator", VENUE, index)))
}

#[track_caller]
fn check(known: &str, evidence: &ReplicaEvidence, believed: &str) {
    let (origin, question) =
        ((deployment(1).id, VENUE), Question::of_replicas(Encoding::Borsh, CHALLENGE));
    let named = in_service(origin, key_set("operator", VENUE), holders(known), &question, evidence);
    let expected = Vec::from_iter(keys(believed).iter().map(SecretKey::public));
    assert_eq!(Vec::from_iter(named.iter().map(|(_, it)| it.identity)), expected);
}

#[test]
fn three_known_replicas_confirm_a_successor_and_retire_its_predecessor() {
    check("fffff", &evidence("--fff", "hhfff"), "hhfff");
}

#[test]
fn two_stolen_keys_confirm_nobody_however_often_they_sign() {
    let mut stolen = evidence("ffhhh", "ffhhh");
    stolen.answers.extend(stolen.answers.clone());
    check("fffff", &stolen, "-----");
}

#[test]
fn answers_to_an_earlier_nonce_confirm_nobody() {
    let old =
        replica_evidence((&deployment(1), VENUE), Hash([2; 32]), keys("fffff"), &holders("fffff"));
    check("fffff", &old, "-----");
}

#[test]
fn a_seat_never_goes_back_to_an_earlier_holder() {
    check("hffff", &evidence("fffff", "fffff"), "-ffff");
}

#[test]
fn only_three_operators_can_show_that_all_five_were_replaced() {
    for (operators, believed) in [(2, "-----"), (3, "hhhhh")] {
        let mandates = (0..KEYS).map(|seat| mandate(seat, operators)).collect();
        check("fffff", &ReplicaEvidence { mandates, ..evidence("hhhhh", "hhhhh") }, believed);
    }
}
