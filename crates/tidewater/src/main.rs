//! The one binary. Each subcommand is a file in `commands`.

#![recursion_limit = "256"]

mod api_address;
mod arithmetic;
mod commands;
mod failure;
mod output;
mod printer;
mod rehearsal;
mod seen_keys;
mod service;
mod signer_program;
mod target;

use std::process::ExitCode;

use clap::Parser;

use crate::commands::Command;
use crate::failure::{Failure, Outcome};
use crate::output::Output;

/// Its settings are in `.cargo/config.toml`.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// A derivatives venue whose collateral stays on its home ledgers.
#[derive(Parser)]
#[command(
    name = "tidewater",
    version,
    after_help = "\
Example:
  tidewater demo    # watch the whole story on a cluster of its own
  tidewater up      # start a local cluster to trade on"
)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// Print results, errors and logs as JSON
    #[arg(long, global = true, display_order = 900)]
    json: bool,
}

fn main() -> ExitCode {
    let Cli { command, json } = match Cli::try_parse() {
        Ok(cli) => cli,
        Err(error) if error.use_stderr() && std::env::args_os().any(|word| word == "--json") => {
            return Failure::bad_input("usage", error).report(Output { json: true });
        }
        Err(error) => error.exit(),
    };
    let output = Output { json };
    match run(command, output) {
        Ok(()) => ExitCode::SUCCESS,
        Err(failure) => failure.report(output),
    }
}

fn run(command: Command, output: Output) -> Outcome {
    cluster::die_with_supervisor()?;
    name_the_block_in_panics();
    service::allow_many_connections()?;
    let _flushes_logs = service::start_logging(output, command.is_server());
    let runtime = match command.threads() {
        1 => tokio::runtime::Builder::new_current_thread().enable_all().build()?,
        threads => tokio::runtime::Builder::new_multi_thread()
            .worker_threads(threads)
            .enable_all()
            .build()?,
    };
    runtime.block_on(async {
        if command.is_server() {
            service::ignore_hangups()?;
        }
        command.run(output).await
    })
}

fn name_the_block_in_panics() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        if let Some(block) = ledger::block_being_executed() {
            eprintln!(
                "stopped while executing block {block}; see \"A block stops a ledger\" in the runbook"
            );
        }
    }));
}
