//! When a replica that has no leader next stands for election.

use std::time::Duration;

use host::Random;
use tokio::time::Instant;

use crate::{SEATS, Seat};

/// The first seat waits for the others to notice the failure too. Each later one waits a turn more.
const FIRST_TURN: Duration = Duration::from_millis(5);
pub(super) const TURNS_PER_SILENCE: u32 = 6;
/// Failed rounds, and repeated faults, each double a wait up to this many times.
const DOUBLINGS_MAX: u32 = 3;
/// How long a replica that has stepped down for a fault lets the others lead.
const SIT_OUT: Duration = Duration::from_secs(15);
/// Meanwhile its turns come this many silences later, which is time for two rounds of the others.
const SIT_OUT_SILENCES: u32 = 4;
/// A fault is a repeat if it comes within this long of the last.
const FAULT_MEMORY: Duration = Duration::from_secs(300);

pub(super) struct Turns {
    seat: Seat,
    silence: Duration,
    random: Random,
    stand_at: Instant,
    /// Rounds since a leader was last heard.
    rounds: u32,
    /// Whether it has let another candidate go first, since it last stood or heard a leader.
    has_yielded: bool,
    sits_out_until: Instant,
    /// When it last stepped down for a fault, and the backoff since.
    last_fault: Option<(Instant, u32)>,
}

impl Turns {
    pub fn new(seat: Seat, silence: Duration, random: Random, now: Instant) -> Self {
        let (rounds, has_yielded, last_fault) = Default::default();
        let (stand_at, sits_out_until) = (now, now);
        Self { seat, silence, random, stand_at, rounds, has_yielded, sits_out_until, last_fault }
    }

    pub fn next(&self) -> Instant {
        self.sits_out_until.clamp(self.stand_at, self.stand_at + SIT_OUT_SILENCES * self.silence)
    }

    /// The seats after `leader` stand in turn once it has failed.
    pub fn follow(&mut self, leader: Seat, fails_at: Instant) {
        let ahead = (usize::from(self.seat) + SEATS - usize::from(leader) - 1) % SEATS;
        self.stand_at = fails_at + FIRST_TURN + self.silence / TURNS_PER_SILENCE * ahead as u32;
        (self.rounds, self.has_yielded) = (0, false);
    }

    /// Gives any leader time to be heard, counting from `since`. The first seat then stands first.
    pub fn restart(&mut self, since: Instant, now: Instant) {
        self.follow(SEATS as Seat - 1, now.max(since + self.silence));
    }

    /// Gives a round of voting time to finish, after the disks have `synced`. Later rounds get
    /// longer, for long round trips and for slower disks than its own.
    pub fn await_round(&mut self, synced: Instant) {
        let least = (self.silence.as_micros() as u64) << (self.rounds / 2).min(DOUBLINGS_MAX);
        self.stand_at = synced + Duration::from_micros(self.random.range(least..2 * least + 1));
        self.rounds += 1;
    }

    pub fn stand(&mut self, synced: Instant) {
        self.has_yielded = false;
        self.await_round(synced);
    }

    /// Lets another candidate go first. It does so only once between its own turns, since a
    /// candidate that reaches no majority asks for ever.
    pub fn yield_once(&mut self, synced: Instant) {
        if !std::mem::replace(&mut self.has_yielded, true) {
            self.await_round(synced);
        }
    }

    /// One, or a power of two after recent faults.
    pub fn backoff(&self, now: Instant) -> u32 {
        self.last_fault.filter(|(at, _)| now < *at + FAULT_MEMORY).map_or(1, |(_, it)| it)
    }

    pub fn sit_out(&mut self, now: Instant) {
        let backoff = self.backoff(now);
        self.sits_out_until = now + SIT_OUT * backoff;
        self.last_fault = Some((now, (2 * backoff).min(1 << DOUBLINGS_MAX)));
    }

    pub fn sits_out(&self, now: Instant) -> bool {
        now < self.sits_out_until
    }
}
