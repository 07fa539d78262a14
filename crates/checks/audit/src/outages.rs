//! The time that the venue's stamps missed in an outage, by its reporters' clocks.
//!
//! The venue must allow for the most that their reports can mean, and this finds the least. None of
//! it is saved or exported, so an audit checks only the outages that it has followed.

use std::collections::BTreeMap;

use wire::*;

use crate::commands::Accepted;
use crate::report::{Findings, require};

/// Clocks that differ by no more than this agree, however short the seizure window is.
const NOISE: Span = Span::seconds(1);

/// How long the venue waits after an outage for top-ups, prices and more reporters.
pub fn outage_wait(protocol: &Protocol) -> Span {
    Span::seconds(30).min(Span(protocol.seizure_window.0 / 10))
}

#[derive(Default)]
pub struct Outages {
    /// The last block, and its stamp.
    followed: u64,
    stamp: Stamp,
    /// How far each reporter's clock was ahead of the stamps at its last report.
    leads: BTreeMap<Key, Range>,
    /// The last outage that no steady clock measured.
    last: Option<Outage>,
    /// For how much longer the reporters may dispute an outage that the audit did not see, if any can.
    unseen_dispute: Option<Span>,
    /// The upper bounds that are estimates.
    estimates: BTreeMap<LedgerId, Height>,
}

/// In microseconds.
#[derive(Clone, Copy)]
struct Range {
    least: i128,
    most: i128,
}

#[derive(Default)]
struct Outage {
    term: u64,
    leads_before: BTreeMap<Key, Range>,
    /// What the clock of each reporter that has been heard since has gained.
    gains: BTreeMap<Key, Range>,
    is_timed: bool,
    may_be_timed: bool,
    /// For how long the venue has run since it first heard a majority.
    waited: Option<Span>,
    /// The lowest figure that a majority has stayed within at any block.
    lowest: Option<Span>,
}

impl Range {
    const ANY: Self = Self { least: i128::MIN, most: i128::MAX };

    fn or(self, other: Self) -> Self {
        Self { least: self.least.min(other.least), most: self.most.max(other.most) }
    }

    fn minus(self, other: Self) -> Self {
        Self { least: self.least - other.most, most: self.most - other.least }
    }
}

impl Outages {
    /// Follows a block of the venue, and returns the least time that its bounds must add to its
    /// stamps. That is `None` from an outage until the reporters have surely timed it.
    pub fn follow(
        &mut self,
        record: &Record,
        accepted: &[Accepted],
        reporters: &[Key],
        protocol: &Protocol,
        out: &mut Findings,
    ) -> Option<Span> {
        let Record { number, term, block, effects } = record;
        let passed = block.stamp.since(std::mem::replace(&mut self.stamp, block.stamp));
        let wait = outage_wait(protocol);
        if let Some(left) = self.unseen_dispute.as_mut().filter(|_| passed <= protocol.stale_after)
        {
            left.0 = left.0.saturating_sub(passed.0);
        }
        // After a gap in the records, or a restore, the venue goes by other reports than these.
        if std::mem::replace(&mut self.followed, *number) != effects.previous {
            (self.leads, self.last, self.estimates) = Default::default();
            self.unseen_dispute = Some(wait);
        }
        self.leads.retain(|reporter, _| reporters.contains(reporter));
        if block.version >= Version::V4 && block.downtime != Downtime::Measured {
            self.begin(*term);
        }
        for (Signed { command: Command { signer, action, .. }, .. }, _) in accepted {
            let Action::TimedReport { echo, clock, .. } = action else { continue };
            let over = |stamp: Stamp| i128::from(clock.0) - i128::from(stamp.0);
            let lead = Range { least: over(block.stamp), most: over(echo.stamp) };
            // Any reporter's first report may be the one that completes a majority.
            if self.leads.insert(*signer, lead).is_none() {
                let is_any_unheard = self.leads.len() < reporters.len();
                self.unseen_dispute = self.unseen_dispute.and(is_any_unheard.then_some(wait));
            }
            let Some(outage) = &mut self.last else { continue };
            let is_new = echo.term >= outage.term;
            require!(out, is_new, BadPrice, "{signer}'s report from before an outage was accepted");
            let gain = outage.leads_before.get(signer).map_or(Range::ANY, |it| lead.minus(*it));
            outage.gains.insert(*signer, gain);
        }
        let Some(outage) = &mut self.last else { return Some(Span(0)) };
        let missed = outage.time(block.version, passed, reporters, protocol);
        let is_disputed = outage.waited.is_some() && !outage.may_be_timed;
        self.check_estimates(record, is_disputed.then(|| protocol.heights_ceil(passed)), out);
        missed
    }

