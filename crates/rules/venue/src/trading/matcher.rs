//! One market during a pass. It changes its own book, and only reads accounts.
//!
//! It sees each account as the pass found it, with its own changes laid over that. They are kept on a
//! [`Sheet`] until the accounts settle.

use std::ops::Range;

use foldhash::HashMap;
use wire::{Event, MarketId, OrderId, Usd};

use super::clearing::{Grant, Start};
use super::covering::Start64;
use super::lookahead::Lookahead;
use super::options::Sequel;
use super::participant::Participant;
use super::protection::Tallies;
use super::requests::{Edit, Reply};
use super::scratch::KEPT_MAX;
use crate::budget::{Allowance, Budget};
use crate::parts::{Shared, Traders, Treasury};
use crate::scopes::AccountRef;
use crate::standing::Standing;
use crate::state::account::AccountId;
use crate::state::book::Book;
use crate::state::collections::push_with;
use crate::state::exposure64::Exposure64;
use crate::state::listings::MarketState;
use crate::state::orders::Order;
use crate::state::stake::NetPosition;

/// Searching this many is quicker than keeping an index.
const SEARCHED_MAX: usize = 8;
/// Few markets have so many participants in a pass that two of them share one of this many buckets.
const BUCKETS: usize = 512;

/// What a market cannot decide while others are matching. It is tried again once it is alone.
#[derive(Debug)]
pub(crate) struct Contested;

pub(crate) struct Matcher<'a> {
    pub shared: &'a Shared,
    pub treasury: &'a Treasury,
    pub market: &'a MarketState,
    pub book: &'a mut Book,
    pub(super) traders: &'a Traders,
    pub(super) company: Company<'a>,
    pub(super) sheet: &'a mut Sheet,
    /// Where this market's participants begin on the sheet.
    pub(super) first_participant: usize,
    /// The arrival of the order that is being matched, or one that is later than all.
    pub(super) arrival: u64,
}

/// Whether other markets are matching too.
pub(super) enum Company<'a> {
    Alone(&'a mut Allowance),
    Shared {
        markets: usize,
        grants: &'a [Grant],
        allowance: &'a Allowance,
        /// How many more makers this market's orders may meet, not counting each one's first.
        quota: u32,
    },
}

/// What some markets have done in a pass, in their order.
#[derive(Default)]
pub(super) struct Sheet {
    /// The places of the markets that it is for.
    pub markets: Range<usize>,
    pub events: Vec<Event>,
    pub participants: Vec<Participant>,
    pub changed: Vec<Changed>,
    /// The places of the current market's participants. One whose bucket was taken is in `by_account`.
    buckets: Buckets,
    by_account: HashMap<(MarketId, AccountId), u32>,
    /// How participants stood, for those that were judged in 64 bits.
    pub starts64: Vec<Start64>,
    /// The same for those of the current market that were judged in full.
    pub starts: Vec<Start>,
    /// The whole exposures of the large accounts that these markets had to add up.
    pub large_exposures: HashMap<AccountId, Option<Exposure64>>,
    /// Where each changed order is among its participant's, but for the first few.
    by_order: HashMap<OrderId, u32>,
    /// The places of the trades' events, which are not numbered yet.
    pub trades: Vec<u32>,
    /// What the fund has earned since it last took part.
    pub fees: Usd,
    pub funding_dust: Vec<(MarketId, i128)>,
    /// The markets that have held an order for its trigger.
    pub holding: Vec<MarketId>,
    /// While their markets were not alone: how many orders met one maker, and those that met more.
    pub single_steps: u32,
    pub charges: Vec<(AccountId, Budget)>,
    pub replies: Vec<Reply>,
    pub sequels: Vec<(AccountId, Sequel)>,
    pub tallies: Tallies,
    pub lookahead: Lookahead,
}

