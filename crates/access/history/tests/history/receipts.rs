use fixtures::{Puppet, Solo, deployment};
use link::Excerpt;
use tidewater_history::ProofFile;
use wire::*;

use crate::fixture::{ADA, FERROW, any_proof, block, pages_of};
use crate::open;

fn lien(ledger: u16) -> LienId {
    LienId { ledger: LedgerId(ledger), serial: 7 }
}

fn lock(ledger: u16, asset: u16) -> Message {
    let (asset, added, expiry) = (AssetId(asset), Amount::whole(5), Height(9));
    Message::Locked { lien: lien(ledger), owner: ADA, asset, added, expiry }
}

fn seizure(ledger: u16) -> Message {
    Message::Seize { seizure: SeizureId(1), lien: lien(ledger), amount: Amount::whole(5) }
}

/// The receipts for `message`, which `source` sends three times to `destination`.
fn receipts(source: u16, destination: u16, message: &Message) -> [ProofFile; 3] {
    let [mut source, destination] =
        [source, destination].map(|id| Solo::<Puppet>::found(&deployment(2), LedgerId(id)));
    source.say(destination.id(), vec![message.clone(); 3]);
    let proof = source.proofs_for(&destination, message.lane()).remove(0);
    [0, 1, 2].map(|position| {
        let excerpt =
            Excerpt::cut(&proof, &Frontier::default(), proof.run.end() - 3 + position).unwrap();
        ProofFile::new(excerpt, vec![]).unwrap()
    })
}

#[test]
fn a_receipt_counts_only_from_the_ledger_that_may_send_its_message() {
    let funded = Message::PoolFunded { asset: AssetId(0), amount: Amount::whole(5) };
    for (source, destination, message, counts) in [
        (1, 0, lock(1, 0), true),
        (0, 2, seizure(2), true),
        (0, 2, lock(2, 1), false),
        (1, 0, lock(2, 1), false),
        (1, 0, lock(1, 1), false),
        (0, 1, lock(0, 9), false),
        (2, 0, seizure(2), false),
        (0, 1, seizure(2), false),
        (1, 0, funded, false),
    ] {
        let checked = receipts(source, destination, &message)[0].verify(&deployment(2), None);
        let expected = if counts { Ok(()) } else { Err("invalid") };
        assert_eq!(checked.map_err(|it| it.code()), expected, "{source} signs {message:?}");
    }
}

#[test]
fn the_receipts_of_several_liens_are_one_list() {
    let (_folder, mut writer) = open();
    let lien = |serial| LienId { ledger: FERROW, serial };
    // Lien 0 has several runs of receipts, and the others have one or two.
    let serial_of = |receipt: u64| if receipt.is_multiple_of(100) { receipt / 200 + 1 } else { 0 };
    let drop = |it| Message::Drop { lien: lien(serial_of(it)), amount: Amount::whole(it) };
    let (mut proof, (ledger, mut record)) = (any_proof(), block(1, vec![]));
    proof.run.messages = (1..=900).map(|it| Payload::of(&drop(it))).collect();
    record.block.proofs.push(proof);
    record.effects.deliveries.push(Delivery { proof: 0, before: Frontier::default() });
    writer.store(&[(ledger, record)]).unwrap();
    writer.save().unwrap();
    for (serials, limit) in [(vec![0, 2, 9], 70), (vec![1, 3, 5], 1), (vec![9], 5)] {
        let liens = serials.iter().copied().map(lien).collect();
        let pages = pages_of(limit, |paging| writer.history().receipts_of(&liens, paging));
        let expected = (1..=900).rev().filter(|it| serials.contains(&serial_of(*it)));
        let listed = pages.concat().into_iter().map(|it| it.message);
        assert_eq!(Vec::from_iter(listed), Vec::from_iter(expected.map(drop)));
    }
}

#[test]
fn equal_locks_have_receipts_with_different_positions() {
    let files = receipts(1, 0, &lock(1, 0));
    assert!(files.iter().all(|file| file.verify(&deployment(2), None).is_ok()));
    assert_eq!(files.each_ref().map(|it| it.position() - files[0].position()), [0, 1, 2]);
}

#[test]
fn a_lock_of_an_asset_that_was_listed_later_must_be_of_that_assets_ledger() {
    let mut deployment = deployment(2);
    deployment.later.assets.push(AssetName {
        id: AssetId(2),
        name: "GOLD".into(),
        ledger: LedgerId(2),
    });
    let counts = |home| receipts(home, 0, &lock(home, 2))[0].verify(&deployment, None).is_ok();
    assert_eq!([1, 2].map(counts), [false, true]);
}

/// A lock's receipt, with what its ledger has kept of a repair under `version`, and that repair's keys.
fn receipt_after_a_repair_under(version: Version) -> (ProofFile, KeySet) {
    let [mut home, mut venue] = [FERROW, LedgerId::VENUE].map(|id| {
        let mut solo = Solo::<Puppet>::found(&deployment(1), id);
        solo.version = version;
        solo
    });
    for (end, peer) in [(&mut home, LedgerId::VENUE), (&mut venue, FERROW)] {
        let repair = end.plan_repair(peer, 1, Usd::ZERO);
        end.operate(repair).unwrap();
    }
    home.say(venue.id(), vec![lock(1, 0)]);
    let proof = home.proofs_for(&venue, lock(1, 0).lane()).remove(0);
    let last = proof.run.messages.len() as u64 - 1;
    let excerpt = Excerpt::cut(&proof, &Frontier::default(), last).unwrap();
    let Ok(View::Mandates(operated)) = home.ledger.query(&Query::Mandates) else { panic!() };
    let file = ProofFile::new(excerpt, vec![]).unwrap().with_repair(operated);
    let Ok(View::Ledger(view)) = home.ledger.query(&Query::Ledger) else { panic!() };
    (file, view.links[0].own_keys)
}

#[test]
fn a_receipt_verifies_with_the_repair_that_its_ledger_has_kept() {
    let (file, _) = receipt_after_a_repair_under(Version::CURRENT);
    assert_eq!(file.verify(&deployment(1), None), Ok(()));
}

/// Version 2 kept a repair's signatures only in its records.
#[test]
fn a_receipt_whose_repair_nothing_has_kept_verifies_only_with_the_published_keys() {
    let ((file, published), deployment) =
        (receipt_after_a_repair_under(Version::V2), deployment(1));
    let founding = deployment.first_keys(FERROW, LedgerId::VENUE).unwrap();
    let verifies = |keys| file.verify(&deployment, keys).is_ok();
    assert_eq!(
        [None, Some((1, founding)), Some((1, published))].map(verifies),
        [false, false, true]
    );
}

#[test]
#[should_panic(expected = "the deployment file is not enough")]
fn a_receipt_from_after_a_repair_under_version_2_verifies_with_the_deployment_file() {
    let (file, _) = receipt_after_a_repair_under(Version::V2);
    assert!(file.verify(&deployment(1), None).is_ok(), "the deployment file is not enough");
}
