//! Saving a ledger a little at a time, while blocks go on.
//!
//! A cut is the state after one block. It holds the ledger's shell, the rows written since the last
//! cut, and those whose last whole copy is growing old. So the last few cuts of a chain hold the whole
//! state, and nothing is ever merged. The thread that executes only encodes rows, and a [`Recorder`]
//! hashes and writes them elsewhere, from version 6 mostly as [`Differences`].
//!
//! Its bytes are its format, a header, the shell, the rows, from version 4 the [`State`] that is
//! certified, and the hash. From version 4 that is the hash of the `State`, whose roots cover the rest.

use std::io::ErrorKind::{InvalidData, UnexpectedEof, Unsupported};
use std::io::{self, BufRead, Read, Write};
use std::thread;

use borsh::{BorshDeserialize, BorshSerialize};
use certified::{Draft, Forest, Source, State, Tree};
use parking_lot::Mutex;
use runner::Runner;
use table::{Batch, Changes, Contents, Digest, EncodedRows, Part, Refresh, RowHashes, Unsaved};
use table::{Differences, Hashing, hash_of, in_parallel, require};
use wire::{BlockInfo, Change, Hash, Version};

use crate::backlog::empty_lanes;
use crate::{Certifiable, Ledger, Rules};

/// The most cuts in a row that hold a whole state. The venue's remembered results are forgotten within so
/// many seconds, and so are saved only once. More would make loading slower.
pub const CUTS_KEPT: usize = 32;
/// How many do before version 6. Release 0.4.0 may go on with such a chain, and counts on these turns.
const WHOLE_CUTS_KEPT: usize = 16;
/// A cut's first two bytes, where a whole state has the version of its encoding.
const WHOLE_ROWS_FORMAT: u16 = 3;
/// The same for a cut that may have differences. Its header ends by saying which rows may be.
const DIFFERENCES_FORMAT: u16 = 4;
/// The frame's stored tables, which come before the rules'. Their rows are short-lived.
const FRAME_TABLES: u16 = 2;
/// How many rows one step copies, which takes about a tenth of a millisecond.
pub(crate) const STEP_ROWS: usize = 256;

pub struct Cut {
    /// Its place in its chain, unless it is unsaved. Cut 0 holds every row.
    pub number: Option<u64>,
    /// How many of the cuts before it are needed to load it, if it is saved.
    pub needs: usize,
    pub block: BlockInfo,
    /// Of the whole state. It is the same on every replica, whatever its chain.
    pub hash: Hash,
    /// From version 4.
    pub certifiable: Option<Certifiable>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    #[borsh(skip)]
    has_differences: bool,
    number: u64,
    contents: Contents,
    shell_bytes: u64,
}

/// What the thread that begins cuts must know of their chain. The default begins one.
#[derive(Clone, Copy, Default)]
pub struct Chain {
    next: u64,
    /// How many of its last cuts hold the state.
    kept: usize,
    /// Whether its recorder has drafted the records of every row.
    has_records: bool,
    /// How its recorder has hashed them.
    hashing: Hashing,
}

/// A cut whose rows are being copied. It must be finished before the ledger's next cut begins.
pub struct Cutting {
    changes: Changes,
    start: Option<Start>,
}

struct Start {
    saved: Option<Saved>,
    block: BlockInfo,
    contents: Contents,
    hashing: Hashing,
    sources: &'static [Source],
    read_shell: Box<dyn FnOnce() -> (Vec<u8>, Option<Certifiable>) + Send>,
}

/// How a cut is saved.
#[derive(Clone, Copy)]
struct Saved {
    number: u64,
    needs: usize,
    has_differences: bool,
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
    differences: Differences,
    forest: Forest,
    /// How many trees the state had when it was loaded.
    loaded_trees: usize,
    running: Option<Running>,
    hash: Digest,
}

struct Running {
    saved: Option<Saved>,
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

    /// Builds the trees of a state that was just loaded, which its next cut would otherwise wait for.
    pub fn build_trees(&mut self) {
        self.forest.update(self.loaded_trees);
    }

    /// Writes the next piece to `memory`, and returns the cut if that was its last.
    pub fn add(&mut self, piece: Piece, memory: &mut impl Write) -> Option<Cut> {
        self.write(piece, memory).expect("a live state's rows can be read, and written to memory")
    }

    fn write(&mut self, piece: Piece, out: &mut impl Write) -> io::Result<Option<Cut>> {
        if let Some(start) = piece.start {
            self.running = Some(self.start(start, out)?);
        }
        let &Running { saved, sources, .. } = self.running.as_ref().expect("it has started");
        piece.rows.hash(&mut self.rows, |rows, differs| {
            let is_news = |place: usize| differs[place] || !self.chain.has_records;
            self.forest.add(draft(rows, sources, is_news)?);
            if saved.is_some() {
                return self.differences.write(rows, out);
            }
            self.unsaved.keep(rows);
            Ok(())
        })?;
        self.running.take_if(|_| piece.is_last).map(|it| self.finish(it, out)).transpose()
    }

