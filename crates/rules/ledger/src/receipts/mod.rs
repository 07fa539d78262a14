//! Safe resends: the results that a ledger remembers until their deadlines are well past.
//!
//! A request is named by its signer and request id, so requests may arrive in any order. A result
//! is kept for a while after its deadline, counted only while blocks flow. So a client that waited
//! out a stall can still learn whether its command ran.
//!
//! Results are kept in pages of bytes that never change, so a cut shares them with the state.
//! The index that finds a request's page is no part of the state.

mod index;
mod page;
mod shard;

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use table::{Listed, Map};
use wire::{
    BlockInfo, Change, CommandId, Hash, LedgerId, Receipt, Refusal, Span, Stamp, Verified, Version,
};

use self::index::Index;
use self::page::entries;

/// Deadlines are grouped, and running time is counted, in steps of this length.
const STEP: Span = Span::seconds(1);
/// How many steps of running time a result outlives its deadline by.
const STEPS_KEPT: usize = 5;
/// The same at the venue. An order with the default deadline of 3 s is thus known for 25 s.
const VENUE_STEPS_KEPT: usize = 22;
/// How many more results a block may forget than it has commands, so that none pauses for long.
const FORGET_PER_BLOCK: usize = 256;

/// Half of a SHA-256 hash.
type Digest = [u8; 16];

/// The step in which a page may be forgotten, and the block that wrote it.
type PageId = (u64, u64);

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Receipts {
    /// The stamps at which the latest steps began. Deadlines before the first may be forgotten.
    steps: VecDeque<Stamp>,
    pages: Map<PageId, Arc<[u8]>>,
    #[borsh(skip)]
    index: Index,
    /// What the block that is being executed will add.
    #[borsh(skip)]
    fresh: Vec<Fresh>,
    /// The pages that it has forgotten, which stay in the index until it ends.
    #[borsh(skip)]
    forgotten: Vec<(PageId, Arc<[u8]>)>,
    /// Where a page is put together. It is empty between blocks.
    #[borsh(skip)]
    page: page::Writer,
}

/// Where the receipt of a command that has been seen comes from.
#[derive(Clone)]
pub(crate) enum Seen {
    Earlier(Box<Receipt>),
    /// It is the receipt of the command at this place in the same block.
    InThisBlock(usize),
}

/// A request that has not been seen, and may run.
pub(crate) struct Unseen(Digest);

pub(crate) enum Found {
    Seen(Seen),
    Unseen(Unseen),
}

#[derive(Clone)]
struct Fresh {
    step: u64,
    request: Digest,
    command: Digest,
    receipt: Seen,
}

