//! Lets separate checks share one batch. A batch's own cost is that of several signatures, and a block
//! would otherwise pay it for its commands, for its attestations and for each certificate.

use std::ops::Range;

use crate::{Key, Signature, all_verify};

/// Checks signatures. The default one does so at once.
#[derive(Default)]
pub struct Verifier {
    /// Only [`Verifier::together`] makes one that defers them.
    deferred: Option<Deferred>,
}

#[derive(Default)]
struct Deferred {
    messages: Vec<u8>,
    items: Vec<(Key, Range<usize>, Signature)>,
}

impl Verifier {
    /// What `work` returns with true verdicts, for the price of one batch if all are good.
    ///
    /// At first `work` is told that every signature is good. If one then is not, the result is dropped, and
    /// `work` runs again with each check made at once. So **it must pass on no verdict but in its result.**
    pub fn together<T>(mut work: impl FnMut(&mut Self) -> T) -> T {
        let mut verifier = Self { deferred: Some(Deferred::default()) };
        let hoped = work(&mut verifier);
        if verifier.deferred.is_some_and(|it| it.are_good()) {
            return hoped;
        }
        drop(hoped);
        work(&mut Self::default())
    }

    /// Whether every signature is good.
    pub fn all_verify<'a>(
        &mut self,
        items: impl IntoIterator<Item = (Key, &'a [u8], Signature)>,
    ) -> bool {
        let Some(deferred) = &mut self.deferred else { return all_verify(items) };
        for (key, message, signature) in items {
            let start = deferred.messages.len();
            deferred.messages.extend_from_slice(message);
            deferred.items.push((key, start..deferred.messages.len(), signature));
        }
        true
    }
}

impl Deferred {
    fn are_good(&self) -> bool {
        all_verify(self.items.iter().map(|(key, at, it)| (*key, &self.messages[at.clone()], *it)))
    }
}

#[test]
fn checks_that_share_a_batch_keep_their_own_verdicts() {
    let key = crate::SecretKey::from_phrase("signer");
    let messages: [&[u8]; 4] = [b"", b"a", b"bc", b"def"];
    for forged in 0..1 << messages.len() {
        let is_good = [0, 1, 2, 3].map(|at| forged >> at & 1 == 0);
        let mut runs = 0;
        let verdicts = Verifier::together(|verifier| {
            runs += 1;
            [0, 1, 2, 3].map(|at| {
                let signature = key.sign(if is_good[at] { messages[at] } else { b"other" });
                verifier.all_verify([(key.public(), messages[at], signature)])
            })
        });
        assert_eq!((verdicts, runs), (is_good, if forged == 0 { 1 } else { 2 }));
    }
}
