//! What every long-running command needs: logs, and word that it should stop.

use std::io::{self, IsTerminal};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::writer::BoxMakeWriter;

use crate::failure::Outcome;
use crate::output::Output;

/// What is logged unless `TIDEWATER_LOG` says otherwise.
const LOG_FILTER: &str = "info,openraft=off";

/// How many of a server's log lines may wait for a slow reader.
const WAITING_LINES_MAX: usize = 4_096;

/// Sends structured logs to standard error, as `key=value` text or as JSON. A line that cannot be
/// written is dropped. So is one that a server would have to wait for, so keep the result until the end.
pub fn start_logging(output: Output, is_server: bool) -> Option<WorkerGuard> {
    let (writer, guard) = if is_server {
        let lossy = NonBlockingBuilder::default().buffered_lines_limit(WAITING_LINES_MAX);
        let (writer, guard) = lossy.thread_name("log-lines").finish(io::stderr());
        (BoxMakeWriter::new(writer), Some(guard))
    } else {
        (BoxMakeWriter::new(io::stderr), None)
    };
    let filter = EnvFilter::try_from_env("TIDEWATER_LOG").unwrap_or_else(|_| LOG_FILTER.into());
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer);
    let logs = logs.log_internal_errors(false);
    match output.json {
        true => logs.json().flatten_event(true).init(),
        false => logs.with_ansi(io::stderr().is_terminal()).init(),
    }
    guard
}

/// Keeps a server running when its terminal closes, or when log rotation sends it SIGHUP.
pub fn ignore_hangups() -> io::Result<()> {
    // Tokio keeps a signal's handler for the life of the process.
    signal(SignalKind::hangup()).map(drop)
}

/// Raises the limit on open files as far as this user may. The usual 1,024 is too few for a server.
pub fn allow_many_connections() -> io::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}

pub fn open_files_max() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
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
