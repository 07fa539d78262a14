//! Rebuilds every account and book from events alone, and after each block checks that the venue's
//! views agree, that money is conserved, and that no breach went unannounced.

use std::collections::{BTreeMap, BTreeSet};

use ledger::Rules;
use wire::*;

use crate::desk::{Desk, ledger_of};

const FINE: i128 = MICRO * FinePrice::PER_MICRO;

#[derive(Clone, Default)]
pub struct Shadow {
    accounts: BTreeMap<Key, Rebuilt>,
    levels: BTreeMap<(MarketId, Side, Price), Size>,
    /// Pool funding + seizures confirmed or in flight − payouts.
    booked: Usd,
    /// What funding payments have left over, in `FINE` parts of a micro-dollar.
    dust: i128,
    /// The pool and the seizures in flight.
    held: BTreeMap<AssetId, i128>,
    /// The part of those that is held for its owners, each with the seizure that it follows unless that was late.
    for_owners: BTreeMap<SeizureId, (Seizure, Option<Seizure>)>,
    /// The venue's own records of those, after the last block.
    records: Vec<HeldSeizure>,
    /// The assets in doubt, each with the suspect price, if any, that was last reported.
    fallen: BTreeMap<AssetId, Price>,
    /// The backed share of those whose reserves are short.
    short: BTreeMap<AssetId, Rate>,
}

#[derive(Clone, Default)]
struct Rebuilt {
    cash: Usd,
    /// Size, cost, and the funding that has accrued to one long contract.
    positions: BTreeMap<MarketId, (Size, Usd, i128)>,
    claims: BTreeMap<LienId, (Amount, Height)>,
    seizures: BTreeMap<SeizureId, Seizure>,
    orders: BTreeMap<OrderId, NewOrder>,
    void: BTreeSet<OrderId>,
    protective: BTreeSet<OrderId>,
    /// The groups that this block cancelled, each with every order that the account had then.
    cancelled: BTreeSet<(Option<GroupId>, OrderId)>,
    /// The orders that have expired or were cancelled with their group or agent.
    ended: BTreeSet<OrderId>,
    /// The last agent that placed or amended each order.
    agents: BTreeMap<OrderId, Key>,
    announced: bool,
    lapsed: BTreeSet<LienId>,
    /// Each lien's last known expiry. A claim that was seized whole has no event for its lapse.
    expiries: BTreeMap<LienId, Height>,
    /// What it held of each asset before it locked more at a price in doubt.
    before_fall: BTreeMap<AssetId, i128>,
}

fn is_in_overtime(desk: &Desk, ledger: LedgerId, expiry: Height) -> bool {
    let Ok(View::Overtime(overtime)) = desk.query(Query::Overtime { ledger }) else { panic!() };
    let upper = desk.peers[ledger.index() - 1].bound.upper.unwrap_or_default().estimate();
    (expiry..overtime.end(expiry)).contains(&upper)
}

impl Shadow {
    /// A revocation has no event, so this goes by the commands.
    fn follow_agents(&mut self, commands: &[Command], outcomes: &[Outcome]) {
        for (Command { signer, action, .. }, outcome) in commands.iter().zip(outcomes) {
            let account = action.account(signer);
            let Some(Rebuilt { agents, ended, protective, .. }) = self.accounts.get_mut(account)
            else {
                continue;
            };
            match (action.inner(), outcome) {
                (_, Ok(Done::Traded { results })) if !signer.owns(account) => {
                    agents.extend(results.iter().filter_map(|it| match it {
                        InstructionResult::Placed { order, .. } => Some((*order, *signer)),
                        _ => None,
                    }))
                }
                (Action::ApproveAgent { agent, life: None }, Ok(_)) => {
                    let own = agents.extract_if(.., |_, it| it == agent).map(|(id, _)| id);
                    ended.extend(own.filter(|id| !protective.contains(id)));
                }
                _ => {}
            }
        }
    }

