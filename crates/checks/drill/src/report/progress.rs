//! The line that is shown each second while a drill runs.

use std::time::Duration;

use super::{millis, text};
use crate::measure::{Count, Tally, Wait};
use crate::scenario::Scenario;

pub struct Progress<'a> {
    scenario: &'a Scenario,
    /// The time of the last line.
    last: Duration,
}

impl<'a> Progress<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        Self { scenario, last: Default::default() }
    }

    /// `news` is what has finished since the last line, however long ago it was due.
    pub fn line(&mut self, time: Duration, news: &Tally, liquidated: u64) -> Option<String> {
        let then = std::mem::replace(&mut self.last, time);
        if time > self.scenario.duration {
            let is_first = then <= self.scenario.duration;
            return is_first.then(|| "waiting for what is on its way".to_owned());
        }
        let [orders, served, liens] =
            [Count::OrdersAnswered, Count::OrdersServed, Count::LienOpsAnswered]
                .map(|it| news.get(it) as f64 / (time - then).as_secs_f64());
        let [order, credit] =
            [Wait::Order, Wait::Credit].map(|it| text::time(news.waits(it).p99().map(millis)));
        let events = self.scenario.events.iter().filter(|it| it.at <= time && it.until > then);
        let events: String = events.map(|event| format!("  {}", event.kind())).collect();
        Some(format!(
            "{:>4}s {orders:>7.0} orders/s  p99 {order:>8} {liens:>6.0} lien ops/s  credit p99 \
             {credit:>8} {served:>7.0} served/s {liquidated:>6} liquidated{events}",
            time.as_secs()
        ))
    }
}

#[test]
fn a_line_shows_operations_that_finished_long_after_they_were_due() {
    let file = "duration = '60s'\n[population]\ntraders = 200\npositions = 400\nmarkets = 2";
    let (scenario, mut news) =
        (crate::scenario::Source::new(file).read().unwrap(), Tally::default());
    let ms = Duration::from_millis;
    for (what, late) in [(Wait::Order, 7_000), (Wait::Credit, 9_000)] {
        news.waited(what, ms(9_500), ms(5), 90);
        news.waited(what, ms(10_000 - late), ms(late), 10);
    }
    let line = Progress::new(&scenario).line(ms(10_000), &news, 0).unwrap();
    let words = Vec::from_iter(line.split_whitespace()).join(" ");
    assert!(words.contains("orders/s p99 7.0") && words.contains("credit p99 9.0"), "{line}");
}
