//! When prices last moved, which reports are recent, and what the reporters' clocks say of an outage.
//!
//! No steady clock of the venue's runs while its machines are off, so its stamps may miss some of
//! that time. Each reporter's wall clock then gains as much on the stamps.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{BlockInfo, Downtime, Echo, Key, LIEN_LIFE_MAX, Span, Stamp};

use super::collections::Sorted;

/// A change of a clock's lead up to this is noise.
const TOLERANCE: i128 = Span::seconds(1).0 as i128;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Reporting {
    pub moved: Stamp,
    /// The term that followed the last unmeasured outage. An earlier echo has no known age.
    term_min: u64,
    /// The echo's stamp and the clock in each reporter's newest report.
    newest: Sorted<Key, (Stamp, Stamp)>,
    pub clocks: Clocks,
}

impl Reporting {
    pub fn follow_term(&mut self, now: &BlockInfo, downtime: Downtime) {
        if downtime != Downtime::Measured {
            self.term_min = now.term;
        }
    }

    /// Notes a report, and tells whether its reporter has made a later one. Either time alone could
    /// mislead: a clock may be set back, and an echo may come from a replica that lags.
    pub fn is_overtaken(&mut self, reporter: Key, echo: Echo, clock: Stamp) -> bool {
        let newest = self.newest.entry(reporter).or_default();
        let is_overtaken = echo.stamp < newest.0 && clock < newest.1;
        if !is_overtaken {
            *newest = (echo.stamp, clock);
        }
        is_overtaken
    }

    /// When the newest report of this `reporter` was made.
    pub fn reported_at(&self, reporter: &Key) -> Option<Stamp> {
        self.newest.get(reporter).map(|(echoed, _)| *echoed)
    }

    pub fn keep_only(&mut self, reporters: &[Key]) {
        let Self { newest, clocks: Clocks { leads, .. }, .. } = self;
        *newest = reporters.iter().filter_map(|it| Some((*it, *newest.get(it)?))).collect();
        *leads = reporters.iter().filter_map(|it| Some((*it, *leads.get(it)?))).collect();
    }

    pub fn is_recent(&self, echo: Echo, now: &BlockInfo, age_max: Span) -> bool {
        (self.term_min..=now.term).contains(&echo.term)
            && echo.stamp <= now.stamp
            && now.stamp.since(echo.stamp) <= age_max
    }
}

/// How far a reporter's clock is ahead of the stamps, in microseconds.
#[derive(Clone, Copy)]
pub(crate) struct Lead {
    least: i128,
    most: i128,
}

impl Lead {
    /// The `clock` was read between the stamps of `echo` and `now`.
    pub fn of(clock: Stamp, echo: Echo, now: Stamp) -> Self {
        let over = |stamp: Stamp| i128::from(clock.0) - i128::from(stamp.0);
        Self { least: over(now), most: over(echo.stamp) }
    }

    /// The least that it has fallen since it was at least `before`.
    pub fn fall_from(self, before: i128) -> Span {
        Span((before - self.most).clamp(0, LIEN_LIFE_MAX.0.into()) as u64)
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Clocks {
    /// The least lead that each reporter's last report showed.
    pub leads: Sorted<Key, i128>,
    outage: Option<Outage>,
    /// For how long the venue has run with a majority heard and some link that has yet to answer.
    timed_for: Span,
}

/// Whether the reporters may be about to change an outage's length.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Timing {
    Settled,
    /// A majority has timed it only moments ago.
    New,
    /// Those who have been heard disagree, so it has no length yet.
    Disputed,
}

/// An outage that no steady clock measured, until its length no longer matters.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Outage {
    /// Whether the venue's wall clocks went back, so that the stamps counted only what is certain.
    went_back: bool,
    leads_before: Sorted<Key, i128>,
    /// For each reporter that has been heard since: the most that its clock has gained, if it can tell.
    gains: Sorted<Key, Option<Span>>,
    length: Length,
}

/// What is known of the time that the stamps missed.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
enum Length {
    /// No majority has been heard.
    Unknown,
    Timed(Span),
    /// Those who have been heard disagree, and the others have this much running time left.
    Disputed {
        left: Span,
    },
}

impl Length {
    fn uncounted(self) -> Option<Span> {
        if let Self::Timed(uncounted) = self { Some(uncounted) } else { None }
    }

    fn is_disputed(self) -> bool {
        matches!(self, Self::Disputed { left: Span(1..) })
    }
}

pub(crate) fn majority(reporters: &[Key]) -> usize {
    reporters.len() / 2 + 1
}

impl Clocks {
    /// Whether a majority has shown its clocks, so that it could time an outage.
    pub fn are_known(&self, reporters: &[Key]) -> bool {
        reporters.iter().filter(|it| self.leads.contains_key(*it)).count() >= majority(reporters)
    }

