//! Fetching from memory what is about to be used. Nothing here changes the state.
//!
//! The state is far larger than any cache, and an order finds what it needs by following pointers.
//! So each pointer is followed in a stage of its own, a little ahead of the next stage, and the last
//! stage is a little ahead of execution. Memory is then waited for while earlier orders run.

use wire::{Action, Command, Height, Instruction, Key, LedgerId, LienId, Message, Price, SeizureId, Size};

use crate::Venue;
use crate::account::AccountId;
use crate::listings::is_within;
use crate::prefetch::prefetch;
use crate::trading::orders::{Slot, limit_of};

/// Runs `STAGES` stages over a list of items, each stage `stride` items ahead of the next.
struct Pipeline<const STAGES: usize> {
    stride: usize,
    /// How many items have been executed or are about to be, and how many each stage has seen.
    executed: usize,
    seen: [usize; STAGES],
}

impl<const STAGES: usize> Pipeline<STAGES> {
    fn new(stride: usize) -> Self {
        Self { stride, executed: 0, seen: [0; STAGES] }
    }

    /// Prepares for `count` more of `len` items to be executed. `warm` gets a stage and an item.
    #[inline]
    fn advance(&mut self, count: usize, len: usize, mut warm: impl FnMut(usize, usize)) {
        self.executed += count;
        for (stage, seen) in self.seen.iter_mut().enumerate() {
            let end = len.min(self.executed + (STAGES - stage) * self.stride);
            (std::mem::replace(seen, end)..end).for_each(|item| warm(stage, item));
        }
    }
}

/// Warms the accounts of a list that are about to be judged.
pub(crate) struct Judging(Pipeline<2>);

impl Default for Judging {
    /// Judging takes about a third of a trip to memory.
    fn default() -> Self {
        Self(Pipeline::new(3))
    }
}

impl Judging {
    /// Call this before each of `ids`.
    #[inline]
    pub fn advance(&mut self, venue: &Venue, ids: &[AccountId]) {
        self.0.advance(1, ids.len(), |stage, item| match stage {
            0 => venue.accounts.warm(ids[item]),
            _ => venue.accounts[ids[item]].warm_standing(&venue.listings),
        });
    }
}

/// Warms what a block's commands or messages are about to use.
pub(crate) struct Requests<'a> {
    pipeline: Pipeline<5>,
    requests: Vec<Request<'a>>,
}

/// An instruction or a message, and what the stages so far have found. That is only a guess, since
/// the state changes between stages.
struct Request<'a> {
    subject: Subject<'a>,
    account: Option<AccountId>,
    /// The order that it cancels, changes or meets first.
    order: Option<Slot>,
}

#[derive(Clone, Copy)]
enum Subject<'a> {
    Instruction(&'a Key, &'a Instruction),
    Lock(&'a Key, LienId, Height),
    Release(LienId),
    Seizure(LedgerId, SeizureId),
    Other,
}

impl<'a> Requests<'a> {
    fn with_room(count: usize) -> Self {
        Self { pipeline: Pipeline::new(1), requests: Vec::with_capacity(count) }
    }

    fn push(&mut self, subject: Subject<'a>) {
        self.requests.push(Request { subject, account: None, order: None });
    }

