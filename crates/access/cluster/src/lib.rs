//! A whole deployment on one machine: its folder, its keys, and a child process for each part.
//!
//! One party holds every key here, so this is for trying Tidewater, tests and drills. Children
//! never outlive the process that started them, even if that is killed.

mod child;
mod error;
pub mod files;
pub mod keys;
mod observers;
pub mod operators_file;
pub mod ownership;
mod plan;
mod ports;
pub mod servers_file;
mod site;
mod supervisor;

pub use child::die_with_supervisor;
pub use error::{Error, Result};
pub use files::{bad_config, read_config};
pub use plan::{Plan, ledger_name};
pub use ports::GatewayAddresses;
pub use site::{Site, read_deployment};
pub use supervisor::{Cluster, Process, REPLACED};
