//! Which of its signer's shed orders a cancel bars.
//!
//! It bars all that open risk, since no client resends those. A close or a stop is resent, so it is
//! barred only by a cancel that could have removed it.
//!
//! It spares an order that the same client was asked for later. A client shows that by counting its
//! calls, from a random start, in the first eight bytes of their request ids.

mod shed_orders;

use wire::{
    Command, DEADLINE_MAX, Instruction, OrderName, OrderRef, OrderScope, RequestId, ShedOrder,
    Stamp,
};

pub use shed_orders::{Numbered, Overtaken, ShedOrders};

/// More calls than a client makes in a cancel's life. A random id passes for one of them once in 2^38.
const CALLS_AHEAD_MAX: u64 = 1 << 26;

/// What one command cancels or changes.
#[derive(Clone)]
pub struct Cancel {
    own: (RequestId, Stamp),
    targets: Vec<OrderName>,
    /// It cannot run before this.
    runs_from: Stamp,
}

impl Cancel {
    pub fn of(command: &Command) -> Self {
        let target = |instruction: &Instruction| match *instruction {
            Instruction::Cancel { order }
            | Instruction::Amend { order, .. }
            | Instruction::Modify { order, .. } => match order {
                OrderRef::ClientId(id) => Some(OrderScope::ClientId(id)),
                // An order that has not run has no such id.
                OrderRef::Id(_) => None,
            },
            Instruction::CancelAll { market } => {
                Some(market.map_or(OrderScope::All, OrderScope::Market))
            }
            Instruction::CancelGroup { group } => Some(OrderScope::Group(group)),
            _ => None,
        };
        let scopes = command.action.instructions().iter().filter_map(target);
        Self {
            own: (command.request, command.deadline),
            targets: scopes.map(|it| it.name_in(command)).collect(),
            runs_from: Stamp(command.deadline.0.saturating_sub(DEADLINE_MAX.0)),
        }
    }

    /// The same cancel, for a caller that knows the ledger's time.
    pub fn at(self, now: Stamp) -> Self {
        Self { runs_from: now, ..self }
    }

    /// A command never bars an earlier copy of itself. It takes orders that expired before it could
    /// run, so that no later cancel looks at them again.
    pub fn bars(&self, ShedOrder { request, deadline, names }: &ShedOrder) -> bool {
        if *deadline < self.runs_from {
            return true;
        }
        let calls_ahead = request.number().wrapping_sub(self.own.0.number());
        (*request, *deadline) != self.own
            && !(1..CALLS_AHEAD_MAX).contains(&calls_ahead)
            && (names.is_empty() || self.targets.iter().any(|it| names.binary_search(it).is_ok()))
    }
}
