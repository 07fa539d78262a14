//! The venue, followed event by event. The model does not match orders or choose whom to
//! liquidate. It checks that each thing that the venue did was called for, allowed, and adds up.

mod account;
mod agents;
mod arrivals;
mod cash;
mod causes;
mod claim_set;
mod claims;
mod corrections;
mod cover;
mod deferral;
mod doubts;
mod falls;
mod fees;
mod figures;
mod freed;
mod fund;
mod funding;
mod held;
mod import;
mod inputs;
mod lapses;
mod limits;
mod links;
mod liquidation;
mod margin;
mod matching;
mod old_prices;
mod omissions;
mod order_options;
mod orders;
mod outlook;
mod overtime;
mod passing;
mod patrol;
mod preferences;
mod prices;
mod proceeds;
mod queue;
mod repair;
mod requests;
mod reserves;
mod seals;
mod seizures;
mod side_by_side;
mod stops;
mod sums;
mod sweep;
mod trading;
mod transfers;
mod unreported;
mod unused;
mod views;
mod write_down;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hint::black_box;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use self::account::Book;
pub use self::account::Held;
use self::agents::Agents;
use self::arrivals::Arrivals;
use self::cash::Asked;
use self::causes::Past;
pub use self::causes::SeizureCause;
use self::corrections::Corrections;
use self::deferral::Breaches;
use self::doubts::Doubts;
use self::falls::Falls;
use self::fees::Fees;
use self::freed::FreedMargins;
use self::funding::Premiums;
use self::held::HeldSeizures;
use self::lapses::{Lapses, Watch};
use self::limits::Limits;
use self::links::Interruptions;
use self::liquidation::Takeovers;
use self::margin::World;
use self::old_prices::OldPrices;
use self::omissions::Omissions;
use self::order_options::Options;
use self::orders::Orders;
use self::overtime::StatedOvertimes;
use self::patrol::Patrol;
use self::prices::Reports;
use self::proceeds::Proceeds;
use self::repair::Repairs;
use self::requests::Requests;
use self::seals::Seals;
use self::sweep::Sweep;
use self::unreported::Unreported;
use self::unused::Unused;
use self::write_down::WriteDowns;
use crate::money::Executed;
use crate::report::{Findings, require};
use crate::wide::{Wide, ZERO, wide};
use crate::{Check, Map};

const EVENTS_FETCHED_TOGETHER: usize = 128;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Venue {
    now: BlockInfo,
    /// The rules of the last block.
    version: Version,
    world: World,
    reports: Reports,
    agents: Agents,
    #[borsh(skip)]
    past: Past,
    accounts: Map<Key, Book>,
    orders: Orders,
    #[borsh(skip)]
    options: Options,
    fees: Fees,
    premiums: Premiums,
    takeovers: Takeovers,
    /// Whose each unconfirmed seizure is.
    seized_from: Map<SeizureId, Key>,
    newest_seizure: Option<SeizureId>,
    stocks: Limits,
    /// Deposits to the fund that are proven and not yet counted, by their ledger and asset.
    deposits: BTreeMap<(LedgerId, AssetId), Wide>,
    /// The most units that a payout has found each pool short of.
    wanted: BTreeMap<AssetId, Wide>,
    /// The sum of all balances: what seizures and deposits brought in, less what payouts took.
    booked: Wide,
    /// The most that rounding may have taken from payments of funding, and not yet given the fund.
    funding_dust: Wide,
    /// The longest settlement interval that has been in force since the last settlement.
    longest_interval: Span,
    doubts: Doubts,
    reduce_only: BTreeSet<MarketId>,
    /// Liquidations are free until this stamp.
    free_until: Stamp,
    sweep: Sweep,
    write_downs: WriteDowns,
    watch: Watch,
    lapses: Lapses,
    repairs: Repairs,
    /// The stamp from which the next payout is checked against the fund's value.
    next_valuation: Stamp,
    #[borsh(skip)]
    interruptions: Interruptions,
    #[borsh(skip)]
    requests: Requests,
    #[borsh(skip)]
    unused: Unused,
    #[borsh(skip)]
    freed: FreedMargins,
    #[borsh(skip)]
    falls: Falls,
    #[borsh(skip)]
    unreported: Unreported,
    #[borsh(skip)]
    stated_overtimes: StatedOvertimes,
    #[borsh(skip)]
    reserves: reserves::Reserves,
    #[borsh(skip)]
    seals: Seals,
    #[borsh(skip)]
    proceeds: Proceeds,
    #[borsh(skip)]
    corrections: Corrections,
    #[borsh(skip)]
    old_prices: OldPrices,
    #[borsh(skip)]
    breaches: Breaches,
    /// A saved state has these after the rest of the model.
    #[borsh(skip)]
    held: HeldSeizures,
    #[borsh(skip)]
    preferences: Map<Key, Preferences>,
    #[borsh(skip)]
    patrol: Patrol,
    #[borsh(skip)]
    omissions: Omissions,
    #[borsh(skip)]
    block: Open,
}

