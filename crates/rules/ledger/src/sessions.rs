//! The highest number at which each [`Session`] has lately cancelled. It bars that session's earlier orders.
//!
//! An entry outlasts the deadline of any order that could have been sent before its last cancel, and
//! none is ever evicted. So the table holds two minutes of cancels at most.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use table::{Listed, Map, Unordered};
use wire::{BlockInfo, Command, CommandId, DEADLINE_MAX, Key, RequestId, Session, Stamp};

/// How many more sessions a block may review than it has commands, so that none pauses for long.
const REVIEW_PER_BLOCK: usize = 256;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Sessions {
    entries: Unordered<Session, Entry>,
    /// Every session in `entries`, once, under the stamp and number of the block that added or last kept it.
    reviews: Map<(Stamp, u64), Arc<[Session]>>,
    /// Those of the block that is being executed.
    #[borsh(skip)]
    fresh: Vec<Session>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Entry {
    number: u32,
    /// After this it counts for nothing, even if it is still in the table.
    until: Stamp,
}

impl Sessions {
    pub fn listed(&mut self) -> [Listed<'_>; 2] {
        [self.entries.listed(), self.reviews.listed()]
    }

    pub fn reindex(&mut self) -> io::Result<()> {
        self.entries.reindex().and(self.reviews.reindex())
    }

    /// Starts fetching where the entries that bear on `command` are listed.
    #[inline]
    pub fn warm_index(&self, command: &Command) {
        let [(own, _), (later, _)] = Session::barring(&command.signer, command.request);
        self.entries.warm_index(&own);
        if command.action.has_orders() {
            self.entries.warm_index(&later);
        }
    }

    /// Starts fetching the entry of its own session, after [`warm_index`](Self::warm_index).
    #[inline]
    pub fn warm_entry(&self, command: &Command) {
        self.entries.warm_row(&Session::of(&command.signer, command.request).0);
    }

    /// Only a trade that places or amends is ever barred, so a cancel always runs.
    pub fn bars(&self, command: &Command, now: Stamp) -> bool {
        command.action.has_orders() && self.bars_until(&command.signer, command.request, now)
    }

    /// Whether an order with this id is barred for as long as its deadline would let it run.
    pub fn bars_for_good(&self, order: &CommandId) -> bool {
        self.bars_until(&order.signer, order.request, order.deadline)
    }

    fn bars_until(&self, signer: &Key, request: RequestId, stamp: Stamp) -> bool {
        Session::barring(signer, request).into_iter().any(|(session, least)| {
            self.entries.get(&session).is_some_and(|it| it.number >= least && it.until >= stamp)
        })
    }

    /// Notes a command that runs `now`. Only a cancel or an amendment raises the number, or orders that
    /// race each other over several connections would bar one another.
    pub fn note(&mut self, command: &Command, now: Stamp) {
        if !command.action.takes_orders_back() {
            return;
        }
        let (session, number) = Session::of(&command.signer, command.request);
        let until = now.after(DEADLINE_MAX);
        match self.entries.get_mut(&session) {
            Some(old) if old.until >= now => *old = Entry { number: number.max(old.number), until },
            Some(old) => *old = Entry { number, until },
            None => {
                self.entries.insert(session, Entry { number, until });
                self.fresh.push(session);
            }
        }
    }

    /// Ends a block of so many `commands`, and removes some of the entries that have ended.
    pub fn finish(&mut self, now: &BlockInfo, commands: usize) {
        let mut reviewed = 0;
        while reviewed < commands + REVIEW_PER_BLOCK
            && let Some(key) = self.reviews.first_key()
            && key.0.after(DEADLINE_MAX) < now.stamp
        {
            let sessions = self.reviews.remove(&key).expect("it was just found");
            reviewed += sessions.len();
            self.entries.warm(sessions.iter().copied());
            for session in sessions.iter() {
                match self.entries.get(session).is_some_and(|it| it.until >= now.stamp) {
                    true => self.fresh.push(*session),
                    false => _ = self.entries.remove(session),
                }
            }
        }
        if !self.fresh.is_empty() {
            self.reviews.insert((now.stamp, now.number), self.fresh.drain(..).collect());
        }
    }
}
