//! What a keeper sends to a webhook: margin calls, breaches, expiring liens and its own warnings.
//!
//! A thread of its own posts them, so a slow receiver never holds up a top-up.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use api::Webhook;
use client::{Client, FeedItem};
use futures::StreamExt;
use serde_json::{Value, json};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use wire::{Claim, Event, Key, Stage, Topic, View};

use super::gaps::Gap;
use crate::commands::trader::READ_WAIT;
use crate::failure::{Failure, Outcome};

/// One alert of a kind stands for any more in this time, since many liens may expire together.
const QUIET: Duration = Duration::from_secs(30);
/// How often a quiet feed's position is noted, so that a gap starts no earlier than it must.
const PROGRESS_EVERY: Duration = Duration::from_secs(5);
const WAITING_MAX: usize = 64;
/// The seconds before each try.
const TRIES: [u64; 4] = [0, 1, 2, 4];

pub struct Alerts {
    account: Key,
    waiting: mpsc::SyncSender<Value>,
    last_sent: RefCell<BTreeMap<&'static str, Instant>>,
    /// The first alert that was lost, once the thread has ended.
    ended: oneshot::Receiver<Outcome>,
}

impl Alerts {
    pub fn start(url: &str, account: Key) -> Outcome<Self> {
        let webhook = Webhook::new(url).map_err(|it| Failure::bad_input("invalid", it))?;
        let ((waiting, alerts), (end, ended)) =
            (mpsc::sync_channel(WAITING_MAX), oneshot::channel());
        std::thread::spawn(move || {
            let lost = alerts.iter().filter_map(|alert| deliver(&webhook, &alert).err());
            end.send(lost.reduce(|first, _| first).map_or(Ok(()), Err))
        });
        Ok(Self { account, waiting, last_sent: RefCell::default(), ended })
    }

    pub fn send(&self, code: &'static str, text: &str, details: Value) {
        let mut last_sent = self.last_sent.borrow_mut();
        if last_sent.get(code).is_some_and(|at| at.elapsed() < QUIET) {
            return;
        }
        last_sent.insert(code, Instant::now());
        let alert =
            json!({ "code": code, "account": self.account, "text": text, "details": details });
        if self.waiting.try_send(alert).is_err() {
            tracing::warn!(
                code = "webhook_failed",
                "too many alerts are waiting, so {code} is lost"
            );
        }
    }

    /// Follows the account's feed for good, and looks into each gap in it meanwhile.
    pub async fn follow(&self, client: &Client) {
        let (found, gaps) = futures::channel::mpsc::unbounded();
        let search = gaps.for_each(async |gap: Gap| {
            if gap.search(client.venue(), self.account, |it| self.tell(it)).await.is_none() {
                let text = "The keeper was cut off from the venue, and may have missed a margin call or a breach. Look at the account.";
                tracing::warn!(code = "events_missed", "{text}");
                self.send("events_missed", text, Value::Null);
            }
        });
        tokio::join!(self.read_feed(client, |gap| _ = found.unbounded_send(gap)), search);
    }

    async fn read_feed(&self, client: &Client, found: impl Fn(Gap)) {
        let (topic, mut read) = (Topic::Collateral { account: self.account }, None);
        let mut feed = client.venue().feed(topic);
        loop {
            match timeout(PROGRESS_EVERY, feed.next()).await {
                Ok(Ok(FeedItem::Update { events, .. })) => {
                    events.iter().for_each(|it| self.tell(it))
                }
                Ok(Ok(FeedItem::Snapshot { at, view, .. })) => {
                    read.into_iter().for_each(|after| found(Gap { after, through: at }));
                    if let View::Account(account) = view {
                        account.claims.iter().for_each(|it| self.tell_of_expiry(it));
                    }
                }
                Ok(Err(_)) => {
                    sleep(READ_WAIT).await;
                    feed = client.venue().feed(topic);
                }
                Err(_) => _ = feed.check_progress(),
            }
            read = feed.position().or(read);
        }
    }

    /// Waits for the last alert, and fails if any was lost.
    pub async fn finish(self) -> Outcome {
        drop(self.waiting);
        self.ended.await.expect("posting does not panic")
    }

    fn tell(&self, event: &Event) {
        match event {
            Event::MarginCall { level, equity, maintenance, .. } => {
                let text = format!(
                    "Margin call: equity of ${equity} is under {level} times the maintenance margin of ${maintenance}."
                );
                self.send("margin_call", &text, json!(event));
            }
            Event::Breach { .. } => {
                self.send("breach", "The account is under maintenance margin.", json!(event))
            }
            Event::Claim { claim, .. } => self.tell_of_expiry(claim),
            _ => {}
        }
    }

    fn tell_of_expiry(&self, claim: &Claim) {
        let (code, loss) = match claim.stage {
            _ if claim.amount.0 == 0 => return,
            Stage::Pending | Stage::Backing => return,
            Stage::Expiring => ("lien_expiring", "backs no new risk"),
            Stage::Lapsed => ("lien_lapsed", "gives no credit"),
        };
        let text = format!("Lien {} is near its expiry, and {loss}.", claim.lien);
        self.send(code, &text, json!(claim));
    }
}

fn deliver(webhook: &Webhook, alert: &Value) -> Outcome {
    let mut cause = String::new();
    for wait in TRIES {
        std::thread::sleep(Duration::from_secs(wait));
        match webhook.post(alert) {
            Ok(()) => return Ok(()),
            Err(why) => cause = format!("the webhook did not take {}: {why}", alert["code"]),
        }
    }
    tracing::warn!(code = "webhook_failed", "{cause}");
    Err(Failure::new("webhook_failed", cause))
}
