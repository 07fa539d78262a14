//! One market during a pass. It changes its own book, and only reads accounts.
//!
//! It sees each account as the pass found it, with its own changes laid over that. They are kept on a
//! [`Sheet`] until the accounts settle.

use std::ops::Range;

use foldhash::HashMap;
use wire::{Event, MarketId, OrderId, Usd};

use super::clearing::{Grant, Start};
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
use crate::state::listings::MarketState;
use crate::state::orders::Order;
use crate::state::stake::NetPosition;

/// Searching this many is quicker than keeping an index.
const SEARCHED_MAX: usize = 8;

/// What a market cannot decide while others are matching. It is tried again once it is alone.
#[derive(Debug)]
pub struct Contested;

pub struct Matcher<'a> {
    pub shared: &'a Shared,
    pub treasury: &'a Treasury,
    pub market: &'a MarketState,
    pub book: &'a mut Book,
    pub traders: &'a Traders,
    pub company: Company<'a>,
    pub sheet: &'a mut Sheet,
    /// Where this market's participants begin on the sheet.
    pub first_participant: usize,
    /// The arrival of the order that is being matched, or one that is later than all.
    pub arrival: u64,
}

/// Whether other markets are matching too.
pub enum Company<'a> {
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
pub struct Sheet {
    /// The places of the markets that it is for.
    pub markets: Range<usize>,
    pub events: Vec<Event>,
    pub participants: Vec<Participant>,
    /// The accounts and places of those that must settle, so that sorting them reads little.
    pub changed: Vec<(AccountId, u32)>,
    /// The current market's first few participants, which are searched, and the places of all later ones.
    pub ids: Vec<AccountId>,
    pub by_account: HashMap<(MarketId, AccountId), u32>,
    /// How the current market's participants stood, for those that it has judged.
    pub starts: Vec<Start>,
    /// Where each changed order is among its participant's, but for the first few.
    pub by_order: HashMap<OrderId, u32>,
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

    #[inline]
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
    pub fn finish(self) {
        let Sheet { participants, changed, starts, ids, .. } = self.sheet;
        starts.clear();
        if !ids.is_empty() {
            self.book.trades.warm(1);
        }
        ids.clear();
        let own =
            participants[self.first_participant..].iter().zip(self.first_participant as u32..);
        changed.extend(own.filter(|it| it.0.has_changed()).map(|(it, place)| (it.id, place)));
    }

    #[inline]
    pub fn edit(&mut self, edit: &Edit) {
        if edit.may_add_turn() {
            self.sheet.holding.push(self.id());
        }
        edit.make(self.shared, self.market.terms.id, self.book, &mut self.sheet.events);
    }

    #[inline]
    pub fn participant(&self, id: AccountId) -> Option<&Participant> {
        Some(&self.sheet.participants[self.place_of(id)?])
    }

    #[inline]
    fn place_of(&self, id: AccountId) -> Option<usize> {
        match self.sheet.ids.iter().position(|it| *it == id) {
            Some(place) => Some(self.first_participant + place),
            None if self.sheet.ids.len() < SEARCHED_MAX => None,
            None => self.sheet.by_account.get(&(self.id(), id)).map(|place| *place as usize),
        }
    }

    /// The place on the sheet of an account, which is added if it has none.
    #[inline]
    pub fn join(&mut self, id: AccountId) -> usize {
        self.place_of(id).unwrap_or_else(|| self.add_participant(id))
    }

    fn add_participant(&mut self, id: AccountId) -> usize {
        let (market, Sheet { participants, ids, by_account, .. }) = (self.id(), &mut *self.sheet);
        match ids.len() < SEARCHED_MAX {
            true => ids.push(id),
            false => _ = by_account.insert((market, id), participants.len() as u32),
        }
        push_with(participants, || Participant::new(id, &self.traders.accounts[id], market));
        participants.len() - 1
    }

    #[inline]
    pub fn participant_mut(&mut self, id: AccountId) -> &mut Participant {
        let place = self.join(id);
        &mut self.sheet.participants[place]
    }

    /// An account's order as it now is, unless it is gone.
    #[inline]
    pub fn order(&self, account: AccountId, id: OrderId) -> Option<Order> {
        let order = self.changed_order(account, id);
        let order = order.or_else(|| self.traders.accounts[account].orders().get(id));
        order.copied().filter(|it| it.terms.size.0 > 0)
    }

    #[inline]
    pub fn changed_order(&self, account: AccountId, id: OrderId) -> Option<&Order> {
        let orders = &self.participant(account)?.orders;
        Some(&orders[find_order(orders, &self.sheet.by_order, id)?])
    }

    /// Notes that an account's order, which was `old` if it had it, is now `new`. The book is not told.
    #[inline]
    pub fn put_order(&mut self, account: AccountId, old: Option<&Order>, new: Order) {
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
    pub fn budget_for(&self, id: AccountId) -> Budget {
        match &self.company {
            Company::Alone(allowance) => allowance.budget_for(id),
            Company::Shared { allowance, quota, .. } => {
                Budget::new(allowance.assured_to(id).min(1 + quota))
            }
        }
    }

    #[inline]
    pub fn charge(&mut self, id: AccountId, budget: Budget) {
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
