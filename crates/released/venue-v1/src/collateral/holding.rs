//! An account's claims and unconfirmed seizures in one asset, totalled by phase.

use std::ops::{AddAssign, Index, IndexMut, SubAssign};

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Amount, AssetId, Height, Seizure, Usd};

use crate::links::{Links, Phase};

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Tally {
    pub claimed: Amount,
    /// Seized and not confirmed, and the cash that was given for it.
    pub seized: Amount,
    pub seized_value: Usd,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Holding {
    pub asset: AssetId,
    /// The upper height that `tallies` are right for.
    pub staged_at: Option<Height>,
    /// No lien in it expires before this.
    pub soonest: Height,
    pub tallies: [Tally; 4],
}

impl Tally {
    pub fn claim(claimed: Amount) -> Self {
        Self { claimed, ..Self::default() }
    }

    pub fn seizure(seizure: &Seizure) -> Self {
        Self { claimed: Amount::ZERO, seized: seizure.amount, seized_value: seizure.value }
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.claimed += other.claimed;
        self.seized += other.seized;
        self.seized_value += other.seized_value;
    }
}

impl SubAssign for Tally {
    fn sub_assign(&mut self, other: Self) {
        self.claimed -= other.claimed;
        self.seized -= other.seized;
        self.seized_value -= other.seized_value;
    }
}

impl Holding {
    /// Whether its link has never had a fresh echo.
    pub fn is_pending(&self) -> bool {
        self.staged_at.is_none()
    }

    /// The claims that give credit.
    pub fn live(&self) -> Amount {
        self[Phase::Backing].claimed + self[Phase::Expiring].claimed
    }

    pub fn lapsed(&self) -> Amount {
        self[Phase::Lapsed].claimed + self[Phase::Overdue].claimed
    }

    pub fn seized_value(&self) -> Usd {
        self.tallies.iter().map(|tally| tally.seized_value).sum()
    }

    /// Whether the tallies are right for `upper` too. Usually every lien is far from expiry.
    #[inline]
    pub fn is_staged_for(&self, upper: Option<Height>, links: &Links) -> bool {
        self.staged_at == upper
            || (self.staged_at.is_some() && upper.is_some())
                && self.soonest >= links.thresholds(upper.max(self.staged_at))[0]
    }
}

/// Puts `added` in, and takes `removed` out of, the tally for a lien that expires at `expiry`.
/// `holdings` must be staged for `upper`.
pub(super) fn retally(
    holdings: &mut Vec<Holding>,
    (asset, expiry): (AssetId, Height),
    (upper, links): (Option<Height>, &Links),
    added: Tally,
    removed: Tally,
) {
    let index = holdings.binary_search_by_key(&asset, |it| it.asset).unwrap_or_else(|index| {
        let empty =
            Holding { asset, staged_at: upper, soonest: expiry, tallies: Default::default() };
        holdings.reserve_exact(1);
        holdings.insert(index, empty);
        index
    });
    let holding = &mut holdings[index];
    holding.staged_at = upper;
    holding.soonest = holding.soonest.min(expiry);
    let tally = &mut holding[links.phase(expiry, upper)];
    *tally += added;
    *tally -= removed;
    if holding.tallies == [Tally::default(); 4] {
        holdings.remove(index);
    }
}

impl Index<Phase> for Holding {
    type Output = Tally;

    fn index(&self, phase: Phase) -> &Tally {
        &self.tallies[phase as usize]
    }
}

impl IndexMut<Phase> for Holding {
    fn index_mut(&mut self, phase: Phase) -> &mut Tally {
        &mut self.tallies[phase as usize]
    }
}
