//! `tidewater status`.

use std::time::Duration;

use client::{LedgerSurvey, LinkSurvey, ReplicaSurvey, Survey};
use doctor::{Finding, Severity};
use serde::Serialize;
use wire::{KEYS, LedgerId, Role, Span};

use crate::api_address::ApiAddress;
use crate::failure::{Failure, Outcome};
use crate::output::{Output, or_dash, table, word};
use crate::target::Target;

/// Show each ledger's leader, height and version, and each link's lag and backlog
#[derive(clap::Args)]
#[command(after_help = "\
It exits with 1 unless every ledger answers and is open, every link is fresh, and no message or history is stuck.

Example:
  tidewater status")]
pub struct Status {
    /// How long to wait for a ledger or replica
    #[arg(long, value_name = "DURATION", default_value = "2s")]
    wait: Span,
    #[command(flatten)]
    api: ApiAddress,
    #[command(flatten)]
    target: Target,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    survey: Survey,
    history_findings: Vec<Finding>,
}

impl Status {
    pub async fn run(self, output: Output) -> Outcome {
        let (client, wait) = (self.target.connect()?, Duration::from(self.wait));
        let history = self.api.histories(&self.target.deployment, wait);
        let (mut survey, history) = tokio::join!(client::survey(&client, wait), history);
        let is_stopped =
            |id: LedgerId| survey.ledgers.get(id.index()).is_some_and(|it| it.reading.at.is_none());
        let history_findings = history?.findings(is_stopped);
        survey.healthy &= history_findings.iter().all(|it| it.severity != Severity::Error);
        let ledgers = survey.ledgers.iter().map(ledger_cells);
        let links = survey.links.iter().map(link_cells);
        let mut sections = vec![
            table(["LEDGER", "LEADER", "TERM", "BLOCK", "HEIGHT", "REPLICAS", "VERSION"], ledgers),
            table(["LINK", "STATE", "LAG", "BACKLOG TO VENUE", "BACKLOG FROM VENUE"], links),
        ];
        let mut notes: Vec<_> = survey.ledgers.iter().flat_map(notes).collect();
        let closed = survey.ledgers.iter().filter(|it| it.closed.is_some());
        notes.extend(closed.map(|it| {
            format!("{} is closed after a restore, until its operators reopen it", it.reading.name)
        }));
        notes.extend(history_findings.iter().map(|it| it.problem.clone()));
        sections.extend((!notes.is_empty()).then(|| notes.join("\n")));
        let healthy = survey.healthy;
        output.show(&Report { survey, history_findings }, sections.join("\n\n"))?;
        let why = "a ledger, link or history is in trouble; `tidewater doctor` names the fix";
        if healthy { Ok(()) } else { Err(Failure::new("unhealthy", why)) }
    }
}

fn ledger_cells(
    LedgerSurvey { reading, leader, version, replicas, .. }: &LedgerSurvey,
) -> [String; 7] {
    let upgraded = replicas.iter().filter(|it| it.supported_version > *version).count();
    let serving = replicas.iter().filter(|replica| trouble(replica, replicas).is_none()).count();
    [
        reading.name.clone(),
        or_dash(*leader),
        or_dash(reading.at.map(|at| at.term)),
        or_dash(reading.at.map(|at| at.number)),
        or_dash(reading.at.filter(|_| reading.ledger != LedgerId::VENUE).map(|at| at.height)),
        match replicas.len() {
            KEYS => format!("{serving} of {KEYS}"),
            0 => "not in the deployment file".to_owned(),
            _ => "not seen through a gateway".to_owned(),
        },
        match version {
            Some(active) if upgraded > 0 => {
                format!("{active} ({upgraded} of {KEYS} support the next)")
            }
            _ => or_dash(*version),
        },
    ]
}

fn link_cells(link: &LinkSurvey) -> [String; 5] {
    [
        link.name.clone(),
        word(&link.state),
        or_dash(link.lag_ms.map(Span::millis)),
        or_dash(link.backlog_to_venue.zip(link.oldest_to_venue_ms).map(backlog)),
        or_dash(link.backlog_from_venue.zip(link.oldest_from_venue_ms).map(backlog)),
    ]
}

fn backlog((messages, oldest_ms): (u64, u64)) -> String {
    match oldest_ms / 1_000 {
        0 => messages.to_string(),
        seconds => format!("{messages}, the oldest for {}", Span::seconds(seconds)),
    }
}

/// A line for each replica that is not serving, or one for a ledger that has none in reach.
fn notes(ledger: &LedgerSurvey) -> Vec<String> {
    let name = &ledger.reading.name;
    if ledger.replicas.iter().all(|replica| replica.status.is_none()) {
        let note = ledger.replicas.first().map_or(&ledger.reading.error, |it| &it.error).clone();
        return note.into_iter().collect();
    }
    let note = |it: &ReplicaSurvey| {
        Some(format!("{name} replica {}: {}", it.replica, trouble(it, &ledger.replicas)?))
    };
    ledger.replicas.iter().filter_map(note).collect()
}

fn trouble(replica: &ReplicaSurvey, all: &[ReplicaSurvey]) -> Option<String> {
    let Some(status) = &replica.status else { return replica.error.clone() };
    let seats: Vec<_> = status.waiting_for.iter().map(ToString::to_string).collect();
    let role = match status.role {
        _ if status.is_disk_stalled() => "its disk has stalled".into(),
        Role::Leader | Role::Follower => {
            let lag = status.lag_behind(all.iter().flat_map(|it| &it.status));
            let behind = lag.map(|lag| format!("{} behind", Span::seconds(lag.0 / 1_000_000)));
            return behind.or(status.lacks_link_key.then(|| "lacks its link key".into()));
        }
        _ if seats.is_empty() => word(&status.role),
        _ => format!("{}, waiting for replicas {}", word(&status.role), seats.join(", ")),
    };
    Some(match (status.lost_data, &status.damaged_files[..]) {
        (false, _) => role,
        (true, []) => format!("{role}; it has lost data"),
        (true, files) => format!("{role}; it has lost data, and set aside {}", files.join(", ")),
    })
}
