//! Everything that was observed of a history, in a form that tests can tamper with.

use tidewater_audit::{Auditor, Moment, Observation, Report};
use wire::*;

#[derive(Clone)]
pub struct Tape {
    pub deployment: Deployment,
    /// In the order in which they committed.
    pub records: Vec<(LedgerId, Moment, Record)>,
    /// Observed before any record.
    pub told: Vec<Observation>,
    /// Observed after them all.
    pub told_last: Vec<Observation>,
}

impl Tape {
    pub fn observations(&self) -> Vec<Observation> {
        let records =
            self.records.iter().map(|(id, at, record)| Observation::record(*id, *at, record));
        self.told.iter().cloned().chain(records).chain(self.told_last.clone()).collect()
    }

    pub fn audit(&self) -> Report {
        audit(&self.deployment, self.observations())
    }

    /// The audit of someone who has these exported states, and no earlier record of their ledgers.
    pub fn audit_from(&self, states: &[Observation]) -> Report {
        let is_kept = |(id, _, record): &&(LedgerId, Moment, Record)| {
            !states.iter().any(|it| {
                matches!(it, Observation::State { ledger, at, .. }
                    if ledger == id && (record.term, record.number) <= (at.term, at.number))
            })
        };
        let rest = Self {
            records: self.records.iter().filter(is_kept).cloned().collect(),
            ..self.clone()
        };
        audit(&self.deployment, states.iter().cloned().chain(rest.observations()))
    }

    pub fn of(&mut self, ledger: LedgerId) -> impl DoubleEndedIterator<Item = &mut Record> {
        self.records.iter_mut().filter(move |(id, ..)| *id == ledger).map(|(.., record)| record)
    }

    /// The first record of `ledger` with such an event.
    pub fn record_with(
        &mut self,
        ledger: LedgerId,
        wanted: impl Fn(&Event) -> bool,
    ) -> &mut Record {
        self.of(ledger)
            .find(|record| record.effects.events.iter().any(&wanted))
            .expect("such an event")
    }

    pub fn events(&mut self, ledger: LedgerId) -> impl DoubleEndedIterator<Item = &mut Event> {
        self.of(ledger).flat_map(|record| &mut record.effects.events)
    }
}

pub fn audit(
    deployment: &Deployment,
    observations: impl IntoIterator<Item = Observation>,
) -> Report {
    let mut auditor = Auditor::new(deployment);
    for observation in observations {
        auditor.observe(observation);
    }
    auditor.finish()
}

/// Changes the first of a ledger's events that matches a pattern.
macro_rules! change {
    ($tape:expr, $ledger:expr, $pattern:pat $(if $guard:expr)? => $change:expr) => {
        $tape.events($ledger).find_map(|event| match event {
            $pattern $(if $guard)? => { $change; Some(()) }
            _ => None,
        }).expect("such an event")
    };
}
pub(crate) use change;
