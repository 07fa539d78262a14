//! Releases that were asked for on a collateral ledger. One that may be past its deadline is
//! refused. The rest run with the block's commands, after its losses, or once nothing is awaited.

use ledger::Context;
use wire::{Height, LedgerId, Message, Refusal};

use super::release::Release;
use crate::Venue;
use crate::state::awaited::HomeRelease;

/// With more than this waiting, the oldest are judged without what is awaited.
const WAITING_MAX: usize = 10_000;
/// How many of those that have waited run in one block.
const RESUMED_MAX: usize = 256;

impl Venue {
    pub(crate) fn run_home_releases(
        &mut self,
        context: &mut Context,
        inbox: &[(LedgerId, Message)],
        rechecked: bool,
    ) {
        self.refuse_late_home_releases(context);
        for _ in 0..RESUMED_MAX {
            if self.has_home_releases_due() {
                self.resume_home_release(context);
                self.allowance.take_first(1);
            }
        }
        if rechecked && !self.links.any_awaited() && !self.has_home_releases_due() {
            self.overtake_waiting_releases(context);
        }
        for request in inbox.iter().filter_map(|(source, message)| request_in(*source, message)) {
            let upper = self.links.upper_on_arrival(request.lien.ledger);
            let must_wait = self.must_wait(&request) || self.links.awaited.releases_waiting() > 0;
            if !must_wait || is_late(&request, upper) {
                self.run_home_release(context, request, upper);
                continue;
            }
            self.links.awaited.push_release(request);
            if self.links.awaited.releases_waiting() > WAITING_MAX {
                self.resume_home_release(context);
            }
        }
    }

    pub(crate) fn has_home_releases_due(&self) -> bool {
        self.links.awaited.releases().next().is_some_and(|(_, first)| !self.must_wait(&first))
    }

    fn must_wait(&self, request: &HomeRelease) -> bool {
        let awaits_price = |id| {
            let account = &self.accounts[id];
            self.links.awaited.has_prices()
                && (self.doubt_in(account).is_some()
                    || self.cash_share().of(account.cash) < account.cash)
        };
        self.links.any_awaited()
            || (self.accounts.find(&request.owner))
                .is_some_and(|id| awaits_price(id) || self.briefly_stale_link(id).is_some())
    }

    /// Runs those that wait only because another owner's is ahead of them.
    fn overtake_waiting_releases(&mut self, context: &mut Context) {
        let free = self.links.awaited.releases().filter(|(_, it)| !self.must_wait(it));
        for (turn, request) in Vec::from_iter(free.take(RESUMED_MAX)) {
            self.links.awaited.remove_release(turn);
            let upper = self.links.upper_on_arrival(request.lien.ledger);
            self.run_home_release(context, request, upper);
            self.allowance.take_first(1);
        }
    }

    /// A bound that falls no longer shows the time that passed while its ledger was stalled.
    fn refuse_late_home_releases(&mut self, context: &mut Context) {
        let links = &self.links;
        let has_fallen = |ledger| links.upper_on_arrival(ledger) > links.bound(ledger).upper;
        if links.awaited.releases_waiting() == 0 || !links.ledgers().any(has_fallen) {
            return;
        }
        let upper = |it: &HomeRelease| links.upper_on_arrival(it.lien.ledger);
        let late = links.awaited.releases().filter(|(_, it)| is_late(it, upper(it)));
        for (turn, request, upper) in Vec::from_iter(late.map(|(turn, it)| (turn, it, upper(&it))))
        {
            self.links.awaited.remove_release(turn);
            self.run_home_release(context, request, upper);
        }
    }

    fn resume_home_release(&mut self, context: &mut Context) {
        if let Some(request) = self.links.awaited.pop_release() {
            let upper = self.links.upper_on_arrival(request.lien.ledger);
            self.run_home_release(context, request, upper);
        }
    }

    fn run_home_release(
        &mut self,
        context: &mut Context,
        request: HomeRelease,
        upper: Option<Height>,
    ) {
        let HomeRelease { owner, lien, amount, seize_max, .. } = request;
        let outcome = match is_late(&request, upper) {
            true => Err(Refusal::ReleaseExpired),
            false => self.release(context, &owner, Release { lien, amount, seize_max }),
        };
        if let Err(refusal) = outcome {
            context.send(lien.ledger, Message::ReleaseRefused { lien, owner, refusal });
        }
    }
}

fn request_in(source: LedgerId, message: &Message) -> Option<HomeRelease> {
    let request = match *message {
        Message::ReleaseAsked { lien, owner, amount } => {
            HomeRelease { owner, lien, amount, seize_max: None, deadline: None }
        }
        Message::ReleaseRequested { lien, owner, amount, deadline, seize_max } => {
            HomeRelease { owner, lien, amount, seize_max, deadline: Some(deadline) }
        }
        _ => return None,
    };
    (request.lien.ledger == source).then_some(request)
}

fn is_late(request: &HomeRelease, upper: Option<Height>) -> bool {
    request.deadline.zip(upper).is_some_and(|(deadline, upper)| upper > deadline)
}