/// What the current block still has to account for.
#[derive(Default)]
struct Open {
    /// Messages that arrived, and whose events have not come yet.
    locks: Map<LienId, VecDeque<Message>>,
    results: BTreeMap<SeizureId, Verdict>,
    /// A lock that was cut, its owner, and the rest that must go back.
    unadmitted: Option<(LienId, Key, Amount)>,
    /// How many of the next releases return what an asset's first cap has no room for.
    over_first_cap: usize,
    /// The messages behind a statement's end, which count only if it is applied.
    after_statement: BTreeMap<LedgerId, Vec<Message>>,
    /// The links whose statements this block applied, and whether the audit saw each whole.
    restated: BTreeMap<LedgerId, bool>,
    /// The claims that those must cut, with their owners and what they must become.
    to_lose: BTreeMap<LienId, (Key, Held)>,
    /// Operations that were accepted, and whose events have not come yet.
    operations: Vec<Operation>,
    /// For each owner and lien, how much may be released.
    releases: Map<(Key, LienId), Wide>,
    /// For each owner, how much its releases may seize.
    seizure_limits: Map<Key, Wide>,
    /// The liens that owners chose to pay from, in order, and the most that each was to pay.
    payments: Vec<(Key, LienId, Option<Usd>)>,
    payouts: Vec<Asked>,
    /// Choices that were accepted, and whose events have not come yet.
    preferences: Vec<(Key, Preference)>,
    /// The cash that one account is to send to another.
    transfers: Vec<(Key, Key, Wide)>,
    /// The held units that must be sent back to their owners.
    returns: Vec<(Key, AssetId, Amount)>,
    /// A seizure whose claim has not been cut yet.
    seizing: Option<(Key, Seizure)>,
    /// The fills that the last trade still needs.
    fills: Vec<trading::Leg>,
    /// The account that was last found to deserve a forced close, and whether off the book.
    closing: Option<(Key, bool)>,
    /// Whether it was in breach then.
    in_breach: bool,
    /// How far rounding may have moved what it is paid.
    price_rounding: Wide,
    /// The last close on the book in each market, which may go on after other markets' events.
    interruptible: Map<MarketId, liquidation::Close>,
    last_fee: Usd,
    /// The taker of the trade whose maker comes next, if it had an order.
    last_taker: Option<Key>,
    /// Whether its order is, or may be, one that cannot cancel a relative's.
    taker_spares_relatives: bool,
    /// Whether it is one that has fired, and so may also fill past its own account's.
    taker_passes_its_own: bool,
    arrivals: Arrivals,
    /// The orders that its commands placed or amended, while a link was awaited.
    incoming: BTreeSet<OrderId>,
    /// A resting order that has just filled, and what it should have left.
    maker: Option<(OrderId, Wide)>,
    /// Whether the block began a settlement.
    settles: bool,
    /// The markets that pay funding in it. One that missed a settlement does once its price is back.
    paying: Vec<MarketId>,
    follows_outage: bool,
    /// Whether prices that waited for others came into force in it.
    ends_wait_for_prices: bool,
    /// The time since the last block, until it has been added to the markets' funding.
    unaccrued: Option<Span>,
    /// The accounts that were short already when its sweep began, and that it has deleveraged.
    began_short: BTreeSet<Key>,
    /// Whether it ended a pause.
    resumed: bool,
    /// Whether its leader allowed it enough background work to attend to an account.
    has_room: bool,
    /// The accounts whose claims it has changed.
    restaged: BTreeSet<Key>,
    /// The accounts that it has changed, of those whose lapses may still free margin.
    carrying: BTreeSet<Key>,
    /// Cash that is due to move, and whose event has not come yet.
    cash_due: BTreeMap<Key, Wide>,
    /// Cash that moved between accounts, which must come to nothing.
    transferred: Wide,
    due: Vec<(LedgerId, Message)>,
    causes: Vec<SeizureCause>,
}

/// A seizure's result, and whether it counts in its link's totals.
#[derive(Clone, Copy)]
struct Verdict {
    executed: bool,
    counts: bool,
}

