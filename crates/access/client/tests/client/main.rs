//! The client against five scripted replicas, on a simulated network and clock.

mod commands;
mod failover;
mod scripted;
mod streams;
