//! `tidewater sim`.

use std::fmt;
use std::ops::Range;
use std::time::Instant;

use sim::{Summary, command_to_repeat};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

use crate::failure::{Failure, Outcome};
use crate::output::{Output, print, table};

/// How many seeds pass between two lines of progress.
const PROGRESS_EVERY: u64 = 100;

/// Run four whole ledgers on simulated machines, under random faults, and audit every block
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tidewater sim --seeds 1000\n  tidewater sim --seed 42 --log")]
pub struct Sim {
    /// How many seeds to run
    #[arg(long, value_name = "N", default_value_t = 100, value_parser = clap::value_parser!(u64).range(1..))]
    seeds: u64,
    /// The first of them
    #[arg(long, value_name = "S", default_value_t = 0)]
    from: u64,
    /// Run only this seed, exactly as it ran before
    #[arg(long, value_name = "S", conflicts_with_all = ["seeds", "from"])]
    seed: Option<u64>,
    /// Show that seed's faults and logs, optionally filtered as in TIDEWATER_LOG
    #[arg(long, value_name = "FILTER", requires = "seed", num_args = 0..=1, default_missing_value = "info,openraft=off")]
    log: Option<EnvFilter>,
    /// Carry on after a seed has failed
    #[arg(long)]
    keep_going: bool,
    /// How many seeds run at once [default: one for each core]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    threads: Option<u16>,
}

impl Sim {
    pub async fn run(self, output: Output) -> Outcome {
        if !sim::REPEATABLE {
            eprintln!(
                "This build runs every check, but a seed will not repeat exactly. For that, build \
                 in a checkout, or install with RUSTFLAGS='--cfg tokio_unstable'."
            );
        }
        let (began, summary) = (Instant::now(), self.run_seeds()?);
        let Summary { seeds, simulated_seconds, counts, failures } = &summary;
        let counts = table(
            ["WHAT HAPPENED", "TIMES"],
            counts.iter().map(|(what, n)| [what.clone(), n.to_string()]),
        );
        let (passed, took) = (seeds - failures.len() as u64, began.elapsed());
        let verdict = format!(
            "{passed} of {seeds} seeds passed: {simulated_seconds} simulated seconds in {took:.1?}"
        );
        output.show(&summary, format_args!("{counts}\n\n{verdict}"))?;
        let Some(first) = failures.keys().next() else { return Ok(()) };
        if !output.json {
            failures
                .iter()
                .try_for_each(|(seed, why)| print(format_args!("seed {seed} failed {why}")))?;
        }
        Err(Failure::promise_broken(format!(
            "repeat it with `{} --log`",
            command_to_repeat(*first)
        )))
    }

    fn run_seeds(&self) -> Outcome<Summary> {
        let seeds = self.range()?;
        let cores = host::Host::real().threads.parallelism();
        let threads = self.threads.map_or(cores, usize::from);
        let filter = self.log.clone().unwrap_or_else(|| EnvFilter::new("off"));
        let place: fn(&mut Writer) -> fmt::Result = |line| line.write_str(&sim::time_and_place());
        let logs =
            tracing_subscriber::fmt().with_env_filter(filter).with_timer(place).with_ansi(false);
        let (total, mut done) = (seeds.end - seeds.start, 0);
        let show_progress = |outcome: &sim::Outcome| {
            done += 1;
            if outcome.failure.is_some() {
                eprintln!("seed {} failed", outcome.seed);
            } else if done % PROGRESS_EVERY == 0 {
                eprintln!("{done} of {total}");
            }
            self.keep_going || outcome.failure.is_none()
        };
        let logs = logs.with_writer(std::io::stderr).finish();
        Ok(tracing::subscriber::with_default(logs, || sim::run_many(seeds, threads, show_progress)))
    }

    fn range(&self) -> Outcome<Range<u64>> {
        let (from, count) = self.seed.map_or((self.from, self.seeds), |seed| (seed, 1));
        let end = from.checked_add(count);
        Ok(from..end
            .ok_or_else(|| Failure::bad_input("invalid", "seeds must be below 2^64 - 1"))?)
    }
}
