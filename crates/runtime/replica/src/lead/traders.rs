//! The accounts that senders act for, as last read from the state.
//!
//! They matter only while commands queue, so only then are they read, in batches between blocks. No
//! command waits for that: until the answer comes, its sender is among those without an account.

use std::task::{Context, Poll};

use admission::Trader;
use foldhash::HashMap;
use futures::future::BoxFuture;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use wire::{Action, Command, Key};

use super::logged::is_of_copies;
use crate::execute::{LiveState, Reader};
use admission::queue::Identify;
use admission::senders::{Sender, Ticket};

/// A sender's account is read again after this many microseconds, or once this many others' have been.
const KEPT: u64 = 1_000_000;
const SENDERS_MAX: usize = 1 << 16;

type Answers = Vec<(Sender, Option<Trader>)>;

pub struct Traders {
    reader: Reader,
    /// Those asked about since `began`, and in the period before.
    recent: HashMap<Sender, Option<Trader>>,
    earlier: HashMap<Sender, Option<Trader>>,
    began: u64,
    /// Each with its signer, and the account that it names.
    questions: Vec<(Sender, Key, Option<Key>)>,
    reads: FuturesOrdered<BoxFuture<'static, Answers>>,
}

impl Traders {
    pub fn new(reader: Reader) -> Self {
        let (recent, earlier, began, questions, reads) = Default::default();
        Self { reader, recent, earlier, began, questions, reads }
    }

    pub fn get(&self, sender: &Sender) -> Option<Trader> {
        *self.recent.get(sender).or_else(|| self.earlier.get(sender))?
    }

    /// Has the next [`poll`](Self::poll) read the account, even if that was done lately.
    pub fn ask(&mut self, sender: Sender, command: &Command) {
        self.questions.push(question(sender, command));
    }

    pub fn forget_old(&mut self, now: u64) {
        if now - self.began >= KEPT || self.recent.len() >= SENDERS_MAX {
            std::mem::swap(&mut self.earlier, &mut self.recent);
            self.recent.clear();
            self.began = now;
        }
    }

    /// The answers of the next read, if it has finished.
    pub fn poll(&mut self, context: &mut Context<'_>) -> Option<Answers> {
        if !self.questions.is_empty() {
            let (reader, questions) = (self.reader.clone(), std::mem::take(&mut self.questions));
            let read = move |state: Option<&mut (dyn LiveState + 'static)>| {
                let accounts = Vec::from_iter(
                    questions.iter().map(|(_, signer, account)| account.unwrap_or(*signer)),
                );
                state.as_ref().inspect(|it| it.warm_traders(&accounts));
                let answer = |(sender, signer, account): (Sender, Key, Option<Key>)| {
                    let found = state.as_ref().and_then(|it| it.trader(&signer, account.as_ref()));
                    let trader = |ledger::Trader { account, credit, has_positions }| Trader {
                        account,
                        credit,
                        has_positions,
                    };
                    (sender, found.map(trader))
                };
                questions.into_iter().map(answer).collect()
            };
            self.reads.push_back(async move { reader.visit(read).await }.boxed());
        }
        let Poll::Ready(Some(answers)) = self.reads.poll_next_unpin(context) else { return None };
        self.recent.extend(answers.iter().copied());
        Some(answers)
    }
}

fn question(sender: Sender, command: &Command) -> (Sender, Key, Option<Key>) {
    let account = match command.action {
        Action::Trade { account, .. } | Action::DeadMansSwitch { account, .. } => account,
        Action::Keep { owner: account, .. }
        | Action::ActFor { account, .. }
        | Action::FundSubAccount { account, .. } => Some(account),
        _ => None,
    };
    (sender, command.signer, account)
}

impl<T: AsRef<Command>> Identify<T> for Traders {
    /// Also has the next [`poll`](Self::poll) read the account, unless that was done lately.
    fn identify(&mut self, &Ticket { sender, .. }: &Ticket, command: &T) -> Option<Trader> {
        (!is_of_copies(sender.1)).then_some(())?;
        *self.recent.entry(sender).or_insert_with(|| {
            self.questions.push(question(sender, command.as_ref()));
            *self.earlier.get(&sender)?
        })
    }
}
