//! The venue, followed event by event. The model does not match orders or choose whom to
//! liquidate. It checks that each thing that the venue did was called for, allowed, and adds up.

mod account;
mod agents;
mod cash;
mod causes;
mod claims;
mod fund;
mod funding;
mod liquidation;
mod margin;
mod matching;
mod orders;
mod patrol;
mod prices;
mod trading;
mod views;

use std::collections::{BTreeMap, VecDeque};
use std::hint::black_box;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use self::account::Book;
use self::agents::Agents;
use self::cash::Asked;
use self::causes::Past;
pub use self::causes::SeizureCause;
use self::claims::Watch;
use self::funding::Premiums;
use self::liquidation::Takeovers;
use self::margin::World;
use self::matching::Taking;
use self::orders::Orders;
use self::patrol::Patrol;
use self::prices::Reports;
use crate::money::Executed;
use crate::report::{Findings, require};
use crate::wide::{Wide, ZERO, wide};
use crate::{Check, Map};

const EVENTS_FETCHED_TOGETHER: usize = 128;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Venue {
    now: BlockInfo,
    world: World,
    reports: Reports,
    agents: Agents,
    #[borsh(skip)]
    past: Past,
    accounts: Map<Key, Book>,
    orders: Orders,
    premiums: Premiums,
    takeovers: Takeovers,
    /// Whose each unconfirmed seizure is.
    seized_from: Map<SeizureId, Key>,
    newest_seizure: Option<SeizureId>,
    /// What is proven to be in the pool, less the payouts issued.
    pool: BTreeMap<AssetId, Wide>,
    /// The units of each asset in unconfirmed seizures.
    seizing: BTreeMap<AssetId, Wide>,
    /// The sum of all balances: what seizures and deposits brought in, less what payouts took.
    booked: Wide,
    watch: Watch,
    /// The stamp from which the next payout is checked against the fund's value.
    next_valuation: Stamp,
    #[borsh(skip)]
    patrol: Patrol,
    #[borsh(skip)]
    block: Open,
}

