//! What a stale or wrong collateral price may cost, judged at the prices that really hold.
//!
//! A feed's price is true whether or not it is being reported. An account may cost the fund what its
//! collateral lost while it was locked. It gains nothing by locking more after the fall, and neither
//! gains nor loses by a seizure at a price in doubt.

use std::collections::{BTreeMap, BTreeSet};

use wire::*;

use crate::backing::Scene;
use crate::books::{Books, holding, real};
use crate::bounds::{CENT, Change};

/// More blocks than it takes to seal a claim, and to hold its units.
const UNHELD_BLOCKS_MAX: u32 = 10;

#[derive(Default)]
pub struct TruePrices {
    /// Each asset's price at the last block, and now.
    before: BTreeMap<AssetId, f64>,
    now: BTreeMap<AssetId, f64>,
    traders: BTreeMap<Key, Trader>,
    /// The payouts that return held units, until their own ledgers have made them.
    returning: BTreeSet<PayoutId>,
    sales: BTreeMap<(Key, AssetId), Sale>,
    /// For how many blocks each owner has had a lapsed claim that a reported fall calls for.
    unheld_for: BTreeMap<(Key, AssetId), u32>,
    /// The liens in their last window, but for those that a grace has kept from being sealed since it began.
    ending: BTreeSet<LienId>,
}

/// What an owner has given of an asset while its price was in doubt, and has got for that.
#[derive(Default)]
struct Sale {
    seizures: BTreeSet<SeizureId>,
    units: f64,
    cash: f64,
    /// What a unit has fetched in each block since, while the price was not in doubt.
    prices: Vec<f64>,
}

/// One account, since the venue last had the true price of all its collateral.
#[derive(Default)]
struct Trader {
    /// What it may cost the fund.
    excused: f64,
    /// The seizures that were made at a price which was not known to be true, less what was returned.
    bought: BTreeMap<SeizureId, Seizure>,
    /// The assets in which a further or a late hold has shared out what its seizures paid.
    shared: BTreeSet<AssetId>,
    /// For each asset whose last report is too high and not yet old: the most debt that it has backed.
    backed: BTreeMap<AssetId, f64>,
}

type Verdict = Result<(), String>;

/// The price that the venue has reason to believe: none once the reports are old.
fn reported(books: &Books, asset: AssetId) -> f64 {
    match books.doubt(Priced::Asset { asset }) {
        None => books.price(asset),
        Some(Doubt::Suspect { reported }) => books.price(asset).min(real(reported.wide())),
        Some(_) => 0.0,
    }
}

fn after_fee(books: &Books, asset: AssetId) -> f64 {
    1.0 - real(books.asset(asset).conversion_fee.wide())
}

/// The units that paid for a record, and their cash, once a later hold has proved late in this block.
fn share_of(record: &HeldSeizure, change: &Change) -> (Amount, Usd) {
    let is_late = |id: u64| {
        change.events.iter().any(|it| {
            matches!(it, Event::SeizureSettled { seizure, executed: false, .. } if seizure.id.0 == id)
        })
    };
    let own = change
        .before
        .held
        .iter()
        .filter(|it| (it.account, it.asset) == (record.account, record.asset));
    let late = own.clone().find(|it| {
        it.id > record.id
            && it.amount.min(it.paid) > Amount::ZERO
            && is_late(it.id.0)
            && !is_late(it.id.0 - 1)
    });
    let Some(late) = late else { return (record.paid, record.raised) };
    let sum = |of: fn(&HeldSeizure) -> i128| {
        own.clone().filter(|it| it.id <= late.id).map(of).sum::<i128>()
    };
    let held = sum(|it| it.amount.wide()) - late.amount.wide();
    let share = |whole: i128| whole * record.amount.wide() / held;
    (Amount(share(sum(|it| it.paid.wide())) as u64), Usd(share(sum(|it| it.raised.0))))
}

impl Sale {
    fn follow(&mut self, event: &Event, of: (Key, AssetId), in_doubt: bool) {
        let (units, cash) = match *event {
            Event::Seizure { account, seizure, .. }
                if in_doubt && (account, seizure.asset) == of =>
            {
                self.seizures.insert(seizure.id);
                (seizure.amount.wide(), seizure.value)
            }
            Event::SeizureSettled { seizure, executed: false, .. }
                if self.seizures.contains(&seizure.id) =>
            {
                (-seizure.amount.wide(), -seizure.value)
            }
            Event::HeldSettled { account, asset, returned, .. } if (account, asset) == of => {
                (-returned.wide(), Usd::ZERO)
            }
            Event::Cash { account, reason: CashReason::Restated { asset }, change, .. }
                if (account, asset) == of =>
            {
                (0, change)
            }
            _ => return,
        };
        self.units += real(units);
        self.cash += real(cash.0);
    }
}

