//! A leader keeps its place only by doing a leader's work. None of this bears on safety.
//!
//! Whenever some of that work stands still, the leader asks its followers how they are. It steps down
//! only if their answers put the fault on its own side, round after round, and one of them is fit to
//! take over. So slow disks depose nobody, and nor does a hang that all five share.

mod health;
mod probes;
mod symptoms;

use std::time::Duration;

use tokio::time::{Instant, sleep};

pub use health::Vitals;
pub(crate) use health::{Health, Signs, ask_all};
use probes::Probes;
use symptoms::{Own, Round, Symptom};

use crate::Seat;
use crate::leader::step_down;
use crate::node::Node;
use crate::raft::Raft;

/// The rest between two rounds.
const ROUND_GAP: Duration = Duration::from_millis(250);
/// A symptom must last this long, and two silences more. That is 2 s by default.
const PATIENCE: Duration = Duration::from_millis(1_500);
/// It must also be seen this many times in a row, since a process that was paused has seen nothing.
const ROUNDS_MIN: u32 = 4;
/// A full queue of blocks shows that the trouble began seconds ago, so it is only confirmed.
const CLOGGED_ROUNDS_MIN: u32 = 2;
/// How long a replica that has stepped down lets the others lead.
const SIT_OUT: Duration = Duration::from_secs(15);
/// That doubles each time, up to this many times, until the replica has been well for [`MEMORY`].
const DOUBLINGS_MAX: u32 = 3;
const MEMORY: Duration = Duration::from_secs(300);
/// Anyone can claim to miss a leader that others reach, so that ends no term which is younger.
const MISSED_TERM_MIN: Duration = Duration::from_secs(30);
/// It must go on this long, since a client that finds a busy leader slow makes the same claim.
const MISSED_PATIENCE: Duration = Duration::from_secs(5);
/// The followers are asked about it in one round of this many.
const MISSED_ONE_IN: u64 = 4;

/// How often this replica has stepped down of late.
#[derive(Default)]
struct Repeats {
    doublings: u32,
    forgotten_at: Option<Instant>,
}

impl Repeats {
    fn factor(&self) -> u32 {
        if self.forgotten_at > Some(Instant::now()) { 1 << self.doublings } else { 1 }
    }

    /// Counts one more, and returns how long to sit out for it.
    fn add(&mut self) -> Duration {
        let factor = self.factor();
        self.doublings = (factor.ilog2() + 1).min(DOUBLINGS_MAX);
        self.forgotten_at = Some(Instant::now() + MEMORY);
        SIT_OUT * factor
    }
}

pub(crate) async fn run(node: &Node, raft: &Raft) {
    let mut status = node.role.watch();
    // What a stranger can cause is counted apart, so that it cannot keep a sick leader in place.
    let (mut sick, mut unreached) = (Repeats::default(), Repeats::default());
    loop {
        let Some(term) = node.role.won() else {
            drop(status.changed().await);
            continue;
        };
        let probes = Probes::default();
        let (symptom, successor) = tokio::select! {
            biased;
            _ = status.wait_for(|status| status.term != term) => continue,
            () = probes.run(node) => unreachable!("probing never ends"),
            verdict = watch(node, term, &probes, || sick.factor()) => match verdict {
                Some(verdict) => verdict,
                None => continue,
            },
        };
        tracing::warn!(term, successor, "this leader is giving up its place: {symptom}");
        match symptom {
            Symptom::Missed => {}
            Symptom::Unreached => node.detector.sit_out(unreached.add()),
            _ => {
                let time = sick.add();
                node.detector.sit_out(time);
                *node.signs.sick_until.lock() = Some(Instant::now() + time);
            }
        }
        step_down(node, raft, term, successor).await;
    }
}

/// Waits until this replica should give `term` up, and says why and to whom. `None` if it already has.
async fn watch(
    node: &Node,
    term: u64,
    probes: &Probes,
    factor: impl Fn() -> u32,
) -> Option<(Symptom, Seat)> {
    let mut before = Own::read(node, term, probes);
    // Each symptom of the last round, with when it was first seen and how often.
    let mut streaks: Vec<(Symptom, Instant, u32)> = vec![];
    let (began, mut number) = (Instant::now(), 0);
    loop {
        sleep(ROUND_GAP).await;
        number += 1;
        node.role.won().filter(|won| *won == term)?;
        let now = Own::read(node, term, probes);
        let seeks_clients = began.elapsed() >= MISSED_TERM_MIN
            && (number % MISSED_ONE_IN == 0 || streaks.iter().any(|it| it.0 == Symptom::Missed));
        let mut round = Round { before, now: now.clone(), seeks_clients, ..Round::default() };
        if round.is_suspect() {
            round.followers = ask_all(node, node.peers.seats()).await;
        }
        if round.may_be_cut_off() {
            round.better_placed = health::better_placed(node, &round.followers).await;
        }
        let extend = |symptom| match streaks.iter().find(|it| it.0 == symptom) {
            Some(&(_, since, rounds)) => (symptom, since, rounds + 1),
            None => (symptom, Instant::now(), 1),
        };
        streaks = round.symptoms().map(extend).collect();
        for &(symptom, since, rounds) in &streaks {
            let has_lasted = match symptom {
                Symptom::Clogged => rounds >= CLOGGED_ROUNDS_MIN,
                _ => rounds >= ROUNDS_MIN && since.elapsed() >= patience(node, symptom, factor()),
            };
            if has_lasted && let Some(successor) = round.successor(symptom) {
                return Some((symptom, successor));
            }
        }
        before = now;
    }
}

fn patience(node: &Node, symptom: Symptom, factor: u32) -> Duration {
    let usual = PATIENCE + 2 * node.config.tuning.silence;
    let pace = node.signs.pace().unwrap_or_default();
    match symptom {
        // A large block on a slow link looks like one that is lost, and must get through in the end.
        Symptom::Undelivered if node.role.status().leading.is_some() => usual * factor,
        Symptom::Undelivered => usual.max(node.detector.first_answer_time()) * factor,
        // Either may wait for a connection to be dialled afresh, and a floor for a few syncs too.
        Symptom::NoFloor | Symptom::Narrow => (usual + node.detector.first_answer_time()) * factor,
        Symptom::NoBlocks => usual + pace,
        Symptom::CutOff => usual + pace + node.detector.sync_time.allowance(),
        Symptom::Missed => usual.max(MISSED_PATIENCE),
        _ => usual,
    }
}
