//! A full statement of backing for each day, kept beside a history.
//!
//! A day's statement is the first that proves anything after that day's end, in UTC. It is one file,
//! which `tidewater backing verify` reads as it is.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use backing::Verdict;
use history::daily::{EXTENSION, FOLDER, save};
use jiff::civil::Date;
use tokio::time::sleep;
use wire::Stamp;
use wire::stream::Selection;

use crate::Gateway;

/// How often it looks whether a day has ended, or tries again.
const LOOK_EVERY: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct DailyStatements(Arc<Path>);

/// The last day that had ended at `time`.
fn day_before(time: Stamp) -> Option<Date> {
    time.to_string().split_once('T')?.0.parse::<Date>().ok()?.yesterday().ok()
}

impl DailyStatements {
    /// Those in a gateway's data folder.
    pub fn of(data: &Path) -> Self {
        Self(data.join(FOLDER).into())
    }

    pub fn path(&self, day: Date) -> PathBuf {
        self.0.join(format!("{day}.{EXTENSION}"))
    }

    /// Oldest first. It blocks.
    pub fn days(&self) -> io::Result<Vec<Date>> {
        let entries = match std::fs::read_dir(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(vec![]),
            entries => entries?.collect::<io::Result<Vec<_>>>()?,
        };
        let day = |entry: std::fs::DirEntry| {
            entry.file_name().to_str()?.strip_suffix(EXTENSION)?.strip_suffix('.')?.parse().ok()
        };
        let mut days = Vec::from_iter(entries.into_iter().filter_map(day));
        days.sort();
        Ok(days)
    }

    /// Adds each day's statement, for ever.
    pub async fn keep(self, gateway: Gateway) {
        loop {
            if let Err(error) = self.add_if_due(&gateway).await {
                gateway.0.metrics.history_failures.inc();
                tracing::error!(%error, "the day's statement of backing could not be saved");
            }
            sleep(LOOK_EVERY).await;
        }
    }

    async fn add_if_due(&self, gateway: &Gateway) -> io::Result<()> {
        let day = day_before(Stamp(gateway.0.host.clock.wall_micros()));
        let Some(path) = day.map(|day| self.path(day)).filter(|path| !path.exists()) else {
            return Ok(());
        };
        // The short form costs little, and shows whether the full one is worth making yet.
        for records in [Selection::None, Selection::All] {
            let Ok(made) = gateway.statement(records).await else { break };
            if made.offline.verdict == Verdict::Unproven || day_before(made.offline.as_of) != day {
                break;
            }
            if records == Selection::All {
                return tokio::task::spawn_blocking(move || save(&path, &made.file)).await?;
            }
        }
        Ok(())
    }
}

#[test]
fn a_statement_is_that_of_the_day_which_has_just_ended() {
    let day = |time: &str| day_before(time.parse().unwrap()).unwrap().to_string();
    assert_eq!(day("2027-01-31T23:59:59.999999Z"), "2027-01-30");
    assert_eq!(day("2027-02-01T00:00:00Z"), "2027-01-31");
}
