//! Whether a leader's stamp is right, by this replica's clock and, if that disagrees, by its peers'.
//!
//! A stamp is wrong only if three of the four other replicas find it wrong. None of those objects to a
//! stamp that it has stored, so they can elect a leader without it, and the ledger goes on.
//! Whatever fewer object to is taken, and the objectors set their clocks by their peers'. No clock is ever
//! set past a peer's in that way, so a leader cannot push them ahead in turns.
//!
//! There is no I/O here. Times are boot-time microseconds.

use borsh::BorshDeserialize;
use consensus::Seat;
use wire::{KEYS, Protocol, QUORUM, Span, Stamp};

/// A peer that has not answered for this long is down, and objects to nothing.
pub const PATIENCE: Span = Span::seconds(2);
/// What is known of a peer is renewed after the first of these, and forgotten after the second.
const NEWS_AGE_USUAL: Span = Span::millis(500);
const NEWS_AGE_MAX: Span = Span(PATIENCE.0 + 2 * NEWS_AGE_USUAL.0);
/// The clock follows the leader's by at most one part in this many, which is twice what two may differ by.
const SLEW_ONE_IN: u64 = 500;
/// It does so this often, so that rounding costs little.
const SLEW_GAP: Span = Span::millis(50);

/// How far a stamp may be from a clock. A liar can put the height twice this far past the venue's bound.
///
/// The least leaves room for the gap of `stale_after` with which the venue marks an outage.
pub fn tolerance(protocol: &Protocol) -> Span {
    Span((protocol.seizure_window.0 / 60).max(2 * protocol.stale_after.0)).max(PATIENCE)
}

/// What one replica takes the ledger's clock to read.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Opinion {
    clock: Stamp,
    /// Until it has agreed with a leader: what one would start from after an outage that nobody measured.
    guess: Option<Stamp>,
    /// The last stamp in its log, if that is too far ahead of its clock. It may be false and never
    /// commit, so the clock does not follow it.
    stored: Option<Stamp>,
}

impl Opinion {
    /// The previous release cannot read one with `stored`, and so takes its sender to object to nothing.
    pub fn to_bytes(self) -> Vec<u8> {
        let mut bytes = wire::encode(&(self.clock, self.guess));
        self.stored.iter().for_each(|it| wire::append(it, &mut bytes));
        bytes
    }

    pub fn from_bytes(mut bytes: &[u8]) -> Option<Self> {
        let (clock, guess) = BorshDeserialize::deserialize(&mut bytes).ok()?;
        Some(Self { clock, guess, stored: wire::decode(bytes).ok() })
    }
}

/// This machine's two clocks, read together, and the last stamp in its log.
#[derive(Clone, Copy)]
pub struct Now {
    pub boot: u64,
    pub wall: Stamp,
    pub stored: Stamp,
}

/// The stamp and the clock offset of the last block that was executed here.
pub type Executed = (Stamp, Span);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Right,
    Wrong,
    /// It depends on a peer that has yet to answer.
    Unsure,
}

/// A clock that read `stamp` at `at`.
#[derive(Clone, Copy)]
struct Line {
    stamp: Stamp,
    at: u64,
}

impl Line {
    fn read(self, now: u64) -> Stamp {
        self.stamp.after(Span(now.saturating_sub(self.at)))
    }
}

#[derive(Clone, Copy)]
enum News {
    Heard { opinion: Opinion, asked_at: u64 },
    Unanswered { since: u64 },
}

#[derive(Clone, Copy)]
enum Vote {
    Cast(Opinion),
    Awaited,
    Down,
}

pub struct Clocks {
    seat: Seat,
    tolerance: Span,
    /// The ledger's clock on the boot-time clock. The wall clock counts instead while it is ahead of this.
    line: Line,
    has_agreed: bool,
    /// By seat, with when it came.
    news: [Option<(News, u64)>; KEYS],
    /// When a stamp first seemed too far ahead. A peer's clock may have stepped since any earlier answer.
    doubted_at: Option<u64>,
}

