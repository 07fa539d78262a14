//! The loss path: `watch` says whom to look at, `review` finds breaches, `liquidation` seizes and
//! uses the book, and `backstop` turns to the `fund` and then to profitable `holders`.

pub(crate) mod backstop;
pub(crate) mod fund;
pub(crate) mod holders;
pub(crate) mod liquidation;
mod queue;
pub(crate) mod review;
pub(crate) mod watch;
