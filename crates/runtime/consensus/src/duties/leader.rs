//! A leader's duties: appending proposals in order, recording replacements, and handing over when asked.

use std::collections::BTreeMap;
use std::time::Duration;

use openraft::ChangeMembers;
use openraft::impls::OneshotResponder;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use super::checks::ask_all;
use super::elections::step_down;
use crate::format::Block;
use crate::leadership::{first_answer_time, pulse_gap, successor};
use crate::node::Node;
use crate::raft::Raft;
use crate::{Member, Position, Refusal, Seat};

/// How long a handover may take before its caller is told that it failed.
const HANDOVER: Duration = Duration::from_secs(3);
const RECORD_RETRY: Duration = Duration::from_millis(100);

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
                    let successor = node.leadership.lock().last_to_answer();
                    step_down(node, raft, term, successor).await;
                }
            }
            Directive::StepDown { term, successor } => step_down(node, raft, term, successor).await,
        }
    }
}

/// Raft refuses writes unless a majority has answered something recent. On slow disks a term's first
/// answers are old when they arrive, and the next heartbeats make up for that.
async fn append_patiently(node: &Node, raft: &Raft, term: u64, block: Block) -> bool {
    let silence = node.config.tuning.silence;
    let deadline = Instant::now() + first_answer_time(silence, node.sync_time.allowance());
    while node.role.won() == Some(term) && Instant::now() < deadline {
        if append(raft, term, block.clone()).await {
            return true;
        }
        sleep(pulse_gap(silence)).await;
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
    let answers = ask_all(node, seats).await;
    let successor =
        successor(answers.iter().filter(|(_, it)| it.term == term)).ok_or(Refusal::NoSuccessor)?;
    drop(orders.send(Directive::StepDown { term, successor }));
    let mut status = node.role.watch();
    let elected = status.wait_for(|status| status.term > term && status.leader.is_some());
    let elected = timeout(HANDOVER, elected).await.ok().and_then(|status| status.ok()?.leader);
    elected.ok_or(Refusal::NoLeader)
}
