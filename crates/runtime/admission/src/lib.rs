//! Who is served next, and who is refused, when a server has more work than it can do.
//!
//! There is no I/O here. Callers pass the time in, in microseconds, except to [`turns`], whose callers wait.
//!
//! - A leader's commands wait in a [`queue`]. Once it is crowded, [`senders`] take turns.
//! - [`classes`] shares a block between kinds of work.
//! - [`shedding`] and [`backlog`] bound an order's wait, and [`windows`] sheds the busiest senders' orders sooner.
//! - [`share`] and [`turns`] divide a server's space and its workers between connections.

pub mod backlog;
pub mod classes;
pub mod drain;
pub mod fair;
pub mod queue;
pub mod senders;
pub mod share;
pub mod shedding;
pub mod turns;
pub mod voids;
mod weights;
pub mod windows;

pub use weights::{Trader, Turn};
