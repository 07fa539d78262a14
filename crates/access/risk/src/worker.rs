//! Runs each scenario in a process of its own.
//!
//! Anyone can choose a scenario's operations and prices, and the venue's rules abort on a bug. That must end
//! only the scenario. The worker is this program again. It reads a line of JSON and then the venue's state,
//! writes its answer as JSON, and exits early if its input closes.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::process::{self, Stdio};
use std::sync::Arc;
use std::thread;

use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::Command;
use wire::{Deployment, Refusal};

use crate::copy::Loaded;
use crate::{Forecast, Scenario, rehearsal};

/// The subcommand that must call [`run_worker`].
pub const WORKER_COMMAND: &str = "what-if-worker";
/// This names the running program even after an upgrade has replaced its file.
const THIS_PROGRAM: &str = "/proc/self/exe";

#[derive(Serialize, Deserialize)]
struct Job {
    deployment: Deployment,
    scenario: Scenario,
    state_bytes: usize,
}

/// Dropping the future ends the worker.
pub(crate) async fn ask(
    deployment: &Deployment,
    state: &[u8],
    scenario: &Scenario,
) -> io::Result<Result<Forecast, Refusal>> {
    let (deployment, scenario) = (deployment.clone(), scenario.clone());
    let mut job = serde_json::to_vec(&Job { deployment, scenario, state_bytes: state.len() })?;
    job.push(b'\n');
    let mut worker = Command::new(THIS_PROGRAM)
        .arg0("tidewater")
        .arg(WORKER_COMMAND)
        .env_clear()
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()?;
    let (mut input, mut output) = worker.stdin.take().zip(worker.stdout.take()).expect("piped");
    input.write_all(&job).await?;
    input.write_all(state).await?;
    let mut answer = vec![];
    output.read_to_end(&mut answer).await?;
    match worker.wait().await? {
        status if status.success() => Ok(serde_json::from_slice(&answer)?),
        status => Err(io::Error::other(format!("its process ended with {status}"))),
    }
}

/// The whole life of a worker.
pub fn run_worker() -> io::Result<()> {
    let (mut input, mut line) = (BufReader::new(io::stdin()), String::new());
    input.read_line(&mut line)?;
    let Job { deployment, scenario, state_bytes } = serde_json::from_str(&line)?;
    let mut state = vec![0; state_bytes];
    input.read_exact(&mut state)?;
    thread::spawn(move || {
        _ = input.read(&mut [0]);
        process::exit(1);
    });
    let loaded = Loaded::read(Arc::new(deployment), &state);
    drop(state);
    let answer = loaded.and_then(|it| rehearsal::run(&it, &scenario));
    io::stdout().write_all(&serde_json::to_vec(&answer)?)?;
    io::stdout().flush()
}
