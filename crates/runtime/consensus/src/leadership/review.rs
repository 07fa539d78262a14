//! A leader keeps its place only while no follower would clearly do better.
//!
//! Four times a second it reads its own progress, and asks its followers for theirs. It steps down
//! once the same [`Fault`] has shown round after round, and a follower that would not share it is fit
//! to take over. So slow disks depose nobody, and nor does a hang or a load that all five share.

use std::time::Duration;

use tokio::time::Instant;

use super::faults::{CLEARLY, Fault, Reading, Round, Survey, successor};
use super::{Action, Event, Observation};
use crate::{BLOCK_BYTES_MAX, SEATS, Seat};

/// The rest between two rounds.
const ROUND_GAP: Duration = Duration::from_millis(250);
/// An entry is stuck in the network if a question that was sent this much later overtakes it.
const HEAD_START: Duration = Duration::from_millis(50);
/// A fault must last this long, and two silences more. That is 2 s by default.
const PATIENCE: Duration = Duration::from_millis(1_500);
/// It must also be seen this many times in a row, since a process that was paused has seen nothing.
const ROUNDS_MIN: u32 = 4;
/// Execution is timed over this many rounds, since a very slow block may outlast one.
const AVERAGED_ROUNDS: usize = 3;
/// A survey takes three silences at most, and is given up after this many.
const SURVEY_SILENCES: u32 = 4;
/// A disk that has synced within this long is busy, and not hung.
const SYNC_MEMORY: Duration = Duration::from_secs(1);
/// The rest between two probes of one follower, and between two trials of any.
const TEST_GAP: Duration = Duration::from_secs(2);
/// In a trial, a follower sends as much as the leader does in this long.
const TRIAL_SPAN: Duration = Duration::from_millis(500);
/// A trial may fill that follower's uplink, so its result stands for this long.
const TRIAL_MEMORY: Duration = Duration::from_secs(30);

pub(super) struct Review {
    seat: Seat,
    silence: Duration,
    began: Instant,
    phase: Phase,
    /// When that phase ends.
    pub due: Instant,
    /// The last rounds' readings and answers, newest first.
    past: [(Reading, Survey); AVERAGED_ROUNDS],
    streaks: Vec<Streak>,
    followers: [Follower; SEATS],
    /// The bytes that all followers together have acknowledged.
    delivered: u64,
    /// See [`Round::cost_of_leading`].
    cost_of_leading: f64,
}

enum Phase {
    Resting,
    /// The entries up to this index have their head start.
    Marked(u64),
    Asking(Reading),
    Answered(Reading, Survey),
}

/// A fault that every round has shown `since` some time.
#[derive(Clone, Copy)]
struct Streak {
    fault: Fault,
    since: Instant,
    rounds: u32,
    delivered_before: u64,
}

#[derive(Clone, Copy, Default)]
struct Follower {
    has_dialled: bool,
    synced_at: Option<Instant>,
    /// Absent while a probe is on its way.
    probe_due: Option<Instant>,
    lacks_probe: bool,
    /// When its last trial began, and whether it passed.
    trial: Option<(Instant, bool)>,
}

impl Review {
    pub fn new(seat: Seat, silence: Duration, now: Instant, seen: &Observation) -> Self {
        Self {
            seat,
            silence,
            began: now,
            phase: Phase::Resting,
            due: now + ROUND_GAP - HEAD_START,
            past: std::array::from_fn(|_| (Reading::new(now, seen), Survey::default())),
            streaks: vec![],
            followers: [Follower { probe_due: Some(now + TEST_GAP), ..Follower::default() }; SEATS],
            delivered: 0,
            cost_of_leading: 1.0,
        }
    }

    pub fn hear(&mut self, now: Instant, event: Event) {
        match event {
            Event::Acknowledged { by, bytes: bytes @ 1.. } => {
                self.delivered += bytes as u64;
                self.followers[usize::from(by)].synced_at = Some(now);
            }
            Event::Dialled(seat) => self.followers[usize::from(seat)].has_dialled = true,
            Event::Probed { seat, passed } => {
                let follower = &mut self.followers[usize::from(seat)];
                (follower.probe_due, follower.lacks_probe) = (Some(now + TEST_GAP), !passed);
            }
            Event::PassedTrial(seat) => self.followers[usize::from(seat)].trial = Some((now, true)),
            Event::Surveyed(survey) => {
                if let Phase::Asking(reading) = &self.phase {
                    (self.phase, self.due) = (Phase::Answered(reading.clone(), survey), now);
                }
            }
            _ => {}
        }
    }

