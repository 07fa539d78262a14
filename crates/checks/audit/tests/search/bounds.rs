//! The bounds on every loss, judged after each of the venue's blocks from its events and views.
//!
//! The audit checks that each step follows its rule. These check what the rules are for.

use std::collections::{BTreeMap, BTreeSet};

use wire::*;

use crate::Counts;
use crate::backing::{Backing, Scene};
use crate::books::{Books, holding, real};
use crate::crowds::{ample_margin_is_never_short, risk_is_covered};
use crate::expiries::Expiries;
use crate::overtime::Overtimes;
use crate::true_prices::TruePrices;
use crate::world::PACE;

/// More than rounding can explain, in dollars.
pub const CENT: f64 = 0.01;
const MINUTE: Span = Span::seconds(60);
const HOUR: Span = Span::hours(1);

macro_rules! require {
    ($bounds:expr, $holds:expr, $($text:tt)+) => {
        let holds: bool = $holds;
        if !holds {
            $bounds.faults.push(format!("{} (block {})", format_args!($($text)+), $bounds.block));
        }
    };
}

pub struct Bounds {
    /// As the last block left them.
    pub books: Books,
    pub faults: Vec<String>,
    pub counts: Counts,
    pub version: Version,
    pub true_prices: TruePrices,
    backing: Backing,
    expiries: Expiries,
    overtimes: Overtimes,
    protocol: Protocol,
    block: u64,
    term: u64,
    pub now: Stamp,
    traders: BTreeMap<Key, Trader>,
    assets: BTreeMap<AssetId, Pool>,
    interval: Interval,
    /// The latest report of each price.
    reports: BTreeMap<Priced, (Stamp, Price)>,
    /// The most that each order was ever asked to trade, less what it has.
    orders: BTreeMap<ClientOrderId, (Size, Size)>,
    /// For each lien with a home release: the latest deadline, and the sum of the limits on seizure.
    requests: BTreeMap<LienId, (Height, f64)>,
    heights: BTreeMap<LedgerId, Height>,
    graces: BTreeSet<LedgerId>,
    came_back: Stamp,
    /// When the reporter was first heard after the last power cut.
    timed_at: Option<Stamp>,
    free_until: Stamp,
    /// When the venue last had no deficit that it had to write down.
    sound_at: Stamp,
}

#[derive(Default)]
struct Trader {
    /// What it owed beyond its claims when the venue last ran, plus the collateral lost since.
    excused: f64,
    /// The liens that it has taken risk or withdrawn with, or that have stood in for one of those.
    used: BTreeSet<LienId>,
    /// The most credit that each of those has had while lapsed, since it was last used.
    lapsed: BTreeMap<LienId, f64>,
    /// The margin freed for those lapses.
    freed: f64,
    /// How much more of each asset it can surely add.
    reserves: BTreeMap<AssetId, Amount>,
    /// Whether a sweep is closing it.
    swept: bool,
}

#[derive(Default)]
struct Pool {
    /// What its own ledger says that it holds.
    real: Amount,
    /// The most units that it has held, or four times the smallest bucket.
    peak: f64,
    /// Units paid out, and as negative numbers the extra tokens from seizures and deposits.
    flows: Vec<(Stamp, f64)>,
    /// The most units that a refused payout has wanted.
    wanted: f64,
}

/// The fund's dealings in one settlement interval.
#[derive(Default)]
struct Interval {
    began: Stamp,
    is_collecting: bool,
    best_value: f64,
    /// For each market: the cost of what it held or took over, and what it has realised.
    markets: BTreeMap<MarketId, (f64, f64)>,
    /// The loosest caps that have applied, for one market and for all.
    caps: (f64, f64),
}

/// One block, and the books on either side of it.
pub struct Change<'a> {
    pub before: &'a Books,
    pub after: &'a Books,
    pub events: &'a [Event],
}

fn sender_of_cash(event: &Event) -> Option<Key> {
    match *event {
        Event::Cash { account, reason: CashReason::Transfer { .. }, change, .. } => {
            (change < Usd::ZERO).then_some(account)
        }
        _ => None,
    }
}

