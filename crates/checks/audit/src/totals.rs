//! The units ever seized from each owner, and ever paid to it, as one end of a link counts them.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use crate::Map;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Tally(Map<(Key, AssetId), (Amount, Amount)>);

impl Tally {
    pub fn get(&self, owner: Key, asset: AssetId) -> Totals {
        let (seized, paid) = self.0.get(&(owner, asset)).copied().unwrap_or_default();
        Totals { owner, asset, seized, paid }
    }

    pub fn set(&mut self, Totals { owner, asset, seized, paid }: Totals) {
        self.0.insert((owner, asset), (seized, paid));
    }

    pub fn add_seized(&mut self, owner: Key, asset: AssetId, amount: Amount) {
        let (seized, _) = self.0.entry((owner, asset)).or_default();
        seized.0 = seized.0.wrapping_add(amount.0);
    }

    pub fn add_paid(&mut self, owner: Key, asset: AssetId, amount: Amount) {
        let (_, paid) = self.0.entry((owner, asset)).or_default();
        paid.0 = paid.0.wrapping_add(amount.0);
    }

    /// Those that are not zero.
    pub fn iter(&self) -> impl Iterator<Item = Totals> {
        let counted = self.0.iter().filter(|(_, totals)| **totals != Default::default());
        counted.map(|(&(owner, asset), &(seized, paid))| Totals { owner, asset, seized, paid })
    }
}
