//! Feeds over a WebSocket. A socket is written to only as fast as it reads.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::{Request, State};
use axum::response::Response as HttpResponse;
use futures::{FutureExt, SinkExt, StreamExt};
use gateway::limits::{IDLE_TIME_MAX, JUNK_COST, SUBSCRIPTION_COST};
use gateway::{Gateway, Permit, Step, Subscriptions};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, interval_at};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use wire::stream::{FeedMark, Response, Resume};
use wire::{BlockInfo, Event, Key, LedgerId, MarketId, Refusal, Stamp, Topic, View};

use crate::json::parse;
use crate::problem::{Problem, malformed};
use crate::websocket::{self, Error, Message, WebSocket};

const PING_EVERY: Duration = Duration::from_secs(20);
/// How many messages that are ready together leave before the socket is read again.
const BURST_MAX: usize = 256;

/// What a client sends. It chooses each subscription's `id`.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum FeedRequest {
    Subscribe {
        id: u64,
        /// The venue unless given.
        #[serde(default)]
        ledger: LedgerId,
        topic: FeedTopic,
        resume: Option<Resume>,
    },
    Unsubscribe {
        id: u64,
    },
    /// Asks how far this socket's feeds have come, on each of their ledgers.
    Mark {},
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum FeedTopic {
    Account { account: Key },
    Collateral { account: Key },
    Margin { account: Key },
    Book { market: MarketId },
    Trades { market: MarketId },
    Prices,
    Links,
}

/// What the gateway sends. Snapshots and updates also have an `id` and a `sequence`.
#[derive(Serialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum FeedMessage {
    Snapshot {
        at: BlockInfo,
        view: View,
    },
    Update {
        at: BlockInfo,
        events: Vec<Event>,
    },
    Error {
        id: Option<u64>,
        error: Refusal,
    },
    /// Every open feed of `ledger` has been sent all its updates up to `block`, and may resume from there.
    Mark {
        ledger: LedgerId,
        block: u64,
        stamp: Stamp,
    },
}

type Numbered = (u64, Arc<Step>);

struct Socket {
    gateway: Gateway,
    socket: WebSocket,
    subscriptions: Subscriptions<Numbered>,
    permit: Permit,
}

pub fn routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new().routes(routes!(feeds))
}

/// Open a WebSocket for feeds
///
/// Send `FeedRequest`s and receive `FeedMessage`s, as JSON text.
#[utoipa::path(get, path = "/v1/feeds", responses((status = SWITCHING_PROTOCOLS, description = "The socket is open")))]
async fn feeds(
    State(gateway): State<Gateway>,
    Extension(permit): Extension<Permit>,
    request: Request,
) -> Result<HttpResponse, Problem> {
    let (response, opening) = websocket::accept(request)?;
    tokio::spawn(permit.clone().serve(async move {
        let Ok(socket) = opening.await else { return };
        let subscriptions = Subscriptions::default();
        let mut socket = Socket { gateway, socket, subscriptions, permit };
        if let Err(error) = socket.run().await {
            tracing::debug!(%error, "a WebSocket ended");
        }
    }));
    Ok(response)
}

impl Socket {
    async fn run(&mut self) -> Result<(), Error> {
        let mut heard = Instant::now();
        let mut pings = interval_at(heard + PING_EVERY, PING_EVERY);
        loop {
            tokio::select! {
                message = async { self.permit.throttle.restored().await; self.socket.next().await } => {
                    let Some(message) = message else { return Ok(()) };
                    heard = Instant::now();
                    self.receive(message).await?;
                }
                Some(first) = self.subscriptions.next() => self.publish_ready(first).await?,
                _ = pings.tick() => match heard.elapsed() < IDLE_TIME_MAX {
                    true => self.socket.send(Message::Ping(Default::default())).await?,
                    false => return self.socket.close(None).await,
                },
            }
        }
    }

    /// Gathers the steps that are ready into few writes.
    async fn publish_ready(
        &mut self,
        first: (u64, Result<Numbered, Refusal>),
    ) -> Result<(), Error> {
        self.publish(first).await?;
        for _ in 1..BURST_MAX {
            let Some(Some(next)) = self.subscriptions.next().now_or_never() else { break };
            self.publish(next).await?;
        }
        self.socket.flush().await
    }