impl Change<'_> {
    pub fn has_operation(&self) -> bool {
        self.has(|it| matches!(it, Event::Operated { .. }))
    }

    /// Whether an account took new risk, or withdrew.
    pub fn uses_credit(&self, key: Key) -> bool {
        self.fills(key).any(|it| it.position.0.signum() == it.size.0.signum())
            || self.claims(key).any(|it| it.1 == ClaimChange::Released)
            || self.has(|it| matches!(it, Event::Payout { account, .. } if *account == key))
            || self.has(|it| sender_of_cash(it) == Some(key))
    }

    pub fn has(&self, wanted: impl Fn(&Event) -> bool) -> bool {
        self.events.iter().any(wanted)
    }

    fn sum(&self, part: impl Fn(&Event) -> Option<f64>) -> f64 {
        self.events.iter().filter_map(part).sum()
    }

    pub fn fills(&self, key: Key) -> impl Iterator<Item = &Fill> {
        self.events.iter().filter_map(move |event| match event {
            Event::Fill { account, fill } if *account == key => Some(fill),
            _ => None,
        })
    }

    /// What an account in breach could not pay of its own orders' fees, less every rebate in the block.
    pub fn unpaid_fees(&self, key: Key) -> f64 {
        let margin = self.before.accounts.get(&key).map(|it| &it.margin);
        let breaches = |it: &Event| matches!(it, Event::Breach { account, .. } if *account == key);
        if margin.is_none_or(|it| it.equity >= it.maintenance) && !self.has(breaches) {
            return 0.0;
        }
        let kept = self.sum(|event| match event {
            Event::Fill { account, fill } => {
                let is_own = *account == key && fill.kind == FillKind::Order;
                (is_own || fill.fee < Usd::ZERO).then(|| real(fill.fee.0))
            }
            _ => None,
        });
        kept.clamp(0.0, real(-self.after.accounts[&key].margin.equity.0).max(0.0))
    }

    pub fn claims(&self, key: Key) -> impl Iterator<Item = (&Claim, ClaimChange, Amount)> {
        self.events.iter().filter_map(move |event| match event {
            Event::Claim { account, claim, change, amount } if *account == key => {
                Some((claim, *change, *amount))
            }
            _ => None,
        })
    }

    pub fn seizures(&self, key: Key) -> impl Iterator<Item = (&Seizure, Option<&Figures>)> {
        self.events.iter().filter_map(move |event| match event {
            Event::Seizure { account, seizure, figures } if *account == key => {
                Some((seizure, figures.as_deref()))
            }
            _ => None,
        })
    }

    /// How much less the claims of `account` would fetch after the block than before it.
    pub fn fall_of(&self, account: &Account) -> f64 {
        let fall = |&Claim { asset, amount, .. }: &Claim| {
            (self.before.fetch(asset, amount) - self.after.fetch(asset, amount)).max(0.0)
        };
        account.claims.iter().map(fall).sum()
    }

    /// The cash that write-downs, late seizures and repricing took from an account.
    pub fn taken_back(&self, key: Key) -> f64 {
        self.sum(|event| match event {
            Event::Cash {
                account,
                reason: CashReason::WriteDown | CashReason::LateSeizure { .. } | CashReason::Restated { .. },
                change,
                ..
            } if *account == key => Some(real(-change.0).max(0.0)),
            _ => None,
        })
    }
}

impl Trader {
    /// Its live claims count afresh once it has taken risk or withdrawn with them.
    fn note_use(&mut self, change: &Change, key: Key, account: &Account) {
        let live = account.claims.iter().filter(|it| it.stage != Stage::Lapsed);
        for claim in live.filter(|_| change.uses_credit(key)) {
            self.used.insert(claim.lien);
            self.freed =
                (self.freed - self.lapsed.remove(&claim.lien).unwrap_or_default()).max(0.0);
        }
    }
}

impl Bounds {
    pub fn new(protocol: Protocol, books: Books) -> Self {
        let (traders, assets, interval, reports, orders, requests, heights, graces) =
            Default::default();
        let (faults, counts, block, now, came_back, free_until, sound_at) = Default::default();
        Self {
            version: Version::CURRENT,
            books,
            faults,
            expiries: Expiries::default(),
            overtimes: Overtimes::default(),
            counts,
            true_prices: TruePrices::default(),
            backing: Backing::new(protocol),
            protocol,
            block,
            term: 0,
            now,
            traders,
            assets,
            interval,
            reports,
            orders,
            requests,
            heights,
            graces,
            came_back,
            timed_at: Some(Stamp(0)),
            free_until,
            sound_at,
        }
    }

    pub fn note_home_block(&mut self, ledger: LedgerId, record: &Record) {
        self.heights.insert(ledger, record.block.height);
        self.expiries.note_home_block(ledger, record);
        for event in &record.effects.events {
            self.true_prices.note_home_event(event);
            if let Event::Pool { asset, amount } = event {
                self.assets.entry(*asset).or_default().real = *amount;
            }
        }
        for sent in &record.effects.sent {
            if let Message::ReleaseRequested { lien, deadline, seize_max, .. }
            | Message::MoveRequested { lien, deadline, seize_max, .. } = sent.message
            {
                let limits = self.requests.entry(lien).or_default();
                let most = seize_max.map_or(f64::INFINITY, |it| real(it.0));
                *limits = (limits.0.max(deadline), limits.1 + most);
            }
        }
    }

