//! The venue, driven block by block through its public interface.

mod abuse;
mod amendments;
mod caps;
mod desk;
mod examples;
mod faults;
mod funding;
mod histories;
mod lapses;
mod liens;
mod losses;
mod matcher;
mod operators;
mod orders;
mod outages;
mod payouts;
mod phantoms;
mod prices;
mod releases;
mod shadow;
mod stops;
mod sweeps;
mod usual;
mod work;
mod write_downs;
