//! Makes a shed order's refusal final, if its sender takes no gateway's word for it.
//!
//! A gateway still has the order, and could send it again. So the leader names it in its next block, by
//! 16 bytes and with no check of its signature. Once that block has run, the order never can, and its
//! sender gets a signed receipt. Whatever fails here ends in a plain refusal. See journal/final-refusals.md.

use std::sync::Arc;

use ledger::Reading;
use parking_lot::Mutex;
use wire::*;

use super::receipts::send_signed;
use crate::connection::Reply;
use crate::execute::{LiveState, Reader};
use crate::node::Node;

/// An order with longer to live is left to its sender's barrier. The default is 3 s.
const LIFE_MAX: Span = Span::seconds(4);
/// One order is revoked in so many microseconds at most, since unchecked ones cost a stranger nothing.
/// That is about a tenth of the executing thread, and 5 MB of state.
const MICROS_PER_ORDER: u64 = 12;
/// So many may come at once, and wait for a block. A burst is shed within a few milliseconds.
const BURST_MAX: usize = 8_192;
/// A block revokes so many in about a millisecond.
const BLOCK_ORDERS_MAX: usize = 4 * REVOCATIONS_MAX;

/// The connections' thread and the leader's share it. It takes orders only while a term revokes them.
#[derive(Default)]
pub struct Revoker(Mutex<Option<Queue>>);

struct Queue {
    orders: Vec<(CommandId, Reply)>,
    /// How many more it takes, and when that was last raised.
    room: usize,
    filled_at: u64,
    /// The latest deadline that it takes.
    deadline_max: Stamp,
}

/// The orders that one block revokes.
#[derive(Default)]
pub struct Revoked(Vec<(CommandId, Reply)>);

impl Revoker {
    /// Refuses a command as `overloaded`, now or once it has been revoked.
    pub fn shed(&self, command: &Command, reply: Reply) {
        let takes = |it: &Queue| it.room > 0 && command.deadline <= it.deadline_max;
        // Nobody but its signer may stop a cancel or an exit.
        let is_wanted = reply.signed_as.is_some() && command.action.opens_risk();
        if is_wanted && self.0.lock().as_ref().is_some_and(takes) {
            let id = command.id();
            if let Some(queue) = self.0.lock().as_mut().filter(|it| takes(it)) {
                queue.room -= 1;
                return queue.orders.push((id, reply));
            }
        }
        reply.shed();
    }

    pub(super) fn has_orders(&self) -> bool {
        self.0.lock().as_ref().is_some_and(|it| !it.orders.is_empty())
    }

    /// The orders for the block that is cut `now`, with this `stamp`. More are taken from then on.
    pub(super) fn take(&self, stamp: Stamp, now: u64) -> Revoked {
        let (mut queue, deadline_max) = (self.0.lock(), stamp.after(LIFE_MAX));
        let new = || Queue { orders: vec![], room: BURST_MAX, filled_at: now, deadline_max };
        let queue = queue.get_or_insert_with(new);
        let taken = Vec::from_iter(queue.orders.drain(..queue.orders.len().min(BLOCK_ORDERS_MAX)));
        let earned = ((now - queue.filled_at) / MICROS_PER_ORDER) as usize;
        queue.room = (queue.room + earned).min(BURST_MAX - queue.orders.len());
        (queue.filled_at, queue.deadline_max) = (now, deadline_max);
        Revoked(taken)
    }

    /// Refuses those that wait, and takes no more.
    pub(super) fn close(&self) {
        let queue = self.0.lock().take();
        queue.into_iter().for_each(|it| Revoked(it.orders).refuse());
    }
}

impl Revoked {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The commands that revoke them, in a block with this `stamp`.
    pub fn commands(&self, node: &Node, stamp: Stamp) -> impl Iterator<Item = Verified> {
        self.0.chunks(REVOCATIONS_MAX).map(move |chunk| {
            let orders = chunk.iter().map(|(it, _)| Revocation::of(it.deadline, it.digest));
            let (key, (deployment, ledger)) = (&node.config.identity, node.config.origin());
            let command = Command {
                deployment,
                ledger,
                signer: key.public(),
                request: RequestId(node.host.random.bytes()),
                deadline: stamp,
                action: Action::Revoke { orders: orders.collect() },
            };
            Verified::checked_before(command.sign(key))
        })
    }

    /// Tells their senders no more than that these copies entered no log.
    pub fn refuse(self) {
        self.0.iter().for_each(|(_, reply)| reply.shed());
    }

    /// Answers once the `block` that revokes them has run. Only the state knows whether an earlier copy has.
    pub async fn answer(self, node: Arc<Node>, state: Reader, block: u64) {
        let ask = || {
            let ids = Vec::from_iter(self.0.iter().map(|(id, _)| *id));
            state
                .visit(move |state| never_run(state.filter(|it| it.block().number >= block)?, &ids))
        };
        // Asked at the commit, this comes straight after that block, and behind no later one.
        let mut found = ask().await;
        if found.is_none() {
            let mut heads = node.head.clone();
            _ = heads.wait_for(|it| it.as_ref().is_some_and(|it| it.block.number >= block)).await;
            found = ask().await;
        }
        let Some((stamp, never)) = found.filter(|_| node.require_sound().is_ok()) else {
            return self.refuse();
        };
        let (receipt, mut never) = (Receipt::of_shed(stamp), never.into_iter().peekable());
        let mut to_sign = Vec::with_capacity(self.0.len());
        for (id, reply) in self.0 {
            match never.next_if_eq(&id).and(reply.signed_as) {
                Some(encoding) => {
                    let encoded = EncodedReceipt::new(id.digest, &receipt, encoding, |it| it);
                    to_sign.push((reply, encoded));
                }
                None => reply.shed(),
            }
        }
        node.metrics.revoked.inc_by(to_sign.len() as u64);
        send_signed(&node.config, to_sign);
    }
}

/// The state's stamp, and those of the `orders` that have not run and never can, in order.
fn never_run(state: &mut dyn LiveState, orders: &[CommandId]) -> Option<(Stamp, Vec<CommandId>)> {
    let mut never = Vec::with_capacity(orders.len());
    for chunk in orders.chunks(REVOCATIONS_MAX) {
        if let Reading::Done(answer) = state.read(&Query::Revoked { orders: chunk.to_vec() })
            && let Ok(View::Revoked(listed)) = answer()
        {
            never.extend(listed);
        }
    }
    Some((state.block().stamp, never))
}
