//! The loss path. `watch` says whom to look at, and `review` finds breaches and bankruptcies. The
//! `sweep` closes bankrupt accounts, and `liquidation` attends to the rest. Positions go to the book
//! (`closing`), and then to the `fund` and to opposite holders (`backstop`). What the fund cannot
//! bear ends in a `write_down`.

mod backstop;
mod closing;
mod deferral;
pub(crate) mod fund;
mod lapses;
mod last_seizure;
pub(crate) mod liquidation;
mod margin_to_free;
pub(crate) mod review;
pub(crate) mod sweep;
pub(crate) mod watch;
pub(crate) mod write_down;
