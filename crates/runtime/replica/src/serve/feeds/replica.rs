//! A replica's part in feeds: it encodes each block's events once, for feed servers, its own hub and
//! the hash of its effects.

use std::convert::Infallible;
use std::sync::Arc;

use client::Client;
use feeds::{Block, Encoder, Question};
use futures::future::BoxFuture;
use tokio::sync::OwnedSemaphorePermit;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};
use wire::stream::Response;
use wire::{LedgerServers, Refusal, Stamp};

use super::{Backend, Entrance, Feeds};
use crate::connection::Reply;
use crate::execute::Executed;
use crate::metrics::Stage;
use crate::node::Node;
use crate::records::{Checksum, Unhashed};
use crate::serve::reads::Reads;

pub enum News {
    Block(Arc<Executed>),
    /// The state has been replaced with the one after this block.
    Restored(u64),
}

struct OwnState {
    node: Arc<Node>,
    reads: Reads,
}

/// The way into a replica's feeds, and the task behind them.
pub fn of_replica(
    node: Arc<Node>,
    reads: Reads,
    mut news: UnboundedReceiver<News>,
    hashing: UnboundedSender<Unhashed>,
) -> (Entrance, impl Future<Output = ()>) {
    let client = Client::new(node.host.clone(), node.config.deployment.clone());
    let ledger = client.ledgers()[node.config.ledger.index()].clone();
    let backend = Arc::new(OwnState { node: node.clone(), reads });
    let mut feeds = Feeds::new(backend, ledger, *node.protocol(), node.metrics.feeds.clone());
    (feeds.entrance(), async move {
        let mut encoder = Encoder::default();
        loop {
            tokio::select! {
                biased;
                Some(news) = news.recv() => {
                    _ = hashing.send(learn(&node, &mut feeds, &mut encoder, news));
                }
                () = feeds.take_turn() => {}
            }
        }
    })
}

fn learn(node: &Node, feeds: &mut Feeds, encoder: &mut Encoder, news: News) -> Unhashed {
    match news {
        News::Block(block) => {
            let Executed { head, effects, .. } = &*block;
            let restored = head.restores.last().map_or(Stamp(0), |it| it.stamp);
            if feeds.entrance.newest().is_none_or(|it| it.height < head.block.height) {
                // Observers have the records from which the window can be filled again.
                let LedgerServers { feed_servers, observers, .. } = node.config.servers();
                feeds.hub.set_fallback(!feed_servers.is_empty() && !observers.is_empty());
            }
            let encoded = encoder.encode(head.block, restored, effects);
            match feeds.hub.is_read() {
                true => feeds.publish(encoded.group()),
                false => feeds.publish(encoded.clone()),
            }
            node.metrics.time(Stage::Feed, head.executed_at, node.now());
            Unhashed::Block { events: Checksum::of(encoded.list()), block }
        }
        News::Restored(block) => {
            let cause = format_args!("this replica has loaded the state after block {block}");
            feeds.hub.clear(&Refusal::unavailable(cause));
            Unhashed::Restored
        }
    }
}

impl Backend for OwnState {
    fn require_sound(&self) -> Result<(), Refusal> {
        self.node.require_sound()
    }

    fn last_block(&self) -> BoxFuture<'static, Result<u64, Refusal>> {
        let node = self.node.clone();
        Box::pin(async move {
            node.barrier().await?;
            Ok(node.head.borrow().as_ref().map_or(0, |head| head.block.number))
        })
    }

    fn ask(&self, question: Question, reply: Reply, turn: OwnedSemaphorePermit, hub: Entrance) {
        let asked = (question.query.clone(), question.consistency);
        self.reads.hand_over(reply, asked, turn, move |read| hub.answer(question.answer(read)));
    }
}

impl Entrance {
    /// Answers a call of `Events`, as fast as its reader goes, and returns why it had to stop.
    pub async fn stream_events(
        mut self,
        node: Arc<Node>,
        reply: Reply,
        after: Option<u64>,
    ) -> Refusal {
        let mut last: Option<Arc<Block>> = None;
        let Err(refusal): Result<Infallible, _> = async {
            loop {
                reply.connection.outbox.room().await;
                let next = {
                    let window = self.window.borrow_and_update();
                    match &last {
                        None => after.and_then(|it| window.after(it)?.next()).or(window.newest()),
                        Some(last) => {
                            let is_kept =
                                window.get(last.at.number).is_some_and(|it| it.at == last.at);
                            let rest = window.after(last.at.number).filter(|_| is_kept);
                            rest.ok_or_else(|| Refusal::unavailable("the next block is gone"))?
                                .next()
                        }
                    }
                    .cloned()
                };
                node.require_sound()?;
                match next {
                    Some(block) => {
                        reply.send(Response::Events(last.insert(block).events().clone()))
                    }
                    None => self.window.changed().await.map_err(Refusal::unavailable)?,
                }
            }
        }
        .await;
        refusal
    }
}
