//! Releases that were asked on a lien's own ledger. Each may run until its deadline, at once or,
//! from version 3, after it has waited for a link or a price.

use std::collections::BTreeSet;

use wire::*;

use super::Venue;
use super::links::Lean;
use crate::Map;
use crate::money::Executed;

#[derive(Clone, Copy)]
pub struct Request {
    pub lien: LienId,
    pub owner: Key,
    pub amount: Option<Amount>,
    /// A ledger on version 1 gives none.
    pub deadline: Option<Height>,
    pub seize_max: Option<Usd>,
}

/// The requests that may still be waiting. They are not saved or exported.
#[derive(Default)]
pub struct Requests {
    waiting: Map<LienId, Waiting>,
    /// The owner and the lien of each.
    owners: BTreeSet<(Key, LienId)>,
    /// Whether the audit has seen all that wait.
    are_known: bool,
}

/// An answer does not say which of a lien's requests it is for, so they are all kept until each has one.
#[derive(Default)]
struct Waiting {
    requests: Vec<Request>,
    answered: i64,
}

impl Requests {
    pub fn founded() -> Self {
        Self { are_known: true, ..Self::default() }
    }

    fn of(&self, owner: Key) -> impl Iterator<Item = Request> {
        let first = (owner, LienId { ledger: LedgerId(0), serial: 0 });
        let liens = self.owners.range(first..).take_while(move |it| it.0 == owner);
        let requests = liens.flat_map(|(_, lien)| &self.waiting[lien].requests);
        requests.copied().filter(move |it| it.owner == owner)
    }

    fn answer(&mut self, lien: LienId, count: i64) {
        let Some(Waiting { requests, answered }) = self.waiting.get_mut(&lien) else { return };
        *answered += count;
        if *answered >= requests.len() as i64 {
            requests.iter().for_each(|it| _ = self.owners.remove(&(it.owner, lien)));
            self.waiting.remove(&lien);
        }
    }
}

impl Venue {
    pub(super) fn request_release(&mut self, request: Request) {
        self.allow_request(request);
        self.requests.owners.insert((request.owner, request.lien));
        self.requests.waiting.entry(request.lien).or_default().requests.push(request);
    }

    /// Allows a release in this block, unless the bound has passed its deadline.
    fn allow_request(&mut self, Request { lien, owner, amount, deadline, seize_max }: Request) {
        let upper = self.world.scene.bound(lien.ledger).upper;
        if deadline.is_none_or(|deadline| upper.is_some_and(|upper| upper <= deadline)) {
            self.allow_release(owner, lien, amount, seize_max);
        }
    }

    /// Thousands may be waiting, and only a claim's event or a seizure asks what was allowed.
    pub(super) fn recall_requests(&mut self, block: &Executed) {
        let owners = block.record.effects.events.iter().filter_map(|event| match event {
            Event::Claim { account, .. } | Event::Seizure { account, .. } => Some(*account),
            _ => None,
        });
        let asking = owners.filter(|owner| self.requests.of(*owner).next().is_some());
        let asked = BTreeSet::from_iter(asking).into_iter().flat_map(|it| self.requests.of(it));
        Vec::from_iter(asked).into_iter().for_each(|request| self.allow_request(request));
    }

    /// Whether a release may answer a request from before the audit began.
    pub(super) fn may_have_missed_request(&self) -> bool {
        self.is_v3() && !self.requests.are_known
    }

    /// Ends a block. Once one that had room has answered none, no request is waiting.
    pub(super) fn forget_answered_requests(&mut self, block: &Executed) {
        if self.requests.are_known && self.requests.waiting.is_empty() {
            return;
        }
        let effects = &block.record.effects;
        let released = effects.events.iter().filter_map(|event| match event {
            Event::Claim { claim, change: ClaimChange::Released, .. } => Some(claim.lien),
            _ => None,
        });
        let refused = effects.sent.iter().filter_map(|sent| match sent.message {
            Message::ReleaseRefused { lien, .. } => Some(lien),
            _ => None,
        });
        let mut answers = Map::<LienId, i64>::default();
        released.chain(refused).for_each(|lien| *answers.entry(lien).or_default() += 1);
        for (_, done) in &block.accepted {
            if let Done::Released { lien, .. } = done {
                *answers.entry(*lien).or_default() -= 1;
            }
        }
        let may_wait = self.awaits_a_link(Lean::Maybe)
            || self.may_await_a_price()
            || self.may_be_briefly_stale()
            || !self.block.has_room
            || answers.values().any(|count| *count > 0);
        let may_wait = may_wait && self.is_v3();
        self.requests.are_known |= !may_wait;
        // One that the audit has seen may be waiting for any link or price that is missing.
        let is_stale = |ledger| !self.world.scene.bound(ledger).fresh;
        let lacks_any = self.doubts.any_is_old() || self.world.scene.ledgers().any(is_stale);
        // Or for the report that lets new units pay an owner's debt, which holds up those behind it.
        let awaits_report = || {
            self.version.has(Change::NewUnitsAwaitAReport)
                && (self.requests.owners.iter())
                    .any(|(owner, _)| self.may_have_unreported_units(self.book(*owner)))
        };
        if may_wait || lacks_any && self.is_v3() || awaits_report() {
            answers.into_iter().for_each(|(lien, count)| self.requests.answer(lien, count.max(0)));
        } else {
            (self.requests.waiting, self.requests.owners) = Default::default();
        }
    }
}
