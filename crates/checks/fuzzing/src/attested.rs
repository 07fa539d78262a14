//! Blocks whose attested batches were made by a lying replica and by strangers.

use std::sync::LazyLock;

use fixtures::{attest, founder, key};
use wire::*;

use crate::pair::{LONG, Pair, signer, trade};

const LIAR: usize = 4;

/// The secrets that sign whatever an input asks: one replica's, and a stranger's.
static DISHONEST: LazyLock<[SecretKey; 2]> =
    LazyLock::new(|| [founder(LIAR).1, key("stranger", LedgerId::VENUE, 0)]);

static HOLDERS: LazyLock<Vec<Attester>> =
    LazyLock::new(|| Pair::trading().venue.ledger.attesters());

/// Whatever its batches say, each command gets the verdict of its own signature.
pub(crate) fn batches(bytes: &[u8]) {
    let Ok((_, mut block)) = LogEntry::read(bytes.to_vec().into()) else { return };
    block.attested.iter_mut().for_each(|batch| sign_again(batch, &block.commands));
    let verdicts = Sifted::new(block.commands.clone(), &block.attested).check_rest();
    assert_eq!(verdicts.len(), block.commands.len());
    for (verdict, signed) in verdicts.into_iter().zip(block.commands) {
        let is_accepted = verdict.and_then(|it| it.require_genuine(&HOLDERS)).is_ok();
        assert_eq!(is_accepted, Verified::check(signed).is_ok());
    }
}

fn sign_again(batch: &mut AttestedBatch, commands: &[Signed]) {
    let hash = |signed: &Signed| Verified::checked_before(signed.clone()).attested_hash();
    let members = Vec::from_iter(batch.members.iter().filter_map(|member| match *member {
        Member::Present(place) => commands.get(place as usize).map(hash),
        Member::Absent(hash) => Some(hash),
    }));
    for signed in &mut batch.signatures {
        if let Some(secret) = DISHONEST.iter().find(|it| it.public() == signed.0.identity) {
            *signed = signed.0.sign(secret, &members);
        }
    }
}

/// An honest batch, and a forged trade with each kind of second attester that the liar can find.
pub(crate) fn examples() -> Vec<Vec<u8>> {
    let mut venue = Pair::trading().venue;
    let good = Vec::from_iter((1..=4).map(|size| venue.sign(signer(LONG), trade(Side::Buy, size))));
    let mut forged = good.clone();
    forged[0].command.action = trade(Side::Sell, 1);
    let stranger = Attester { identity: DISHONEST[1].public(), ..founder(0).0 };
    let cases = [
        (&good, attest(&good, [founder(0), founder(1)])),
        (&forged, attest(&good, [founder(LIAR), founder(1)])),
        (&forged, attest(&forged, [founder(LIAR), founder(LIAR)])),
        (&forged, attest(&forged, [founder(LIAR), (stranger, DISHONEST[1].clone())])),
    ];
    Vec::from(cases.map(|(commands, batch)| {
        encode(&Block { attested: vec![batch], ..venue.block(vec![], commands.clone()) })
    }))
}
