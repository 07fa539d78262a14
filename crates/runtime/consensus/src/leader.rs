//! A leader's duties: appending proposals in order, recording replacements, and stepping down.

use std::collections::BTreeMap;
use std::time::Duration;

use openraft::ChangeMembers;
use openraft::async_runtime::WatchReceiver;
use openraft::impls::OneshotResponder;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use crate::net::Traffic;
use crate::net::protocol::Request;
use crate::node::Node;
use crate::patience::pulse_gap;
use crate::raft::{Block, Raft};
use crate::watchdog::{self, Health};
use crate::{Member, Position, Refusal, Seat};

/// How long a handover may take before its caller is told that it failed.
const HANDOVER: Duration = Duration::from_secs(3);
const RECORD_RETRY: Duration = Duration::from_millis(100);
/// A leader is busy if its log grew by this much in the time of a round of pulses. That is 24 blocks
/// a second by default, and an idle ledger makes 10 to 15.
const BUSY_ENTRIES_MIN: u64 = 12;
const ROUND_PULSES: u32 = 16;

/// Directives are carried out in the sequence given, and only in their own term.
pub(crate) enum Directive {
    Propose { term: u64, block: Block },
    StepDown { term: u64, successor: Seat },
}

pub(crate) async fn carry_out(
    node: &Node,
    raft: &Raft,
    orders: &mut mpsc::UnboundedReceiver<Directive>,
) {
    while let Some(order) = orders.recv().await {
        match order {
            Directive::Propose { term, block } => {
                if !append_patiently(node, raft, term, block).await {
                    // Resigning keeps the blocks behind this one out too, so the log has no gap.
                    step_down(node, raft, term, node.detector.followers()[0].1).await;
                }
            }
            Directive::StepDown { term, successor } => step_down(node, raft, term, successor).await,
        }
    }
}

/// Raft refuses writes unless a majority has answered something recent. On slow disks a term's first
/// answers are old when they arrive, and the next heartbeats make up for that.
async fn append_patiently(node: &Node, raft: &Raft, term: u64, block: Block) -> bool {
    let deadline = Instant::now() + node.detector.first_answer_time();
    while node.role.won() == Some(term) && Instant::now() < deadline {
        if append(raft, term, block.clone()).await {
            return true;
        }
        sleep(pulse_gap(node.config.tuning.silence)).await;
    }
    false
}

/// Tells whether the block entered the log. It does not wait for the disk.
async fn append(raft: &Raft, term: u64, block: Block) -> bool {
    let (responder, mut outcome) = OneshotResponder::new_pair();
    let leader = Position { term, index: 0 }.raft().leader_id;
    let sent = raft.write(block).with_leader(leader).responder(responder).await;
    // Raft handles calls in order, so by the end of this one it has refused the block or never will.
    let handled = raft.with_raft_state(|_| ()).await;
    sent.and(handled).is_ok() && !matches!(outcome.try_recv(), Ok(Err(_)))
}

pub(crate) async fn step_down(node: &Node, raft: &Raft, term: u64, successor: Seat) {
    if node.role.resign(term) {
        tracing::info!(term, successor, "stepping down");
        node.detector.restart(Instant::now());
        node.detector.await_successor();
        drop(raft.trigger().transfer_leader(successor.into()).await);
    }
}

fn pulse(node: &Node, is_last: bool) {
    let request = Request::Pulse { is_last };
    node.peers.seats().for_each(|seat| node.peers.tell(seat, Traffic::Control, request.clone()));
}

/// Sends pulses from winning a term until its first entry has committed. A follower gets no second
/// heartbeat until it has synced its answer to the first, and must not take that time for silence.
pub(crate) async fn pulse_while_new(node: &Node) {
    let (silence, mut status) = (node.config.tuning.silence, node.role.watch());
    let mut last_won = None;
    loop {
        let Some(term) = node.role.won().filter(|term| Some(*term) != last_won) else {
            drop(status.changed().await);
            continue;
        };
        last_won = Some(term);
        let deadline = Instant::now() + node.detector.first_answer_time();
        let is_new = || node.role.won() == last_won && node.role.status().leading.is_none();
        while is_new() && Instant::now() < deadline {
            pulse(node, true);
            sleep(pulse_gap(silence)).await;
        }
    }
}

/// Sends pulses while blocks are frequent, so that followers can notice a failure sooner.
pub(crate) async fn pulse_while_busy(node: &Node, raft: &Raft) {
    let gap = pulse_gap(node.config.tuning.silence);
    let last_index = || raft.metrics().borrow_watched().last_log_index.unwrap_or(0);
    let (mut status, mut is_busy) = (node.role.watch(), false);
    loop {
        if status.wait_for(|status| status.leading.is_some()).await.is_err() {
            return;
        }
        let (term, first) = (node.role.won(), last_index());
        if is_busy {
            for _ in (0..ROUND_PULSES).take_while(|_| node.role.won() == term) {
                pulse(node, false);
                sleep(gap).await;
            }
        } else {
            sleep(gap * ROUND_PULSES).await;
        }
        let stays_busy = node.role.won() == term && last_index() >= first + BUSY_ENTRIES_MIN;
        if std::mem::replace(&mut is_busy, stays_busy) && !stays_busy {
            pulse(node, true);
        }
    }
}

