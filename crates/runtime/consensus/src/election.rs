//! Decides when a leader has failed, and who stands first. None of this bears on safety.
//!
//! A leader has failed when its silence outlasts a follower's [`Patience`], or at once when its
//! connection closes. The seats after it then stand in turn, so votes rarely split. Each first asks
//! for pre-votes, which a replica that still hears the leader refuses, so one deaf or paused replica
//! disturbs nobody.

use std::time::Duration;

use openraft::raft::TransferLeaderRequest;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use crate::node::Node;
use crate::patience::{Patience, SyncTime};
use crate::raft::{NOBODY, Raft};
use crate::{Config, SEATS, Seat};

/// The first seat waits for the others to notice the failure too. Each later one waits a turn more.
const FIRST_TURN: Duration = Duration::from_millis(5);
const TURNS_PER_SILENCE: u32 = 6;
/// Failed rounds double the wait this many times, for long round trips and slower disks than its own.
const DOUBLINGS_MAX: u32 = 3;
/// A term's first answers wait for votes to be synced, on disks that may be slower than the winner's.
const FIRST_ANSWER_SILENCES: u32 = 8;
/// A replica that sits out waits this many silences more, which is time for two rounds of the others.
const SIT_OUT_SILENCES: u32 = 4;

/// When this replica last heard from the others.
pub(crate) struct Detector {
    seat: Seat,
    silence: Duration,
    random: host::Random,
    times: Mutex<Times>,
    sooner: Notify,
    pub sync_time: SyncTime,
}

struct Times {
    leader: Option<Seat>,
    /// When it was last heard, unless it has hung up since.
    heard_at: Option<Instant>,
    patience: Patience,
    /// When it counts as failed.
    silent_at: Instant,
    stand_at: Instant,
    /// Rounds since a leader was last heard.
    rounds: u32,
    /// When each seat last answered this replica's appends.
    answered: [Instant; SEATS],
    sits_out_until: Instant,
    /// Until then, the disks are busy with the election of a leader's successor.
    handover_until: Instant,
}

impl Detector {
    pub fn new(config: &Config, random: host::Random) -> Self {
        let now = Instant::now();
        let (seat, silence) = (config.seat, config.tuning.silence);
        let times = Times {
            leader: None,
            heard_at: None,
            patience: Patience::new(silence),
            silent_at: now,
            stand_at: now,
            rounds: 0,
            answered: [now; SEATS],
            sits_out_until: now,
            handover_until: now,
        };
        let (sooner, sync_time) = Default::default();
        Self { seat, silence, random, times: Mutex::new(times), sooner, sync_time }
    }

    /// How long this replica lets others go first once `leader` has failed.
    fn turn_after(&self, leader: Seat) -> Duration {
        let ahead = (usize::from(self.seat) + SEATS - usize::from(leader) - 1) % SEATS;
        FIRST_TURN + self.silence / TURNS_PER_SILENCE * ahead as u32
    }

    /// Raft has started, or this replica has stopped leading. Any leader has time to be heard,
    /// counting from `since`.
    pub fn restart(&self, since: Instant) {
        let mut times = self.times.lock();
        times.rounds = 0;
        times.stand_at =
            (since + self.silence).max(Instant::now()) + self.turn_after(SEATS as Seat - 1);
    }

    /// Tells whether `leader` is news.
    pub fn heard(&self, leader: Seat) -> bool {
        let mut times = self.times.lock();
        let news = times.leader.replace(leader) != Some(leader);
        let expects_pulse = times.patience.expects_pulse && !news;
        self.renew(&mut times, leader, expects_pulse);
        if news {
            self.sooner.notify_one();
        }
        news
    }

    /// A pulse has come from `seat`, which says whether it will send another.
    pub fn pulsed(&self, seat: Seat, is_last: bool) {
        let mut times = self.times.lock();
        if times.leader == Some(seat) {
            self.renew(&mut times, seat, !is_last);
        }
    }

    fn renew(&self, times: &mut Times, leader: Seat, expects_pulse: bool) {
        let now = Instant::now();
        if let Some(before) = times.heard_at.replace(now) {
            times.patience.heard_after(now - before);
        }
        times.patience.expects_pulse = expects_pulse;
        let silent_at = now + times.patience.own();
        if std::mem::replace(&mut times.silent_at, silent_at) > silent_at {
            self.sooner.notify_one();
        }
        times.stand_at = silent_at + self.turn_after(leader);
        times.rounds = 0;
    }

    pub fn hung_up(&self, seat: Seat) {
        let mut times = self.times.lock();
        if times.leader == Some(seat) {
            (times.heard_at, times.silent_at) = (None, Instant::now());
            times.stand_at = times.silent_at + self.turn_after(seat);
            self.sooner.notify_one();
        }
    }

