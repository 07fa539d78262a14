//! Counts what the venue has had a collateral ledger move, from that ledger's own events.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use wire::{AssetId, Event, LienChange};

/// Millionths of one asset, since this process started.
#[derive(Clone, Copy, Default)]
pub struct Taken {
    pub seized: u128,
    pub paid_out: u128,
}

#[derive(Default)]
pub struct Takings(Mutex<BTreeMap<AssetId, Taken>>);

impl Takings {
    pub fn count(&self, events: &[Event]) {
        let mut assets = self.0.lock();
        for event in events {
            match *event {
                Event::Lien { ref lien, change: LienChange::Seized, amount } => {
                    assets.entry(lien.asset).or_default().seized += u128::from(amount.0);
                }
                Event::Paid { asset, amount, .. } => {
                    assets.entry(asset).or_default().paid_out += u128::from(amount.0);
                }
                _ => {}
            }
        }
    }

    pub fn of(&self, asset: AssetId) -> Taken {
        self.0.lock().get(&asset).copied().unwrap_or_default()
    }
}
