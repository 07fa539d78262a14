use ledger::testing::{Puppet, Solo, deployment};
use link::Excerpt;
use tidewater_history::ProofFile;
use wire::*;

use crate::fixture::ADA;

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
        let excerpt = Excerpt::cut(&proof, &Frontier::default(), position).unwrap();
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
fn equal_locks_have_receipts_with_different_positions() {
    let files = receipts(1, 0, &lock(1, 0));
    assert!(files.iter().all(|file| file.verify(&deployment(2), None).is_ok()));
    assert_eq!(files.map(|file| file.position()), [0, 1, 2]);
}
