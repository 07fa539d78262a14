//! Relays' traffic: each lane's proofs are read once, and each proof is delivered once.
//!
//! Nothing that one relay says is taken on trust for another. The shared stream starts where its
//! source says the lane ends, and only a delivery that the leader accepted stands in for a copy.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use client::{Ledger, Proofs};
use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::sync::broadcast;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use wire::stream::{Request, Response};
use wire::*;

use crate::Upstream;
use crate::limits::{CATCH_UP_TURN, PATIENCE, RELAY_CONNECTIONS_MAX};
use crate::pool::{Pool, User};
use crate::sharing::{Held, Live, Recent};
use crate::upstream::refusal_in;

/// A relay further behind than this many proofs catches up on a stream of its own.
const PROOFS_KEPT: usize = 16;
/// How long a delivery waits for another relay's copy, and how long that copy's answer stands.
const COPY_TIME: Duration = Duration::from_millis(50);
/// A relay's own copy goes to the leader this often all the same, so that the leader counts it.
const OWN_COPY_EVERY: Duration = Duration::from_secs(2);
/// The pause before a shared stream that was refused starts again.
const RESTART_PAUSE: Duration = Duration::from_millis(500);

type LaneId = (LedgerId, u8);

/// The lanes that leave one ledger, and the proofs lately delivered to it.
pub(crate) struct Lanes {
    shared: Live<LaneId, SharedStream>,
    deliveries: Recent<Hash, Result<Delivered, Refusal>>,
    own_streams: Arc<Pool<Proofs>>,
    /// For cursors that are not known to be on their lane. A false one uses up every turn that it gets.
    doubtful_streams: Arc<Pool<Proofs>>,
    leader_connections: Arc<Pool<Ledger>>,
}

struct SharedStream {
    proofs: broadcast::Sender<Arc<Proof>>,
    _filling: AbortOnDropHandle<()>,
}

/// One relay's place in a lane.
pub struct ProofReader {
    upstream: Arc<Upstream>,
    lane: LaneId,
    cursor: Cursor,
    shared: broadcast::Receiver<Arc<Proof>>,
    /// There while it is behind the shared stream.
    own_stream: Option<Arc<User<Proofs>>>,
    /// Whether a proof has shown that its cursor is on the lane.
    is_on_lane: bool,
    /// The next proof of that stream. It has a task, so that a relay that stops reading keeps no turn.
    fetching: Option<AbortOnDropHandle<client::Result<Proof>>>,
    _held: Arc<Held<LaneId, SharedStream>>,
}

/// One relay's own connection to a leader, which shares its checking time between connections.
pub struct Courier {
    upstream: Arc<Upstream>,
    leader: Arc<User<Ledger>>,
    /// When its own copy last went to the leader, by source and lane.
    sent: Mutex<BTreeMap<LaneId, Instant>>,
}

impl Default for Lanes {
    fn default() -> Self {
        Self {
            shared: Live::default(),
            deliveries: Recent::new(COPY_TIME),
            own_streams: Pool::new(RELAY_CONNECTIONS_MAX * 3 / 8),
            doubtful_streams: Pool::new(RELAY_CONNECTIONS_MAX / 8),
            leader_connections: Pool::new(RELAY_CONNECTIONS_MAX / 2),
        }
    }
}

impl Upstream {
    /// The proofs of this ledger's lane to a destination, from `cursor` on.
    pub fn proofs(self: &Arc<Self>, lane: LaneId, cursor: Cursor) -> ProofReader {
        let Ok(held) = self.lanes.shared.get(lane, || {
            let proofs = broadcast::Sender::new(PROOFS_KEPT);
            let filling = tokio::spawn(fill(self.follower.clone(), lane, proofs.clone()));
            Ok::<_, Infallible>(SharedStream { proofs, _filling: AbortOnDropHandle::new(filling) })
        });
        let (upstream, shared) = (self.clone(), held.proofs.subscribe());
        let own_stream = Some(self.lanes.doubtful_streams.user().into());
        ProofReader {
            upstream,
            lane,
            cursor,
            shared,
            own_stream,
            is_on_lane: false,
            fetching: None,
            _held: held,
        }
    }

    pub fn courier(self: &Arc<Self>) -> Arc<Courier> {
        let leader = self.lanes.leader_connections.user().into();
        Arc::new(Courier { upstream: self.clone(), leader, sent: Default::default() })
    }
}

async fn fill(source: Ledger, (destination, lane): LaneId, proofs: broadcast::Sender<Arc<Proof>>) {
    loop {
        let end = source.overview().await.ok().and_then(|overview| {
            let link = overview.value.links.iter().find(|link| link.peer == destination)?;
            Some(Cursor {
                epoch: link.own_epoch,
                applied: link.outbound.get(usize::from(lane))?.sent,
            })
        });
        if let Some(end) = end {
            let mut stream = source.proofs(destination, lane, end);
            while let Ok(proof) = stream.next().await {
                let _ = proofs.send(Arc::new(proof));
            }
        }
        sleep(RESTART_PAUSE).await;
    }
}

impl ProofReader {
    /// The next proof that continues from the last. It fails if the source refuses, or sends none,
    /// as for an epoch that it does not have.
    pub async fn next(&mut self) -> Result<Arc<Proof>, Refusal> {
        let next = timeout(self.upstream.silence_max, self.read()).await;
        next.map_err(|_| no_proofs())?
    }

