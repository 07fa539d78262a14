//! The loss path. `watch` says whom to look at, and `review` finds breaches and bankruptcies. The
//! `sweep` closes bankrupt accounts, and `liquidation` attends to the rest. Accounts plan each
//! close (`closing`), and `rounds` takes many to the book together. What is left goes to the `fund`
//! (`backstop`), and then to opposite holders (`deleveraging`). What the fund cannot bear ends in a
//! `write_down`.

pub mod backstop;
pub mod closing;
pub mod deferral;
pub mod deleveraging;
pub mod fund;
pub mod lapses;
pub mod last_seizure;
pub mod liquidation;
pub mod margin_calls;
pub mod margin_to_free;
pub mod proceeds;
pub mod review;
pub mod rounds;
pub mod seizing;
pub mod sweep;
pub mod watch;
pub mod write_down;
