//! The overtime that each collateral ledger is known to give.
//!
//! The venue counts on none until a ledger has proven it. A restore may take a ledger back to before it
//! gave any, so each statement replaces what was known, even one that is refused.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{LedgerId, Overtime};

/// By ledger, up to the last that has announced one.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Overtimes(Vec<Known>);

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Known {
    in_force: Overtime,
    /// What the statement that is arriving has said so far.
    stated: Overtime,
}

impl Overtimes {
    #[inline]
    pub fn of(&self, ledger: LedgerId) -> Overtime {
        self.0.get(ledger.index()).map_or(Overtime::default(), |it| it.in_force)
    }

    pub fn announce(&mut self, ledger: LedgerId, overtime: Overtime) {
        self.entry(ledger).in_force = overtime;
    }

    pub fn begin_statement(&mut self, ledger: LedgerId) {
        self.state(ledger, Overtime::default());
    }

    pub fn state(&mut self, ledger: LedgerId, overtime: Overtime) {
        self.entry(ledger).stated = overtime;
    }

    pub fn end_statement(&mut self, ledger: LedgerId) {
        let known = self.entry(ledger);
        known.in_force = std::mem::take(&mut known.stated);
    }

    fn entry(&mut self, ledger: LedgerId) -> &mut Known {
        self.0.resize(self.0.len().max(ledger.index() + 1), Known::default());
        &mut self.0[ledger.index()]
    }
}