    pub fn follow(&mut self, desk: &Desk, outcomes: &[Outcome]) {
        let listings = desk.listings();
        self.of(Key::FUND);
        for (source, message) in &desk.input.inbox {
            if let Message::Reserve { asset, backed } = *message
                && *source == ledger_of(asset)
            {
                self.short.remove(&asset);
                self.short.extend((backed < Rate::ONE).then_some((asset, backed)));
            }
        }
        for event in &desk.events {
            self.follow_falls(event);
            self.apply(event);
            self.follow_shortages(event, &listings);
        }
        self.follow_further_holds(desk);
        self.follow_agents(&desk.input.commands, outcomes);
        let mut bad_debt = Usd::ZERO;
        let mut fund_balance = Usd::ZERO;
        for (key, rebuilt) in &mut self.accounts {
            let account = with_withheld_credit(desk.account_of(*key), desk, &listings);
            rebuilt.check(&account, &listings, &self.fallen, &self.short);
            rebuilt.note_ended(&account.order_options, desk.now);
            if *key == Key::FUND {
                fund_balance = account.margin.balance;
                continue;
            }
            // Views leave out the cash from liens in overtime, which still holds off a breach.
            let in_overtime = account.seizures.iter().filter(|it| {
                rebuilt
                    .expiries
                    .get(&it.lien)
                    .is_some_and(|expiry| is_in_overtime(desk, it.lien.ledger, *expiry))
            });
            let equity = account.margin.equity + in_overtime.map(|it| it.value).sum();
            let in_breach = equity < account.margin.maintenance;
            assert!(
                !in_breach || rebuilt.announced || desk.venue.has_work(),
                "a breach was missed"
            );
            // The cash from a sealed claim ends no breach until it is confirmed.
            let unsure = account.seizures.iter().filter(|it| rebuilt.lapsed.contains(&it.lien));
            let sure_equity = account.margin.equity - unsure.map(|it| it.value).sum();
            rebuilt.announced &= sure_equity < account.margin.maintenance;
            let fetch = worth(&account, &listings, |it| it.conversion_fee, Stage::Lapsed);
            bad_debt += (-account.margin.balance - fetch).max(Usd::ZERO);
        }
        self.check_conservation(desk, &listings);
        let for_owners = |asset: AssetId| -> i128 {
            let held = self.for_owners.values().filter(|it| it.0.asset == asset);
            held.map(|(held, first)| {
                let Some(first) = first else { return held.amount.wide() };
                let fee = listings.assets[asset.index()].asset.conversion_fee;
                let each = price_of(&listings, asset) * (MICRO - fee.wide());
                let needed = (first.value.0 * MICRO * MICRO + each - 1) / each;
                ((first.amount + held.amount).wide() - needed).clamp(0, held.amount.wide())
            })
            .sum()
        };
        let held = (self.held.iter())
            .map(
                |(&asset, all)| Usd((all - for_owners(asset)) * price_of(&listings, asset) / MICRO),
            )
            .sum::<Usd>();
        // A sweep that awaits a price has no work, and values the fund at its anchors.
        if !desk.venue.has_work() && desk.risk().pause != Some(Pause::Sweep) {
            assert_eq!(desk.risk().fund_value, fund_balance + held - self.booked - bad_debt);
        }
        listings.markets.iter().for_each(|listed| self.check_book(desk, listed.market.id));
    }

    /// A hold that follows no seizure shares out what earlier ones paid, and so does a late one.
    /// The audit checks those shares.
    fn follow_further_holds(&mut self, desk: &Desk) {
        let Ok(View::HeldSeizures(records)) = desk.query(Query::HeldSeizures { after: None })
        else {
            return;
        };
        let before = std::mem::replace(&mut self.records, records);
        let (mut shared, mut changed) = (BTreeSet::new(), BTreeSet::new());
        for event in &desk.events {
            match *event {
                Event::Seizure { account, seizure, .. }
                | Event::SeizureSettled { account, seizure, executed: false } => {
                    if seizure.reason != SeizureReason::Held {
                        changed.insert((account, seizure.asset));
                    } else if self.for_owners.get(&seizure.id).is_none_or(|it| it.1.is_none()) {
                        shared.insert((account, seizure.asset));
                    }
                }
                Event::HeldSettled { account, asset, .. } => _ = changed.insert((account, asset)),
                _ => {}
            }
        }
        for sale in shared {
            let is_own = |it: &&HeldSeizure| (it.account, it.asset) == sale;
            let sums = |records: &[HeldSeizure]| -> (Amount, Usd) {
                let own = records.iter().filter(is_own);
                (own.clone().map(|it| it.paid).sum(), own.map(|it| it.raised).sum())
            };
            if !changed.contains(&sale) {
                assert_eq!(sums(&self.records), sums(&before), "sharing changed what was paid");
            }
            for &HeldSeizure { id, paid: amount, raised: value, .. } in
                self.records.iter().filter(is_own)
            {
                let entry = self.for_owners.entry(id);
                entry.and_modify(|it| it.1 = Some(Seizure { amount, value, ..it.0 }));
            }
        }
    }

