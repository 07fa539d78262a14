//! Saving a ledger a little at a time, while blocks go on.
//!
//! A cut is the state after one block. It holds the ledger's shell, the rows written since the last
//! cut, and a rotating part of the other rows. So the last [`CUTS_KEPT`] cuts of a chain hold the
//! whole state, and nothing is ever merged. The thread that executes only encodes rows, and a
//! [`Recorder`] hashes and writes them elsewhere.
//!
//! Its bytes are its format, a header, the shell, the rows and the state's hash.

use std::io::ErrorKind::{InvalidData, UnexpectedEof, Unsupported};
use std::io::{self, BufRead, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use table::{Batch, Changes, Contents, Digest, Part, RowHashes, hash_of, in_parallel, require};
use wire::{BlockInfo, Hash, Version};

use crate::backlog::empty_lanes;
use crate::{Ledger, Rules};

/// How many cuts in a row hold a whole state. More would make each smaller, and loading slower.
pub const CUTS_KEPT: usize = 16;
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
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    number: u64,
    contents: Contents,
    shell_bytes: u64,
}

/// A cut whose rows are being copied. It must be finished before the ledger's next cut begins.
pub struct Cutting {
    changes: Changes,
    start: Option<Start>,
}

struct Start {
    number: u64,
    block: BlockInfo,
    contents: Contents,
    encode_shell: Box<dyn FnOnce() -> Vec<u8> + Send>,
}

/// What one step of a cut copied.
pub struct Piece {
    start: Option<Start>,
    rows: Batch,
    is_last: bool,
}

impl Cutting {
    /// Copies a few more rows of the ledger that it was begun on.
    pub fn step<R: Rules>(&mut self, ledger: &mut Ledger<R>) -> Piece {
        let rows = self.changes.step(ledger.tables(), STEP_ROWS);
        Piece { start: self.start.take(), rows, is_last: self.is_finished() }
    }

    pub fn is_finished(&self) -> bool {
        self.changes.is_finished()
    }
}

/// Turns the pieces of one chain into cuts. The default begins a chain.
#[derive(Default)]
pub struct Recorder {
    next: u64,
    rows: RowHashes,
    shell_hash: Digest,
    block: BlockInfo,
    hash: Digest,
}

impl Recorder {
    /// The number that the chain's next cut must have.
    pub fn next_number(&self) -> u64 {
        self.next
    }

    /// The state's hash at the last cut.
    pub fn hash(&self) -> Hash {
        Hash(self.hash)
    }

    /// Writes the next piece to `memory`, and returns the cut if that was its last.
    pub fn add(&mut self, piece: Piece, memory: &mut impl Write) -> Option<Cut> {
        self.write(piece, memory).expect("writing to memory cannot fail")
    }

    fn write(&mut self, piece: Piece, out: &mut impl Write) -> io::Result<Option<Cut>> {
        if let Some(Start { number, block, contents, encode_shell }) = piece.start {
            assert_eq!(number, self.next, "a chain has no gaps");
            let shell = encode_shell();
            (self.block, self.shell_hash) = (block, hash_of(&shell));
            (CUT_FORMAT, Header { number, contents, shell_bytes: shell.len() as u64 })
                .serialize(out)?;
            out.write_all(&shell)?;
        }
        piece.rows.store(&mut self.rows, out)?;
        if !piece.is_last {
            return Ok(None);
        }
        self.hash = self.rows.digest(self.shell_hash);
        self.hash.serialize(out)?;
        self.next += 1;
        Ok(Some(Cut { number: self.next - 1, block: self.block, hash: self.hash() }))
    }
}

impl<R: Rules> Ledger<R> {
    /// Begins the cut with this `number` in its chain, at the last block.
    pub fn begin_cut(&mut self, number: u64) -> Cutting {
        self.backlog.follow(&self.links);
        let (changes, contents) = Changes::begin(self.tables(), part_of(number));
        let (ending, mut shell) = (self.shell_ending(), table::shell(self, Self::tables));
        let encode_shell = Box::new(move || {
            empty_lanes(&mut shell.links);
            [wire::encode(&shell), ending].concat()
        });
        Cutting { changes, start: Some(Start { number, block: self.last, contents, encode_shell }) }
    }

