//! What margin is for, judged after each of the venue's blocks: no position outlives its collateral,
//! no collateral leaves past a debt, and nobody is closed or seized for nothing.
//!
//! Whether a lien exists is taken from its own ledger, and not from the venue's bound.

use std::collections::{BTreeMap, BTreeSet};

use wire::*;

use crate::Counts;
use crate::books::{Books, holding, real};
use crate::bounds::{CENT, Change};

/// The venue must have acted by the time that it has had this many blocks in which it could.
const CHANCES_MAX: u32 = 2;

pub struct Backing {
    protocol: Protocol,
    /// For each account, the chances that the venue has let pass to do something.
    missed: BTreeMap<(Key, &'static str), u32>,
    /// The liens that their owners took risk or withdrew with, while their prices were not in doubt.
    relied_on: BTreeSet<LienId>,
    /// What each owner who has locked an asset during a doubt held before, and has yet to pay with.
    before_fall: BTreeMap<(Key, AssetId), Amount>,
    /// The accounts that the present sweep has found bankrupt. It may close one in a later block.
    swept: BTreeSet<Key>,
    /// The seizures from claims that had lapsed.
    from_lapsed: BTreeSet<SeizureId>,
    ends: BTreeMap<LienId, Height>,
}

/// What the judge knows beyond the books.
pub struct Scene<'a> {
    pub change: &'a Change<'a>,
    /// The real height of each collateral ledger.
    pub heights: &'a BTreeMap<LedgerId, Height>,
    /// The latest report of each price.
    pub reports: &'a BTreeMap<Priced, (Stamp, Price)>,
    pub graces: &'a BTreeSet<LedgerId>,
    pub now: Stamp,
    pub block: u64,
    pub since_outage: Span,
    /// Whether the block is a pace after the last, and may do the usual amount of work.
    pub has_room: bool,
    pub version: Version,
}

impl Scene<'_> {
    /// Whether nothing kept the venue from attending to an account in this block.
    pub fn is_chance(&self, protocol: Protocol) -> bool {
        let books = self.change.after;
        self.has_room
            && books.risk.pause.is_none()
            && self.since_outage.0 >= protocol.seizure_window.0 / 10
            && !books.is_any_awaited()
    }

    /// Whether an asset's last report is so old that a lock waits for the next, as until version 6.
    pub fn is_overdue(&self, asset: AssetId) -> bool {
        let age_max = self.change.before.listings.terms.price_age_max;
        let report = self.reports.get(&Priced::Asset { asset });
        !self.version.has(wire::Change::LocksCountAtOnce)
            && report.is_none_or(|(at, _)| self.now.since(*at).0 > age_max.0 / 4)
    }
}

type Verdict = Result<(), String>;

fn require(holds: bool, fault: impl FnOnce() -> String) -> Verdict {
    if holds { Ok(()) } else { Err(fault()) }
}

/// An account's positions, at the last marks.
struct Exposure {
    balance: f64,
    unrealised: f64,
    maintenance: f64,
    initial: f64,
    /// The value of the positions whose marks are in doubt.
    in_doubt: f64,
    has_open_market: bool,
}

impl Exposure {
    fn of(books: &Books, account: &Account) -> Self {
        let (mut initial, mut in_doubt, mut has_open_market) = (0.0, 0.0, false);
        for it in account.positions.iter().filter(|it| !books.is_delisted(it.market)) {
            let notional = real(it.size.wide().abs()) * books.mark(it.market);
            initial += notional * real(books.market(it.market).initial_margin.wide());
            match books.doubt(Priced::Market { market: it.market }) {
                Some(_) => in_doubt += notional,
                None => has_open_market = true,
            }
        }
        Self {
            balance: real(account.margin.balance.0),
            unrealised: account.positions.iter().map(|it| real(it.unrealised.0)).sum(),
            maintenance: real(account.margin.maintenance.0),
            initial,
            in_doubt,
            has_open_market,
        }
    }
}

fn credit(books: &Books, account: &Account, counts: impl Fn(&Claim) -> bool) -> f64 {
    let claims = account.claims.iter().filter(|it| counts(it));
    claims.map(|it| books.credit(it.asset, it.amount)).sum()
}

fn is_live(claim: &Claim) -> bool {
    matches!(claim.stage, Stage::Backing | Stage::Expiring)
}

