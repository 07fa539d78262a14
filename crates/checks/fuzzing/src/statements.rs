//! Statements of backing, and what a ledger's own keys could sign in one.

use std::sync::LazyLock;

use backing::Statement;
use certified::{CertifiedState, Record, State, StateProof};
use wire::{Attestation, Deployment, Hash, Key, LedgerId, QUORUM, ReplicaId};

static VECTORS: LazyLock<(Deployment, Vec<Vec<u8>>)> = LazyLock::new(|| {
    let text = include_str!("../../../../docs/state-vectors.json");
    let vectors: serde_json::Value = serde_json::from_str(text).expect("it is JSON");
    let deployment = vectors["deployment"].as_str().map(Deployment::from_toml);
    let statements = vectors["statements"].as_array().into_iter().flatten();
    let statements = statements.filter_map(|it| hex::decode(it["bytes"].as_str()?).ok());
    (deployment.and_then(Result::ok).expect("it has a deployment"), statements.collect())
});

static TRADER: LazyLock<Key> =
    LazyLock::new(|| fixtures::key("trader", LedgerId::VENUE, 0).public());

/// Any file is refused or reported on, also once its states have been signed again.
pub(crate) fn statement(bytes: &[u8]) {
    let Ok(mut statement) = Statement::from_bytes(bytes) else { return };
    assert_eq!(statement.to_bytes(), bytes);
    drop(statement.verify(&VECTORS.0));
    sign(&mut statement.venue.certified);
    for home in statement.homes.iter_mut().flatten() {
        [&mut home.before.certified].into_iter().chain(&mut home.after).for_each(sign);
    }
    drop(statement.verify(&VECTORS.0));
}

pub(crate) fn statement_examples() -> Vec<Vec<u8>> {
    VECTORS.1.clone()
}

fn full() -> Statement {
    Statement::from_bytes(&VECTORS.1[2]).expect("the third vector is a full statement")
}

/// The first byte picks one of the venue's trees, and the rest is its only leaf.
pub(crate) fn records(bytes: &[u8]) {
    let Some((tree, leaf)) = bytes.split_first() else { return };
    let (mut statement, tree) = (full(), usize::from(*tree) % 3);
    statement.venue.trees[tree] = wire::encode(&(0_u8, leaf)).into();
    statement.venue.certified.state.roots[tree] = Hash::of(&[&[0], leaf]);
    sign(&mut statement.venue.certified);
    drop(statement.verify(&VECTORS.0));
    statement.records = wire::stream::Selection::Owner(*TRADER);
    drop(statement.verify(&VECTORS.0));
}

pub(crate) fn record_examples() -> Vec<Vec<u8>> {
    let leaves = (0..).zip(full().venue.trees);
    leaves.map(|(number, tree)| [&[number], &tree[5..]].concat()).collect()
}

/// A proof that is accepted shows the state that was signed, and exactly the records asked for.
pub(crate) fn proof(bytes: &[u8]) {
    let Ok(proof) = wire::decode::<StateProof>(bytes) else { return };
    let honest = full().venue;
    for owner in [None, Some(*TRADER), Some(Key([1; 32]))] {
        assert!(shown(&proof, owner).is_none_or(|it| Some(it) == shown(&honest, owner)));
    }
}

fn shown(proof: &StateProof, owner: Option<Key>) -> Option<(&State, Vec<Vec<Record<'_>>>)> {
    let authentic = proof.certified.verify(&VECTORS.0, LedgerId::VENUE).ok()?;
    Some((authentic.state(), authentic.records(&proof.trees, owner.as_ref()).ok()?))
}

pub(crate) fn proof_examples() -> Vec<Vec<u8>> {
    let honest = full().venue;
    assert!(shown(&honest, Some(*TRADER)).is_some(), "the example is accepted");
    vec![wire::encode(&honest)]
}

fn sign(certified: &mut CertifiedState) {
    let (ledger, bytes) = (certified.state.ledger, State::signing_bytes(certified.state.hash()));
    let attest = |seat| Attestation {
        replica: ReplicaId(seat as u8),
        signature: fixtures::key("link", ledger, seat).sign(&bytes),
    };
    certified.attestations = (0..QUORUM).map(attest).collect();
}