    fn start(&mut self, start: Start, out: &mut impl Write) -> io::Result<Running> {
        let Start { saved, block, mut contents, hashing, sources, read_shell } = start;
        if hashing != self.rows.hashing() {
            self.rows = RowHashes::new(hashing);
        }
        let (shell, certifiable) = read_shell();
        // The rows that a load has drafted must be applied before any newer copies.
        self.forest.update(sources.len());
        if let Some(Saved { number, has_differences, .. }) = saved {
            assert_eq!(number, self.chain.next, "a chain has no gaps");
            let unsaved = self.unsaved.add_to(&mut contents);
            self.differences.begin(&contents);
            Header { has_differences, number, contents, shell_bytes: shell.len() as u64 }
                .write(out)?;
            out.write_all(&shell)?;
            unsaved.iter().try_for_each(|row| self.differences.write(row, out))?;
        }
        Ok(Running { saved, block, shell_hash: hash_of(&shell), sources, certifiable })
    }

    fn finish(&mut self, running: Running, out: &mut impl Write) -> io::Result<Cut> {
        let Running { saved, block, shell_hash, sources, mut certifiable } = running;
        self.hash = match &mut certifiable {
            None => self.rows.digest(shell_hash),
            Some(Certifiable { state, trees, .. }) => {
                *trees = self.forest.update(sources.len());
                state.roots = trees.iter().map(Tree::root).collect();
                state.rest = Hash(self.rows.root(shell_hash));
                state.hash().0
            }
        };
        if let Some(Saved { number, needs, .. }) = saved {
            certifiable.iter().try_for_each(|it| it.state.serialize(out))?;
            self.hash.serialize(out)?;
            let (has_records, hashing) = (certifiable.is_some(), self.rows.hashing());
            self.chain = Chain { next: number + 1, kept: needs + 1, has_records, hashing };
        }
        let (number, needs) = (saved.map(|it| it.number), saved.map_or(0, |it| it.needs));
        Ok(Cut { number, needs, block, hash: self.hash(), certifiable })
    }
}

fn draft(
    rows: EncodedRows,
    sources: &[Source],
    is_news: impl Fn(usize) -> bool,
) -> io::Result<Draft> {
    let mut draft = Draft::for_bytes(rows.bytes().len());
    for (_, (table, row, encoded)) in rows.iter().enumerate().filter(|it| is_news(it.0)) {
        let Some(table) = table.checked_sub(FRAME_TABLES) else { continue };
        draft.add(sources, table, row, encoded)?;
    }
    Ok(draft)
}

impl<R: Rules> Ledger<R> {
    /// Begins the next cut of `chain`, at the last block.
    pub fn begin_cut(&mut self, chain: &mut Chain) -> Cutting {
        self.begin_cut_within(chain, CUTS_KEPT)
    }

    /// The same, but from version 6 no more than the last `cuts` hold the state. A chain whose cuts are far
    /// apart needs fewer, or most of its rows would be dead.
    pub fn begin_cut_within(&mut self, chain: &mut Chain, cuts: usize) -> Cutting {
        assert!((2..=CUTS_KEPT).contains(&cuts));
        let (number, hashing, has_records) = (chain.next, self.hashing(), self.is_certified());
        let refresh = match self.version >= Version::V6 {
            _ if number == 0 || has_records && !chain.has_records => Refresh::All(Part::WHOLE),
            // Every row is hashed again. Unlike `All`, this lets the chain stay as short as it is.
            _ if hashing != chain.hashing => Refresh::Due { turn: Part::WHOLE, short_lived: 0 },
            true => Refresh::Due { turn: part_of(number, cuts), short_lived: FRAME_TABLES },
            false => Refresh::All(part_of(number, WHOLE_CUTS_KEPT)),
        };
        let has_differences = matches!(refresh, Refresh::Due { .. });
        let needs = chain.kept.min(if has_differences { cuts } else { WHOLE_CUTS_KEPT } - 1);
        *chain = Chain { next: number + 1, kept: needs + 1, has_records, hashing };
        self.begin(Some(Saved { number, needs, has_differences }), refresh)
    }

    /// Begins a cut that is only hashed, so that a quiet ledger can be certified and write nothing.
    /// There is none before version 4, or while it [needs a whole cut](Self::needs_whole_cut).
    pub fn begin_unsaved_cut(&mut self, chain: Chain) -> Option<Cutting> {
        let can_begin = self.is_certified() && !self.needs_whole_cut(chain);
        can_begin.then(|| self.begin(None, Refresh::Unsaved))
    }

    /// Whether it can be certified only once a cut has been saved that holds every row.
    pub fn needs_whole_cut(&self, chain: Chain) -> bool {
        self.is_certified() && !(chain.has_records && chain.hashing == self.hashing())
    }

    fn hashing(&self) -> Hashing {
        match self.version.has(Change::RowsHashedSideBySide) {
            true => Hashing::Blake3,
            false => Hashing::Sha256,
        }
    }

