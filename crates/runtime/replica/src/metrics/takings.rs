//! Counts what the venue has had a collateral ledger move, from that ledger's own events.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use parking_lot::Mutex;
use wire::{AssetId, Event, LienChange, Stamp};

/// Millionths of one asset, since this process started.
#[derive(Clone, Copy, Default)]
pub struct Taken {
    pub seized: u128,
    pub paid_out: u128,
}

#[derive(Default)]
pub struct Takings {
    assets: Mutex<BTreeMap<AssetId, Taken>>,
    /// When counting began, by the wall clock.
    since: OnceLock<Stamp>,
}

impl Takings {
    /// Counts the `events` of a block with this `stamp`, unless it is being replayed after a restart.
    /// Prometheus has seen those already, and would add them again.
    pub fn count(&self, events: &[Event], stamp: Stamp, now: Stamp) {
        if stamp < *self.since.get_or_init(|| now) {
            return;
        }
        let mut assets = self.assets.lock();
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
        self.assets.lock().get(&asset).copied().unwrap_or_default()
    }
}

#[test]
fn blocks_from_before_the_start_are_not_counted_again() {
    let (takings, asset) = (Takings::default(), AssetId(0));
    let (payout, to) = (wire::PayoutId(1), wire::Key::FUND);
    let paid = [Event::Paid { payout, to, asset, amount: wire::Amount(7) }];
    for (stamp, now) in [(10, 100), (99, 101), (102, 103)] {
        takings.count(&paid, Stamp(stamp), Stamp(now));
    }
    assert_eq!(takings.of(asset).paid_out, 7);
}
