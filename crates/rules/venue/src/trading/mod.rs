//! Orders. A block's commands run in `rounds` of three phases, each of which divides among threads.
//!
//! 1. Accounts check their instructions (`admission`), and send `requests` to the markets.
//! 2. In a `pass` of the markets, each one's `matcher` meets `incoming` orders with its book
//!    (`matching`). It only reads accounts, so it is `clearing` that keeps markets from spending the
//!    same margin, most often by the short path of `covering`. `fills` and `resting` note what each `participant` is left with.
//! 3. Accounts take that over (`settling`).
//!
//! `triggers` fires the orders that are held as stops, `voiding` cancels many at once, and `exits`
//! ends reduce-only orders with their position. An order's `options` give it `brackets`, a `trailing`
//! trigger, an expiry among the `alarms`, or one of the `groups`, which may have `protection`.

pub(crate) mod admission;
pub(crate) mod agents;
pub(crate) mod alarms;
mod amendment;
pub(crate) mod backlog;
mod brackets;
pub(crate) mod clearing;
mod covering;
pub(crate) mod deposits;
mod exits;
pub(crate) mod fees;
mod fillable;
pub(crate) mod fills;
mod form;
mod groups;
pub(crate) mod impact;
mod incoming;
pub(crate) mod lookahead;
mod markets;
pub(crate) mod matcher;
pub(crate) mod matching;
pub(crate) mod missed_time;
mod options;
mod own_orders;
mod participant;
pub(crate) mod pass;
mod protection;
mod replacing;
mod requests;
mod resting;
pub(crate) mod rounds;
pub(crate) mod scratch;
mod settling;
pub(crate) mod switches;
pub(crate) mod trailing;
mod triggers;
mod voiding;
