//! Which of a holding's lapsed claims are sealed, and what has been seized from them. See
//! `collateral/sealing.rs`.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Height, Seizure, SeizureId, Usd};

use super::collections::Sorted;

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Seal {
    /// The claims that expire below this height are sealed. All of them are ending.
    pub below: Height,
    /// The cash of each unconfirmed seizure from a sealed claim, by its lien's expiry.
    seizures: Sorted<(Height, SeizureId), Usd>,
    /// The sum of those.
    pub cash: Usd,
    /// The part of `cash` whose liens may have ended.
    pub overdue_cash: Usd,
}

impl Seal {
    pub fn add(&mut self, expiry: Height, seizure: &Seizure, is_overdue: bool) {
        self.seizures.insert((expiry, seizure.id), seizure.value);
        self.count(seizure.value, is_overdue);
    }

    pub fn has(&self, expiry: Height, seizure: SeizureId) -> bool {
        self.seizures.contains_key(&(expiry, seizure))
    }

    pub fn remove(&mut self, expiry: Height, seizure: SeizureId, is_overdue: bool) {
        let value = self.seizures.remove(&(expiry, seizure));
        self.count(-value.unwrap_or_default(), is_overdue);
    }

    fn count(&mut self, value: Usd, is_overdue: bool) {
        self.cash += value;
        if is_overdue {
            self.overdue_cash += value;
        }
    }

    /// Follows the thresholds of the phases from `old` to `new`. A claim that is no longer ending is unsealed.
    pub fn restage(
        &mut self,
        [.., old]: [Height; 3],
        [.., new]: [Height; 3],
        ending_below: Height,
    ) {
        self.below = self.below.min(ending_below);
        let crossed = self.cash_within(old.min(new)..old.max(new));
        self.overdue_cash += if new > old { crossed } else { -crossed };
    }

    fn cash_within(&self, Range { start, end }: Range<Height>) -> Usd {
        self.seizures.range((start, SeizureId(0))..(end, SeizureId(0))).map(|(_, it)| *it).sum()
    }
}
