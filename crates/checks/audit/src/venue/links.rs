//! What an interruption makes of each link. The records do not always tell, so each question can be
//! asked both ways: whether something is surely so, and whether it may be.

use std::collections::{BTreeMap, BTreeSet};

use wire::*;

use super::Venue;
use super::account::Held;
use crate::report::{Findings, require};

/// A link is awaited for `stale_after`, and for this many times its lag, up to that wait.
const LAGS_AWAITED: u64 = 3;

/// Which way to settle what the audit cannot tell.
#[derive(Clone, Copy, PartialEq)]
pub enum Lean {
    Surely,
    Maybe,
}

/// None of this is saved or exported, so an audit that has only just begun assumes either way.
#[derive(Default)]
pub struct Interruptions {
    /// For how long the audit has followed the venue.
    followed: Span,
    since_outage: Option<Span>,
    /// The version of the first block after that outage.
    outage_version: Option<Version>,
    /// Whether no price has counted since the last outage, and for how long one has.
    lacks_prices: bool,
    priced_for: Span,
    /// For how much longer prices may be awaited, since the reporters were changed.
    prices_left: Span,
    /// What is surely left of the wait that follows an outage.
    wait_left: Span,
    /// Whether every link has been back since the last outage, or the operators have ended its grace.
    top_ups_arrived: bool,
    /// For how much longer each link is awaited whenever it is not fresh.
    awaited: BTreeMap<LedgerId, Span>,
    /// For how long each link that is stale has been dark. It may be more than this.
    stale_for: BTreeMap<LedgerId, Span>,
    /// The links that an interruption has found dark since they were last fresh.
    found_dark: BTreeSet<LedgerId>,
    /// Whether one of these waits may have ended or never begun: a link has frozen or been repaired,
    /// or was dark already.
    is_disturbed: bool,
}

impl Interruptions {
    pub fn founded() -> Self {
        Self { followed: Span::hours(1), ..Self::default() }
    }
}

impl Venue {
    /// Starts a block, while the model still has the last block's term and bounds.
    pub(super) fn follow_interruptions(&mut self, record: &Record, passed: Span) {
        let stale_after = self.world.protocol.stale_after;
        let is_interrupted = record.term != self.now.term || passed.0 > stale_after.0 / 2;
        let was_down = passed > stale_after || self.sweep.pause == Some(Pause::Restored);
        let (wait, brief, knows_waits) = (self.outage_wait(), self.brief(), self.knows_waits());
        let it = &mut self.interruptions;
        // A shorter outage renews no wait that is running.
        let may_be_waiting = it.since_outage.unwrap_or(it.followed) < wait;
        let renews = passed >= wait || record.block.version < Version::V3;
        it.wait_left = match was_down {
            true if renews || !may_be_waiting => wait,
            true => it.wait_left,
            false => Span(it.wait_left.0.saturating_sub(passed.0)),
        };
        it.prices_left.0 = it.prices_left.0.saturating_sub(if was_down { 0 } else { passed.0 });
        it.followed.0 += if is_interrupted { 0 } else { passed.0 };
        it.since_outage = match was_down {
            true => Some(Span(0)),
            false => it.since_outage.map(|since| Span(since.0 + passed.0)),
        };
        if was_down {
            (it.outage_version, it.top_ups_arrived) = (Some(record.block.version), false);
            it.lacks_prices = true;
        }
        it.priced_for = Span(if it.lacks_prices { 0 } else { it.priced_for.0 + passed.0 });
        let used = if is_interrupted { passed.0.min(stale_after.0 / 4) } else { passed.0 };
        let was_awaited = Vec::from_iter(it.awaited.keys().copied());
        it.awaited.values_mut().for_each(|left| left.0 = left.0.saturating_sub(used));
        it.is_disturbed &= !it.awaited.is_empty();
        for ledger in self.world.scene.ledgers() {
            let Bound { proven, upper, fresh } = self.world.scene.bound(ledger);
            let heights = proven.plus(2).until(upper.unwrap_or_default());
            let lag = heights.saturating_mul(self.world.protocol.pace.0).min(stale_after.0);
            let full_wait = stale_after.0 + wait.0.min(LAGS_AWAITED * lag);
            if fresh {
                it.stale_for.remove(&ledger);
                it.found_dark.remove(&ledger);
            } else if !was_awaited.contains(&ledger) {
                let dark_for = it.stale_for.entry(ledger).or_default();
                let is_late =
                    is_interrupted && *dark_for <= brief && !it.found_dark.contains(&ledger);
                if is_late && upper.is_some() && record.block.version >= Version::V3 {
                    it.awaited.insert(ledger, wait.min(stale_after));
                    it.is_disturbed = true;
                    *dark_for = Span(0);
                } else if knows_waits {
                    dark_for.0 += used;
                }
                it.found_dark.extend((is_interrupted && knows_waits).then_some(ledger));
            }
            if is_interrupted && record.block.version >= Version::V3 && fresh {
                it.awaited.insert(ledger, Span(full_wait));
            }
            // This block may end the hold.
            if self.sweep.pause == Some(Pause::Restored) && record.block.version >= Version::V3 {
                it.awaited.insert(ledger, stale_after);
                it.is_disturbed = true;
            }
            if it.awaited.get(&ledger) == Some(&Span(0)) {
                it.awaited.remove(&ledger);
            }
        }
        let closes_link = |event: &Event| match event {
            Event::Operated { operation } => matches!(**operation, Operation::RepairLink { .. }),
            _ => matches!(event, Event::Frozen { .. }),
        };
        it.is_disturbed |= !it.awaited.is_empty() && record.effects.events.iter().any(closes_link);
    }

