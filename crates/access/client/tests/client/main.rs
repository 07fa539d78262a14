//! The client against five scripted replicas, on a simulated network and clock.

mod commands;
mod failover;
mod ledgers;
mod scripted;
mod streams;
