//! Which of its signer's shed orders a cancel bars.
//!
//! It bars all that open risk, since no client resends those. A close or a stop is resent, so it is
//! barred only by a cancel that could have removed it.

use std::hash::{BuildHasher, Hash};

use foldhash::quality::FixedState;
use wire::{Action, Command, Instruction, OrderRef, ShedOrder};

/// A Bloom filter of markets, groups and client ids. A false match only bars an order that was shed.
type Names = u128;

fn name(kind: &str, id: impl Hash) -> Names {
    let hash = FixedState::default().hash_one((kind, id));
    hash.to_le_bytes().iter().fold(0, |bits, it| bits | 1 << (it % 128))
}

fn instructions(command: &Command) -> &[Instruction] {
    match &command.action {
        Action::Trade { instructions, .. } => instructions,
        _ => &[],
    }
}

/// A shed command, and what a cancel may call its orders.
#[derive(Clone, Copy)]
pub struct Shed {
    pub order: ShedOrder,
    names: Names,
}

impl Shed {
    /// `None` unless it has orders.
    pub fn of(command: &Command) -> Option<Self> {
        let order = ShedOrder::of(command)?;
        if command.action.opens_risk() {
            return Some(Self::for_any_cancel(order));
        }
        let mut names = 0;
        for instruction in instructions(command) {
            if let Some(new) = instruction.new_order() {
                names |= name("market", new.market) | name("client id", new.client_id);
            }
            if let Instruction::PlaceWith { options, .. } = instruction {
                names |= name("group", options.group);
            }
        }
        Some(Self { order, names })
    }

    pub fn for_any_cancel(order: ShedOrder) -> Self {
        Self { order, names: Names::MAX }
    }
}

/// What one command cancels or changes.
#[derive(Clone)]
pub struct Cancel {
    own: ShedOrder,
    targets: Vec<Names>,
}

impl Cancel {
    pub fn of(command: &Command) -> Self {
        let target = |instruction: &Instruction| match *instruction {
            Instruction::Cancel { order }
            | Instruction::Amend { order, .. }
            | Instruction::Modify { order, .. } => Some(match order {
                OrderRef::ClientId(id) => name("client id", Some(id)),
                // An order that has not run has no such id.
                OrderRef::Id(_) => Names::MAX,
            }),
            Instruction::CancelAll { market } => Some(market.map_or(0, |it| name("market", it))),
            Instruction::CancelGroup { group } => Some(name("group", Some(group))),
            _ => None,
        };
        Self {
            own: ShedOrder { request: command.request, deadline: command.deadline },
            targets: instructions(command).iter().filter_map(target).collect(),
        }
    }

    /// A command never bars an earlier copy of itself.
    pub fn bars(&self, shed: &Shed) -> bool {
        shed.order != self.own && self.targets.iter().any(|it| it & !shed.names == 0)
    }
}
