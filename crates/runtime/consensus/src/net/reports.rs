//! What replicas say of their disks, and whether the five disks together let a group go on.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::format::Incarnations;
use crate::format::skip::{TERMS_SKIPPED, has_skipped};
use crate::{Position, SEATS, Seat};

/// What every replica tells any other that asks, even while it is in doubt itself.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct PeerState {
    /// Drawn afresh each time the replica opens its disk.
    pub start: u64,
    /// The highest in its vote, log and snapshot. Damage can leave the vote behind the others.
    pub term: u64,
    /// The end of its real log, unsynced entries included. Never its floor.
    pub last: Option<Position>,
    /// Whether it knows that its disk has lost writes, and has not caught up since.
    pub has_lost_writes: bool,
    /// Whether it started from a backup, and has not caught up since.
    pub is_restored: bool,
    pub sound: bool,
    /// Whether its configuration or disk names the asker as the holder of its seat. Until all four
    /// do, a restart could make them listen to the asker's predecessor again.
    pub knows_asker: bool,
    /// Those that its disk names, so that it has fenced all earlier ones for good.
    pub incarnations: Incarnations,
}

impl PeerState {
    pub fn last_term(&self) -> u64 {
        self.last.unwrap_or_default().term
    }
}

pub(crate) type Reports = BTreeMap<Seat, PeerState>;

pub(crate) fn highest_term(reports: &Reports) -> u64 {
    reports.values().map(|report| report.term).max().unwrap_or(0)
}

pub(crate) fn highest_log(reports: &Reports) -> Option<Position> {
    reports.values().filter_map(|report| report.last).max()
}

fn seats(reports: &Reports, wanted: impl Fn(&PeerState) -> bool) -> Vec<Seat> {
    reports.iter().filter(|(_, report)| wanted(report)).map(|(seat, _)| *seat).collect()
}

/// The disks that are empty or known to have lost writes, if they are a majority of `all` five. A
/// saved write may then have no holder left, and only an operator may accept that, as by a restore.
pub(crate) fn lost_majority(all: &Reports) -> Option<Vec<Seat>> {
    let has_run = highest_log(all) > Some(Position::default());
    let is_lost =
        |it: &PeerState| !it.is_restored && (it.has_lost_writes || has_run && it.last.is_none());
    Some(seats(all, is_lost)).filter(|lost| lost.len() > SEATS / 2)
}

/// The survivors, if a backup would overwrite them and has been through a restore that they have not.
pub(crate) fn survivors_of_another_history(all: &Reports) -> Option<Vec<Seat>> {
    let survivors = seats(all, |it| !it.is_restored && it.last_term() > 0);
    let survived = survivors.iter().map(|seat| all[seat].last_term()).max()?;
    has_skipped(survived, highest_log(all)?.term).then_some(survivors)
}

/// Whether a restore could pass unnoticed unless more terms are skipped. It skips from its backup's,
/// but the group goes on from the best log, which may end in any later term.
///
/// Nothing needs noticing if three intact disks have reached that term. They have lost nothing, or have
/// already gone on from the restore.
pub(crate) fn needs_skip(all: &Reports) -> bool {
    let newest = highest_log(all).unwrap_or_default().term;
    let holders =
        seats(all, |it| !it.is_restored && !it.has_lost_writes && it.last_term() == newest);
    all.values().any(|it| it.is_restored)
        && holders.len() <= SEATS / 2
        && highest_term(all) < newest.saturating_add(TERMS_SKIPPED)
}
