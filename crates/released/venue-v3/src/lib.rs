//! Frozen: the venue of release 0.2.0, with its state made public so that it can be converted. It only
//! replays logs, so its views, previews and prefetching are gone.
//!
//! The venue: linear perpetuals with cross margin, backed by liens on other ledgers.
//!
//! [`Venue`] is a pure function of its state and a block. It knows nothing of I/O, clocks or
//! proofs, and nothing that a trader or a collateral ledger sends can make it panic.
//!
//! Start at `venue.rs`, which gives the order of a block. An order goes through `trading/`, a lien
//! through `collateral/`, and a breach through `loss/`. All three are judged by `margin.rs`.
//! Those rules work on what `state/` lays out in memory, which knows nothing of them.

#![allow(clippy::len_without_is_empty)]

pub mod budget;
pub mod change;
pub mod collateral;
pub mod delisting;
pub mod figures;
pub mod funding;
pub mod loss;
pub mod margin;
pub mod math;
pub mod operators;
pub mod oracle;
pub mod pause;
pub mod settlement;
pub mod standing;
pub mod state;
pub mod trading;
pub mod upgrade;
pub mod venue;
pub mod versioned;

pub use venue::Venue;

/// The most open orders, held ones included, in one account.
pub const ACCOUNT_ORDERS_MAX: usize = 100_000;
/// The most open orders in the whole venue.
pub const VENUE_ORDERS_MAX: usize = 10_000_000;
/// The most resting orders that one incoming order meets. What is left of it is then cancelled.
pub const MAKERS_MAX: u32 = 1_000;
/// How many it may meet, however busy the block is.
pub const MAKERS_ASSURED: u32 = 10;
/// The most claims in one account. A lock past this is dropped as soon as it is proven.
pub const ACCOUNT_CLAIMS_MAX: u32 = 1_000_000;
/// The least that a new claim, a partial release or a partial payout may be worth.
pub const CLAIM_VALUE_MIN: wire::Usd = wire::Usd(10_000);
/// The most agents in one account.
pub const AGENTS_MAX: usize = 32;
/// The longest that an agent may be approved for.
pub const AGENT_LIFE_MAX: wire::Span = wire::Span::hours(366 * 24);
/// The soonest that a dead-man's switch may fire.
pub const SWITCH_DELAY_MIN: wire::Span = wire::Span::seconds(5);
/// The latest that it may.
pub const SWITCH_DELAY_MAX: wire::Span = wire::Span::hours(366 * 24);
