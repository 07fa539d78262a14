//! What a keeper says of one account: what it did, and what it could not put right.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use client::Client;
use serde_json::Value;
use tokio::time::Instant;

use super::alerts::Alerts;
use crate::failure::Failure;
use crate::output::Output;
use crate::printer::Printer;

const WARNING_EVERY: Duration = Duration::from_secs(60);

pub struct Report {
    printer: Printer,
    alerts: Option<Alerts>,
    /// With `--once`, warnings are kept for the exit status, and not logged.
    kept: Option<RefCell<Vec<Failure>>>,
    warned: RefCell<BTreeMap<&'static str, Instant>>,
    has_acted: Cell<bool>,
}

impl Report {
    pub fn new(output: Output, alerts: Option<Alerts>, once: bool) -> Self {
        let (printer, kept) = (Printer::for_notes(output), once.then(RefCell::default));
        Self { printer, alerts, kept, warned: RefCell::default(), has_acted: Cell::new(false) }
    }

    pub fn acted(&self, data: &Value, text: String) {
        self.has_acted.set(true);
        self.printer.note(data, text);
    }

    pub fn warn(&self, mut troubles: Vec<Failure>) {
        if let Some(kept) = &self.kept {
            return kept.borrow_mut().extend(troubles);
        }
        let mut warned = self.warned.borrow_mut();
        warned.retain(|_, at| at.elapsed() < WARNING_EVERY);
        troubles.retain(|it| !warned.contains_key(it.code));
        for Failure { code, message, .. } in troubles {
            tracing::warn!(code, "{message}");
            self.alerts.as_ref().inspect(|it| it.send(code, &message, Value::Null));
            warned.insert(code, Instant::now());
        }
    }

    /// Posts the account's events, if there is a webhook.
    pub async fn follow(&self, client: &Client) {
        if let Some(alerts) = &self.alerts {
            alerts.follow(client).await;
        }
    }

    /// Returns whether the keeper acted, and the warnings that were kept.
    pub async fn finish(self) -> (bool, Vec<Failure>) {
        let mut troubles = self.kept.unwrap_or_default().into_inner();
        if let Some(alerts) = self.alerts {
            troubles.iter().for_each(|it| alerts.send(it.code, &it.message, Value::Null));
            troubles.extend(alerts.finish().await.err());
        }
        troubles.extend(self.printer.finish().await.err());
        (self.has_acted.get(), troubles)
    }
}