    pub fn judge(&mut self, record: &Record, mut after: Books) {
        let is_new_term = std::mem::replace(&mut self.term, record.term) != record.term;
        let passed = record.block.stamp.since(self.now);
        after.overtime = self.books.overtime;
        after.await_links(&self.books, passed, is_new_term, self.protocol);
        if record.block.stamp.since(self.now) > self.protocol.stale_after {
            self.came_back = record.block.stamp;
            self.sound_at = record.block.stamp;
        }
        if record.block.downtime != Downtime::Measured {
            self.timed_at = None;
        }
        (self.block, self.now) = (record.number, record.block.stamp);
        let accounts = std::mem::take(&mut self.books.accounts);
        let before = Books { accounts, ..self.books.clone() };
        let change = Change { before: &before, after: &after, events: &record.effects.events };
        self.note_commands(record, &change);
        record.effects.events.iter().for_each(|event| self.note_event(event));
        self.prices_are_sound(&change);
        self.fund_is_within_its_caps(&change);
        self.deficits_are_shared(&change);
        self.transfers_dodge_nothing(&change);
        self.orders_do_as_asked(&change);
        for risk in &after.risk.assets {
            self.pool_is_within_its_limits(&change, risk);
        }
        let new = Account::default();
        let has_room = record.block.allowance == Block::ALLOWANCE_USUAL && passed >= PACE;
        for (&key, account) in &after.accounts {
            let old = before.accounts.get(&key).unwrap_or(&new);
            self.only_lost_collateral_leaves_debt(&change, key, old, account);
            self.closes_are_in_proportion(&change, key, old, account);
            self.traders.entry(key).or_default().note_use(&change, key, account);
            self.margin_is_backed(&change, key, old, has_room);
            self.holders_can_double(&change, key, account);
            self.crowds_change_nothing(&change, record, key, old);
            let mut commands = record.block.commands.iter().map(|it| &it.command);
            let asks_here = commands.any(|it| {
                *it.action.account(&it.signer) == key
                    && matches!(it.action.inner(), Action::Release { .. })
            });
            if !record.block.proofs.is_empty() && !asks_here {
                self.home_releases_keep_their_limits(&change, key);
            }
        }
        self.note_stricter_terms(&change);
        self.books = Books { in_grace: !self.graces.is_empty(), ..after };
    }

    /// Cash that pays a relative's debt escapes any write-down, so none moves in a deficit.
    fn transfers_dodge_nothing(&mut self, change: &Change) {
        // A block's write-down comes before its commands.
        let earlier = change.events.iter().take_while(|it| sender_of_cash(it).is_none());
        let shared = earlier.filter_map(|it| match *it {
            Event::Cash { account: Key::FUND, reason: CashReason::WriteDown, change, .. } => {
                Some(change)
            }
            _ => None,
        });
        let value = change.before.risk.fund_value + shared.sum::<Usd>();
        let is_fair = value >= Usd::ZERO || !change.has(|it| sender_of_cash(it).is_some());
        require!(self, is_fair, "transfer: cash moved while the fund was worth {value}");
    }

    fn crowds_change_nothing(&mut self, change: &Change, record: &Record, key: Key, old: &Account) {
        let verdict = risk_is_covered(change, key, &change.after.accounts[&key])
            .and_then(|()| ample_margin_is_never_short(change, record, key, old));
        require!(self, verdict.is_ok(), "{}", verdict.unwrap_err());
        let own = || change.fills(key).filter(|it| it.order.is_some());
        let is_forced = change.fills(key).any(|it| it.order.is_none() && !it.maker);
        let seen = [
            (
                "accounts filled in several markets",
                own().zip(own().skip(1)).any(|(a, b)| a.market != b.market),
            ),
            ("forced and chosen closes together", is_forced && own().next().is_some()),
            ("rebates", own().any(|it| it.fee < Usd::ZERO)),
        ];
        for (what, _) in seen.into_iter().filter(|it| it.1) {
            *self.counts.entry(what).or_default() += 1;
        }
    }

    fn margin_is_backed(&mut self, change: &Change, key: Key, old: &Account, has_room: bool) {
        let scene = Scene {
            change,
            now: self.now,
            block: self.block,
            heights: &self.heights,
            reports: &self.reports,
            graces: &self.graces,
            since_outage: self.now.since(self.came_back.max(self.timed_at.unwrap_or_default())),
            has_room,
            version: self.version,
        };
        let verdicts = [
            self.true_prices.judge(&scene, (key, old), self.protocol.window()),
            self.expiries.judge(&scene, self.protocol, (key, old), &mut self.counts),
            self.backing.judge(&scene, key, &mut self.counts),
            self.overtimes.judge(&scene, self.protocol, key, &mut self.counts),
        ];
        for verdict in verdicts {
            require!(self, verdict.is_ok(), "{}", verdict.unwrap_err());
        }
    }

