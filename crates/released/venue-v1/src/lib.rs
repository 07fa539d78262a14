//! Version 1 of the venue's rules, frozen.
//!
//! It replays released logs, and holds their state until the first block of a later version. Its
//! rules are never edited: the same block must give the same result as when it first ran. Queries,
//! prefetching and tests are left out, and its state is public so that `venue` can convert it.

pub mod account;
pub mod budget;
pub mod collateral;
pub mod collections;
pub mod context;
pub mod funding;
pub mod links;
pub mod listings;
pub mod lookup;
pub mod loss;
pub mod margin;
pub mod math;
pub mod operators;
pub mod oracle;
pub mod settlement;
pub mod stake;
pub mod trading;
pub mod venue;

pub use context::{Context, Message, Peer};
pub use venue::Venue;

/// The most open orders, held ones included, in one account.
pub const ACCOUNT_ORDERS_MAX: usize = 100_000;
/// The most open orders in the whole venue.
pub const VENUE_ORDERS_MAX: usize = 10_000_000;
/// The most resting orders that one incoming order meets. What is left of it is then cancelled.
pub const MAKERS_MAX: u32 = 10_000;
/// The most claims in one account. A lock past this is dropped as soon as it is proven.
pub const ACCOUNT_CLAIMS_MAX: u32 = 1_000_000;
/// The most agents in one account.
pub const AGENTS_MAX: usize = 32;
/// The longest that an agent may be approved for.
pub const AGENT_LIFE_MAX: wire::Span = wire::Span::hours(366 * 24);
/// The soonest that a dead-man's switch may fire.
pub const SWITCH_DELAY_MIN: wire::Span = wire::Span::seconds(5);
