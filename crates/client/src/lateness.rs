//! Finds a follower whose feeds run earlier than those of the one in use.
//!
//! Feeds on a follower that lags are never silent, so only a comparison shows it. Each follower is
//! asked for its mark. The time from that mark's stamp to its arrival is what a feed there would
//! take, plus an offset between two clocks that is the same for all. The leader is never asked.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout_at};
use wire::stream::{Request, Response};
use wire::{KEYS, Role, Span};

use crate::driver::Activity;
use crate::finder::Finder;

/// A move holds feeds up for a moment, so it must gain this many microseconds.
const GAIN_MIN: i128 = 25_000;
/// It must promise that in this many comparisons in a row, which are this far apart or more.
const COMPARISONS: u32 = 5;
const COMPARISON_GAP: Duration = Duration::from_millis(25);
/// How long the follower in use has to answer.
const ANSWER_TIME_MAX: Duration = Duration::from_millis(100);

const MARK_GAP_MIN: Duration = Duration::from_millis(50);
const MARK_GAP_MAX: Duration = Duration::from_secs(1);
/// Between those bounds, each feed pays for one mark in this time.
const MARK_GAP_PER_FEED: Duration = Duration::from_secs(20);

/// How often a connection asks for marks, so that their cost follows feeds and not connections.
pub(crate) fn mark_gap(feeds: usize) -> Duration {
    MARK_GAP_PER_FEED.div_f64(feeds.max(1) as f64).clamp(MARK_GAP_MIN, MARK_GAP_MAX)
}

/// One follower's answer.
#[derive(Clone, Copy)]
struct Sighting {
    /// In microseconds, from an arbitrary zero.
    lateness: i128,
    replayable_after: u64,
}

/// Waits for a follower that is steadily earlier than `seat`, and that can take over the feeds on
/// its connection without a snapshot.
pub(crate) async fn earlier_follower(
    finder: &Finder,
    seat: usize,
    activity: impl Fn() -> Activity,
) -> usize {
    let mut leads = [0; KEYS];
    loop {
        let is_behind = leads.iter().any(|lead| *lead > 0);
        sleep(if is_behind { COMPARISON_GAP } else { mark_gap(activity().feeds) }).await;
        let sightings = match activity().feeds {
            0 => [None; KEYS],
            _ => sight(finder, seat).await,
        };
        let own = sightings[seat].map_or(i128::MAX, |it| it.lateness);
        for (lead, sighting) in leads.iter_mut().zip(sightings) {
            let is_earlier = sighting.is_some_and(|it| it.lateness + GAIN_MIN <= own);
            *lead = if is_earlier { *lead + 1 } else { 0 };
        }
        let sent_through = activity().mark.sent_through;
        let earlier = (0..KEYS)
            .filter(|rival| leads[*rival] >= COMPARISONS)
            .filter_map(|rival| Some((sightings[rival]?, rival)))
            .filter(|(sighting, _)| sighting.replayable_after <= sent_through)
            .min_by_key(|(sighting, _)| sighting.lateness);
        if let Some((sighting, rival)) = earlier {
            let gain_micros = sightings[seat].map(|own| own.lateness - sighting.lateness);
            tracing::debug!(from = seat, to = rival, gain_micros, "moving feeds");
            return rival;
        }
        // If none can replay that far, a survey shows whether snapshots would be worth their cost.
        if leads.iter().any(|lead| *lead > 0 && lead % COMPARISONS == 0) {
            finder.survey();
        }
    }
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
            let lateness = i128::from(finder.now()) - i128::from(mark.newest.0);
            sightings[asked] = Some(Sighting { lateness, replayable_after: mark.replayable_after });
        }
        if asked == seat {
            deadline = Instant::now() + COMPARISON_GAP;
        }
    }
    sightings
}
