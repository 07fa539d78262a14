//! The steps in which the venue's stamps miss time, or reports are held up.

use fixtures::key;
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
        self.forbid_credit_after_expiry();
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
        self.forbid_credit_after_expiry();
    }

    fn forbid_credit_after_expiry(&mut self) {
        self.forbid("credit after expiry", |claim, left| claim.credit > Usd::ZERO && left == 0);
    }

    /// Judges each claim with the heights that its lien really has left.
    fn forbid(&mut self, fault: &str, is_wrong: impl Fn(&Claim, u64) -> bool) {
        let left = |it: &Claim| {
            self.world.homes[it.lien.ledger.index() - 1].solo.now.height.until(it.expiry)
        };
        let mut claims = self.world.books().accounts.values().flat_map(|it| &it.claims);
        if let Some(claim) = claims.find(|it| is_wrong(it, left(it))).copied() {
            self.world.bounds.faults.push(format!("{fault}: {claim:?}"));
        }
    }

    fn appoint_reporters(&mut self, count: usize) {
        let reporters =
            (0..count).map(|seat| key("reporter", LedgerId::VENUE, seat).public()).collect();
        let terms = VenueTerms { reporters, ..self.world.books().listings.terms.clone() };
        self.world.operate(Operation::SetTerms { terms });
        self.world.other_clocks = vec![Span(0); count - 1];
        self.world.pass_promptly(3);
    }

    /// No claim with an hour left may lapse, although the relays are late. Nor may one if the first two
    /// of three reporters to be heard include one whose clock is days ahead.
    pub(super) fn brief_power_cut(&mut self) {
        self.mend();
        self.world.pass_promptly(3);
        let missed = self.pick(&[1, 4]);
        let has_wrong_clock = self.rng.random_bool(0.5);
        if has_wrong_clock {
            self.appoint_reporters(3);
            self.world.other_clocks = vec![Span::hours(100)];
        }
        self.cut_power(missed);
        self.world.homes.iter_mut().for_each(|home| home.sends = false);
        for _ in 0..8 {
            self.world.pass(1);
            self.forbid("early lapse", |claim, left| {
                claim.stage == Stage::Lapsed && left > Span::hours(1).0 / PACE.0
            });
            if has_wrong_clock {
                self.world.other_clocks.resize(2, Span(0));
            }
        }
        self.mend();
        if has_wrong_clock {
            self.appoint_reporters(1);
        }
    }

    pub(super) fn hold_up_report(&mut self) {
        let report = self.world.sign_report();
        self.drift();
        self.world.pass(self.world.books().listings.terms.price_age_max.0 / PACE.0);
        report.into_iter().for_each(|it| self.world.deliver_too_late(it));
    }
}
