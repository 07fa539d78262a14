//! The operating system's side of each of the host's traits.

mod clock;
mod disk;
mod meter;
mod names;
mod net;
mod threads;
mod tls;

pub use disk::create_durably;

pub(crate) use clock::SystemClock;
pub(crate) use disk::FileSystem;
pub(crate) use meter::SystemMeter;
pub(crate) use net::Tcp;
pub(crate) use threads::SystemThreads;
pub(crate) use tls::{CRYPTO, Rustls};

/// Says what was being attempted, and keeps the error's kind.
fn explain(error: std::io::Error, attempt: impl std::fmt::Display) -> std::io::Error {
    std::io::Error::new(error.kind(), format!("cannot {attempt}: {error}"))
}
