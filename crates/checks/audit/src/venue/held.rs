//! Held units, from version 4. A seizure during a reported fall is followed by a second, of what
//! more the first would need at the reported price. Those units are their owner's until the doubt
//! ends. The venue then keeps what the accepted price requires, and sends the rest back.
//!
//! From version 5, every seizure at a price in doubt is provisional. Its cash frees nothing, and is
//! corrected to what the units that are kept fetch at the accepted price. A fall that is reported
//! later holds further units.

use std::collections::BTreeMap;

use wire::*;

use super::account::Held;
use super::links::Lean;
use super::{Venue, take_first};
use crate::report::{Findings, require};
use crate::wide::{ONE, Wide, ZERO, wide};

/// Work per block is bounded, but held units must not wait for this many blocks that settle none.
const IDLE_BLOCKS_MAX: u64 = 10;
/// With more unconfirmed seizures than this, the venue may deduct provisional cash twice.
const MATCHED_MAX: usize = 64;

#[derive(Default)]
pub struct HeldSeizures {
    by_id: BTreeMap<SeizureId, HeldSeizure>,
    /// For each asset, the held units whose seizures are unconfirmed, and those in the pool.
    in_flight: BTreeMap<AssetId, Wide>,
    pooled: BTreeMap<AssetId, Wide>,
    /// For each owner and asset, the units that its records have taken, and the cash that they raised.
    sales: BTreeMap<(Key, AssetId), (Wide, Wide)>,
    idle_blocks: u64,
}

impl HeldSeizures {
    /// Adds a record to its owner's sales, or with a `sign` of -1 takes it off.
    fn count(&mut self, it: &HeldSeizure, sign: i128) {
        let (units, raised) = self.sales.remove(&(it.account, it.asset)).unwrap_or_default();
        let units = units + Wide(sign) * (wide(it.paid) + wide(it.amount));
        if units > ZERO {
            self.sales
                .insert((it.account, it.asset), (units, raised + Wide(sign) * wide(it.raised)));
        }
    }

    fn insert(&mut self, it: HeldSeizure) {
        self.remove(it.id);
        self.count(&it, 1);
        self.by_id.insert(it.id, it);
    }

    fn remove(&mut self, id: SeizureId) -> Option<HeldSeizure> {
        self.by_id.remove(&id).inspect(|it| self.count(it, -1))
    }

    /// The earlier records of the same owner and asset.
    fn before(&self, last: HeldSeizure) -> impl Iterator<Item = HeldSeizure> {
        let earlier = self.by_id.range(..last.id).map(|(_, it)| *it);
        earlier.filter(move |it| (it.account, it.asset) == (last.account, last.asset))
    }

    fn includes(&self, id: SeizureId) -> bool {
        let next = self.by_id.get(&SeizureId(id.0.saturating_add(1)));
        self.by_id.contains_key(&id) || next.is_some_and(|it| it.amount > Amount::ZERO)
    }

    pub fn pooled(&self, asset: AssetId) -> Wide {
        self.pooled.get(&asset).copied().unwrap_or(ZERO)
    }

    pub fn total(&self, asset: AssetId) -> Wide {
        self.pooled(asset) + self.in_flight.get(&asset).copied().unwrap_or(ZERO)
    }
}

/// The next seizure among `later`, if it holds units of `lien`.
fn held_next(lien: LienId, later: &[Event]) -> Option<&Seizure> {
    let next = later.iter().find_map(|event| match event {
        Event::Seizure { seizure, .. } => Some(seizure),
        _ => None,
    });
    next.filter(|it| (it.lien, it.reason) == (lien, SeizureReason::Held))
}

impl Venue {
    pub fn held_seizures(&self) -> Vec<HeldSeizure> {
        self.held.by_id.values().copied().collect()
    }

    /// The model must already know whether the seizure is unconfirmed.
    pub fn hold(&mut self, it: HeldSeizure) {
        let totals = match self.seized_from.contains_key(&it.id) {
            true => &mut self.held.in_flight,
            false => &mut self.held.pooled,
        };
        *totals.entry(it.asset).or_default() += wide(it.amount);
        self.held.insert(it);
    }

    /// Records a seizure at a price in doubt, unless held units follow, whose record it shares.
    pub(super) fn await_price(&mut self, account: Key, seizure: &Seizure, later: &[Event]) {
        let Seizure { id, lien, asset, amount: paid, value: raised, .. } = *seizure;
        if self.version.has(Change::UnsureCashIsHeld)
            && self.doubts.of(Priced::Asset { asset }).is_some()
            && held_next(lien, later).is_none()
        {
            self.hold(HeldSeizure { id, account, asset, amount: Amount::ZERO, paid, raised });
        }
    }

