//! The binary, tested on real processes, sockets and disks. Start from `harness`.

mod bad_input;
mod cli;
mod harness;
mod overnight;
mod promises;
mod relays;
mod shell;
mod up;
