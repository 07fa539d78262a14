//! Making request ids.
//!
//! An id begins with a number, which may tell [which of two calls came first](crate::overtaking).
//! If its command opens risk, it ends with a hash of the secret that revokes it.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use wire::{Action, Hash, OrderSecret, RequestId, Stamp};

use super::Ledger;

#[derive(Default)]
pub(super) struct Requests {
    /// What the secrets of a client's orders are derived from.
    seed: OnceLock<[u8; 16]>,
    calls: OnceLock<AtomicU64>,
}

impl Ledger {
    /// The secret of an order whose request id this client made.
    pub fn secret_of(&self, request: RequestId) -> OrderSecret {
        let seed = self.0.requests.seed.get_or_init(|| self.host().random.bytes());
        let hash = Hash::of(&[seed, &request.0[..8]]);
        OrderSecret(*hash.0.first_chunk().expect("a hash is longer"))
    }

    /// Counts a trade that is to be sent now. One that is only signed may be sent at any time.
    pub(super) fn count_call(&self, action: &Action) -> Option<u64> {
        let start = || u64::from_be_bytes(self.host().random.bytes()).into();
        let next = || self.0.requests.calls.get_or_init(start).fetch_add(1, Relaxed);
        matches!(action, Action::Trade { .. }).then(next)
    }

    pub(super) fn new_request(
        &self,
        call: Option<u64>,
        action: &Action,
        deadline: Stamp,
    ) -> RequestId {
        let mut id = RequestId(self.host().random.bytes());
        let start = call.unwrap_or(id.number()).to_be_bytes();
        id.0[..8].copy_from_slice(&start);
        if action.opens_risk() { self.secret_of(id).request(start, deadline) } else { id }
    }
}
