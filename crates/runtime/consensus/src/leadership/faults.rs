//! What one round of a review shows to be wrong on the leader's own side, and who would do better.

use std::time::Duration;

use tokio::time::Instant;

use super::{Observation, first_answer_time};
use crate::net::health::Health;
use crate::{Position, SEATS, Seat, Vitals};

const MAJORITY: usize = SEATS / 2 + 1;
/// A follower is clearly quicker if it is this many times as quick. Leading makes a machine up to
/// twice as slow, as its threads come to share cores.
pub(super) const CLEARLY: u32 = 3;
/// A busy leader sheds orders that its followers had time for, so it may execute only this many times slower.
const SLOWDOWN_MAX: f64 = 1.5;
/// A leader's answers may also take this many microseconds more, since it has more to do. As in any
/// queue, that is divided by the part of the time for which its thread is idle.
const ANSWER_SLACK: f64 = 15_000.0;
/// A round trip this short clears the leader. It is under the slack, so that noise breaks no streak.
const PROMPT_MICROS: u32 = 10_000;
/// A thread that is idle for less of the time than this makes blocks late by itself.
const IDLE_MIN: f64 = 0.1;
/// A port that takes this many connections a second has a crowd, and is not blocked.
const CROWD_RATE: f64 = 100.0;

/// Why a leader steps down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Fault {
    #[error("a majority does not answer it")]
    NoMajority,
    /// Votes go by the log, so a winner may be far behind in executing it, as after a restart.
    #[error("it is still executing earlier terms")]
    Behind,
    #[error("it cuts no blocks")]
    Proposal,
    #[error("its blocks, or its large packets, do not reach its followers")]
    Replication,
    #[error("its execution falls behind")]
    Execution,
    #[error("it certifies nothing, and a follower reaches a replica that it cannot")]
    Certification,
    #[error("its peers, its clients or a rejoining replica cannot get through to it")]
    Access,
    #[error("its uplink is full, and a follower's is much faster")]
    Uplink,
    #[error("it runs, answers or executes much more slowly than its followers")]
    Speed,
}

impl Fault {
    /// These must last before a leader steps down, and it then sits out.
    pub const LASTING: [Self; 7] = {
        use Fault::*;
        [Proposal, Replication, Execution, Certification, Access, Uplink, Speed]
    };
}

/// The best of `followers` to take over: a sound one, fit if possible, with the longest log.
pub(crate) fn successor<'a>(followers: impl Iterator<Item = &'a (Seat, Health)>) -> Option<Seat> {
    let sound = followers.filter(|(_, it)| it.is_sound);
    sound.max_by_key(|(seat, it)| (it.is_fit(), !it.sits_out, it.last, *seat)).map(|it| it.0)
}

/// The followers' answers in one round.
#[derive(Clone, Default)]
pub(crate) struct Survey {
    pub answers: Vec<(Seat, Health)>,
    /// Those of them that reach a replica which has not answered, if they were asked.
    pub better_placed: Vec<Seat>,
}

/// What a leader saw of itself just before a survey.
#[derive(Clone)]
pub(super) struct Reading {
    pub at: Instant,
    pub own: Observation,
    /// The last entry that had a head start on the survey.
    pub marked_index: u64,
    /// How many followers it has heard since the last reading, on connections that they dialled.
    pub diallers: usize,
    /// By seat, whether the last probe has yet to come back.
    pub lacks_probe: [bool; SEATS],
    /// By seat, whether it has lately synced an entry.
    pub has_synced: [bool; SEATS],
}

impl Reading {
    pub fn new(at: Instant, own: &Observation) -> Self {
        let (marked_index, diallers, lacks_probe, has_synced) = Default::default();
        Self { at, own: own.clone(), marked_index, diallers, lacks_probe, has_synced }
    }

    pub fn certified_nothing_since(&self, before: &Self) -> bool {
        (self.own.vitals.zip(before.own.vitals)).is_some_and(|(a, b)| a.certified == b.certified)
    }
}

