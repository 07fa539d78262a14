//! One sender's traders, and all that they know.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::SmallRng;
use wire::{
    Amount, Balance, ClaimChange, Event, Height, Holdings, LedgerId, MarketId, Refusal, View,
};

use super::orders::Orders;
use super::own_lien::{Links, Now};
use super::pace::Popularity;
use super::spread::Spread;
use super::trader::{Funds, Quotes, Standing, Trader};
use crate::measure::{Count, NEVER, Tally, Wait};

/// How many traders are drawn by their busyness, and then evenly, for one who can do something.
const DRAWS: [usize; 2] = [8, 24];

pub struct Crowd {
    pub traders: Vec<Trader>,
    pub busyness: Popularity,
    pub markets: Popularity,
    pub spread: Spread,
    pub quotes: Quotes,
    /// Each ledger's height, as last seen.
    pub heights: Vec<Height>,
    pub random: SmallRng,
    /// The time since measuring started.
    pub now: Duration,
    /// These two are as in [`Now`].
    pub cut: Duration,
    pub fresh_links: Links,
    pub tally: Tally,
}

impl Crowd {
    pub fn new(traders: Vec<Trader>, quotes: Quotes, ledgers: usize, random: SmallRng) -> Self {
        Self {
            traders,
            busyness: Popularity::new(vec![1.0]),
            markets: Popularity::new(vec![1.0]),
            spread: Spread::default(),
            quotes,
            heights: vec![Height(0); ledgers],
            random,
            now: Duration::ZERO,
            cut: Duration::ZERO,
            fresh_links: Links::default(),
            tally: Tally::default(),
        }
    }

    pub fn moment(&self) -> Now {
        Now { time: self.now, cut: self.cut, fresh_links: self.fresh_links }
    }

    fn set_fresh(&mut self, ledger: LedgerId, fresh: bool) {
        let was_fresh = self.fresh_links.has(ledger);
        self.fresh_links.set(ledger, fresh);
        if fresh && !was_fresh {
            let now = self.moment();
            let own_liens = self.traders.iter_mut().flat_map(|it| &mut it.own_liens);
            own_liens.for_each(|own_lien| own_lien.end_usable(now, &mut self.tally));
        }
    }

    pub fn standing(&mut self, trader: usize) -> Standing {
        self.traders[trader].standing(&self.quotes)
    }

    /// Draws the market of a trader's next order.
    pub fn market_for(&mut self, trader: usize) -> MarketId {
        let wanted = MarketId(self.markets.draw(&mut self.random) as u16);
        self.spread.count(&self.traders, self.now);
        self.spread.allow(&self.traders[trader], wanted, &mut self.random)
    }

    /// Draws traders until `attempt` works for one.
    pub fn find<T>(&mut self, mut attempt: impl FnMut(&mut Self, usize) -> Option<T>) -> Option<T> {
        (0..DRAWS[0] + DRAWS[1]).find_map(|draw| {
            let trader = match draw < DRAWS[0] {
                true => self.busyness.draw(&mut self.random),
                false => self.random.random_range(0..self.traders.len()),
            };
            attempt(self, trader)
        })
    }

    /// How many locks, top-ups and releases are accepted and have not yet been seen through.
    pub fn waiting(&self) -> usize {
        self.traders.iter().flat_map(|it| &it.own_liens).map(|it| it.waiting()).sum()
    }

    /// Takes in the snapshot that starts one of a trader's feeds, or that replaces lost updates.
    pub fn snapshot(&mut self, orders: &mut Orders, trader: usize, ledger: LedgerId, view: &View) {
        match view {
            View::Listings(listings) => self.quotes.reset(listings),
            View::Ledger(venue) => {
                for link in &venue.links {
                    self.set_fresh(link.peer, link.bound.is_some_and(|bound| bound.fresh));
                }
            }
            View::Holdings(holdings) => self.holdings(trader, ledger, holdings),
            View::Account(account) => {
                orders.reset(self, trader, &account.orders);
                let now = self.moment();
                let own = &mut self.traders[trader];
                own.reset(&self.quotes, account);
                for claim in &account.claims {
                    own.own_lien(claim.lien, claim.asset);
                }
                for own_lien in &mut own.own_liens {
                    let claim = account.claims.iter().find(|claim| claim.lien == own_lien.id);
                    own_lien.snapshot(claim, now, &mut self.tally);
                }
            }
            _ => {}
        }
    }

    fn holdings(&mut self, trader: usize, ledger: LedgerId, holdings: &Holdings) {
        let now = self.moment();
        let own = &mut self.traders[trader];
        own.funds.retain(|funds| funds.ledger != ledger);
        let funds = |&Balance { asset, free }| Funds { ledger, asset, free };
        own.funds.extend(holdings.balances.iter().map(funds));
        for own_lien in own.own_liens.iter_mut().filter(|own_lien| own_lien.id.ledger == ledger) {
            if !holdings.liens.iter().any(|lien| lien.id == own_lien.id) {
                own_lien.vanished(now, &mut self.tally);
            }
        }
        for lien in &holdings.liens {
            own.own_lien(lien.id, lien.asset).shown(*lien, now, &mut self.tally);
        }
    }

    /// Takes in one event of a trader's feeds, or of those that all share.
    pub fn event(&mut self, orders: &mut Orders, trader: usize, event: &Event) {
        let (now, own, tally) = (self.moment(), &mut self.traders[trader], &mut self.tally);
        match event {
            Event::Prices { markets, assets } => self.quotes.update(markets, assets),
            Event::Bound { ledger, bound } => self.set_fresh(*ledger, bound.fresh),
            Event::Order { order, .. } => {
                if let Some(id) = &order.order.client_id {
                    orders.shrink(self, id.into(), order.order.size);
                }
            }
            Event::Fill { fill, .. } => own.filled(&self.quotes, fill),
            Event::Cash { cash, .. } => own.set_cash(*cash),
            Event::Claim { claim, change, amount, .. } => {
                let added = if *change == ClaimChange::Locked { *amount } else { Amount::ZERO };
                own.own_lien(claim.lien, claim.asset).claimed(claim, added, now, tally);
                own.own_liens.retain(|own_lien| !own_lien.is_over());
            }
            Event::Balance { asset, free, .. } => {
                own.funds.iter_mut().filter(|it| it.asset == *asset).for_each(|it| it.free = *free);
            }
            Event::Lien { lien, .. } => {
                own.own_lien(lien.id, lien.asset).shown(*lien, now, tally);
                own.own_liens.retain(|own_lien| !own_lien.is_over());
            }
            Event::ReleaseRefused { lien, refusal, .. } => self.refused(trader, *lien, refusal),
            _ => {}
        }
    }

    /// A release that is refused on its merits is no sample. One that is put off never finished.
    fn refused(&mut self, trader: usize, lien: wire::LienId, refusal: &Refusal) {
        self.tally.refused(refusal.code(), 1);
        self.tally.count(Count::LienOpsRefused, (!refusal.is_retryable()).into());
        let due = self.traders[trader].known_stake(lien).and_then(|it| it.forget_release(None));
        if let Some(due) = due.filter(|_| refusal.is_retryable()) {
            self.tally.waited(Wait::Release, due, NEVER, 1);
        }
    }
}