    /// Whether a leader seems alive. It gives up a little early, because the candidate's clock
    /// started from another copy of the last heartbeat.
    pub fn has_leader(&self) -> bool {
        let times = self.times.lock();
        let least = times.patience.least();
        times.heard_at.is_some_and(|at| at.elapsed() < least - least / TURNS_PER_SILENCE)
    }

    /// Gives a round of voting, this replica's or another's, time to finish.
    pub fn await_round(&self) {
        let mut times = self.times.lock();
        let least = self.silence.as_micros() as u64 * (1 << (times.rounds / 2).min(DOUBLINGS_MAX));
        let wait = Duration::from_micros(self.random.range(least..2 * least + 1));
        times.stand_at = Instant::now() + wait + self.sync_time.allowance();
        times.rounds += 1;
    }

    /// The leader has named a successor, whose round of voting needs time too.
    pub fn await_successor(&self) {
        self.times.lock().handover_until = Instant::now() + self.sync_time.allowance();
    }

    /// For this long, it stands only if the others fail to elect a leader.
    pub fn sit_out(&self, time: Duration) {
        self.times.lock().sits_out_until = Instant::now() + time;
    }

    pub fn sits_out(&self) -> bool {
        Instant::now() < self.times.lock().sits_out_until
    }

    /// How long a winner may wait for its first answers.
    pub fn first_answer_time(&self) -> Duration {
        FIRST_ANSWER_SILENCES * self.silence + self.sync_time.allowance()
    }

    pub fn answered(&self, seat: Seat) {
        self.times.lock().answered[usize::from(seat)] = Instant::now();
    }

    /// The other seats with the time of their last answers, latest first.
    pub fn followers(&self) -> Vec<(Instant, Seat)> {
        let answered = self.times.lock().answered;
        let mut seats: Vec<_> =
            answered.into_iter().zip(0..).filter(|it| it.1 != self.seat).collect();
        seats.sort_by_key(|&(at, _)| std::cmp::Reverse(at));
        seats
    }

    /// Sleeps until `deadline`. If this process was itself stalled, sleeps a little more, so that
    /// it reads what has arrived before it blames anyone.
    pub async fn sleep_fairly(&self, deadline: Instant) {
        let deadline = deadline.max(Instant::now());
        sleep_until(deadline).await;
        let moment = self.times.lock().patience.least() / TURNS_PER_SILENCE;
        if deadline.elapsed() > moment {
            sleep(2 * moment).await;
        }
    }

    /// Waits until the leader has failed, and names it, or until it is time to stand.
    async fn next_alarm(&self) -> Option<Seat> {
        loop {
            let deadline = {
                let mut times = self.times.lock();
                let deadline = match times.leader {
                    Some(_) => times.silent_at,
                    None => (times.stand_at + SIT_OUT_SILENCES * self.silence)
                        .min(times.sits_out_until)
                        .max(times.stand_at.max(times.handover_until)),
                };
                if deadline <= Instant::now() {
                    return times.leader.take();
                }
                deadline
            };
            let slept_at = Instant::now();
            tokio::select! {
                () = self.sleep_fairly(deadline) => {}
                () = self.sooner.notified() => {}
            }
            if deadline.elapsed() > self.silence {
                self.was_paused(slept_at);
            }
        }
    }

    /// A write that spanned the pause may already have lengthened the wait for a successor.
    fn was_paused(&self, since: Instant) {
        self.sync_time.was_paused(since);
        let latest = Instant::now() + self.sync_time.allowance();
        let mut times = self.times.lock();
        times.handover_until = times.handover_until.min(latest);
    }
}

/// Stands for election whenever it is this replica's turn.
///
/// The time since it `began` to load its state counts as silence. That is wrong only if there is a
/// leader, whose followers will refuse the pre-vote.
pub(crate) async fn run(node: &Node, raft: &Raft, began: Instant) {
    // The status was reset when Raft started, so even the same leader is news.
    node.detector.times.lock().leader = None;
    node.detector.restart(began);
    loop {
        if let Some(leader) = node.detector.next_alarm().await {
            let patience = node.detector.times.lock().patience.own();
            tracing::info!(leader, ?patience, "the leader has hung up or fallen silent");
            node.role.lost(leader);
        } else if node.role.won().is_some() || !node.role.status().is_sound() {
            node.detector.restart(Instant::now());
        } else {
            node.detector.await_round();
            release_lease(raft).await;
            drop(raft.trigger().elect(true).await);
        }
    }
}

/// Frees `openraft` from its own, slower promise to stay loyal to the leader. Reads use no lease,
/// so nothing relies on that promise. A handover to nobody is its way to say so.
pub(crate) async fn release_lease(raft: &Raft) {
    if let Ok(vote) = raft.with_raft_state(|state| *state.vote_ref()).await {
        drop(raft.handle_transfer_leader(TransferLeaderRequest::new(vote, NOBODY, None)).await);
    }
}
