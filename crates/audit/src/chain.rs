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
}

impl Chain {
    pub fn new(ledger: LedgerId, pace: Span) -> Self {
        let blocks = VecDeque::new();
        Self { ledger, pace, blocks, forgotten_through: 0, raised: None, broken: false }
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
            Ok(place) => Known::Block(&self.blocks[place]),
            Err(_) if number > self.head() => Known::NotYet,
            Err(_) if number <= self.forgotten_through => Known::Forgotten,
            Err(_) => Known::Skipped,
        }
    }

    /// The newest block that is known to have committed before `moment`.
    pub fn final_before(&self, moment: Moment) -> Option<BlockInfo> {
        let count = self.blocks.partition_point(|block| block.seen < moment);
        Some(self.blocks[count.checked_sub(1)?].info)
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
        at: Moment,
        out: &mut Findings,
    ) -> Option<Record> {
        let fingerprint = Fingerprint::of_bytes(encoded);
        out.at(self.ledger, number);
        match self.find(number) {
            Known::NotYet if !self.broken => return self.extend(encoded, fingerprint, at, out),
            Known::NotYet | Known::Forgotten => out.count().unchecked += 1,
            Known::Skipped => {
                out.violate(Check::ReplicasDisagree, "one replica has this block, another has none")
            }
            Known::Block(first) => {
                out.count().blocks_compared += 1;
                let same = first.fingerprint == fingerprint;
                require!(out, same, ReplicasDisagree, "two replicas gave different records");
            }
        }
        None
    }

    fn extend(
        &mut self,
        encoded: &[u8],
        fingerprint: Fingerprint,
        at: Moment,
        out: &mut Findings,
    ) -> Option<Record> {
        let record = self.next_record(encoded, out);
        self.broken = record.is_none();
        let record = record?;
        let (stamp, height) = (record.block.stamp, record.block.height);
        let info = BlockInfo { number: record.number, term: record.term, stamp, height };
        let last = self.blocks.back().map(|last| (last.info, last.seen));
        if last.is_none() {
            self.forgotten_through = record.effects.previous;
        }
        let (last, last_seen) = last.unwrap_or((info, at));
        self.check_time(last, info, out);
        self.blocks.push_back(Summary { info, seen: at.max(last_seen), echo: None, fingerprint });
        Some(record)
    }

    fn next_record(&self, encoded: &[u8], out: &mut Findings) -> Option<Record> {
        let record = decode::<Record>(encoded)
            .inspect_err(|error| out.violate(Check::MalformedRecord, error))
            .ok()?;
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
