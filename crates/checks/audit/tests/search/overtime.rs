//! What overtime is for. No doubt about a price, and no outage that is shorter than it, forces a sale
//! or frees a debtor. And it keeps no lien past its expiry that is not needed.

use std::collections::BTreeMap;

use wire::*;

use crate::backing::Scene;
use crate::books::{Books, real};
use crate::bounds::CENT;
use crate::history::{self, History, Setup};
use crate::{Counts, search_under};

/// A debt is seized, and that is confirmed, within this many blocks in which the venue could act.
const CHANCES_MAX: u32 = 8;

#[derive(Default)]
pub struct Overtimes {
    ends: BTreeMap<LienId, Height>,
    /// For each account, the chances that the venue has let pass to free a lien that has expired.
    kept_for: BTreeMap<Key, u32>,
}

impl Overtimes {
    pub fn judge(
        &mut self,
        scene: &Scene,
        protocol: Protocol,
        key: Key,
        counts: &mut Counts,
    ) -> Result<(), String> {
        let (change, books) = (scene.change, scene.change.after);
        self.ends.extend(change.claims(key).map(|it| (it.0.lien, books.end(it.0))));
        let late = change.events.iter().filter_map(|event| match event {
            Event::SeizureSettled { account, seizure, executed: false } if *account == key => {
                Some(seizure.lien)
            }
            _ => None,
        });
        let written_off = change.claims(key).filter(|it| it.1 == ClaimChange::WrittenOff);
        let mut lost = written_off.map(|it| it.0.lien).chain(late);
        if let Some(lien) = lost.find(|it| scene.heights[&it.ledger] < self.ends[it]) {
            return Err(format!("freed early: {lien} is lost before {}", self.ends[&lien]));
        }
        for (seizure, _) in change.seizures(key) {
            let claim = change.claims(key).map(|it| it.0).filter(|it| it.lien == seizure.lien);
            let left = claim.map(|it| books.heights_left(it)).min().unwrap_or_default();
            let is_unsure = books.doubt(Priced::Asset { asset: seizure.asset }).is_some();
            if is_unsure && left > protocol.window() && !change.has_operation() {
                return Err(format!("forced sale: {seizure:?}, with {left} heights left"));
            }
        }
        for (claim, why, _) in change.claims(key) {
            let what = match why {
                _ if scene.heights[&claim.lien.ledger] < claim.expiry => continue,
                ClaimChange::Seized if books.heights_left(claim) > 0 => "seizures in overtime",
                ClaimChange::Lapsed if books.heights_left(claim) > 0 => "drops in overtime",
                _ => continue,
            };
            *counts.entry(what).or_default() += 1;
        }
        let kept_for = self.kept_for.entry(key).or_default();
        *kept_for = match is_needlessly_kept(scene, books, &books.accounts[&key]) {
            true => *kept_for + u32::from(scene.is_chance(protocol)),
            false => 0,
        };
        match *kept_for <= CHANCES_MAX {
            true => Ok(()),
            false => Err(format!("kept for nothing: {key} has {:?}", books.accounts[&key].claims)),
        }
    }
}

/// Whether an account has a claim past its expiry, although nothing about it is unsure or short.
fn is_needlessly_kept(scene: &Scene, books: &Books, account: &Account) -> bool {
    let has_expired = |it: &Claim| scene.heights[&it.lien.ledger] >= it.expiry;
    account.claims.iter().any(has_expired)
        && scene.graces.is_empty()
        && books.links.iter().all(|it| books.bound(it.peer).fresh)
        && books.held.is_empty()
        && account.seizures.is_empty()
        && !books.has_doubt(account)
        && real((account.margin.equity - account.margin.initial).0) > CENT
}

const IN_OVERTIME: [&str; 2] = ["seizures in overtime", "drops in overtime"];

#[test]
fn no_fault_within_the_overtime_forces_a_sale_or_frees_a_debtor() {
    search_under(&history::FAULTS, Setup::USUAL, 42, &IN_OVERTIME);
}

#[test]
fn faults_that_outlast_the_overtime_stay_within_the_bounds() {
    let wanted = ["seizures in overtime", "seizures before an expiry", "write-offs"];
    search_under(&history::FAULTS, Setup::SHORT_OVERTIME, 42, &wanted);
}

#[test]
fn a_collapse_in_overtime_stays_within_the_bounds() {
    search_under(&history::COLLAPSES, Setup::SHORT_OVERTIME, 15, &IN_OVERTIME);
}

#[test]
fn a_fall_that_is_reported_in_overtime_is_paid_at_the_accepted_price() {
    search_under(&history::LATE_FALLS, Setup::USUAL, 8, &IN_OVERTIME);
}

#[test]
fn lags_in_overtime_leave_no_bad_debt() {
    search_under(&history::LAGS, Setup::SHORT_OVERTIME, 12, &IN_OVERTIME);
}

#[test]
fn a_power_cut_in_overtime_stays_within_the_bounds() {
    search_under(&history::POWER_CUTS, Setup::SHORT_OVERTIME, 12, &IN_OVERTIME);
}

#[test]
fn the_losses_that_version_5_allowed_are_found_and_gone() {
    for (mix, step, bound) in [
        (&history::UNSURE, "lapse_in_a_fall", "forced sale"),
        (&history::LATE_FALLS, "fall_after_a_lapse", "forced sale"),
        (&history::LAGS, "owe_on_two_bad_links", "freed early"),
        (&history::LAGS, "jump_at_an_expiry", "freed early"),
    ] {
        let faults =
            |seed, version| History::faults_of(mix, step, seed, Setup { version, ..Setup::USUAL });
        let is_found =
            |seed: &u64| faults(*seed, Version::V5).iter().any(|it| it.starts_with(bound));
        let seed = (0..40).find(is_found).expect(step);
        assert_eq!(faults(seed, Version::CURRENT), [""; 0], "{step} {seed}");
    }
}