    fn of(&mut self, key: Key) -> &mut Rebuilt {
        self.accounts.entry(key).or_default()
    }

    /// No fill adds risk on credit that lacks backing, and no withdrawal leaves a position on it.
    fn follow_shortages(&mut self, event: &Event, listings: &Listings) {
        match *event {
            Event::Fill { account, fill } if fill.position.0.signum() == fill.size.0.signum() => {
                assert_eq!(self.unbacked(account, listings), [], "a fill added risk")
            }
            Event::Claim { account, change: ClaimChange::Released, .. }
            | Event::Cash {
                account,
                reason: CashReason::Payout { .. } | CashReason::Transfer { .. },
                change: Usd(..0),
                ..
            } if !self.of(account).positions.is_empty() => {
                let unbacked = self.unbacked(account, listings);
                self.of(account).before_fall.extend(unbacked.into_iter().map(|it| (it, 0)));
            }
            _ => {}
        }
    }

    /// The assets whose earlier locks give over a dollar more credit than their backed share would fetch.
    fn unbacked(&self, account: Key, listings: &Listings) -> Vec<AssetId> {
        let Rebuilt { claims, before_fall, .. } = &self.accounts[&account];
        let is_unbacked = |&(&id, &backed): &(&AssetId, &Rate)| {
            let (asset, price) = (&listings.assets[id.index()].asset, price_of(listings, id));
            let held = claims.iter().filter(|it| it.0.ledger == asset.ledger);
            let held: i128 = held.map(|it| it.1.0.wide()).sum();
            let units = before_fall.get(&id).map_or(held, |it| held.min(*it));
            let fetch = discounted(units * backed_part(price, backed), asset.conversion_fee);
            discounted(units * price, asset.haircut) - fetch > Usd::whole(1)
        };
        self.short.iter().filter(is_unbacked).map(|it| *it.0).collect()
    }

    fn follow_falls(&mut self, event: &Event) {
        match *event {
            Event::Doubt { of: Priced::Asset { asset }, doubt } => match doubt {
                Some(Doubt::Suspect { reported }) => _ = self.fallen.insert(asset, reported),
                Some(Doubt::ReserveShort { .. }) => _ = self.fallen.insert(asset, Price::MAX),
                Some(_) => _ = self.fallen.entry(asset).or_insert(Price::MAX),
                None => {
                    self.fallen.remove(&asset);
                    self.accounts.values_mut().for_each(|it| _ = it.before_fall.remove(&asset));
                }
            },
            Event::PriceHeldBack { of: Priced::Asset { asset }, reported } => {
                assert!(self.fallen.insert(asset, reported.unwrap_or(Price::MAX)).is_some());
            }
            Event::Claim { account, claim, change: ClaimChange::Locked, amount }
                if amount > Amount::ZERO && self.fallen.contains_key(&claim.asset) =>
            {
                let (ledger, is_short) = (claim.lien.ledger, self.short.contains_key(&claim.asset));
                let Rebuilt { claims, before_fall, .. } = self.of(account);
                let held = claims.iter().filter(|it| it.0.ledger == ledger).map(|it| it.1.0.wide());
                let held = held.sum();
                let before = before_fall.entry(claim.asset).or_insert(held);
                if is_short {
                    *before = held.min(*before);
                }
            }
            Event::Seizure { account, seizure, .. } if seizure.reason != SeizureReason::Held => {
                let held = self.of(account).before_fall.entry(seizure.asset);
                held.and_modify(|held| *held = (*held - seizure.amount.wide()).max(0));
            }
            _ => {}
        }
    }

