//! Only an outage of a whole seizure window leaves bad debt.
//!
//! A lien was *reached in time* if its ledger really heard, before the lien expired, all that the venue
//! had sent by the time that it could have served the lapse. Losing such a lien, by a late seizure or
//! a write-off, excuses no debt. Nor does a late seizure elsewhere that it could have stood in for.

use std::collections::BTreeMap;

use wire::*;

use crate::Counts;
use crate::backing::Scene;
use crate::books::real;
use crate::bounds::CENT;

/// A close's fee is seized in the block after it, so a lapse may take this many blocks without a close.
const BLOCKS_TO_SERVE: u32 = 2;

#[derive(Default)]
pub struct Expiries {
    lapses: BTreeMap<LienId, Lapse>,
    traders: BTreeMap<Key, Trader>,
}

#[derive(Default)]
struct Lapse {
    end: Height,
    chances: u32,
    /// The venue's block by which it must have been served.
    served_in: Option<u64>,
    was_reached: bool,
    /// Its owner's seizures that other links had then yet to confirm, and its losses up to then.
    stands_in_for: (Vec<SeizureId>, f64),
}

#[derive(Default)]
struct Trader {
    /// The most that it may owe beyond its claims.
    excused: f64,
    /// All that its positions have ever lost, without their gains.
    losses: f64,
    /// The seizures that a lien could have stood in for before it went home, and the losses up to then.
    covered: BTreeMap<SeizureId, f64>,
}

impl Expiries {
    pub fn note_home_block(&mut self, ledger: LedgerId, record: &Record) {
        let heard = record.block.proofs.iter().map(|it| it.certificate.checkpoint.block).max();
        for (_, lapse) in self.lapses.iter_mut().filter(|(lien, _)| lien.ledger == ledger) {
            lapse.was_reached |= record.block.height < lapse.end
                && lapse.served_in.is_some_and(|block| Some(block) <= heard);
        }
    }

    pub fn judge(
        &mut self,
        scene: &Scene,
        protocol: Protocol,
        (key, old): (Key, &Account),
        counts: &mut Counts,
    ) -> Result<(), String> {
        let (change, books) = (scene.change, scene.change.after);
        let (account, trader) = (&books.accounts[&key], self.traders.entry(key).or_default());
        let reached = |lien| self.lapses.get(&lien).filter(|it| it.was_reached);
        let raised: Usd = change.seizures(key).map(|it| it.0.value).sum();
        let loss = real((old.margin.balance + raised - account.margin.balance).0);
        trader.losses += (loss - change.taken_back(key)).max(0.0);
        trader.excused += change.fall_of(old) + change.taken_back(key) + change.unpaid_fees(key);
        for (claim, _, amount) in change.claims(key).filter(|it| it.1 == ClaimChange::WrittenOff) {
            let Some(Lapse { stands_in_for: (seizures, losses), .. }) = reached(claim.lien) else {
                trader.excused += books.fetch(claim.asset, amount);
                continue;
            };
            *counts.entry("liens that were reached in time").or_default() += 1;
            trader.covered.extend(seizures.iter().map(|id| (*id, *losses)));
        }
        for event in change.events {
            if let Event::SeizureSettled { account, seizure, executed: false } = *event
                && account == key
            {
                let value = real(seizure.value.0);
                trader.excused -= match trader.covered.get(&seizure.id) {
                    _ if reached(seizure.lien).is_some() => value,
                    Some(losses) => (value - (trader.losses - losses)).max(0.0),
                    None => 0.0,
                };
            }
        }
        let (shortfall, excused) = (books.shortfall(account), trader.excused);
        let is_running = books.risk.pause.is_none();
        let has_lapse = account.claims.iter().any(|it| it.stage == Stage::Lapsed);
        if is_running && !has_lapse && account.seizures.is_empty() {
            trader.excused = shortfall;
        }
        self.follow_lapses(scene, protocol, key);
        match !is_running || shortfall <= excused + CENT {
            true => Ok(()),
            false => Err(format!("early bad debt: {key} is short {shortfall}, and lost {excused}")),
        }
    }

    fn follow_lapses(&mut self, scene: &Scene, protocol: Protocol, key: Key) {
        let (is_chance, window) = (scene.is_chance(protocol), protocol.window());
        let books = scene.change.after;
        let account = &books.accounts[&key];
        let is_closing = scene.change.fills(key).any(|it| !it.maker && it.kind != FillKind::Order);
        for claim in &account.claims {
            if claim.stage != Stage::Lapsed || books.heights_left(claim) > window {
                self.lapses.remove(&claim.lien);
                continue;
            }
            let lapse = self.lapses.entry(claim.lien).or_default();
            lapse.end = books.end(claim);
            lapse.chances += u32::from(is_chance && scene.graces.is_empty() && !is_closing);
            if lapse.chances == BLOCKS_TO_SERVE && lapse.served_in.is_none() {
                let is_sound = books.doubt(Priced::Asset { asset: claim.asset }).is_none()
                    && !scene.is_overdue(claim.asset)
                    && books.heights_left(claim) > 0;
                let elsewhere = account.seizures.iter().filter(|it| {
                    is_sound && it.lien.ledger != claim.lien.ledger && books.is_down(it.lien.ledger)
                });
                lapse.stands_in_for =
                    (elsewhere.map(|it| it.id).collect(), self.traders[&key].losses);
                lapse.served_in = Some(scene.block);
            }
        }
    }
}
