//! Callers take turns at the venue's room for revocations.
//!
//! The ledger cannot share that room, since revocations are signed by throwaway keys. So they are passed
//! on no faster than they expire, and it never fills.

use std::sync::Arc;
use std::time::Duration;

use admission::turns::Turns;
use host::Throttle;
use tokio::sync::OwnedSemaphorePermit;
use wire::Span;

use super::Services;
use crate::lead::Submission;

/// A timer is late by about a millisecond, which must not slow the pace.
const CREDIT: Duration = Duration::from_millis(20);
/// A client waits no longer for its revocation.
const WAIT_MAX: Duration = Duration::from_secs(1);

pub struct Revocations {
    turn: Turns,
    pace: Throttle,
}

impl Default for Revocations {
    fn default() -> Self {
        Self { turn: Turns::new(1), pace: Throttle::new(CREDIT) }
    }
}

/// Passes on a revocation of that [`cost`](ledger::revocation_cost), in its caller's turn.
pub async fn submit(
    services: Arc<Services>,
    call: Submission,
    cost: Span,
    _room: OwnedSemaphorePermit,
) {
    let Revocations { turn, pace } = &services.revocations;
    let Some(_turn) = turn.take(&call.reply.connection.caller, WAIT_MAX).await else {
        return call.shed();
    };
    pace.restored().await;
    pace.charge(cost.into());
    services.submit(vec![call]).await;
}
