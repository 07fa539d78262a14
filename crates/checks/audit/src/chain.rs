//! One ledger's sequence of blocks: no gaps, one record for each number, and paced time.

use std::collections::VecDeque;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use crate::observation::Fingerprint;
use crate::report::{Findings, require};
use crate::{Check, Moment, Reading};

/// Blocks are remembered for at least this long, and so are this many.
const KEPT_FOR: Duration = Duration::from_secs(120);
const KEPT_BLOCKS_MIN: usize = 1 << 15;
/// Far more blocks than a log holds beyond those that have committed.
const UNCOMMITTED_BLOCKS_MAX: u64 = 4_096;

/// A restore or an override skips about a million terms, which elections never do.
pub fn is_restore_between(earlier_term: u64, later_term: u64) -> bool {
    later_term.saturating_sub(earlier_term) > 500_000
}

/// Whether a block surely came before `later`, even if a restore has given it a higher number.
/// Two restores from one backup give the same term, and a clock may have been ahead before one.
pub fn precedes(term: u64, stamp: Stamp, later: BlockInfo) -> bool {
    is_restore_between(term, later.term) || stamp < later.stamp
}

/// Whether a record is of the same history as block `last`, and not of one that a restore began
/// from an earlier block.
pub fn leads_on(last: BlockInfo, record: &Record) -> bool {
    let kept =
        |it: &Event| matches!(*it, Event::Restored { last_kept } if last_kept == last.number);
    let is_v1 = record.block.version == Version::V1;
    !is_restore_between(last.term, record.term)
        || last.number == 0
        || record.effects.previous == last.number
            && (is_v1 || record.effects.events.iter().any(kept))
}

pub fn info(record: &Record) -> BlockInfo {
    let Record { number, term, block: Block { stamp, height, .. }, .. } = *record;
    BlockInfo { number, term, stamp, height }
}

/// What is remembered of a block.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    pub info: BlockInfo,
    /// When it was first seen. This never falls from one block to the next. An audit that resumes
    /// may be on another clock, and takes what it had seen before as seen at that clock's origin.
    #[borsh(skip)]
    pub seen: Moment,
    /// The newest echo that this block's checkpoint may carry.
    pub echo: Option<Echo>,
    fingerprint: Fingerprint,
}

