//! The loss path: `watch` says whom to look at, `review` finds breaches, `liquidation` seizes and
//! uses the book, and `backstop` turns to the `fund` and then to profitable `holders`.

pub mod backstop;
pub mod fund;
pub mod holders;
pub mod liquidation;
pub mod queue;
pub mod review;
pub mod watch;
