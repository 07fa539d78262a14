//! The loop that a signer, a carrier and a guardian share: read the gate, do a round, send what it gives.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use chain::{Address, Node, U256};
use client::{At, Connection, Ledger};
use futures::future::join_all;
use host::Host;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use vault::{Round, Vault};
use wire::stream::{Consistency, Request, Response};
use wire::{Action, GateView, Query, SecretKey, View};

use crate::failure::{Failure, Outcome};

/// A round that finds nothing costs a node two or three calls.
const REST: Duration = Duration::from_millis(500);
/// After a report, more are likely to be due.
const REST_WHILE_BUSY: Duration = Duration::from_millis(25);
const BUSY_TIME: Duration = Duration::from_millis(250);
const READ_WAIT: Duration = Duration::from_secs(5);

pub trait Role: Send + 'static {
    const NAME: &str;

    /// It may block. `gate` is `None` if the ledger could not be read.
    fn round(&mut self, gate: Option<&At<Box<GateView>>>) -> Round;
}

pub struct Rounds {
    ledger: Ledger,
    vault: Vault,
    node: Node,
    /// The only replica to believe, and the connection to it.
    replica: Option<(u8, Option<Connection>)>,
    key: Option<SecretKey>,
    payer: Option<Address>,
    status: watch::Sender<Status>,
}

#[derive(Clone)]
struct Status {
    /// Each problem's message, by its code.
    problems: BTreeMap<&'static str, String>,
    round_ended: Instant,
    cursor: (u64, Instant),
    /// The gate's next slot, if it has been issued.
    slot: (Option<u64>, Instant),
    ether: Option<f64>,
}

fn note<T: PartialEq>(seen: &mut (T, Instant), now: T) {
    if seen.0 != now {
        *seen = (now, Instant::now());
    }
}

impl Rounds {
    pub fn new(ledger: &Ledger, vault: &Vault, node: &Node, replica: Option<u8>) -> Self {
        let (now, problems) = (Instant::now(), BTreeMap::new());
        let status =
            Status { problems, round_ended: now, cursor: (0, now), slot: (None, now), ether: None };
        Self {
            ledger: ledger.clone(),
            vault: vault.clone(),
            node: node.clone(),
            replica: replica.map(|it| (it, None)),
            key: None,
            payer: None,
            status: watch::Sender::new(status),
        }
    }

    pub fn signed_by(self, key: SecretKey) -> Self {
        Self { key: Some(key), ..self }
    }

    pub fn paid_by(self, payer: Address) -> Self {
        Self { payer: Some(payer), ..self }
    }

    pub async fn serve_metrics(&self, address: &str) -> Outcome {
        let listener = Host::real().net.listen(address).await;
        let listener =
            listener.map_err(|error| Failure::new("io", format!("{address}: {error}")))?;
        let status = self.status.subscribe();
        let scrape = move || std::future::ready(status.borrow().render());
        tokio::spawn(replica::serve_metrics(listener, Default::default(), scrape));
        Ok(())
    }

    /// It ends only if the node is on another chain.
    pub async fn run<R: Role>(mut self, mut role: R) -> Outcome {
        let (mut is_on_chain, mut sent_at, mut last_sent) = (false, None, vec![]);
        loop {
            let (gate, mut problems) = match self.read_gate().await {
                Ok(gate) => (Some(Arc::new(gate)), vec![]),
                Err(failure) => (None, vec![failure]),
            };
            let (vault, node, payer, read) =
                (self.vault.clone(), self.node.clone(), self.payer, gate.clone());
            let work = move || {
                let checked = if is_on_chain { Ok(()) } else { vault.check_node(&node) };
                let round = checked.map(|()| role.round(read.as_deref()));
                (role, round, payer.and_then(|it| node.ether(it).ok()))
            };
            let (round, ether);
            (role, round, ether) =
                tokio::task::spawn_blocking(work).await.expect("a panic ends the process");
            is_on_chain = round.is_ok();
            match round.map_err(Failure::from) {
                Err(failure) if failure.is_bad_input() => return Err(failure),
                Err(failure) => problems.push(failure),
                Ok(Round { actions, problems: found }) => {
                    problems.extend(found.into_iter().map(Failure::from));
                    // A replica that is behind would otherwise have it send the same ones in a busy loop.
                    if !actions.is_empty() && actions != last_sent {
                        sent_at = Some(Instant::now());
                    }
                    problems.extend(self.send(&actions).await);
                    last_sent = actions;
                }
            }
            self.record(R::NAME, gate.as_deref(), problems, ether);
            let is_busy = sent_at.is_some_and(|it| it.elapsed() < BUSY_TIME);
            sleep(if is_busy { REST_WHILE_BUSY } else { REST }).await;
        }
    }

