//! `tidewater status`.

use std::time::Duration;

use client::{LedgerSurvey, LinkSurvey, ReplicaSurvey};
use wire::{KEYS, LedgerId, Role, Span};

use crate::failure::{Failure, Outcome};
use crate::output::{Output, or_dash, table, word};
use crate::target::Target;

/// Show each ledger's leader and height, and each link's lag and backlog
#[derive(clap::Args)]
#[command(after_help = "\
It exits with 1 unless every ledger answers and every link is fresh.

Example:
  tidewater status")]
pub struct Status {
    /// How long to wait for a ledger or replica
    #[arg(long, value_name = "DURATION", default_value = "2s")]
    wait: Span,
    #[command(flatten)]
    target: Target,
}

impl Status {
    pub async fn run(self, output: Output) -> Outcome {
        let survey = client::survey(&self.target.connect()?, Duration::from(self.wait)).await;
        let ledgers = survey.ledgers.iter().map(ledger_cells);
        let links = survey.links.iter().map(link_cells);
        let mut sections = vec![
            table(["LEDGER", "LEADER", "TERM", "BLOCK", "HEIGHT", "REPLICAS"], ledgers),
            table(["LINK", "STATE", "LAG", "BACKLOG TO VENUE", "BACKLOG FROM VENUE"], links),
        ];
        let notes: Vec<_> = survey.ledgers.iter().flat_map(notes).collect();
        sections.extend((!notes.is_empty()).then(|| notes.join("\n")));
        output.show(&survey, sections.join("\n\n"))?;
        let why = "a ledger is silent or a link is not fresh; `tidewater doctor` names the fix";
        if survey.healthy { Ok(()) } else { Err(Failure::new("unhealthy", why)) }
    }
}

fn ledger_cells(LedgerSurvey { reading, leader, replicas }: &LedgerSurvey) -> [String; 6] {
    let serving = replicas.iter().filter(|replica| trouble(replica).is_none()).count();
    [
        reading.name.clone(),
        or_dash(*leader),
        or_dash(reading.at.map(|at| at.term)),
        or_dash(reading.at.map(|at| at.number)),
        or_dash(reading.at.filter(|_| reading.ledger != LedgerId::VENUE).map(|at| at.height)),
        match replicas.len() {
            KEYS => format!("{serving} of {KEYS}"),
            _ => "not seen through a gateway".to_owned(),
        },
    ]
}

fn link_cells(link: &LinkSurvey) -> [String; 5] {
    [
        link.name.clone(),
        word(&link.state),
        or_dash(link.lag_ms.map(Span::millis)),
        or_dash(link.backlog_to_venue),
        or_dash(link.backlog_from_venue),
    ]
}

/// A line for each replica that is not serving, or one for a ledger that has none in reach.
fn notes(ledger: &LedgerSurvey) -> Vec<String> {
    let name = &ledger.reading.name;
    if ledger.replicas.iter().all(|replica| replica.status.is_none()) {
        return ledger.replicas.first().and_then(trouble).into_iter().collect();
    }
    let note =
        |it: &ReplicaSurvey| Some(format!("{name} replica {}: {}", it.replica, trouble(it)?));
    ledger.replicas.iter().filter_map(note).collect()
}

fn trouble(replica: &ReplicaSurvey) -> Option<String> {
    let Some(status) = &replica.status else { return replica.error.clone() };
    let seats: Vec<_> = status.waiting_for.iter().map(ToString::to_string).collect();
    match status.role {
        Role::Leader | Role::Follower => status.lacks_link_key.then(|| "lacks its link key".into()),
        _ if seats.is_empty() => Some(word(&status.role)),
        _ => Some(format!("{}, waiting for replicas {}", word(&status.role), seats.join(", "))),
    }
}