    /// Whether there is an outage whose length still matters.
    pub fn has_outage(&self) -> bool {
        self.outage.is_some()
    }

    /// The time that the stamps missed in the last outage, by the reports so far.
    pub fn uncounted(&self) -> Span {
        self.outage.as_ref().and_then(|it| it.length.uncounted()).unwrap_or_default()
    }

    /// An outage's timing is new for `wait` after a majority is first heard.
    pub fn timing(&self, wait: Span) -> Timing {
        match self.length() {
            length if length.is_disputed() => Timing::Disputed,
            Length::Timed(_) if self.timed_for < wait => Timing::New,
            _ => Timing::Settled,
        }
    }

    fn length(&self) -> Length {
        self.outage.as_ref().map_or(Length::Unknown, |it| it.length)
    }

    /// The venue `ran` for so long since its last block. `is_any_link_in_doubt` says whether some
    /// link has yet to answer since the last outage.
    pub fn begin_block(&mut self, ran: Span, downtime: Downtime, is_any_link_in_doubt: bool) {
        if let Some(Outage { length: Length::Disputed { left }, .. }) = &mut self.outage {
            left.0 = left.0.saturating_sub(ran.0);
        }
        if !is_any_link_in_doubt {
            self.outage.take_if(|it| it.length.uncounted().is_some());
            self.timed_for = Span(0);
        } else if !matches!(self.length(), Length::Unknown) {
            self.timed_for.0 += ran.0;
        }
        if downtime == Downtime::Measured {
            return;
        }
        // An outage that nobody has timed yet becomes part of this one.
        let earlier = self.outage.take().filter(|it| match it.length {
            Length::Unknown => is_any_link_in_doubt,
            Length::Timed(_) => false,
            Length::Disputed { .. } => true,
        });
        let length = earlier.as_ref().map_or(Length::Unknown, |it| it.length);
        let went_back = earlier.as_ref().is_some_and(|it| it.went_back);
        self.outage = Some(Outage {
            went_back: went_back || downtime == Downtime::Unknown,
            leads_before: earlier.map_or_else(|| self.leads.clone(), |it| it.leads_before),
            gains: Sorted::default(),
            length,
        });
    }

    /// A new leader moves the stamps on by at least `leap`, however short the outage was.
    pub fn hear(&mut self, reporter: Key, lead: Lead, leap: Span) {
        self.leads.insert(reporter, lead.least);
        let Some(outage) = &mut self.outage else { return };
        let gain = outage.leads_before.get(&reporter).and_then(|before| {
            let (least, most) = (lead.least - before, lead.most - before);
            // This clock went back with the venue's, and so knows no more than they do.
            if outage.went_back && most < -(i128::from(leap.0) + TOLERANCE) {
                return None;
            }
            // Either side's clock may be set right later. Short of that, the first reading stands.
            let agrees = |it: &Span| (least..=most + TOLERANCE).contains(&i128::from(it.0));
            let first = outage.gains.get(&reporter).copied().flatten().filter(agrees);
            first.or(Some(Span(most.clamp(0, LIEN_LIFE_MAX.0.into()) as u64)))
        });
        outage.gains.insert(reporter, gain);
    }

    /// Takes the least gain that a majority does not exceed. One of them is honest, so it is enough.
    ///
    /// It may be too much if only a minority shows it. The others then have `patience` to settle that.
    /// After it the longer time is taken, since no credit may outlive its lien.
    pub fn time_outage(&mut self, reporters: &[Key], patience: Span) {
        let Some(outage) = &mut self.outage else { return };
        let heard = Vec::from_iter(reporters.iter().filter_map(|it| outage.gains.get(it).copied()));
        if heard.len() < majority(reporters) {
            return;
        }
        let mut gains = Vec::from_iter(heard.iter().copied().flatten());
        gains.sort_unstable();
        let timed = outage.length.uncounted();
        let most = match gains.get(majority(reporters) - 1) {
            Some(gain) => *gain,
            // Prices count again, so there must be an answer although too few clocks can tell.
            None if outage.went_back && timed.is_none() => LIEN_LIFE_MAX,
            None => timed.max(gains.last().copied()).unwrap_or_default(),
        };
        // More than a minority has gained this much, so an honest clock has.
        let minority = reporters.len() - majority(reporters);
        let vouched = gains.iter().rev().nth(minority).copied().unwrap_or_default();
        // Honest gains differ by the ages of their reports.
        let is_disputed = most.0 > vouched.0 + patience.0.max(TOLERANCE as u64);
        outage.length = match outage.length {
            Length::Timed(timed) if is_disputed => Length::Timed(timed.clamp(vouched, most)),
            _ if !is_disputed || heard.len() == reporters.len() => Length::Timed(most),
            Length::Unknown => Length::Disputed { left: patience },
            length if length.is_disputed() => length,
            _ => Length::Timed(most),
        };
    }
}
