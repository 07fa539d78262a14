//! Takes connections of every kind, up to one limit for them all.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use admission::turns::Caller;
use bytes::Bytes;
use host::frame::FrameReader;
use host::{Listener, Stream, Throttle};
use prometheus_client::metrics::counter::Counter;
use tokio_util::sync::CancellationToken;
use wire::{ProofFault, Refusal};

use crate::Gateway;
use crate::limits::{JUNK_COST, UNSENT_BYTES_PAUSE};
use crate::pacer::{Pacer, threads};
use crate::places::Place;
use crate::unsent::{Room, Unsent};

/// The pause after failing to accept, which is usually for want of file descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// How many connections are accepted together for each thread, before other work has a turn. A crowd
/// that arrives at once thus waits in the kernel's queue, and not ahead of those who are connected.
const ACCEPTS_PER_THREAD: usize = 2;
/// How often a large request that found no room looks again.
const ROOM_PAUSE: Duration = Duration::from_millis(50);

/// One connection's place under the limit. It is free again when the last clone is dropped.
#[derive(Clone)]
pub struct Permit {
    _place: Arc<Place>,
    /// Who it is, wherever connections take turns.
    pub caller: Caller,
    /// Slows the connection when it sends junk, or opens subscriptions too fast.
    pub throttle: Arc<Throttle>,
    pub(crate) pacer: Pacer,
    junk: Counter,
    unsent: Unsent,
    unfinished: Unsent,
    cut_off: CancellationToken,
    draining: CancellationToken,
}

impl Permit {
    /// Slows the connection if `refusal` shows that it sent junk.
    pub fn charge_for(&self, refusal: &Refusal) {
        if is_junk(refusal) {
            self.junk.inc();
            self.throttle.charge_junk(JUNK_COST);
        }
    }

    /// Room for an answer of `bytes` to wait for this connection's reader.
    pub fn room_for(&self, bytes: usize) -> Result<Option<Room>, Refusal> {
        self.unsent.reserve(bytes, &self.cut_off)
    }

    /// Waits for room for a request of `bytes` to arrive.
    pub async fn room_to_receive(&self, bytes: usize) -> Option<Room> {
        loop {
            match self.unfinished.reserve(bytes, &self.cut_off) {
                Ok(room) => return room,
                Err(_) => tokio::time::sleep(ROOM_PAUSE).await,
            }
        }
    }

    /// The next frame. A large one holds `room` until it is whole. Cancel-safe.
    pub(crate) async fn receive(
        &self,
        reader: &mut FrameReader,
        room: &mut Option<Room>,
    ) -> io::Result<Option<Bytes>> {
        if room.is_none()
            && let Some(bytes) = reader.unfinished_at(UNSENT_BYTES_PAUSE).await?
        {
            *room = self.room_to_receive(bytes).await;
        }
        let frame = reader.next().await;
        *room = None;
        frame
    }

    /// Ends when the gateway begins to stop. The connection should then finish its calls, and close.
    pub fn draining(&self) -> impl Future<Output = ()> + use<> {
        self.draining.clone().cancelled_owned()
    }

    /// Runs `serving`, unless the connection is first cut off to make room for others.
    pub async fn serve<T>(self, serving: impl Future<Output = T>) -> Option<T> {
        self.cut_off.run_until_cancelled(serving).await
    }
}

impl Gateway {
    /// Gives each connection to `serve` in a task of its own, until the gateway drains.
    pub async fn accept<F>(
        &self,
        mut listener: Box<dyn Listener>,
        serve: impl Fn(Stream, Permit) -> F,
    ) where
        F: Future<Output = io::Result<()>> + Send + 'static,
    {
        let (at_once, mut count) = (ACCEPTS_PER_THREAD * threads(), 0);
        while let Some(accepted) = self.0.draining.run_until_cancelled(listener.accept()).await {
            match accepted {
                Ok((stream, from)) => {
                    let Some(place) = self.0.places.take(&from) else {
                        tracing::debug!(from, "a connection was closed for want of room");
                        continue;
                    };
                    let cut_off = CancellationToken::new();
                    let recalled = cut_off.clone();
                    let permit = Permit {
                        _place: Arc::new(place),
                        caller: Caller::new(&from, move || recalled.cancel()),
                        throttle: Arc::new(self.0.throttle.sibling()),
                        pacer: self.0.pacer.clone(),
                        junk: self.0.metrics.junk.clone(),
                        unsent: self.0.unsent.clone(),
                        unfinished: self.0.unfinished.clone(),
                        cut_off,
                        draining: self.0.draining.child_token(),
                    };
                    let serving = permit.clone().serve(Box::pin(serve(stream, permit)));
                    tokio::spawn(async move {
                        if let Some(Err(error)) = serving.await {
                            tracing::debug!(%error, from, "a connection ended");
                        }
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "a connection could not be accepted");
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                }
            }
            count = (count + 1) % at_once;
            if count == 0 {
                tokio::task::yield_now().await;
            }
        }
    }
}

/// Whether no honest client earns this refusal often. A relay meets gaps at every failover.
fn is_junk(refusal: &Refusal) -> bool {
    match refusal {
        Refusal::BadProof { fault } => *fault != ProofFault::Gap,
        _ => matches!(
            refusal,
            Refusal::BadSignature | Refusal::Malformed { .. } | Refusal::PastLimit { .. }
        ),
    }
}