    pub(super) fn outage_wait(&self) -> Span {
        crate::outages::outage_wait(&self.world.protocol)
    }

    /// Whether the venue came back from an outage only moments ago.
    pub(super) fn follows_outage(&self, lean: Lean) -> bool {
        let Interruptions { followed, since_outage, wait_left, .. } = self.interruptions;
        match lean {
            Lean::Surely => wait_left > Span(0),
            Lean::Maybe => since_outage.unwrap_or(followed) < self.outage_wait(),
        }
    }

    /// Must be called once the model has the block's bounds.
    pub(super) fn follow_top_ups(&mut self) {
        let mut bounds = self.world.scene.bounds.iter().skip(1);
        if bounds.all(|it| it.fresh || it.is_retired()) {
            self.stop_awaiting_top_ups();
        }
    }

    pub(super) fn stop_awaiting_top_ups(&mut self) {
        self.interruptions.top_ups_arrived = true;
    }

    /// Whether liquidations wait for top-ups that were made during an outage.
    pub(super) fn awaits_top_ups(&self, lean: Lean) -> bool {
        let it = &self.interruptions;
        match (it.outage_version.unwrap_or(self.version) >= Version::V4, lean) {
            (false, Lean::Surely) => self.follows_outage(lean) && self.is_in_any_grace(),
            (false, Lean::Maybe) if self.version < Version::V4 => {
                self.follows_outage(lean) && self.may_be_in_grace()
            }
            (true, Lean::Surely) if it.since_outage.is_none() => false,
            _ => self.follows_outage(Lean::Maybe) && !it.top_ups_arrived,
        }
    }

    /// How long a link that is not awaited may be stale and keep its makers.
    fn brief(&self) -> Span {
        self.outage_wait().min(Span(2 * self.world.protocol.stale_after.0))
    }

    /// Whether every wait for a link that began before the audit did is over.
    fn knows_waits(&self) -> bool {
        let stale_after = self.world.protocol.stale_after.0;
        let longest = stale_after + self.outage_wait().0.min(LAGS_AWAITED * stale_after);
        self.interruptions.followed.0 > longest
    }

    fn is_awaited(&self, ledger: LedgerId, lean: Lean) -> bool {
        let (it, bound) = (&self.interruptions, self.world.scene.bound(ledger));
        if !self.is_v3() || bound.fresh || bound.upper.is_none() && lean == Lean::Surely {
            return false;
        }
        // No record gives a retired link's lag, so its wait was counted with the greatest.
        let for_lag = match bound.is_retired()
            && self.version.has(Change::RetiredLiensKeepTheirEnds)
        {
            true => self.outage_wait().min(Span(LAGS_AWAITED * self.world.protocol.stale_after.0)),
            false => Span(0),
        };
        match lean {
            Lean::Surely => it.awaited.get(&ledger) > Some(&for_lag) && !it.is_disturbed,
            Lean::Maybe => it.awaited.contains_key(&ledger) || !self.knows_waits(),
        }
    }