impl Receipts {
    pub fn listed(&mut self) -> Listed<'_> {
        self.pages.listed()
    }

    pub fn reindex(&mut self) -> std::io::Result<()> {
        self.pages.reindex().map(|()| self.index_pages())
    }

    fn index_pages(&mut self) {
        let pages = self.pages.iter();
        self.index = Index::of(pages.map(|(id, page)| (*id, entries(page).map(|it| it.request))));
    }

    /// Moves on to a block of `commands` commands, and forgets some of what is old enough.
    pub fn advance(&mut self, now: Stamp, commands: usize, ledger: LedgerId, version: Version) {
        if self.lacks_index() {
            self.index_pages();
        }
        self.page.run_under(version);
        if self.steps.is_empty() {
            self.steps.push_back(Stamp(0));
        }
        if self.steps.back().is_some_and(|last| now.since(*last) >= STEP) {
            self.steps.push_back(now);
        }
        let is_longer = ledger == LedgerId::VENUE && version.has(Change::VenueKeepsResultsLonger);
        if self.steps.len() > 1 + if is_longer { VENUE_STEPS_KEPT } else { STEPS_KEPT } {
            self.steps.pop_front();
        }
        let (oldest, mut forgotten) = (step_of(self.steps[0]), 0);
        while forgotten < commands + FORGET_PER_BLOCK
            && let Some(id) = self.pages.first_key().filter(|id| id.0 < oldest)
        {
            let page = self.pages.remove(&id).expect("the page was just found");
            forgotten += self.index.count(id);
            self.forgotten.push((id, page));
        }
    }

    /// Starts fetching where the index has or would have `command`.
    #[inline]
    pub fn warm(&self, command: &Verified) {
        self.index.warm(&half(command.request()));
    }

    /// Says whether the same command has been seen, or refuses it.
    pub fn find(
        &mut self,
        command: &Verified,
        now: &BlockInfo,
        version: Version,
    ) -> Result<Found, Refusal> {
        let (mut request, deadline) = (half(command.request()), command.command().deadline);
        let mut known = self.look_up(request);
        // A proposal is named by its digest, or its first signer could withdraw it by using its id for
        // something else. One that ran under version 2 is still found by its id.
        if command.command().action.operation().is_some()
            && version.has(Change::ProposalsKeepTheirIds)
            && known.as_ref().is_none_or(|known| known.command != half(command.digest()))
        {
            request = half(command.digest());
            known = self.look_up(request);
        }
        match known {
            Some(known) if known.command == half(command.digest()) => {
                Ok(Found::Seen(known.receipt))
            }
            _ if self.may_have_forgotten(deadline) => Err(Refusal::OutcomeForgotten),
            Some(known) => {
                // The id stays taken until this command's deadline too, or a replay could run it.
                if known.step < step_of(deadline) {
                    self.add(Fresh { step: step_of(deadline), ..known }, now.number);
                }
                Err(Refusal::RequestReused)
            }
            None if deadline < now.stamp => Err(Refusal::DeadlinePassed),
            None => Ok(Found::Unseen(Unseen(request))),
        }
    }

    /// Whether this very command has been seen.
    pub fn has(&self, command: &Verified) -> bool {
        self.look_up(half(command.request())).is_some_and(|it| it.command == half(command.digest()))
    }

    /// Between blocks: the receipt of a command, or why it can no longer get one. It is `None` if the
    /// command may still run, or a state that was just loaded cannot say yet.
    pub fn recall(&self, id: &CommandId, now: Stamp) -> Option<Result<Receipt, Refusal>> {
        if self.lacks_index() {
            return None;
        }
        match self.entry_of(id) {
            Some(Fresh { receipt: Seen::Earlier(receipt), .. }) => Some(Ok(*receipt)),
            Some(_) => None,
            None if self.may_have_forgotten(id.deadline) => Some(Err(Refusal::OutcomeForgotten)),
            None => (id.deadline < now).then_some(Err(Refusal::DeadlinePassed)),
        }
    }

    /// Between blocks: whether it is certain that no block has had a command, or that one found it revoked.
    pub fn has_not_run(&self, id: &CommandId) -> bool {
        let was_revoked = |known: Fresh| matches!(known.receipt, Seen::Earlier(it) if it.outcome == Err(Refusal::Overloaded));
        !self.lacks_index()
            && !self.may_have_forgotten(id.deadline)
            && self.entry_of(id).is_none_or(was_revoked)
    }

    fn entry_of(&self, id: &CommandId) -> Option<Fresh> {
        let known = [id.request_hash(), id.digest].map(|name| self.look_up(half(name)));
        known.into_iter().flatten().find(|known| known.command == half(id.digest))
    }

    fn lacks_index(&self) -> bool {
        self.index.is_empty() && self.pages.first_key().is_some()
    }

    fn may_have_forgotten(&self, deadline: Stamp) -> bool {
        self.steps.front().is_some_and(|oldest| deadline < *oldest)
    }

    /// Remembers the command at `place` in the block `now`, which is about to run.
    pub fn reserve(&mut self, request: Unseen, command: &Verified, place: usize, now: &BlockInfo) {
        let (step, receipt) = (step_of(command.command().deadline), Seen::InThisBlock(place));
        let command = half(command.digest());
        self.add(Fresh { step, request: request.0, command, receipt }, now.number);
    }

    /// Ends the block `now`, whose commands got these `receipts`. Most of the work is left until
    /// here, where another thread can do it.
    pub fn finish(&mut self, now: &BlockInfo, receipts: &[Receipt]) {
        for (id, page) in self.forgotten.drain(..) {
            self.index.remove(id, entries(&page).map(|entry| entry.request));
        }
        self.fresh.sort_by_key(|fresh| fresh.step);
        let page = &mut self.page;
        for entries in self.fresh.chunk_by(|first, second| first.step == second.step) {
            page.begin(now);
            for entry in entries {
                let receipt = match &entry.receipt {
                    Seen::Earlier(receipt) => receipt,
                    Seen::InThisBlock(place) => &receipts[*place],
                };
                page.add(entry.request, entry.command, receipt);
            }
            self.pages.insert((entries[0].step, now.number), page.finish());
        }
        self.fresh.clear();
    }

    fn add(&mut self, fresh: Fresh, block: u64) {
        self.index.insert(&fresh.request, (fresh.step, block));
        self.fresh.push(fresh);
    }

    /// The entry for `request` that will be kept longest.
    #[inline]
    fn look_up(&self, request: Digest) -> Option<Fresh> {
        // Nearly every request is new.
        self.index.candidates(&request).next()?;
        let known = self.index.candidates(&request).filter_map(|id| self.entry_in(id, request));
        known.max_by_key(|known| known.step)
    }

    fn entry_in(&self, id @ (step, _): PageId, request: Digest) -> Option<Fresh> {
        let Some(page) = self.pages.get(&id) else {
            return self.fresh.iter().rfind(|fresh| fresh.request == request).cloned();
        };
        let entry = entries(page).find(|entry| entry.request == request)?;
        let receipt = Box::new(entry.receipt());
        Some(Fresh { step, request, command: entry.command, receipt: Seen::Earlier(receipt) })
    }
}

fn half(hash: Hash) -> Digest {
    *hash.0.first_chunk().expect("a hash is longer than a digest")
}

fn step_of(stamp: Stamp) -> u64 {
    stamp.0 / STEP.0
}
