//! The end of a link's repair. The audit compares the statement with its own books, requires that
//! the venue lists and corrects the same differences, and reports them as losses.

mod shortfalls;
mod values;

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use self::shortfalls::Shortfalls;
use self::values::PausedReports;
use super::Venue;
use super::account::{Held, UNKNOWN_EXPIRY};
use super::links::Lean;
use crate::report::{Findings, require};
use crate::totals::Tally;
use crate::wide::{Wide, ZERO, wide};
use crate::{Check, Map};

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Repairs {
    pub totals: Tally,
    /// Links whose seizures do not count yet: an upgraded ledger marks where they begin to.
    pub uncounted: Vec<LedgerId>,
    /// The statements that are arriving. One that began before an exported state is not here.
    statements: BTreeMap<LedgerId, Stated>,
    /// The epoch of each link's last applied statement, where that is known. A saved audit does not keep it.
    #[borsh(skip)]
    pub applied_epochs: BTreeMap<LedgerId, u32>,
    #[borsh(skip)]
    pub shortfalls: Shortfalls,
    /// The operators' charges whose transfers have not come yet.
    #[borsh(skip)]
    pub charges: Vec<Charge>,
    #[borsh(skip)]
    reports: PausedReports,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Stated {
    cash_max: Usd,
    /// Each lien with its owner.
    liens: Map<LienId, (Key, Held)>,
    totals: Tally,
    pools: BTreeMap<AssetId, Amount>,
    end: Option<Height>,
    /// What each lien has added since its ledger was restored. A saved audit does not keep it.
    #[borsh(skip)]
    unheard: Option<Map<LienId, Amount>>,
    /// The epoch of its repair. That is not saved either.
    #[borsh(skip)]
    epoch: Option<u32>,
}

/// A difference without its cash: its account, asset and subject, as booked and as stated.
type Found = BTreeMap<(Key, AssetId, Vec<u8>), (Amount, Amount)>;

impl Repairs {
    pub fn operate(&mut self, operation: &Operation) {
        if let Operation::RepairLink { repair } = operation {
            let (cash_max, unheard) = (repair.cash_max, Some(Map::default()));
            let epoch = Some(repair.epoch);
            self.statements
                .insert(repair.peer, Stated { cash_max, unheard, epoch, ..Stated::default() });
        }
    }

    pub fn is_arriving(&self, source: LedgerId) -> bool {
        self.statements.contains_key(&source)
    }

    pub fn take(&mut self, source: LedgerId, message: &Message) {
        if matches!(message, Message::CountSeizures | Message::StatementEnd { .. }) {
            self.uncounted.retain(|ledger| *ledger != source);
        }
        let Some(stated) = self.statements.get_mut(&source) else { return };
        match *message {
            Message::StatedLien { lien, owner, asset, remaining: amount, expiry } => {
                stated.liens.insert(lien, (owner, Held { lien, asset, amount, expiry }));
            }
            Message::Locked { lien, added, .. } => {
                stated.unheard.iter_mut().for_each(|it| _ = it.insert(lien, added))
            }
            Message::StatedTopUps { lien, added, epoch } => {
                match (self.applied_epochs.get(&source), &mut stated.unheard) {
                    (Some(applied), _) if epoch <= *applied => {}
                    (Some(_), Some(unheard)) => {
                        let sum = unheard.entry(lien).or_default();
                        sum.0 = sum.0.saturating_add(added.0);
                    }
                    _ => stated.unheard = None,
                }
            }
            Message::StatedTotals { totals } => stated.totals.set(totals),
            Message::StatedPool { asset, amount } => _ = stated.pools.insert(asset, amount),
            Message::StatementEnd { height } => stated.end = Some(height),
            _ => {}
        }
    }
}

/// How far a total that wraps around is above what was booked.
fn excess(booked: Amount, stated: Amount) -> Wide {
    Wide((stated.0.wrapping_sub(booked.0) as i64).into())
}

impl Venue {
    /// Checks the end of a statement, given the block's events after it.
    pub(super) fn restate(
        &mut self,
        ledger: LedgerId,
        statement: &Statement,
        later: &[Event],
        out: &mut Findings,
    ) {
        let differences = later.iter().map_while(|event| match event {
            Event::Difference { difference, .. } => Some(*difference),
            _ => None,
        });
        let differences: Vec<_> = differences.collect();
        let stated = self.repairs.statements.remove(&ledger);
        match &stated {
            Some(stated) => self.check_differences(ledger, statement, stated, &differences, out),
            None => out.count().unchecked += 1,
        }
        for own in
            differences.chunk_by(|one, next| (one.account, one.asset) == (next.account, next.asset))
        {
            own.iter().for_each(|it| self.check_correction(ledger, statement, it, own, out));
        }
        let behind = self.block.after_statement.remove(&ledger).unwrap_or_default();
        // A venue of version 3 remembers no epoch.
        match stated.as_ref().and_then(|it| it.epoch).filter(|_| self.version >= Version::V4) {
            Some(epoch) if statement.applied => {
                _ = self.repairs.applied_epochs.insert(ledger, epoch)
            }
            Some(_) => {}
            None => _ = self.repairs.applied_epochs.remove(&ledger),
        }
        if !statement.applied {
            return;
        }
        self.block.due.retain(|(destination, _)| *destination != ledger);
        self.block.restated.insert(ledger, stated.is_some());
        let reseized = differences.iter().filter(|it| it.subject == Subject::Seized);
        let reseized = BTreeSet::from_iter(reseized.map(|it| it.account));
        self.expect_shortfalls(ledger, statement.height, &differences);
        for difference in differences {
            out.lose(ledger, difference);
            self.book_difference(&difference);
        }
        self.expect_seizures_restated(ledger, statement.agreed);
        if let Some(stated) = stated {
            self.take_pools(ledger, &stated, later, out);
            self.note_replaced_liens(ledger, statement.height, &stated, &reseized);
            self.expect_claims_restated(ledger, statement, stated);
        }
        behind.iter().for_each(|message| self.expect_message(ledger, message, out));
    }

    /// From version 5, an owner's seizures in flight are confirmed, oldest first, by as many units as the
    /// statement has seized from it beyond the venue's count. If only a hold is left, on a lien that has
    /// ended, and the statement has paid the owner more, that hold is late.
    pub(super) fn expect_stated_results(&mut self, ledger: LedgerId) {
        let counts = !self.repairs.uncounted.contains(&ledger)
            && self.version.has(Change::RepairKeepsValues);
        let Some(stated) = self.repairs.statements.get(&ledger).filter(|_| counts) else { return };
        for Totals { owner, asset, seized, paid } in stated.totals.iter() {
            let all = self.book(owner).seizures.iter().map(|(it, _)| *it);
            let mut own =
                Vec::from_iter(all.filter(|it| (it.lien.ledger, it.asset) == (ledger, asset)));
            let results = &mut self.block.results;
            own.sort_by_key(|it| (!results.contains_key(&it.id), it.id));
            let mut left = excess(self.repairs.totals.get(owner, asset).seized, seized);
            for &Seizure { id, amount, .. } in &own {
                if wide(amount) <= left {
                    results.entry(id).or_insert(super::Verdict { executed: true, counts });
                }
                if results.get(&id).is_some_and(|it| it.executed && it.counts) {
                    left -= wide(amount);
                }
            }
            own.retain(|it| !results.contains_key(&it.id));
            if let [Seizure { id, lien, reason: SeizureReason::Held, .. }] = own[..]
                && !stated.liens.contains_key(&lien)
                && excess(self.repairs.totals.get(owner, asset).paid, paid) > ZERO
            {
                results.insert(id, super::Verdict { executed: false, counts: false });
            }
        }
    }

    fn in_flight(&self, owner: Key, lien: LienId) -> Wide {
        let seizures = self.book(owner).seizures.iter().filter(|(it, _)| it.lien == lien);
        seizures.map(|(seizure, _)| wide(seizure.amount)).sum()
    }

    fn check_differences(
        &self,
        ledger: LedgerId,
        statement: &Statement,
        stated: &Stated,
        said: &[Difference],
        out: &mut Findings,
    ) {
        let Statement { agreed, applied, cash_moved, height, .. } = *statement;
        let moved: Wide = said.iter().map(|it| wide(it.cash).abs()).sum();
        require!(
            out,
            stated.end == Some(height)
                && wide(cash_moved) == moved
                && [Lean::Surely, Lean::Maybe].into_iter().any(|lean| {
                    let is_valued = self.can_value(ledger, said) && !self.is_unsure(said, lean);
                    applied == (cash_moved <= stated.cash_max && is_valued)
                }),
            WrongRepair,
            "{statement:?} ended at {:?}, moves ${moved}, and may move ${}",
            stated.end,
            stated.cash_max
        );
        let mut due = self.totals_that_differ(ledger, stated, agreed);
        if !applied && self.version >= Change::RepairKeepsValues.since() {
            self.allow_for_returns(ledger, stated, said, &mut due);
        }
        let lost = self.claims_that_differ(ledger, stated, height, said);
        let is_sound = due.is_empty() && lost.is_empty();
        require!(
            out,
            is_sound || !agreed,
            WrongRepair,
            "a statement that differs was taken to agree"
        );
        due.extend(lost);
        if self.version.has(Change::RepairKeepsValues) {
            self.check_pool_losses(stated, said, out);
        }
        let lacks_top_ups = self.is_v3() && stated.unheard.is_none();
        for &Difference { account, asset, subject, booked, stated, .. } in said {
            let model = due.remove(&(account, asset, encode(&subject)));
            require!(
                out,
                subject == Subject::Pool
                    || model == Some((booked, stated))
                    || lacks_top_ups && matches!(subject, Subject::Claim { .. }) && stated < booked,
                WrongRepair,
                "{account}'s {subject:?} in asset {asset} went from {booked} to {stated}, and the records give {model:?}"
            );
        }
        for ((account, asset, subject), (booked, stated)) in due {
            let subject = decode(&subject).unwrap_or(Subject::Pool);
            // A return of held units is sent again instead, which `take_pools` requires.
            if subject == Subject::Paid
                && excess(booked, stated) < ZERO
                && self.version.has(Change::RepairKeepsValues)
            {
                continue;
            }
            out.violate(
                Check::WrongRepair,
                format_args!("{account}'s {subject:?} in asset {asset} went from {booked} to {stated}, and is not listed"),
            );
        }
    }

    /// A refused statement settles no held units, but lists the totals as if some had been sent back.
    fn allow_for_returns(
        &self,
        ledger: LedgerId,
        stated: &Stated,
        said: &[Difference],
        due: &mut Found,
    ) {
        let mut held = BTreeMap::<(Key, AssetId), Wide>::new();
        for it in self.held_seizures().iter().filter(|it| self.world.is_home(it.asset, ledger)) {
            *held.entry((it.account, it.asset)).or_default() += wide(it.amount);
        }
        let paid = said.iter().filter(|it| it.subject == Subject::Paid);
        let listed = BTreeMap::from_iter(paid.map(|it| ((it.account, it.asset), it.booked)));
        for (holding @ (owner, asset), units) in held {
            let [own, theirs] =
                [&self.repairs.totals, &stated.totals].map(|it| it.get(owner, asset).paid);
            let booked = listed.get(&holding).copied().unwrap_or(theirs);
            if (ZERO..=units).contains(&excess(own, booked)) {
                let of = (owner, asset, encode(&Subject::Paid));
                match booked == theirs {
                    true => due.remove(&of),
                    false => due.insert(of, (booked, theirs)),
                };
            }
        }
    }

    /// The fund is charged only for units that are missing from a pool, whatever the supply cap.
    fn check_pool_losses(&self, stated: &Stated, said: &[Difference], out: &mut Findings) {
        for it in said.iter().filter(|it| it.subject == Subject::Pool) {
            let held = stated.pools.get(&it.asset).copied().unwrap_or_default();
            require!(
                out,
                it.stated >= held.min(it.booked).min(Amount::MAX),
                WrongRepair,
                "the pool of asset {} is cut from {} to {}, and holds {held}",
                it.asset,
                it.booked,
                it.stated
            );
        }
    }

    /// If the statement agrees, what is unpaid is sent again, and so is no difference.
    fn totals_that_differ(&self, ledger: LedgerId, stated: &Stated, agreed: bool) -> Found {
        let mut found = Found::new();
        let is_home = |it: &Totals| self.world.is_home(it.asset, ledger);
        let counted = stated.totals.iter().filter(|it| is_home(it) || self.version >= Version::V3);
        let all = self.repairs.totals.iter().filter(is_home).chain(counted);
        for Totals { owner, asset, .. } in all {
            let none = Totals { owner, asset, seized: Amount::ZERO, paid: Amount::ZERO };
            let booked =
                Some(self.repairs.totals.get(owner, asset)).filter(is_home).unwrap_or(none);
            let stated = stated.totals.get(owner, asset);
            if booked.seized != stated.seized {
                found.insert(
                    (owner, asset, encode(&Subject::Seized)),
                    (booked.seized, stated.seized),
                );
            }
            let overpaid = excess(booked.paid, stated.paid);
            if overpaid > ZERO || overpaid < ZERO && !agreed {
                found.insert((owner, asset, encode(&Subject::Paid)), (booked.paid, stated.paid));
            }
        }
        found
    }

    fn claims_that_differ(
        &self,
        ledger: LedgerId,
        stated: &Stated,
        height: Height,
        said: &[Difference],
    ) -> Found {
        let mut found = Found::new();
        let seized_whole = self.accounts.iter().flat_map(|(owner, book)| {
            let seizures = book
                .seizures
                .iter()
                .filter(|(it, _)| it.lien.ledger == ledger && book.claim(it.lien).is_none());
            seizures.map(|&(Seizure { lien, asset, .. }, expiry)| {
                (*owner, Held { lien, asset, amount: Amount::ZERO, expiry })
            })
        });
        for (owner, claim) in self.unexpired_claims(ledger, Height(0)).chain(seized_whole) {
            let lien = stated
                .liens
                .get(&claim.lien)
                .filter(|(whose, it)| (*whose, it.asset) == (owner, claim.asset));
            let held = lien.map_or(Amount::ZERO, |(_, lien)| lien.amount);
            let is_shorter =
                self.version >= Version::V3 && lien.is_some_and(|(_, it)| it.expiry < claim.expiry);
            let subject = Subject::Claim { lien: claim.lien };
            let of = (owner, claim.asset, encode(&subject));
            let has_expired = match claim.expiry {
                UNKNOWN_EXPIRY => said.iter().all(|it| it.subject != subject),
                expiry => self.world.scene.end(claim.lien, expiry) <= height,
            };
            if has_expired && lien.is_none() {
                continue;
            } else if claim.amount > held || is_shorter && claim.amount > Amount::ZERO {
                found.insert(of, (claim.amount, held));
            } else if self.is_v3() {
                let unheard = stated.unheard.as_ref().and_then(|it| it.get(&claim.lien));
                let heard = held - held.min(unheard.copied().unwrap_or_default());
                let counted = wide(claim.amount) + self.in_flight(owner, claim.lien);
                let [booked, seized] = [&self.repairs.totals, &stated.totals]
                    .map(|it| it.get(owner, claim.asset).seized);
                if claim.amount > heard || counted > wide(heard) && booked == seized {
                    found.insert(of, (Amount(counted.0 as u64), heard));
                }
            }
        }
        found
    }

    fn book_difference(&mut self, difference: &Difference) {
        let Difference { account, asset, subject, booked, stated, cash } = *difference;
        let (totals, excess) = (self.repairs.totals.get(account, asset), excess(booked, stated));
        self.stocks.of_mut(asset).pool += match subject {
            Subject::Claim { .. } => ZERO,
            Subject::Pool => excess,
            Subject::Seized => {
                self.repairs.totals.set(Totals { seized: stated, ..totals });
                excess
            }
            Subject::Paid => {
                self.repairs.totals.set(Totals { paid: stated, ..totals });
                -excess
            }
        };
        self.expect_cash(account, wide(cash));
    }

    /// Seizures in flight are sent again if the statement agrees, and are otherwise late.
    fn expect_seizures_restated(&mut self, ledger: LedgerId, agreed: bool) {
        let seizures = self.seized_from.keys().filter_map(|id| self.unconfirmed(*id));
        let seizures: Vec<_> = seizures.filter(|it| it.lien.ledger == ledger).collect();
        for Seizure { id, lien, amount, .. } in seizures {
            match agreed {
                true => self.block.due.push((ledger, Message::Seize { seizure: id, lien, amount })),
                false => {
                    _ = self
                        .block
                        .results
                        .insert(id, super::Verdict { executed: false, counts: false })
                }
            }
        }
    }

    /// The corrected pool, with the payouts that are sent again, must be within the stated one.
    /// What is left over has found no room under the cap.
    fn take_pools(
        &mut self,
        ledger: LedgerId,
        stated: &Stated,
        later: &[Event],
        out: &mut Findings,
    ) {
        let mut left: BTreeMap<_, _> =
            stated.pools.iter().map(|(asset, units)| (*asset, wide(*units))).collect();
        for (asset, stock) in
            self.stocks.iter().filter(|(asset, _)| self.world.is_home(*asset, ledger))
        {
            *left.entry(asset).or_default() -= stock.pool;
        }
        let mut resent = Map::<(Key, AssetId), Wide>::default();
        for event in later {
            if let Event::PayoutResent { to, asset, amount, .. } = *event
                && self.world.is_home(asset, ledger)
            {
                *left.entry(asset).or_default() -= wide(amount);
                *resent.entry((to, asset)).or_default() += wide(amount);
            }
        }
        for Totals { owner, asset, paid, .. } in
            self.repairs.totals.iter().filter(|it| self.world.is_home(it.asset, ledger))
        {
            *resent.entry((owner, asset)).or_default() +=
                excess(paid, stated.totals.get(owner, asset).paid);
        }
        for ((owner, asset), excess) in resent {
            require!(
                out,
                excess == ZERO,
                WrongRepair,
                "{owner} is sent {excess} more of asset {asset} than is unpaid"
            );
        }
        for (asset, left) in left {
            require!(
                out,
                left >= ZERO,
                WrongRepair,
                "the pool of asset {asset} is counted {} above what is stated",
                -left
            );
            self.deposits.insert((ledger, asset), left.max(ZERO));
        }
    }

    /// Units that move from an expired lien to a stated one free no margin when it is written off.
    /// Those of an owner with seizures to account for may have gone elsewhere.
    fn note_replaced_liens(
        &mut self,
        ledger: LedgerId,
        height: Height,
        stated: &Stated,
        reseized: &BTreeSet<Key>,
    ) {
        let mut gained = BTreeMap::<(Key, AssetId), Wide>::new();
        for (id, (owner, lien)) in stated.liens.iter().filter(|_| self.is_v3()) {
            *gained.entry((*owner, lien.asset)).or_default() +=
                (wide(lien.amount) - self.claimed(*owner, *id)).max(ZERO);
        }
        for ((owner, asset), gained) in gained {
            let book = self.book(owner);
            let expired = book.claims.iter().filter(|it| {
                (it.lien.ledger, it.asset) == (ledger, asset)
                    && self.world.scene.end(it.lien, it.expiry) <= height
                    && !stated.liens.contains_key(&it.lien)
            });
            let moved = gained.min(expired.map(|it| wide(it.amount)).sum());
            if moved > ZERO && book.seizures.is_empty() && !reseized.contains(&owner) {
                self.add_unused(owner, asset, Amount(moved.0 as u64));
            }
        }
    }

    /// Each claim must become its lien, less the seizures that are sent again.
    fn expect_claims_restated(&mut self, ledger: LedgerId, statement: &Statement, stated: Stated) {
        let gone = self
            .unexpired_claims(ledger, statement.height)
            .filter(|(_, it)| !stated.liens.contains_key(&it.lien));
        let gone: Vec<_> = gone
            .map(|(owner, it)| (it.lien, (owner, Held { amount: Amount::ZERO, ..it })))
            .collect();
        self.block.to_lose.extend(gone);
        for (id, (owner, lien)) in stated.liens {
            let in_flight = if statement.agreed { self.in_flight(owner, id) } else { ZERO };
            let due =
                Held { amount: Amount((wide(lien.amount) - in_flight).max(ZERO).0 as u64), ..lien };
            match self.book(owner).claim(id) {
                Some(claim) if claim.amount > due.amount || claim.expiry > due.expiry => {
                    self.block.to_lose.insert(id, (owner, due));
                }
                _ => self.expect_raise(owner, due),
            }
            self.move_seizures(owner, id, lien.expiry);
        }
    }

    /// A claim that is short of its lien, in amount or life, rises as if by a lock.
    fn expect_raise(&mut self, owner: Key, Held { lien, asset, amount, expiry }: Held) {
        let claim = self.book(owner).claim(lien);
        let added = Amount(amount.0.saturating_sub(claim.map_or(0, |claim| claim.amount.0)));
        if added > Amount::ZERO || claim.is_none_or(|claim| claim.expiry < expiry) {
            let lock = Message::Locked { lien, owner, asset, added, expiry };
            self.block.locks.entry(lien).or_default().push_front(lock);
        }
    }

    /// A payout is sent again only at the end of its link's statement.
    pub(super) fn resend(&mut self, payout: Message, asset: AssetId, out: &mut Findings) {
        let home = self.world.home(asset).filter(|home| self.block.restated.contains_key(home));
        require!(out, home.is_some(), UnbackedPayout, "{payout:?} was sent again with no repair");
        self.block.due.extend(home.map(|home| (home, payout)));
    }

    /// Checks a claim that a statement has cut.
    pub(super) fn lose_claim(&mut self, account: Key, claim: &Claim, out: &mut Findings) {
        let Claim { lien, amount, expiry, .. } = *claim;
        let restated = self.block.restated.contains_key(&lien.ledger);
        require!(
            out,
            restated,
            WrongClaim,
            "{account}'s claim on {lien} was cut with no statement"
        );
        // With none due, it had expired by the statement's height, or a cap has cut it.
        let Some((owner, due)) = self.block.to_lose.remove(&lien) else { return };
        require!(
            out,
            owner == account
                && amount <= due.amount
                && (expiry <= due.expiry || amount == Amount::ZERO),
            WrongRepair,
            "{account} is left {amount} of lien {lien} until {expiry}, and the statement gives {} until {}",
            due.amount,
            due.expiry
        );
        self.expect_raise(owner, due);
    }
}
