//! Decides when the leader cuts a block, and how much of each kind of work the block takes.
//!
//! The scarce thing is time on the thread of execution, and nothing overtakes a block once it is
//! cut. So blocks hold about a millisecond of work, and are cut no faster than they are executed.
//! Whatever does not fit waits at the leader, where the classes take turns by weight. Short blocks
//! cost throughput, so they grow for as long as traders' commands do not fit.
//!
//! [`Costs`] turns steps into time. That is only an estimate, and only for this replica, so the gaps
//! between blocks also widen in proportion to how long committed blocks wait for execution.
//!
//! There is no I/O here. Times are boot-time microseconds.

mod costs;
mod followers;
#[cfg(test)]
mod model;

use std::collections::VecDeque;

use consensus::Seat;
use ledger::Work;
use strum::VariantArray;

use costs::Costs;
use followers::Followers;
pub use followers::REPORT_EVERY;

use crate::limits::BLOCK_STEPS_MAX;

/// The work in a full block. A lock waits for about two blocks at the venue, so they should be short.
/// But each also costs every replica a sync and half a millisecond on other threads.
const BLOCK_TIME: f64 = 1_000.0;
/// Blocks also last as long as a commit, up to this. Longer ones would save little more.
const SLOW_COMMIT_BLOCK_TIME: f64 = 4.0 * BLOCK_TIME;
/// While traders' commands are left waiting, blocks grow by an eighth each, up to this. That is about
/// three thousand orders on a slow machine, beside which a block's own cost no longer matters.
const SATURATED_BLOCK_TIME: f64 = 24.0 * BLOCK_TIME;
const GROWTH: f64 = 1.125;
/// Such blocks are cut at this part of their estimated time. Execution then never idles on an
/// estimate that is too high, and the wait for it sets the pace.
const SATURATED_GAP: f64 = 0.7;
/// The gap between blocks while nothing is in a hurry. Half as many blocks cost half as much, and a
/// command waits half a millisecond more for its own.
const RELAXED_GAP: f64 = 2.0 * BLOCK_TIME;
/// Timers are a millisecond late on average. This much of a block's lateness is taken off the next gap.
const CATCH_UP_MAX: f64 = BLOCK_TIME / 2.0;
/// Followers that lag for a reason of their own, such as a replay, leave the ledger this part of its
/// speed. One in sixteen is still enough for prices, proofs and cancels.
const QUORUM_SLOWDOWN_MAX: f64 = 16.0;
/// A follower's blocks may wait for this many blocks' time, since it checks each one first.
const FOLLOWER_BLOCKS: f64 = 3.0;
/// The weight of the newest commit in their average time, as for TCP's round trips (RFC 6298).
const ROUND_TRIP_GAIN: f64 = 0.125;
/// Background work is given out this many steps at a turn.
const BACKGROUND_TURN: usize = 8;

/// A kind of work. Each has its own share of a block, and what one leaves goes to the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
pub enum Class {
    /// Reporters' and operators' commands.
    Prices,
    /// Proofs on links that are keeping up.
    Proofs,
    /// Proofs on the other links, which thus never delay those.
    Backlog,
    /// What nobody sent a command for, such as liquidation.
    Background,
    /// Traders' commands that [reduce risk](wire::Action::reduces_risk).
    Cancels,
    /// Traders' other commands.
    Orders,
}

const CLASSES: usize = Class::VARIANTS.len();

impl Class {
    /// Its share while every class has work. Margin depends on prices and proofs, which need little.
    /// Traders keep three quarters of the thread beside liquidation, and two thirds beside a backlog.
    fn weight(self) -> f64 {
        match self {
            Self::Prices | Self::Proofs => 4.0,
            Self::Backlog | Self::Cancels | Self::Orders => 3.0,
            Self::Background => 2.0,
        }
    }
}

