//! What the people who run a deployment do, as functions. The binary only parses and prints.
//!
//! No procedure here moves a secret: keys are made where they are used, and what passes between
//! machines and parties is public files.

pub mod backup;
mod card;
mod error;
pub mod files;
pub mod founding;
mod log_tail;
pub mod machine;
mod observers;
pub mod payments;
pub mod proposal;
pub mod rehearsal;
pub mod reopening;
pub mod repair;
pub mod servers;
mod staging;

pub use card::Card;
pub use error::{Error, Result};