    pub fn of_commands(commands: &[&'a Command]) -> Self {
        let mut all = Self::with_room(commands.len());
        for command in commands {
            match &command.action {
                Action::Trade { account, instructions } => {
                    let key = account.as_ref().unwrap_or(&command.signer);
                    instructions.iter().for_each(|it| all.push(Subject::Instruction(key, it)));
                }
                Action::Release { lien, .. } | Action::ReleaseWithLimits { lien, .. } => {
                    all.push(Subject::Release(*lien));
                }
                _ => all.push(Subject::Other),
            }
        }
        all
    }

    pub fn of_messages(messages: &'a [(LedgerId, Message)]) -> Self {
        let mut all = Self::with_room(messages.len());
        for (source, message) in messages {
            all.push(match *message {
                Message::Locked { lien, ref owner, expiry, .. } => Subject::Lock(owner, lien, expiry),
                Message::ReleaseAsked { lien, .. } | Message::ReleaseRequested { lien, .. } => {
                    Subject::Release(lien)
                }
                Message::SeizureResult { seizure, .. } => Subject::Seizure(*source, seizure),
                _ => Subject::Other,
            });
        }
        all
    }

    pub fn before_command(&mut self, venue: &Venue, command: &Command) {
        match &command.action {
            Action::Trade { instructions, .. } => self.advance(venue, instructions.len()),
            _ => self.advance(venue, 1),
        }
    }

    pub fn before_message(&mut self, venue: &Venue) {
        self.advance(venue, 1);
    }

    fn advance(&mut self, venue: &Venue, count: usize) {
        self.pipeline.advance(count, self.requests.len(), |stage, item| {
            let request = &mut self.requests[item];
            match request.subject {
                Subject::Instruction(key, it) => request.warm_instruction(venue, stage, key, it),
                _ => request.warm_lien(venue, stage),
            };
        });
    }
}

impl Request<'_> {
    #[inline]
    fn warm_instruction(
        &mut self,
        venue: &Venue,
        stage: usize,
        key: &Key,
        instruction: &Instruction,
    ) -> Option<()> {
        let Venue { accounts, orders, listings, .. } = venue;
        match stage {
            0 => {
                accounts.warm_key(key);
                prefetch(instruction);
            }
            1 => {
                self.account = accounts.find(key);
                accounts.warm(self.account?);
                orders.warm_name(self.account?, instruction.order()?);
            }
            2 => {
                self.order = match instruction {
                    Instruction::Place { order } => {
                        let (account, book) = (self.account?, &listings.market(order.market).ok()?.book);
                        accounts[account].warm_standing(listings);
                        accounts[account].warm_stake(order.market);
                        let (best, maker) = book.best(order.side.opposite())?;
                        let limit = limit_of(order.kind);
                        limit.is_none_or(|it| is_within(order.side, best, it)).then_some(maker)
                    }
                    _ => orders.slot_of(self.account?, instruction.order()?),
                };
                orders.warm(self.order?);
            }
            3 => {
                let order = orders.get(self.order?)?;
                accounts.warm(order.account);
                orders.warm_removal(order);
            }
            _ => {
                let order = orders.get(self.order?)?;
                accounts[order.account].warm_stake(order.terms.market);
                if !matches!(instruction, Instruction::Cancel { .. }) {
                    accounts[order.account].warm_standing(listings);
                }
            }
        }
        Some(())
    }

    fn warm_lien(&mut self, venue: &Venue, stage: usize) -> Option<()> {
        let Venue { accounts, claims, listings, .. } = venue;
        match (stage, self.subject) {
            (0, Subject::Lock(owner, lien, _)) => {
                accounts.warm_key(owner);
                claims.warm_lien(lien);
            }
            (0, Subject::Release(lien)) => claims.warm_lien(lien),
            (0, Subject::Seizure(_, id)) => claims.warm_seizure(id),
            (2, subject) => {
                let id = match subject {
                    Subject::Lock(owner, lien, expiry) => {
                        claims.warm_expiry(lien.ledger, expiry);
                        accounts.find(owner)?
                    }
                    Subject::Release(lien) => claims.place(lien)?.account,
                    Subject::Seizure(ledger, id) => claims.seized_place(ledger, id)?.account,
                    Subject::Instruction(..) | Subject::Other => return None,
                };
                self.account = Some(id);
                accounts.warm(id);
                claims.warm(id);
            }
            (4, _) => {
                accounts[self.account?].warm_standing(listings);
                claims.warm_lists(self.account?);
            }
            _ => {}
        }
        Some(())
    }
}

impl Venue {
    /// Warms a maker's owner, all at once. If `wanted` would use the order up, it also starts on the
    /// next order, and returns that.
    pub(crate) fn warm_maker(&self, slot: Slot, price: Price, wanted: Size) -> Option<Slot> {
        let order = &self.orders[slot];
        self.accounts[order.account].warm_standing(&self.listings);
        if wanted < order.terms.size {
            return None;
        }
        self.orders.warm_removal(order);
        let (_, next) = self.listings[order.terms.market].book.after(&self.orders, slot, price)?;
        self.orders.warm(next);
        Some(next)
    }

    /// Warms the next two accounts of a queue, and their claims if those are `seized`. Serving one
    /// takes longer than a trip to memory.
    pub(crate) fn warm_queue(&self, [next, later]: [Option<AccountId>; 2], seized: bool) {
        if let Some(id) = later {
            self.accounts.warm(id);
            seized.then(|| self.claims.warm(id));
        }
        if let Some(id) = next {
            self.accounts[id].warm_standing(&self.listings);
            seized.then(|| self.claims.warm_lists(id));
        }
    }
}
