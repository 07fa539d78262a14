//! The channels to the peers, as `openraft`'s network.
//!
//! No append has a deadline. A hung follower cannot be told from a slow one, and whatever was sent
//! again would pile up behind the first copy. A follower is given up only when it holds up a purge,
//! and is then sent one snapshot, at its own pace.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::future::{self, BoxFuture};
use futures::stream::{self, BoxStream, FuturesOrdered};
use futures::{FutureExt, Stream, StreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{Backoff, RPCOption, RaftNetworkFactory};
use openraft::network::{NetBackoff, NetSnapshot, NetStreamAppend, NetTransferLeader, NetVote};
use openraft::raft::{AppendEntriesRequest, AppendResult, SnapshotResponse};
use openraft::raft::{TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse};
use store::Store;

use crate::format::{Types, Vote};
use crate::leadership::Event;
use crate::net::protocol::{Append, Appended, Request, Response};
use crate::net::{NoAnswer, Traffic};
use crate::node::Node;
use crate::raft::{Snapshot, SnapshotFile};
use crate::snapshots::transfer;
use crate::{Member, Position, Seat};

/// What may be sent to one follower and not yet acknowledged. Past either limit entries wait, and
/// then leave together.
const WINDOW_BYTES: usize = 16 << 20;
const WINDOW_REQUESTS: usize = 1024;

pub(crate) struct Network {
    pub node: Arc<Node>,
    pub store: Store,
}

impl Network {
    fn client(&self, seat: u64, holder: &Member, traffic: Traffic) -> Client {
        // From here on nothing that an earlier holder of the seat says is counted.
        self.node.roster.learn(seat as Seat, holder);
        Client { node: self.node.clone(), store: self.store.clone(), seat: seat as Seat, traffic }
    }
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Client;

    async fn new_client(&mut self, seat: u64, holder: &Member) -> Client {
        self.client(seat, holder, Traffic::Log)
    }

    async fn new_heartbeat_client(&mut self, seat: u64, holder: &Member) -> Client {
        self.client(seat, holder, Traffic::Control)
    }
}

pub(crate) struct Client {
    node: Arc<Node>,
    store: Store,
    seat: Seat,
    traffic: Traffic,
}

type RpcResult<T> = Result<T, RPCError<Types>>;

fn unreachable() -> Unreachable<Types> {
    Unreachable::new(&NoAnswer)
}

impl Client {
    async fn canvass(&self, request: Request) -> RpcResult<VoteResponse<Types>> {
        let Node { roster, peers, tally, .. } = &*self.node;
        let (is_binding, voter) =
            (matches!(request, Request::Vote(_)), roster.incarnation(self.seat));
        match peers.call(self.seat, Traffic::Control, request).await {
            Ok(Response::Vote { ballot, granted: true, .. })
                if is_binding && !tally.lock().add(roster, ballot.term, self.seat, voter) =>
            {
                Err(unreachable().into())
            }
            Ok(Response::Vote { ballot, granted, last }) if !roster.is_superseded() => {
                Ok(VoteResponse::new(Vote::from(ballot), last.map(Position::raft), granted))
            }
            _ => Err(unreachable().into()),
        }
    }

    /// The purges that fall overdue from now on. Heartbeats hold none up.
    fn overdue_purges(&self) -> BoxStream<'static, u64> {
        if self.traffic != Traffic::Log {
            return stream::pending().boxed();
        }
        let purges = stream::unfold(self.node.overdue_purge.subscribe(), async |mut purge| {
            purge.changed().await.ok()?;
            let through = *purge.borrow_and_update();
            Some((through, purge))
        });
        purges.fuse().boxed()
    }

    /// Whether the follower's next entries wait, to leave as one batch.
    fn is_held(&self, context: &Context) -> bool {
        self.traffic == Traffic::Log
            && self.node.fanout.poll_released(self.seat, context).is_pending()
    }

    fn acknowledged(
        &self,
        bytes: usize,
        answer: Result<Response, NoAnswer>,
    ) -> RpcResult<AppendResult<Types>> {
        let answer = answer.ok().filter(|_| !self.node.roster.is_superseded());
        let Some(Response::Appended(result)) = answer else { return Err(unreachable().into()) };
        self.node.caution.in_step();
        self.node.note(Event::Acknowledged { by: self.seat, bytes });
        if let (Traffic::Log, Appended::Synced(Some(last))) = (self.traffic, &result) {
            self.node.fanout.acknowledged(self.seat, last.index);
        }
        Ok(result.into())
    }
}

