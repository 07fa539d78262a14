//! Converts a state of version 3 to the layout of versions 4 and 5.
//!
//! A part whose encoding has not changed goes through [`same`]. A part with private fields goes
//! through it too, as a tuple of its stored fields in the new order.
//!
//! Accounts, with their orders, and claims are converted ahead of time, so each may depend only on itself.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::TotalsByOwner;
use venue_v3::state as v3;
use venue_v5::Venue;
use venue_v5::collateral::statement::Repairs;
use venue_v5::loss::backstop::{Cause, Closing};
use venue_v5::parts::{AccountTotals, Queues, Shared, Traders, Treasury};
use venue_v5::state::account::{Account, AccountId, Accounts, Choices};
use venue_v5::state::before_fall::BeforeFalls;
use venue_v5::state::book::Book;
use venue_v5::state::books::Books;
use venue_v5::state::breaches::Breaches;
use venue_v5::state::claims::{Claimed, Claims, Place};
use venue_v5::state::collections::Sorted;
use venue_v5::state::depth::Depth;
use venue_v5::state::holders::{Holders, Payers};
use venue_v5::state::holding::Holding;
use venue_v5::state::hourly::HourlyCount;
use venue_v5::state::links::Links;
use venue_v5::state::listings::{AssetState, Listings, MarketState};
use venue_v5::state::open_orders::OpenOrders;
use venue_v5::state::order_options::{Options, Tags};
use venue_v5::state::orders::{Order, OrderCounts};
use venue_v5::state::outflow::Outflow;
use venue_v5::state::pricing::Pricing;
use venue_v5::state::reporting::Reporting;
use venue_v5::state::stake::Quote;
use venue_v5::state::stops::{Held, Stops};
use venue_v5::state::supply::Supply;
use venue_v5::state::totals::AssetTotals;
use wire::MarketId;

/// The new form of a part that is encoded as `old` is.
fn same<T: BorshDeserialize>(old: &impl BorshSerialize) -> T {
    wire::decode(&wire::encode(old)).expect("both versions encode it alike")
}

/// The large parts, converted and indexed.
pub(super) struct Tables {
    pub accounts: Accounts,
    /// By market.
    pub holders: Vec<Holders>,
    pub depths: Vec<Depth>,
    pub claims: Claims,
    /// By link.
    pub totals: Vec<TotalsByOwner>,
}

/// Converts all but the `tables`. Orders wait for this, so it must walk no table.
pub(super) fn venue(old: &venue_v3::Venue, tables: Tables) -> Venue {
    let Tables { accounts, holders, depths, mut claims, totals } = tables;
    claims.rare.before_falls = before_falls(&old.listings);
    let v3::orders::Orders { count, trades, .. } = old.orders;
    let orders = OrderCounts { ids: count, arrivals: count, trades, kept: old.orders.len() as u64 };
    let mut venue = Venue {
        shared: shared(old),
        traders: Traders {
            accounts,
            claims,
            orders,
            queues: queues(old),
            totals: account_totals(old),
        },
        books: books(old),
        treasury: treasury(old),
        reporting: reporting(&old.reporting),
        sweep: Default::default(),
        allowance: same(&old.allowance),
        events: vec![],
        scratch: Default::default(),
    };
    venue.sweep = same(&(old.sweep.search, closings(old, &venue)));
    venue.books.markets.iter_mut().zip(depths).for_each(|(book, it)| book.depth = it);
    venue.books.markets.iter_mut().zip(holders).for_each(|(book, it)| book.holders = it);
    venue.treasury.repairs.all_totals().zip(totals).for_each(|(empty, it)| *empty = it);
    venue
}

/// What is left of the account that a sweep has stopped for.
fn closings(old: &venue_v3::Venue, venue: &Venue) -> Vec<Closing> {
    let Some((id, markets)) = &old.sweep.closing else { return vec![] };
    let id: AccountId = same(id);
    let positions = venue.traders.accounts[id].positions().nets();
    let left = positions.filter(|it| markets.contains(&it.market));
    left.map(|it| Closing::whole(&venue.shared, id, it, Cause::Loss)).collect()
}