    fn note_commands(&mut self, record: &Record, change: &Change) {
        for (signed, receipt) in record.block.commands.iter().zip(&record.effects.receipts) {
            let mut want = |asset: AssetId, value: Usd| {
                if let Err(Refusal::PoolShort { .. }) = receipt.outcome {
                    let pool = self.assets.entry(asset).or_default();
                    pool.wanted = pool.wanted.max(real(value.0) / change.after.price(asset));
                }
            };
            match (signed.command.action.inner(), signed.command.action.operation()) {
                (&Action::Payout { asset, value, .. }, _)
                | (_, Some(&Operation::DrawFund { asset, value, .. })) => want(asset, value),
                (Action::TimedReport { markets, assets, echo, .. }, _)
                    if receipt.outcome.is_ok() =>
                {
                    self.timed_at.get_or_insert(self.now);
                    let markets =
                        markets.iter().map(|it| (Priced::Market { market: it.market }, it.price));
                    let assets =
                        assets.iter().map(|it| (Priced::Asset { asset: it.asset }, it.price));
                    self.reports
                        .extend(markets.chain(assets).map(|(of, it)| (of, (echo.stamp, it))));
                }
                (Action::Trade { instructions, .. }, _) => {
                    for instruction in instructions {
                        let asked = match *instruction {
                            Instruction::Place { order } | Instruction::PlaceWith { order, .. } => {
                                order.size
                            }
                            Instruction::Amend { size, .. } => size,
                            Instruction::Modify { total, .. } => total.unwrap_or_default(),
                            _ => continue,
                        };
                        if let Some(OrderRef::ClientId(id)) = instruction.order() {
                            let (most, _) = self.orders.entry(id).or_default();
                            *most = asked.max(*most);
                        }
                    }
                }
                _ => {}
            }
            let refusal = match &receipt.outcome {
                Ok(Done::Traded { results }) => match &results[0] {
                    InstructionResult::Refused { refusal } => refusal,
                    _ => continue,
                },
                Ok(_) => continue,
                Err(refusal) => refusal,
            };
            *self.counts.entry(refusal.into()).or_default() += 1;
        }
        *self.counts.entry("blocks").or_default() += 1;
        if change.after.is_any_awaited() {
            *self.counts.entry("blocks that await a link").or_default() += 1;
        }
    }

    fn note_event(&mut self, event: &Event) {
        let what = match *event {
            Event::Grace { ledger, running: false } => {
                self.graces.remove(&ledger);
                return;
            }
            Event::Grace { ledger, .. } => {
                self.graces.insert(ledger);
                "graces"
            }
            Event::Bankruptcy { account, .. } => {
                self.traders.entry(account).or_default().swept = true;
                "bankruptcies"
            }
            Event::Trade { kind, .. } => match kind {
                FillKind::Order => "trades",
                FillKind::Liquidation => "liquidations on the book",
                FillKind::Lapse => "lapses on the book",
                FillKind::Takeover => "takeovers",
                FillKind::Deleverage => "deleverages",
                FillKind::Delisting => "closes at a delisting",
            },
            Event::Seizure {
                seizure: Seizure { reason: SeizureReason::PoolShort, .. }, ..
            } => "calls",
            Event::Seizure { .. } => "seizures",
            Event::HeldSettled { kept: Amount::ZERO, .. } => "held units returned",
            Event::HeldSettled { .. } => "held units kept",
            Event::SeizureSettled {
                seizure: Seizure { reason: SeizureReason::Held, .. },
                executed: false,
                ..
            } => "late seizures of held units",
            Event::SeizureSettled { executed: false, .. } => "late seizures",
            Event::Claim { change: ClaimChange::WrittenOff, .. } => "write-offs",
            Event::Claim { change: ClaimChange::Released, .. } => "releases",
            Event::LockReturned { cause: ReturnCause::SupplyCap, .. } => "locks cut by a cap",
            Event::Payout { account: Key::FUND, .. } => "draws",
            Event::Payout { .. } => "payouts",
            Event::Cash { reason: CashReason::Restated { .. }, .. } => "repriced seizures",
            Event::Cash { reason: CashReason::Transfer { .. }, .. } => "transfers of cash",
            Event::Order { change: OrderChange::Triggered, .. } => "stops fired",
            Event::Order { change: OrderChange::Amended, .. } => "amendments",
            Event::BracketLeg { .. } => "legs",
            Event::Order { change: OrderChange::OtherLegFilled, .. } => "legs shrunk",
            Event::Order { change: OrderChange::Expired, .. } => "expiries",
            Event::GroupCancelled { change: OrderChange::Protection, .. } => "groups tripped",
            Event::Order { change: OrderChange::MarginShort, .. } => "makers short of margin",
            Event::Doubt { doubt: Some(_), .. } => "prices in doubt",
            Event::Paused { pause: Some(_) } => "pauses",
            Event::Operated { ref operation }
                if matches!(**operation, Operation::RetireLedger { .. }) =>
            {
                "retirements"
            }
            Event::WriteDown { .. } => "write-downs",
            Event::Correction { value, .. } if value.0 > MICRO => "corrections",
            Event::Repayment { .. } => "repayments",
            _ => return,
        };
        *self.counts.entry(what).or_default() += 1;
    }

