//! The client against five scripted replicas, on a simulated network and clock.

mod commands;
mod failover;
mod late_copies;
mod ledgers;
mod line;
mod scripted;
mod signers;
mod streams;
mod timelines;