    async fn read(&mut self) -> Result<Arc<Proof>, Refusal> {
        let proof = loop {
            if self.fetching.is_none() {
                self.fetching = self.own_stream.clone().map(|user| self.fetch(user));
            }
            tokio::select! {
                Some(proof) = OptionFuture::from(self.fetching.as_mut()) => {
                    self.fetching = None;
                    let proof = proof.map_err(Refusal::unavailable)?;
                    break Arc::new(proof.map_err(client::Error::into_refusal)?);
                }
                shared = self.shared.recv() => match shared {
                    Ok(proof) if continues(self.cursor, &proof) => {
                        (self.is_on_lane, self.own_stream, self.fetching) = (true, None, None);
                        break proof;
                    }
                    Ok(proof) if !self.is_on_lane && is_behind(self.cursor, &proof) => {
                        (self.is_on_lane, self.fetching) = (true, None);
                        self.own_stream = Some(self.upstream.lanes.own_streams.user().into());
                    }
                    _ => {
                        let pool = &self.upstream.lanes.own_streams;
                        self.own_stream.get_or_insert_with(|| pool.user().into());
                    }
                },
            }
        };
        self.cursor = self.cursor.past(&proof);
        Ok(proof)
    }

    fn fetch(&self, user: Arc<User<Proofs>>) -> AbortOnDropHandle<client::Result<Proof>> {
        let Self { lane: (destination, lane), cursor, .. } = *self;
        let (source, until) = (self.upstream.follower.clone(), self.upstream.silence_max);
        let take_turns = async move {
            loop {
                let mut own = user.borrow(|| source.proofs(destination, lane, cursor)).await;
                let next = timeout(CATCH_UP_TURN, own.connection.next()).await;
                own.give_back(matches!(next, Ok(Ok(_))));
                if let Ok(next) = next {
                    return next;
                }
            }
        };
        let limited = async move { timeout(until, take_turns).await.map_err(|_| no_proofs())? };
        AbortOnDropHandle::new(tokio::spawn(limited))
    }
}

fn no_proofs() -> Refusal {
    Refusal::unavailable("the lane's source sends no proofs from this cursor")
}

/// Whether `cursor` is an earlier place on the lane of `proof`.
fn is_behind(cursor: Cursor, proof: &Proof) -> bool {
    let Checkpoint { lane_epoch, epoch, .. } = proof.certificate.checkpoint;
    (lane_epoch..=epoch).contains(&cursor.epoch) && Some(cursor.applied) <= proof.lane_size()
}

/// Whether a relay that has read up to `cursor` misses nothing by taking `proof` next.
fn continues(cursor: Cursor, proof: &Proof) -> bool {
    let follows = match proof.run.messages.is_empty() {
        true => proof.lane_size().is_some_and(|size| size <= cursor.applied),
        false => (proof.run.start..=proof.run.end()).contains(&cursor.applied),
    };
    follows && proof.certificate.checkpoint.epoch == cursor.epoch
}

impl Courier {
    /// Asks the leader where a lane stands.
    pub async fn cursor(self: Arc<Self>, source: LedgerId, lane: u8) -> Result<Cursor, Refusal> {
        match self.call(Request::Cursor { source, lane }).await {
            Response::Cursor(cursor) => Ok(cursor),
            other => Err(refusal_in(other)),
        }
    }

    /// Gives the leader a proof, unless another relay has just given it the very same.
    pub async fn deliver(self: Arc<Self>, proof: Proof) -> Result<Delivered, Refusal> {
        let (upstream, digest) = (self.upstream.clone(), Hash::of(&[&encode(&proof)]));
        let lane = (proof.certificate.checkpoint.source, proof.run.lane);
        let is_counted =
            self.sent.lock().get(&lane).is_some_and(|at| at.elapsed() < OWN_COPY_EVERY);
        let own = self.forward(lane, proof);
        let Some(copy) = upstream.lanes.deliveries.find(&digest) else {
            return upstream.lanes.deliveries.get(digest, own).await;
        };
        match timeout(COPY_TIME, copy).await {
            Ok(Ok(delivered)) if is_counted => {
                upstream.metrics.shared_proofs.inc();
                Ok(Delivered { is_news: false, ..delivered })
            }
            _ => own.await,
        }
    }

    async fn forward(self: Arc<Self>, lane: LaneId, proof: Proof) -> Result<Delivered, Refusal> {
        match self.call(Request::Deliver(proof)).await {
            Response::Delivered(delivered) => {
                self.sent.lock().insert(lane, Instant::now());
                Ok(delivered)
            }
            other => Err(refusal_in(other)),
        }
    }

    /// It has a task, so that a relay that stops reading keeps no turn.
    async fn call(&self, request: Request) -> Response {
        let (user, leader) = (self.leader.clone(), self.upstream.leader.clone());
        let call = AbortOnDropHandle::new(tokio::spawn(async move {
            let Ok(own) = timeout(PATIENCE, user.borrow(|| leader.separate())).await else {
                return Response::Refused(Refusal::Overloaded);
            };
            let response = own.connection.forward(&request).await;
            own.give_back(matches!(response, Response::Delivered(_)));
            response
        }));
        call.await.unwrap_or_else(|error| Response::Refused(Refusal::unavailable(error)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proof_without_messages_continues_only_a_reader_that_has_them_all() {
        let vectors: serde_json::Value =
            serde_json::from_str(include_str!("../../../../docs/proof-vectors.json")).unwrap();
        let mut all = vectors["proofs"].as_array().unwrap().iter();
        let overlapping = all.find(|it| it["name"] == "a run that overlaps them").unwrap();
        let mut proof: Proof = serde_json::from_value(overlapping["proof"].clone()).unwrap();
        let taken = |proof: &Proof| {
            Vec::from_iter((0..7).filter(|&applied| continues(Cursor { epoch: 0, applied }, proof)))
        };
        assert_eq!(taken(&proof), [2, 3, 4, 5]);
        proof.run = Run { lane: 0, start: 0, messages: vec![], boundary: vec![] };
        assert_eq!(taken(&proof), [5, 6]);
    }
}