    fn note_stricter_terms(&mut self, Change { before, after, .. }: &Change) {
        let (old, new) = (&before.listings, &after.listings);
        let mut markets = old.markets.iter().zip(&new.markets);
        let mut assets = old.assets.iter().zip(&new.assets);
        if markets.any(|(old, new)| new.market.maintenance_margin > old.market.maintenance_margin)
            || assets.any(|(old, new)| new.asset.haircut > old.asset.haircut)
        {
            self.free_until = self.now.after(HOUR);
        }
    }

    /// Nothing fills on the book, is paid out or is seized at a price that is old or far off.
    fn prices_are_sound(&mut self, change: &Change) {
        let books = change.after;
        for event in change.events {
            let (of, used) = match *event {
                Event::Trade {
                    market,
                    kind: FillKind::Order | FillKind::Liquidation | FillKind::Lapse,
                    ..
                } => (Priced::Market { market }, books.mark(market)),
                Event::Payout { payout: Payout { asset, .. }, .. }
                | Event::HeldSettled { asset, .. } => (Priced::Asset { asset }, books.price(asset)),
                Event::Seizure { seizure: Seizure { asset, lien, .. }, account, .. }
                    if !change
                        .claims(account)
                        .any(|it| it.0.lien == lien && it.0.stage == Stage::Lapsed) =>
                {
                    (Priced::Asset { asset }, books.price(asset))
                }
                _ => continue,
            };
            let (at, latest) = self.reports[&of];
            let age_max = change.before.listings.terms.price_age_max;
            let is_near = (0.4999..=2.0001).contains(&(used / real(latest.wide())));
            let is_sound = is_near && self.now.since(at) <= age_max;
            require!(self, is_sound, "price in doubt: {event:?}, with {latest} reported at {at:?}");
        }
    }

    /// In an interval the fund risks at most its caps, and loses no more than it risked.
    fn fund_is_within_its_caps(&mut self, change: &Change) {
        let Change { before, after, .. } = change;
        let interval = &mut self.interval;
        let is_due = self.now.since(interval.began) >= before.listings.terms.settlement_interval;
        if change.has(|it| matches!(it, Event::Settlement { finished: false }))
            || is_due && interval.is_collecting
        {
            let held =
                before.fund.positions.iter().map(|it| (it.market, (real(it.cost.0.abs()), 0.0)));
            let markets = held.collect();
            *interval =
                Interval { began: self.now, is_collecting: true, markets, ..Interval::default() };
        }
        interval.is_collecting &=
            !change.has(|it| matches!(it, Event::Settlement { finished: true }));
        let caps = [before.listings.terms.fund_risk_cap, before.listings.fund_total_cap];
        let [one, all] = caps.map(|it| real(it.wide()));
        interval.caps = (interval.caps.0.max(one), interval.caps.1.max(all));

        // Within the block it may have been worth more, before it repaid or repriced, or lost on a position.
        let mut swing = change.sum(|event| match event {
            Event::Cash { account: Key::FUND, reason: CashReason::Repayment, change, .. } => {
                Some(-real(change.0))
            }
            Event::Cash { reason: CashReason::Restated { .. }, change, .. } => {
                Some(real(change.0).max(0.0))
            }
            _ => None,
        });
        for position in &before.fund.positions {
            let moved = after.mark(position.market) - before.mark(position.market);
            swing += (real(position.size.wide()) * moved).abs() + real(position.unrealised.0).abs();
        }
        let mut taken = BTreeSet::new();
        for fill in change.fills(Key::FUND) {
            let (risked, realised) = interval.markets.entry(fill.market).or_default();
            *realised += real(fill.realised.0);
            swing +=
                (real(fill.notional.0) - real(fill.size.wide()) * after.mark(fill.market)).abs();
            if fill.kind == FillKind::Takeover {
                *risked += real(fill.notional.0.abs());
                taken.insert(fill.market);
            }
        }
        let value = real(before.risk.fund_value.0).max(real(after.risk.fund_value.0) + swing);
        interval.best_value = interval.best_value.max(value);

        let (markets, best, caps) = (interval.markets.clone(), interval.best_value, interval.caps);
        let in_all: f64 = markets.values().map(|(risked, _)| risked).sum();
        let is_capped = taken.is_empty() || in_all <= caps.1 * best + CENT;
        require!(self, is_capped, "fund's total cap: {in_all} of {best}");
        for (market, (risked, realised)) in markets {
            let is_capped = !taken.contains(&market) || risked <= caps.0 * best + CENT;
            require!(self, is_capped, "fund's cap: {risked} of {best} in market {market}");
            let held = after.fund.positions.iter().find(|it| it.market == market);
            let loss = -realised - held.map_or(0.0, |it| real(it.unrealised.0));
            // Funding moves the anchors, by up to 1%.
            let is_bounded = after.risk.pause.is_some() || loss <= risked * 1.02 + CENT;
            require!(self, is_bounded, "fund's loss: {loss} of {risked} in market {market}");
        }
    }

