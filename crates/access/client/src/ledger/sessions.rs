//! Counting trades in their request ids, and barring those that were shed.
//!
//! A handle keeps its commands in order, so each has a [`Session`] of its own. A shed order is barred by
//! the session's next cancel. A handle does not wait for its caller to send one, but sends a barrier.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use wire::stream::{Request, Response};
use wire::*;

use super::Ledger;

/// An order waits no longer for its barrier, and is final at its deadline instead.
const BARRIER_TIME_MAX: Duration = Duration::from_millis(1_500);
/// After one is shed, none is sent for this long. A gateway checks each before the leader can refuse it.
const REST: Duration = Duration::from_secs(1);
/// How often a barrier looks whether the closes before it have been answered.
const CLOSES_GAP: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Sessions {
    rests_until: Mutex<Option<Instant>>,
    /// Of the signers whose shed orders wait for a barrier.
    barriers: Mutex<HashMap<Key, Arc<Barriers>>>,
}

/// A signer has one barrier under way at a time, and the next is for all that were shed meanwhile.
#[derive(Default)]
struct Barriers {
    /// The counts of the next and of the last.
    wanted: AtomicU64,
    sent: tokio::sync::Mutex<u64>,
}

/// One order's part in its signer's [`Barriers`].
struct Waiting<'a> {
    sessions: &'a Sessions,
    signer: Key,
    barriers: Arc<Barriers>,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let mut all = self.sessions.barriers.lock();
        if Arc::strong_count(&std::mem::take(&mut self.barriers)) == 2 {
            all.remove(&self.signer);
        }
    }
}

impl Ledger {
    /// Tries to have the venue bar an order that was counted here, and was shed.
    /// Only a replica's list says whether that came about.
    pub(super) async fn bar(&self, order: &Command, key: &SecretKey) {
        let Action::Trade { account, .. } = order.action else { return };
        let (sessions, signer, count) = (&self.0.sessions, order.signer, order.request.count());
        let barriers = sessions.barriers.lock().entry(signer).or_default().clone();
        let waiting = Waiting { sessions, signer, barriers };
        waiting.barriers.wanted.fetch_max(count + 1, Relaxed);
        let barring = async {
            let mut sent = waiting.barriers.sent.lock().await;
            if *sent > count || *sessions.rests_until.lock() > Some(Instant::now()) {
                return;
            }
            // It is just past the shed orders, so it bars no later call. Earlier ones are ahead of it on
            // the connection, but a shed close is sent again.
            let wanted = waiting.barriers.wanted.load(Relaxed);
            while self.0.lines.outbox.has_close_before(&signer, wanted) {
                sleep(CLOSES_GAP).await;
            }
            let Some(now) = self.now().await.ok().filter(|now| *now <= order.deadline) else {
                return;
            };
            let barrier = self.draft(Some(wanted), signer, Action::barrier(account), now);
            let barrier = Command { deadline: order.deadline, ..barrier }.sign(key);
            let answer = self.connection().await.call(&Request::Submit(barrier)).await;
            if answer == Some(Response::Refused(Refusal::Overloaded)) {
                *sessions.rests_until.lock() = Some(Instant::now() + REST);
            }
            *sent = wanted;
        };
        _ = timeout(BARRIER_TIME_MAX, barring).await;
    }
}
