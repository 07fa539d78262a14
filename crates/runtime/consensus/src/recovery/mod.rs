//! Brings back a replica whose disk may be old, empty or damaged.

mod fencing;
pub(crate) mod lineage;
pub(crate) mod read_errors;
pub(crate) mod rejoin;
pub(crate) mod rollback;
