//! Runs one replica of a ledger, whichever its rules.

mod config;
mod error;

pub use config::{Config, KeyRing, Options};
pub use error::Error;