/// What the current block still has to account for.
#[derive(Default)]
struct Open {
    /// Messages that arrived, and whose events have not come yet.
    locks: Map<LienId, VecDeque<Message>>,
    results: BTreeMap<SeizureId, bool>,
    deposits: Vec<(AssetId, Amount)>,
    /// Operations that were accepted, and whose events have not come yet.
    operations: Vec<Operation>,
    /// For each owner and lien, how much may be released.
    releases: Map<(Key, LienId), Wide>,
    payouts: Vec<Asked>,
    /// A seizure whose claim has not been cut yet.
    seizing: Option<(Key, Seizure)>,
    /// The fills that the last trade still needs.
    fills: Vec<trading::Leg>,
    /// The account that was last found to deserve a forced close, and whether off the book.
    closing: Option<(Key, bool)>,
    /// How far rounding may have moved what that account is paid.
    price_rounding: Wide,
    /// The orders that filled at once, in the order of their commands.
    takers: VecDeque<Taking>,
    /// A resting order that has just filled, and what it should have left.
    maker: Option<(OrderId, Wide)>,
    /// Whether the block began a settlement.
    settles: bool,
    /// Cash that is due to move, and whose event has not come yet.
    cash_due: BTreeMap<Key, Wide>,
    /// Cash that moved between accounts, which must come to nothing.
    transferred: Wide,
    due: Vec<(LedgerId, Message)>,
    causes: Vec<SeizureCause>,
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
            premiums: Premiums::founded(deployment.markets.len()),
            takeovers: Takeovers::default(),
            seizing: BTreeMap::new(),
            booked: ZERO,
            seized_from: Map::default(),
            newest_seizure: None,
            pool: BTreeMap::new(),
            watch: Watch::default(),
            next_valuation: Stamp(0),
            patrol: Patrol::default(),
            block: Open::default(),
        }
    }

    /// Checks one block. Returns the messages that it had to send, and its seizures' causes.
    pub fn execute(
        &mut self,
        block: &Executed,
        out: &mut Findings,
    ) -> (Vec<(LedgerId, Message)>, Vec<SeizureCause>) {
        let passed = self.open(block, out);
        let all = &block.record.effects.events;
        let mut events = all.iter().enumerate().peekable();
        while let Some((place, event)) = events.next() {
            if place % EVENTS_FETCHED_TOGETHER == 0 {
                self.fetch_ahead(&all[place..all.len().min(place + EVENTS_FETCHED_TOGETHER)]);
            }
            if events.next_if(|(_, next)| self.send_back(event, next, out)).is_none() {
                self.apply(event, out);
            }
        }
        self.watch_lapses(out);
        self.patrol(passed, out);
        self.look_for_debtors(block.record);
        self.close(out)
    }

    pub fn claimed(&self, owner: Key, lien: LienId) -> Wide {
        self.accounts
            .get(&owner)
            .and_then(|book| book.claim(lien))
            .map_or(ZERO, |it| wide(it.amount))
    }

    pub fn proven_pool(&self, asset: AssetId) -> Wide {
        self.pool.get(&asset).copied().unwrap_or(ZERO)
    }

    pub fn unconfirmed(&self, id: SeizureId) -> Option<Seizure> {
        let book = self.accounts.get(self.seized_from.get(&id)?)?;
        book.seizures.iter().map(|(seizure, _)| *seizure).find(|seizure| seizure.id == id)
    }

    /// Takes a block's inputs, and returns how long after the last block it came.
    fn open(&mut self, block: &Executed, out: &mut Findings) -> Span {
        let Record { number, term, block: Block { stamp, height, .. }, .. } = *block.record;
        let passed = if self.now.number == 0 { Span(0) } else { stamp.since(self.now.stamp) };
        self.now = BlockInfo { number, term, stamp, height };
        if self.world.scene.bounds != block.bounds {
            self.world.scene.bounds.clone_from(&block.bounds);
            self.past.remember(number, &self.world.scene);
        }
        self.watch.pass_time(passed, &self.world);
        self.reports.start_block(stamp);
        self.takeovers.start_block(stamp, self.world.terms.settlement_interval);
        for (source, message) in &block.arrived {
            self.expect_message(*source, message, out);
        }
        for (signed, done) in &block.accepted {
            self.expect_command(&signed.command, done, out);
        }
        passed
    }

    fn expect_message(&mut self, source: LedgerId, message: &Message, out: &mut Findings) {
        match *message {
            Message::Locked { lien, owner, expiry, .. } => {
                let seizures =
                    self.accounts.get_mut(&owner).into_iter().flat_map(|it| &mut it.seizures);
                seizures.filter(|(it, _)| it.lien == lien).for_each(|(_, known)| *known = expiry);
                self.block.locks.entry(lien).or_default().push_back(message.clone());
            }
            Message::ReleaseAsked { lien, owner, amount } => {
                self.allow_release(owner, lien, amount)
            }
            Message::SeizureResult { seizure, executed } => {
                let first = self.block.results.insert(seizure, executed).is_none();
                require!(out, first, SeizureMisapplied, "seizure {seizure} has two results");
            }
            Message::PoolFunded { asset, amount } if self.world.is_home(asset, source) => {
                *self.pool.entry(asset).or_default() += wide(amount);
                self.block.deposits.push((asset, amount));
            }
            _ => {}
        }
    }

    fn expect_command(&mut self, command: &Command, done: &Done, out: &mut Findings) {
        let signer = command.signer;
        match &command.action {
            &Action::Release { lien, amount } => self.allow_release(signer, lien, amount),
            &Action::Payout { asset, value, cut_max } => self.block.payouts.push(Asked {
                account: signer,
                to: signer,
                asset,
                value,
                cut_max,
            }),
            Action::Report { markets, assets } => self.reports.take(signer, markets, assets),
            Action::Operate { operation } | Action::Propose { operation, .. } => {
                if let Operation::DrawFund { asset, value, to } = **operation {
                    let (account, cut_max) = (Key::FUND, Rate::ZERO);
                    self.block.payouts.push(Asked { account, to, asset, value, cut_max });
                }
                self.block.operations.push((**operation).clone());
            }
            Action::Trade { account, instructions } => {
                self.agents.check(signer, *account, self.now.stamp, out);
                if let Done::Traded { results } = done {
                    self.expect_fills(account.unwrap_or(signer), instructions, results);
                }
            }
            &Action::DeadMansSwitch { account, .. } => {
                self.agents.check(signer, account, self.now.stamp, out)
            }
            &Action::ApproveAgent { agent, life } => {
                self.agents.approve(signer, agent, life, self.now.stamp)
            }
            other => {
                out.violate(Check::MalformedRecord, format_args!("the venue accepted {other:?}"))
            }
        }
    }

    fn allow_release(&mut self, owner: Key, lien: LienId, amount: Option<Amount>) {
        *self.block.releases.entry((owner, lien)).or_default() +=
            wide(amount.unwrap_or(Amount::MAX));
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
        let books: Vec<_> = accounts.filter_map(|account| self.accounts.get(account)).collect();
        for book in books {
            book.holdings.iter().for_each(|holding| _ = black_box(holding.size));
            black_box(book.claims.first().map(|claim| claim.amount));
        }
    }

    fn apply(&mut self, event: &Event, out: &mut Findings) {
        match *event {
            Event::Operated { ref operation } => {
                let asked = take_first(&mut self.block.operations, |asked| *asked == **operation);
                require!(out, asked.is_some(), Unauthorised, "no operator asked for {operation:?}");
                self.world.operate(operation);
            }
            Event::Prices { ref markets, ref assets } => self.move_prices(markets, assets, out),
            Event::Claim { account, ref claim, change, amount } => {
                self.change_claim(account, claim, change, amount, out)
            }
            Event::Seizure { account, seizure, .. } => self.issue_seizure(account, seizure, out),
            Event::SeizureSettled { account, seizure, executed } => {
                self.settle_seizure(account, seizure, executed, out)
            }
            Event::Order { account, ref order, change } => {
                self.change_order(account, order, change, out)
            }
            Event::Trade { market, side, price, size, kind, .. } => {
                self.start_trade(market, side, size, price, kind, out)
            }
            Event::Fill { account, ref fill } => self.fill(account, fill, out),
            Event::Funding { market, rate, per_lot, .. } => {
                self.charge_funding(market, rate, per_lot, out);
                self.takeovers.start_period(self.now.stamp);
                self.block.settles = true;
            }
            Event::Cash { account, reason, change, cash } => {
                self.move_cash(account, reason, change, cash, out)
            }
            Event::Breach { account, .. } => self.check_breach(account, out),
            Event::Payout { account, ref payout } => self.pay_out(account, payout, out),
            _ => {}
        }
    }

    /// Checks that nothing that the block began, or was told, is left undone.
    fn close(&mut self, out: &mut Findings) -> (Vec<(LedgerId, Message)>, Vec<SeizureCause>) {
        self.check_all_filled(out);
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
        require!(out, open.fills.is_empty(), NotConserved, "a trade lacks a fill");
        for (account, due) in open.cash_due {
            require!(out, due == ZERO, NotConserved, "{account}'s cash had to move by ${due} more");
        }
        let made = open.transferred;
        require!(out, made == ZERO, NotConserved, "moving bad debt changed the total by ${made}");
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
