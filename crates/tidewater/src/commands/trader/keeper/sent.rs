//! What became of the keeper's own top-ups. An answer may be lost and a receipt false, so only the
//! liens and claims decide. Sums are in millionths of a unit.

use std::collections::BTreeMap;

use client::Whereabouts;
use wire::{Amount, AssetId, LedgerId, LienId, Span, Stamp};

use super::plan::live;

/// How long a top-up counts while no ledger shows it. That is a second to commit, and the two within
/// which proofs land. After that the margin matters more than the risk that it runs late.
pub const UNSEEN_TIME_MAX: Span = Span::seconds(3);

/// One asset's top-ups since the last time that none was in flight.
pub struct Sent {
    asset: AssetId,
    home: LedgerId,
    /// What had ever been locked in each lien before them.
    locked_before: BTreeMap<LienId, Amount>,
    /// What the venue would claim without them.
    claimed_before: i128,
    amount: i128,
    /// When the last was decided on, by the venue's clock.
    last_at: Stamp,
    /// None that has been answered can run after this, by its own ledger's clock.
    deadline: Stamp,
    pub unanswered: usize,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Progress {
    /// Locked on its own ledger, and not yet claimed by the venue.
    pub crossing: i128,
    /// Sent a moment ago, and not yet seen on either ledger.
    pub awaited: i128,
    /// Whether some has been unseen for too long to count, and may still run.
    pub is_overdue: bool,
}

impl Sent {
    /// Starts from `all`, when so much was already `arriving`.
    pub fn new(all: &Whereabouts, asset: AssetId, home: LedgerId, arriving: i128) -> Self {
        let liens = live(all, asset).filter_map(|it| it.lien);
        let locked_before = liens.map(|it| (it.id, it.locked)).collect();
        let claimed_before = claimed(all, asset) + arriving;
        let (amount, last_at, deadline, unanswered) = Default::default();
        Self { asset, home, locked_before, claimed_before, amount, last_at, deadline, unanswered }
    }

    pub fn add(&mut self, amount: Amount, now: Stamp) {
        self.amount += amount.wide();
        self.last_at = now;
        self.unanswered += 1;
    }

    pub fn never_runs(&mut self, amount: Amount) {
        self.amount -= amount.wide();
        self.unanswered -= 1;
    }

    pub fn may_run_until(&mut self, deadline: Stamp) {
        self.deadline = self.deadline.max(deadline);
        self.unanswered -= 1;
    }

    pub fn progress(&self, all: &Whereabouts) -> Progress {
        let stamp = |ledger| Some(all.ledgers.iter().find(|it| it.ledger == ledger)?.at?.stamp);
        let arrived = (claimed(all, self.asset) - self.claimed_before).clamp(0, self.amount);
        let (mut locked, mut unclaimed) = (0, 0);
        for it in live(all, self.asset) {
            let Some(lien) = it.lien else { continue };
            locked += lien.locked.wide() - self.locked_before.get(&it.id).map_or(0, |it| it.wide());
            let taken = it.claim.map_or(0, |it| it.amount.wide())
                + it.in_flight.map_or(0, |it| it.seizing.wide());
            unclaimed += (lien.remaining.wide() - taken).max(0);
        }
        let ran = locked.clamp(arrived, self.amount);
        let has_expired = self.unanswered == 0 && stamp(self.home) > Some(self.deadline);
        let unseen = if has_expired { 0 } else { self.amount - ran };
        let is_late = stamp(LedgerId::VENUE) > Some(self.last_at.after(UNSEEN_TIME_MAX));
        Progress {
            // A seizure or a release can hide an arrival, but leaves nothing unclaimed once it is done.
            crossing: (ran - arrived).min(unclaimed),
            awaited: if is_late { 0 } else { unseen },
            is_overdue: is_late && unseen > 0,
        }
    }
}

fn claimed(all: &Whereabouts, asset: AssetId) -> i128 {
    let claims = all.liens.iter().filter(|it| it.asset == asset).filter_map(|it| it.claim);
    claims.map(|it| it.amount.wide()).sum()
}
