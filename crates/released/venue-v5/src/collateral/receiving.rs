//! Applying a block's proven messages, most of them in shards.
//!
//! Locks and seizures' results are collected in a batch, which is applied in order of account. Any other
//! message ends the batch, and so does one that could depend on another's outcome. Near a supply cap a
//! batch is applied in the order in which it arrived, so the earliest lock gets the room.

use foldhash::HashMap;
use ledger::Context;
use smallvec::SmallVec;
use wire::{Amount, LedgerId, LienId, Message, SeizureId};

use super::bookkeeping::{Bookkeeping, Journal};
use super::inbox::{Addition, Lock};
use crate::Venue;
use crate::parts::Traders;
use crate::scopes::{AccountMut, Custody};
use crate::shards::{ForAccount, Shard};
use crate::state::WARM_BATCH;
use crate::state::account::AccountId;
use crate::state::claims::Place;

/// A message whose account has been found.
#[derive(Clone, Copy)]
pub enum Routed {
    Lock(Lock),
    Result { place: Place, seizure: SeizureId, executed: bool },
}

#[derive(Default)]
pub struct Batch {
    pub messages: Vec<Routed>,
    /// The liens that they name, and whether each is locked.
    pub liens: HashMap<LienId, bool>,
}

impl ForAccount for Routed {
    fn account(&self) -> AccountId {
        let (Self::Lock(Lock { place, .. }) | Self::Result { place, .. }) = self;
        place.account
    }

    fn steps(&self) -> usize {
        if matches!(self, Self::Lock(_)) { 3 } else { 1 }
    }
}

impl Venue {
    /// Applies the block's proven messages, but for requests for releases.
    pub fn receive_all(&mut self, context: &mut Context, inbox: &[(LedgerId, Message)]) {
        let mut batch = Batch::default();
        batch.messages.reserve(inbox.len());
        batch.liens.reserve(inbox.len().min(LIENS_RESERVED_MAX));
        let mut later = inbox;
        for messages in inbox.chunks(WARM_BATCH) {
            self.traders.warm_routes(messages);
            for (source, message) in messages {
                later = &later[1..];
                if self.treasury.repairs.of(*source).arriving.is_some()
                    || !self.custody().route(context, &mut batch, *source, message)
                {
                    self.custody().apply(context, &mut batch);
                    self.do_chores();
                    if !self.collect_statement(context, *source, message, later) {
                        self.custody().receive(context, *source, message);
                    }
                }
            }
        }
        self.custody().apply(context, &mut batch);
    }
}

/// Emptying a batch takes time in proportion to its room, and any message may end one.
const LIENS_RESERVED_MAX: usize = 256;

impl Custody<'_> {
    /// Adds `message` to `batch` or ignores it, or returns false if it must be applied by itself.
    fn route(
        &mut self,
        context: &mut Context,
        batch: &mut Batch,
        source: LedgerId,
        message: &Message,
    ) -> bool {
        match *message {
            Message::Locked { lien, owner, asset, added, expiry } if lien.ledger == source => {
                if batch.liens.contains_key(&lien) {
                    self.apply(context, batch);
                }
                let addition = Addition { added, moved: Amount::ZERO };
                if let Some(lock) = self.check_lock(lien, owner, asset, addition, expiry) {
                    batch.liens.insert(lien, true);
                    batch.messages.push(Routed::Lock(lock));
                }
            }
            Message::SeizureResult { seizure, executed } => {
                let Some(place) = self.traders.claims.seized_place(source, seizure) else {
                    return true;
                };
                // The lock may move it.
                if *batch.liens.entry(place.lien()).or_default() {
                    return false;
                }
                batch.messages.push(Routed::Result { place, seizure, executed });
            }
            Message::ReleaseAsked { .. }
            | Message::ReleaseRequested { .. }
            | Message::MoveRequested { .. } => {}
            _ => return false,
        }
        true
    }

    /// Applies a batch, and leaves it empty.
    fn apply(&mut self, context: &mut Context, Batch { messages, liens }: &mut Batch) {
        if messages.is_empty() {
            return;
        }
        if self.surely_fit(messages) {
            messages.sort_by_key(Routed::account);
            let journals = self.traders.in_shards(
                context,
                self.shared,
                messages,
                |shard, context, messages| {
                    let mut journal = Journal::with_room(messages.len());
                    shard.each_account(messages, Shard::warm_with_claims, |owner, own| {
                        own.iter()
                            .for_each(|message| owner.receive(context, &mut journal, *message));
                    });
                    journal
                },
            );
            self.post(journals);
        } else {
            for message in messages.iter() {
                let mut owner = self.traders.account_mut(self.shared, message.account());
                owner.receive(context, self.treasury, *message);
            }
        }
        messages.clear();
        liens.clear();
    }

    /// Whether no supply cap could bear on the locks among `messages`.
    fn surely_fit(&self, messages: &[Routed]) -> bool {
        let locks = messages.iter().filter_map(|message| match message {
            Routed::Lock(lock) => Some((self.treasury.assets.get(lock.place.asset.index())?, lock)),
            Routed::Result { .. } => None,
        });
        let mut added: SmallVec<[i128; 8]> = smallvec::smallvec![0; self.treasury.assets.len()];
        locks.into_iter().all(|(totals, lock)| {
            let added = &mut added[lock.place.asset.index()];
            *added += lock.addition.added.wide();
            totals.has_ample_room(*added)
        })
    }
}

impl AccountMut<'_> {
    fn receive(&mut self, context: &mut Context, treasury: &mut impl Bookkeeping, message: Routed) {
        match message {
            Routed::Lock(lock) => self.change(|owner| owner.lock(context, treasury, lock)),
            Routed::Result { place, seizure, executed } => {
                self.settle_seizure(context, treasury, (place, seizure), executed);
            }
        }
    }
}

impl Traders {
    /// Warms what finding the accounts of `messages` reads.
    fn warm_routes(&self, messages: &[(LedgerId, Message)]) {
        for (_, message) in messages {
            match message {
                Message::Locked { lien, owner, .. } => {
                    self.claims.warm_lien(*lien);
                    self.accounts.warm_key(owner);
                }
                Message::SeizureResult { seizure, .. } => self.claims.warm_seizure(*seizure),
                _ => {}
            }
        }
        for (_, message) in messages {
            if let Message::Locked { owner, .. } = message {
                self.accounts.guess(owner).inspect(|id| self.accounts.warm_row(*id));
            }
        }
    }
}