    /// Says why and to whom the leader should hand over, if it should.
    pub fn step(
        &mut self,
        now: Instant,
        seen: &Observation,
        backoff: u32,
        actions: &mut Vec<Action>,
    ) -> Option<(Fault, Seat)> {
        (now >= self.due).then_some(())?;
        self.due = now + ROUND_GAP - HEAD_START;
        match std::mem::replace(&mut self.phase, Phase::Resting) {
            Phase::Resting => {
                (self.phase, self.due) =
                    (Phase::Marked(seen.progress.last_index), now + HEAD_START);
            }
            Phase::Marked(index) => {
                self.ask(Reading { marked_index: index, ..Reading::new(now, seen) }, actions)
            }
            Phase::Asking(_) => {}
            Phase::Answered(reading, survey) => {
                let before = self.past[0].0.clone();
                self.past.rotate_right(1);
                let earlier =
                    std::mem::replace(&mut self.past[0], (reading.clone(), survey.clone()));
                let Self { seat, silence, cost_of_leading, .. } = *self;
                let round =
                    Round { seat, silence, cost_of_leading, before, earlier, now: reading, survey };
                self.cost_of_leading =
                    round.slowdown_beside_predecessor().unwrap_or(cost_of_leading);
                if !seen.may_propose
                    && now >= self.began + silence
                    && let Some(successor) = successor(round.rivals(Fault::Behind))
                {
                    return Some((Fault::Behind, successor));
                }
                self.extend_streaks(now, &round);
                actions.extend(self.start_trial(now, &round));
                return self.judge(now, &round, backoff);
            }
        }
        None
    }

    fn ask(&mut self, mut reading: Reading, actions: &mut Vec<Action>) {
        for (seat, it) in (0..).zip(&mut self.followers).filter(|(seat, _)| *seat != self.seat) {
            reading.diallers += usize::from(std::mem::take(&mut it.has_dialled));
            reading.lacks_probe[usize::from(seat)] = it.lacks_probe;
            reading.has_synced[usize::from(seat)] =
                it.synced_at.is_some_and(|at| reading.at < at + SYNC_MEMORY);
            if it.probe_due.take_if(|due| *due <= reading.at).is_some() {
                it.lacks_probe = true;
                actions.push(Action::Probe(seat));
            }
            it.trial.take_if(|(at, _)| *at + TRIAL_MEMORY <= reading.at);
        }
        actions
            .push(Action::Survey { asks_reach: reading.certified_nothing_since(&self.past[0].0) });
        self.due = reading.at + SURVEY_SILENCES * self.silence;
        self.phase = Phase::Asking(reading);
    }

    fn extend_streaks(&mut self, now: Instant, round: &Round) {
        let extend = |fault| match self.streaks.iter().find(|it| it.fault == fault) {
            Some(streak) => Streak { rounds: streak.rounds + 1, ..*streak },
            None => Streak { fault, since: now, rounds: 1, delivered_before: self.delivered },
        };
        self.streaks =
            Fault::LASTING.into_iter().filter(|it| round.shows(*it)).map(extend).collect();
    }

    /// Any uplink can be filled, so a follower must show that its own is clearly faster.
    fn start_trial(&mut self, now: Instant, round: &Round) -> Option<Action> {
        let is_full = |it: &&Streak| it.fault == Fault::Uplink && it.rounds >= ROUNDS_MIN;
        let streak = self.streaks.iter().find(is_full)?;
        let mut trials = self.followers.iter().filter_map(|it| it.trial);
        trials.all(|(at, _)| at + TEST_GAP <= now).then_some(())?;
        let is_untried = |seat: Seat| self.followers[usize::from(seat)].trial.is_none();
        let seat = successor(round.rivals(Fault::Uplink).filter(|it| is_untried(it.0)))?;
        let each = (self.delivered - streak.delivered_before) as f64 / (SEATS - 1) as f64;
        let rate = Some(each / (now - streak.since).as_secs_f64()).filter(|it| *it > 0.0)?;
        let bytes = (rate * TRIAL_SPAN.as_secs_f64()).min(BLOCK_BYTES_MAX as f64);
        let within = Duration::from_secs_f64(bytes / rate) / CLEARLY;
        self.followers[usize::from(seat)].trial = Some((now, false));
        Some(Action::Trial { seat, bytes: bytes as u32, within })
    }

    fn judge(&self, now: Instant, round: &Round, backoff: u32) -> Option<(Fault, Seat)> {
        let usual = PATIENCE + 2 * self.silence;
        let has_lasted = |it: &&Streak| {
            it.rounds >= ROUNDS_MIN && now - it.since >= round.patience(it.fault, usual, backoff)
        };
        let has_passed =
            |seat: Seat| matches!(self.followers[usize::from(seat)].trial, Some((_, true)));
        self.streaks.iter().filter(has_lasted).find_map(|&Streak { fault, .. }| {
            let able = round.rivals(fault).filter(|(seat, health)| {
                health.is_fit() && (fault != Fault::Uplink || has_passed(*seat))
            });
            Some((fault, successor(able)?))
        })
    }
}
