//! The steps in which the venue's stamps miss time, or reports are held up.

use rand::RngExt;
use wire::*;

use super::History;
use crate::world::PACE;

/// A new leader counts over `stale_after` for any power cut.
const PACES_COUNTED_MIN: u64 = 7;

impl History {
    fn cut_power(&mut self, missed: u64) {
        let downtime = self.pick(&[Downtime::Estimated, Downtime::Unknown]);
        self.world.cut_power(PACES_COUNTED_MIN + missed, missed, downtime);
    }

    /// Liens may expire meanwhile. Traders act before the reporter is heard, and before the relays are.
    pub(super) fn power_cut(&mut self) {
        for _ in 0..self.pick(&[1, 1, 2]) {
            let (missed, report) = (self.pick(&[0, 2, 12, 40]), self.world.sign_report());
            self.cut_power(missed);
            report.into_iter().for_each(|it| self.world.deliver_too_late(it));
        }
        for home in &mut self.world.homes {
            home.sends &= self.rng.random_bool(0.4);
        }
        for _ in 0..2 {
            self.pick(&[Self::withdraw, Self::leave, Self::quote, Self::drift])(self);
        }
        let paces = self.pick(&[1, 4]);
        self.world.pass(paces);
    }

    /// No claim with an hour left may lapse, although the relays are late.
    pub(super) fn brief_power_cut(&mut self) {
        self.mend();
        self.world.pass_promptly(3);
        let missed = self.pick(&[1, 4]);
        self.cut_power(missed);
        self.world.homes.iter_mut().for_each(|home| home.sends = false);
        self.world.pass(8);
        let is_wrong = |it: &&Claim| {
            let left =
                self.world.homes[it.lien.ledger.index() - 1].solo.now.height.until(it.expiry);
            it.stage == Stage::Lapsed && left > Span::hours(1).0 / PACE.0
        };
        let mut claims = self.world.books().accounts.values().flat_map(|it| &it.claims);
        if let Some(claim) = claims.find(is_wrong).copied() {
            self.world.bounds.faults.push(format!("early lapse: {claim:?}"));
        }
        self.mend();
    }

    pub(super) fn hold_up_report(&mut self) {
        let report = self.world.sign_report();
        self.drift();
        self.world.pass(self.world.books().listings.terms.price_age_max.0 / PACE.0);
        report.into_iter().for_each(|it| self.world.deliver_too_late(it));
    }
}
