//! Receipts and reads under a replica's signature, which no gateway can change.
//!
//! A replica signs the very bytes that its client will parse, in the [`Encoding`] that the client asked
//! for. So checking an answer takes hashes and one signature, and no encoder. `docs/signing.md` has
//! the bytes, and `docs/answer-vectors.json` has examples.

mod abridged;
#[cfg(test)]
mod tests;

use bytes::Bytes;

pub use self::abridged::{AbridgedAnswer, LastAnswer};
use crate::derives::*;
use crate::hash_tree::{leaf_of, root_of};
use crate::stream::{Consistency, Response};
use crate::text::hex_bytes;
use crate::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Encoding {
    Borsh,
    Json,
}

hex_bytes! {
    /// Random bytes that are new for each read, so that no earlier answer can pass for its own.
    Nonce, 16, "32"
}

impl Nonce {
    /// What stands for it in a [`Question`].
    pub fn challenge(&self) -> Hash {
        leaf_of(&[], &self.0)
    }
}

/// A receipt, or the answer to a [`Question`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedAnswer {
    pub body: Bytes,
    /// From the receipt's leaf, or the question's challenge, to the root that was signed.
    pub path: Vec<Hash>,
    /// The replica's identity.
    pub replica: Key,
    pub signature: Signature,
}

/// A query whose answer a replica is to sign.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Question {
    /// An encoded [`Query`].
    pub query: Bytes,
    /// Of the query and of its answer.
    pub encoding: Encoding,
    pub consistency: Consistency,
    /// From the reader's nonce. A gateway whose callers share a read gives the root over theirs.
    pub challenge: Hash,
}

/// What shows a gateway's client which of a ledger's replicas are in service.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReplicaEvidence {
    /// Different replicas' answers to [`Question::of_replicas`].
    pub answers: Vec<SignedAnswer>,
    /// The operators' commands that have replaced a replica or the operators, oldest first.
    pub mandates: Vec<Signed>,
}

/// The ledger that an answer is from.
pub type Origin = (DeploymentId, LedgerId);

impl Question {
    pub fn new(
        query: &Query,
        encoding: Encoding,
        consistency: Consistency,
        challenge: Hash,
    ) -> Self {
        let query = match encoding {
            Encoding::Borsh => encode(query),
            Encoding::Json => json(query).into(),
        };
        Self { query: query.into(), encoding, consistency, challenge }
    }

    /// What each replica is asked, to learn which replicas are in service.
    pub fn of_replicas(encoding: Encoding, challenge: Hash) -> Self {
        Self::new(&Query::Ledger, encoding, Consistency::Committed, challenge)
    }

    /// Fails if the bytes are no query.
    pub fn parse(&self) -> Result<Query, Refusal> {
        match self.encoding {
            Encoding::Borsh => decode(&self.query),
            Encoding::Json => serde_json::from_slice(&self.query).map_err(|error| {
                // The parser quotes its input, which may be long.
                Refusal::Malformed { cause: error.to_string().chars().take(500).collect() }
            }),
        }
    }

    /// Signs what the state at block `at` gave for the query.
    pub fn answer(
        &self,
        origin: Origin,
        at: BlockInfo,
        answer: Result<View, Refusal>,
        key: &SecretKey,
    ) -> SignedAnswer {
        #[derive(Serialize)]
        struct ReadInJson {
            at: BlockInfo,
            #[serde(flatten)]
            view: Option<View>,
            #[serde(skip_serializing_if = "Option::is_none")]
            error: Option<Refusal>,
        }
        let body = match (self.encoding, answer) {
            (Encoding::Borsh, Ok(view)) => Response::View { at, view }.into_bytes(),
            (Encoding::Borsh, Err(refusal)) => Response::Refused(refusal).into_bytes(),
            (Encoding::Json, Ok(view)) => {
                json(&ReadInJson { at, view: Some(view), error: None }).into()
            }
            (Encoding::Json, Err(it)) => {
                json(&ReadInJson { at, view: None, error: Some(it) }).into()
            }
        };
        let signature = key.sign(&self.signing_bytes(origin, &[], &body));
        SignedAnswer { body: body.into(), path: vec![], replica: key.public(), signature }
    }

    /// Whether the replica that `answer` names has signed it for this very question. The caller must
    /// still know that replica to be the ledger's.
    pub fn is_answered_by(&self, origin: Origin, answer: &SignedAnswer) -> bool {
        let SignedAnswer { body, path, replica, signature } = answer;
        path.len() <= PATH_HASHES_MAX
            && replica.verifies(&self.signing_bytes(origin, path, body), signature)
    }

    fn signing_bytes(&self, origin: Origin, path: &[Hash], body: &[u8]) -> Vec<u8> {
        let hashes = [&self.query, body].map(|it| Hash::of(&[it]));
        let root = root_of(self.challenge, path);
        encode_tagged(
            b"tidewater/read/1\0",
            &(origin, root, self.consistency, self.encoding, hashes),
        )
    }
}

/// A receipt that is ready to be signed with the others of its block.
pub struct EncodedReceipt {
    body: Bytes,
    leaf: Hash,
}

impl EncodedReceipt {
    /// `digest` is the command's. JSON has messages for people, which `reword` may improve.
    pub fn new(
        digest: Hash,
        receipt: &Receipt,
        encoding: Encoding,
        reword: impl FnOnce(String) -> String,
    ) -> Self {
        let body = match encoding {
            Encoding::Borsh => encode(receipt),
            Encoding::Json => reword(json(receipt)).into(),
        };
        Self { leaf: receipt_leaf(digest, encoding, &body), body: body.into() }
    }

    /// Signs one root over all the `receipts`, of which there must be at least one.
    pub fn sign_all(
        receipts: Vec<Self>,
        origin: Origin,
        key: &SecretKey,
    ) -> impl Iterator<Item = SignedAnswer> + use<> {
        let tree = HashTree::new(receipts.iter().map(|it| it.leaf).collect());
        let (replica, signature) = (key.public(), key.sign(&results_bytes(origin, tree.root())));
        receipts.into_iter().enumerate().map(move |(place, Self { body, .. })| SignedAnswer {
            body,
            path: tree.path(place),
            replica,
            signature,
        })
    }
}

impl SignedAnswer {
    /// The root that must have been signed, if this is the receipt of the command with `digest`. A
    /// block's receipts all have the same one.
    pub fn results_root(&self, digest: Hash, encoding: Encoding) -> Option<Hash> {
        (self.path.len() <= PATH_HASHES_MAX)
            .then(|| root_of(receipt_leaf(digest, encoding, &self.body), &self.path))
    }

    /// Whether the replica that it names has signed that `root`.
    pub fn signs_results(&self, origin: Origin, root: Hash) -> bool {
        self.replica.verifies(&results_bytes(origin, root), &self.signature)
    }
}

fn receipt_leaf(digest: Hash, encoding: Encoding, body: &[u8]) -> Hash {
    let mut header = [encoding as u8; 33];
    header[1..].copy_from_slice(&digest.0);
    leaf_of(&header, body)
}

fn results_bytes(origin: Origin, root: Hash) -> Vec<u8> {
    encode_tagged(b"tidewater/results/1\0", &(origin, root))
}

fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("every field has a JSON form")
}