    pub async fn read_gate(&mut self) -> Outcome<At<Box<GateView>>> {
        let unreachable = |cause: &str| Failure::new("ledger_unreachable", cause);
        let read = match &mut self.replica {
            None => {
                let read = timeout(READ_WAIT, self.ledger.gate()).await;
                read.map_err(|_| unreachable("the ledger does not answer"))??
            }
            Some((seat, kept)) => {
                let ask = async {
                    let connection = match kept.take() {
                        Some(connection) => connection,
                        None => self.ledger.connect_to(usize::from(*seat)).await.ok()?,
                    };
                    let request =
                        Request::Query { query: Query::Gate, consistency: Consistency::Committed };
                    let response = connection.call(&request).await?;
                    *kept = Some(connection);
                    Some(response)
                };
                match timeout(READ_WAIT, ask).await {
                    Ok(Some(Response::View { at, view: View::Gate(value) })) => At { at, value },
                    _ => return Err(unreachable(&format!("replica {seat} does not answer"))),
                }
            }
        };
        let none = || Failure::new("no_gate", format!("{} has no gate", self.ledger.name()));
        Ok(At { at: read.at, value: read.value.ok_or_else(none)? })
    }

    async fn send(&self, actions: &[Action]) -> Vec<Failure> {
        let Some(key) = &self.key else { return vec![] };
        let send = async |action: &Action| match (
            self.ledger.execute(key, action.clone()).await,
            action,
        ) {
            (Ok(_), _) => None,
            // The other signers were quicker.
            (Err(error), Action::Attest { .. }) if error.code() == "cursor_moved" => None,
            (Err(error), Action::Endorse { .. }) if error.code() == "invalid" => None,
            (Err(error), _) => Some(error.into()),
        };
        join_all(actions.iter().map(send)).await.into_iter().flatten().collect()
    }

    /// Logs each kind of problem when it begins and when it ends.
    fn record(
        &self,
        role: &str,
        gate: Option<&At<Box<GateView>>>,
        found: Vec<Failure>,
        ether: Option<U256>,
    ) {
        let problems = BTreeMap::from_iter(found.into_iter().map(|it| (it.code, it.message)));
        self.status.send_modify(|status| {
            for (code, message) in problems.iter().filter(|it| !status.problems.contains_key(it.0))
            {
                tracing::warn!(role, code, "{message}");
            }
            for code in status.problems.keys().filter(|it| !problems.contains_key(*it)) {
                tracing::info!(role, code, "this problem has ended");
            }
            (status.problems, status.round_ended) = (problems, Instant::now());
            status.ether = ether.map(|wei| f64::from(wei) / 1e18).or(status.ether);
            if let Some(At { value: gate, .. }) = gate {
                note(&mut status.cursor, gate.progress.cursor);
                note(&mut status.slot, gate.slots.first().map(|it| it.slot));
            }
        });
    }
}

impl Status {
    fn render(&self) -> String {
        let mut registry = Registry::with_prefix("tidewater_vault");
        let problems = Family::<[(&str, &str); 1], Gauge>::default();
        self.problems.keys().for_each(|code| _ = problems.get_or_create(&[("code", code)]).set(1));
        registry.register(
            "problem",
            "1 for each kind of problem that the last round met",
            problems,
        );
        let age = |since: Instant| since.elapsed().as_secs_f64();
        let slot_age = self.slot.0.map_or(0.0, |_| age(self.slot.1));
        for (name, help, value) in [
            ("round_age_seconds", "The time since a round last ended", Some(age(self.round_ended))),
            (
                "cursor_age_seconds",
                "The time since the gate's cursor last moved",
                Some(age(self.cursor.1)),
            ),
            (
                "slot_age_seconds",
                "How long the gate's next slot has waited to be used",
                Some(slot_age),
            ),
            ("ether", "What this process's account has left for gas", self.ether),
        ] {
            if let Some(value) = value {
                let gauge = Gauge::<f64, AtomicU64>::default();
                gauge.set(value);
                registry.register(name, help, gauge);
            }
        }
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry)
            .expect("writing to memory cannot fail");
        text
    }
}