    /// The fund's value is true, nobody is paid in full out of a deficit, and none lasts.
    fn deficits_are_shared(&mut self, change: &Change) {
        let books = change.after;
        let (stated, surplus) = (real(books.risk.fund_value.0), books.surplus());
        let is_paused = books.risk.pause.is_some();
        let rounding = CENT + books.pooled() * 1e-12;
        let is_true = is_paused || (stated - surplus).abs() <= rounding;
        require!(self, is_true, "fund's value: it is given as {stated}, and is {surplus}");
        for event in change.events {
            let Event::Payout { account, payout } = event else { continue };
            let (paid, cut) = (real(payout.value.0), real(payout.cut.0));
            let fair_cut = paid * (-surplus - rounding) / books.pooled().max(CENT);
            let is_shared = cut + CENT >= fair_cut.min(paid) * 0.999;
            require!(self, is_shared, "payout from a deficit: {payout:?} leaves {surplus}");
            let may_draw = books.risk.written_down == Usd::ZERO && surplus >= -rounding;
            require!(self, *account != Key::FUND || may_draw, "draw: {payout:?} leaves {surplus}");
        }
        let has_gains = books.accounts.values().any(|it| real(it.margin.balance.0) > CENT);
        let uncharged = books
            .held
            .iter()
            .map(|it| (real(it.raised.0) - books.fetch(it.asset, it.paid + it.amount)).max(0.0));
        let is_large = -surplus - uncharged.sum::<f64>() > books.pooled() / 100.0 + rounding;
        let wrote_down = change.has(|it| matches!(it, Event::WriteDown { .. }));
        // An old price may wait 80 s for another.
        let may_wait = [change.before, books].iter().any(|books| {
            let positions = books.accounts.values().flat_map(|it| &it.positions);
            let mut doubts = positions.map(|it| books.listings.markets[it.market.index()].doubt);
            doubts.any(|it| matches!(it, Some(Doubt::Suspect { .. } | Doubt::Old)))
        });
        let wait = Span::seconds(if may_wait { 80 } else { 0 });
        let may_answer = self.now.since(self.came_back).0 < self.protocol.seizure_window.0 / 10;
        let awaits_links = !self.graces.is_empty() && (may_answer || self.version < Version::V7);
        if is_paused || wrote_down || awaits_links || !(has_gains && is_large) {
            self.sound_at = self.now;
        }
        let age = self.now.since(self.sound_at);
        require!(self, age.0 <= MINUTE.0 + wait.0 + PACE.0, "old deficit: {surplus} for {age}");
    }

    /// An order trades no more than was asked, and no stop is lost once it has fired, or to a liquidation.
    fn orders_do_as_asked(&mut self, change: &Change) {
        use OrderChange::{LinkStale, MatchLimit, OutsideBand, PricesStale};
        for event in change.events {
            match *event {
                Event::Fill { fill: Fill { client_id: Some(id), size, .. }, .. } => {
                    let (most, filled) = self.orders.entry(id).or_default();
                    *filled += size.max(-size);
                    let is_asked = filled <= most;
                    require!(self, is_asked, "overfill: {event:?}");
                }
                Event::Order {
                    order: OpenOrder { order, .. },
                    change: OutsideBand | MatchLimit | PricesStale | LinkStale,
                    ..
                } => {
                    let may_go =
                        order.trigger.is_none() || matches!(order.kind, OrderKind::PostOnly { .. });
                    require!(self, may_go, "lost stop: {event:?}");
                }
                Event::Order {
                    order: OpenOrder { order, .. },
                    change: OrderChange::Liquidation,
                    ..
                } => {
                    let protects = order.reduce_only && order.trigger.is_some();
                    require!(self, !protects, "lost stop: {event:?}");
                }
                _ => {}
            }
        }
    }