/// What waits for a block.
#[derive(Clone, Copy, Default)]
pub struct Demand {
    /// A command, or a proof that cannot wait for the next height.
    pub any: bool,
    /// Something that a trader's margin is waiting for.
    pub hurried: bool,
}

pub struct Governor {
    costs: Costs,
    followers: Followers,
    /// Blocks that are cut and not executed, of which the first `committed` have committed.
    blocks: VecDeque<Cut>,
    committed: usize,
    /// How long commits have been taking.
    round_trip: f64,
    /// The time for which the thread has been free since the last cut, as of `free_at`.
    free: f64,
    free_at: u64,
    /// The work in the last block, and whether it left any waiting.
    last_work: f64,
    was_full: bool,
    /// Whether it left traders' commands waiting, and how long that has made blocks.
    is_saturated: bool,
    grown_time: f64,
    /// Start-time fair queueing (Goyal, Vin and Cheng, 1996): the work that each class has had,
    /// divided by its weight, and where the newest turn began on that scale.
    served: [f64; CLASSES],
    virtual_now: f64,
    /// Whether the last executed block left background work undone, and how much it did.
    has_background: bool,
    background_steps: usize,
}

struct Cut {
    work: f64,
    /// When it was cut, or once it has committed, when that was.
    since: u64,
}

impl Governor {
    pub fn new(now: u64) -> Self {
        Self {
            costs: Costs::default(),
            followers: Followers::new(now),
            blocks: VecDeque::new(),
            committed: 0,
            round_trip: 0.0,
            free: RELAXED_GAP,
            free_at: now,
            last_work: 0.0,
            was_full: false,
            is_saturated: false,
            grown_time: BLOCK_TIME,
            served: [0.0; CLASSES],
            virtual_now: 0.0,
            has_background: false,
            background_steps: 0,
        }
    }

    /// When the next block is due, if there is anything to cut one for. Ask again after any news.
    pub fn due(&mut self, demand: Demand, now: u64) -> Option<u64> {
        self.advance(now);
        let missing = (self.gap(demand) - self.free).max(0.0);
        (demand.any || self.has_background).then(|| now + (missing * self.slowdown(now)) as u64)
    }

    /// Fills a block, and returns its allowance for background work. `take` moves the next command
    /// or proof of a class into the block and returns its steps, unless the class has none.
    pub fn cut(
        &mut self,
        demand: Demand,
        now: u64,
        mut take: impl FnMut(Class) -> Option<usize>,
    ) -> u32 {
        self.advance(now);
        self.free = (self.free - self.gap(demand)).clamp(0.0, CATCH_UP_MAX);
        // Some background work never calls for a block. It competes for twice what it last used.
        let wanted = if self.has_background { usize::MAX } else { 2 * self.background_steps };
        let (mut work, mut room, mut allowance) = (self.costs.of_block(), BLOCK_STEPS_MAX, 0);
        let mut is_empty = [false; CLASSES];
        while work < self.block_time()
            && room > 0
            && let Some(class) = self.next_turn(is_empty)
        {
            let taken = match class {
                Class::Background => (allowance <= wanted).then_some(BACKGROUND_TURN.min(room)),
                _ => take(class),
            };
            let Some(steps) = taken else {
                is_empty[class as usize] = true;
                continue;
            };
            match class {
                Class::Background => allowance += steps,
                // The sender's next command may be of the other class.
                Class::Cancels => is_empty[Class::Orders as usize] = false,
                Class::Orders => is_empty[Class::Cancels as usize] = false,
                _ => {}
            }
            work += self.charge(class, steps);
            room = room.saturating_sub(steps);
        }
        (self.last_work, self.was_full) = (work, work >= self.block_time() || room == 0);
        self.is_saturated = !is_empty[Class::Cancels as usize] || !is_empty[Class::Orders as usize];
        let growth = if self.is_saturated { GROWTH } else { 1.0 / GROWTH };
        self.grown_time = (self.grown_time * growth).clamp(BLOCK_TIME, SATURATED_BLOCK_TIME);
        self.blocks.push_back(Cut { work, since: now });
        // A price in this block may make work that nobody knows of yet.
        let spare = (BLOCK_TIME - work).max(0.0) / self.costs.of_step(Class::Background);
        (allowance + room.min(spare as usize)) as u32
    }

