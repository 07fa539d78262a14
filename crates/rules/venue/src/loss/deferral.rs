//! Leaving a small debt unseized in a run of breaches.
//!
//! A liquidation stops just above maintenance margin, so in a slide each price brings another breach.
//! Where a close must follow anyway, seizing first changes only when the collateral is converted. It stays
//! locked, and pays at a later breach, a release, a lapse or the next settlement.

use wire::{Amount, Change, Rate, Seizure, SeizureReason, Usd};

use crate::budget::Budget;
use crate::math::{mul_div_ceil, share_floor};
use crate::scopes::AccountRef;
use crate::standing::Standing;
use crate::state::holding::Holding;

/// The most that may wait, as a share of what the account's claims would fetch. `journal/seizing-less.md`
/// compares others.
const DEFERRED_MAX: Rate = Rate(250_000);
/// More than the rounding of a seizure can add to equity, beyond the value of a unit of each asset.
const ROUNDING_ALLOWANCE: Usd = Usd(16);
/// No step pays for planning a debt that then waits, so it reads no more claims than this.
const CLAIMS_PLANNED_MAX: u32 = 4;

impl AccountRef<'_> {
    /// Whether an account that is surely short goes straight to its next close.
    pub(super) fn defers_debt(&self, standing: &Standing) -> bool {
        self.account.breaches.allow_waiting(self.shared.now)
            && self.shared.pause.is_none()
            && !self.account.positions().is_empty()
            && !standing.is_unsure()
            && standing.sure_debt() < share_floor(standing.fetch, DEFERRED_MAX)
            && !standing.is_deep(standing.equity())
            && !(self.could_cure_by_paying(standing, standing.sure_debt())
                && self.shared.version.has(Change::DebtsThatCureArePaid)
                && self.next_seizures_could_cure(standing))
    }

    /// The same for the very claims that would pay its debt, whose haircut may be smaller. It says yes
    /// unless all its claims back new risk, and a few of them would do.
    fn next_seizures_could_cure(&self, standing: &Standing) -> bool {
        if self.account.holdings.len() == 1 || !standing.is_plain {
            return true;
        }
        let budget = &mut Budget::new(CLAIMS_PLANNED_MAX);
        let plan = self.plan_seizures(standing.sure_debt(), SeizureReason::Breach, budget);
        let freed = |it: &Seizure| it.value - self.shared.listings[it.asset].credit(it.amount);
        let freed: Usd = plan.seizures.iter().map(|(_, it)| freed(it)).sum();
        !plan.is_complete() || !standing.is_surely_short(standing.equity() + freed)
    }

    /// A seizure frees the haircut on what it takes. This assumes the asset that frees the most.
    pub(crate) fn could_cure_by_paying(&self, standing: &Standing, payment: Usd) -> bool {
        let gain = |holding: &Holding| {
            let asset = self.asset(holding);
            let fee = asset.terms.conversion_fee;
            let freed = (asset.haircut() - fee).max(Rate::ZERO);
            Usd(mul_div_ceil(payment.0, freed.wide(), (Rate::ONE - fee).wide().max(1)))
                + asset.worth(Amount(1))
        };
        let claimed = self.account.holdings.iter().filter(|it| it.live() > Amount::ZERO);
        let most = claimed.map(gain).max().unwrap_or_default() + ROUNDING_ALLOWANCE;
        !standing.is_surely_short(standing.equity() + most)
    }
}
