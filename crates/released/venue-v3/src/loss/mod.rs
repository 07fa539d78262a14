//! The loss path. `watch` says whom to look at, and `review` finds breaches and bankruptcies. The
//! `sweep` closes bankrupt accounts, and `liquidation` attends to the rest. Positions go to the book
//! (`closing`), and then to the `fund` and to opposite holders (`backstop`). What the fund cannot
//! bear ends in a `write_down`.

pub mod backstop;
pub mod closing;
pub mod fund;
pub mod lapses;
pub mod last_seizure;
pub mod liquidation;
pub mod margin_to_free;
pub mod review;
pub mod sweep;
pub mod watch;
pub mod write_down;