fn shared(old: &venue_v3::Venue) -> Shared {
    let current = &old.sweep.current;
    Shared {
        version: wire::Version::V4,
        unreported_since_restore: vec![],
        keeps_lapsed_on: vec![],
        now: old.now,
        terms: old.terms.clone(),
        links: links(&old.links),
        listings: listings(&old.listings),
        old_prices: Default::default(),
        awaited_prices: same(&old.links.awaited.prices),
        pause: old.pause,
        current_move: same(&(
            current.has_begun,
            old.sweep.unfinished,
            old.sweep.progress,
            &current.funding,
        )),
        free_until: old.trouble.free_until,
    }
}

fn queues(old: &venue_v3::Venue) -> Queues {
    let venue_v3::Venue { trouble, sweep, timers, .. } = old;
    let waiting = (&trouble.seizing, &trouble.closing, &trouble.watched, trouble.due);
    let [awaiting, relocked] = <[Sorted<AccountId>; 2]>::default();
    Queues {
        trouble: same(&(
            waiting,
            trouble.in_breach,
            trouble.rechecked,
            trouble.next,
            trouble.unseen,
            Sorted::<(wire::Stamp, AccountId)>::default(),
        )),
        swept: same(&(
            &sweep.queue,
            &sweep.reach,
            &sweep.recovering,
            awaiting,
            relocked,
            &sweep.current.realised,
        )),
        ageing: same(&old.ageing),
        switches: same(&timers.switches),
        voiding: same(&timers.voiding),
        ..Queues::default()
    }
}

fn account_totals(old: &venue_v3::Venue) -> AccountTotals {
    AccountTotals {
        positions: old.counts.positions,
        breaches: old.counts.breaches,
        bad_debt: same(&old.fund.bad_debt),
        funding_dust: old.listings.markets.iter().map(|it| it.funding.dust).collect(),
    }
}

fn books(old: &venue_v3::Venue) -> Books {
    Books {
        markets: old.listings.markets.iter().map(|it| book(it, &old.orders)).collect(),
        next_to_fire: old.timers.next_market,
        ..Books::default()
    }
}

fn treasury(old: &venue_v3::Venue) -> Treasury {
    let venue_v3::Venue { fund, counts, .. } = old;
    // The first block reckons again before anything reads the mark in doubt.
    let reckoning = (&fund.reckoning, None::<MarketId>);
    Treasury {
        assets: old.listings.assets.iter().map(asset_totals).collect(),
        fund: same(&(fund.booked, fund.total_cap, &fund.survey, reckoning, &fund.unlisted)),
        write_downs: same(&old.write_downs),
        settlement: same(&(&old.settlement, old.timers.unsampled)),
        calls: same(&old.calls),
        home_releases: same(&old.links.awaited.releases),
        repairs: repairs(&old.repairs),
        uncounted: vec![],
        shortfalls: Default::default(),
        counts: same(&(
            counts.seizures,
            counts.late_seizures,
            counts.last_seizure,
            counts.last_payout,
        )),
    }
}

fn links(old: &v3::links::Links) -> Links {
    let v3::awaited::Awaited { allowed, links, staleness, top_ups, unanswered, .. } = &old.awaited;
    let awaited = (allowed, links, staleness, top_ups, unanswered);
    let awaits_clocks = false;
    same(&(old.protocol, old.leads, &old.links, old.outage_wait, awaits_clocks, awaited))
}

fn listings(old: &v3::listings::Listings) -> Listings {
    Listings {
        markets: old.markets.iter().map(market).collect(),
        assets: old.assets.iter().map(asset).collect(),
        fee_tiers: old.fee_tiers.clone(),
        epoch: old.epoch,
        funded_at: old.funded_at,
        quiet: Default::default(),
        marks: Default::default(),
    }
}

fn market(old: &v3::listings::MarketState) -> MarketState {
    let v3::funding::Funding { index, open, due, premium_sum, samples, .. } = old.funding;
    MarketState {
        terms: old.terms.clone(),
        status: old.status,
        pricing: pricing(&old.pricing),
        anchor: old.anchor,
        funding: same(&(index, open, due, premium_sum, samples)),
    }
}

fn book(old: &v3::listings::MarketState, orders: &v3::orders::Orders) -> Book {
    let stops = stops(&old.book.stops, orders);
    same(&(
        Depth::default(),
        stops,
        old.open_interest,
        Payers::default(),
        &old.trades,
        old.fund_risk,
    ))
}