/// Steps down when a majority stops answering, so that clients look elsewhere.
pub(crate) async fn watch_majority(node: &Node, raft: &Raft) {
    let silence = node.config.tuning.silence;
    let mut status = node.role.watch();
    loop {
        let Some(term) = node.role.won() else {
            drop(status.changed().await);
            continue;
        };
        let mut deadline = Instant::now() + node.detector.first_answer_time();
        while node.role.won() == Some(term) {
            tokio::select! {
                () = node.detector.sleep_fairly(deadline) => {}
                _ = status.changed() => if node.role.status().leading.is_none() { continue },
            }
            let followers = node.detector.followers();
            deadline = followers[1].0 + silence + silence / 4;
            if deadline <= Instant::now() {
                step_down(node, raft, term, followers[0].1).await;
            }
        }
    }
}

/// Steps down for a replica that is ready, while this one is still executing earlier terms.
///
/// Votes go by the log, so the winner may be far behind in executing it, as after a restart. A
/// successor has already executed into this term, so the leadership cannot go round in circles.
pub(crate) async fn yield_while_behind(node: &Node, raft: &Raft) {
    let mut status = node.role.watch();
    let behind_in = || node.role.won().filter(|_| node.role.status().leading.is_none());
    loop {
        let Some(term) = behind_in() else {
            drop(status.changed().await);
            continue;
        };
        sleep(node.config.tuning.silence).await;
        let ready = |health: &Health| health.applied_term == term;
        if behind_in() == Some(term)
            && let Some(successor) = best_successor(node, node.peers.seats(), ready).await
            && behind_in() == Some(term)
        {
            step_down(node, raft, term, successor).await;
        }
    }
}

/// The one of `seats` with the longest log, among those that answer and are sound and `ready`. One that
/// is not [fit](Health::is_fit) comes last.
async fn best_successor(
    node: &Node,
    seats: impl Iterator<Item = Seat>,
    ready: impl Fn(&Health) -> bool,
) -> Option<Seat> {
    let answers = watchdog::ask_all(node, seats).await.into_iter();
    let able = answers.filter(|(_, health)| health.is_sound && ready(health));
    able.max_by_key(|(seat, health)| (health.is_fit(), !health.sits_out, health.last, *seat))
        .map(|(seat, _)| seat)
}

/// Writes each seat's new holder into the log, which is what lets that holder get a floor.
pub(crate) async fn record_replacements(node: &Node, raft: &Raft) {
    let (mut status, mut roster) = (node.role.watch(), node.roster.watch());
    loop {
        let members = roster.borrow_and_update().members.clone();
        let leading = status.borrow_and_update().leading.is_some();
        let mut unrecorded = BTreeMap::new();
        for (seat, member) in (0..).zip(members) {
            if leading && committed_generation(raft, seat).await < Some(member.generation) {
                unrecorded.insert(u64::from(seat), member);
            }
        }
        if unrecorded.is_empty() {
            tokio::select! { _ = status.changed() => {}, _ = roster.changed() => {} }
        } else if raft.change_membership(ChangeMembers::SetNodes(unrecorded), false).await.is_err()
        {
            sleep(RECORD_RETRY).await;
        }
    }
}

/// The generation of the holder of `seat`, according to the committed log.
pub(crate) async fn committed_generation(raft: &Raft, seat: Seat) -> Option<u64> {
    let holder = raft.with_raft_state(move |state| {
        state.membership_state.committed().get_node(&seat.into()).map(|it: &Member| it.generation)
    });
    holder.await.ok().flatten()
}

/// Hands leadership to `to`, or to the sound replica with the longest log, and waits for it.
pub(crate) async fn hand_over(
    node: &Node,
    orders: &mpsc::UnboundedSender<Directive>,
    to: Option<Seat>,
) -> Result<Seat, Refusal> {
    let term = node.role.status().leading.ok_or(Refusal::NotLeader)?;
    if to == Some(node.config.seat) {
        return Ok(node.config.seat);
    }
    let seats = node.peers.seats().filter(|&seat| to.is_none_or(|to| to == seat));
    let successor = best_successor(node, seats, |health| health.term == term).await;
    let successor = successor.ok_or(Refusal::NoSuccessor)?;
    drop(orders.send(Directive::StepDown { term, successor }));
    let mut status = node.role.watch();
    let elected = status.wait_for(|status| status.term > term && status.leader.is_some());
    let elected = timeout(HANDOVER, elected).await.ok().and_then(|status| status.ok()?.leader);
    elected.ok_or(Refusal::NoLeader)
}