    fn is_certified(&self) -> bool {
        self.version >= Version::V4
    }

    fn sources(&self) -> &'static [Source] {
        if self.is_certified() { self.rules.sources() } else { &[] }
    }

    fn begin(&mut self, saved: Option<Saved>, refresh: Refresh) -> Cutting {
        self.backlog.follow(&self.links);
        let (changes, contents) = Changes::begin(self.tables(), refresh);
        let (ending, mut shell) = (self.shell_ending(), table::shell(self, Self::tables));
        shell.rules.drop_indexes();
        let read_shell = Box::new(move || {
            let certifiable = shell.is_certified().then(|| shell.describe());
            empty_lanes(&mut shell.links);
            ([wire::encode(&shell), ending].concat(), certifiable)
        });
        let (block, hashing, sources) = (self.last, self.hashing(), self.sources());
        let start = Some(Start { saved, block, contents, hashing, sources, read_shell });
        Cutting { changes, start }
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
        let formats = [WHOLE_ROWS_FORMAT, DIFFERENCES_FORMAT].map(u16::to_le_bytes);
        if let [whole] = &mut parts[..]
            && whole.fill_buf()?.first_chunk().is_none_or(|it| !formats.contains(it))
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
        let kept_min = if header.has_differences { 1 } else { next.min(WHOLE_CUTS_KEPT as u64) };
        headers.push(header);
        let is_chain =
            headers.is_sorted_by(|old, new| new.number.checked_sub(1) == Some(old.number));
        require(is_chain, "the cuts are not consecutive")?;
        require(cuts.len() as u64 >= kept_min, "an earlier cut is missing")?;

        let mut ending = &shell[..];
        let mut ledger = Self::deserialize(&mut ending)?;
        let saved = headers.iter().map(|it| &it.contents).zip(&mut cuts);
        let (sources, forest) = (ledger.sources(), Mutex::new(Forest::default()));
        let hashing = ledger.hashing();
        let mut rows = table::load(ledger.tables(), hashing, saved.collect(), |rows| {
            draft(rows, sources, |_| true).map(|draft| forest.lock().add(draft))
        })?;
        headers.iter().for_each(|it| it.contents.recall(ledger.tables()));
        let (newest, shell_hash) = (cuts.last_mut().expect("there is a newest"), hash_of(&shell));
        let (has_records, has_lengths) = (ledger.is_certified(), ending == ledger.shell_ending());
        let (of_rows, indexed) = thread::scope(|scope| {
            let hashing = scope.spawn(|| match has_records {
                true => rows.root(shell_hash),
                false => rows.digest(shell_hash),
            });
            let indexed = require(has_lengths, "a table has another length than was hashed")
                .and_then(|()| ledger.backlog.refill(&mut ledger.links))
                .and_then(|()| ledger.reindex());
            (hashing.join().expect("hashing never panics"), indexed)
        });
        // The records follow from the rows, so their trees can wait for the next cut.
        let found = match has_records {
            true => {
                let stored = State::deserialize_reader(newest)?;
                (stored.rest == Hash(of_rows)).then(|| stored.hash().0)
            }
            false => Some(of_rows),
        };
        let hash = Digest::try_from_reader(newest)?;
        require(found == Some(hash), "the cuts do not add up to their hash")?;
        indexed?;
        let (chain, forest) =
            (Chain { next, kept: headers.len(), has_records, hashing }, forest.into_inner());
        let loaded_trees = sources.len();
        Ok((ledger, Recorder { chain, rows, forest, loaded_trees, hash, ..Recorder::default() }))
    }
}

impl Header {
    fn write(&self, out: &mut impl Write) -> io::Result<()> {
        if !self.has_differences {
            return (WHOLE_ROWS_FORMAT, self).serialize(out);
        }
        (DIFFERENCES_FORMAT, self).serialize(out)?;
        self.contents.write_differing(out)
    }

    fn read(cut: &mut impl Read) -> io::Result<Self> {
        match u16::deserialize_reader(cut)? {
            WHOLE_ROWS_FORMAT => Self::deserialize_reader(cut),
            DIFFERENCES_FORMAT => {
                let mut header = Self { has_differences: true, ..Self::deserialize_reader(cut)? };
                header.contents.read_differing(cut).map(|()| header)
            }
            _ => Err(io::Error::new(Unsupported, "a cut needs a newer Tidewater")),
        }
    }
}

/// Reads a cut as far as its rows.
fn read_start(cut: &mut impl Read, shell: &mut impl Write) -> io::Result<Header> {
    let header = Header::read(cut)?;
    let copied = io::copy(&mut cut.take(header.shell_bytes), shell)?;
    require(copied == header.shell_bytes, "a cut has no whole shell").map(|()| header)
}

/// The part whose turn the cut with this `number` is, if there are so many `parts`.
fn part_of(number: u64, parts: usize) -> Part {
    Part { number: number as usize % parts, of: parts }
}
