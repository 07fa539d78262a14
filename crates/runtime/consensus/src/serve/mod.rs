//! Serves the other four replicas.

mod answers;
mod server;

pub(crate) use server::serve;
