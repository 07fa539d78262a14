//! `tidewater drill`.

use std::path::{Path, PathBuf};

use cluster::{files, keys};
use drill::scenario::Source;

use crate::failure::{Failure, Outcome};
use crate::output::Output;
use crate::rehearsal::Rehearsal;

const SCENARIO_MIB_MAX: u64 = 1;

/// Run a scenario on real processes, audit every promise, and report what held
#[derive(clap::Args)]
#[command(after_help = "\
The exit status is 0 if everything held, 1 if an expectation was missed, 2 for a bad file or call,
and 3 for a broken promise.

Example:
  tidewater drill drills/replicas.toml
  tidewater drill crash.toml --scale 0.05 --untimed --json
  tidewater drill day.toml --cluster site --machines 8 --listen 0.0.0.0:7400    # conducts
  tidewater drill --cluster site --join conductor:7400                          # on each of 8")]
pub struct Drill {
    /// The scenario
    #[arg(required_unless_present = "join")]
    file: Option<PathBuf>,
    /// Skip the expectations that are times
    #[arg(long)]
    untimed: bool,
    /// Only check the file, and say what it asks for
    #[arg(long)]
    check: bool,
    /// Where to write the timeline [default: FILE's name with -timeline.svg, in this folder]
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
    /// Send a share of the traffic of the drill that is conducted at this address
    #[arg(long, value_name = "HOST:PORT", requires = "cluster")]
    #[arg(conflicts_with_all = ["file", "machines", "scale", "seed", "untimed", "check", "plot"])]
    join: Option<String>,
    #[command(flatten)]
    rehearsal: Rehearsal,
}

impl Drill {
    pub async fn run(self, output: Output) -> Outcome {
        let Some(file) = &self.file else {
            return self.rehearsal.join(&self.join.unwrap_or_default()).await;
        };
        let bad = |cause: String| {
            Failure::bad_input("bad_scenario", format!("{}: {cause}", file.display()))
        };
        let text = files::read_public(file, SCENARIO_MIB_MAX).map_err(|it| bad(it.to_string()))?;
        let source = self.rehearsal.source(text);
        let scenario = source.read().map_err(|error| bad(error.to_string()))?;
        if self.check {
            let outline = scenario.to_string();
            return output
                .show(&serde_json::json!({ "name": scenario.name, "outline": outline }), outline);
        }
        let stem = file.file_stem().unwrap_or_default().to_string_lossy();
        let plot = self.plot.clone().unwrap_or_else(|| format!("{stem}-timeline.svg").into());
        self.conduct(&source, &plot, output).await
    }

    async fn conduct(&self, source: &Source, plot: &Path, output: Output) -> Outcome {
        if self.plot.is_some() {
            let unwritable = |error| {
                Failure::bad_input("io", format!("cannot write {}: {error}", plot.display()))
            };
            let is_key = plot.is_file()
                && std::fs::read_to_string(plot).is_ok_and(|it| keys::holds_secret(&it));
            if is_key {
                return Err(cluster::Error::KeyExists(plot.to_owned()).into());
            }
            std::fs::File::options().create(true).append(true).open(plot).map_err(unwritable)?;
        }
        let report = self.rehearsal.conduct(source, self.untimed).await?;
        match std::fs::write(plot, report.plot()) {
            Ok(()) => eprintln!("the timeline is in {}", plot.display()),
            Err(error) => eprintln!("cannot write the timeline to {}: {error}", plot.display()),
        }
        crate::rehearsal::show(&report, output)
    }
}
