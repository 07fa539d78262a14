//! Releases that were asked on a lien's own ledger. Each may run until its deadline, at once or,
//! from version 3, after it has waited for a link or a price.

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
    waiting: Vec<Request>,
    /// How many of each lien's have been answered. An answer does not say which it is for, so they
    /// are all kept until each has one.
    answered: Map<LienId, i64>,
    /// Whether the audit has seen all that wait.
    are_known: bool,
}

impl Requests {
    pub fn founded() -> Self {
        Self { are_known: true, ..Self::default() }
    }
}

impl Venue {
    /// Allows a release in this block, unless the bound has passed its deadline.
    pub(super) fn request_release(&mut self, request: Request) {
        let Request { lien, owner, amount, deadline, seize_max } = request;
        let upper = self.world.scene.bound(lien.ledger).upper;
        if deadline.is_none_or(|deadline| upper.is_some_and(|upper| upper <= deadline)) {
            self.allow_release(owner, lien, amount, seize_max);
        }
        self.requests.waiting.push(request);
    }

    pub(super) fn recall_requests(&mut self) {
        let waiting = std::mem::take(&mut self.requests.waiting);
        waiting.into_iter().for_each(|request| self.request_release(request));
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
        let awaits_report = self.version.has(Change::NewUnitsAwaitAReport)
            && (self.requests.waiting.iter())
                .any(|it| self.may_have_unreported_units(self.book(it.owner)));
        let may_wait = may_wait || lacks_any && self.is_v3() || awaits_report;
        let Requests { waiting, answered, .. } = &mut self.requests;
        answers
            .into_iter()
            .for_each(|(lien, count)| *answered.entry(lien).or_default() += count.max(0));
        let mut asked = Map::<LienId, i64>::default();
        waiting.iter().for_each(|request| *asked.entry(request.lien).or_default() += 1);
        asked.retain(|lien, count| may_wait && answered.get(lien).is_none_or(|it| it < count));
        waiting.retain(|request| asked.contains_key(&request.lien));
        answered.retain(|lien, _| asked.contains_key(lien));
    }
}
