//! The lines of the report.

use std::time::Duration;

use wire::{Effects, Event, Span};

/// The blocks of one line of the report.
#[derive(Default)]
pub struct Stretch {
    times: Vec<Duration>,
    commands: usize,
    trades: usize,
    seizures: usize,
}

impl Stretch {
    pub fn add(&mut self, took: Duration, effects: &Effects) {
        self.times.push(took);
        self.commands += effects.receipts.len();
        for event in &effects.events {
            self.trades += usize::from(matches!(event, Event::Trade { .. }));
            self.seizures += usize::from(matches!(event, Event::Seizure { .. }));
        }
    }

    pub fn print(mut self, until: Span, length: Span) {
        self.times.sort();
        let busy: Duration = self.times.iter().sum();
        let at = |share: usize| self.times[(self.times.len() - 1) * share / 100];
        println!(
            "{:>4} s  busy {:>3.0}%  block p99 {:>7.2?} max {:>7.2?}  {:>7} commands {:>7} trades {:>6} seizures",
            Duration::from(until).as_secs(),
            100.0 * busy.div_duration_f64(length.into()),
            at(99),
            at(100),
            self.commands,
            self.trades,
            self.seizures,
        );
    }
}
