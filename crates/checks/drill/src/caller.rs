//! Sends commands through the public client, and passes every receipt on to the audit.

use std::sync::Arc;
use std::time::Duration;

use audit::{Moment, Observation, Unacknowledged};
use client::Ledger;
use futures::TryFutureExt;
use host::Clock;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use wire::{Action, Command, Done, InstructionResult, Receipt, Refusal, SecretKey, Signed};

use crate::cue::{Word, Words};

/// How often receipts are passed on.
const TELL_EVERY: Duration = Duration::from_millis(100);
/// How long [`Caller::insist`] keeps trying, and how long it waits between tries.
const INSIST_FOR: Duration = Duration::from_secs(120);
const INSIST_GAP: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Caller(Arc<Inner>);

struct Inner {
    /// The audit's clock, if this is the audit's machine.
    clock: Option<Arc<dyn Clock>>,
    told: Mutex<Vec<Observation>>,
    words: Words,
}

impl Caller {
    pub fn new(clock: Option<Arc<dyn Clock>>, words: Words) -> Self {
        let inner = Arc::new(Inner { clock, told: Mutex::default(), words });
        let weak = Arc::downgrade(&inner);
        tokio::spawn(async move {
            while weak.upgrade().map(|inner| Self(inner).flush()).is_some() {
                sleep(TELL_EVERY).await;
            }
        });
        Self(inner)
    }

    /// Says something to the conductor, after all the receipts so far.
    pub fn say(&self, word: Word) {
        self.flush();
        let _ = self.0.words.send(word);
    }

    pub fn flush(&self) {
        let told = self.0.told.lock().split_off(0);
        if !told.is_empty() {
            let _ = self.0.words.send(Word::Told(told));
        }
    }

    /// Signs and sends one command.
    pub fn call(
        &self,
        ledger: &Ledger,
        key: &SecretKey,
        action: Action,
    ) -> impl Future<Output = client::Result<Receipt>> {
        ledger.call(key, action, |it| self.note_sent(it)).map_ok(|(receipt, command)| {
            self.0.told.lock().push(command.acknowledged(&receipt));
            receipt
        })
    }

    fn note_sent(&self, command: &Command) -> Unacknowledged {
        let sent = Moment(self.0.clock.as_ref().map_or(0, |clock| clock.boot_micros()));
        Unacknowledged::new(command, sent)
    }

    /// Its future is small, because it holds no copy of the command.
    pub fn submit(
        &self,
        ledger: &Ledger,
        signed: Signed,
    ) -> impl Future<Output = client::Result<Receipt>> {
        let command = self.note_sent(&signed.command);
        ledger.submit(signed).inspect_ok(|it| self.0.told.lock().push(command.acknowledged(it)))
    }

    /// Has an action carried out exactly once, trying again whatever part of it is put off.
    pub async fn insist(
        &self,
        ledger: &Ledger,
        key: &SecretKey,
        mut action: Action,
    ) -> client::Result<Done> {
        let deadline = Instant::now() + INSIST_FOR;
        let mut signed = ledger.sign(key, action.clone()).await?;
        loop {
            let result = self.submit(ledger, signed).await.and_then(|it| Ok(it.outcome?));
            let error = match result.and_then(|done| keep_refused(&mut action, done)) {
                Err(error) if Instant::now() < deadline => error,
                result => return result,
            };
            sleep(INSIST_GAP).await;
            signed = match error {
                client::Error::Unknown { signed, .. } => *signed,
                client::Error::Refused(refusal) if !refusal.is_retryable() => {
                    return Err(refusal.into());
                }
                _ => ledger.sign(key, action.clone()).await?,
            };
        }
    }
}

/// Leaves in a batch only the instructions that were refused, and fails with the gravest refusal.
fn keep_refused(action: &mut Action, done: Done) -> client::Result<Done> {
    let (Action::Trade { instructions, .. }, Done::Traded { results }) = (action, &done) else {
        return Ok(done);
    };
    let refusal = |result: &InstructionResult| match result {
        InstructionResult::Refused { refusal } => Some(refusal.clone()),
        _ => None,
    };
    let mut refused = results.iter().map(|result| refusal(result).is_some());
    instructions.retain(|_| refused.next().unwrap_or(false));
    match results.iter().filter_map(refusal).min_by_key(Refusal::is_retryable) {
        Some(refusal) => Err(refusal.into()),
        None => Ok(done),
    }
}