/// The venue may not know how long it was off until it has prices, and until then credit buys nothing.
fn credit_ends_before_its_lien(scene: &Scene, key: Key, account: &Account) -> Verdict {
    let is_priced = |it: &&Claim| {
        scene.change.after.doubt(Priced::Asset { asset: it.asset }) != Some(Doubt::Old)
    };
    let is_gone = |it: &&Claim| is_live(it) && scene.heights[&it.lien.ledger] >= it.expiry;
    let found = account.claims.iter().filter(is_priced).find(is_gone);
    require(found.is_none(), || format!("credit after expiry: {key} has {found:?}"))
}

/// The cash from seizures that a link which is down has yet to confirm.
fn unconfirmed(books: &Books, account: &Account, but_for: Option<LedgerId>) -> f64 {
    let seizures = account.seizures.iter().filter(|it| books.is_down(it.lien.ledger));
    seizures.filter(|it| Some(it.lien.ledger) != but_for).map(|it| real(it.value.0)).sum()
}

/// The cash from seizures that wait for a price.
fn provisional(books: &Books, key: Key) -> f64 {
    books.held.iter().filter(|it| it.account == key).map(|it| real(it.raised.0)).sum()
}

impl Backing {
    pub fn new(protocol: Protocol) -> Self {
        Self {
            protocol,
            missed: BTreeMap::new(),
            relied_on: BTreeSet::new(),
            before_fall: BTreeMap::new(),
            swept: BTreeSet::new(),
            from_lapsed: BTreeSet::new(),
            ends: BTreeMap::new(),
        }
    }

    pub fn judge(&mut self, scene: &Scene, key: Key, counts: &mut Counts) -> Verdict {
        let account = &scene.change.after.accounts[&key];
        let exposure = Exposure::of(scene.change.after, account);
        self.follow_lapses(scene.change, key);
        self.follow_falls(scene, key)?;
        credit_ends_before_its_lien(scene, key, account)?;
        self.positions_have_collateral(scene, key, account, &exposure)?;
        self.liens_pay_before_they_expire(scene, key, account, &exposure)?;
        // Its own trades come after the venue's work, so the books would not show what that saw.
        if scene.change.fills(key).all(|it| it.kind != FillKind::Order)
            && !scene.change.has_operation()
        {
            collateral_leaves_only_if_spare(
                scene,
                key,
                account,
                &exposure,
                self.protocol.window(),
            )?;
            self.seizures_are_needed(scene, key, account, &exposure, counts)?;
        }
        nothing_is_lost_to_an_election(scene, key, self.follow_sweep(scene.change, key))
    }

    /// Returns whether a sweep may close this account in this block.
    fn follow_sweep(&mut self, change: &Change, key: Key) -> bool {
        let is_swept = self.swept.remove(&key)
            || change.has(|it| matches!(it, Event::Bankruptcy { account, .. } if *account == key));
        if is_swept && change.after.risk.pause == Some(Pause::Sweep) {
            self.swept.insert(key);
        }
        is_swept
    }

    fn follow_lapses(&mut self, change: &Change, key: Key) {
        self.ends.extend(change.claims(key).map(|it| (it.0.lien, change.after.end(it.0))));
        let has_lapsed =
            |lien| change.claims(key).any(|it| (it.0.lien, it.0.stage) == (lien, Stage::Lapsed));
        let seizures = change.seizures(key).map(|it| it.0);
        self.from_lapsed.extend(seizures.filter(|it| has_lapsed(it.lien)).map(|it| it.id));
    }

    /// The most heights that a claim has left when its last seizure is due.
    fn last_seizure_lead(&self, scene: &Scene, claim: &Claim) -> u64 {
        self.protocol.window() / if scene.graces.contains(&claim.lien.ledger) { 2 } else { 1 }
    }

