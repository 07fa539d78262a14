//! Orders. A block's commands run in `rounds` of three phases, each of which divides among threads.
//!
//! 1. Accounts check their instructions (`admission`), and send `requests` to the markets.
//! 2. In a `pass` of the markets, each one's `matcher` meets `incoming` orders with its book
//!    (`matching`). It only reads accounts, so it is `clearing` that keeps markets from spending the
//!    same margin, and `fills` and `resting` note what each `participant` is left with.
//! 3. Accounts take that over (`settling`).
//!
//! `triggers` fires the orders that are held as stops, `voiding` cancels many at once, and `exits`
//! ends reduce-only orders with their position. An order's `options` give it `brackets`, a `trailing`
//! trigger, an expiry among the `alarms`, or one of the `groups`, which may have `protection`.

pub mod admission;
pub mod agents;
pub mod alarms;
pub mod amendment;
pub mod backlog;
pub mod brackets;
pub mod clearing;
pub mod deposits;
pub mod exits;
pub mod fees;
pub mod fillable;
pub mod fills;
pub mod form;
pub mod groups;
pub mod impact;
pub mod incoming;
pub mod lookahead;
pub mod matcher;
pub mod matching;
pub mod missed_time;
pub mod options;
pub mod own_orders;
pub mod participant;
pub mod pass;
pub mod protection;
pub mod replacing;
pub mod requests;
pub mod resting;
pub mod rounds;
pub mod scratch;
pub mod settling;
pub mod switches;
pub mod trailing;
pub mod triggers;
pub mod voiding;
