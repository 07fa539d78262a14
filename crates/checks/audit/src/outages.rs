//! The time that the venue's stamps missed in an outage, by its reporters' clocks.
//!
//! The venue must allow for the most that their reports can mean, and this finds the least. None of
//! it is saved or exported, so an audit checks only the outages that it has followed.

use std::collections::BTreeMap;

use wire::*;

use crate::commands::Accepted;
use crate::report::{Findings, require};

#[derive(Default)]
pub struct Outages {
    /// The last block.
    followed: u64,
    /// The most that each reporter's clock was ahead of the stamps at its last report, in microseconds.
    leads: BTreeMap<Key, i128>,
    /// The last outage that no steady clock measured.
    last: Option<Outage>,
}

struct Outage {
    term: u64,
    leads_before: BTreeMap<Key, i128>,
    /// What the clock of each reporter that has been heard since has surely gained.
    gains: BTreeMap<Key, Span>,
    is_timed: bool,
}

impl Outages {
    /// Follows a block of the venue, and returns the least time that its bounds must add to its
    /// stamps. That is `None` from an outage until a majority reports, while no price counts.
    pub fn follow(
        &mut self,
        Record { number, term, block, effects }: &Record,
        accepted: &[Accepted],
        reporters: &[Key],
        out: &mut Findings,
    ) -> Option<Span> {
        // After a gap in the records, or a restore, the venue goes by other reports than these.
        if std::mem::replace(&mut self.followed, *number) != effects.previous {
            (self.leads, self.last) = Default::default();
        }
        self.leads.retain(|reporter, _| reporters.contains(reporter));
        if block.version >= Version::V4 && block.downtime != Downtime::Measured {
            // It may be timed from either outage's start, so only what holds for both is sure.
            let earlier = self.last.take().filter(|it| !it.is_timed).map(|it| it.leads_before);
            let lead_before = |(reporter, lead): (&Key, &i128)| match &earlier {
                Some(earlier) => Some((*reporter, *lead.max(earlier.get(reporter)?))),
                None => Some((*reporter, *lead)),
            };
            let leads_before = self.leads.iter().filter_map(lead_before).collect();
            self.last =
                Some(Outage { term: *term, leads_before, gains: BTreeMap::new(), is_timed: false });
        }
        for (Signed { command: Command { signer, action, .. }, .. }, _) in accepted {
            let Action::TimedReport { echo, clock, .. } = action else { continue };
            let lead_over = |stamp: Stamp| i128::from(clock.0) - i128::from(stamp.0);
            self.leads.insert(*signer, lead_over(echo.stamp));
            let Some(outage) = &mut self.last else { continue };
            let is_new = echo.term >= outage.term;
            require!(out, is_new, BadPrice, "{signer}'s report from before an outage was accepted");
            let gain = outage.leads_before.get(signer).map_or(0, |it| lead_over(block.stamp) - it);
            outage.gains.insert(*signer, Span(gain.clamp(0, LIEN_LIFE_MAX.0.into()) as u64));
        }
        let Some(outage) = &mut self.last else { return Some(Span(0)) };
        let mut gains =
            Vec::from_iter(reporters.iter().filter_map(|it| outage.gains.get(it).copied()));
        gains.sort();
        let missed = gains.get(reporters.len() / 2).copied();
        outage.is_timed |= missed.is_some();
        outage.is_timed.then(|| missed.unwrap_or_default())
    }
}
