//! Saving a ledger a little at a time, while blocks go on.
//!
//! A cut is the state after one block. It holds the ledger's shell, the rows written since the last
//! cut, and a rotating part of the other rows. So the last [`CUTS_KEPT`] cuts of a chain hold the
//! whole state, and nothing is ever merged. The thread that executes only encodes rows, and a
//! [`Recorder`] hashes and writes them elsewhere.
//!
//! Its bytes are its format, a header, the shell, the rows, from version 4 the [`State`] that is
//! certified, and the hash. From version 4 that is the hash of the `State`, whose roots cover the rest.

use std::io::ErrorKind::{InvalidData, UnexpectedEof, Unsupported};
use std::io::{self, BufRead, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use certified::{Draft, Forest, Source, State, Tree};
use parking_lot::Mutex;
use runner::Runner;
use table::{Batch, Changes, Contents, Digest, EncodedRows, Part, RowHashes, Unsaved};
use table::{hash_of, in_parallel, require};
use wire::{BlockInfo, Hash, Version};

use crate::backlog::empty_lanes;
use crate::{Certifiable, Ledger, Rules};

/// How many cuts in a row hold a whole state. More would make each smaller, and loading slower.
pub const CUTS_KEPT: usize = 16;
/// A cut's first two bytes, where a whole state has the version of its encoding.
const CUT_FORMAT: u16 = 3;
/// The frame's stored tables, which come before the rules'.
const FRAME_TABLES: u16 = 2;
/// How many rows one step copies, which takes about a tenth of a millisecond.
pub(crate) const STEP_ROWS: usize = 256;

pub struct Cut {
    /// Its place in its chain, unless it is unsaved. Cut 0 holds every row.
    pub number: Option<u64>,
    pub block: BlockInfo,
    /// Of the whole state. It is the same on every replica, whatever its chain.
    pub hash: Hash,
    /// From version 4.
    pub certifiable: Option<Certifiable>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    number: u64,
    contents: Contents,
    shell_bytes: u64,
}

/// What the thread that begins cuts must know of their chain. The default begins one.
#[derive(Clone, Copy, Default)]
pub struct Chain {
    next: u64,
    /// Whether its recorder has drafted the records of every row.
    has_records: bool,
}

/// A cut whose rows are being copied. It must be finished before the ledger's next cut begins.
pub struct Cutting {
    changes: Changes,
    start: Option<Start>,
}

struct Start {
    number: Option<u64>,
    block: BlockInfo,
    contents: Contents,
    sources: &'static [Source],
    read_shell: Box<dyn FnOnce() -> (Vec<u8>, Option<Certifiable>) + Send>,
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
        self.step_on(&Runner::default(), ledger)
    }

    /// The same, with a few for each of `runner`'s threads.
    pub fn step_on<R: Rules>(&mut self, runner: &Runner, ledger: &mut Ledger<R>) -> Piece {
        let rows = self.changes.step_on(runner, ledger.tables(), STEP_ROWS);
        Piece { start: self.start.take(), rows, is_last: self.is_finished() }
    }

    pub fn is_finished(&self) -> bool {
        self.changes.is_finished()
    }
}

/// Turns the pieces of one chain into cuts. The default begins a chain.
#[derive(Default)]
pub struct Recorder {
    chain: Chain,
    rows: RowHashes,
    unsaved: Unsaved,
    forest: Forest,
    running: Option<Running>,
    hash: Digest,
}

struct Running {
    number: Option<u64>,
    block: BlockInfo,
    shell_hash: Digest,
    sources: &'static [Source],
    certifiable: Option<Certifiable>,
}

impl Recorder {
    /// Its chain, as of the last cut.
    pub fn chain(&self) -> Chain {
        self.chain
    }

    /// The number that the chain's next cut must have.
    pub fn next_number(&self) -> u64 {
        self.chain.next
    }

    /// The state's hash at the last cut.
    pub fn hash(&self) -> Hash {
        Hash(self.hash)
    }

    /// Writes the next piece to `memory`, and returns the cut if that was its last.
    pub fn add(&mut self, piece: Piece, memory: &mut impl Write) -> Option<Cut> {
        self.write(piece, memory).expect("a live state's rows can be read, and written to memory")
    }

    fn write(&mut self, piece: Piece, out: &mut impl Write) -> io::Result<Option<Cut>> {
        if let Some(start) = piece.start {
            self.running = Some(self.start(start, out)?);
        }
        let &Running { number, sources, .. } = self.running.as_ref().expect("it has started");
        piece.rows.hash(&mut self.rows, |rows, differs| {
            let is_news = |place: usize| differs[place] || !self.chain.has_records;
            self.forest.add(draft(rows, sources, is_news)?);
            if number.is_some() {
                return out.write_all(rows.bytes());
            }
            Ok(())
        })?;
        self.running.take_if(|_| piece.is_last).map(|it| self.finish(it, out)).transpose()
    }

