//! Signed receipts as they cross the binary stream.
//!
//! Neighbours in a block share the signature and the top of their paths. So each leaves out what the
//! receipt before it on the connection had, and carries two hashes on average, however large the block.

use bytes::Bytes;

use crate::derives::*;
use crate::*;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AbridgedAnswer {
    body: Bytes,
    /// The start of its path.
    path: Vec<Hash>,
    /// How many hashes from the end of the last answer's path complete it.
    shared: u8,
    /// The replica and its signature, unless they are the last answer's.
    signer: Option<(Key, Signature)>,
}

/// What each end of a connection remembers. It must see the answers in the order that they cross.
#[derive(Default)]
pub struct LastAnswer {
    path: Vec<Hash>,
    signer: Option<(Key, Signature)>,
}

impl LastAnswer {
    pub fn abridge(&mut self, answer: SignedAnswer) -> AbridgedAnswer {
        let SignedAnswer { body, mut path, replica, signature } = answer;
        let pairs = path.iter().rev().zip(self.path.iter().rev()).take(PATH_HASHES_MAX);
        let shared = pairs.take_while(|(own, last)| own == last).count();
        self.path.clone_from(&path);
        path.truncate(path.len() - shared);
        let signer = Some((replica, signature));
        let is_new = std::mem::replace(&mut self.signer, signer) != signer;
        AbridgedAnswer { body, path, shared: shared as u8, signer: signer.filter(|_| is_new) }
    }

    /// It is `None` if the answer refers to more than was sent before it, or its path is too long.
    pub fn complete(&mut self, answer: AbridgedAnswer) -> Option<SignedAnswer> {
        let AbridgedAnswer { body, mut path, shared, signer } = answer;
        path.extend(&self.path[self.path.len().checked_sub(shared.into())?..]);
        let (replica, signature) =
            signer.or(self.signer).filter(|_| path.len() <= PATH_HASHES_MAX)?;
        self.path.clone_from(&path);
        self.signer = Some((replica, signature));
        Some(SignedAnswer { body, path, replica, signature })
    }
}