/// Two successive readings, and the survey that followed the second.
pub(super) struct Round {
    pub seat: Seat,
    pub silence: Duration,
    /// The last [`Round::slowdown_beside_predecessor`] of this term, or 1.
    pub cost_of_leading: f64,
    pub before: Reading,
    /// Of a few rounds ago.
    pub earlier: (Reading, Survey),
    pub now: Reading,
    pub survey: Survey,
}

impl Round {
    pub fn shows(&self, fault: Fault) -> bool {
        let (before, now) = (&self.before.own, &self.now.own);
        let executed_before = before.vitals.map(|it| it.executed);
        let idle = now.vitals.filter(|it| Some(it.executed) == executed_before);
        let is_suspect = match fault {
            Fault::NoMajority | Fault::Behind => false,
            Fault::Proposal => idle.is_some_and(|it| it.executed >= now.progress.last_index),
            Fault::Replication => self.starves_a_commit() || self.loses_large_packets(),
            Fault::Execution => {
                let trails = |it: Vitals| it.executed < before.progress.committed_index;
                idle.is_some_and(|it| it.executed < before.progress.last_index)
                    || now.vitals.is_some_and(|it| trails(it) || it.is_clogged())
            }
            Fault::Certification => self.now.certified_nothing_since(&self.before),
            Fault::Access => self.is_unreachable() || self.gives_no_floor(),
            // If the last leader has just failed too, the cause may be the load.
            Fault::Uplink | Fault::Speed if self.count(|_, it| it.sits_out) > 0 => false,
            Fault::Uplink => {
                let is_late =
                    |it: &Health| it.last.is_some_and(|it| it.index < self.now.marked_index);
                now.may_propose
                    && self.idle_part() >= IDLE_MIN
                    && self.count(|_, it| is_late(it)) >= MAJORITY
            }
            Fault::Speed => true,
        };
        is_suspect && self.rivals(fault).next().is_some()
    }

    /// The followers that would not share `fault`.
    pub fn rivals(&self, fault: Fault) -> impl Iterator<Item = &(Seat, Health)> {
        self.followers().filter(move |(seat, follower)| {
            let executed = follower.vitals.map(|it| it.executed);
            let keeps_up = executed.map_or(self.now.own.vitals.is_none(), |it| {
                it >= self.before.own.progress.committed_index
            });
            // Until the term's first entry commits, a winner can cut no block, and a follower may
            // just know of more commits.
            let has_begun = Some(follower.applied_term) == self.now.own.won;
            match fault {
                Fault::NoMajority => true,
                // So the leadership cannot go round in circles.
                Fault::Behind => has_begun,
                Fault::Proposal => keeps_up && has_begun,
                Fault::Replication | Fault::Access => keeps_up,
                // The news of each commit waits in the same queue, so no follower can keep up.
                Fault::Uplink => has_begun,
                Fault::Execution => keeps_up && has_begun && self.is_outrun_by(follower),
                // A busy leader that executes a little late is better than one that certifies nothing.
                Fault::Certification => {
                    self.survey.better_placed.contains(seat)
                        && self.has_working_disk(*seat, follower)
                }
                Fault::Speed => {
                    // A checkpoint waits for a majority, so one quick machine would gain nothing.
                    let is_quicker = |seat, follower: &Health| {
                        self.executes_quicker(seat, follower) || self.stalls_less(seat, follower)
                    };
                    let is_one_of_enough =
                        is_quicker(*seat, follower) && self.count(is_quicker) >= MAJORITY - 1;
                    keeps_up && (is_one_of_enough || self.answers_quicker(*seat))
                }
            }
        })
    }

