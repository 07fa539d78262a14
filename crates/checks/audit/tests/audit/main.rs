//! The audit against the real ledgers: honest histories are clean, and each doctored one is caught.

mod backing;
mod crashes;
mod doctored;
mod extremes;
mod falls;
mod false_alarms;
mod honest;
mod membership;
mod minimums;
mod moves;
mod order_options;
mod phases;
mod preferences;
mod proposals;
mod random;
mod repaired_money;
mod repairs;
mod reports;
mod saved;
mod stops;
mod story;
mod sub_accounts;
mod tape;
mod treasury;
mod world;
mod wrong_venues;
