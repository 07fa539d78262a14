//! Holding further units when a fall is reported after a provisional seizure.
//!
//! They come from the owner's sealed claims, which would otherwise go home. All its records in that
//! asset then share the units that paid, and their cash, in proportion to what each holds. So at any
//! price they keep the same part, and none returns units while another leaves a debt.

use wire::{Amount, HeldSeizure, Seizure, SeizureId, SeizureReason, Usd};

use super::bookkeeping::{Bookkeeping, Entry};
use super::seizure::Plan;
use crate::change::Changing;
use crate::math::{amount_ceil, clamp_unsigned, mul_div_floor};
use crate::scopes::AccountRef;
use crate::state::claim_rows::Amendment;
use crate::state::holding::Holding;
use crate::state::provisional::Sale;

impl AccountRef<'_> {
    /// The next seizure of further units to hold, if one is due.
    pub(crate) fn plan_further_hold(&self) -> Option<Plan> {
        self.provisional_sales()
            .find_map(|(asset, sale)| self.further_hold(self.account.holding(asset)?, sale))
    }

    fn further_hold(&self, holding: &Holding, sale: Sale) -> Option<Plan> {
        let listed = self.asset(holding);
        // A late result could not be taken back out of records that have been shared.
        if !self.shared.expects_a_fall(listed)
            || holding.tallies().iter().any(|it| it.seized > Amount::ZERO)
        {
            return None;
        }
        let rounding = listed.fetch(Amount(sale.records)) + Usd(sale.records.into());
        let (reported, fee) =
            (self.shared.expected_low(&listed.pricing), listed.terms.conversion_fee);
        let needed = amount_ceil((sale.raised - rounding).max(Usd::ZERO), reported, fee);
        let unexpired = self.shared.links.first_seizable(listed.terms.ledger);
        if needed <= sale.units || holding.sealed_below() <= unexpired {
            return None;
        }
        let (place, claimed) = self
            .claims
            .of(self.id, holding.asset, unexpired..holding.sealed_below())
            .next_back()?;
        // Doubling keeps a slide from costing a seizure at every report.
        let amount = (needed - sale.units).max(sale.units).min(claimed);
        let (id, lien, asset, reason) =
            (SeizureId(0), place.lien(), place.asset, SeizureReason::Held);
        let mut plan = Plan::new(Usd::ZERO, reason);
        plan.seizures.push((place, Seizure { id, lien, asset, amount, value: Usd::ZERO, reason }));
        plan.records_revised = sale.records as usize;
        Some(plan)
    }
}

impl Changing<'_> {
    /// Gives a further hold its record, and revises the others, which have all reached the pool.
    pub(super) fn record_further_hold(&mut self, treasury: &mut impl Bookkeeping, hold: Seizure) {
        let (Seizure { id, asset, amount, .. }, account) = (hold, self.account.key);
        let records = Vec::from_iter(self.claims.rare().provisional.records(account, asset));
        let (paid, raised) = Default::default();
        let record = HeldSeizure { id, account, asset, amount, paid, raised };
        let record = self.share_out(treasury, records, record);
        self.claims.amend(Amendment::AwaitPrice(record));
        treasury.post(asset, Entry::Held(Box::new(record)));
    }

    /// The records from before a `late` hold, if they hold units and have all reached the pool.
    pub(super) fn pooled_before(&self, late: &HeldSeizure) -> Option<Vec<HeldSeizure>> {
        let records = self.claims.rare().provisional.records(late.account, late.asset);
        let records = Vec::from_iter(records.take_while(|it| it.id < late.id));
        let mut unconfirmed = self.read().claims.seizures_of(self.id, late.asset, ..);
        let can_share = records.iter().any(|it| it.amount > Amount::ZERO)
            && unconfirmed.all(|(_, it)| it.id >= late.id);
        can_share.then_some(records)
    }

    /// Shares what pooled `records` and `last` have paid. Revises those, and returns `last` with its share.
    pub(super) fn share_out(
        &mut self,
        treasury: &mut impl Bookkeeping,
        records: Vec<HeldSeizure>,
        last: HeldSeizure,
    ) -> HeldSeizure {
        let asset = last.asset;
        let mut paid = last.paid + records.iter().map(|it| it.paid).sum();
        let mut raised = last.raised + records.iter().map(|it| it.raised).sum();
        let mut held = last.amount + records.iter().map(|it| it.amount).sum();
        for mut record in records {
            let share = |whole| mul_div_floor(whole, record.amount.wide(), held.wide().max(1));
            record.paid = Amount(clamp_unsigned(share(paid.wide())));
            record.raised = Usd(share(raised.0));
            (paid, raised, held) =
                (paid - record.paid, raised - record.raised, held - record.amount);
            if record.amount == Amount::ZERO {
                self.claims.amend(Amendment::StopAwaitingPrice(record.id));
                treasury.post(asset, Entry::HeldReplaced(record.id));
            } else {
                self.claims.amend(Amendment::AwaitPrice(record));
                treasury.post(asset, Entry::HeldRevised(Box::new(record)));
            }
        }
        HeldSeizure { paid, raised, ..last }
    }
}
