//! A block as the log holds it.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::*;

/// Logs of version 2 may have one of these for each command, after the block: a MAC for each
/// replica. They change no result, and are no part of the block's record.
type OldAuthenticator = Option<[u8; 40]>;

/// Begins a compressed entry, where a block has its marker or a stamp. The block's length follows as a
/// `u32`, and then the block in LZ4. Commands repeat their deployment and many zeros, so that saves a quarter.
const COMPRESSED: [u8; 8] = (u64::MAX - 1).to_le_bytes();
/// A shorter block fits in the page that its write takes in any case.
const COMPRESSED_BYTES_MIN: usize = 2 << 10;
/// LZ4 cannot shrink anything by more than this.
const RATIO_MAX: usize = 255;
/// No entry is longer, so a compressed one takes no more memory than any other could.
const BLOCK_BYTES_MAX: usize = 8 << 20;

#[derive(Clone)]
pub struct LogEntry {
    pub bytes: Bytes,
    block: Bytes,
}

impl LogEntry {
    /// From version 6 it is compressed, if that makes it shorter.
    pub fn new<P: BorshSerialize>(block: &Block<P, &Signed>) -> Self {
        let plain = Bytes::from(encode(block));
        let is_long = block.version >= Version::V6
            && (COMPRESSED_BYTES_MIN..=BLOCK_BYTES_MAX).contains(&plain.len());
        let packed = is_long.then(|| compressed(&plain)).filter(|it| it.len() < plain.len());
        Self { bytes: packed.map_or_else(|| plain.clone(), Bytes::from), block: plain }
    }

    /// About how long the block is in the entry that has these bytes.
    pub fn block_bytes(entry: &[u8]) -> usize {
        split_compressed(entry).map_or(entry.len(), |(length, _)| length)
    }

    /// The entry that has these bytes, and its block.
    pub fn read(bytes: Bytes) -> Result<(Self, Block), Refusal> {
        let plain = match split_compressed(&bytes) {
            Some((length, packed)) => lz4_flex::block::decompress(packed, length)
                .map_err(|it| malformed(std::io::Error::other(it)))?
                .into(),
            None => bytes.clone(),
        };
        let mut rest = &plain[..];
        let block = Block::deserialize(&mut rest).map_err(malformed)?;
        let block_length = plain.len() - rest.len();
        if !rest.is_empty() {
            for _ in &block.commands {
                OldAuthenticator::deserialize(&mut rest).map_err(malformed)?;
            }
        }
        decode::<()>(rest)?;
        Ok((Self { bytes, block: plain.slice(..block_length) }, block))
    }

    /// The encoding of its block.
    pub fn block(&self) -> Bytes {
        self.block.clone()
    }
}

fn compressed(block: &[u8]) -> Vec<u8> {
    [&COMPRESSED[..], &lz4_flex::block::compress_prepend_size(block)].concat()
}

/// The block's length and its compressed bytes, if they could hold that much.
fn split_compressed(entry: &[u8]) -> Option<(usize, &[u8])> {
    let split = lz4_flex::block::uncompressed_size(entry.strip_prefix(&COMPRESSED)?).ok();
    split.filter(|(length, packed)| *length <= (RATIO_MAX * packed.len()).min(BLOCK_BYTES_MAX))
}

#[cfg(test)]
fn lock(request: u8) -> Signed {
    let key = SecretKey::from_phrase("signer");
    let command = Command {
        deployment: DeploymentId([0; 16]),
        ledger: LedgerId(1),
        signer: key.public(),
        request: RequestId([request; 16]),
        deadline: Stamp(0),
        action: Action::Lock { asset: AssetId(0), amount: Amount(1), life: Span(1) },
    };
    command.sign(&key)
}

#[test]
fn a_long_entry_is_compressed_from_version_6_and_gives_its_block_back() {
    let commands = Vec::from_iter((0..40).map(lock));
    for (version, count, is_compressed) in
        [(Version::V5, 40, false), (Version::V6, 2, false), (Version::V6, 40, true)]
    {
        let block = Block { version, commands: commands[..count].to_vec(), ..Block::default() };
        let lent = Block::<Proof, _> {
            version,
            stamp: block.stamp,
            height: block.height,
            allowance: block.allowance,
            clock_offset: block.clock_offset,
            downtime: block.downtime,
            handovers: vec![],
            proofs: vec![],
            commands: block.commands.iter().collect(),
            attested: vec![],
        };
        let (bytes, plain) = (LogEntry::new(&lent).bytes, encode(&block));
        assert_eq!(bytes.starts_with(b"\xfe\xff\xff\xff\xff\xff\xff\xff"), is_compressed);
        assert!(if is_compressed { bytes.len() < plain.len() * 3 / 4 } else { bytes == plain });
        assert_eq!(LogEntry::block_bytes(&bytes), plain.len());
        let (entry, read) = LogEntry::read(bytes.clone()).unwrap();
        assert_eq!((entry.block(), read), (plain.into(), block));
        assert!((0..bytes.len()).step_by(7).all(|it| LogEntry::read(bytes.slice(..it)).is_err()));
    }
    assert!(LogEntry::read([&COMPRESSED[..], &[255; 100]].concat().into()).is_err());
}

#[test]
fn an_old_entry_gives_its_block_without_the_authenticators() {
    let commands = vec![lock(0); 2];
    let block = Block { version: Version::V2, commands, ..Block::default() };
    let stored = Bytes::from(encode(&(&block, [Some([7_u8; 40]), None])));

    let (entry, read) = LogEntry::read(stored.clone()).unwrap();
    assert_eq!(read, block);
    assert_eq!(entry.block(), encode(&block));
    assert!(LogEntry::read(stored.slice(..stored.len() - 1)).is_err());
    assert!(LogEntry::read([&stored[..], &[0]].concat().into()).is_err());
}
