//! One collateral ledger's liens and pools, brought to where the venue's state stood.

use certified::{Fault, Record, State, records};
use foldhash::HashMap;
use wire::stream::Selection;
use wire::{Amount, AssetId, Height, Key, LedgerId, Message, Seizure, SeizureId};

use crate::flight::InFlight;

#[derive(Default)]
pub struct Liens {
    /// The latest height that the ledger has signed for.
    pub height: Height,
    by_serial: HashMap<u64, Lien>,
    pub assets: HashMap<AssetId, Holding>,
    /// The seizures that the earlier state had not applied, each with its lien's serial.
    seizures: HashMap<SeizureId, (u64, Amount)>,
    /// Whether a seizure was executed, and the sign of its result.
    results: HashMap<SeizureId, (bool, i128)>,
}

struct Lien {
    owner: Key,
    asset: AssetId,
    expiry: Height,
    /// It is live below this height at least.
    end: Height,
    /// What no drop, seizure or claim has taken so far.
    left: i128,
}

/// An asset's units in millionths.
#[derive(Clone, Copy, Default)]
pub struct Holding {
    /// With the locks that have reached the venue since, and nothing taken off.
    pub locked: i128,
    pub pool: i128,
}

impl Liens {
    /// `records` are the liens of the state `before` that are in the `selection`.
    pub fn new(
        (before, after): (&State, &State),
        (selection, records): (Selection, &[Record]),
        in_flight: InFlight,
    ) -> Result<Self, Fault> {
        let mut liens =
            Self { height: before.block.height.max(after.block.height), ..Self::default() };
        for supply in before.supplies()? {
            let (locked, pool) = (supply.locked.wide(), supply.pool.wide());
            liens.assets.insert(supply.asset, Holding { locked, pool });
        }
        liens.by_serial.reserve(records.len());
        for record in records {
            let lien @ wire::Lien { owner, asset, expiry, .. } = record.lien(before.ledger)?;
            let (end, left) = (lien.ends_at(), lien.remaining.wide());
            liens.by_serial.insert(record.id, Lien { owner, asset, expiry, end, left });
        }
        in_flight.each_inbound(|message, sign| {
            if bears_on(selection, &message) {
                message.split().for_each(|it| liens.add_inbound(before.ledger, it, sign));
            }
        });
        in_flight.outbound().for_each(|it| liens.add_outbound(before.ledger, it));
        Ok(liens)
    }

    fn add_inbound(&mut self, ledger: LedgerId, message: Message, sign: i128) {
        match message {
            Message::Locked { lien, owner, asset, added, expiry } if lien.ledger == ledger => {
                let new = Lien { owner, asset, expiry, end: expiry, left: 0 };
                let lien = self.by_serial.entry(lien.serial).or_insert(new);
                if (lien.owner, lien.asset) == (owner, asset) {
                    (lien.left, lien.expiry) =
                        (lien.left + sign * added.wide(), lien.expiry.max(expiry));
                    lien.end = lien.end.max(expiry);
                    self.assets.entry(asset).or_default().locked += sign.max(0) * added.wide();
                }
            }
            Message::PoolFunded { asset, amount } => self.add_to_pool(asset, sign * amount.wide()),
            Message::SeizureResult { seizure, executed } => {
                self.results.entry(seizure).or_insert((executed, sign));
            }
            _ => {}
        }
    }

    fn add_outbound(&mut self, ledger: LedgerId, message: Message) {
        match message {
            Message::Drop { lien, amount } | Message::Seize { lien, amount, .. } => {
                let found = self.by_serial.get_mut(&lien.serial).filter(|_| lien.ledger == ledger);
                let Some(Lien { left, asset, .. }) = found else { return };
                *left -= amount.wide();
                let (Message::Seize { seizure, .. }, asset) = (message, *asset) else { return };
                let is_first = self.seizures.insert(seizure, (lien.serial, amount)).is_none();
                if is_first && *left >= 0 && self.results.get(&seizure) == Some(&(true, 1)) {
                    self.add_to_pool(asset, amount.wide());
                }
            }
            Message::Payout { asset, amount, .. } => self.add_to_pool(asset, -amount.wide()),
            _ => {}
        }
    }

    fn add_to_pool(&mut self, asset: AssetId, units: i128) {
        self.assets.entry(asset).or_default().pool += units;
    }

    /// Whether an unconfirmed seizure has run, or still can. It must be asked before any claim is taken.
    pub fn can_collect(&mut self, seizure: &Seizure) -> bool {
        let sent = self.seizures.remove(&seizure.id) == Some((seizure.lien.serial, seizure.amount));
        let lien = self.by_serial.get(&seizure.lien.serial);
        let lien = lien.filter(|it| sent && it.asset == seizure.asset && it.left >= 0);
        match self.results.remove(&seizure.id) {
            // The earlier state's pool has it, and the venue's count of that pool does not.
            Some((true, -1)) => {
                self.add_to_pool(seizure.asset, -seizure.amount.wide());
                true
            }
            Some((executed, 0)) => executed && lien.is_some(),
            Some(_) => false,
            None => lien.is_some_and(|it| it.end > self.height),
        }
    }

    /// Takes as much of `owner`'s claim as its lien has left, if that is live. Also returns when that expires.
    pub fn take(&mut self, owner: &Key, claim: &records::Claim) -> (i128, Height) {
        let lien = self.by_serial.get_mut(&claim.lien.serial);
        let lien = lien.filter(|it| (it.owner, it.asset) == (*owner, claim.asset));
        let Some(lien) = lien.filter(|it| it.end > self.height) else { return (0, Height(0)) };
        let taken = lien.left.clamp(0, claim.amount.wide());
        lien.left -= taken;
        (taken, lien.expiry)
    }
}

/// An account's statement says nothing of pools, so of the messages to the venue it needs only its own locks.
fn bears_on(selection: Selection, inbound: &Message) -> bool {
    let Selection::Owner(key) = selection else { return true };
    matches!(inbound, Message::Locked { owner, .. } if *owner == key)
}