    pub(super) fn awaits_a_link(&self, lean: Lean) -> bool {
        self.world.scene.ledgers().any(|it| self.is_awaited(it, lean))
    }

    /// Whether a close may have stopped at a resting order whose owner's price is on its way.
    pub(super) fn may_await_a_price(&self) -> bool {
        let since_outage = self.interruptions.since_outage.unwrap_or(self.interruptions.followed);
        let after_outage =
            self.follows_outage(Lean::Maybe) && since_outage < self.world.terms.price_age_max;
        self.is_v3()
            && (after_outage || self.interruptions.prices_left > Span(0))
            && self.doubts.any_is_old()
    }

    /// Must be called before the model takes `terms`.
    pub(super) fn follow_reporters(&mut self, terms: &VenueTerms) {
        if terms.reporters != self.world.terms.reporters {
            let wait = terms.price_age_max.min(self.outage_wait());
            self.interruptions.prices_left = self.interruptions.prices_left.max(wait);
        }
    }

    /// Whether a link may have gone stale so lately that its makers and home releases are waited for.
    pub(super) fn may_be_briefly_stale(&self) -> bool {
        let stale_for = &self.interruptions.stale_for;
        let is_brief = |ledger| stale_for.get(&ledger).is_none_or(|it| *it <= self.brief());
        self.is_v3()
            && self
                .world
                .scene
                .ledgers()
                .any(|it| !self.world.scene.bound(it).fresh && is_brief(it))
    }

    /// Whether a link is neither fresh nor awaited.
    pub(super) fn is_dark(&self, ledger: LedgerId, lean: Lean) -> bool {
        !self.world.scene.bound(ledger).fresh && !self.is_awaited(ledger, lean.opposite())
    }

    pub(super) fn note_a_price(&mut self) {
        self.interruptions.lacks_prices = false;
    }

    /// Whether the reporters may have timed an outage only moments ago, and `ledger` has yet to answer.
    fn may_await_other_clocks(&self, ledger: LedgerId) -> bool {
        self.version >= Version::V4
            && self.interruptions.priced_for < self.outage_wait()
            && self.world.scene.bound(ledger).upper.is_some_and(Height::is_unmeasured)
    }

    /// Whether no read or event may show credit on `ledger`, as only wall clocks bound its height.
    pub(super) fn withholds_credit(&self, ledger: LedgerId) -> bool {
        self.version >= Version::V5
            && self.world.scene.bound(ledger).upper.is_some_and(Height::is_unmeasured)
    }

    /// Whether a grace excuses a lapsed claim, or a seizure, on a lien with this expiry.
    pub(super) fn is_excused(&self, lien: LienId, expiry: Height, lean: Lean) -> bool {
        let may_have_expired = self.world.scene.may_have_expired(lien, expiry)
            || self.world.scene.bound(lien.ledger).upper.is_some_and(Height::is_unanswered);
        (self.is_in_grace(lien.ledger) || lean == Lean::Maybe && self.lapses.graces_unknown)
            && (!may_have_expired
                || !self.is_v3()
                || self.follows_outage(lean)
                || lean == Lean::Maybe && self.may_await_other_clocks(lien.ledger))
    }

    /// Whether a claim's last seizure is due. That is a seizure window before its lien's end, or half
    /// of one in a grace and before version 5.
    pub(super) fn is_ending(&self, claim: &Held, lean: Lean) -> bool {
        let now = self.world.now();
        let waits = !self.seals_claims()
            || self.is_in_grace(claim.lien.ledger)
            || lean == Lean::Surely && self.lapses.graces_unknown;
        lean == Lean::Maybe && self.world.scene.bound(claim.lien.ledger).is_retired()
            || now.is_near_end(claim.lien, claim.expiry)
                && (!waits || now.heights_left(claim) <= self.world.protocol.window() / 2)
    }

    pub(super) fn require_no_wait(&self, what: &str, out: &mut Findings) {
        let waits = self.awaits_a_link(Lean::Surely);
        require!(out, !waits, StaleLink, "{what} went ahead while a link was awaited");
    }
}

impl Lean {
    pub fn opposite(self) -> Self {
        match self {
            Self::Surely => Self::Maybe,
            Self::Maybe => Self::Surely,
        }
    }
}
