//! What the doctor finds, for a deployment and for this gateway's history.

use std::sync::Arc;

use doctor::{Facts, Finding};
use wire::{LedgerId, Span};

use crate::limits::SURVEY_TIME;
use crate::{Gateway, HistoryState, HistoryStatus};

/// A history that is further behind than this is worth a warning. A restart puts it seconds behind.
const BEHIND_MAX: Span = Span::seconds(60);

impl Gateway {
    /// Errors first. The replicas are asked at a bounded rate, however many ask here.
    pub async fn findings(&self) -> Vec<Finding> {
        let gateway = self.clone();
        let diagnose = async move {
            let facts = Facts::gather(&gateway.0.followers, SURVEY_TIME).await;
            let mut findings = facts.diagnose();
            let histories = gateway.history_status();
            findings.extend(
                histories.iter().flatten().flat_map(|it| it.findings(|id| facts.is_stopped(id))),
            );
            findings.sort_by_key(|finding| finding.severity);
            Arc::new(findings)
        };
        self.0.findings.get((), diagnose).await.to_vec()
    }
}

/// What a program says of a record of a newer version of the rules.
const OTHER_VERSION: &str = "needs a newer Tidewater";

impl HistoryStatus {
    /// A ledger that commits nothing has its own finding, and its history is not blamed for waiting.
    pub fn findings(&self, is_stopped: impl Fn(LedgerId) -> bool) -> Vec<Finding> {
        let Self { name, through, error, gaps, .. } = self;
        let behind = Span::seconds(self.behind_ms / 1_000);
        let progress = match self.state {
            _ if is_stopped(self.ledger) => None,
            HistoryState::Stuck => Some(Finding::error(
                "history_stuck",
                format!(
                    "the history of {name} is stuck at block {through}, {behind} behind ({})",
                    error.as_deref().unwrap_or("no block arrives")
                ),
                match error.as_ref().is_some_and(|it| it.contains(OTHER_VERSION)) {
                    true => {
                        "upgrade that gateway: see the runbook's \"Upgrade a reader that has stopped\""
                    }
                    false => {
                        "check the gateway's disk, network and log, before the replicas discard what it lacks"
                    }
                },
            )),
            HistoryState::Behind if behind > BEHIND_MAX => Some(Finding::warning(
                "history_behind",
                format!("the history of {name} is {behind} behind, so statements wait"),
                "give the gateway a faster disk, if it does not catch up",
            )),
            _ => None,
        };
        let lost = gaps.last().map(|last| {
            let (count, first, last) = (gaps.len(), last.after + 1, last.through);
            Finding::warning(
                "history_gap",
                format!("the history of {name} lacks blocks {first} to {last} (gaps: {count})"),
                "serve statements from a gateway whose history is whole, or copy that history",
            )
        });
        progress.into_iter().chain(lost).collect()
    }
}