impl Venue {
    pub fn new(deployment: &Deployment) -> Self {
        Self {
            now: BlockInfo::default(),
            world: World::new(deployment),
            reports: Reports::default(),
            agents: Agents::default(),
            past: Past::default(),
            accounts: Map::default(),
            orders: Orders::default(),
            options: Options::default(),
            fees: Fees::default(),
            premiums: Premiums::founded(deployment.markets.len()),
            takeovers: Takeovers::default(),
            booked: ZERO,
            seized_from: Map::default(),
            newest_seizure: None,
            version: Version::CURRENT,
            stocks: Limits::default(),
            deposits: BTreeMap::new(),
            wanted: BTreeMap::new(),
            funding_dust: ZERO,
            longest_interval: Span(0),
            doubts: Doubts::default(),
            reduce_only: BTreeSet::new(),
            free_until: Stamp(0),
            sweep: Sweep::default(),
            write_downs: WriteDowns::default(),
            lapses: Lapses::default(),
            repairs: Repairs::default(),
            watch: Watch::default(),
            next_valuation: Stamp(0),
            interruptions: Interruptions::founded(),
            requests: Requests::founded(),
            unused: Unused::default(),
            freed: FreedMargins::default(),
            falls: Falls::default(),
            unreported: Unreported::default(),
            stated_overtimes: StatedOvertimes::default(),
            reserves: Default::default(),
            seals: Seals::default(),
            proceeds: Proceeds::founded(),
            corrections: Corrections::default(),
            old_prices: OldPrices::default(),
            breaches: Breaches::founded(),
            held: HeldSeizures::default(),
            preferences: Map::default(),
            patrol: Patrol::default(),
            omissions: Omissions::default(),
            block: Open::default(),
        }
    }

    /// Checks one block. Returns the messages that it had to send, and its seizures' causes.
    pub fn execute(
        &mut self,
        block: &Executed,
        out: &mut Findings,
    ) -> (Vec<(LedgerId, Message)>, Vec<SeizureCause>) {
        self.note_overdue_reports(block.record.block.stamp);
        let passed = self.open(block, out);
        self.follow_reserves(block);
        self.unseal();
        self.fees.advance(self.now.stamp);
        let all = &block.record.effects.events;
        let mut events = all.iter().enumerate().peekable();
        while let Some((place, event)) = events.next() {
            if place % EVENTS_FETCHED_TOGETHER == 0 {
                self.fetch_ahead(&all[place..all.len().min(place + EVENTS_FETCHED_TOGETHER)]);
            }
            if events.next_if(|(_, next)| self.send_back(event, next, out)).is_none() {
                self.apply(event, &all[..place], &all[place + 1..], out);
            }
        }
        self.accrue(out);
        self.drop_lost_proceeds();
        self.check_reserves(out);
        self.watch_lapses(out);
        self.watch_held(out);
        self.note_oldest_price();
        self.note_reports_of_old_prices();
        self.follow_all_freed();
        self.clear_covered_lapses(block);
        self.follow_shortfalls(all, out);
        if !self.is_v1() {
            self.watch_deficit(out);
        }
        self.watch_corrections(all, out);
        if self.sweep.pause.is_none() {
            self.end_sweep(out);
        }
        self.patrol(all, passed, block.clocks_may_disagree, out);
        self.look_for_debtors(block.record);
        self.forget_answered_requests(block);
        self.close(out)
    }

    pub fn claimed(&self, owner: Key, lien: LienId) -> Wide {
        self.accounts
            .get(&owner)
            .and_then(|book| book.claim(lien))
            .map_or(ZERO, |it| wide(it.amount))
    }

    pub fn proven_pool(&self, asset: AssetId) -> Wide {
        self.stocks.of(asset).pool
    }

    pub fn deposits_waiting(&self, ledger: LedgerId, asset: AssetId) -> Wide {
        self.deposits.get(&(ledger, asset)).copied().unwrap_or(ZERO)
    }

    fn is_v1(&self) -> bool {
        self.version == Version::V1
    }

    fn is_v3(&self) -> bool {
        self.version >= Version::V3
    }

    fn is_v4(&self) -> bool {
        self.version >= Version::V4
    }

    pub fn unconfirmed(&self, id: SeizureId) -> Option<Seizure> {
        let book = self.accounts.get(self.seized_from.get(&id)?)?;
        book.seizures.iter().map(|(seizure, _)| *seizure).find(|seizure| seizure.id == id)
    }

