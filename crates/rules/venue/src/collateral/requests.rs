//! Releases that were asked for on a collateral ledger. One that may be past its deadline is
//! refused. The rest run with the block's commands, after its losses, or once nothing is awaited.

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use ledger::Context;
use wire::{Amount, Done, Event, Height, Key, LedgerId, LienId, Message, Refusal, Usd, Version};

use super::release::{Release, Wanted};
use crate::parts::{Shared, Traders, Treasury};
use crate::scopes::{AccountRef, Custody};
use crate::state::WARM_BATCH;
use crate::state::collections::Sorted;
use crate::state::links::Links;

/// With more than this waiting, the oldest are judged without what is awaited.
const WAITING_MAX: usize = 10_000;
/// How many of those that have waited run in one block.
const RESUMED_MAX: usize = 256;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct HomeRelease {
    owner: Key,
    lien: LienId,
    amount: Wanted,
    seize_max: Option<Usd>,
    kind: Kind,
}

/// With its deadline, if it has one.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
enum Kind {
    Untimed,
    Timed(Height),
    Move(Height),
}

/// Those that wait, by their turn.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct HomeReleases(Sorted<u64, HomeRelease>);

impl HomeReleases {
    fn push(&mut self, release: HomeRelease) {
        let next = self.0.get_max().map_or(0, |(last, _)| last + 1);
        self.0.insert(next, release);
    }

    /// Returns a block's requests. All of its locks have been applied by now, so this tells each
    /// request, new or waiting, of the top-ups that came after it in its lane.
    fn read_inbox(&mut self, context: &Context, inbox: &[(LedgerId, Message)]) -> Vec<HomeRelease> {
        let mut requests =
            inbox.iter().filter_map(|(source, it)| request_in(*source, it)).peekable();
        if self.0.is_empty() && requests.peek().is_none() {
            return requests.collect();
        }
        let (mut requests, mut later) = (vec![], TopUps::new(context));
        for (source, message) in inbox.iter().rev() {
            requests.extend(request_in(*source, message).map(|it| later.exclude_from(it)));
            later.count(*source, message);
        }
        if !later.added.is_empty() {
            let topped_up = self.iter().filter(|(_, it)| later.added.contains_key(&it.lien));
            for (turn, request) in Vec::from_iter(topped_up) {
                self.0.insert(turn, later.exclude_from(request));
            }
        }
        requests.reverse();
        requests
    }

    fn iter(&self) -> impl Iterator<Item = (u64, HomeRelease)> {
        self.0.iter().map(|(turn, release)| (*turn, *release))
    }
}

/// What the last messages of a block have added to each lien.
struct TopUps {
    added: HashMap<LienId, i128>,
    /// What the whole block has sent back. The earliest lock gets the room, so this is of the latest.
    returned: HashMap<LienId, i128>,
}

impl TopUps {
    fn new(context: &Context) -> Self {
        let mut returned = HashMap::default();
        for event in context.events.iter() {
            if let Event::LockReturned { claim, amount, .. } = event {
                *returned.entry(claim.lien).or_default() += amount.wide();
            }
        }
        Self { added: HashMap::default(), returned }
    }

    fn count(&mut self, source: LedgerId, message: &Message) {
        if let Message::Locked { lien, added, .. } = *message
            && lien.ledger == source
        {
            *self.added.entry(lien).or_default() += added.wide();
        }
    }

    fn exclude_from(&self, request: HomeRelease) -> HomeRelease {
        let [added, returned] =
            [&self.added, &self.returned].map(|it| it.get(&request.lien).copied().unwrap_or(0));
        let kept = Amount((added - returned).clamp(0, u64::MAX.into()) as u64);
        HomeRelease { amount: request.amount.before_top_up(kept), ..request }
    }
}

