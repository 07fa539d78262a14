//! What every long-running command needs: logs, and word that it should stop.

use std::io::{self, IsTerminal};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

use crate::failure::Outcome;
use crate::output::Output;

/// What is logged unless `TIDEWATER_LOG` says otherwise.
const LOG_FILTER: &str = "info,openraft=off";

/// Sends structured logs to standard error, as `key=value` text or as JSON.
pub fn start_logging(output: Output) {
    let filter = EnvFilter::try_from_env("TIDEWATER_LOG").unwrap_or_else(|_| LOG_FILTER.into());
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr);
    match output.json {
        true => logs.json().flatten_event(true).init(),
        false => logs.with_ansi(io::stderr().is_terminal()).init(),
    }
}

/// Raises the limit on open files as far as this user may. The usual 1,024 is too few for a server.
pub fn allow_many_connections() -> io::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}

/// Catches Ctrl-C and SIGTERM from now on. The future ends at the first of them.
pub fn stop_requested() -> io::Result<impl Future<Output = ()> + Send + 'static> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Runs `work` until it ends or is asked to stop.
pub async fn until_stopped(work: impl Future<Output = Outcome>) -> Outcome {
    tokio::select! {
        () = stop_requested()? => Ok(()),
        outcome = work => outcome,
    }
}
