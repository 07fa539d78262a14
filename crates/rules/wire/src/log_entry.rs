//! A block as the log holds it: its encoding, and then its commands' authenticators if it has any.
//!
//! Only the block goes into a record, because a MAC means nothing to anyone but its replica.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::*;

#[derive(Clone)]
pub struct LogEntry {
    pub bytes: Bytes,
    block_length: usize,
}

impl LogEntry {
    pub fn new<P: BorshSerialize>(block: &Block<P, &Signed>) -> Self {
        let mut bytes = encode(block);
        let block_length = bytes.len();
        if block.commands.iter().any(|signed| signed.authenticator.is_some()) {
            block.commands.iter().for_each(|signed| append(&signed.authenticator, &mut bytes));
        }
        Self { bytes: bytes.into(), block_length }
    }

    /// The entry that has these bytes, and its block with the authenticators in place.
    pub fn read(bytes: Bytes) -> Result<(Self, Block), Refusal> {
        let malformed = |error: std::io::Error| Refusal::Malformed { cause: error.to_string() };
        let mut rest = &bytes[..];
        let mut block = Block::deserialize(&mut rest).map_err(malformed)?;
        let block_length = bytes.len() - rest.len();
        if !rest.is_empty() {
            for signed in &mut block.commands {
                signed.authenticator = Option::deserialize(&mut rest).map_err(malformed)?;
            }
        }
        decode::<()>(rest)?;
        Ok((Self { bytes, block_length }, block))
    }

    /// The encoding of its block.
    pub fn block(&self) -> Bytes {
        self.bytes.slice(..self.block_length)
    }
}
