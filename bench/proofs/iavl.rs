//! IBC's side: one membership proof for each packet commitment, in a perfectly balanced IAVL tree.
//!
//! This is the quickest form that `ics23` has: its compressed batches are slower to check.

use ics23::commitment_proof::Proof::Exist;
use ics23::*;
use prost::Message;
use prost::encoding::encode_varint;
use wire::{Hash, Payload};

use crate::Proofs;

pub struct Paths {
    root: Vec<u8>,
    /// What the receiver expects to be proven: each packet's key and commitment.
    entries: Vec<(Vec<u8>, Vec<u8>)>,
    encoded: Vec<Vec<u8>>,
}

impl Paths {
    pub fn prove(messages: &[Payload]) -> Self {
        let entry = |(sequence, message): (usize, &Payload)| {
            let key = format!("commitments/ports/transfer/channels/channel-0/sequences/{sequence}");
            (key.into_bytes(), Hash::of(&[&message.0]).0.to_vec())
        };
        let entries: Vec<_> = messages.iter().enumerate().map(entry).collect();
        let mut proofs: Vec<_> = entries.iter().cloned().map(leaf).collect();
        let (root, _) = join(&mut proofs);
        let encode = |proof| CommitmentProof { proof: Some(Exist(proof)) }.encode_to_vec();
        Self { root, entries, encoded: proofs.into_iter().map(encode).collect() }
    }
}

impl Proofs for Paths {
    fn encoded(&self) -> &[Vec<u8>] {
        &self.encoded
    }

    fn check(&self, encoded: &[Vec<u8>]) -> u64 {
        let spec = iavl_spec();
        let is_proven = |(bytes, (key, value)): &(&Vec<u8>, &(Vec<u8>, Vec<u8>))| {
            CommitmentProof::decode(bytes.as_slice()).is_ok_and(|proof| {
                verify_membership::<HostFunctionsManager>(&proof, &spec, &self.root, key, value)
            })
        };
        encoded.iter().zip(&self.entries).take_while(is_proven).count() as u64
    }
}

fn leaf((key, value): (Vec<u8>, Vec<u8>)) -> ExistenceProof {
    let leaf = iavl_spec().leaf_spec.map(|leaf| LeafOp { prefix: node_header(0, 1), ..leaf });
    ExistenceProof { key, value, leaf, path: vec![] }
}

/// Builds the tree over these leaves, adding each node to the paths below it. Gives its hash and height.
fn join(proofs: &mut [ExistenceProof]) -> (Vec<u8>, u64) {
    if let [only] = proofs {
        return (calculate_existence_root::<HostFunctionsManager>(only).expect("a leaf"), 0);
    }
    let size = proofs.len();
    let (left, right) = proofs.split_at_mut(size / 2);
    let ((left_hash, left_height), (right_hash, right_height)) = (join(left), join(right));
    let height = 1 + left_height.max(right_height);
    let (header, length) = (node_header(height, size as u64), [32]);
    let step = |prefix: &[&[u8]], suffix: &[&[u8]]| InnerOp {
        hash: HashOp::Sha256.into(),
        prefix: prefix.concat(),
        suffix: suffix.concat(),
    };
    let from_left = step(&[&header, &length], &[&length, &right_hash]);
    let from_right = step(&[&header, &length, &left_hash, &length], &[]);
    left.iter_mut().for_each(|proof| proof.path.push(from_left.clone()));
    right.iter_mut().for_each(|proof| proof.path.push(from_right.clone()));
    (Hash::of(&[&from_right.prefix, &right_hash]).0.to_vec(), height)
}

/// A node's height, size and version, as zigzag varints.
fn node_header(height: u64, size: u64) -> Vec<u8> {
    let mut header = vec![];
    [height, size, 1].iter().for_each(|field| encode_varint(field << 1, &mut header));
    header
}
