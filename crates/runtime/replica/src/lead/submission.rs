//! A command on its way from its connection to a block.

use admission::senders::{Kind, Ticket};
use wire::{Command, Signed};

use super::logged::Names;
use crate::connection::Reply;

/// A long command counts a step for each this many bytes, which bounds a block's size. A single
/// order is just under it.
pub const COMMAND_BYTES_PER_STEP: usize = 256;

pub struct Submission {
    /// Boxed, since it passes through several queues.
    pub signed: Box<Signed>,
    pub arrived_at: u64,
    pub reply: Reply,
}

/// Commands that have been read from one connection, in order.
pub type Submissions = Vec<(Ticket, Submission)>;

/// What the queues need to know of a command that took so many `bytes` on that `connection`.
///
/// The thread that has decoded it makes this. The leader's would miss the cache on every instruction.
pub fn ticket_for(
    command: &Command,
    (connection, bytes, arrived_at): (u64, usize, u64),
    names: &Names,
) -> Ticket {
    let Command { signer, request, action, .. } = command;
    let kind = Kind::of(action);
    Ticket {
        sender: (connection, names.of_signer(signer)),
        request: names.of_request(signer, request),
        kind,
        // Anyone can mark an order as reduce-only, and no account has been read yet.
        served_as: if kind == Kind::Close { Kind::Order } else { kind },
        bytes,
        steps: action.steps().max(bytes.div_ceil(COMMAND_BYTES_PER_STEP)),
        waits_since: action.has_orders().then_some(arrived_at),
        is_barrier: action.is_barrier(),
    }
}