/// A participant that must settle. These are kept apart, so that sorting them reads little.
pub(super) struct Changed {
    pub account: AccountId,
    pub place: u32,
    pub start64: Option<u32>,
}

/// A bucket is free unless it names a place of the current market, so none is ever cleared.
struct Buckets(Box<[u32; BUCKETS]>);

impl Default for Buckets {
    fn default() -> Self {
        Self(Box::new([u32::MAX; _]))
    }
}

impl Sheet {
    /// Forgets the last pass, and keeps its room. The thread that fills it next does this, since most of it is likely
    /// to be in that thread's cache.
    pub fn clear(&mut self) {
        if self.participants.capacity().max(self.by_order.capacity()) > KEPT_MAX {
            let Self { markets, events, .. } = std::mem::take(self);
            *self = Self { markets, events, ..Self::default() };
        }
        self.participants.clear();
        self.changed.clear();
        self.starts64.clear();
        self.large_exposures.clear();
        self.by_account.clear();
        self.by_order.clear();
        self.funding_dust.clear();
        self.holding.clear();
        self.charges.clear();
        self.tallies.clear();
        (self.fees, self.single_steps) = (Usd::ZERO, 0);
    }
}

impl<'a> Matcher<'a> {
    #[inline]
    pub fn id(&self) -> MarketId {
        self.market.terms.id
    }

    pub fn is_alone(&self) -> bool {
        matches!(self.company, Company::Alone(_))
    }

