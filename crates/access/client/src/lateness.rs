//! Finds a follower whose feeds and queries run earlier than those of the one in use.
//!
//! Feeds on a follower that lags are never silent, so only a comparison shows it. Each follower is
//! asked for its mark. The time from that mark's stamp to its arrival is what a feed there would
//! take, plus an offset between two clocks that is the same for all. The leader is never asked.
//!
//! Those marks travel on idle connections, so they miss a backlog, such as a slow uplink causes. The
//! connection in use is therefore asked too. If its answer is overdue, it is as late as the newest
//! block that it has delivered.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use host::Random;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use wire::stream::{FeedMark, Request, Response};
use wire::{KEYS, Role, Span};

use crate::Connection;
use crate::driver::Activity;
use crate::finder::Finder;

/// A rival counts as earlier by this many microseconds or more.
const GAIN_MIN: i128 = 25_000;
/// It must be so in this many comparisons in a row, which are this far apart or more.
const COMPARISONS: u32 = 5;
const COMPARISON_GAP: Duration = Duration::from_millis(25);
/// A move holds a connection's feeds up for about this many microseconds each.
const MOVE_TIME_PER_FEED: i128 = 8;
/// It is reckoned no longer than this, or the lag would outgrow what a rival can replay.
const MOVE_TIME_MAX: i128 = 250_000;
/// A move also delays the feeds that are at its destination, whose owners might then leave in turn.
const PATIENCE: i128 = 4;
/// How long the follower in use has to answer.
pub(crate) const ANSWER_TIME_MAX: Duration = Duration::from_millis(100);

/// A new connection's backlog may be only its snapshots or its replay, and is ignored for this long.
pub(crate) const GRACE_MIN: Duration = Duration::from_secs(2);
/// It doubles up to this each time that no follower has done better, as when the client's own link is slow.
const GRACE_MAX: Duration = Duration::from_secs(32);

/// A replica whose newest block is this much older than another's is not keeping up.
pub(crate) const LAG_MAX: Span = Span::millis(250);
/// Leaving one that is too far behind for a replay costs a snapshot for each feed, so each feed
/// allows it this much more, up to a limit.
const LAG_PER_FEED: Span = Span(100);
const LAG_WITH_FEEDS_MAX: Span = Span::seconds(2);

const MARK_GAP_MIN: Duration = Duration::from_millis(50);
const MARK_GAP_MAX: Duration = Duration::from_secs(1);
/// Between those bounds, each feed pays for one mark in this time.
const MARK_GAP_PER_FEED: Duration = Duration::from_secs(20);

/// How often a connection asks for marks, so that their cost follows feeds and not connections.
pub(crate) fn mark_gap(feeds: usize) -> Duration {
    MARK_GAP_PER_FEED.div_f64(feeds.max(1) as f64).clamp(MARK_GAP_MIN, MARK_GAP_MAX)
}

/// The lag at which these many feeds leave a follower, even if they then need snapshots.
pub(crate) fn lag_max(feeds: usize) -> Span {
    Span(LAG_MAX.0 + LAG_PER_FEED.0 * feeds as u64).min(LAG_WITH_FEEDS_MAX)
}

/// What a connection remembers of the moves that it has just made, one after another.
#[derive(Clone, Copy)]
pub(crate) struct Moves {
    /// How long it may have a backlog at its new follower before that counts.
    grace: Duration,
    /// The followers that it has left, which are chosen last.
    left: [bool; KEYS],
}

impl Moves {
    pub const NONE: Self = Self { grace: GRACE_MIN, left: [false; KEYS] };

    /// Leaves `seat` after a `stay`, for one of the `earlier` followers.
    fn choose(
        self,
        seat: usize,
        stay: Duration,
        earlier: &[usize],
        random: &Random,
    ) -> (usize, Self) {
        let Self { grace, mut left } = if stay < 2 * self.grace { self } else { Self::NONE };
        left[seat] = true;
        // At random, so that those who leave together do not all arrive together.
        match &Vec::from_iter(earlier.iter().copied().filter(|it| !left[*it]))[..] {
            [] => (*random.pick(earlier), Self { grace: GRACE_MAX.min(2 * grace), ..Self::NONE }),
            untried => (*random.pick(untried), Self { grace, left }),
        }
    }
}

