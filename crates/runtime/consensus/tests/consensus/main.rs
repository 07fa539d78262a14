//! Five real replicas on simulated machines, in virtual time.

mod batching;
mod comparing;
mod damage;
mod disks;
mod elections;
mod folders;
mod group;
mod holding;
mod imports;
mod laggards;
mod list;
mod lying;
mod model;
mod moving;
mod replacing;
mod replicating;
mod restoring;
mod standbys;
mod storms;
mod traces;