    fn apply(&mut self, event: &Event) {
        match *event {
            Event::Claim { account, claim, change, amount } => {
                let Rebuilt { claims, lapsed, expiries, .. } = self.of(account);
                lapsed.extend((claim.stage == Stage::Lapsed).then_some(claim.lien));
                expiries.insert(claim.lien, claim.expiry);
                let before = claims.remove(&claim.lien).map_or(Amount::ZERO, |it| it.0);
                let after =
                    if change == ClaimChange::Locked { before + amount } else { before - amount };
                assert_eq!(claim.amount, after);
                claims
                    .extend((after > Amount::ZERO).then_some((claim.lien, (after, claim.expiry))));
            }
            Event::Order { account, order, .. } => {
                let Rebuilt { orders, protective, .. } = self.of(account);
                protective.extend(
                    (order.order.reduce_only && order.order.trigger.is_some()).then_some(order.id),
                );
                orders.remove(&order.id);
                orders.extend((order.order.size > Size::ZERO).then_some((order.id, order.order)));
            }
            Event::OrdersVoided { account, market, change } => {
                let Rebuilt { orders, void, protective, .. } = self.of(account);
                let voided = orders.iter().filter(|it| market.is_none_or(|id| id == it.1.market));
                let spares =
                    matches!(change, OrderChange::DeadMansSwitch | OrderChange::Liquidation);
                let stays = |id: &OrderId| spares && protective.contains(id);
                void.extend(voided.map(|(id, _)| *id).filter(|id| !stays(id)));
            }
            Event::GroupCancelled { account, group, .. } => {
                let Rebuilt { orders, cancelled, .. } = self.of(account);
                cancelled.extend(orders.keys().map(|id| (Some(group), *id)));
            }
            Event::Level { market, side, price, size } => {
                self.levels.remove(&(market, side, price));
                self.levels.extend((size > Size::ZERO).then_some(((market, side, price), size)));
            }
            Event::Fill { account, fill } => {
                self.of(Key::FUND).cash += fill.fee;
                self.of(account).fill(&fill);
            }
            Event::Funding { market, per_contract, .. } => {
                let held =
                    self.accounts.values_mut().filter_map(|it| it.positions.get_mut(&market));
                held.for_each(|it| it.2 -= per_contract.unwrap().0);
            }
            Event::Cash { account, reason, change, cash } => {
                self.cash(account, reason, change, cash)
            }
            Event::Breach { account, .. } => self.of(account).announced = true,
            Event::Seizure { account, seizure, .. } => {
                self.of(account).seizures.insert(seizure.id, seizure);
                if seizure.reason == SeizureReason::Held {
                    let first =
                        self.of(account).seizures.get(&SeizureId(seizure.id.0 - 1)).copied();
                    self.for_owners.insert(seizure.id, (seizure, first));
                }
                self.book(seizure.asset, seizure.amount.wide(), seizure.value);
            }
            Event::SeizureSettled { account, seizure, executed } => {
                assert_eq!(self.of(account).seizures.remove(&seizure.id), Some(seizure));
                if !executed {
                    self.for_owners.remove(&seizure.id);
                    self.for_owners.entry(SeizureId(seizure.id.0 + 1)).and_modify(|it| it.1 = None);
                    self.book(seizure.asset, -seizure.amount.wide(), -seizure.value);
                }
            }
            Event::HeldSettled { seizure, kept, returned, .. } => {
                let held = self.for_owners.remove(&seizure).map_or(Amount::ZERO, |it| it.0.amount);
                assert_eq!(held, kept + returned);
            }
            Event::Payout { payout, .. } => {
                self.book(payout.asset, -payout.amount.wide(), -payout.value)
            }
            _ => {}
        }
    }

    fn book(&mut self, asset: AssetId, amount: i128, value: Usd) {
        *self.held.entry(asset).or_default() += amount;
        self.booked += value;
    }

    fn cash(&mut self, account: Key, reason: CashReason, change: Usd, cash: Usd) {
        match reason {
            CashReason::PoolFunded { asset, amount } => self.book(asset, amount.wide(), change),
            CashReason::Funding { market } => {
                let (size, _, each) = self.of(account).positions.get_mut(&market).unwrap();
                let (whole, dust) = funding(*size, std::mem::take(each));
                assert_eq!(change, whole);
                self.dust += dust;
            }
            CashReason::Restated { asset } => self.book(asset, 0, change),
            CashReason::Rounding => self.dust -= change.0 * FINE,
            _ => {}
        }
        self.of(account).cash += change;
        assert_eq!(self.of(account).cash, cash);
    }