    fn sales(&self, account: Key) -> impl Iterator<Item = (AssetId, (Wide, Wide))> {
        let own = self.held.sales.range((account, AssetId(0))..=(account, AssetId(u16::MAX)));
        own.filter(|_| self.version.has(Change::UnsureCashIsHeld)).map(|(key, sale)| (key.1, *sale))
    }

    pub(super) fn provisional_cash(&self, account: Key) -> Wide {
        self.sales(account).map(|(_, (_, raised))| raised).sum()
    }

    /// What an account would be charged if its provisional seizures were settled now, for the part of
    /// their cash that gives solvency.
    pub(super) fn provisional_loss(&self, account: Key, lean: Lean) -> Wide {
        let loss = |(asset, (units, raised)): (_, (Wide, Wide))| {
            let units = Amount(units.0.try_into().unwrap_or(u64::MAX));
            let book = self.book(account);
            let is_matched = |it: &Seizure| {
                it.asset == asset
                    && self.held.includes(it.id)
                    && (lean == Lean::Surely || book.seizures.len() <= MATCHED_MAX)
            };
            let unreliable = self.unreliable_cash_in(book, is_matched, lean);
            let lacking = (raised - self.world.fetches(asset, units)).max(ZERO);
            if raised > unreliable { lacking.share(raised - unreliable, raised) } else { ZERO }
        };
        self.sales(account).map(loss).sum()
    }

    /// The units in a pool or on their way to it that are the venue's own.
    pub(super) fn own_units(&self, asset: AssetId) -> Wide {
        self.stocks.of(asset).held() - self.held.total(asset)
    }

    /// From version 5, the held units that the price in force requires count toward the fund's value.
    pub(super) fn held_for_fund(&self, asset: AssetId) -> Wide {
        let required = |it: &HeldSeizure| self.units_to_keep(it, self.world.scene.price(asset));
        self.counted_records().filter(|it| it.asset == asset).map(required).sum()
    }

    /// What all owners would be charged if their provisional seizures were settled now.
    pub(super) fn uncharged(&self) -> Wide {
        let charge = |it: &HeldSeizure| {
            let units = Amount(it.paid.0.saturating_add(it.amount.0));
            (wide(it.raised) - self.world.fetches(it.asset, units)).max(ZERO)
        };
        self.counted_records().map(charge).sum()
    }

    fn counted_records(&self) -> impl Iterator<Item = &HeldSeizure> {
        self.held.by_id.values().filter(|_| self.version.has(Change::WriteDownsCountHeldUnits))
    }

    fn units_to_keep(&self, it: &HeldSeizure, price: Price) -> Wide {
        let needed = self.units_to_raise(it.asset, wide(it.raised), price);
        (needed - wide(it.paid)).clamp(ZERO, wide(it.amount))
    }

    /// The fewest units that raise `value` at `price`.
    fn units_to_raise(&self, asset: AssetId, value: Wide, price: Price) -> Wide {
        let fee = self.world.asset(asset).map_or(Rate::ZERO, |it| it.conversion_fee);
        let each = wide(price.max(Price(1))) * (ONE - wide(fee));
        let units = value.share(ONE * ONE, each);
        units + Wide((units.share(each, ONE * ONE) < value).into())
    }

    /// The price that the reporters surely say, less what a short reserve lacks, if that is below the price in force.
    pub(super) fn reported_fall(&self, asset: AssetId) -> Option<Price> {
        let (of, price) = (Priced::Asset { asset }, self.world.scene.price(asset));
        let low = match self.doubts.of(of)? {
            Doubt::Suspect { reported } => reported.min(price),
            Doubt::ReserveShort { .. } => price,
            Doubt::Old | Doubt::Halted => return None,
        };
        Some(self.backed_part(of, low)).filter(|it| *it < price)
    }

    /// The lowest that the reporters may have said during an asset's doubt, or else its price.
    pub(super) fn lowest_reported(&self, asset: AssetId) -> Price {
        let price = self.world.scene.price(asset);
        let lowest = self.doubts.lowest_since(Priced::Asset { asset }, self.now.stamp);
        lowest.map_or(price, |lowest| lowest.min(price))
    }