    /// Whether the venue may be waiting for more reporters, as those that it has heard disagree.
    pub fn may_be_disputed(&self, version: Version) -> bool {
        let is_open = self.last.as_ref().is_some_and(|it| it.waited.is_some() && !it.is_timed);
        version.has(Change::OutagesNeedAgreement)
            && (is_open || self.unseen_dispute > Some(Span(0)))
    }

    fn begin(&mut self, term: u64) {
        // It may be timed from either outage's start, so only what holds for both is sure.
        let earlier = self.last.take().filter(|it| !it.is_timed).map(|it| it.leads_before);
        let lead_before = |(reporter, lead): (&Key, &Range)| match &earlier {
            Some(earlier) => Some((*reporter, lead.or(*earlier.get(reporter)?))),
            None => Some((*reporter, *lead)),
        };
        let leads_before = self.leads.iter().filter_map(lead_before).collect();
        let may_be_timed = earlier.is_some();
        self.last = Some(Outage { term, leads_before, may_be_timed, ..Outage::default() });
    }

    /// While the reporters disagree, an estimate may rise only by the `heights` that the stamps count.
    fn check_estimates(&mut self, record: &Record, heights: Option<u64>, out: &mut Findings) {
        for event in &record.effects.events {
            let Event::Bound { ledger, bound } = event else { continue };
            let before = self.estimates.remove(ledger);
            let keeps_estimate =
                bound.is_retired() || bound.upper != bound.upper.map(Height::for_ends);
            require!(
                out,
                keeps_estimate
                    || before.is_none()
                    || record
                        .block
                        .proofs
                        .iter()
                        .any(|it| it.certificate.checkpoint.source == *ledger)
                    || !record.block.version.has(Change::UnansweredLiensKeepTheirEnds),
                BoundUnproven,
                "the bound on {} dropped its estimate, although that link has not answered",
                out.name(*ledger)
            );
            let Some(upper) = bound.upper.filter(|it| it.is_unmeasured()) else { continue };
            self.estimates.insert(*ledger, upper);
            let Some((before, heights)) = before.zip(heights) else { continue };
            let with_drift = heights + heights.div_ceil(1_000);
            require!(
                out,
                before.until(upper) <= with_drift || !record.block.proofs.is_empty(),
                BoundUnproven,
                "the bound on {} counts time that only a minority of the reporters has shown",
                out.name(*ledger)
            );
        }
    }
}

impl Outage {
    fn time(
        &mut self,
        version: Version,
        passed: Span,
        reporters: &[Key],
        protocol: &Protocol,
    ) -> Option<Span> {
        if let Some(waited) = self.waited.as_mut().filter(|_| passed <= protocol.stale_after) {
            waited.0 += passed.0;
        }
        let gains = Vec::from_iter(reporters.iter().filter_map(|it| self.gains.get(it).copied()));
        let majority = reporters.len() / 2 + 1;
        if gains.len() < majority {
            return self.is_timed.then_some(Span(0));
        }
        // What more than a minority has gained, and what a majority has not exceeded.
        let figures = |end: fn(&Range) -> i128| {
            let span = |it| Span(end(it).clamp(0, LIEN_LIFE_MAX.0.into()) as u64);
            let mut sorted = Vec::from_iter(gains.iter().map(span));
            sorted.sort();
            (sorted[gains.len() + majority - reporters.len() - 1], sorted[majority - 1])
        };
        let ((low, high), (low_most, high_most)) = (figures(|it| it.least), figures(|it| it.most));
        let lowest = *self.lowest.insert(self.lowest.map_or(high, |it| it.min(high)));
        let wait = outage_wait(protocol);
        let is_due = *self.waited.get_or_insert_default() >= wait
            || gains.len() == reporters.len()
            || version < Version::V5;
        let agree = |low: Span, high: Span| high.0 <= low.0 + wait.max(NOISE).0;
        let none_went_back = gains.iter().all(|it| it.least >= -i128::from(protocol.stale_after.0));
        self.is_timed |= is_due || none_went_back && agree(low, high_most);
        self.may_be_timed |= is_due || agree(low_most, high);
        self.is_timed.then_some(if version < Version::V5 { high } else { lowest.max(low) })
    }
}