    /// An account as the pass found it.
    #[inline]
    pub fn account(&self, id: AccountId) -> AccountRef<'a> {
        self.traders.account(self.shared, id)
    }

    #[inline(always)]
    pub fn net(&self, id: AccountId) -> NetPosition {
        match self.participant(id) {
            Some(it) => it.stake.position.net(),
            None => self.traders.accounts[id].net(self.id()),
        }
    }

    /// An account's standing with this market's fills.
    pub fn standing(&self, id: AccountId) -> Standing {
        let account = self.account(id);
        let mut standing = account.with_staged(|it| it.last_standing());
        if let Some(it) = self.participant(id).filter(|it| it.has_filled()) {
            let before = account.account.position(self.id()).exposure(self.market);
            standing.exposure =
                standing.exposure - before + it.stake.position.exposure(self.market);
            standing.balance = it.cash + standing.exposure.funding + standing.exposure.unrealised;
        }
        standing
    }

    /// Ends the market's part in the pass.
    #[inline]
    pub(super) fn finish(self) {
        let Sheet { participants, changed, starts, .. } = self.sheet;
        if participants.len() == self.first_participant {
            return;
        }
        starts.clear();
        self.book.trades.warm(1);
        let own =
            participants[self.first_participant..].iter().zip(self.first_participant as u32..);
        for (it, place) in own.filter(|it| it.0.has_changed()) {
            changed.push(Changed { account: it.id, place, start64: it.start64 });
        }
    }

    #[inline]
    pub(super) fn edit(&mut self, edit: &Edit) {
        if edit.may_add_turn() {
            self.sheet.holding.push(self.id());
        }
        edit.make(self.shared, self.market.terms.id, self.book, &mut self.sheet.events);
    }

    #[inline(always)]
    pub(super) fn participant(&self, id: AccountId) -> Option<&Participant> {
        Some(&self.sheet.participants[self.place_of(id)?])
    }

    #[inline(always)]
    fn place_of(&self, id: AccountId) -> Option<usize> {
        let (place, holder) = self.in_bucket_of(id)?;
        if holder == id { Some(place) } else { self.place_past_bucket(id) }
    }

    /// The place and the account of the participant that has an account's bucket.
    #[inline(always)]
    fn in_bucket_of(&self, id: AccountId) -> Option<(usize, AccountId)> {
        let place = self.sheet.buckets.0[id.0 as usize % BUCKETS] as usize;
        let holder = self.sheet.participants.get(place).filter(|_| place >= self.first_participant);
        Some((place, holder?.id))
    }

    #[inline(never)]
    fn place_past_bucket(&self, id: AccountId) -> Option<usize> {
        self.sheet.by_account.get(&(self.id(), id)).map(|place| *place as usize)
    }

    /// The place on the sheet of an account, which is added if it has none.
    #[inline(always)]
    pub(super) fn join(&mut self, id: AccountId) -> usize {
        self.place_of(id).unwrap_or_else(|| self.add_participant(id))
    }

    #[inline(never)]
    fn add_participant(&mut self, id: AccountId) -> usize {
        let (market, place) = (self.id(), self.sheet.participants.len());
        match self.in_bucket_of(id) {
            Some(_) => _ = self.sheet.by_account.insert((market, id), place as u32),
            None => self.sheet.buckets.0[id.0 as usize % BUCKETS] = place as u32,
        }
        let account = &self.traders.accounts[id];
        push_with(&mut self.sheet.participants, || Participant::new(id, account, market));
        place
    }

    #[inline]
    pub(super) fn participant_mut(&mut self, id: AccountId) -> &mut Participant {
        let place = self.join(id);
        &mut self.sheet.participants[place]
    }

    /// An account's order as it now is, unless it is gone.
    #[inline(always)]
    pub(super) fn order(&self, account: AccountId, id: OrderId) -> Option<Order> {
        let order = self.changed_order(account, id);
        let order = order.or_else(|| self.traders.accounts[account].orders().get(id));
        order.copied().filter(|it| it.terms.size.0 > 0)
    }

    #[inline(always)]
    pub(super) fn changed_order(&self, account: AccountId, id: OrderId) -> Option<&Order> {
        let orders = &self.participant(account)?.orders;
        Some(&orders[find_order(orders, &self.sheet.by_order, id)?])
    }

    /// Notes that an account's order, which was `old` if it had it, is now `new`. The book is not told.
    #[inline]
    pub(super) fn put_order(&mut self, account: AccountId, old: Option<&Order>, new: Order) {
        if new.terms.size.0 == 0 && self.traders.accounts[account].keeps_more_of(&new) {
            self.sheet.sequels.push((account, Sequel::Left(new.ticket())));
        }
        let place = self.join(account);
        let Participant { stake, orders, .. } = &mut self.sheet.participants[place];
        old.inspect(|old| stake.quote.discount(old));
        stake.quote.count(&new);
        if let Some(place) = find_order(orders, &self.sheet.by_order, new.id) {
            orders[place] = new;
            return;
        }
        if orders.len() >= SEARCHED_MAX {
            self.sheet.by_order.insert(new.id, orders.len() as u32);
        }
        orders.push(new);
    }

    /// The makers that an account's next order may meet. Unless it is alone, it may need more.
    #[inline]
    pub(super) fn budget_for(&self, id: AccountId) -> Budget {
        match &self.company {
            Company::Alone(allowance) => allowance.budget_for(id),
            Company::Shared { allowance, quota, .. } => {
                Budget::new(allowance.assured_to(id).min(1 + quota))
            }
        }
    }

    #[inline]
    pub(super) fn charge(&mut self, id: AccountId, budget: Budget) {
        match &mut self.company {
            Company::Alone(allowance) => allowance.charge_account(id, &budget),
            Company::Shared { .. } if budget.spent() <= 1 => {
                self.sheet.single_steps += budget.spent()
            }
            Company::Shared { quota, .. } => {
                *quota = quota.saturating_sub(budget.spent() - 1);
                self.sheet.charges.push((id, budget));
            }
        }
    }
}

#[inline]
fn find_order(orders: &[Order], later: &HashMap<OrderId, u32>, id: OrderId) -> Option<usize> {
    match orders.iter().take(SEARCHED_MAX).position(|it| it.id == id) {
        None if orders.len() > SEARCHED_MAX => later.get(&id).map(|place| *place as usize),
        place => place,
    }
}
