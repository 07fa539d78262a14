//! The metric that shows a price reporter has stopped, while the others still cover for it.

use prometheus_client::registry::Registry;
use wire::{ListedReporter, Query, View};

use super::gauges::Labelled;
use crate::execute::LiveState;
use crate::metrics::metric;

pub fn ask(state: &mut dyn LiveState) -> Option<Vec<ListedReporter>> {
    match state.read(&Query::Reporters).finish(state) {
        Ok(View::Reporters(reporters)) => Some(reporters),
        _ => None,
    }
}

pub fn read(registry: &mut Registry, reporters: &[ListedReporter]) {
    let silent: Labelled =
        metric(registry, "reporter_silent", "1 while the price reporter's last report is too old");
    for reporter in reporters {
        silent.get_or_create(&[("reporter", reporter.key.to_string())]).set(reporter.silent.into());
    }
}