    /// How long `fault` must last. Those that all five could share take longer with each repeat.
    pub fn patience(&self, fault: Fault, usual: Duration, backoff: u32) -> Duration {
        let Observation { may_propose, syncs, pace, .. } = self.now.own;
        let first_answer = first_answer_time(self.silence, syncs);
        match fault {
            Fault::Proposal => usual + pace,
            Fault::Certification => usual + pace + syncs,
            // A large block on a slow link looks like one that is lost, and must get through in the end.
            Fault::Replication if self.starves_a_commit() => {
                backoff * if may_propose { usual } else { usual.max(first_answer) }
            }
            Fault::Access if self.is_unreachable() => usual,
            // A probe or a floor may wait for a connection to be dialled afresh, and for a few syncs.
            Fault::Replication | Fault::Access => backoff * (usual + first_answer),
            // Its averages have taken the rest of that time to show it.
            Fault::Speed => usual * 3 / 4,
            _ => usual,
        }
    }

    fn followers(&self) -> impl Iterator<Item = &(Seat, Health)> {
        let follows = |it: &Health| Some(it.term) == self.now.own.won && !it.awaits_floor;
        self.survey.answers.iter().filter(move |(_, it)| follows(it))
    }

    fn count(&self, wanted: impl Fn(Seat, &Health) -> bool) -> usize {
        self.followers().filter(|(seat, it)| wanted(*seat, it)).count()
    }

    /// Whether the next entry has stood still, and would commit if it reached the followers whose
    /// disks are idle.
    fn starves_a_commit(&self) -> bool {
        let (before, now) = (&self.before.own.progress, &self.now.own.progress);
        let term = self.now.own.won.unwrap_or_default();
        let next = Position { term, index: before.committed_index + 1 };
        let has_synced = |matched: &Option<u64>| *matched >= Some(next.index);
        let is_own_disk_done = now.matched.get(usize::from(self.seat)).is_some_and(has_synced);
        // One that is further behind may be fetching a snapshot, unless that waits for this disk.
        let is_due = |it: &Health| {
            !is_own_disk_done || it.last.is_some_and(|last| last.index >= now.committed_index)
        };
        let starved = self.count(|_, it| !it.is_appending && it.last < Some(next) && is_due(it));
        let synced = now.matched.iter().filter(|it| has_synced(it)).count();
        (now.committed_index + 1..=before.last_index).contains(&next.index)
            && starved > 0
            && starved + synced >= MAJORITY
            // Fewer could not elect one of themselves against a longer log.
            && self.followers().count() >= MAJORITY
    }

    /// A machine with a wrong MTU loses its clients' large calls too. Its blocks then stay small, and commit.
    fn loses_large_packets(&self) -> bool {
        self.count(|seat, _| self.now.lacks_probe[usize::from(seat)]) >= MAJORITY
    }

    /// Whether followers that it reaches cannot connect to its port for peers, or to that for clients.
    fn is_unreachable(&self) -> bool {
        let is_unheard = self.now.diallers < MAJORITY - 1;
        let is_blocked = |it: Vitals| it.misses_leader && !self.is_crowded();
        self.count(|_, it| is_unheard || it.vitals.is_some_and(is_blocked)) >= MAJORITY - 1
    }

    /// A crowd can fill the queue at the port for clients, and would follow a successor.
    fn is_crowded(&self) -> bool {
        let crowd = CROWD_RATE * (self.now.at - self.before.at).as_secs_f64();
        (self.before.own.vitals.zip(self.now.own.vitals)).is_some_and(|(before, now)| {
            now.accepted.saturating_sub(before.accepted) as f64 > crowd
        })
    }

    fn gives_no_floor(&self) -> bool {
        self.followers().count() >= MAJORITY - 1
            && self.survey.answers.iter().any(|(_, it)| it.awaits_floor)
    }

    fn is_outrun_by(&self, follower: &Health) -> bool {
        self.now.own.vitals.zip(follower.vitals).is_some_and(|(own, theirs)| {
            let has_room = CLEARLY * u32::from(theirs.backlog_percent) < own.backlog_percent.into();
            theirs.executed > own.executed && !own.is_clogged() || own.is_clogged() && has_room
        })
    }