    /// An asset stays under its cap, and its pool is real, drains slowly and calls in no more than
    /// a payout wants.
    fn pool_is_within_its_limits(&mut self, change: &Change, risk: &AssetRisk) {
        let (asset, old) = (risk.asset, &change.before.risk.assets[risk.asset.index()]);
        let held = |it: &AssetRisk| it.claimed + it.pool + it.seizures_in_flight;
        let is_capped = held(risk) <= risk.supply_cap.max(held(old));
        require!(self, is_capped, "supply cap: {risk:?}");

        let pool = self.assets.entry(asset).or_default();
        let (mut called, mut left, mut paid) = (0.0, 0.0, false);
        for event in change.events {
            match *event {
                Event::HeldSettled { asset: of, kept, .. } if of == asset => {
                    pool.flows.push((self.now, -real(kept.wide())));
                }
                // Held units come and go outside the limits.
                Event::Payout { payout: Payout { value: Usd::ZERO, .. }, .. }
                | Event::SeizureSettled {
                    seizure: Seizure { reason: SeizureReason::Held, .. },
                    ..
                } => {}
                Event::Payout { payout, .. } if payout.asset == asset => {
                    pool.flows.push((self.now, real(payout.amount.wide())));
                    paid = true;
                }
                Event::SeizureSettled { seizure, executed, .. } if seizure.asset == asset => {
                    match executed {
                        true => pool.flows.push((self.now, -real(seizure.amount.wide()))),
                        false => left += real(seizure.amount.wide()),
                    }
                }
                Event::Cash { reason: CashReason::PoolFunded { asset: of, amount }, .. }
                    if of == asset =>
                {
                    pool.flows.push((self.now, -real(amount.wide()) / 4.0));
                }
                Event::Seizure { seizure, .. }
                    if seizure.asset == asset && seizure.reason == SeizureReason::PoolShort =>
                {
                    called += real(seizure.amount.wide());
                }
                _ => {}
            }
        }
        if change.after.price(asset) > 0.0 {
            pool.peak =
                pool.peak.max(real(risk.pool.wide())).max(40_000.0 / change.after.price(asset));
        }
        let is_recent = |(at, units): &&(Stamp, f64)| {
            self.now.since(*at) <= if *units > 0.0 { MINUTE } else { Span::hours(2) }
        };
        let burst: f64 = pool.flows.iter().filter(is_recent).map(|it| it.1).sum();
        let (peak, wanted, is_real) = (pool.peak, pool.wanted, risk.pool <= pool.real);
        let covered = real(change.before.own_units(old).wide()) - left + called;
        require!(self, is_real, "unreal pool: {risk:?}");
        require!(self, !paid || burst <= 0.27 * peak, "outflow: {burst} of {peak} in a minute");
        let is_needed = called == 0.0 || covered <= wanted + CENT;
        require!(self, is_needed, "call: {called} of asset {asset}, when {wanted} was wanted");
    }

    /// However marks jump, only a loss of collateral adds to what is owed beyond an account's claims.
    /// An account in breach may also close for a fee that it cannot pay, which leaves the fund as it was.
    fn only_lost_collateral_leaves_debt(
        &mut self,
        change: &Change,
        key: Key,
        old: &Account,
        new: &Account,
    ) {
        let (after, fallen) = (change.after, change.fall_of(old));
        let expired = change.claims(key).filter(|it| it.1 == ClaimChange::WrittenOff);
        let expired: f64 = expired.map(|(it, _, amount)| after.fetch(it.asset, amount)).sum();
        let trader = self.traders.entry(key).or_default();
        trader.excused += fallen + expired + change.taken_back(key) + change.unpaid_fees(key);
        if after.risk.pause.is_none() {
            let shortfall = after.shortfall(new);
            let excused = std::mem::replace(&mut trader.excused, shortfall);
            let is_excused = shortfall <= excused + CENT;
            require!(self, is_excused, "bad debt: {key} is short {shortfall}, and lost {excused}");
        }
    }

    /// A sound account is closed only for a lapse, and by no more than the lapsed credit supported.
    /// Credit that was never used supported nothing, and a claim that lapses twice counts once.
    /// Stricter terms cost no fee, and after an outage top-ups have time to arrive.
    fn closes_are_in_proportion(
        &mut self,
        change: &Change,
        key: Key,
        old: &Account,
        new: &Account,
    ) {
        let books = change.after;
        let trader = self.traders.entry(key).or_default();
        let cut =
            change.claims(key).map(|(it, _, amount)| Claim { amount: it.amount + amount, ..*it });
        let claims = Vec::from_iter(old.claims.iter().chain(&new.claims).copied().chain(cut));
        let is_lapsed = |it: &&Claim| it.stage == Stage::Lapsed;
        let has_lapsed = claims.iter().any(|it| is_lapsed(&it));
        let loses_used = trader.lapsed.values().sum::<f64>() > trader.freed
            || claims.iter().filter(is_lapsed).any(|it| trader.used.contains(&it.lien));
        if loses_used && !trader.used.is_empty() {
            trader.used.extend(claims.iter().map(|it| it.lien));
        }
        for claim in claims.iter().filter(is_lapsed).filter(|it| trader.used.contains(&it.lien)) {
            let most = trader.lapsed.entry(claim.lien).or_default();
            *most = most.max(books.credit(claim.asset, claim.amount));
        }
        let was_swept = trader.swept;
        trader.swept &= books.risk.pause.is_some();
        let is_forced =
            |it: &&Fill| !it.maker && !matches!(it.kind, FillKind::Order | FillKind::Delisting);
        let forced = Vec::from_iter(change.fills(key).filter(is_forced));
        if forced.is_empty() || was_swept {
            return;
        }
        let margin = |market, size: Size, rate: Rate| {
            real(size.wide().abs()) * books.mark(market) * real(rate.wide())
        };
        // How it stood at this block's prices, lapsed claims included, before anything was done.
        let (mut equity, mut maintenance) = (real(old.margin.balance.0), 0.0);
        for it in &old.positions {
            equity +=
                real(it.size.wide()) * (books.mark(it.market) - change.before.mark(it.market));
            maintenance +=
                margin(it.market, it.size, change.before.market(it.market).maintenance_margin);
        }
        equity += old.claims.iter().map(|it| books.credit(it.asset, it.amount)).sum::<f64>();
        let breached = old.margin.equity < old.margin.maintenance
            || equity < maintenance
            || change.has(|it| matches!(it, Event::Breach { account, .. } if *account == key));
        if !breached {
            let initial = |it: &&Fill| {
                margin(it.market, it.size, change.before.market(it.market).initial_margin)
            };
            trader.freed += forced.iter().map(initial).sum::<f64>();
            let (freed, lapsed) = (trader.freed, trader.lapsed.values().sum::<f64>());
            *self.counts.entry("lapse closes").or_default() += 1;
            require!(
                self,
                freed <= lapsed + CENT,
                "lapse: {key} lost {freed} of margin for {lapsed}"
            );
        }
        let is_free = self.now < self.free_until && !has_lapsed && breached;
        let is_charged =
            forced.iter().any(|it| it.fee > Usd::ZERO && it.kind == FillKind::Liquidation);
        require!(self, !(is_free && is_charged), "fee after stricter terms: {key}");

        let wait = Span(self.protocol.seizure_window.0 / 10);
        let is_undisturbed = change.taken_back(key) == 0.0
            && change.fills(key).count() == forced.len()
            && change.claims(key).all(|it| it.1 != ClaimChange::WrittenOff)
            && old.seizures.is_empty();
        if !self.graces.is_empty() && self.now.since(self.came_back) < wait && is_undisturbed {
            let is_deep = equity < maintenance * 2.0 / 3.0 + CENT;
            require!(self, is_deep, "close after an outage: {key} had {equity} for {maintenance}");
        }
    }