    /// What follows the shell in a cut, so that the hash covers it.
    fn shell_ending(&self) -> Vec<u8> {
        if self.version >= Version::V3 {
            wire::encode(&self.rules().counted_rows())
        } else {
            vec![]
        }
    }

    /// Makes the next cut of `recorder`'s chain in one go, and returns its bytes.
    pub fn cut(&mut self, recorder: &mut Recorder) -> Vec<u8> {
        let (mut cutting, mut bytes) = (self.begin_cut(recorder.next), vec![]);
        while recorder.add(cutting.step(self), &mut bytes).is_none() {}
        bytes
    }

    /// Reads either one whole state or the last cuts of a chain, oldest first, which are checked
    /// against the newest's hash. Also returns what records the next cut.
    pub fn load_parts(mut parts: Vec<impl BufRead + Send>) -> io::Result<(Self, Recorder)> {
        if let [whole] = &mut parts[..]
            && !whole.fill_buf()?.starts_with(&CUT_FORMAT.to_le_bytes())
        {
            return Ok((Self::load(whole)?, Recorder::default()));
        }
        Self::load_cuts(parts).map_err(|error| match error.kind() {
            UnexpectedEof => io::Error::new(InvalidData, error),
            _ => error,
        })
    }

    fn load_cuts(mut cuts: Vec<impl BufRead + Send>) -> io::Result<(Self, Recorder)> {
        let (newest, older) = cuts.split_last_mut().ok_or(InvalidData)?;
        let headers = in_parallel(older, |cut| read_start(cut, &mut io::sink()));
        let (mut headers, mut shell) =
            (headers.into_iter().collect::<io::Result<Vec<_>>>()?, vec![]);
        let header = read_start(newest, &mut shell)?;
        let next = header.number.saturating_add(1);
        headers.push(header);
        let is_chain =
            headers.is_sorted_by(|old, new| new.number.checked_sub(1) == Some(old.number));
        require(is_chain, "the cuts are not consecutive")?;
        require(cuts.len() as u64 >= next.min(CUTS_KEPT as u64), "an earlier cut is missing")?;

        let mut ending = &shell[..];
        let mut ledger = Self::deserialize(&mut ending)?;
        let saved = headers.iter().map(|it| &it.contents).zip(&mut cuts);
        let rows = table::load(ledger.tables(), saved.collect())?;
        let hash = Digest::try_from_reader(cuts.last_mut().expect("there is a newest"))?;
        require(rows.digest(hash_of(&shell)) == hash, "the cuts do not add up to their hash")?;
        require(ending == ledger.shell_ending(), "a table has another length than was hashed")?;
        ledger.backlog.refill(&mut ledger.links)?;
        ledger.reindex()?;
        Ok((ledger, Recorder { next, rows, hash, ..Recorder::default() }))
    }
}

/// Reads a cut as far as its rows.
fn read_start(cut: &mut impl Read, shell: &mut impl Write) -> io::Result<Header> {
    if u16::deserialize_reader(cut)? != CUT_FORMAT {
        return Err(io::Error::new(Unsupported, "a cut needs a newer Tidewater"));
    }
    let header = Header::deserialize_reader(cut)?;
    let copied = io::copy(&mut cut.take(header.shell_bytes), shell)?;
    require(copied == header.shell_bytes, "a cut has no whole shell").map(|()| header)
}

/// The rows that the cut with this `number` holds whether or not they have changed.
fn part_of(number: u64) -> Part {
    match number {
        0 => Part::WHOLE,
        _ => Part { number: number as usize % CUTS_KEPT, of: CUTS_KEPT },
    }
}