/// What is known of a block number.
pub enum Known<'a> {
    Block(&'a Summary),
    /// The ledger has passed this number without a block.
    Skipped,
    Forgotten,
    NotYet,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Chain {
    ledger: LedgerId,
    pace: Span,
    blocks: VecDeque<Summary>,
    forgotten_through: u64,
    /// The stamp of the block that last raised the height.
    raised: Option<Stamp>,
    /// After a gap nothing can be modelled, so later records are only counted.
    broken: bool,
    /// For each restore: the last block that it surely kept, and a block that came after it.
    restores: Vec<(BlockInfo, BlockInfo)>,
    /// The block of the exported state that it starts from, or zero.
    exported: u64,
}

impl Chain {
    pub fn new(ledger: LedgerId, pace: Span) -> Self {
        let blocks = VecDeque::new();
        Self {
            ledger,
            pace,
            blocks,
            forgotten_through: 0,
            raised: None,
            broken: false,
            restores: vec![],
            exported: 0,
        }
    }

    pub fn read_v1(bytes: &mut &[u8]) -> std::io::Result<Self> {
        let (ledger, pace, blocks, forgotten_through, raised, broken) =
            BorshDeserialize::deserialize(bytes)?;
        Ok(Self { blocks, forgotten_through, raised, broken, ..Self::new(ledger, pace) })
    }

    /// Starts again from the block of an exported state.
    pub fn restart(&mut self, at: BlockInfo) {
        let (seen, fingerprint) = (Moment::default(), Fingerprint::of(&at));
        *self = Self {
            blocks: [Summary { info: at, seen, echo: None, fingerprint }].into(),
            forgotten_through: at.number,
            restores: vec![(at, at)],
            exported: at.number,
            ..Self::new(self.ledger, self.pace)
        };
    }

    /// Whether a checkpoint is of a block that a restore lost, or that an exported state includes.
    pub fn is_out_of_sight(&self, checkpoint: &Checkpoint) -> bool {
        self.last_kept_before(checkpoint).is_some()
            || (1..=self.exported).contains(&checkpoint.block)
    }

    /// If a restore lost a checkpoint's block, the last block that it kept. A backup may end in
    /// blocks that a later term overwrote, so a lost block need not have a higher number.
    fn last_kept_before(&self, &Checkpoint { block, term, stamp, .. }: &Checkpoint) -> Option<u64> {
        let lost_it = |(kept, after): &&(BlockInfo, BlockInfo)| {
            precedes(term, stamp, *after) && (block > kept.number || term > kept.term)
        };
        self.restores.iter().filter(lost_it).map(|(kept, _)| kept.number).min()
    }

    /// The block that must be executed before a checkpoint can be judged. One from a later term than
    /// any block so far may yet turn out to be lost, and is waited for while there is `patience`.
    pub fn needed_for(&self, checkpoint: &Checkpoint, patience: bool) -> u64 {
        let is_early = self.newest().is_some_and(|newest| newest.term < checkpoint.term);
        let wait = if is_early && patience { UNCOMMITTED_BLOCKS_MAX } else { 0 };
        self.last_kept_before(checkpoint).unwrap_or(checkpoint.block.saturating_add(wait))
    }

    pub fn newest(&self) -> Option<BlockInfo> {
        self.blocks.back().map(|block| block.info)
    }

    pub fn ledger(&self) -> LedgerId {
        self.ledger
    }

    /// The number of the newest block received.
    pub fn head(&self) -> u64 {
        self.blocks.back().map_or(0, |block| block.info.number)
    }

    pub fn is_broken(&self) -> bool {
        self.broken
    }

    pub fn set_echo(&mut self, number: u64, echo: Option<Echo>) {
        let place = self.blocks.partition_point(|block| block.info.number < number);
        self.blocks[place].echo = echo;
    }

    pub fn find(&self, number: u64) -> Known<'_> {
        match self.blocks.binary_search_by_key(&number, |block| block.info.number) {
            _ if number <= self.exported => Known::Forgotten,
            Ok(place) => Known::Block(&self.blocks[place]),
            Err(_) if number > self.head() => Known::NotYet,
            Err(_) if number <= self.forgotten_through => Known::Forgotten,
            Err(_) => Known::Skipped,
        }
    }

    /// The newest block that is known to have committed before `moment`.
    pub fn final_before(&self, moment: Moment) -> Option<BlockInfo> {
        let count = self.blocks.partition_point(|block| block.seen < moment);
        Some(self.blocks[count.checked_sub(1)?].info).filter(|it| it.number > self.exported)
    }

    /// Checks that a read names a committed block, and that a linearizable one missed none.
    pub fn check_read(&self, reading: &Reading, out: &mut Findings) {
        let real = match self.find(reading.at.number) {
            Known::Block(summary) => summary.info == reading.at,
            Known::Forgotten => true,
            Known::Skipped | Known::NotYet => false,
        };
        require!(out, real, WrongView, "a read names {:?}, which was never committed", reading.at);
        if let Some(BlockInfo { number, .. }) = reading.asked.and_then(|at| self.final_before(at)) {
            let current = number <= reading.at.number;
            require!(out, current, StaleRead, "block {number} was final before this read was sent");
        }
    }

    /// Takes a record from any replica, and returns it if it is the next of the chain.
    pub fn receive(
        &mut self,
        number: u64,
        encoded: &[u8],
        decoded: Option<Box<Record>>,
        at: Moment,
        out: &mut Findings,
    ) -> Option<Record> {
        out.at(self.ledger, number);
        match self.find(number) {
            _ if self.is_undone_by(encoded) => {
                self.broken = true;
                out.report.partial.push(out.name(self.ledger));
            }
            Known::NotYet if !self.broken => return self.extend(encoded, decoded, at, out),
            _ if self.broken => out.count().unchecked += 1,
            Known::NotYet | Known::Forgotten => out.count().unchecked += 1,
            Known::Skipped => {
                out.violate(Check::ReplicasDisagree, "one replica has this block, another has none")
            }
            Known::Block(first) => {
                out.count().blocks_compared += 1;
                let same = first.fingerprint == Fingerprint::of_bytes(encoded)
                    || decode::<Record>(encoded)
                        .is_ok_and(|it| first.fingerprint == Fingerprint::of(&it));
                require!(out, same, ReplicasDisagree, "two replicas gave different records");
            }
        }
        None
    }

    /// Whether a record shows that a restore has undone blocks of this chain. The audit then needs
    /// an exported state to go on from.
    fn is_undone_by(&self, encoded: &[u8]) -> bool {
        let Some(last) = self.newest().filter(|_| !self.broken) else { return false };
        // A record starts with its number and term, so few need to be decoded here.
        let term = <(u64, u64)>::deserialize(&mut &*encoded).map_or(0, |(_, term)| term);
        is_restore_between(last.term, term)
            && decode::<Record>(encoded).is_ok_and(|record| !leads_on(last, &record))
    }

    fn extend(
        &mut self,
        encoded: &[u8],
        decoded: Option<Box<Record>>,
        at: Moment,
        out: &mut Findings,
    ) -> Option<Record> {
        let record = self.next_record(decoded.map_or_else(|| decode(encoded), |it| Ok(*it)), out);
        self.broken = record.is_none();
        let record = record?;
        let info = info(&record);
        // A replica that replayed a block of version 1 has its record in the current layout.
        let fingerprint = match record.block.version {
            Version::V1 => Fingerprint::of(&record),
            _ => Fingerprint::of_bytes(encoded),
        };
        let last = self.blocks.back().map(|last| (last.info, last.seen));
        if last.is_none() {
            self.forgotten_through = record.effects.previous;
        }
        // A backup may hold no block at all, and its restore then keeps only the founding.
        let founding = (record.effects.previous == 0).then(BlockInfo::default);
        let kept = last.map(|(last, _)| last).or(founding);
        if let Some(kept) = kept.filter(|kept| is_restore_between(kept.term, info.term)) {
            self.restores.push((kept, info));
            out.report.restores.push(out.place(self.ledger, kept.number));
        }
        let (last, last_seen) = last.unwrap_or((info, at));
        self.check_time(last, info, out);
        self.blocks.push_back(Summary { info, seen: at.max(last_seen), echo: None, fingerprint });
        Some(record)
    }

    fn next_record(&self, decoded: Result<Record, Refusal>, out: &mut Findings) -> Option<Record> {
        let record =
            decoded.inspect_err(|error| out.violate(Check::MalformedRecord, error)).ok()?;
        let (previous, head) = (record.effects.previous, self.head());
        let (commands, receipts) = (record.block.commands.len(), record.effects.receipts.len());
        let follows = previous == head || self.blocks.is_empty();
        let sound = require!(out, follows, Gap, "it follows block {previous}, not {head}")
            && require!(
                out,
                commands == receipts,
                MalformedRecord,
                "{commands} commands have {receipts} receipts"
            );
        sound.then_some(record)
    }

    fn check_time(&mut self, last: BlockInfo, next: BlockInfo, out: &mut Findings) {
        let fell = last.stamp.since(next.stamp);
        require!(out, fell == Span(0), ClockFell, "the stamp fell by {fell}");
        require!(out, next.term >= last.term, ClockFell, "the term fell to {}", next.term);
        if next.height == last.height {
            return;
        }
        let (from, to) = (last.height, next.height);
        require!(out, to == from.plus(1), HeightUnpaced, "the height went from {from} to {to}");
        if let Some(raised) = self.raised.replace(next.stamp) {
            let after = next.stamp.since(raised);
            require!(out, after >= self.pace, HeightUnpaced, "height {to} came only {after} later");
        }
    }

    /// Forgets old blocks, but none numbered `needed` or above.
    pub fn forget_before(&mut self, needed: u64) {
        while self.blocks.len() > KEPT_BLOCKS_MIN {
            let (oldest, newest) = (self.blocks[0], self.blocks[self.blocks.len() - 1]);
            if oldest.info.number >= needed || newest.seen.since(oldest.seen) < KEPT_FOR {
                return;
            }
            self.forgotten_through = oldest.info.number;
            self.blocks.pop_front();
        }
    }
}