impl Custody<'_> {
    pub(crate) fn run_home_releases(
        &mut self,
        context: &mut Context,
        inbox: &[(LedgerId, Message)],
        rechecked: bool,
    ) {
        let requests = self.treasury.home_releases.read_inbox(context, inbox);
        self.refuse_late_home_releases(context);
        let is_due = |it: &Self| it.treasury.has_home_releases_due(it.shared, it.traders);
        for _ in 0..RESUMED_MAX {
            if !is_due(self) {
                break;
            }
            self.resume_oldest(context);
            self.allowance.take_first(1);
        }
        if rechecked && self.shared.permits().release && !is_due(self) {
            self.overtake_waiting_releases(context);
        }
        for (place, &request) in requests.iter().enumerate() {
            if place % WARM_BATCH == 0 {
                self.warm_releases(&requests[place..requests.len().min(place + WARM_BATCH)]);
            }
            let must_wait = self.treasury.must_wait(self.shared, self.traders, &request)
                || !self.treasury.home_releases.0.is_empty();
            if !must_wait || is_late(&request, &self.shared.links) {
                self.run_home_release(context, request);
                continue;
            }
            self.treasury.home_releases.push(request);
            if self.treasury.home_releases.0.len() > WAITING_MAX {
                self.resume_oldest(context);
            }
        }
    }

    fn warm_releases(&self, requests: &[HomeRelease]) {
        let Traders { accounts, claims, .. } = &*self.traders;
        requests.iter().for_each(|it| claims.warm_lien(it.lien));
        let owners = accounts.guess_all(&Vec::from_iter(requests.iter().map(|it| it.owner)));
        accounts.warm(&owners, &self.shared.listings);
        claims.warm(&owners);
    }

    /// Runs those that wait only because another owner's is ahead of them.
    fn overtake_waiting_releases(&mut self, context: &mut Context) {
        let waiting = self.treasury.home_releases.iter();
        let free =
            waiting.filter(|(_, it)| !self.treasury.must_wait(self.shared, self.traders, it));
        for (turn, _) in Vec::from_iter(free.take(RESUMED_MAX)) {
            self.resume_home_release(context, turn);
            self.allowance.take_first(1);
        }
    }

    /// A bound that falls no longer shows the time that passed while its ledger was stalled.
    fn refuse_late_home_releases(&mut self, context: &mut Context) {
        let (links, waiting) = (&self.shared.links, &self.treasury.home_releases);
        let has_fallen = |ledger| links.upper_on_arrival(ledger) > links.bound(ledger).upper;
        if waiting.0.is_empty() || !links.ledgers().any(has_fallen) {
            return;
        }
        for (turn, _) in Vec::from_iter(waiting.iter().filter(|(_, it)| is_late(it, links))) {
            self.resume_home_release(context, turn);
        }
    }

    fn resume_oldest(&mut self, context: &mut Context) {
        if let Some(&(turn, _)) = self.treasury.home_releases.0.get_min() {
            self.resume_home_release(context, turn);
        }
    }

    fn resume_home_release(&mut self, context: &mut Context, turn: u64) {
        let request = self.treasury.home_releases.0.remove(&turn).expect("it was waiting");
        self.run_home_release(context, request);
    }

    fn run_home_release(&mut self, context: &mut Context, request: HomeRelease) {
        let HomeRelease { owner, lien, amount, seize_max, kind } = request;
        let sent_before = context.sent.len();
        let outcome = match is_late(&request, &self.shared.links) {
            true => Err(Refusal::ReleaseExpired),
            false => self.release(context, &owner, Release { lien, amount, seize_max }),
        };
        // If the debt took the whole claim, no drop will tell the owner that its move is over.
        let outcome = match (kind, outcome) {
            (Kind::Move(_), Ok(Done::Released { amount: Amount::ZERO, .. })) => {
                Err(Refusal::UnknownLien { lien })
            }
            (_, outcome) => outcome,
        };
        // A repair makes the version unknown, and also ends every move.
        if let Kind::Move(deadline) = kind
            && context.peer(lien.ledger).is_some_and(|it| it.version >= Version::V4)
        {
            let granted =
                matches!(outcome, Ok(Done::Released { amount, .. }) if amount > Amount::ZERO);
            // The answer goes ahead of the drop, which may arrive in a later proof.
            let mut of_release = context.sent.split_off(sent_before);
            context.send(lien.ledger, Message::MoveAnswered { lien, deadline, granted });
            context.sent.append(&mut of_release);
        }
        if let Err(refusal) = outcome {
            // A ledger of version 3 would skip a message that holds a newer refusal.
            let refusal = refusal.for_link();
            context.send(lien.ledger, Message::ReleaseRefused { lien, owner, refusal });
        }
    }
}

impl Treasury {
    pub(crate) fn has_home_releases_due(&self, shared: &Shared, traders: &Traders) -> bool {
        self.home_releases
            .iter()
            .next()
            .is_some_and(|(_, first)| !self.must_wait(shared, traders, &first))
    }

    fn must_wait(&self, shared: &Shared, traders: &Traders, request: &HomeRelease) -> bool {
        let awaits_price = |owner: AccountRef| {
            let cash = owner.account.cash;
            shared.awaited_prices.any()
                && (owner.first_doubt().is_some() || self.cash_share().of(cash) < cash)
        };
        let owner = traders.accounts.find(&request.owner).map(|id| traders.account(shared, id));
        !shared.permits().release
            || owner.is_some_and(|it| {
                awaits_price(it)
                    || it.awaits_report_to_pay()
                    || it.briefly_stale_link(self).is_some()
            })
    }
}

fn request_in(source: LedgerId, message: &Message) -> Option<HomeRelease> {
    let request = match *message {
        Message::ReleaseAsked { lien, owner, amount } => {
            HomeRelease { owner, lien, amount: amount.into(), seize_max: None, kind: Kind::Untimed }
        }
        Message::ReleaseRequested { lien, owner, amount, deadline, seize_max } => HomeRelease {
            owner,
            lien,
            amount: amount.into(),
            seize_max,
            kind: Kind::Timed(deadline),
        },
        Message::MoveRequested { lien, owner, amount, deadline, seize_max } => HomeRelease {
            owner,
            lien,
            amount: amount.into(),
            seize_max,
            kind: Kind::Move(deadline),
        },
        _ => return None,
    };
    (request.lien.ledger == source).then_some(request)
}

fn is_late(request: &HomeRelease, links: &Links) -> bool {
    let (Kind::Timed(deadline) | Kind::Move(deadline)) = request.kind else { return false };
    links.upper_on_arrival(request.lien.ledger).is_some_and(|upper| upper > deadline)
}
