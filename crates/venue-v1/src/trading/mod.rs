//! Orders: `entry` admits them, `matching` meets them with the `book`, and `fills` settles trades.

pub(crate) mod agents;
pub(crate) mod book;
pub(crate) mod entry;
pub(crate) mod fills;
pub(crate) mod matching;
pub(crate) mod orders;
pub(crate) mod resting;
pub(crate) mod timers;