    /// Whoever locked while there was ample room can add as much again, however full the cap is.
    fn holders_can_double(&mut self, change: &Change, key: Key, account: &Account) {
        for risk in &change.after.risk.assets {
            let locks = change
                .claims(key)
                .filter(|it| it.1 == ClaimChange::Locked && it.0.asset == risk.asset);
            let added: Amount = locks.map(|it| it.2).sum();
            let was_cut = change.has(|it| {
                matches!(it, Event::LockReturned { account, claim, cause: ReturnCause::SupplyCap, .. }
                    if *account == key && claim.asset == risk.asset)
            });
            let reserve =
                self.traders.entry(key).or_default().reserves.entry(risk.asset).or_default();
            let (promised, held) = (*reserve, holding(account, risk.asset));
            let old = &change.before.risk.assets[risk.asset.index()];
            *reserve = match added > Amount::ZERO || was_cut {
                true if old.room.min(risk.room).0 > old.supply_cap.0 / 2 => held,
                true => Amount::ZERO,
                false if risk.supply_cap < old.supply_cap => Amount::ZERO,
                false => promised.min(held),
            };
            // A new claim must be worth a cent.
            let is_kept = added >= promised || change.after.worth(risk.asset, promised) < CENT;
            require!(self, !was_cut || is_kept, "rescue: {key} added {added} of {promised}");
        }
    }

    /// A release asked at home runs only by its deadline, and seizes no more than its limit.
    fn home_releases_keep_their_limits(&mut self, change: &Change, key: Key) {
        let liens = BTreeSet::from_iter(change.claims(key).map(|it| it.0.lien));
        let most: f64 = liens.iter().filter_map(|it| self.requests.get(it)).map(|it| it.1).sum();
        for (claim, ..) in change.claims(key).filter(|it| it.1 == ClaimChange::Released) {
            let (deadline, _) = self.requests[&claim.lien];
            let height = self.heights[&claim.lien.ledger];
            require!(self, height <= deadline, "late release: at {height}, for {deadline}");
        }
        let seized = change.sum(|event| match event {
            Event::Seizure { account, seizure, .. }
                if *account == key && seizure.reason == SeizureReason::Release =>
            {
                Some(real(seizure.value.0))
            }
            _ => None,
        });
        require!(self, seized <= most + CENT, "seizure for a release: {seized}, past {most}");
    }

    /// Once every fault has been mended for a while, the venue runs and has collected what it can.
    pub fn require_recovered(&mut self) {
        let books = &self.books;
        require!(self, books.risk.pause.is_none(), "endless pause: {:?}", books.risk.pause);
        let verdict = self.true_prices.require_all_returned(books);
        require!(self, verdict.is_ok(), "{}", verdict.unwrap_err());
        let is_open = |it: &Position| books.listings.markets[it.market.index()].fresh;
        for (key, account) in &books.accounts {
            let is_closed =
                books.shortfall(account) <= CENT || !account.positions.iter().any(is_open);
            require!(self, is_closed, "open bankrupt: {key} has {account:?}");
        }
    }
}