    fn check_conservation(&self, desk: &Desk, listings: &Listings) {
        let positions = || self.accounts.values().flat_map(|it| &it.positions);
        let cash: Usd = self.accounts.values().map(|it| it.cash).sum();
        let open: Usd = positions().map(|(_, it)| funding(it.0, it.2).0 - it.1).sum();
        let dust = self.dust + positions().map(|(_, it)| funding(it.0, it.2).1).sum::<i128>();
        assert!(self.dust >= 0 && dust % FINE == 0);
        assert_eq!(
            cash + open + Usd(dust / FINE),
            self.booked,
            "balances must sum to what was booked"
        );
        for listed in &listings.markets {
            let sizes = || positions().filter(|it| *it.0 == listed.market.id).map(|it| it.1.0);
            assert_eq!(sizes().sum::<Size>(), Size::ZERO);
            assert_eq!(
                sizes().filter(|size| *size > Size::ZERO).sum::<Size>(),
                listed.open_interest
            );
        }
        let risk = desk.risk();
        assert_eq!(risk.positions, positions().count() as u64);
        for it in risk.assets {
            let held = self.held.get(&it.asset).copied().unwrap_or(0);
            assert_eq!((it.pool + it.seizures_in_flight).wide(), held);
        }
    }

    fn check_book(&self, desk: &Desk, market: MarketId) {
        // A void order may leave its level before it is removed.
        let (mut open, mut all) = (BTreeMap::<_, Size>::new(), BTreeMap::<_, Size>::new());
        for account in self.accounts.values() {
            let resting = |(_, it): &(_, &NewOrder)| it.market == market && it.trigger.is_none();
            for (id, order) in account.orders.iter().filter(resting) {
                let (OrderKind::Limit { price } | OrderKind::PostOnly { price }) = order.kind
                else {
                    panic!()
                };
                let level = (market, order.side, price);
                *all.entry(level).or_default() += order.size;
                *open.entry(level).or_default() +=
                    if account.void.contains(id) || account.ended.contains(id) {
                        Size::ZERO
                    } else {
                        order.size
                    };
            }
        }
        let book = desk.book(market);
        let sides = [(Side::Buy, &book.bids), (Side::Sell, &book.asks)].into_iter();
        let viewed = sides
            .flat_map(|(side, all)| all.iter().map(move |it| ((market, side, it.price), it.size)));
        let viewed = BTreeMap::from_iter(viewed);
        assert!(viewed.keys().all(|level| all.contains_key(level)));
        for (level, most) in &all {
            let shown = viewed.get(level).copied().unwrap_or_default();
            assert!((open[level]..=*most).contains(&shown), "{level:?} shows {shown}");
        }
        assert!(self.levels.iter().filter(|(key, _)| key.0 == market).eq(&viewed));
        assert!(
            book.bids.first().zip(book.asks.first()).is_none_or(|(bid, ask)| bid.price < ask.price)
        );
    }
}

impl Rebuilt {
    fn note_ended(&mut self, all: &[OpenOptions], now: Stamp) {
        let cancelled = std::mem::take(&mut self.cancelled);
        let ended = all.iter().filter(|it| {
            cancelled.contains(&(it.options.group, it.order))
                || it.options.expires_at.is_some_and(|at| at <= now)
        });
        self.ended.extend(ended.map(|it| it.order));
    }

    fn fill(&mut self, fill: &Fill) {
        assert!(fill.order.is_none_or(|id| !self.void.contains(&id)), "a void order filled");
        assert!(fill.order.is_none_or(|id| !self.ended.contains(&id)), "an ended order filled");
        self.cash += fill.realised - fill.fee;
        let (size, cost, funding) = self.positions.remove(&fill.market).unwrap_or_default();
        let (size, cost) = (size + fill.size, cost + fill.notional + fill.realised);
        assert_eq!((size, self.cash, funding), (fill.position, fill.cash, 0));
        assert!(size != Size::ZERO || cost == Usd::ZERO);
        let held = (size - fill.size).0.signum();
        if held != size.0.signum() {
            let is_exit = |it: &NewOrder| {
                it.market == fill.market && it.reduce_only && it.side.signed(Size(1)).0 == -held
            };
            self.void.extend(self.orders.iter().filter(|it| is_exit(it.1)).map(|it| *it.0));
        }
        self.positions.extend((size != Size::ZERO).then_some((fill.market, (size, cost, funding))));
    }

