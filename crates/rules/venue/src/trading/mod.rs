//! Orders: `entry` admits them, `matching` meets them with the book, and `fills` settles trades.
//! `triggers` does the same for those that are held as stops, and `voiding` cancels many at once.
//! `exits` ends reduce-only orders with their position.

pub(crate) mod agents;
mod amendment;
pub(crate) mod deposits;
mod depth;
pub(crate) mod entry;
mod exits;
pub(crate) mod fees;
pub(crate) mod fills;
mod form;
pub(crate) mod matching;
mod own_orders;
pub(crate) mod resting;
pub(crate) mod switches;
mod triggers;
pub(crate) mod voiding;
