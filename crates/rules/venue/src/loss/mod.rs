//! The loss path. `watch` says whom to look at, and `review` finds breaches and bankruptcies. The
//! `sweep` closes bankrupt accounts, and `liquidation` attends to the rest. Accounts plan each
//! close (`closing`), and `rounds` takes many to the book together. What is left goes to the `fund`
//! (`backstop`), and then to opposite holders (`deleveraging`). What the fund cannot bear ends in a
//! `write_down`, whose `corrections` follow as marks in doubt return. A bankrupt's claim to have one
//! repaid goes to its counterparties (`passing`).

pub(crate) mod backstop;
mod closing;
mod corrections;
mod deferral;
mod deleveraging;
pub(crate) mod fund;
mod headroom;
mod lapses;
mod last_seizure;
pub(crate) mod liquidation;
mod margin_calls;
mod margin_to_free;
mod overtime;
mod passing;
pub(crate) mod proceeds;
pub(crate) mod review;
mod rounds;
mod seizing;
pub(crate) mod sweep;
pub(crate) mod watch;
pub(crate) mod write_down;
