//! Orders: `entry` admits them, `matching` meets them with the book, and `fills` settles trades.
//! `triggers` does the same for those that are held as stops, and `voiding` cancels many at once.

pub mod agents;
pub mod amendment;
pub mod deposits;
pub mod depth;
pub mod entry;
pub mod fees;
pub mod fills;
pub mod form;
pub mod matching;
pub mod own_orders;
pub mod resting;
pub mod switches;
pub mod triggers;
pub mod upgrade;
pub mod voiding;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::state::queue::Queue;

/// What is left to do about orders without a command.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Timers {
    pub switches: switches::Switches,
    /// Accounts that may have void orders to remove.
    pub voiding: Queue,
    /// The market whose stops are next served first.
    pub next_market: u16,
    /// How many markets have yet to be sampled for funding.
    pub unsampled: u16,
}

impl Timers {
    pub fn is_behind(&self, now: wire::Stamp) -> bool {
        !self.voiding.is_empty() || self.switches.due(now).is_some() || self.unsampled > 0
    }
}
