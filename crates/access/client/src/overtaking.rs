//! Which of its signer's shed orders a cancel bars.
//!
//! It bars all that open risk, since no client resends those. A close or a stop is resent, so it is
//! barred only by a cancel that could have removed it.

use wire::{Command, Instruction, OrderName, OrderRef, OrderScope, RequestId, ShedOrder, Stamp};

/// What one command cancels or changes.
#[derive(Clone)]
pub struct Cancel {
    own: (RequestId, Stamp),
    targets: Vec<OrderName>,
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
        }
    }

    /// A command never bars an earlier copy of itself.
    pub fn bars(&self, ShedOrder { request, deadline, names }: &ShedOrder) -> bool {
        (*request, *deadline) != self.own
            && (names.is_empty() || self.targets.iter().any(|it| names.binary_search(it).is_ok()))
    }
}