    /// One whose append is stuck may share a hang with the leader, or have a hung disk of its own.
    fn has_working_disk(&self, seat: Seat, follower: &Health) -> bool {
        !follower.is_appending || self.now.has_synced[usize::from(seat)]
    }

    /// Whether the leader takes clearly longer to execute than `follower`, beyond what leading costs.
    fn executes_quicker(&self, seat: Seat, follower: &Health) -> bool {
        let allowed = (SLOWDOWN_MAX * self.cost_of_leading.max(1.0)).min(CLEARLY.into());
        self.slowdown(seat, follower).is_some_and(|it| it > allowed)
    }

    /// How many times slower the leader is than the one that has just given way to it. If that one has
    /// become quick as a follower, it is leading that slows a machine, and a handover gains nothing.
    pub fn slowdown_beside_predecessor(&self) -> Option<f64> {
        let (seat, predecessor) = self.followers().find(|(_, it)| it.sits_out)?;
        self.slowdown(*seat, predecessor)
    }

    /// The leader's time to execute an entry over `follower`'s, if that keeps the leader half busy.
    fn slowdown(&self, seat: Seat, follower: &Health) -> Option<f64> {
        let spent = |before: Vitals, now: Vitals| {
            let entries = now.executed.checked_sub(before.executed)?;
            let micros = now.execution_micros?.checked_sub(before.execution_micros?)?;
            Some((Duration::from_micros(micros), micros.checked_div(entries)? as f64))
        };
        let then = &self.earlier.0;
        let (busy, own) = spent(then.own.vitals?, self.now.own.vitals?)?;
        let (_, theirs) = spent(self.earlier_health(seat)?.vitals?, follower.vitals?)?;
        (2 * busy >= self.now.at - then.at).then_some(own / theirs)
    }

    /// Whether the leader's whole process stands still for a third of the time, and `follower`'s for
    /// clearly less. Work of its own does not stop a process.
    fn stalls_less(&self, seat: Seat, follower: &Health) -> bool {
        let own = self.now.own.usage.stalled_micros - self.earlier.0.own.usage.stalled_micros;
        let before = self.earlier_health(seat).and_then(|it| it.stalled_micros);
        let theirs = before.and_then(|it| follower.stalled_micros?.checked_sub(it));
        CLEARLY * Duration::from_micros(own) >= self.now.at - self.earlier.0.at
            && theirs.is_some_and(|it| own / u64::from(CLEARLY) > it)
    }

    fn earlier_health(&self, seat: Seat) -> Option<&Health> {
        self.earlier.1.answers.iter().find(|it| it.0 == seat).map(|it| &it.1)
    }

    /// The part of the last round for which the thread that replicates had nothing to do.
    fn idle_part(&self) -> f64 {
        let busy = self.now.own.usage.busy_micros - self.before.own.usage.busy_micros;
        (1.0 - Duration::from_micros(busy).div_duration_f64(self.now.at - self.before.at)).max(0.0)
    }

    /// Whether the followers would hear from `seat` clearly sooner than they do from the leader. Its
    /// successor would inherit whatever wait comes of the work of leading.
    fn answers_quicker(&self, seat: Seat) -> bool {
        let median = |seat: Seat| {
            let timed = self.followers().filter_map(|it| it.1.round_trip_micros[usize::from(seat)]);
            let mut micros = Vec::from_iter(timed);
            micros.sort_unstable();
            (micros.len() >= MAJORITY - 1).then(|| micros[micros.len() / 2])
        };
        // Followers whose own uplinks are full send their pings behind all else that they have for the
        // leader. A leader that is really slow answers nobody promptly.
        let own = self.followers().filter_map(|it| it.1.round_trip_micros[usize::from(self.seat)]);
        if own.min() < Some(PROMPT_MICROS) {
            return false;
        }
        let slack = (ANSWER_SLACK / self.idle_part()) as u32;
        (median(self.seat).zip(median(seat)))
            .is_some_and(|(own, theirs)| own.saturating_sub(slack) / CLEARLY > theirs)
    }
}
