//! What a follower does for clients that cannot reach the leader.
//!
//! It passes their connections on, so one client's broken route needs no new leader. It says that the
//! leader is out of reach only when it cannot connect there itself, so no caller can feign that.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use client::Endpoint;
use futures::future::join_all;
use host::frame::{self, FrameReader};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use wire::stream::ANSWER_BYTES_MAX;
use wire::{Key, ReplicaInfo};

use super::listener::one_to_end;
use crate::connection::Connection;
use crate::limits::{FORWARDED_MAX, GREETING_TIME_MAX};
use crate::node::Node;

/// The kernel accepts a connection, so even a busy leader's port answers well within this.
const CONNECT_TIME_MAX: Duration = Duration::from_millis(500);
/// The rest between two checks. A client that waits for a leader calls about as often.
const CHECK_GAP: Duration = Duration::from_millis(250);
/// How long a failed check counts, which leaves time for the next.
const MISS_MEMORY: Duration = Duration::from_millis(1_250);

pub struct Forwarding {
    replicas: watch::Receiver<Vec<ReplicaInfo>>,
    forwarded: Mutex<Vec<Weak<Connection>>>,
    leader_wanted: Notify,
    /// The term of a leader that it could not connect to, and until when that counts.
    missed: Mutex<Option<(u64, Instant)>>,
}

impl Forwarding {
    pub fn new(replicas: watch::Receiver<Vec<ReplicaInfo>>) -> Self {
        let (forwarded, leader_wanted, missed) = Default::default();
        Self { replicas, forwarded, leader_wanted, missed }
    }

    /// A client has asked for something that only a leader can do.
    pub fn note_call(&self) {
        self.leader_wanted.notify_one();
    }

    pub fn misses_leader_of(&self, term: u64) -> bool {
        self.missed.lock().is_some_and(|(of, until)| of == term && Instant::now() < until)
    }

    /// Tries the leader's port whenever clients ask a follower for it.
    pub async fn check_leader(self: Arc<Self>, node: Arc<Node>) {
        loop {
            self.leader_wanted.notified().await;
            let (term, own) = (node.status.borrow().term, node.config.replica);
            if let Some(leader) = node.leader().filter(|it| *it != own) {
                let replicas = self.replicas.borrow().clone();
                let tries = replicas.iter().enumerate().filter(|(seat, _)| *seat != own.index());
                let tries = tries.map(|(seat, it)| {
                    let connecting =
                        timeout(CONNECT_TIME_MAX, node.host.net.connect(&it.client_address));
                    async move { matches!(connecting.await, Ok(Ok(_))).then_some(seat) }
                });
                let reached = Vec::from_iter(join_all(tries).await.into_iter().flatten());
                // If it reaches no peer's port, the fault is on its own side.
                let is_missed = !reached.is_empty() && !reached.contains(&leader.index());
                *self.missed.lock() = is_missed.then(|| (term, Instant::now() + MISS_MEMORY));
            }
            sleep(CHECK_GAP).await;
        }
    }

    /// Copies frames between a client and the leader, if that is still the replica with this `identity`.
    pub async fn forward(
        &self,
        node: &Node,
        client: &Arc<Connection>,
        mut calls: FrameReader,
        identity: Key,
    ) -> io::Result<()> {
        let seat = node.leader().filter(|it| *it != node.config.replica);
        let leader = seat.and_then(|it| self.replicas.borrow().get(it.index()).map(Endpoint::from));
        let Some(leader) = leader.filter(|it| it.identity == Some(identity)) else { return Ok(()) };
        if !self.make_room_for(client, node.now()) {
            return Ok(());
        }
        let stream = timeout(GREETING_TIME_MAX, leader.dial(&node.host)).await??;
        let (mut answers, mut to_leader) = frame::split(stream, ANSWER_BYTES_MAX);
        let pass_calls = async {
            while let Some(call) = calls.next().await? {
                client.heard_at.store(node.now(), Relaxed);
                to_leader.queue(&call);
                while let Some(call) = calls.buffered()? {
                    to_leader.queue(&call);
                }
                to_leader.flush().await?;
            }
            Ok(())
        };
        let pass_answers = async {
            while let Some(answer) = answers.next().await? {
                client.outbox.room().await;
                client.outbox.send_frame(|frame| frame.extend_from_slice(&answer));
            }
            Ok(())
        };
        tokio::select! { ended = pass_calls => ended, ended = pass_answers => ended }
    }

    fn make_room_for(&self, client: &Arc<Connection>, now: u64) -> bool {
        let mut forwarded = self.forwarded.lock();
        let mut open = Vec::from_iter(forwarded.iter().filter_map(Weak::upgrade));
        if open.len() >= FORWARDED_MAX {
            let Some(leaving) = one_to_end(open.iter(), client.caller.source(), now) else {
                return false;
            };
            open.extract_if(.., |it| it.id == leaving).for_each(|it| it.outbox.cut_off());
        }
        client.heard_at.store(now, Relaxed);
        *forwarded = open.iter().chain([client]).map(Arc::downgrade).collect();
        true
    }
}