    /// Reads the accounts that `events` are about, only to bring them into the cache. The model
    /// mostly waits for memory, and here those waits overlap.
    fn fetch_ahead(&self, events: &[Event]) {
        let accounts = events.iter().filter_map(|event| match event {
            Event::Order { account, .. }
            | Event::Fill { account, .. }
            | Event::Claim { account, .. }
            | Event::Breach { account, .. }
            | Event::SeizureSettled { account, .. } => Some(account),
            _ => None,
        });
        let mut accounts = Vec::from_iter(accounts);
        accounts.dedup();
        let books = Vec::from_iter(accounts.into_iter().filter_map(|it| self.accounts.get(it)));
        for book in books {
            if book.kept_sums(&self.world).is_none() {
                book.holdings.iter().for_each(|holding| _ = black_box(holding.size));
            }
            black_box(book.claims.iter().next().map(|claim| claim.amount));
        }
        for event in events {
            match event {
                Event::Order { order, .. } => self.orders.fetch(order.id),
                Event::Fill { account, .. } => self.fees.fetch(account),
                _ => {}
            }
        }
    }

    fn apply(&mut self, event: &Event, earlier: &[Event], later: &[Event], out: &mut Findings) {
        match *event {
            Event::Operated { ref operation } => {
                self.accrue(out);
                let asked = take_first(&mut self.block.operations, |asked| *asked == **operation);
                require!(out, asked.is_some(), Unauthorised, "no operator asked for {operation:?}");
                if let Operation::SetTerms { terms } = &**operation {
                    self.follow_reporters(terms);
                }
                self.operate(operation);
            }
            Event::Prices { ref markets, ref assets } => self.move_prices(markets, assets, out),
            Event::Claim { account, ref claim, change, amount } => {
                if self.book(account).claims.is_empty() {
                    self.fees.allow_reset(account);
                    self.options.forget_groups(account);
                }
                self.follow_freed(account);
                self.change_claim(account, claim, change, amount, out)
            }
            Event::Seizure { account, seizure, ref figures } => {
                if seizure.reason != SeizureReason::Held {
                    self.check_figures(account, figures.as_deref(), out);
                }
                self.issue_seizure(account, seizure, later, out)
            }
            Event::HeldSettled { account, seizure, asset, kept, returned } => {
                self.settle_held((account, seizure, asset), kept, returned, later, out)
            }
            Event::SeizureSettled { account, seizure, executed } => {
                self.settle_seizure(account, seizure, executed, out)
            }
            Event::Order { account, ref order, change } => {
                self.change_order(account, order, change, earlier, out)
            }
            Event::Trade { market, side, price, size, kind, .. } => {
                self.start_trade(market, side, size, price, kind, out)
            }
            Event::Fill { account, ref fill } => {
                self.follow_freed(account);
                self.fill(account, fill, earlier, out)
            }
            Event::Funding { market, rate, per_lot, per_contract, open } => {
                self.accrue(out);
                match per_contract.zip(open) {
                    Some(paid) => self.charge_contracts(market, rate, paid, out),
                    None => {
                        self.charge_lots(market, rate, per_lot, out);
                        self.start_period();
                        self.block.settles = true;
                    }
                }
            }
            Event::Settlement { finished: false } => {
                self.breaches.forget_quiet_accounts(self.now.stamp);
                self.start_period();
                self.block.settles = true;
            }
            Event::OrdersVoided { account, market, change } => {
                self.void_orders(account, market, change)
            }
            Event::BracketLeg { order, entry, .. } => self.options.add_leg(order, entry),
            Event::GroupCancelled { account, group, change } => {
                self.options.cancel_group(account, group, change, self.now.stamp, out)
            }
            Event::GroupProtected { account, group, protection } => {
                self.protect_group(account, group, protection, out)
            }
            Event::Doubt { of, doubt } => {
                self.note_doubt_for_falls(of, doubt);
                self.note_doubt_for_old_prices(of, doubt);
                self.declare_doubt(of, doubt)
            }
            Event::PriceHeldBack { of, reported } => self.check_held_back(of, reported, out),
            Event::Paused { pause } => self.change_pause(pause, out),
            Event::Bankruptcy { account, ref anchors, shortfall } => {
                self.note_forgiven(account, shortfall);
                self.expect_passing(account, anchors, out);
                self.check_bankruptcy(account, anchors, out)
            }
            Event::WriteDown { loss, gains } => self.start_write_down(loss, gains, out),
            Event::WriteDownPassed { bankrupt: from, to, value } => {
                self.pass_on(from, to, value, out)
            }
            Event::Repayment { value, owed } => self.start_repayment(value, owed, out),
            Event::Correction { ref markets, value } => self.start_correction(markets, value, out),
            Event::LockReturned { account, ref claim, amount, .. } => {
                self.return_lock(account, claim, amount, out)
            }
            Event::SupplyCap { asset, cap } => self.set_cap(asset, cap, later, out),
            Event::OutflowLimit { asset, size } => self.resize_bucket(asset, size, out),
            Event::Grace { ledger, running } => self.change_grace(ledger, running),
            Event::Restated { ledger, ref statement } => {
                self.restate(ledger, statement, later, out)
            }
            Event::PayoutResent { payout, to, asset, amount } => {
                self.resend(Message::Payout { payout, to, asset, amount }, asset, out)
            }
            Event::Cash { account, reason, change, cash } => {
                let book = self.book(account);
                if book.claims.is_empty() && book.cash == ZERO && !book.has_positions() {
                    self.fees.allow_reset(account);
                    self.options.forget_groups(account);
                }
                self.move_cash(account, reason, change, cash, out)
            }
            Event::Breach { account, ref figures } => {
                self.check_figures(account, figures.as_deref(), out);
                self.breaches.note_breach(account, self.now.stamp);
                self.check_breach(account, out)
            }
            Event::Preferred { account, preference } => self.prefer(account, preference, out),
            Event::MarginCall { account, level, .. } => {
                self.check_margin_call(account, level, out);
                self.note_margin_call(account)
            }
            Event::Payout { account, ref payout } => self.pay_out(account, payout, out),
            _ => {}
        }
    }

