//! A proposal that was left over undoes nothing, and a retired key stays retired.

use fixtures::{key, key_set};

use super::keys::{hold, is_frozen};
use super::*;

const OTHER: LedgerId = LedgerId(2);
const OUTDATED: Outcome = Err(Refusal::ProposalOutdated);

fn repair(venue: &mut Solo<Puppet>, peer: LedgerId, epoch: u32) -> KeySet {
    let half = venue.plan_repair(peer, epoch, Usd::ZERO);
    venue.operate(half).unwrap();
    *venue.link(peer).outbox().keys()
}

fn link_keys(solo: &Solo<Puppet>) -> LinkKeys {
    let Ok(View::LinkKeys(keys)) = solo.ledger.query(&Query::LinkKeys) else { panic!() };
    *keys
}

#[test]
fn a_suspension_and_a_repair_each_outdate_the_other_even_across_a_restart() {
    let (_, mut home) = pair();
    let suspend = Operation::SuspendLink { peer: VENUE };
    let (half, spare) =
        (home.plan_repair(VENUE, 1, Usd::ZERO), home.sign_operation(suspend.clone()));
    let early_half = home.sign_operation(half.clone());
    home.operate(suspend).unwrap();
    restart(&mut home);
    assert_eq!((home.submit(early_half), is_frozen(&home, VENUE)), (OUTDATED, true));
    home.operate(half).unwrap();
    assert_eq!((home.submit(spare), is_frozen(&home, VENUE)), (OUTDATED, false));
}

#[test]
fn a_proposal_stays_outdated_when_the_value_comes_back() {
    let (mut venue, _) = pair();
    let first = venue.ledger.gate().operators;
    let mut second = first;
    second.0.swap(1, 3);
    let spare = venue.sign_operation(Operation::SetOperators { operators: second });
    for operators in [second, first] {
        venue.operate(Operation::SetOperators { operators }).unwrap();
    }
    assert_eq!(venue.submit(spare), OUTDATED);
}

#[test]
fn only_the_first_of_two_rivals_in_a_block_runs_and_other_settings_are_free() {
    let (mut venue, _) = pair();
    let status = |market, status| Operation::SetMarketStatus { market: MarketId(market), status };
    let delist = |market| Operation::Delist { market: MarketId(market), price: Price::whole(1) };
    let block =
        [status(0, MarketStatus::Open), delist(0), delist(1)].map(|it| venue.sign_operation(it));
    let receipts = venue.commit(vec![], block.into()).receipts;
    assert_eq!(
        Vec::from_iter(receipts.iter().map(|it| it.outcome == OUTDATED)),
        [false, true, false]
    );
}

#[test]
fn its_first_signer_cannot_withdraw_a_proposal() {
    let (mut venue, _) = pair();
    let proposal = venue.sign_operation(Operation::SuspendLink { peer: HOME });
    let action = Action::DeadMansSwitch { account: None, after: None };
    let rival = Command { action, ..proposal.command.clone() }.sign(&key("operator", VENUE, 0));
    venue.submit(rival).unwrap();
    let first = venue.commit(vec![], vec![proposal.clone()]).receipts;
    assert!(is_frozen(&venue, HOME));
    assert_eq!(venue.commit(vec![], vec![proposal]).receipts, first);
}

#[test]
fn a_proposal_that_ran_before_the_upgrade_does_not_run_again() {
    let (mut venue, _) = pair();
    venue.version = Version::V2;
    let proposal = venue.sign_operation(Operation::HandOver { to: ReplicaId(1) });
    let first = venue.commit(vec![], vec![proposal.clone()]).receipts;
    venue.version = Version::V3;
    assert_eq!(venue.commit(vec![], vec![proposal]).receipts, first);
}

#[test]
fn a_proposal_may_have_run_under_any_earlier_operators() {
    let (mut venue, _) = pair();
    let proposal = venue.sign_operation(Operation::EndGrace);
    let strangers = key_set("later", VENUE);
    let gate = tidewater_ledger::Gate {
        operators: strangers,
        former_operators: strangers,
        ..*venue.ledger.gate()
    };
    assert!(gate.may_have_run(&proposal));
}

