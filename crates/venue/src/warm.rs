//! Fetching from memory what is about to be used. Nothing here changes the state.
//!
//! The state is far larger than any cache, so execution mostly waits for memory. Each step of an
//! order needs the one before, but the same step of many orders can be waited for together. So work
//! is taken a batch at a time, and each pointer is followed for the whole batch before the next.

pub(crate) use table::prefetch;
use wire::{Action, Command, Instruction, LedgerId, Message, OrderKind};

use crate::Venue;
use crate::account::AccountId;
use crate::listings::is_within;
use crate::trading::orders::{Slot, limit_of};

/// How many commands, messages or accounts to warm at a time.
pub(crate) const WARM_BATCH: usize = 32;

impl Venue {
    /// Warms the senders of `commands`, the orders that they name, and the makers that they meet.
    pub(crate) fn warm_commands(&self, commands: &[&Command]) {
        let trades = commands.iter().filter_map(|command| match &command.action {
            Action::Trade { account, instructions } => {
                Some((account.as_ref().unwrap_or(&command.signer), instructions))
            }
            _ => None,
        });
        for (key, instructions) in trades.clone() {
            self.accounts.warm_key(key);
            prefetch(instructions.as_slice());
        }
        let (mut accounts, mut named, mut slots) = (vec![], vec![], vec![]);
        for (key, instructions) in trades {
            let Some(id) = self.accounts.guess(key) else { continue };
            accounts.push(id);
            for instruction in instructions {
                named.extend(instruction.order().map(|order| (id, order)));
                slots.extend(self.first_maker(instruction));
            }
        }
        named.iter().for_each(|(id, order)| self.orders.warm_name(*id, *order));
        slots.iter().for_each(|slot| self.orders.warm(*slot));
        let makers = slots.len();
        slots.extend(named.iter().filter_map(|(id, order)| self.orders.guess(*id, *order)));
        slots[makers..].iter().for_each(|slot| self.orders.warm(*slot));
        accounts.extend(slots[..makers].iter().map(|slot| self.orders[*slot].account));
        self.accounts.warm(&accounts);
        slots.iter().for_each(|slot| self.orders.warm_removal(*slot));
    }

    fn first_maker(&self, instruction: &Instruction) -> Option<Slot> {
        let Instruction::Place { order } = instruction else { return None };
        if matches!(order.kind, OrderKind::PostOnly { .. }) {
            return None;
        }
        let book = &self.listings.markets.get(order.market.index())?.book;
        let (best, slot) = book.best(order.side.opposite())?;
        limit_of(order.kind).is_none_or(|limit| is_within(order.side, best, limit)).then_some(slot)
    }

    /// Warms the accounts and claims that `messages` are about.
    pub(crate) fn warm_messages(&self, messages: &[(LedgerId, Message)]) {
        for (_, message) in messages {
            match message {
                Message::Locked { lien, owner, .. } => {
                    self.claims.warm_lien(*lien);
                    self.accounts.warm_key(owner);
                }
                Message::ReleaseRequested { lien, .. } => self.claims.warm_lien(*lien),
                Message::SeizureResult { seizure, .. } => self.claims.warm_seizure(*seizure),
                _ => {}
            }
        }
        let mut owners = Vec::with_capacity(messages.len());
        let mut expiries = Vec::with_capacity(messages.len());
        for (source, message) in messages {
            match *message {
                Message::Locked { ref owner, expiry, .. } => {
                    owners.extend(self.accounts.guess(owner));
                    expiries.push((*source, expiry));
                }
                Message::ReleaseRequested { lien, .. } => {
                    let Some(place) = self.claims.place(lien) else { continue };
                    owners.push(place.account);
                    expiries.push((place.ledger, place.expiry));
                }
                Message::SeizureResult { seizure, .. } => {
                    owners.extend(self.claims.seized_place(*source, seizure).map(|it| it.account));
                }
                _ => {}
            }
        }
        self.claims.warm_expiries(&expiries);
        self.accounts.warm_standings(&owners, &self.listings);
        self.claims.warm(&owners);
    }

    /// Warms some accounts, and their claims.
    pub(crate) fn warm_owners(&self, ids: &[AccountId]) {
        self.accounts.warm(ids);
        self.claims.warm(ids);
    }
}