    /// During a reported fall only a last seizure may be made. If the owner's claims in that asset
    /// could pay all that is owed at the reported price, it takes enough of them for that.
    pub(super) fn check_seizure_in_fall(
        &self,
        account: Key,
        (claim, seizure): (&Held, &Seizure),
        later: &[Event],
        out: &mut Findings,
    ) {
        let Seizure { id, lien, asset, amount, value, .. } = *seizure;
        let Some(reported) = self.reported_fall(asset).filter(|_| self.is_v4()) else { return };
        require!(
            out,
            self.is_ending(claim, Lean::Maybe),
            SeizedTooMuch,
            "{lien} was seized during a reported fall, before its last seizure was due"
        );
        let taken = wide(amount) + held_next(lien, later).map_or(ZERO, |it| wide(it.amount));
        let book = self.book(account);
        let claims = book.claims.iter().filter(|it| it.asset == asset);
        let claimed: Wide = claims.map(|it| wide(it.amount)).sum();
        // Paying it all would take more units than this share does, and so more credit.
        let owed =
            self.seizable_debt(account, claim, &Seizure { amount: claim.amount, ..*seizure });
        let needed = |value| self.units_to_raise(asset, value, reported);
        require!(
            out,
            taken >= needed(wide(value) - self.world.fetches(asset, Amount(1)) - book.rounding())
                || claimed < needed(owed + book.rounding()),
            MissedSeizure,
            "seizure {id} raises ${value} from {taken} of asset {asset}, which is reported at {reported}"
        );
    }

    /// A held seizure follows an ordinary one from the same lien, and takes no more than that one
    /// would need at the reported price. A claim that a grace excuses may be held whole.
    pub(super) fn check_held_seizure(
        &self,
        account: Key,
        claim: &Held,
        seizure: &Seizure,
        out: &mut Findings,
    ) -> HeldSeizure {
        let Seizure { id, lien, asset, amount, value, .. } = *seizure;
        let first = self.book(account).seizures.last().map(|(it, _)| it).filter(|it| {
            (it.id.0.checked_add(1), it.lien, it.reason) == (Some(id.0), lien, SeizureReason::Lapse)
        });
        let (paid, raised) = first.map(|it| (it.amount, it.value)).unwrap_or_default();
        let lowest = self.lowest_reported(asset);
        let is_needed = wide(paid) + wide(amount)
            <= self.units_to_raise(asset, wide(raised) + Wide(1), lowest)
            || self.is_excused(lien, claim.expiry, Lean::Maybe);
        let has_fallen = lowest < self.world.scene.price(asset);
        require!(
            out,
            self.is_v4() && first.is_some() && value == Usd::ZERO && has_fallen && is_needed,
            SeizedTooMuch,
            "seizure {id} holds {amount} of {lien}, after {paid} raised ${raised}; the lowest report is {lowest}"
        );
        HeldSeizure { id, account, asset, amount, paid, raised }
    }

    /// Whether a seizure holds units for earlier ones, which are all confirmed.
    pub(super) fn is_further_hold(&self, account: Key, seizure: &Seizure) -> bool {
        seizure.reason == SeizureReason::Held
            && self.sales(account).any(|(asset, _)| asset == seizure.asset)
            && self.book(account).seizures.iter().all(|(it, _)| it.asset != seizure.asset)
    }

    /// It takes what the lowest report needs, or doubles what was taken. The owner's records then
    /// share the units that paid, and their cash, by what each holds.
    pub(super) fn hold_further(
        &mut self,
        account: Key,
        claim: &Held,
        seizure: &Seizure,
        out: &mut Findings,
    ) {
        let Seizure { id, lien, asset, amount, value, .. } = *seizure;
        let ((taken, raised), lowest) =
            (self.held.sales[&(account, asset)], self.lowest_reported(asset));
        let lacking = self.units_to_raise(asset, raised, lowest) - taken;
        require!(
            out,
            value == Usd::ZERO
                && lowest < self.world.scene.price(asset)
                && self.is_sealed(claim, Lean::Maybe)
                && lacking > ZERO
                && wide(amount) <= lacking.max(taken),
            SeizedTooMuch,
            "seizure {id} holds {amount} more of {lien}, after {taken} raised ${raised}; the lowest report is {lowest}"
        );
        let (paid, raised) = Default::default();
        let record = self.share_out(HeldSeizure { id, account, asset, amount, paid, raised });
        self.hold(record);
    }