    /// Units that were locked while a report was overdue pay nothing while sound claims are left.
    fn follow_falls(&mut self, scene: &Scene, key: Key) -> Verdict {
        let change = scene.change;
        let in_doubt = |asset| {
            change.after.doubt(Priced::Asset { asset }).is_some() || scene.is_overdue(asset)
        };
        self.before_fall.retain(|(_, asset), _| in_doubt(*asset));
        for (claim, why, amount) in change.claims(key).filter(|it| in_doubt(it.0.asset)) {
            let entry = self.before_fall.entry((key, claim.asset));
            if why == ClaimChange::Locked && amount > Amount::ZERO {
                let before = change.before.accounts.get(&key);
                entry.or_insert(before.map_or(Amount::ZERO, |it| holding(it, claim.asset)));
            }
        }
        for (seizure, _) in change.seizures(key).filter(|it| it.0.reason != SeizureReason::Held) {
            let Some(held) = self.before_fall.get_mut(&(key, seizure.asset)) else { continue };
            let is_unreported = seizure.amount > *held
                && change.after.doubt(Priced::Asset { asset: seizure.asset }).is_none();
            *held -= seizure.amount.min(*held);
            let account = &change.after.accounts[&key];
            let sound = account.claims.iter().filter(|it| is_live(it) && !in_doubt(it.asset));
            let sound: f64 = sound.map(|it| change.after.fetch(it.asset, it.amount)).sum();
            let spare = sound.min(sound + real(account.margin.balance.0));
            require(!is_unreported || spare <= CENT, || {
                format!("unreported units: {seizure:?} leaves {key} sound claims of {spare}")
            })?;
        }
        Ok(())
    }

    fn held_before_fall(&self, books: &Books, key: Key, asset: AssetId) -> Option<Amount> {
        books.doubt(Priced::Asset { asset }).and(self.before_fall.get(&(key, asset)).copied())
    }

    /// What an account owes beyond all that it did not lock after a fall, and beyond the last
    /// reported worth of what it did lock in other assets than `payer`.
    fn shortfall(&self, scene: &Scene, key: Key, account: &Account, payer: AssetId) -> f64 {
        let books = scene.change.after;
        let lost = |asset| {
            let units = holding(account, asset);
            let added = units - units.min(self.held_before_fall(books, key, asset)?);
            let reported = real(scene.reports.get(&Priced::Asset { asset })?.1.wide());
            let share = reported / books.price(asset);
            let kept = if asset == payer || share == 1.0 { 0.0 } else { share.min(1.0) };
            Some(books.fetch(asset, added) * (1.0 - kept))
        };
        let lost = books.listings.assets.iter().filter_map(|it| lost(it.asset.id));
        lost.sum::<f64>() - books.solvency(account)
    }

    /// Fails once the venue has let too many chances pass while `is_due`.
    fn wait(&mut self, scene: &Scene, key: Key, what: &'static str, is_due: bool) -> bool {
        let is_chance = scene.is_chance(self.protocol);
        let missed = self.missed.entry((key, what)).or_default();
        // It takes one step at a time, and a close's fee is a new debt.
        let has_acted = scene.change.claims(key).any(|it| it.1 == ClaimChange::Seized)
            || scene.change.fills(key).any(|it| !it.maker && it.kind != FillKind::Order);
        *missed = if is_due && !has_acted { *missed + u32::from(is_chance) } else { 0 };
        *missed < CHANCES_MAX
    }

    /// Even at the best that a price in doubt could be, a position that can be closed needs
    /// collateral that is really locked.
    fn positions_have_collateral(
        &mut self,
        scene: &Scene,
        key: Key,
        account: &Account,
        exposure: &Exposure,
    ) -> Verdict {
        let books = scene.change.after;
        let exists = |it: &Claim| scene.heights[&it.lien.ledger] < books.end(it);
        let may_have_doubled =
            |it: &Claim| exists(it) && books.doubt(Priced::Asset { asset: it.asset }).is_some();
        let locked = credit(books, account, exists) + credit(books, account, may_have_doubled);
        let most = locked + exposure.balance + exposure.in_doubt;
        let is_unbacked =
            exposure.has_open_market && most + CENT < exposure.maintenance * 2.0 / 3.0;
        require(self.wait(scene, key, "close", is_unbacked), || {
            format!("unbacked position: {key} has {most} for {}", exposure.maintenance)
        })
    }

