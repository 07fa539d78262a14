//! What a gate owes, so that anyone can compare that with what the outside held.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Amount, AssetId, GateView};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GateTotals {
    /// How far it has read the outside's log.
    pub cursor: u64,
    pub mark: String,
    /// Each asset's supply, with what is parked and unpaid. In order of asset.
    pub owed: Vec<(AssetId, Amount)>,
}

impl From<&GateView> for GateTotals {
    fn from(gate: &GateView) -> Self {
        let owed = gate.books.iter().map(|it| (it.asset, it.owed)).collect();
        Self { cursor: gate.progress.cursor, mark: gate.progress.mark.clone(), owed }
    }
}
