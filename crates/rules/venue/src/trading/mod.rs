//! Orders: `entry` admits them, `matching` meets them with the book, and `fills` settles trades.
//! `triggers` does the same for those that are held as stops, and `voiding` cancels many at once.

pub(crate) mod agents;
mod amendment;
pub(crate) mod deposits;
mod depth;
pub(crate) mod entry;
pub(crate) mod fees;
pub(crate) mod fills;
mod form;
pub(crate) mod matching;
mod own_orders;
pub(crate) mod resting;
pub(crate) mod switches;
mod triggers;
mod upgrade;
pub(crate) mod voiding;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::state::queue::Queue;

/// What is left to do about orders without a command.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Timers {
    switches: switches::Switches,
    /// Accounts that may have void orders to remove.
    voiding: Queue,
    /// The market whose stops are next served first.
    next_market: u16,
    /// How many markets have yet to be sampled for funding.
    unsampled: u16,
}

impl Timers {
    pub fn is_behind(&self, now: wire::Stamp) -> bool {
        !self.voiding.is_empty() || self.switches.due(now).is_some() || self.unsampled > 0
    }
}
