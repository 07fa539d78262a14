//! Evidence that the venue's credit is backed, which anyone can check with only the deployment file.
//!
//! Ledgers share no moment, so a [`Statement`] brackets the venue's certified state. Each collateral
//! ledger's liens are from before it, and a later state of that ledger vouches for what it has sent
//! since. With the messages in between, each lien is brought to exactly where the venue stood.
//! `docs/backing.md` says what that proves.

mod cover;
mod flight;
mod gather;
mod home;
mod liens;
mod report;
mod statement;
mod threads;
mod verify;

pub use gather::{Checked, check, check_evidence};
pub use report::*;
pub use statement::{Home, STATEMENT_BYTES_MAX, Statement};
