//! Reads of a gate, which leave out the [payments](crate::payments) that no observer has yet.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use wire::{BlockInfo, GateView, Query, View};

use crate::execute::Reader;
use crate::node::Node;
use crate::payments::{Position, is_copied};

/// An observer syncs and reports a block well within this. A caller waits longer for any read.
const COPY_WAIT_MAX: Duration = Duration::from_millis(1_500);
const POLL: Duration = Duration::from_millis(20);

impl Node {
    /// Returns the block that an observer must reach before nothing is left out.
    pub(super) fn withhold_uncopied(&self, at: BlockInfo, gate: &mut GateView) -> Option<Position> {
        self.payments.withhold(at, gate, &self.copies())
    }

    /// The last block on the disk of each observer that follows the ledger.
    fn copies(&self) -> Vec<Position> {
        let reports = self.reports.of(&self.config.servers()).into_iter().flatten();
        reports.filter(|it| it.is_following(self.now())).filter_map(|it| it.kept.synced).collect()
    }
}

/// Passes linearizable `reads` on once the payments from before them can be shown, so that whoever has
/// redeemed sees the slot. They do not wait while no observer follows.
pub(super) async fn await_copies<T: Send + 'static>(
    node: Arc<Node>,
    reader: Reader,
    mut reads: UnboundedReceiver<T>,
    desk: UnboundedSender<T>,
) {
    let (mut batch, mut waits) = (vec![], JoinSet::new());
    while reads.recv_many(&mut batch, usize::MAX).await > 0 {
        let read = reader.visit(|state| {
            let state = state?;
            let Ok(View::Gate(gate)) = state.read(&Query::Gate).finish(state) else { return None };
            Some((state.block(), gate?))
        });
        let needed = read.await.and_then(|(at, mut gate)| node.withhold_uncopied(at, &mut gate));
        let (node, desk, batch) = (node.clone(), desk.clone(), std::mem::take(&mut batch));
        let must_wait = move |block| {
            let (copies, term) = (node.copies(), node.status.borrow().term);
            !copies.is_empty() && !is_copied(block, term, &copies)
        };
        waits.spawn(async move {
            let copied = async move {
                while needed.is_some_and(&must_wait) {
                    sleep(POLL).await;
                }
            };
            _ = timeout(COPY_WAIT_MAX, copied).await;
            batch.into_iter().for_each(|read| _ = desk.send(read));
        });
        while waits.try_join_next().is_some() {}
    }
}
