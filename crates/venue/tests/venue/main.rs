//! The venue, driven block by block through its public interface.

mod abuse;
mod desk;
mod examples;
mod faults;
mod funding;
mod histories;
mod liens;
mod losses;
mod matcher;
mod operators;
mod orders;
mod prices;
mod shadow;
mod sweeps;
mod usual;
mod write_downs;