    /// The oldest uncommitted block has committed.
    pub fn committed(&mut self, now: u64) {
        self.advance(now);
        let cut_at = std::mem::replace(&mut self.blocks[self.committed].since, now);
        self.round_trip += ((now - cut_at) as f64 - self.round_trip) * ROUND_TRIP_GAIN;
        self.followers.committed(now);
        self.committed += 1;
    }

    /// The oldest committed block has been executed here.
    pub fn executed(&mut self, work: &Work, took: u64, has_background: bool, now: u64) {
        self.advance(now);
        self.blocks.pop_front();
        self.committed -= 1;
        self.costs.learn(work, took);
        (self.has_background, self.background_steps) = (has_background, work.background as usize);
    }

    /// A follower says that its newest block `waited` this long between commit and execution.
    pub fn heard(&mut self, from: Seat, waited: u64, now: u64) {
        self.advance(now);
        self.followers.heard(from, waited, now);
    }

    /// The work in a full block. Slow commits mean that disks or processors are short, or that replicas
    /// are far apart. Longer blocks then cost less, and add little to the wait.
    fn block_time(&self) -> f64 {
        self.round_trip.min(SLOW_COMMIT_BLOCK_TIME).max(self.grown_time)
    }

    /// The free time that must pass between the last block and the next.
    fn gap(&self, demand: Demand) -> f64 {
        // A block that reached its bound on steps was full with less work.
        let full = self.last_work.max(if self.was_full { BLOCK_TIME } else { self.block_time() });
        match demand.hurried || self.was_full || self.has_background {
            _ if self.is_saturated => full * SATURATED_GAP,
            true => full,
            false => full.max(RELAXED_GAP),
        }
    }

    fn advance(&mut self, now: u64) {
        self.free += (now - self.free_at) as f64 / self.slowdown(now);
        self.free_at = now;
    }

    /// How many times wider the gaps must be, for execution to catch up here and at a quorum.
    ///
    /// They double at a wait as long as it takes a change of gap to show in that wait. A sharper
    /// response would oscillate.
    fn slowdown(&self, now: u64) -> f64 {
        let (block_time, round_trip) = (self.block_time(), self.round_trip);
        let oldest = self.blocks.front().filter(|_| self.committed > 0);
        let own = oldest.map_or(0.0, |it| (now - it.since) as f64 - it.work.max(block_time));
        let tolerated = FOLLOWER_BLOCKS * block_time;
        let quorum = self.followers.quorum_wait(round_trip as u64, now) as f64 - tolerated;
        let for_quorum = 1.0 + quorum / (REPORT_EVERY as f64 + round_trip + tolerated);
        for_quorum.clamp(1.0, QUORUM_SLOWDOWN_MAX).max(1.0 + own / (block_time + round_trip))
    }

    fn next_turn(&self, is_empty: [bool; CLASSES]) -> Option<Class> {
        let classes = Class::VARIANTS.iter().copied();
        let waiting = classes.filter(|class| !is_empty[*class as usize]);
        waiting.min_by(|a, b| self.start_of(*a).total_cmp(&self.start_of(*b)))
    }

    /// Where a class's next turn begins. One that was idle has saved nothing up.
    fn start_of(&self, class: Class) -> f64 {
        self.served[class as usize].max(self.virtual_now)
    }

    /// Counts a turn, and returns its work.
    fn charge(&mut self, class: Class, steps: usize) -> f64 {
        let work = steps as f64 * self.costs.of_step(class);
        self.virtual_now = self.start_of(class);
        self.served[class as usize] = self.virtual_now + work / class.weight();
        work
    }
}
