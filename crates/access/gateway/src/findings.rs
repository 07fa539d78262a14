//! What the doctor finds, for a deployment and for this gateway's history.

use std::sync::Arc;

use doctor::{Facts, Finding};
use wire::Span;

use crate::limits::SURVEY_TIME;
use crate::{Gateway, HistoryState, HistoryStatus};

/// A history that is further behind than this is worth a warning. A restart puts it seconds behind.
const BEHIND_MAX: Span = Span::seconds(60);

impl Gateway {
    /// Errors first. The replicas are asked at a bounded rate, however many ask here.
    pub async fn findings(&self) -> Vec<Finding> {
        let client = self.0.followers.clone();
        let diagnose =
            async move { Arc::new(Facts::gather(&client, SURVEY_TIME).await.diagnose()) };
        let mut findings = self.0.findings.get((), diagnose).await.to_vec();
        findings.extend(self.history_status().iter().flatten().flat_map(HistoryStatus::findings));
        findings.sort_by_key(|finding| finding.severity);
        findings
    }
}

impl HistoryStatus {
    pub fn findings(&self) -> Vec<Finding> {
        let Self { name, through, error, gaps, .. } = self;
        let behind = Span::seconds(self.behind_ms / 1_000);
        let progress = match self.state {
            HistoryState::Stuck => Some(Finding::error(
                "history_stuck",
                format!(
                    "the history of {name} is stuck at block {through}, {behind} behind ({})",
                    error.as_deref().unwrap_or("no block arrives")
                ),
                "check the gateway's disk, network and log, before the replicas discard what it lacks",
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
