//! A block as the log holds it.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::*;

/// Logs of version 2 may have one of these for each command, after the block: a MAC for each
/// replica. They change no result, and are no part of the block's record.
type OldAuthenticator = Option<[u8; 40]>;

#[derive(Clone)]
pub struct LogEntry {
    pub bytes: Bytes,
    block_length: usize,
}

impl LogEntry {
    pub fn new<P: BorshSerialize>(block: &Block<P, &Signed>) -> Self {
        let bytes = Bytes::from(encode(block));
        Self { block_length: bytes.len(), bytes }
    }

    /// The entry that has these bytes, and its block.
    pub fn read(bytes: Bytes) -> Result<(Self, Block), Refusal> {
        let mut rest = &bytes[..];
        let block = Block::deserialize(&mut rest).map_err(malformed)?;
        let block_length = bytes.len() - rest.len();
        if !rest.is_empty() {
            for _ in &block.commands {
                OldAuthenticator::deserialize(&mut rest).map_err(malformed)?;
            }
        }
        decode::<()>(rest)?;
        Ok((Self { bytes, block_length }, block))
    }

    /// The stamp of the block in an entry with these bytes, read without the rest.
    pub fn stamp_of(mut bytes: &[u8]) -> Option<Stamp> {
        Version::read(crate::block::VERSION_MARKER, &mut bytes).ok().map(|(_, stamp)| Stamp(stamp))
    }

    /// The encoding of its block.
    pub fn block(&self) -> Bytes {
        self.bytes.slice(..self.block_length)
    }
}

#[test]
fn an_old_entry_gives_its_block_without_the_authenticators() {
    let key = SecretKey::from_phrase("signer");
    let command = Command {
        deployment: DeploymentId([0; 16]),
        ledger: LedgerId(1),
        signer: key.public(),
        request: RequestId([0; 16]),
        deadline: Stamp(0),
        action: Action::Lock { asset: AssetId(0), amount: Amount(1), life: Span(1) },
    };
    let commands = vec![command.sign(&key); 2];
    let block = Block { version: Version::V2, commands, ..Block::default() };
    let stored = Bytes::from(encode(&(&block, [Some([7_u8; 40]), None])));

    let (entry, read) = LogEntry::read(stored.clone()).unwrap();
    assert_eq!(read, block);
    assert_eq!(entry.block(), encode(&block));
    assert!(LogEntry::read(stored.slice(..stored.len() - 1)).is_err());
    assert!(LogEntry::read([&stored[..], &[0]].concat().into()).is_err());
}