    /// Checks that nothing that the block began, or was told, is left undone.
    fn close(&mut self, out: &mut Findings) -> (Vec<(LedgerId, Message)>, Vec<SeizureCause>) {
        self.check_all_filled(out);
        self.close_options(out);
        let open = std::mem::take(&mut self.block);
        for lock in open.locks.values().flatten().filter(|lock| self.must_be_credited(lock)) {
            out.violate(Check::WrongClaim, format_args!("{lock:?} changed no claim"));
        }
        for seizure in open.results.keys() {
            out.violate(
                Check::SeizureMisapplied,
                format_args!("seizure {seizure}'s result was ignored"),
            );
        }
        if let Some((_, Seizure { id, .. })) = open.seizing {
            out.violate(Check::WrongClaim, format_args!("seizure {id} cut no claim"));
        }
        for (owner, lien, _) in open.payments {
            out.violate(
                Check::WrongClaim,
                format_args!("{owner}'s payment took nothing of {lien}"),
            );
        }
        if let Some((lien, _, rest)) = open.unadmitted {
            out.violate(
                Check::WrongClaim,
                format_args!("{rest} of {lien} was neither kept nor sent back"),
            );
        }
        for ledger in open.after_statement.keys() {
            out.violate(
                Check::WrongRepair,
                format_args!("{}'s statement was ignored", out.name(*ledger)),
            );
        }
        for (lien, (owner, Held { amount, .. })) in open.to_lose {
            out.violate(
                Check::WrongRepair,
                format_args!("{owner}'s claim on {lien} was not cut to {amount}"),
            );
        }
        for (account, preference) in open.preferences {
            out.violate(
                Check::Unauthorised,
                format_args!("{account}'s {preference:?} was ignored"),
            );
        }
        require!(out, open.fills.is_empty(), NotConserved, "a trade lacks a fill");
        for (account, due) in open.cash_due {
            require!(out, due == ZERO, NotConserved, "{account}'s cash had to move by ${due} more");
        }
        for (from, to, value) in open.transfers {
            out.violate(
                crate::Check::NotConserved,
                format_args!("{from} was to send ${value} to {to}"),
            );
        }
        let made = open.transferred;
        require!(out, made == ZERO, NotConserved, "transfers of cash changed the total by ${made}");
        (open.due, open.causes)
    }

    /// An account that is about to change.
    fn book_mut(&mut self, account: Key) -> &mut Book {
        let book = self.accounts.entry(account).or_default();
        book.changed_in = self.now.number;
        book
    }

    fn book(&self, account: Key) -> &Book {
        self.accounts.get(&account).unwrap_or(&account::EMPTY)
    }

    fn forget_if_empty(&mut self, account: Key) {
        if self.book(account).is_empty() {
            self.accounts.remove(&account);
        }
    }
}

fn take_first<T>(items: &mut Vec<T>, wanted: impl Fn(&T) -> bool) -> Option<T> {
    Some(items.remove(items.iter().position(wanted)?))
}
