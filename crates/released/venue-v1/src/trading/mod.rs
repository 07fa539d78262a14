//! Orders: `entry` admits them, `matching` meets them with the `book`, and `fills` settles trades.

pub mod agents;
pub mod book;
pub mod entry;
pub mod fills;
pub mod matching;
pub mod orders;
pub mod resting;
pub mod timers;