    /// Revises the owner's records before `last`, and returns that with its own share.
    fn share_out(&mut self, last: HeldSeizure) -> HeldSeizure {
        let HeldSeizure { id, account, asset, amount, .. } = last;
        let own = Vec::from_iter(self.held.before(last));
        let sum = |of: fn(&HeldSeizure) -> Wide| own.iter().chain([&last]).map(of).sum::<Wide>();
        let (mut paid, mut raised, mut held) =
            (sum(|it| wide(it.paid)), sum(|it| wide(it.raised)), sum(|it| wide(it.amount)));
        let record = |id, amount, paid: Wide, raised: Wide| {
            let paid = Amount(paid.0.try_into().unwrap_or(u64::MAX));
            HeldSeizure { id, account, asset, amount, paid, raised: Usd(raised.0) }
        };
        for it in own {
            self.held.remove(it.id);
            if it.amount > Amount::ZERO {
                let [units, cash] = [paid, raised].map(|all| all.share(wide(it.amount), held));
                self.held.insert(record(it.id, it.amount, units, cash));
                (paid, raised, held) = (paid - units, raised - cash, held - wide(it.amount));
            }
        }
        record(id, amount, paid, raised)
    }

    /// Whether the owner's earlier records hold units, and are all confirmed.
    fn follows_pooled_units(&self, late: HeldSeizure) -> bool {
        let mut unconfirmed = self.book(late.account).seizures.iter();
        self.held.before(late).any(|it| it.amount > Amount::ZERO)
            && unconfirmed.all(|(it, _)| it.asset != late.asset || it.id >= late.id)
    }

    /// From version 5, no record is settled while its owner has an unconfirmed hold of that asset.
    fn awaits_a_hold(&self, record: &HeldSeizure) -> bool {
        let mut unconfirmed = self.book(record.account).seizures.iter();
        self.version.has(Change::UnsureCashIsHeld)
            && unconfirmed
                .any(|(it, _)| (it.asset, it.reason) == (record.asset, SeizureReason::Held))
    }

    /// A late result leaves nothing to hold.
    pub(super) fn confirm_held(&mut self, id: SeizureId, executed: bool) {
        let own = self.held.remove(id);
        let next = self.held.by_id.get(&SeizureId(id.0.saturating_add(1))).copied();
        if let Some(shared) = own.or(next).filter(|it| it.amount.min(it.paid) > Amount::ZERO)
            && self.version.has(Change::UnsureCashIsHeld)
            && !executed
        {
            if shared.id == id && self.follows_pooled_units(shared) {
                self.share_out(HeldSeizure { amount: Amount::ZERO, ..shared });
            } else {
                // The other seizure of the two keeps its part.
                self.held.insert(match shared.id == id {
                    true => HeldSeizure {
                        id: SeizureId(id.0.saturating_sub(1)),
                        amount: Amount::ZERO,
                        ..shared
                    },
                    false => HeldSeizure { paid: Amount::ZERO, raised: Usd::ZERO, ..shared },
                });
            }
        }
        if let Some(it) = own {
            *self.held.in_flight.entry(it.asset).or_default() -= wide(it.amount);
            if executed {
                self.hold(it);
            }
        }
    }

    pub(super) fn settle_held(
        &mut self,
        (account, id, asset): (Key, SeizureId, AssetId),
        kept: Amount,
        returned: Amount,
        later: &[Event],
        out: &mut Findings,
    ) {
        self.held.idle_blocks = 0;
        let is_right = |it: &HeldSeizure| {
            (it.account, it.asset, wide(it.amount)) == (account, asset, wide(kept) + wide(returned))
                && !self.seized_from.contains_key(&id)
        };
        let Some(it) = self.held.remove(id).filter(is_right) else {
            return out.violate(
                crate::Check::UnbackedPayout,
                format_args!(
                    "the pool did not hold {kept} + {returned} of seizure {id} for {account}"
                ),
            );
        };
        *self.held.pooled.entry(asset).or_default() -= wide(it.amount);
        // A restored venue settles them as a statement ends, while its prices stand still.
        let home = self.world.home(asset).unwrap_or(LedgerId::VENUE);
        let is_restating = self.block.after_statement.contains_key(&home);
        // A statement that differs may have lost them, and then they wait for nothing.
        let differs = |event: &Event| match *event {
            Event::Restated { ledger, statement } if ledger == home => Some(!statement.agreed),
            _ => None,
        };
        let may_be_lost = match is_restating {
            true => later.iter().find_map(differs) == Some(true),
            false => it.amount == Amount::ZERO && self.block.restated.contains_key(&home),
        };
        if !may_be_lost && (!is_restating || self.reported_fall(asset).is_some()) {
            self.require_running("the settling of held units", out);
            self.require_fresh(Priced::Asset { asset }, "the settling of held units", out);
            require!(
                out,
                !self.awaits_a_hold(&it),
                UnbackedPayout,
                "seizure {id} was settled while a hold for {account} was unconfirmed"
            );
        }
        let [least, most] = [self.highest_accepted(asset), self.lowest_reported(asset)]
            .map(|price| self.units_to_keep(&it, price));
        require!(
            out,
            wide(kept) <= most,
            SeizedTooMuch,
            "{kept} of seizure {id} is kept, and the price requires {most}"
        );
        require!(
            out,
            wide(kept) >= least,
            UnbackedPayout,
            "{kept} of seizure {id} is kept, and the price requires {least}"
        );
        self.stocks.of_mut(asset).add_to_pool(ZERO, wide(kept), self.now.stamp);
        self.block.returns.extend((returned > Amount::ZERO).then_some((account, asset, returned)));
        if self.version.has(Change::UnsureCashIsHeld) {
            self.check_repricing(&HeldSeizure { amount: kept, ..it }, later, out);
        }
    }

