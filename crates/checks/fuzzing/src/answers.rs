//! What a client or a feed server is told: signed answers, and blocks of events.

use std::sync::LazyLock;

use wire::stream::{BlockEvents, Consistency};
use wire::*;

use crate::ledgers::sign;
use crate::moves::venue_actions;
use crate::pair::{LONG, Pair, signer};

const ORIGIN: Origin = (DeploymentId([3; 16]), LedgerId::VENUE);

fn question() -> Question {
    Question::new(&Query::Ledger, Encoding::Borsh, Consistency::Committed, Hash([1; 32]))
}

fn honest_read() -> SignedAnswer {
    question().answer(ORIGIN, BlockInfo::default(), Err(Refusal::NotAllowed), signer(LONG))
}

/// The digests of one block's commands, each with its signed receipt.
static RECEIPTS: LazyLock<Vec<(Hash, SignedAnswer)>> = LazyLock::new(|| {
    let receipts = busy_block().1.receipts;
    let digests = Vec::from_iter((0..5).map(|it| Hash([it; 32])));
    let encode = |(digest, it)| EncodedReceipt::new(digest, it, Encoding::Borsh, |text| text);
    let encoded = digests.iter().copied().zip(&receipts).map(encode).collect();
    digests.into_iter().zip(EncodedReceipt::sign_all(encoded, ORIGIN, signer(LONG))).collect()
});

fn busy_block() -> (BlockInfo, Effects) {
    let mut venue = Pair::trading().venue;
    let commands = venue_actions().into_iter().map(|it| sign(&mut venue, LONG, it)).collect();
    let effects = venue.commit(vec![], commands);
    (venue.now, effects)
}

/// The input is all that a lying gateway sends on one connection. Only what the replica signed for
/// that very command or question passes.
pub(crate) fn answers(mut bytes: &[u8]) {
    let mut last = LastAnswer::default();
    while let Ok(abridged) = borsh::BorshDeserialize::deserialize(&mut bytes) {
        let Some(answer) = last.complete(abridged) else { continue };
        if answer.replica != signer(LONG).public() {
            continue;
        }
        assert!(!question().is_answered_by(ORIGIN, &answer) || answer.body == honest_read().body);
        for (digest, honest) in &*RECEIPTS {
            let root = answer.results_root(*digest, Encoding::Borsh);
            let passes = root.is_some_and(|root| answer.signs_results(ORIGIN, root));
            assert!(!passes || answer.body == honest.body);
        }
    }
}

pub(crate) fn answer_examples() -> Vec<Vec<u8>> {
    let sent = |answers: Vec<SignedAnswer>| {
        let mut last = LastAnswer::default();
        answers.into_iter().flat_map(|it| encode(&last.abridge(it))).collect()
    };
    vec![sent(vec![honest_read()]), sent(RECEIPTS.iter().map(|it| it.1.clone()).collect())]
}

/// A block's updates lie within its bytes, whatever its slices claim.
pub(crate) fn events(bytes: &[u8]) {
    let Ok(block) = decode::<BlockEvents>(bytes) else { return };
    for slice in 0..feeds::SLICES {
        let lengths = feeds::updates(&block, slice).map(|(_, events)| {
            drop(decode::<Vec<Event>>(events));
            events.len()
        });
        assert!(lengths.sum::<usize>() <= block.updates.len());
    }
}

pub(crate) fn event_examples() -> Vec<Vec<u8>> {
    let (at, effects) = busy_block();
    let block = |effects| encode(&feeds::Encoder::default().encode(at, Stamp(0), effects).group());
    vec![block(&effects), block(&Effects::default())]
}