impl Trader {
    /// Its claims in an asset, with the units that the fund has bought at a price that may be wrong.
    fn units(&self, account: &Account, asset: AssetId) -> f64 {
        let bought = self.bought.values().filter(|it| it.asset == asset).map(|it| it.amount);
        real((holding(account, asset) + bought.sum()).wide())
    }

    /// What it would owe if the fund had not bought those.
    fn debt(&self, account: &Account) -> f64 {
        real((self.bought.values().map(|it| it.value).sum::<Usd>() - account.margin.balance).0)
    }
}

impl TruePrices {
    /// Takes the prices that hold for the next block.
    pub fn follow(&mut self, prices: impl Iterator<Item = (Priced, Price)>) {
        let assets = prices.filter_map(|(of, price)| match of {
            Priced::Asset { asset } => Some((asset, real(price.wide()))),
            Priced::Market { .. } => None,
        });
        self.before = std::mem::replace(&mut self.now, assets.collect());
    }

    pub fn note_home_event(&mut self, event: &Event) {
        if let Event::Paid { payout, .. } = event {
            self.returning.remove(payout);
        }
    }

    pub fn judge(&mut self, scene: &Scene, (key, old): (Key, &Account), window: u64) -> Verdict {
        let change = scene.change;
        let Change { before, after, .. } = *change;
        let (trader, account) = (self.traders.entry(key).or_default(), &after.accounts[&key]);
        for (&asset, &was) in &self.before {
            let fee = (after_fee(before, asset) - after_fee(after, asset)).max(0.0);
            let lost = (was - self.now[&asset]).max(0.0) + was * fee;
            trader.excused += trader.units(old, asset) * lost;
        }
        trader.excused += change.taken_back(key) + change.unpaid_fees(key);
        for (claim, why, amount) in change.claims(key) {
            let (asset, units) = (claim.asset, real(amount.wide()));
            let is_sure = after.doubt(Priced::Asset { asset }).is_none();
            let is_needed = |it: &Account| it.margin.balance < Usd::ZERO || !it.seizures.is_empty();
            trader.excused += match why {
                ClaimChange::Locked if is_sure && !scene.is_overdue(asset) => {
                    units * (after.price(asset) - self.now[&asset]).max(0.0)
                }
                ClaimChange::WrittenOff if is_needed(old) || is_needed(account) => {
                    units * self.now[&asset]
                }
                _ => 0.0,
            };
        }
        self.follow_seizures(change, key)?;
        self.sales_are_fair(change, key)?;
        self.holds_follow_reports(scene, key, window)?;
        self.costs_the_fund_no_more(after, key)
    }

