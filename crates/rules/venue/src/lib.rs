//! The venue: linear perpetuals with cross margin, backed by liens on other ledgers.
//!
//! [`Venue`] is a pure function of its state and a block. It knows nothing of I/O, clocks or
//! proofs, and nothing that a trader or a collateral ledger sends can make it panic.
//!
//! Start at `venue.rs`, which gives the order of a block. An order goes through `trading/`, a lien
//! through `collateral/`, and a breach through `loss/`. All three are judged by `margin.rs`.
//! `restore/` has what follows a restore or a frozen link.
//!
//! The state is in four `parts.rs`, and each rule is a method of the narrowest of the `scopes.rs` that
//! has all it needs. `state/` lays the parts out in memory, and knows no rule.
//!
//! It runs versions 6 and 7 of the rules. The `venues` crate runs earlier ones, and converts their
//! state through `import.rs`.

mod budget;
mod change;
mod chores;
mod collateral;
mod delisting;
mod derived;
mod figures;
mod funding;
mod import;
mod lookups;
mod loss;
mod margin;
mod math;
mod notes;
mod operators;
mod oracle;
mod parts;
mod pause;
mod preferences;
mod preview;
mod reading;
mod records;
mod reports;
mod reserves;
mod restore;
mod scopes;
mod settlement;
mod shards;
mod sorting;
mod standing;
mod state;
mod stored;
mod sub_accounts;
mod trading;
mod valuation;
mod venue;
mod views;
mod warm;

pub use import::{AccountImport, ClaimImport};
pub use sub_accounts::TRANSFERS_PER_HOUR;
pub use venue::Venue;

/// The most open orders, held ones included, in one account.
pub const ACCOUNT_ORDERS_MAX: usize = 100_000;
/// The most open orders in the whole venue.
pub const VENUE_ORDERS_MAX: usize = 10_000_000;
/// The most resting orders that one incoming order meets. What is left of it is then cancelled.
pub const MAKERS_MAX: u32 = 1_000;
/// How many it may meet, however busy the block is.
pub const MAKERS_ASSURED: u32 = 10;
/// The most steps that a preview may take: one for each resting order that it meets or removes, and
/// for each claim that it seizes.
pub const PREVIEW_STEPS_MAX: u32 = 256;
/// The most claims in one account. A lock past this is dropped as soon as it is proven.
pub const ACCOUNT_CLAIMS_MAX: u32 = 1_000_000;
/// The least that a new claim, a partial release or a partial payout may be worth.
pub const CLAIM_VALUE_MIN: wire::Usd = wire::Usd(10_000);
/// The most groups of orders that one account has in use.
pub const GROUPS_MAX: usize = 32;
/// The most trailing stops in one account. Each may need work whenever its mark moves.
pub const TRAILING_STOPS_MAX: usize = 1_000;
/// The most agents in one account.
pub const AGENTS_MAX: usize = 32;
/// The longest that an agent may be approved for.
pub const AGENT_LIFE_MAX: wire::Span = wire::Span::hours(366 * 24);
/// The soonest that a dead-man's switch may fire.
pub const SWITCH_DELAY_MIN: wire::Span = wire::Span::seconds(5);
/// The latest that it may.
pub const SWITCH_DELAY_MAX: wire::Span = wire::Span::hours(366 * 24);
