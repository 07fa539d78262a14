//! The kinds of command that have room and turns of their own in overload.

use crate::Action;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
pub enum CommandKind {
    /// A command that [reduces risk](Action::reduces_risk) and places no order.
    Cancel,
    /// One that places only reduce-only orders.
    Close,
    Order,
}

impl CommandKind {
    /// What a step costs in turns. Each kind gets twice the steps of the next. With strict priority,
    /// anyone could stop all trading by cancelling.
    pub const fn cost(self) -> u64 {
        1 << self as u64
    }

    pub fn of(action: &Action) -> Self {
        match (action.reduces_risk(), action.has_orders()) {
            (false, _) => Self::Order,
            (true, true) => Self::Close,
            (true, false) => Self::Cancel,
        }
    }
}