    /// Notes what the fund buys. It keeps no held unit that the true price does not call for.
    fn follow_seizures(&mut self, change: &Change, key: Key) -> Verdict {
        let (books, trader) = (change.after, self.traders.entry(key).or_default());
        for event in change.events {
            match *event {
                Event::Seizure { account, seizure, .. } if account == key => {
                    let asset = seizure.asset;
                    if books.doubt(Priced::Asset { asset }).is_some()
                        || self.now[&asset] < books.price(asset)
                    {
                        trader.bought.insert(seizure.id, seizure);
                    }
                    let is_further = seizure.reason == SeizureReason::Held
                        && !trader.bought.contains_key(&SeizureId(seizure.id.0 - 1));
                    trader.shared.extend(is_further.then_some(asset));
                }
                Event::SeizureSettled { seizure, executed: false, .. } => {
                    if let Some(late) = trader.bought.remove(&seizure.id) {
                        trader.excused += real(late.amount.wide()) * self.now[&late.asset];
                        trader
                            .shared
                            .extend((late.reason == SeizureReason::Held).then_some(late.asset));
                    }
                }
                Event::HeldSettled { account, seizure, asset, kept, .. }
                    if account == key
                        && trader
                            .bought
                            .get(&seizure)
                            .is_some_and(|it| it.reason == SeizureReason::Held) =>
                {
                    let record = change.before.held.iter().find(|it| it.id == seizure);
                    // If the first was late, nothing is kept.
                    let first = trader.bought.get(&SeizureId(seizure.0 - 1));
                    let (paid, raised) = match trader.shared.contains(&asset) {
                        true => record.map(|it| share_of(it, change)).unwrap_or_default(),
                        false => first.map(|it| (it.amount, it.value)).unwrap_or_default(),
                    };
                    trader.bought.entry(seizure).and_modify(|it| it.amount = kept);
                    let taken = books.worth(asset, (paid + kept).max(Amount(1)) - Amount(1))
                        * after_fee(change.before, asset);
                    if kept > Amount::ZERO && taken > real(raised.0) + CENT {
                        return Err(format!("held units: {key} gave {taken} for {raised}"));
                    }
                }
                Event::Payout { account, payout }
                    if account == key && payout.value == Usd::ZERO =>
                {
                    self.returning.insert(payout.id);
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Once a price is accepted, what was seized during its doubt has been bought at that price.
    fn sales_are_fair(&mut self, change: &Change, key: Key) -> Verdict {
        let books = change.after;
        for &asset in self.now.keys() {
            let in_doubt = books.doubt(Priced::Asset { asset }).is_some();
            let mut sale = self.sales.remove(&(key, asset)).unwrap_or_default();
            change.events.iter().for_each(|it| sale.follow(it, (key, asset), in_doubt));
            if sale.seizures.is_empty() {
                continue;
            }
            let fees = [change.before, books].map(|it| after_fee(it, asset));
            sale.prices.extend(fees.iter().filter(|_| !in_doubt).map(|it| it * books.price(asset)));
            if in_doubt
                || books.held.iter().any(|it| (it.account, it.asset) == (key, asset))
                || books.accounts[&key].seizures.iter().any(|it| sale.seizures.contains(&it.id))
            {
                self.sales.insert((key, asset), sale);
                continue;
            }
            let Sale { units, cash, prices, .. } = sale;
            if prices.iter().all(|it| cash > units * it + CENT)
                || prices.iter().all(|it| cash < units * it - CENT)
            {
                return Err(format!("unsure sale: {key} got {cash} for {units} at {}", prices[0]));
            }
        }
        Ok(())
    }

    /// No lapsed claim waits to go home while a reported fall leaves confirmed seizures short of units.
    fn holds_follow_reports(&mut self, scene: &Scene, key: Key, window: u64) -> Verdict {
        let books = scene.change.after;
        let account = &books.accounts[&key];
        for claim in &account.claims {
            if books.heights_left(claim) > window {
                self.ending.remove(&claim.lien);
            } else if !scene.graces.contains(&claim.lien.ledger) {
                self.ending.insert(claim.lien);
            }
        }
        for &asset in self.now.keys() {
            let each = reported(books, asset) * after_fee(books, asset);
            let own = books.held.iter().filter(|it| (it.account, it.asset) == (key, asset));
            let lacking: f64 =
                own.map(|it| real(it.raised.0) - real((it.paid + it.amount).wide()) * each).sum();
            let is_due = each > 0.0
                && lacking > CENT
                && books.risk.pause.is_none()
                && account.positions.is_empty()
                && account.seizures.is_empty()
                && account
                    .claims
                    .iter()
                    .any(|it| it.asset == asset && self.ending.contains(&it.lien));
            let blocks = self.unheld_for.remove(&(key, asset)).unwrap_or_default() + 1;
            self.unheld_for.extend(is_due.then_some(((key, asset), blocks)));
            if blocks > UNHELD_BLOCKS_MAX {
                return Err(format!("unheld units: {key} lacks {lacking} at the reported price"));
            }
        }
        Ok(())
    }

    fn costs_the_fund_no_more(&mut self, books: &Books, key: Key) -> Verdict {
        let (trader, account) = (self.traders.entry(key).or_default(), &books.accounts[&key]);
        let (debt, mut worth, mut is_known) =
            (trader.debt(account), 0.0, books.held.iter().all(|it| it.account != key));
        for (&asset, &price) in &self.now {
            let (units, believed) = (trader.units(account, asset), reported(books, asset));
            worth += units * price * after_fee(books, asset);
            is_known &= units == 0.0 && trader.excused == 0.0
                || believed == price && books.doubt(Priced::Asset { asset }).is_none();
            if believed > price {
                let backed = trader.backed.entry(asset).or_default();
                *backed = backed.max(debt.min(units * (believed - price)));
            } else {
                trader.excused += trader.backed.remove(&asset).unwrap_or_default();
            }
        }
        if books.risk.pause.is_some() {
            return Ok(());
        }
        let (cost, most) = (debt - worth, trader.excused + trader.backed.values().sum::<f64>());
        if is_known {
            *trader = Trader { excused: books.shortfall(account), ..Trader::default() };
        }
        match cost <= most + CENT + worth * 1e-12 {
            true => Ok(()),
            false => Err(format!("stale price: {key} costs the fund {cost}, and lost only {most}")),
        }
    }

    /// Once every price is known and every link is back, each owner has had its held units.
    pub fn require_all_returned(&self, books: &Books) -> Verdict {
        let mut held = books.held.iter();
        match held.find(|it| books.doubt(Priced::Asset { asset: it.asset }).is_none()) {
            None if self.returning.is_empty() => Ok(()),
            held => Err(format!("held units: {held:?} and {:?} are not back", self.returning)),
        }
    }
}
