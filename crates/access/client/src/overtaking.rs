//! Which of its signer's shed orders a cancel bars.
//!
//! It bars all that open risk, since no client resends those. A close or a stop is resent, so it is
//! barred only by a cancel that could have removed it.

use wire::{Command, Instruction, OrderNames, OrderRef, RequestId, ShedOrder, Stamp};

/// What one command cancels or changes.
#[derive(Clone)]
pub struct Cancel {
    own: (RequestId, Stamp),
    targets: Vec<OrderNames>,
}

impl Cancel {
    pub fn of(command: &Command) -> Self {
        let target = |instruction: &Instruction| match *instruction {
            Instruction::Cancel { order }
            | Instruction::Amend { order, .. }
            | Instruction::Modify { order, .. } => Some(match order {
                OrderRef::ClientId(id) => OrderNames::client_id(id),
                // An order that has not run has no such id.
                OrderRef::Id(_) => OrderNames::ALL,
            }),
            Instruction::CancelAll { market } => {
                Some(market.map_or(OrderNames::NONE, OrderNames::market))
            }
            Instruction::CancelGroup { group } => Some(OrderNames::group(group)),
            _ => None,
        };
        let account = OrderNames::account_of(command);
        Self {
            own: (command.request, command.deadline),
            targets: command
                .action
                .instructions()
                .iter()
                .filter_map(target)
                .map(|it| it.and(account))
                .collect(),
        }
    }

    /// A command never bars an earlier copy of itself.
    pub fn bars(&self, shed: &ShedOrder) -> bool {
        (shed.request, shed.deadline) != self.own
            && self.targets.iter().any(|it| shed.names.may_have(*it))
    }
}