/// What a connection stands to lose by moving.
#[derive(Clone, Copy)]
pub(crate) struct MoveCost {
    /// Between comparisons while all is well.
    gap: Duration,
    /// How many microseconds a move holds it up for.
    pause: i128,
    /// The block that a rival must be able to replay feeds from.
    resume_from: u64,
    lag_max: Span,
}

impl MoveCost {
    /// A connection that is not in use has no reason to move.
    fn of(Activity { feeds, mark, subscriptions, calls, .. }: Activity) -> Option<Self> {
        let (gap, pause, resume_from) = match feeds {
            0 if subscriptions + calls == 0 => return None,
            // Records, proofs and queries need nothing in memory, and at worst the search of a file.
            0 => (Duration::from_millis(500), 100_000, u64::MAX),
            _ => (mark_gap(feeds), MOVE_TIME_PER_FEED * feeds as i128, mark.sent_through),
        };
        Some(Self { gap, pause: pause.min(MOVE_TIME_MAX), resume_from, lag_max: lag_max(feeds) })
    }
}

/// One follower's answer.
#[derive(Clone, Copy)]
struct Sighting {
    /// On this machine's clock.
    heard_at: u64,
    mark: FeedMark,
}

impl Sighting {
    /// In microseconds, from an arbitrary zero.
    fn lateness(&self) -> i128 {
        i128::from(self.heard_at) - i128::from(self.mark.newest.0)
    }
}

/// An unbroken run of comparisons that a rival has won.
#[derive(Clone, Copy, Default)]
struct Lead {
    comparisons: u32,
    /// How much earlier it was, times how long for, in square microseconds.
    gained: i128,
}

impl Lead {
    fn extended(self, gain: Option<i128>, time: Duration) -> Self {
        gain.filter(|gain| *gain >= GAIN_MIN).map_or_else(Self::default, |gain| Self {
            comparisons: self.comparisons + 1,
            gained: self.gained + gain * time.as_micros() as i128,
        })
    }

    /// Whether staying has by now cost more than moving would.
    fn pays_for(self, MoveCost { pause, .. }: MoveCost) -> bool {
        self.comparisons >= COMPARISONS && self.gained >= PATIENCE * pause * pause
    }
}

/// Waits for a follower that is steadily earlier than the connection `in_use` to `seat`, and that is
/// worth moving to. Gives its seat, and the moves with this one.
pub(crate) async fn earlier_follower(
    finder: &Finder,
    (seat, moves): (usize, Moves),
    in_use: impl Fn() -> Option<Connection>,
) -> (usize, Moves) {
    let (mut leads, mut last_own) = ([Lead::default(); KEYS], None);
    let move_cost = || MoveCost::of(in_use()?.activity());
    let arrived = Instant::now();
    loop {
        let is_behind = leads.iter().any(|lead| lead.comparisons > 0);
        let began = Instant::now();
        let gap = move_cost().map_or(MARK_GAP_MAX, |move_cost| move_cost.gap);
        sleep(if is_behind { COMPARISON_GAP } else { gap }).await;
        let Some(move_cost) = move_cost() else {
            leads = Default::default();
            continue;
        };
        let settled = in_use().filter(|_| arrived.elapsed() >= moves.grace);
        let (sightings, backlog) =
            tokio::join!(sight(finder, seat), async { sight_backlog(finder, &settled?).await });
        // A follower that does not answer has got no further.
        last_own = (backlog.or(sightings[seat]))
            .or(last_own.map(|it| Sighting { heard_at: finder.host().clock.boot_micros(), ..it }));
        let time = if is_behind { began.elapsed() } else { COMPARISON_GAP };
        for (lead, rival) in leads.iter_mut().zip(sightings) {
            let gain = last_own.zip(rival).map(|(own, rival)| own.lateness() - rival.lateness());
            *lead = lead.extended(gain, time);
        }
        leads[seat] = Lead::default();
        let may_take_over = |rival: Sighting| {
            let lag = backlog.map_or(0, |own| own.lateness() - rival.lateness());
            rival.mark.replayable_after <= move_cost.resume_from || lag > move_cost.lag_max.0.into()
        };
        let able = |rival: usize| {
            sightings[rival].filter(|it| leads[rival].comparisons > 0 && may_take_over(*it))
        };
        if (0..KEYS).any(|rival| leads[rival].pays_for(move_cost) && able(rival).is_some()) {
            let lateness = std::array::from_fn(|rival| able(rival).map(|it| it.lateness()));
            let own = last_own.expect("a rival has done better").lateness();
            let earlier = destinations(own, lateness);
            let (to, moves) =
                moves.choose(seat, arrived.elapsed(), &earlier, &finder.host().random);
            tracing::debug!(from = seat, to, "moving to an earlier follower");
            return (to, moves);
        }
        // If none can replay that far, a survey shows whether snapshots would be worth their cost.
        if leads.iter().any(|lead| lead.pays_for(move_cost) && lead.comparisons % COMPARISONS == 0)
        {
            finder.survey();
        }
    }
}