impl Clocks {
    /// `earliest` is the least that the ledger's clock can read `now`, if that is known.
    pub fn new(seat: Seat, tolerance: Span, earliest: Option<Stamp>, now: u64) -> Self {
        let line = Line { stamp: earliest.unwrap_or_default(), at: now };
        Self { seat, tolerance, line, has_agreed: false, news: [None; KEYS], doubted_at: None }
    }

    fn clock(&self, now: Now) -> Stamp {
        self.line.read(now.boot).max(now.wall)
    }

    pub fn is_late(&self, stamp: Stamp, now: Now) -> bool {
        self.clock(now).since(stamp) > self.tolerance
    }

    /// Whether `stamp` is close to this replica's own clock, which then follows it a little.
    pub fn agrees_with(&mut self, stamp: Stamp, now: Now) -> bool {
        if self.clock(now).0.abs_diff(stamp.0) > self.tolerance.0 {
            return false;
        }
        let (own, elapsed) = (self.line.read(now.boot), now.boot.saturating_sub(self.line.at));
        if elapsed >= SLEW_GAP.0 || own < stamp.min(now.wall) {
            let slew = elapsed / SLEW_ONE_IN;
            let slewed = stamp.clamp(Stamp(own.0.saturating_sub(slew)), own.after(Span(slew)));
            self.set(slewed.max(stamp.min(now.wall)), now);
        }
        (self.has_agreed, self.doubted_at) = (true, None);
        true
    }

    /// Takes a stamp that is not checked. One that `is_present` is no old block's.
    pub fn adopt(&mut self, stamp: Stamp, is_present: bool, now: Now) {
        if is_present || stamp > self.clock(now) {
            self.set(stamp, now);
        }
    }

    fn set(&mut self, stamp: Stamp, now: Now) {
        self.line = Line { stamp, at: now.boot };
    }

    pub fn opinion(&mut self, (executed, offset): Executed, now: Now) -> Opinion {
        // A block that is committed cannot be refused. This one came from the disk or in a snapshot, or the
        // clock has been set back. Its stamp may be a tolerance past every peer's clock, which a liar could repeat.
        if executed.since(self.clock(now)) > self.tolerance {
            let slack = if self.has_agreed { self.tolerance.0 } else { 0 };
            self.set(Stamp(executed.0 - slack), now);
        }
        let guess = (!self.has_agreed).then(|| now.wall.after(offset).max(executed));
        let clock = self.clock(now);
        let stored = Some(now.stored).filter(|it| it.since(clock) > self.tolerance);
        Opinion { clock, guess, stored }
    }

    /// Notes what `seat` answered, if it did, to a question from `asked_at`.
    pub fn hear(&mut self, seat: Seat, answer: Option<Opinion>, asked_at: u64, now: u64) {
        let is_prompt = now - asked_at <= PATIENCE.0;
        let news = match (answer.filter(|_| is_prompt), self.news_of(seat, asked_at)) {
            (Some(opinion), _) => News::Heard { opinion, asked_at },
            (None, Some((unanswered @ News::Unanswered { .. }, _))) => unanswered,
            (None, _) => News::Unanswered { since: asked_at },
        };
        self.news[usize::from(seat)] = Some((news, now));
    }

    fn news_of(&self, seat: Seat, now: u64) -> Option<(News, Span)> {
        let (news, at) = self.news[usize::from(seat)]?;
        Some((news, Span(now.saturating_sub(at)))).filter(|(_, age)| *age <= NEWS_AGE_MAX)
    }

    /// Whether `seat` should be asked now, if a stamp is in question.
    pub fn should_ask(&self, seat: Seat, now: u64) -> bool {
        self.doubted_at.is_some() || self.news_of(seat, now).is_none_or(|it| it.1 >= NEWS_AGE_USUAL)
    }

