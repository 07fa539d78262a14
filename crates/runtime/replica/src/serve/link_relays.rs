//! Tells relays how each link is served, so that they can choose which to carry.

use parking_lot::Mutex;
use wire::stream::{LinkRelays, Response};
use wire::{Refusal, Role, Span};

use crate::node::Node;

/// However many relays ask, the report is made only this often.
const REPORT_GAP: Span = Span(20_000);

/// The last report, and when it was made.
#[derive(Default)]
pub struct RelayReports(Mutex<Option<(u64, Vec<LinkRelays>)>>);

impl RelayReports {
    pub fn answer(&self, node: &Node) -> Result<Response, Refusal> {
        if node.describe().role != Role::Leader {
            return Err(node.not_leader());
        }
        let (mut last, now) = (self.0.lock(), node.now());
        last.take_if(|(at, _)| now.saturating_sub(*at) > REPORT_GAP.0);
        if last.is_none() {
            *last = Some((now, report(node).ok_or_else(|| node.not_leader())?));
        }
        Ok(Response::LinkRelays(last.iter().flat_map(|(_, links)| links).copied().collect()))
    }
}

/// Lags are as of the last block, since no relay can help a venue that makes none.
fn report(node: &Node) -> Option<Vec<LinkRelays>> {
    let (head, counts) = (node.head.borrow().clone()?, node.metrics.relays.counts(node.now()));
    let links = head.links.iter().map(|link| link.view(&head.block)).map(|link| LinkRelays {
        peer: link.peer,
        relays: counts.get(&link.peer).copied().unwrap_or(0),
        lag: link.lag.map(|lag| lag.max(link.oldest_age())),
    });
    Some(links.collect())
}
