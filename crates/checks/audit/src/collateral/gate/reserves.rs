//! On an open link, the venue has always been told what share of each asset its reserve backs.

use std::collections::BTreeMap;

use wire::*;

use crate::collateral::Collateral;
use crate::report::{Findings, require};
use crate::wide::{Wide, ZERO};

impl Collateral {
    /// The backed share of each asset whose reserve is short, in whole hundredths of a percent.
    pub(in crate::collateral) fn short_reserves(&self) -> BTreeMap<AssetId, Rate> {
        let Some(gate) = &self.gate else { return BTreeMap::new() };
        let short = gate.totals.iter().filter(|(id, it)| self.is_gated(**id) && it.short() > ZERO);
        let share = |(&asset, totals): (_, &super::Totals)| {
            let owed = (self.supply_of(asset) + totals.parked + totals.unpaid).max(Wide(1));
            let held = (owed - totals.short()).max(ZERO);
            (asset, Rate(Wide(10_000).share(held, owed).0 as i64 * 100))
        };
        short.map(share).collect()
    }

    /// Ends a block that has `sent` these messages.
    pub fn check_told_reserves(&mut self, sent: &[Sent], is_open: bool, out: &mut Findings) {
        let due = self.short_reserves();
        let Some(gate) = &mut self.gate else {
            let is_told = sent.iter().any(|it| matches!(it.message, Message::Reserve { .. }));
            require!(out, !is_told, WrongGate, "it told of a reserve, and has no gate");
            return;
        };
        if sent.iter().any(|it| matches!(it.message, Message::StatementEnd { .. })) {
            gate.told.clear();
        }
        for sent in sent {
            match sent.message {
                Message::Reserve { asset, backed: Rate::ONE } => _ = gate.told.remove(&asset),
                Message::Reserve { asset, backed } => _ = gate.told.insert(asset, backed),
                _ => {}
            }
        }
        if is_open {
            let told = std::mem::replace(&mut gate.told, due.clone());
            let is_true = told == due;
            require!(
                out,
                is_true,
                WrongGate,
                "the venue was told of reserves {told:?}, and not {due:?}"
            );
        }
    }
}
