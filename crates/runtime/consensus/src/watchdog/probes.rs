//! Finds out whether large packets pass between a leader and its followers.
//!
//! A machine with a wrong MTU loses its clients' large calls too. Its blocks then stay small, and commit.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tokio::time::sleep;

use crate::net::Traffic;
use crate::net::protocol::{Request, Response};
use crate::node::Node;
use crate::{SEATS, Seat};

/// It fills two whole packets of Ethernet.
const PAYLOAD: &[u8] = &[0; 4 << 10];
const GAP: Duration = Duration::from_secs(2);

/// By seat, whether the last probe has yet to come back.
#[derive(Default)]
pub(super) struct Probes([AtomicBool; SEATS]);

impl Probes {
    /// Probes every follower, for ever, on the connection where a lost one holds up least.
    pub async fn run(&self, node: &Node) {
        let keep_probing = |seat: Seat| async move {
            let is_out = &self.0[usize::from(seat)];
            loop {
                sleep(GAP).await;
                is_out.store(true, Relaxed);
                let probe = Request::Probe(Bytes::from_static(PAYLOAD));
                let answer = node.peers.call(seat, Traffic::Snapshot, probe).await;
                is_out.store(!matches!(answer, Ok(Response::Piece(_))), Relaxed);
            }
        };
        join_all(node.peers.seats().map(keep_probing)).await;
    }

    pub fn unanswered(&self) -> [bool; SEATS] {
        self.0.each_ref().map(|it| it.load(Relaxed))
    }
}
