//! Saving a ledger a little at a time, while blocks go on.
//!
//! A cut is the state after one block. It holds the ledger's shell, the rows written since the last
//! cut, and a rotating part of the other rows. So the last [`CUTS_KEPT`] cuts of a chain hold the
//! whole state, and nothing is ever merged. The thread that executes only copies rows, and a
//! [`Recorder`] encodes and hashes them elsewhere.

use std::io;
use std::io::ErrorKind::{InvalidData, Unsupported};

use borsh::{BorshDeserialize, BorshSerialize};
use table::{Capture, Part, RowHashes, Rows, hash_of};
use wire::{BlockInfo, Hash};

use crate::{Ledger, Rules};

/// How many cuts in a row hold a whole state. More would make each smaller, and loading slower.
pub const CUTS_KEPT: usize = 8;
/// A cut's first two bytes, where a whole state has the version of its encoding.
const CUT_FORMAT: u16 = 3;
/// How many rows one step copies, which takes about a tenth of a millisecond.
pub(crate) const STEP_ROWS: usize = 256;

pub struct Cut {
    /// Its place in its chain. Cut 0 holds every row.
    pub number: u64,
    pub block: BlockInfo,
    /// Of the whole state. It is the same on every replica, whatever its chain.
    pub hash: Hash,
    /// A header, rows, and the hash.
    pub bytes: Vec<u8>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    format: u16,
    number: u64,
    lengths: Vec<u32>,
    shell: Vec<u8>,
}

/// A cut whose rows are being copied. It must be finished before the ledger's next cut begins.
pub struct Cutting {
    capture: Capture,
    start: Option<Start>,
}

struct Start {
    block: BlockInfo,
    encode: Box<dyn FnOnce() -> Header + Send>,
}

/// What one step of a cut copied.
pub struct Piece {
    start: Option<Start>,
    rows: Rows,
    is_last: bool,
}

impl Cutting {
    /// Copies a few more rows of the ledger that it was begun on.
    pub fn step<R: Rules>(&mut self, ledger: &mut Ledger<R>) -> Piece {
        let rows = self.capture.step(ledger.tables(), STEP_ROWS);
        Piece { start: self.start.take(), rows, is_last: self.is_finished() }
    }

    pub fn is_finished(&self) -> bool {
        self.capture.is_finished()
    }
}

/// Turns the pieces of one chain into cuts. The default begins a chain.
#[derive(Default)]
pub struct Recorder {
    next: u64,
    rows: RowHashes,
    shell_hash: u128,
    block: BlockInfo,
    bytes: Vec<u8>,
}

impl Recorder {
    /// The number that the chain's next cut must have.
    pub fn next_number(&self) -> u64 {
        self.next
    }

    /// The state's hash at the last cut. It means nothing between the pieces of one.
    pub fn hash(&self) -> Hash {
        let halves = [self.shell_hash, self.rows.sum()].map(u128::to_le_bytes);
        Hash(halves.as_flattened().try_into().expect("two halves make a hash"))
    }

    /// Takes the next piece, and returns the cut if that was its last.
    pub fn add(&mut self, piece: Piece) -> Option<Cut> {
        if let Some(Start { block, encode }) = piece.start {
            let header = encode();
            assert!(header.number == self.next && self.bytes.is_empty(), "a chain has no gaps");
            (self.block, self.shell_hash) = (block, hash_of(&header.shell));
            self.rows.begin(&header.lengths);
            header.serialize(&mut self.bytes).expect("writing to memory cannot fail");
        }
        self.rows.store(&piece.rows, part_of(self.next), &mut self.bytes);
        piece.is_last.then(|| {
            let (number, hash) = (self.next, self.hash());
            self.next += 1;
            self.bytes.extend(hash.0);
            Cut { number, block: self.block, hash, bytes: std::mem::take(&mut self.bytes) }
        })
    }
}

impl<R: Rules> Ledger<R> {
    /// Begins the cut with this `number` in its chain, at the last block.
    pub fn begin_cut(&mut self, number: u64) -> Cutting {
        let capture = Capture::changes(self.tables(), part_of(number));
        let (shell, lengths) = (table::shell(self, Self::tables), capture.lengths().to_vec());
        let encode =
            move || Header { format: CUT_FORMAT, number, lengths, shell: wire::encode(&shell) };
        Cutting { capture, start: Some(Start { block: self.last, encode: Box::new(encode) }) }
    }

    /// Makes the next cut of `recorder`'s chain in one go.
    pub fn cut(&mut self, recorder: &mut Recorder) -> Cut {
        let mut cutting = self.begin_cut(recorder.next);
        loop {
            if let Some(cut) = recorder.add(cutting.step(self)) {
                return cut;
            }
        }
    }

    /// Reads either one whole state or a chain of cuts, and returns what records the next cut.
    pub fn load_parts(parts: &[&[u8]]) -> io::Result<(Self, Recorder)> {
        match parts {
            &[mut whole] if !whole.starts_with(&CUT_FORMAT.to_le_bytes()) => {
                Ok((Self::load(&mut whole)?, Recorder::default()))
            }
            cuts => Self::load_cuts(cuts),
        }
    }

    /// Reads the last cuts of a chain, oldest first, and checks the state against the newest's hash.
    pub fn load_cuts(cuts: &[&[u8]]) -> io::Result<(Self, Recorder)> {
        let (mut newest, mut rows) = (None::<(Header, Hash)>, vec![]);
        for cut in cuts {
            let (mut rest, hash) = cut.split_last_chunk().ok_or(InvalidData)?;
            if !rest.starts_with(&CUT_FORMAT.to_le_bytes()) {
                return Err(io::Error::new(Unsupported, "a cut needs a newer Tidewater"));
            }
            let header = Header::deserialize(&mut rest)?;
            let follows =
                |(last, _): (Header, _)| header.number.checked_sub(1) == Some(last.number);
            require(newest.is_none_or(follows), "the cuts are not consecutive")?;
            newest = Some((header, Hash(*hash)));
            rows.push(rest);
        }
        let (header, hash) = newest.ok_or_else(|| io::Error::other("there are no cuts"))?;
        let next = header.number.saturating_add(1);
        require(cuts.len() as u64 >= next.min(CUTS_KEPT as u64), "an earlier cut is missing")?;

        let mut ledger = Self::try_from_slice(&header.shell)?;
        let rows = RowHashes::load(ledger.tables(), &header.lengths, &rows)?;
        let recorder =
            Recorder { next, rows, shell_hash: hash_of(&header.shell), ..Recorder::default() };
        require(recorder.hash() == hash, "the cuts do not add up to their hash")?;
        ledger.reindex()?;
        Ok((ledger, recorder))
    }
}

/// The rows that the cut with this `number` holds whether or not they have changed.
fn part_of(number: u64) -> Part {
    match number {
        0 => Part::WHOLE,
        _ => Part { number: number as usize % CUTS_KEPT, of: CUTS_KEPT },
    }
}

fn require(is_sound: bool, otherwise: &str) -> io::Result<()> {
    is_sound.then_some(()).ok_or_else(|| io::Error::new(InvalidData, otherwise))
}