    fn check(
        &self,
        account: &Account,
        listings: &Listings,
        fallen: &BTreeMap<AssetId, Price>,
        short: &BTreeMap<AssetId, Rate>,
    ) {
        let positions =
            account.positions.iter().map(|it| (it.market, (it.size, it.cost, it.funding)));
        let claims = account.claims.iter().map(|it| (it.lien, (it.amount, it.expiry)));
        let rebuilt =
            self.positions.iter().map(|(id, it)| (*id, (it.0, it.1, funding(it.0, it.2).0)));
        assert_eq!(Vec::from_iter(positions), Vec::from_iter(rebuilt));
        assert_eq!(BTreeMap::from_iter(claims), self.claims);
        assert_eq!(
            BTreeMap::from_iter(account.seizures.iter().map(|it| (it.id, *it))),
            self.seizures
        );
        assert_eq!(
            BTreeMap::from_iter(account.orders.iter().map(|it| (it.id, it.order))),
            self.orders
                .iter()
                .filter(|it| !self.void.contains(it.0))
                .map(|(id, it)| (*id, *it))
                .collect()
        );

        let (mut balance, mut maintenance) = (self.cash, Usd::ZERO);
        let ceil = |product: i128| -(-product).div_euclid(MICRO);
        for (market, (size, cost, each)) in &self.positions {
            let listed = &listings.markets[market.index()];
            let value = size.wide() * listed.mark.unwrap().wide();
            balance += Usd(value.div_euclid(MICRO)) - *cost + funding(*size, *each).0;
            maintenance += Usd(ceil(ceil(value.abs()) * listed.market.maintenance_margin.wide()));
        }
        let mut credit = worth(account, listings, |it| it.haircut, Stage::Expiring);
        for (&asset, held) in self.before_fall.iter().filter(|it| fallen.contains_key(it.0)) {
            let added = (claimed(account, asset, Stage::Expiring) - held).max(0);
            let haircut = listings.assets[asset.index()].asset.haircut;
            let price = price_of(listings, asset);
            let lower = fallen[&asset].wide().min(price);
            let lower = short.get(&asset).map_or(lower, |backed| backed_part(lower, *backed));
            credit -= discounted(added * price, haircut) - discounted(added * lower, haircut);
        }
        let margin = account.margin;
        assert_eq!(
            (margin.cash, margin.balance, margin.maintenance, margin.credit),
            (self.cash, balance, maintenance, credit)
        );
    }
}

/// What `size` is paid at `each` a contract: whole micro-dollars, and `FINE` parts of one.
fn funding(size: Size, each: i128) -> (Usd, i128) {
    let low = size.wide() * each.rem_euclid(FINE);
    (Usd(size.wide() * each.div_euclid(FINE) + low.div_euclid(FINE)), low.rem_euclid(FINE))
}

/// The account as liquidation sees it, while reads leave out the links that a power cut left silent.
fn with_withheld_credit(mut account: Account, desk: &Desk, listings: &Listings) -> Account {
    let is_withheld =
        |it: &&Claim| desk.unmeasured && !desk.fresh[it.asset.index()] && it.credit == Usd::ZERO;
    let claims = account.claims.iter().filter(is_withheld).copied().collect();
    let withheld = worth(
        &Account { claims, ..Account::default() },
        listings,
        |it| it.haircut,
        Stage::Expiring,
    );
    account.margin.credit += withheld;
    account.margin.equity += withheld;
    account
}

fn backed_part(price: i128, backed: Rate) -> i128 {
    (price * backed.wide() / MICRO).max(price.min(1))
}

fn price_of(listings: &Listings, asset: AssetId) -> i128 {
    listings.assets[asset.index()].price.map_or(0, Price::wide)
}

/// What the claims from `Backing` to `last` are worth, after each asset's `discount`.
fn worth(account: &Account, listings: &Listings, discount: fn(&Asset) -> Rate, last: Stage) -> Usd {
    let of_asset = |ListedAsset { asset, .. }: &ListedAsset| {
        discounted(claimed(account, asset.id, last) * price_of(listings, asset.id), discount(asset))
    };
    listings.assets.iter().map(of_asset).sum()
}

fn claimed(account: &Account, asset: AssetId, last: Stage) -> i128 {
    let counted = |it: &&Claim| it.asset == asset && (Stage::Backing..=last).contains(&it.stage);
    account.claims.iter().filter(counted).map(|it| it.amount.wide()).sum()
}

/// An amount times a price, less `discount`.
fn discounted(value: i128, discount: Rate) -> Usd {
    let kept = MICRO - discount.wide();
    Usd((value / MICRO * kept + value % MICRO * kept / MICRO) / MICRO)
}