    /// Those of the four replicas other than the `leader`, from answers to questions `since` then.
    fn votes(&self, leader: Seat, own: Opinion, since: u64, now: u64) -> Vec<Vote> {
        let vote = |seat| match self.news_of(seat, now) {
            _ if seat == self.seat => Vote::Cast(own),
            Some((News::Heard { opinion: Opinion { clock, guess, stored }, asked_at }, age))
                if asked_at >= since =>
            {
                Vote::Cast(Opinion {
                    clock: clock.after(age),
                    guess: guess.map(|it| it.after(age)),
                    stored,
                })
            }
            Some((News::Unanswered { since }, age)) if now - age.0 >= since + PATIENCE.0 => {
                Vote::Down
            }
            _ => Vote::Awaited,
        };
        (0..KEYS as Seat).filter(|it| *it != leader).map(vote).collect()
    }

    /// Whether `stamp` is not too far ahead to be stored.
    pub fn judge_lead(&mut self, leader: Seat, stamp: Stamp, last: Executed, now: Now) -> Verdict {
        let own = self.opinion(last, now);
        if stamp.since(own.clock) <= self.tolerance || stamp <= now.stored {
            return Verdict::Right;
        }
        let since = *self.doubted_at.get_or_insert(now.boot);
        let votes = self.votes(leader, own, since, now.boot);
        // Like a new leader, they guess only if no two have kept time. A liar can log any offset.
        let has_kept_time = |it: &&Vote| matches!(it, Vote::Cast(Opinion { guess: None, .. }));
        let may_guess = votes.iter().filter(has_kept_time).count() < 2;
        let mut clocks = Vec::from_iter(votes.iter().map(|vote| match *vote {
            Vote::Cast(Opinion { clock, guess, stored }) => {
                // The least that its clock read when it stored that stamp.
                let then = stored.map(|it| Stamp(it.0.saturating_sub(self.tolerance.0)));
                clock.max(guess.filter(|_| may_guess).max(then).unwrap_or_default())
            }
            Vote::Awaited => Stamp(0),
            Vote::Down => stamp,
        }));
        clocks.sort_unstable();
        let second_highest = clocks[clocks.len() - 2];
        if stamp.since(second_highest) > self.tolerance {
            return objection(
                &votes,
                clocks.iter().filter(|it| stamp.since(**it) > self.tolerance),
            );
        }
        self.set(stamp.min(second_highest), now);
        (self.has_agreed, self.doubted_at) = (true, None);
        Verdict::Right
    }

    /// Whether `stamp` is recent enough. If it `is_present`, and no old block's, this clock may be set back.
    pub fn judge_lag(&mut self, leader: Seat, stamp: Stamp, is_present: bool, now: Now) -> Verdict {
        if !self.is_late(stamp, now) {
            return Verdict::Right;
        }
        let votes = self.votes(
            leader,
            Opinion { clock: self.clock(now), ..Opinion::default() },
            0,
            now.boot,
        );
        let mut clocks = Vec::from_iter(votes.iter().map(|vote| match *vote {
            Vote::Cast(opinion) => opinion.clock,
            Vote::Awaited => Stamp(u64::MAX),
            Vote::Down => stamp,
        }));
        clocks.sort_unstable();
        let second_lowest = clocks[1];
        if second_lowest.since(stamp) > self.tolerance {
            return objection(&votes, clocks.iter().filter(|it| it.since(stamp) > self.tolerance));
        }
        if is_present {
            // It follows the leader from here on, even if its wall clock stays wrong.
            self.set(stamp.max(second_lowest), now);
            (self.has_agreed, self.doubted_at) = (true, None);
        }
        Verdict::Right
    }
}

/// The verdict on a stamp that no two have accepted. The clocks `against` it include those that are awaited.
fn objection<T>(votes: &[Vote], against: impl Iterator<Item = T>) -> Verdict {
    let awaited = votes.iter().filter(|it| matches!(it, Vote::Awaited)).count();
    if against.count() >= QUORUM + awaited { Verdict::Wrong } else { Verdict::Unsure }
}

#[cfg(test)]
mod tests;
