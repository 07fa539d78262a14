//! `tidewater history`.

use std::path::PathBuf;

use cluster::ownership::RootsFiles;
use history::{Folder, Period, SegmentReport, SegmentState};
use wire::Stamp;

use crate::failure::{Failure, Outcome};
use crate::output::{Output, print_aside, table, word};

/// List, verify, back up, restore and drop the segments of a gateway's history, even while it runs
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  tidewater history list --data data
  tidewater history backup --data data --backup /mnt/archive")]
pub struct History {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// List the segments of a history or of a backup, and whether each is there
    #[command(after_help = "Example:\n  tidewater history list --data data --from 2027-01-01")]
    List(Segments),
    /// Read the live file and each segment, and compare them with their checksums
    #[command(after_help = "Example:\n  tidewater history verify --data /mnt/archive")]
    Verify(Segments),
    /// Copy the segments that a backup lacks or has damaged, and a snapshot of the live file
    #[command(
        after_help = "Example:\n  tidewater history backup --data data --backup /mnt/archive"
    )]
    Backup {
        /// The gateway's folder
        #[arg(long, value_name = "DIR")]
        data: PathBuf,
        /// The backup's folder, which is made if need be
        #[arg(long, value_name = "DIR")]
        backup: PathBuf,
        /// Rely on this backup from now on, since any other that was at its path is lost for good
        #[arg(long)]
        replace_lost: bool,
    },
    /// Put back a whole history, its missing and damaged segments, or the dropped ones of a range
    #[command(after_help = "\
Example:
  tidewater history restore --data data --backup /mnt/archive
  tidewater history restore --data data --backup /mnt/archive --from 2027-01-01 --to 2027-02-01")]
    Restore {
        #[command(flatten)]
        segments: Segments,
        /// The folder to copy from: a backup, or a copy of the same gateway's folder
        #[arg(long, value_name = "DIR")]
        backup: PathBuf,
    },
    /// Delete the segments that lie wholly within a range
    #[command(
        after_help = "Example:\n  tidewater history drop --data data --to 2027-01-01 --backup /mnt/archive",
        mut_arg("to", |it| it.required(true))
    )]
    Drop {
        #[command(flatten)]
        segments: Segments,
        /// Delete only those of which this backup has a sound copy
        #[arg(long, value_name = "DIR", required_unless_present = "no_backup")]
        backup: Option<PathBuf>,
        /// Delete them even if there is no other copy
        #[arg(long, conflicts_with = "backup")]
        no_backup: bool,
    },
}

#[derive(clap::Args)]
struct Segments {
    /// The history's folder
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Start at this UTC date or time
    #[arg(long, value_name = "TIME")]
    from: Option<Stamp>,
    /// End just before this UTC date or time
    #[arg(long, value_name = "TIME")]
    to: Option<Stamp>,
}

impl Segments {
    fn period(&self) -> Outcome<Period> {
        Ok(Period { from: self.from, to: self.to }.check()?)
    }
}

impl History {
    /// Whatever root writes goes to the folder's owner, or the gateway could not use it.
    pub async fn run(self, output: Output) -> Outcome {
        let written = match &self.step {
            Step::List(_) | Step::Verify(_) => vec![],
            Step::Backup { data, backup, .. } => vec![data, backup],
            Step::Restore { segments, .. } | Step::Drop { segments, .. } => vec![&segments.data],
        };
        let noted = Vec::from_iter(written.into_iter().filter_map(|it| RootsFiles::note(it)));
        let outcome = self.step.run(output);
        let handed_over = noted.into_iter().try_for_each(RootsFiles::hand_over_new);
        outcome.and(handed_over.map_err(|it| Failure::from(it).after(true)))
    }
}

impl Step {
    fn run(self, output: Output) -> Outcome {
        let (verb, place, outcome) = match self {
            Step::List(it) => return show(output, &Folder::open(&it.data)?.list(it.period()?)),
            Step::Verify(it) => {
                let all = Folder::open(&it.data)?.verify(it.period()?)?;
                show(output, &all)?;
                warn_of_lacking(all.iter().filter(|it| it.state == SegmentState::Elsewhere));
                return require_sound(&all, &it.data);
            }
            Step::Backup { data, backup, replace_lost } => {
                let history = Folder::open(&data)?;
                let outcome = history.back_up(&backup)?;
                if replace_lost {
                    history.accept_backup(&backup)?;
                } else if let Err(error) = history.require_same_backup(&backup) {
                    print_aside(format_args!(
                        "warning: no segment will be dropped against this copy: {error}"
                    ));
                }
                warn_of_lacking(outcome.elsewhere.iter());
                ("Copied", backup, outcome)
            }
            Step::Restore { segments: it, backup } => {
                let range = it.from.or(it.to).map(|_| it.period()).transpose()?;
                let source = Folder::open(&backup)?;
                cluster::files::create_folder(&it.data)?;
                ("Restored", backup, source.restore(&it.data, range)?)
            }
            Step::Drop { segments: it, backup, .. } => {
                let copies = backup.as_deref().map(Folder::open).transpose()?;
                let outcome =
                    Folder::open(&it.data)?
                        .drop_segments(it.period()?, copies.as_ref(), |_| true)?;
                ("Dropped", backup.unwrap_or_default(), outcome)
            }
        };
        let (count, bytes) =
            (outcome.done.len(), megabytes(outcome.done.iter().map(|it| it.bytes).sum()));
        let live_file = if outcome.live_file { " the live file and" } else { "" };
        let statements = match outcome.statements {
            0 => String::new(),
            count => format!(", and {count} daily statement(s)"),
        };
        let summary = format!("{verb}{live_file} {count} segment(s), of {bytes} MB{statements}.");
        let shown = output.show(&outcome, summary);
        shown
            .and(require_sound(&outcome.failed, &place))
            .map_err(|it| it.after(outcome.has_changed()))
    }
}

fn show(output: Output, segments: &[SegmentReport]) -> Outcome {
    let row = |it: &SegmentReport| {
        let [start, end] = [it.start, it.end].map(|it| it.to_string());
        [it.name.clone(), word(&it.state), start, end, it.entries.to_string(), megabytes(it.bytes)]
    };
    let headings = ["SEGMENT", "STATE", "FROM", "TO", "ENTRIES", "MB"];
    output.show(&segments, table(headings, segments.iter().map(row)))
}

fn warn_of_lacking<'a>(mut dropped: impl Iterator<Item = &'a SegmentReport>) {
    let Some(SegmentReport { name, .. }) = dropped.next() else { return };
    print_aside(format_args!(
        "warning: this backup lacks {} segment(s), from {name}, that had already been dropped; keep \
         any other backup that has them, since without one they are lost",
        1 + dropped.count()
    ));
}

fn megabytes(bytes: u64) -> String {
    format!("{:.1}", bytes as f64 / 1e6)
}

/// Fails if any of `segments`, which are those of `folder`, is missing or damaged.
fn require_sound(segments: &[SegmentReport], folder: &std::path::Path) -> Outcome {
    let is_bad =
        |it: &&SegmentReport| matches!(it.state, SegmentState::Missing | SegmentState::Damaged);
    let bad = Vec::from_iter(segments.iter().filter(is_bad));
    let Some(first) = bad.first() else { return Ok(()) };
    let (folder, count, state) = (folder.display(), bad.len(), word(&first.state));
    Err(Failure::new(
        "bad_segment",
        format!(
            "{folder} has no sound copy of {count} segment(s); the first, {}, is {state}",
            first.name
        ),
    ))
}