impl NetStreamAppend<Types> for Client {
    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, RpcResult<BoxStream<'s, RpcResult<AppendResult<Types>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let mut requests = requests.fuse();
        let mut window = FuturesOrdered::new();
        // The index that each request in the window follows.
        let mut follows = VecDeque::new();
        let (mut window_bytes, mut has_begun) = (0, false);
        let mut overdue_purges = self.overdue_purges();
        let results = stream::poll_fn(move |context| {
            while window_bytes < WINDOW_BYTES
                && window.len() < WINDOW_REQUESTS
                && !(has_begun && self.is_held(context))
                && let Poll::Ready(Some(request)) = requests.poll_next_unpin(context)
            {
                let append = Append::from(request);
                if has_begun && self.traffic == Traffic::Log {
                    self.node.fanout.sent(self.seat, append.last_index());
                }
                // Past a stream's first request, an empty one only announces a commit. Its answer
                // would say nothing new, and would be a quarter of all messages.
                if std::mem::replace(&mut has_begun, true) && append.records.is_empty() {
                    self.node.peers.tell(self.seat, self.traffic, Request::Append(append));
                    continue;
                }
                let bytes = append.payload_bytes();
                window_bytes += bytes;
                follows.push_back(append.previous.map(|it| it.index));
                let call = self.node.peers.call(self.seat, self.traffic, Request::Append(append));
                window.push_back(call.map(move |answer| (bytes, answer)));
            }
            while let Poll::Ready(Some(through)) = overdue_purges.poll_next_unpin(context) {
                if follows.front().is_some_and(|&oldest| oldest < Some(through)) {
                    tracing::warn!(seat = self.seat, "a follower is too far behind for the log");
                    // Raft reads a closed stream to its end.
                    (window, follows, window_bytes) = Default::default();
                    return Poll::Ready(Some(Err(unreachable().into())));
                }
            }
            match window.poll_next_unpin(context) {
                Poll::Ready(Some((bytes, answer))) => {
                    window_bytes -= bytes;
                    follows.pop_front();
                    Poll::Ready(Some(self.acknowledged(bytes, answer)))
                }
                Poll::Ready(None) if requests.is_done() => Poll::Ready(None),
                _ => Poll::Pending,
            }
        });
        future::ok(results.boxed()).boxed()
    }
}

impl NetVote<Types> for Client {
    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<Types>> {
        self.canvass(Request::Vote(request.into())).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<Types>> {
        self.canvass(Request::PreVote(request.into())).await
    }
}

impl NetTransferLeader<Types> for Client {
    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<TransferLeaderResponse<Types>> {
        let request = Request::HandOver {
            from: (*request.from_leader()).into(),
            to: *request.to_node_id(),
            last: request.last_log_id().copied().map(Position::from),
        };
        let answer = self.node.peers.call(self.seat, Traffic::Control, request).await;
        answer.map(|_| Ok(())).map_err(|_| unreachable().into())
    }
}

impl NetSnapshot<Types> for Client {
    type SnapshotData = SnapshotFile;

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancelled: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let SnapshotFile::Current(file) = snapshot.snapshot else {
            unreachable!("only the current snapshot is sent")
        };
        tokio::select! {
            closed = cancelled => Err(closed.into()),
            sent = transfer::send(&self.node, &self.store, self.seat, vote.into(), file) => match sent {
                Ok(ballot) => Ok(SnapshotResponse::new(ballot.into())),
                Err(NoAnswer) => Err(unreachable().into()),
            },
        }
    }
}

impl NetBackoff<Types> for Client {
    fn backoff(&self) -> Option<Backoff> {
        None
    }
}
