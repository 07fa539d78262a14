//! Feeds over a WebSocket. A socket is written to only as fast as it reads.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use axum::extract::ws::rejection::WebSocketUpgradeRejection;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::response::Response as HttpResponse;
use futures::{FutureExt, SinkExt, StreamExt};
use gateway::limits::{IDLE_TIME_MAX, JUNK_COST, SUBSCRIPTION_COST};
use gateway::{Allowance, Gateway, Seat, Step, Subscriptions};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, interval_at};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use wire::stream::{FeedPosition, Response};
use wire::{BlockInfo, Event, Key, LedgerId, MarketId, Refusal, Topic, View};

use crate::json::parse;
use crate::problem::{Problem, malformed};

const PING_EVERY: Duration = Duration::from_secs(20);
/// The largest message that a client may send, and the buffer that each socket reads into.
const MESSAGE_BYTES_MAX: usize = 4_096;
const READ_BYTES: usize = 512;
/// How many messages that are ready together leave before the socket is read again.
const BURST_MAX: usize = 256;
const WRITE_BYTES: usize = 16 << 10;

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
        resume: Option<FeedPosition>,
    },
    Unsubscribe {
        id: u64,
    },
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
    Snapshot { at: BlockInfo, view: View },
    Update { at: BlockInfo, events: Vec<Event> },
    Error { id: Option<u64>, error: Refusal },
}

struct Socket {
    gateway: Gateway,
    socket: WebSocket,
    allowance: Allowance,
    subscriptions: Subscriptions<(u64, Arc<Step>)>,
    _seat: Seat,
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
    Extension(_seat): Extension<Seat>,
    upgrade: Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
) -> Result<HttpResponse, Problem> {
    let upgrade = upgrade
        .map_err(|why| Problem::malformed(format_args!("open this as a WebSocket ({why})")))?;
    let upgrade = (upgrade.max_message_size(MESSAGE_BYTES_MAX).max_frame_size(MESSAGE_BYTES_MAX))
        .read_buffer_size(READ_BYTES)
        .write_buffer_size(WRITE_BYTES);
    Ok(upgrade.on_upgrade(async |socket| {
        let (allowance, subscriptions) = Default::default();
        let mut socket = Socket { gateway, socket, allowance, subscriptions, _seat };
        if let Err(error) = socket.run().await {
            tracing::debug!(%error, "a WebSocket ended");
        }
    }))
}

impl Socket {
    async fn run(&mut self) -> Result<(), axum::Error> {
        let mut heard = Instant::now();
        let mut pings = interval_at(heard + PING_EVERY, PING_EVERY);
        loop {
            tokio::select! {
                message = async { self.allowance.restored().await; self.socket.recv().await } => {
                    let Some(message) = message else { return Ok(()) };
                    heard = Instant::now();
                    self.receive(message).await?;
                }
                Some(first) = self.subscriptions.next() => {
                    let ready = std::iter::from_fn(|| self.subscriptions.next().now_or_never().flatten());
                    for (id, item) in [first].into_iter().chain(ready).take(BURST_MAX) {
                        let message = item.map_or_else(|why| error(Some(id), why), |(sequence, step)| numbered(id, sequence, &step));
                        self.socket.feed(message).await?;
                    }
                    self.socket.flush().await?;
                }
                _ = pings.tick() => match heard.elapsed() < IDLE_TIME_MAX {
                    true => self.socket.send(Message::Ping(Default::default())).await?,
                    false => return self.socket.close().await,
                },
            }
        }
    }

    async fn receive(&mut self, message: Result<Message, axum::Error>) -> Result<(), axum::Error> {
        self.allowance.charge(SUBSCRIPTION_COST);
        let request = match message {
            Ok(Message::Text(text)) => parse(text.as_bytes()),
            Ok(Message::Binary(_)) => Err(malformed("send JSON as text messages")),
            Ok(_) => return Ok(()),
            Err(broken) => {
                self.socket.send(error(None, malformed(&broken))).await?;
                return Err(broken);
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
            Err(refusal) => (None, Err(refusal)),
        };
        let Err(refusal) = done else { return Ok(()) };
        self.gateway.metrics().junk.inc();
        self.allowance.charge(JUNK_COST);
        self.socket.send(error(id, refusal)).await
    }

    fn subscribe(
        &mut self,
        id: u64,
        ledger: LedgerId,
        topic: FeedTopic,
        resume: Option<FeedPosition>,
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
        self.subscriptions.add(id, upstream.subscribe(topic, resume)?.into_stream().boxed())
    }
}

/// A step is turned into JSON once, and each reader's own two fields go in front.
fn numbered(id: u64, sequence: u64, step: &Step) -> Message {
    let shared = step.text(|response| match response {
        Response::Snapshot { at, view, .. } => json(&FeedMessage::Snapshot { at, view }),
        Response::Update { at, events, .. } => json(&FeedMessage::Update { at, events }),
        _ => unreachable!("a step is a snapshot or an update"),
    });
    Message::text(format!(r#"{{"id":{id},"sequence":{sequence},{}"#, &shared[1..]))
}

fn error(id: Option<u64>, error: Refusal) -> Message {
    Message::text(json(&FeedMessage::Error { id, error }))
}

fn json(message: &FeedMessage) -> String {
    serde_json::to_string(message).expect("every field has a JSON form")
}
