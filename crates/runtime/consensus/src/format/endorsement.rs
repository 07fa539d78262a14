//! A signature on a state's hash, as it is announced and as a snapshot carries it.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use host::tls::{self, PublicKey};

use super::{SnapshotLabel, encode};
use crate::{Config, Position, StateHash};

/// One replica's word that its state had some hash after some entry.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Endorsement {
    pub key: PublicKey,
    signature: [u8; 64],
}

impl Endorsement {
    pub fn sign(config: &Config, position: Position, hash: StateHash) -> Self {
        let signature = config.identity.sign(&statement(&config.group, position, hash));
        Self { key: config.identity.public_key(), signature }
    }

    pub fn is_for(&self, group: &str, position: Position, hash: StateHash) -> bool {
        tls::verify(&self.key, &statement(group, position, hash), &self.signature)
    }
}

fn statement(group: &str, position: Position, hash: StateHash) -> Vec<u8> {
    encode(&("tidewater snapshot", group, position, hash))
}

/// A snapshot's metadata is its label, followed by any number of endorsements.
pub(crate) fn read_meta(mut meta: &[u8]) -> io::Result<(SnapshotLabel, Vec<Endorsement>)> {
    let label = SnapshotLabel::deserialize(&mut meta)?;
    let rest =
        std::iter::from_fn(|| (!meta.is_empty()).then(|| Endorsement::deserialize(&mut meta)));
    Ok((label, rest.collect::<io::Result<_>>()?))
}