    /// A lien near its expiry has paid its owner's debts, and for the positions that rest on it.
    fn liens_pay_before_they_expire(
        &mut self,
        scene: &Scene,
        key: Key,
        account: &Account,
        exposure: &Exposure,
    ) -> Verdict {
        let books = scene.change.after;
        let is_ending = |it: &&Claim| {
            (1..=self.last_seizure_lead(scene, it)).contains(&books.heights_left(it))
                && books.fetch(it.asset, it.amount) > CENT
        };
        let ending = Vec::from_iter(account.claims.iter().filter(is_ending));
        let is_added =
            |it: &&Claim| self.held_before_fall(books, key, it.asset) == Some(Amount::ZERO);
        // What was locked during a doubt does not stand in for a seizure that may yet land.
        let can_arrive = ending.iter().filter(|it| {
            (books.bound(it.lien.ledger).fresh || scene.graces.is_empty()) && !is_added(it)
        });
        let elsewhere = can_arrive.map(|it| unconfirmed(books, account, Some(it.lien.ledger)));
        let debt = elsewhere.fold(0.0, f64::max) - exposure.balance;
        // A claim in doubt pays only what the others could not.
        let is_sure = |it: &Claim| books.doubt(Priced::Asset { asset: it.asset }).is_none();
        let first = account.claims.iter().filter(|it| {
            is_sure(it) && !books.is_down(it.lien.ledger) && !ending.iter().any(|it| is_sure(it))
        });
        let debt = debt - first.map(|it| books.fetch(it.asset, it.amount)).sum::<f64>();
        let debt = if ending.iter().all(is_added) {
            let shortfalls = ending.iter().map(|it| self.shortfall(scene, key, account, it.asset));
            debt.min(shortfalls.fold(0.0, f64::max))
        } else {
            debt
        };
        require(self.wait(scene, key, "debt", !ending.is_empty() && debt > CENT), || {
            format!("expiry past a debt: {key} owes {debt}, and {:?} is not seized", ending[0])
        })?;
        let is_excused = |it: &Claim| {
            scene.graces.contains(&it.lien.ledger) && !books.bound(it.lien.ledger).fresh
        };
        let stays =
            |it: &Claim| !ending.contains(&it) && books.heights_left(it) > 0 || is_excused(it);
        let left = credit(books, account, stays) + exposure.balance;
        let backing = account.claims.iter().filter(|it| it.stage == Stage::Backing && is_sure(it));
        self.relied_on.extend(backing.filter(|_| scene.change.uses_credit(key)).map(|it| it.lien));
        // A claim in doubt that never backed anything is not bought at its old price.
        let can_pay = ending.iter().any(|it| is_sure(it) || self.relied_on.contains(&it.lien));
        let rests_on_it = can_pay && left + CENT < exposure.maintenance * 2.0 / 3.0;
        require(self.wait(scene, key, "gap", rests_on_it && exposure.maintenance > 0.0), || {
            let needed = exposure.maintenance;
            format!("expiry past a position: {key} has {left} for {needed} without {:?}", ending[0])
        })
    }

    /// A seizure leaves cash only for what is unsure, and only when its lien is about to expire.
    fn seizures_are_needed(
        &self,
        scene: &Scene,
        key: Key,
        account: &Account,
        exposure: &Exposure,
        counts: &mut Counts,
    ) -> Verdict {
        let (books, seizures) = (scene.change.after, scene.change.seizures(key));
        let last =
            seizures.filter_map(|(it, figures)| Some((it, real(figures?.balance().0)))).last();
        let Some((seizure, before)) = last.filter(|it| it.0.reason != SeizureReason::Chosen) else {
            return Ok(());
        };
        let spare = before + real(seizure.value.0) - books.worth(seizure.asset, Amount(1)) - CENT;
        let claim = scene.change.claims(key).map(|it| it.0).find(|it| it.lien == seizure.lien);
        let is_ending =
            claim.is_some_and(|it| books.heights_left(it) <= self.last_seizure_lead(scene, it));
        // The positions that were closed after it were still there, and their gains unrealised.
        let closed = scene
            .change
            .fills(key)
            .map(|it| real(it.notional.0.abs() + it.realised.0.max(0)))
            .sum::<f64>();
        let unsure = if is_ending {
            *counts.entry("seizures before an expiry").or_default() += 1;
            let is_stuck = books.has_doubt(account)
                || books.doubt(Priced::Asset { asset: seizure.asset }).is_some()
                || !scene.graces.is_empty()
                || closed > 0.0;
            let gap =
                exposure.initial + exposure.unrealised.max(0.0) + reported_loss(scene, account);
            let may_be_late = |it: &&Seizure| {
                let (ledger, end) = (it.lien.ledger, self.ends[&it.lien]);
                let may_have_expired = books.bound(ledger).upper.map(Height::for_ends) >= Some(end);
                ledger != seizure.lien.ledger && books.is_down(ledger)
                    || it.id != seizure.id
                        && (may_have_expired || self.from_lapsed.contains(&it.id))
            };
            let waiting = account.seizures.iter().filter(may_be_late).map(|it| real(it.value.0));
            let waiting = waiting.sum::<f64>() + provisional(books, key);
            waiting + if is_stuck { gap + closed } else { 0.0 }
        } else {
            -exposure.in_doubt
        };
        require(spare <= unsure, || {
            format!("needless seizure: {seizure:?} leaves {key} {spare}, and {unsure} is unsure")
        })
    }
}