    /// The owner ends with what the units that are kept fetch at the accepted price.
    fn check_repricing(&mut self, it: &HeldSeizure, later: &[Event], out: &mut Findings) {
        let HeldSeizure { id, account: owner, asset, amount, paid, raised } = *it;
        let is_return = |it: &&Event| {
            matches!(
                it,
                Event::Payout { .. } | Event::Cash { reason: CashReason::Payout { .. }, .. }
            )
        };
        let change = match later.iter().find(|it| !is_return(it)) {
            Some(&Event::Cash { account, reason, change, .. })
                if (account, reason) == (owner, CashReason::Restated { asset }) =>
            {
                wide(change)
            }
            _ => ZERO,
        };
        let (units, got) = (wide(paid) + wide(amount), wide(raised) + change);
        let (price, lowest) = (self.highest_accepted(asset), self.lowest_reported(asset));
        require!(
            out,
            self.units_to_raise(asset, got, price) <= units,
            WrongLoss,
            "{owner} keeps ${got} for the {units} of seizure {id}, whose price is {price}"
        );
        require!(
            out,
            self.units_to_raise(asset, got + Wide(1), lowest) >= units,
            SeizedTooMuch,
            "{owner} gets only ${got} for the {units} of seizure {id}, whose price is {price}"
        );
        self.expect_cash(owner, change);
    }

    /// Follows a payout that returns held units, and says whether it is one.
    pub(super) fn return_held(&mut self, account: Key, payout: &Payout) -> bool {
        let Payout { id, to, asset, amount, value, cut } = *payout;
        let is_free = (to, value, cut) == (account, Usd::ZERO, Usd::ZERO);
        if take_first(&mut self.block.returns, |it| is_free && *it == (to, asset, amount)).is_none()
        {
            return false;
        }
        self.stocks.of_mut(asset).pool -= wide(amount);
        self.repairs.totals.add_paid(to, asset, amount);
        let home = self.world.home(asset).unwrap_or(LedgerId::VENUE);
        self.block.due.push((home, Message::Payout { payout: id, to, asset, amount }));
        true
    }

    /// Ends a block. Notices units that were not sent back, or are still held though their price is known.
    pub(super) fn watch_held(&mut self, out: &mut Findings) {
        for (account, asset, amount) in std::mem::take(&mut self.block.returns) {
            out.violate(
                crate::Check::SeizedTooMuch,
                format_args!("{amount} of asset {asset} was not sent back to {account}"),
            );
        }
        let due = self.held.by_id.values().find(|it| {
            self.doubts.of(Priced::Asset { asset: it.asset }).is_none()
                && !self.seized_from.contains_key(&it.id)
                && !self.awaits_a_hold(it)
        });
        let due = due.map(|it| (it.asset, wide(it.paid) + wide(it.amount)));
        let Some((asset, units)) = due.filter(|_| self.sweep.pause.is_none()) else {
            self.held.idle_blocks = 0;
            return;
        };
        self.held.idle_blocks += 1;
        require!(
            out,
            self.held.idle_blocks != IDLE_BLOCKS_MAX,
            SeizedTooMuch,
            "{units} of asset {asset} is still held, though its price is no longer in doubt"
        );
    }
}