    fn start(&mut self, start: Start, out: &mut impl Write) -> io::Result<Running> {
        let Start { number, block, mut contents, sources, read_shell } = start;
        let (shell, certifiable) = read_shell();
        // The rows that a load has drafted must be applied before any newer copies.
        self.forest.update(sources.len());
        if let Some(number) = number {
            assert_eq!(number, self.chain.next, "a chain has no gaps");
            let unsaved = self.unsaved.add_to(&mut contents);
            (CUT_FORMAT, Header { number, contents, shell_bytes: shell.len() as u64 })
                .serialize(out)?;
            out.write_all(&shell)?;
            unsaved.iter().try_for_each(|row| out.write_all(row))?;
        }
        Ok(Running { number, block, shell_hash: hash_of(&shell), sources, certifiable })
    }

    fn finish(&mut self, running: Running, out: &mut impl Write) -> io::Result<Cut> {
        let Running { number, block, shell_hash, sources, mut certifiable } = running;
        self.hash = match &mut certifiable {
            None => self.rows.digest(shell_hash),
            Some(Certifiable { state, trees, .. }) => {
                *trees = self.forest.update(sources.len());
                state.roots = trees.iter().map(Tree::root).collect();
                state.rest = Hash(self.rows.root(shell_hash));
                state.hash().0
            }
        };
        if let Some(number) = number {
            certifiable.iter().try_for_each(|it| it.state.serialize(out))?;
            self.hash.serialize(out)?;
            self.chain = Chain { next: number + 1, has_records: certifiable.is_some() };
        }
        Ok(Cut { number, block, hash: self.hash(), certifiable })
    }
}

fn draft(
    rows: EncodedRows,
    sources: &[Source],
    is_news: impl Fn(usize) -> bool,
) -> io::Result<Draft> {
    let mut draft = Draft::default();
    for (_, (table, row, encoded)) in rows.iter().enumerate().filter(|it| is_news(it.0)) {
        let Some(table) = table.checked_sub(FRAME_TABLES) else { continue };
        draft.add(sources, table, row, encoded)?;
    }
    Ok(draft)
}

impl<R: Rules> Ledger<R> {
    /// Begins the next cut of `chain`, at the last block.
    pub fn begin_cut(&mut self, chain: &mut Chain) -> Cutting {
        let number = chain.next;
        let part = if self.lacks_records(*chain) { Part::WHOLE } else { part_of(number) };
        *chain = Chain { next: number + 1, has_records: self.is_certified() };
        self.begin(Some(number), part)
    }

    /// Begins a cut that is only hashed, so that a quiet ledger can be certified and write nothing.
    /// There is none before version 4, or until a cut has been saved under it.
    pub fn begin_unsaved_cut(&mut self, chain: Chain) -> Option<Cutting> {
        chain.has_records.then(|| self.begin(None, Part::NONE))
    }

    /// Whether it can be certified only once a cut has been saved that holds every row.
    pub fn lacks_records(&self, chain: Chain) -> bool {
        self.is_certified() && !chain.has_records
    }

    fn is_certified(&self) -> bool {
        self.version >= Version::V4
    }

    fn sources(&self) -> &'static [Source] {
        if self.is_certified() { self.rules.sources() } else { &[] }
    }

    fn begin(&mut self, number: Option<u64>, part: Part) -> Cutting {
        let part = match self.last.stamp.0 / 2_000_000 % 8 {
            _ if part.of == 1 && part.number == 0 => part,
            3 => Part { number: 0, of: 0 },
            4 | 5 => Part::NONE,
            _ => part,
        };
        self.backlog.follow(&self.links);
        let (changes, contents) = Changes::begin(self.tables(), part);
        let (ending, mut shell) = (self.shell_ending(), table::shell(self, Self::tables));
        shell.rules.drop_indexes();
        let read_shell = Box::new(move || {
            let certifiable = shell.is_certified().then(|| shell.describe());
            empty_lanes(&mut shell.links);
            ([wire::encode(&shell), ending].concat(), certifiable)
        });
        let (block, sources) = (self.last, self.sources());
        Cutting { changes, start: Some(Start { number, block, contents, sources, read_shell }) }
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
        let (mut cutting, mut bytes) = (self.begin_cut(&mut recorder.chain()), vec![]);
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
        let (sources, forest) = (ledger.sources(), Mutex::new(Forest::default()));
        let mut rows = table::load(ledger.tables(), saved.collect(), |rows| {
            draft(rows, sources, |_| true).map(|draft| forest.lock().add(draft))
        })?;
        let (newest, shell_hash) = (cuts.last_mut().expect("there is a newest"), hash_of(&shell));
        // The records follow from the rows, so their trees can wait for the next cut.
        let (found, has_records) = match ledger.is_certified() {
            true => {
                let stored = State::deserialize_reader(newest)?;
                let is_of_rows = stored.rest == Hash(rows.root(shell_hash));
                (is_of_rows.then(|| stored.hash().0), true)
            }
            false => (Some(rows.digest(shell_hash)), false),
        };
        let hash = Digest::try_from_reader(newest)?;
        require(found == Some(hash), "the cuts do not add up to their hash")?;
        require(ending == ledger.shell_ending(), "a table has another length than was hashed")?;
        ledger.backlog.refill(&mut ledger.links)?;
        ledger.reindex()?;
        let (chain, forest) = (Chain { next, has_records }, forest.into_inner());
        Ok((ledger, Recorder { chain, rows, forest, hash, ..Recorder::default() }))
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