    /// A step is turned into JSON once, and each reader's own two fields go in front.
    async fn publish(&mut self, (id, item): (u64, Result<Numbered, Refusal>)) -> Result<(), Error> {
        let admitted = item.and_then(|(sequence, step)| {
            Ok((self.permit.room_for(step.text(render).len())?, sequence, step))
        });
        match admitted {
            Ok((_room, sequence, step)) => {
                let own = format!(r#"{{"id":{id},"sequence":{sequence},"#);
                websocket::feed_text(&mut self.socket, own, &step.text(render)[1..]).await
            }
            Err(refusal) => {
                self.subscriptions.remove(id);
                self.socket.feed(error(Some(id), refusal)).await
            }
        }
    }

    async fn receive(&mut self, message: Result<Message, Error>) -> Result<(), Error> {
        self.permit.throttle.charge(SUBSCRIPTION_COST);
        let request = match message {
            Ok(Message::Text(text)) => parse(text.as_bytes()),
            Ok(Message::Binary(_)) => Err(malformed("send JSON as text messages")),
            Ok(_) => return Ok(()),
            Err(broken) => {
                self.socket.send(error(None, malformed(&broken))).await?;
                return websocket::close_for(&mut self.socket, &broken).await.and(Err(broken));
            }
        };
        let (id, done) = match request {
            Ok(FeedRequest::Subscribe { id, ledger, topic, resume }) => {
                (Some(id), self.subscribe(id, ledger, topic, resume))
            }
            Ok(FeedRequest::Unsubscribe { id }) => {
                self.subscriptions.remove(id);
                return Ok(());
            }
            Ok(FeedRequest::Mark {}) => return self.send_marks().await,
            Err(refusal) => (None, Err(refusal)),
        };
        let Err(refusal) = done else { return Ok(()) };
        self.gateway.metrics().junk.inc();
        self.permit.throttle.charge_junk(JUNK_COST);
        self.socket.send(error(id, refusal)).await
    }

    /// Each ledger numbers its own blocks. With no feed to mark, the answer is the venue's block 0.
    async fn send_marks(&mut self) -> Result<(), Error> {
        let ledgers = self.subscriptions.ledgers();
        let otherwise = ledgers.is_empty().then_some(LedgerId::VENUE);
        for ledger in ledgers.into_iter().chain(otherwise) {
            let FeedMark { sent_through: block, newest: stamp, .. } =
                self.subscriptions.mark(ledger);
            let mark = FeedMessage::Mark { ledger, block, stamp };
            self.socket.feed(Message::text(json(&mark))).await?;
        }
        self.socket.flush().await
    }

    fn subscribe(
        &mut self,
        id: u64,
        ledger: LedgerId,
        topic: FeedTopic,
        resume: Option<Resume>,
    ) -> Result<(), Refusal> {
        self.subscriptions.remove(id);
        let upstream = self.gateway.upstream(ledger)?;
        let topic = match topic {
            FeedTopic::Margin { account } => {
                return self.subscriptions.add(id, upstream.margin(account, resume)?.boxed());
            }
            FeedTopic::Account { account } => Topic::Account { account },
            FeedTopic::Collateral { account } => Topic::Collateral { account },
            FeedTopic::Book { market } => Topic::Book { market },
            FeedTopic::Trades { market } => Topic::Trades { market },
            FeedTopic::Prices => Topic::Prices,
            FeedTopic::Links => Topic::Links,
        };
        self.subscriptions.add_feed(id, upstream.subscribe(topic, resume)?, |numbered| numbered)
    }
}

fn render(step: Response) -> String {
    match step {
        Response::Snapshot { at, view, .. } => json(&FeedMessage::Snapshot { at, view }),
        Response::Update { at, events, .. } => json(&FeedMessage::Update { at, events }),
        _ => unreachable!("a step is a snapshot or an update"),
    }
}

fn error(id: Option<u64>, error: Refusal) -> Message {
    Message::text(json(&FeedMessage::Error { id, error }))
}

fn json(message: &FeedMessage) -> String {
    serde_json::to_string(message).expect("every field has a JSON form")
}
