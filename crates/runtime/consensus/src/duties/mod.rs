//! What a replica does of its own accord while Raft runs.

pub(crate) mod checks;
pub(crate) mod elections;
pub(crate) mod leader;
pub(crate) mod reads;
pub(crate) mod replication;
