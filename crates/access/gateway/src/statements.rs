//! Statements of backing: those that callers share, and the regular ones behind the metrics.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use admission::turns::{Caller, Turn, Turns};
use backing::{Form, Report, Verdict};
use bytes::Bytes;
use client::Client;
use futures::future::join_all;
use host::Priority;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use wire::stream::Selection;
use wire::{Key, KeySet, LedgerId, Refusal, Stamp};

use crate::Gateway;
use crate::limits::{FULL_STATEMENT_KEPT, PATIENCE, SHORT_STATEMENT_KEPT, STATEMENTS_MAX};
use crate::sharing::{Batched, Recent};

/// How often the metrics get a short statement, and a full one.
const SHORT_EVERY: Duration = Duration::from_secs(5);
const FULL_EVERY: Duration = Duration::from_secs(300);
/// How soon a full one is tried again, unless it proved something.
const FULL_RETRY: Duration = Duration::from_secs(45);
/// How long a ledger has to show its keys. One that is down keeps those that it last showed.
const KEYS_WAIT: Duration = Duration::from_secs(1);

/// A statement that has verified.
pub struct Statement {
    pub file: Bytes,
    pub report: Report,
    /// What the file shows by itself.
    pub offline: Report,
}

type Made = Result<Arc<Statement>, Refusal>;

pub(crate) struct Statements {
    /// With connections of its own, since pages are large.
    client: Client,
    short: Recent<(), Made>,
    /// By the number of changes of keys, since a caller that has seen new keys refuses the old.
    full: Recent<u64, Made>,
    key_changes: Recent<(), u64>,
    /// The keys that each ledger last signed with, and how often any have changed.
    keys: Mutex<(BTreeMap<LedgerId, KeySet>, u64)>,
    of_accounts: Batched<Key, Made>,
    turns: Turns,
}

impl Statements {
    pub fn new(client: Client) -> Self {
        Self {
            client,
            short: Recent::new(SHORT_STATEMENT_KEPT),
            full: Recent::new(FULL_STATEMENT_KEPT).with_brief_failures(),
            key_changes: Recent::new(SHORT_STATEMENT_KEPT),
            keys: Mutex::default(),
            of_accounts: Batched::new(),
            turns: Turns::new(STATEMENTS_MAX),
        }
    }
}

impl Gateway {
    /// A recent statement with these `records`. However many ask, the replicas are asked at a bounded rate.
    pub async fn statement_for(&self, records: Selection, caller: &Caller) -> Made {
        let turn = match records {
            Selection::Owner(_) => Some(
                self.0.statements.turns.take(caller, PATIENCE).await.ok_or(Refusal::Overloaded)?,
            ),
            Selection::None | Selection::All => None,
        };
        self.shared_statement(records, turn).await
    }

    /// The same for the gateway itself.
    pub(crate) async fn statement(&self, records: Selection) -> Made {
        self.shared_statement(records, None).await
    }

    async fn shared_statement(&self, records: Selection, turn: Option<Turn>) -> Made {
        let (statements, gateway) = (&self.0.statements, self.clone());
        let make = async move {
            let _turn = turn;
            gateway.make_statement(records).await
        };
        match records {
            Selection::None => statements.short.get((), make).await,
            Selection::All => {
                let changes = statements.key_changes.get((), self.clone().count_key_changes());
                statements.full.get(changes.await, make).await
            }
            Selection::Owner(owner) => statements.of_accounts.get(owner, make).await,
        }
    }

    async fn count_key_changes(self) -> u64 {
        let Statements { client, keys, .. } = &self.0.statements;
        let ask = async |ledger: &client::Ledger| {
            let proof = timeout(KEYS_WAIT, ledger.state_proof(Stamp(0), Selection::None));
            let certified = proof.await.ok()?.ok()?.certified;
            Some(certified.verify(client.deployment(), ledger.id()).ok()?.signers())
        };
        let answers = join_all(Vec::from_iter(client.ledgers().iter().map(ask))).await;
        let (known, changes) = &mut *keys.lock();
        for signers in answers.into_iter().flatten() {
            let earlier = known.insert(signers.ledger, signers.keys);
            *changes += u64::from(earlier != Some(signers.keys));
        }
        *changes
    }

    async fn make_statement(&self, records: Selection) -> Made {
        let client = &self.0.statements.client;
        let checked = backing::check(client, records).await.map_err(client::Error::into_refusal)?;
        let backing::Checked { statement, report, offline, .. } = checked;
        let file = self.0.host.compute_at(Priority::Low, move || statement.to_bytes()).await;
        self.note(&report);
        Ok(Arc::new(Statement { file: file.into(), report, offline }))
    }

    fn note(&self, report: &Report) {
        let form = match report.form {
            Form::Short => "short",
            Form::Full => "full",
            Form::Account => return,
        };
        let (metrics, labels) = (&self.0.metrics, [("form", form)]);
        if let Some(problem) = report.problems.first() {
            tracing::error!(count = report.problem_count, problem, "credit is not backed");
        }
        // A statement that proves nothing must not end an alert.
        if report.verdict != Verdict::Unproven {
            metrics.unbacked.get_or_create(&labels).set(report.problem_count as i64);
            metrics.backing_proven.get_or_create(&labels).set((report.as_of.0 / 1_000_000) as i64);
        }
    }

    /// Keeps the metrics of backing up to date for ever. Only if it `reads_all` does that take in every lien.
    pub async fn watch_backing(self, reads_all: bool) {
        let started = (self.0.host.clock.wall_micros() / 1_000_000) as i64;
        let proven = || self.0.metrics.backing_proven.get_or_create(&[("form", "short")]).clone();
        proven().set(started);
        let short = async {
            loop {
                match self.statement(Selection::None).await {
                    Err(Refusal::NotActivated { .. }) => self.0.metrics.backing_proven.clear(),
                    Err(why) => tracing::debug!(%why, "no statement of backing can be made"),
                    Ok(_) => {}
                }
                sleep(SHORT_EVERY).await;
            }
        };
        let full = async {
            loop {
                sleep(FULL_RETRY).await;
                let made = self.statement(Selection::All).await;
                if made.is_ok_and(|it| it.report.verdict != Verdict::Unproven) {
                    sleep(FULL_EVERY - FULL_RETRY).await;
                }
            }
        };
        if reads_all { _ = tokio::join!(short, full) } else { short.await }
    }
}
