//! A client that tells the audit everything that it sends and is told.

use std::sync::atomic::Ordering;

use audit::{Moment, Observation, Reading};
use client::{At, Client, Error, Ledger};
use host::{Host, Random};
use wire::stream::Consistency;
use wire::{Action, Command, Done, InstructionResult, LedgerId, Query, SecretKey, Signed, View};

use super::Stage;

#[derive(Clone)]
pub(super) struct User {
    pub(super) stage: Stage,
    pub(super) random: Random,
    client: Client,
}

impl User {
    /// The same user, with the `first` one's deployment file brought up to date.
    pub(super) fn with_newest_file(self, host: &Host, first: &Self) -> Self {
        let deployment = first.stage.logbook.updated(&first.stage.deployment);
        if deployment == self.stage.deployment {
            return self;
        }
        Self::new(host.clone(), Stage { deployment, ..first.stage.clone() })
    }

    pub(super) fn new(host: Host, stage: Stage) -> Self {
        let random = host.random.clone();
        Self { client: Client::new(host, stage.deployment.clone()), stage, random }
    }

    pub(super) fn ledger(&self, ledger: LedgerId) -> &Ledger {
        &self.client.ledgers()[ledger.index()]
    }

    /// Whether `ledger` has no gate that must recover before it is repaired or reopened.
    pub(super) async fn may_repair(&self, ledger: LedgerId) -> bool {
        match &self.stage.custody {
            Some(custody) => custody.allows_repair(self, ledger).await,
            None => true,
        }
    }

    /// Runs `work` in the background. The run cannot end until it has.
    pub(super) fn begin(&self, work: impl Future<Output: Send> + Send + 'static) {
        let calls_open = self.stage.calls_open.clone();
        calls_open.fetch_add(1, Ordering::Relaxed);
        tokio::spawn(async move {
            work.await;
            calls_open.fetch_sub(1, Ordering::Relaxed);
        });
    }

    /// What the action did, if it was accepted.
    pub(super) async fn act(
        &self,
        ledger: LedgerId,
        key: &SecretKey,
        action: Action,
    ) -> Option<Done> {
        self.submit(self.ledger(ledger).sign(key, action).await.ok()?).await
    }

    pub(super) async fn submit(&self, signed: Signed) -> Option<Done> {
        let (logbook, command) = (&self.stage.logbook, signed.command.clone());
        let (ledger, sent) = (self.ledger(command.ledger), logbook.now());
        let receipt = match ledger.submit(signed.clone()).await {
            Ok(receipt) => receipt,
            Err(error) => {
                logbook.count(&format!("unanswered {}", error.code()));
                match error {
                    Error::Refused(_) | Error::Unreachable { .. } => {
                        logbook.did_not_run(command.request)
                    }
                    Error::Unknown { .. } => {}
                    Error::Protocol { .. }
                    | Error::ClockAhead { .. }
                    | Error::Unproven { .. }
                    | Error::Signer { .. } => logbook.fail(error),
                }
                return None;
            }
        };
        logbook.acknowledge(&command, sent, &receipt);
        if self.random.one_in(20)
            && let Ok(again) = ledger.submit(signed).await
        {
            logbook.count("resends");
            logbook.acknowledge(&command, sent, &again);
        }
        match &receipt.outcome {
            Ok(_) => logbook.count("commands accepted"),
            Err(refusal) => logbook.count(&format!("refused {}", refusal.code())),
        }
        if let Ok(Done::Traded { results }) = &receipt.outcome {
            for result in results {
                if let InstructionResult::Refused { refusal } = result {
                    logbook.count(&format!("instruction refused {}", refusal.code()));
                }
            }
        }
        receipt.outcome.ok()
    }

    /// Sends a barrier for an `order`, and notes whether a replica then signs that it can never run.
    pub(super) async fn bar(&self, order: &Command, key: &SecretKey) {
        let (venue, id) = (self.ledger(LedgerId::VENUE), order.id());
        let asked = self.stage.logbook.now();
        let Ok(Signed { command, .. }) = venue.sign(key, Action::barrier(None)).await else {
            return;
        };
        let request = command.request.with_count(order.request.count().wrapping_add(1));
        self.submit(Command { request, ..command }.sign(key)).await;
        let lists = venue.signed_lists(&[id], &venue.identities()).await.unwrap_or_default();
        // A restore loses cancels with the receipts of the same blocks.
        if self.stage.logbook.will_survive(venue.id(), asked)
            && order.action.has_orders()
            && lists.iter().any(|it| it.orders.contains(&id.hash()))
        {
            self.stage.logbook.count("orders listed");
            self.stage.logbook.did_not_run(order.request);
        }
    }

    /// A linearizable read.
    pub(super) async fn read(&self, from: &Ledger, query: Query) -> Option<At<View>> {
        let (logbook, ledger) = (&self.stage.logbook, from.id());
        let began = logbook.now();
        let asked = Some(Moment::from(began));
        let answer = from.query(query.clone(), Consistency::Linearizable).await.ok()?;
        let reading = Reading { ledger, query, asked, at: answer.at, view: answer.value.clone() };
        if logbook.will_survive(ledger, began) {
            logbook.observe(Observation::Read(Box::new(reading)));
        }
        logbook.count("reads");
        Some(answer)
    }
}