/// What the positions in doubt would lose at the latest reports.
fn reported_loss(scene: &Scene, account: &Account) -> f64 {
    let books = scene.change.after;
    let loss = |it: &Position| {
        let of = Priced::Market { market: it.market };
        let reported = match books.doubt(of)? {
            Doubt::Suspect { reported } => reported,
            _ => scene.reports[&of].1,
        };
        Some((real(it.size.wide()) * (books.mark(it.market) - real(reported.wide()))).max(0.0))
    };
    account.positions.iter().filter_map(loss).sum()
}

/// What is dropped or released is not needed, even at the worse values of prices in doubt, and even
/// if the seizures on links that are down come too late.
fn collateral_leaves_only_if_spare(
    scene: &Scene,
    key: Key,
    account: &Account,
    exposure: &Exposure,
    window: u64,
) -> Verdict {
    let books = scene.change.after;
    let is_let_go = |(claim, change, amount): &(&Claim, ClaimChange, Amount)| {
        matches!(change, ClaimChange::Lapsed | ClaimChange::Released)
            && books.fetch(claim.asset, *amount) > CENT
    };
    let Some((claim, change, _)) = scene.change.claims(key).find(is_let_go) else { return Ok(()) };
    // Whoever is deleveraged later in the block may lose by it.
    if scene.change.fills(key).any(|it| it.maker) {
        return Ok(());
    }
    let worse = |of, price: f64, is_short| match (books.doubt(of), is_short) {
        (None, _) => price,
        (Some(Doubt::Suspect { reported }), false) => price.min(real(reported.wide())),
        (Some(Doubt::Suspect { reported }), true) => price.max(real(reported.wide())),
        (_, false) => 0.0,
        (_, true) => 2.0 * price,
    };
    let mut had = exposure.balance - unconfirmed(books, account, None).max(provisional(books, key));
    for it in &account.positions {
        let (size, mark) = (real(it.size.wide()), books.mark(it.market));
        had += size * (worse(Priced::Market { market: it.market }, mark, size < 0.0) - mark);
    }
    // A lapsed claim that is kept in overtime can still pay.
    let is_kept = |it: &Claim| books.heights_left(it) > window && !books.is_down(it.lien.ledger);
    for it in account.claims.iter().filter(|it| is_live(it) || is_kept(it)) {
        let price = books.price(it.asset);
        had += books.credit(it.asset, it.amount)
            * worse(Priced::Asset { asset: it.asset }, price, false)
            / price;
    }
    let needed = exposure.maintenance;
    require(had + CENT >= needed, || {
        format!(
            "collateral out past a debt: {} is {change:?}, and {key} has {had} for {needed}",
            claim.lien
        )
    })
}

/// While every link is either fresh or waiting for its first echo of a term, the wait alone cancels
/// no order and closes no solvent account.
fn nothing_is_lost_to_an_election(scene: &Scene, key: Key, is_swept: bool) -> Verdict {
    let Change { before, after: books, events } = scene.change;
    if !books.is_any_awaited() || books.links.iter().any(|it| books.is_down(it.peer)) {
        return Ok(());
    }
    let is_harm = |event: &&Event| match event {
        // An order that has just been placed or amended stops at an awaited one, and goes no further.
        Event::Order { account, order, change: OrderChange::LinkStale } if *account == key => {
            let mut open = before.accounts.get(&key).into_iter().flat_map(|it| &it.orders);
            open.any(|it| (it.id, it.order.kind) == (order.id, order.order.kind))
        }
        Event::Fill { account, fill } => {
            let is_forced =
                !fill.maker && !matches!(fill.kind, FillKind::Order | FillKind::Delisting);
            *account == key && is_forced && !is_swept
        }
        _ => false,
    };
    events.iter().find(is_harm).map_or(Ok(()), |it| Err(format!("lost to an election: {it:?}")))
}
