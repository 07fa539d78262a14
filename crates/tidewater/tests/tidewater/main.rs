//! The binary, tested on real processes, sockets and disks. Start from `harness`.

mod architecture;
mod audits;
mod bad_input;
mod cli;
mod drills;
mod endings;
mod gateway;
mod harness;
mod health;
mod keepers;
mod operating;
mod oracle;
mod order_options;
mod overnight;
mod planted;
mod preferences;
mod promises;
mod proof_vectors;
mod relay_operators;
mod relays;
mod risk;
mod secrets;
mod services;
mod shell;
mod up;
mod upgrade;
