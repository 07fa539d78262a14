//! The commands of one WebSocket. Each ledger's keep their order, and have their own limits.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use gateway::{CommandAnswer, Gateway, Submissions};
use tokio::time::timeout_at;
use wire::{Encoding, LedgerId, Signed};

#[derive(Default)]
pub struct SocketCommands {
    by_ledger: BTreeMap<LedgerId, Box<Submissions>>,
    /// Those that have yet to be written.
    answers: Vec<CommandAnswer>,
}

impl SocketCommands {
    /// Whether the socket may be read.
    pub fn has_room(&self) -> bool {
        self.by_ledger.values().all(|it| it.has_room())
    }

    /// Whether every command's answer has been taken.
    pub fn is_empty(&self) -> bool {
        self.answers.is_empty() && self.by_ledger.values().all(|it| it.is_empty())
    }

    /// Takes a command that took `bytes` to send. It gets exactly one answer.
    pub fn add(
        &mut self,
        gateway: &Gateway,
        id: u64,
        bytes: usize,
        signed: Signed,
        encoding: Option<Encoding>,
    ) {
        let ledger = signed.command.ledger;
        let submissions = match self.by_ledger.entry(ledger) {
            Entry::Occupied(known) => Ok(known.into_mut()),
            Entry::Vacant(new) => gateway.submissions(ledger).map(|it| new.insert(it.into())),
        };
        if let Err(refusal) = submissions.and_then(|it| it.add(id, bytes, signed, encoding)) {
            self.answers.push((id, Err(refusal)));
        }
    }

    /// Waits until there are answers to write, or there may be room again. Cancel-safe.
    pub async fn next(&mut self) -> Vec<CommandAnswer> {
        if self.answers.is_empty() {
            match self.by_ledger.values().filter_map(|it| it.waits_until()).min() {
                Some(limit) => _ = timeout_at(limit, self.progress()).await,
                None => self.progress().await,
            }
        }
        std::mem::take(&mut self.answers)
    }

    /// Keeps the commands moving until `writing` ends. Otherwise a client that stopped reading would
    /// keep the room that they take from other connections.
    pub async fn during<T>(&mut self, writing: impl Future<Output = T>) -> T {
        let mut writing = pin!(writing);
        loop {
            tokio::select! {
                biased;
                written = &mut writing => return written,
                () = self.progress() => {}
            }
        }
    }

    async fn progress(&mut self) {
        poll_fn(|context| {
            let mut progress = Poll::Pending;
            for submissions in self.by_ledger.values_mut() {
                if let Poll::Ready(answers) = submissions.poll_progress(context) {
                    self.answers.extend(answers);
                    progress = Poll::Ready(());
                }
            }
            progress
        })
        .await
    }
}