fn stops(old: &v3::stops::Stops, orders: &v3::orders::Orders) -> Stops {
    let held = old.held.iter().map(|(key, slot)| (key, Held::of(&order(orders, *slot))));
    same(&(Vec::from_iter(held), &old.firsts, &old.queue, old.next, &old.reached))
}

fn asset(old: &v3::listings::AssetState) -> AssetState {
    AssetState { terms: old.terms.clone(), pricing: pricing(&old.pricing) }
}

fn before_falls(old: &v3::listings::Listings) -> BeforeFalls {
    same(&Vec::from_iter(old.assets.iter().flat_map(|asset| {
        let owners = asset.supply.before_fall.iter();
        owners.map(|(owner, units)| (asset.terms.id, owner, units, wire::Stamp(0)))
    })))
}

fn asset_totals(old: &v3::listings::AssetState) -> AssetTotals {
    AssetTotals {
        claimed: old.claimed,
        credited: old.credited,
        expiries: same(&old.expiries),
        pool: old.pool,
        in_flight: old.in_flight,
        held: Default::default(),
        supply: supply(&old.supply),
        outflow: outflow(&old.outflow),
    }
}

fn supply(old: &v3::supply::Supply) -> Supply {
    same(&(old.cap, &old.early, old.reserved, old.lost, old.deposits_waiting, old.minimum_sent))
}

fn outflow(old: &v3::outflow::Outflow) -> Outflow {
    same(&(old.size, old.tokens, old.hour, old.refused, &old.recent))
}

fn pricing(old: &v3::pricing::Pricing) -> Pricing {
    same(old)
}

fn reporting(old: &v3::reporting::Reporting) -> Reporting {
    Reporting::moved_at(old.moved)
}

pub(super) fn account(old: &v3::account::Account, orders: &v3::orders::Orders) -> Account {
    let mut account: Account = same(&(
        old.key,
        old.cash,
        &old.positions,
        [Vec::<Quote>::new(), vec![]],
        (OpenOrders::default(), None::<Options>),
        (Vec::from_iter(old.holdings.iter().map(holding)), None::<Choices>),
        0_u32,
        old.claims,
        &old.agents,
        old.cancel_at,
        old.breached,
        old.bankrupt,
        old.waiting,
        Breaches::default(),
        old.bad_debt,
        old.lapse_carry,
        (&old.volume, HourlyCount::default()),
    ));
    // It remembers no exposure, so no price is read.
    let unread = Listings::new(&[], &[]);
    for quote in old.quotes.iter() {
        for slot in orders.walk(v3::orders::List::Account, quote.orders) {
            let order = order(orders, slot);
            account.add_order(order, &unread);
            if let Some(change) = quote.why_void(order.arrival) {
                account.void_quote(account.quote_of(&order), u64::MAX, change, &unread);
            }
        }
    }
    account
}

fn holding(old: &v3::holding::Holding) -> Holding {
    same(&(old.asset, old.staged_at, old.soonest, old.backing, &old.later, old.reserve, old.unused))
}

pub(super) fn place(old: v3::claims::Place) -> Place {
    let v3::claims::Place { account, asset, expiry, ledger, serial } = old;
    Place { account: AccountId(account.0), asset, expiry, ledger, serial }
}

pub(super) fn claimed(old: v3::claims::Claimed) -> Claimed {
    Claimed { amount: old.amount, told: old.told }
}

fn order(orders: &v3::orders::Orders, slot: v3::orders::Slot) -> Order {
    let v3::orders::Order { id, arrival, terms, filled, retry_at, .. } = orders[slot];
    Order { id, arrival, terms, filled, retry_at, tags: Tags::default() }
}

fn repairs(old: &venue_v3::collateral::statement::Repairs) -> Repairs {
    same(&Vec::from_iter(old.0.iter().map(|books| {
        let arriving = (books.arriving.as_ref())
            .map(|it| (it.cash_max, &it.liens, &it.totals, &it.pools, &it.unheard));
        let applied_epoch = if books.last.is_some() { u32::MAX } else { 0 };
        (TotalsByOwner::default(), books.skips_seizures, arriving, &books.last, applied_epoch)
    })))
}