#[test]
fn keys_that_one_link_has_retired_repair_no_other() {
    let (mut venue, _) = pair();
    let stolen = repair(&mut venue, HOME, 1);
    let keys = hold(&mut venue, "next");
    // The other link never used them.
    venue.operate(Operation::RotateKeys { keys }).unwrap();
    let peer_keys = key_set("fresh", OTHER);
    let repair = Box::new(Repair {
        peer: OTHER,
        epoch: 9,
        own_keys: stolen,
        peer_keys,
        cash_max: Usd::ZERO,
    });
    let refusal = venue.operate(Operation::RepairLink { repair }).unwrap_err();
    assert!(refusal.to_string().contains("is retired"), "{refusal}");
    assert!(stolen.0.iter().all(|key| link_keys(&venue).retired.contains(key)));
}

#[test]
fn the_latest_keys_are_not_those_of_the_highest_epoch() {
    let (mut venue, _) = pair();
    venue.operate(Operation::SuspendLink { peer: HOME }).unwrap();
    repair(&mut venue, OTHER, 5);
    let keys = hold(&mut venue, "next");
    venue.operate(Operation::RotateKeys { keys }).unwrap();
    let latest = repair(&mut venue, HOME, 2);
    assert_eq!(link_keys(&venue).latest, Some(latest));
    let info = Box::new(deployment(3).ledgers[3].clone());
    venue.operate(Operation::AddLedger { ledger: LedgerId(3), info }).unwrap();
    assert_eq!(venue.ledger.added()[0].venue_keys, latest);

    // After a restore, a link that has not been repaired signs nothing.
    venue.restore(&venue.clone());
    venue.commit(vec![], vec![]);
    assert_eq!(link_keys(&venue).latest, None);
    let latest = repair(&mut venue, LedgerId(3), 1);
    let known = link_keys(&venue);
    assert_eq!((known.latest, known.silent), (Some(latest), vec![HOME, OTHER]));
}

#[test]
fn the_latest_keys_are_not_those_of_a_repair_that_never_ended() {
    let (mut venue, _) = pair();
    venue.operate(Operation::SuspendLink { peer: HOME }).unwrap();
    repair(&mut venue, OTHER, 1);
    venue.operate(Operation::SuspendLink { peer: OTHER }).unwrap();
    let latest = repair(&mut venue, HOME, 2);
    assert_eq!(link_keys(&venue).latest, Some(latest));
    venue.operate(Operation::SuspendLink { peer: HOME }).unwrap();
    assert_eq!(link_keys(&venue).latest, Some(latest));
}

#[test]
fn a_rotation_outdates_both_halves_of_a_repair() {
    let (mut venue, mut home) = pair();
    let halves = [venue.plan_repair(HOME, 9, Usd::ZERO), home.plan_repair(VENUE, 9, Usd::ZERO)];
    let [own, other] = halves;
    let (own, other) = (venue.sign_operation(own), home.sign_operation(other));
    let keys = hold(&mut venue, "next");
    venue.operate(Operation::RotateKeys { keys }).unwrap();
    round_trip(&mut venue, &mut home);
    assert_eq!([venue.submit(own), home.submit(other)], [OUTDATED; 2]);
}

#[test]
fn a_repair_hands_the_other_links_over_to_its_keys() {
    let (mut venue, mut home) = pair();
    let keys = repair(&mut venue, OTHER, 1);
    round_trip(&mut venue, &mut home);
    assert_eq!(home.link(VENUE).inbox().keys(), &keys);
    assert!(bound(&venue).fresh);
}

#[test]
fn a_repair_hands_over_a_link_whose_keys_it_does_not_retire() {
    let (mut venue, home) = pair();
    venue.operate(Operation::SuspendLink { peer: OTHER }).unwrap();
    repair(&mut venue, home.id(), 1);
    let keys = repair(&mut venue, OTHER, 2);
    assert_eq!(venue.link(home.id()).outbox().keys(), &keys);
}

