//! The line that is shown each second while a drill runs.

use std::time::Duration;

use super::{millis, text};
use crate::measure::{Count, Latencies, Tally, Wait, slot_of};
use crate::scenario::Scenario;

const SECOND: Duration = Duration::from_secs(1);

pub struct Progress<'a> {
    scenario: &'a Scenario,
    /// The time and the answered orders and lien operations at the last line.
    last: (Duration, [u64; 2]),
}

impl<'a> Progress<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        Self { scenario, last: Default::default() }
    }

    pub fn line(&mut self, time: Duration, tally: &Tally, liquidated: u64) -> Option<String> {
        if time > self.scenario.duration {
            let first = std::mem::replace(&mut self.last.0, time) <= self.scenario.duration;
            return first.then(|| "waiting for what is on its way".to_owned());
        }
        let answered = [Count::OrdersAnswered, Count::LienOpsAnswered].map(|it| tally.get(it));
        let (then, before) = std::mem::replace(&mut self.last, (time, answered));
        let [orders, liens] =
            [0, 1].map(|it| (answered[it] - before[it]) as f64 / (time - then).as_secs_f64());
        let [order, credit] = [Wait::Order, Wait::Credit].map(|what| {
            let mut recent = Latencies::default();
            let slots =
                tally.slots(what).filter(|(slot, _)| *slot >= slot_of(time.saturating_sub(SECOND)));
            slots.for_each(|(_, waits)| recent.merge(waits));
            text::time(recent.p99().map(millis))
        });
        let events = self.scenario.events.iter().filter(|it| it.at <= time && it.until > then);
        let events: String = events.map(|event| format!("  {}", event.kind())).collect();
        Some(format!(
            "{:>4}s {orders:>7.0} orders/s  p99 {order:>8} {liens:>6.0} lien ops/s  credit p99 \
             {credit:>8} {liquidated:>6} liquidated{events}",
            time.as_secs()
        ))
    }
}