/// The rivals that gain at least half as much as the best, so that one which lags almost as badly
/// is no stop on the way.
fn destinations(own: i128, lateness: [Option<i128>; KEYS]) -> Vec<usize> {
    let gains = lateness.map(|it| Some(own - it?));
    let best = gains.into_iter().flatten().max().unwrap_or_default();
    let is_good = |seat: &usize| gains[*seat].is_some_and(|gain| 2 * gain >= best);
    (0..KEYS).filter(is_good).collect()
}

/// How far `connection` has got, if a mark is overdue on it and the delay is not this process's own.
async fn sight_backlog(finder: &Finder, connection: &Connection) -> Option<Sighting> {
    let is_overdue = timeout(ANSWER_TIME_MAX, connection.call(&Request::Mark)).await.is_err();
    let newest = connection.activity().newest.max(connection.welcomed_at());
    (is_overdue && connection.is_drained()).then(|| Sighting {
        heard_at: finder.host().clock.boot_micros(),
        mark: FeedMark { newest, sent_through: 0, replayable_after: 0 },
    })
}

/// Asks every follower at once. Those that answer long after `seat` are left out.
async fn sight(finder: &Finder, seat: usize) -> [Option<Sighting>; KEYS] {
    let followers = finder.keeping_up(Role::Follower, Span(u64::MAX));
    let ask = |asked| {
        let answer = finder.connection(asked)?.call(&Request::Mark);
        Some(async move { (asked, answer.await) })
    };
    let mut sightings = [None; KEYS];
    let Some(own) = ask(seat) else {
        finder.survey();
        return sightings;
    };
    let rivals = followers.into_iter().filter(|rival| *rival != seat).filter_map(ask);
    let mut answers: FuturesUnordered<_> = rivals.chain([own]).collect();
    let mut deadline = Instant::now() + ANSWER_TIME_MAX;
    while let Ok(Some((asked, answer))) = timeout_at(deadline, answers.next()).await {
        if let Some(Response::Mark(mark)) = answer {
            sightings[asked] = Some(Sighting { heard_at: finder.host().clock.boot_micros(), mark });
        }
        if asked == seat {
            deadline = Instant::now() + COMPARISON_GAP;
        }
    }
    sightings
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many milliseconds a rival must stay `gain_ms` earlier before `feeds` move to it.
    fn wait_ms(feeds: usize, gain_ms: i128) -> Option<u128> {
        let mut lead = Lead::default();
        (1..=1_000).map(|round| COMPARISON_GAP.as_millis() * round).find(|_| {
            lead = lead.extended(Some(1_000 * gain_ms), COMPARISON_GAP);
            lead.pays_for(MoveCost::of(Activity { feeds, ..Activity::default() }).unwrap())
        })
    }

    #[test]
    fn feeds_pass_over_another_slow_follower() {
        assert_eq!(destinations(700, [None, None, Some(600), Some(10), Some(90)]), [3, 4]);
        assert_eq!(destinations(130, [None, None, None, Some(10), Some(90)]), [3]);
    }

    #[test]
    fn many_feeds_sit_out_a_hiccup_that_few_would_leave() {
        assert_eq!(wait_ms(400, 50), Some(125));
        assert_eq!(wait_ms(22_500, 50), Some(2_600));
        assert_eq!(wait_ms(22_500, 200), Some(650));
        assert_eq!(wait_ms(180_000, 200), Some(1_250));
        assert_eq!(wait_ms(400, 24), None);
    }
}