#[test]
fn a_replacement_proves_itself_across_a_change_of_operators_and_cannot_be_altered() {
    let (mut venue, _) = pair();
    let founding = *venue.ledger.gate();
    let mut operators = founding.operators;
    operators.0.swap(1, 3);
    venue.operate(Operation::SetOperators { operators }).unwrap();
    let [identity, forged] = ["new", "forged"].map(|it| SecretKey::from_phrase(it).public());
    let with = ReplicaInfo { identity, generation: 1, ..venue.ledger.replicas()[2].clone() };
    venue.operate(Operation::ReplaceReplica { replica: ReplicaId(2), with: with.clone() }).unwrap();
    restart(&mut venue);
    let mandates = venue.ledger.mandates();
    assert_eq!(mandates.holders(founding), [(ReplicaId(2), with)]);

    let strangers = tidewater_ledger::Gate { operators: key_set("other", VENUE), ..founding };
    assert_eq!(mandates.holders(strangers), []);
    let mut bytes = wire::encode(mandates);
    let at = bytes.windows(32).position(|it| it == identity.0).unwrap();
    bytes[at..at + 32].copy_from_slice(&forged.0);
    let altered: tidewater_ledger::Mandates = wire::decode(&bytes).unwrap();
    assert_eq!(altered.holders(founding), []);
}

#[test]
fn an_identity_that_was_replaced_is_not_seated_again() {
    let (mut venue, _) = pair();
    let founder = venue.ledger.replicas()[2].clone();
    let mut replace = |seat, identity, generation| {
        let with = ReplicaInfo { identity, generation, ..founder.clone() };
        venue.operate(Operation::ReplaceReplica { replica: ReplicaId(seat), with })
    };
    // A replica may move and keep its identity.
    replace(2, founder.identity, 1).unwrap();
    replace(2, SecretKey::from_phrase("new").public(), 2).unwrap();
    for seat in [2, 3] {
        let refusal = replace(seat, founder.identity, 3).unwrap_err();
        assert!(refusal.to_string().contains("was replaced"), "{refusal}");
    }
}

#[test]
fn two_open_links_are_repaired_with_the_same_cards() {
    for hears_handover in [false, true] {
        let (mut venue, mut home) = pair();
        let [own, other] =
            [venue.plan_repair(HOME, 100, Usd::ZERO), home.plan_repair(VENUE, 100, Usd::ZERO)];
        let keys = repair(&mut venue, OTHER, 100);
        if hears_handover {
            round_trip(&mut venue, &mut home);
            assert_eq!(home.link(VENUE).inbox().keys(), &keys);
        }
        venue.operate(own).unwrap();
        round_trip(&mut venue, &mut home);
        home.operate(other).unwrap();
        round_trip(&mut venue, &mut home);
        assert_eq!(
            (home.link(VENUE).inbox().keys(), home.link(VENUE).inbox().epoch()),
            (&keys, 100)
        );
        assert!(!is_frozen(&venue, HOME) && !is_frozen(&home, VENUE));
    }
}

#[test]
fn a_link_keeps_no_keys_in_a_repair_that_it_was_suspended_or_rotated_with() {
    let refusal = |venue: &mut Solo<Puppet>| {
        let (own_keys, peer_keys) = (*venue.link(HOME).outbox().keys(), key_set("fresh", HOME));
        let repair =
            Box::new(Repair { peer: HOME, epoch: 200, own_keys, peer_keys, cash_max: Usd::ZERO });
        venue.operate(Operation::RepairLink { repair }).unwrap_err().to_string()
    };
    let (mut venue, _) = pair();
    repair(&mut venue, OTHER, 100);
    let mut suspended = venue.clone();
    suspended.operate(Operation::SuspendLink { peer: HOME }).unwrap();
    let keys = hold(&mut venue, "next");
    venue.operate(Operation::RotateKeys { keys }).unwrap();
    for venue in [&mut suspended, &mut venue] {
        assert!(refusal(venue).contains("new keys"));
    }
}

/// Version 2 does not store them, so no replay of its blocks alone could show this.
#[test]
fn version_2_notes_no_changes_that_a_restart_before_the_upgrade_would_lose() {
    let [mut venue, mut home] =
        [VENUE, HOME].map(|id| Solo::<Puppet>::found(&fixtures::deployment(1), id));
    (venue.version, home.version) = (Version::V2, Version::V2);
    let keys = hold(&mut home, "second");
    home.operate(Operation::RotateKeys { keys }).unwrap();
    round_trip(&mut venue, &mut home);
    assert_eq!(venue.link(HOME).inbox().keys(), &keys);
    venue.operate(Operation::SuspendLink { peer: HOME }).unwrap();

    let mut restarted = venue.clone();
    restart(&mut restarted);
    let [one, other] = [venue, restarted].map(|mut replica| {
        replica.version = Version::V3;
        replica.commit(vec![], vec![]);
        fixtures::saved(&replica.ledger)
    });
    assert!(one == other, "the replicas differ");
}
