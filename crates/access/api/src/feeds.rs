//! The WebSocket for feeds and commands. A socket is written to only as fast as it reads.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::HeaderValue;
use axum::http::header::SEC_WEBSOCKET_PROTOCOL;
use axum::response::Response as HttpResponse;
use futures::{FutureExt, SinkExt, StreamExt};
use gateway::limits::{IDLE_TIME_MAX, JUNK_COST, SUBSCRIPTION_COST};
use gateway::{CommandAnswer, Conflated, Gateway, Permit, Step, Subscriptions};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, interval_at};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use wire::stream::{FeedMark, Response, Resume};
use wire::{
    BlockInfo, Encoding, Event, Key, LedgerId, MarketId, Refusal, Signed, Stamp, Topic, View,
};

use crate::command_result::CommandResult;
use crate::json::parse;
use crate::problem::{Problem, malformed};
use crate::socket_commands::SocketCommands;
use crate::websocket::{self, Error, Message, WebSocket};

const PING_EVERY: Duration = Duration::from_secs(20);
/// How many messages that are ready together are read, or written, before the other direction's turn.
const BURST_MAX: usize = 256;
/// A client that offers this subprotocol learns from the handshake whether the socket takes commands.
const PROTOCOL: &str = "tidewater.commands";

/// What a client sends. It chooses the `id` of each subscription and of each command.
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
    /// Runs a command. One signer's commands for one ledger run in the order sent on this socket.
    Command {
        id: u64,
        /// The body of `POST /v1/commands`.
        signed: Box<Signed>,
        /// Whether a replica is to sign its receipt, as with the header `tidewater-signed`.
        #[serde(default)]
        signed_result: bool,
    },
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum FeedTopic {
    Account {
        account: Key,
    },
    Collateral {
        account: Key,
    },
    Margin {
        account: Key,
    },
    Book {
        market: MarketId,
    },
    /// Snapshots of a book's best prices, at most ten a second.
    Depth {
        market: MarketId,
        /// On each side: 1, 5, 10, 20, 50 or 100.
        levels: u32,
    },
    Trades {
        market: MarketId,
    },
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
    /// The answer to a command: the status and the body that `POST /v1/commands` would give.
    Result {
        id: u64,
        status: u16,
        body: CommandResult,
    },
}

enum Item {
    /// A step that all the readers of a feed share, after this reader's number for it.
    Step((u64, Arc<Step>)),
    /// The socket's turn to send the marks that it owes.
    Marks,
}

struct Socket {
    gateway: Gateway,
    socket: WebSocket,
    subscriptions: Subscriptions<Item>,
    marks_owed: usize,
    permit: Permit,
}

pub fn routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new().routes(routes!(feeds))
}

/// Open a WebSocket for feeds and commands
///
/// Send `FeedRequest`s and receive `FeedMessage`s, as JSON text.
#[utoipa::path(get, path = "/v1/feeds", responses((status = SWITCHING_PROTOCOLS, description = "The socket is open")))]
async fn feeds(
    State(gateway): State<Gateway>,
    Extension(permit): Extension<Permit>,
    request: Request,
) -> Result<HttpResponse, Problem> {
    let offers = request.headers().get_all(SEC_WEBSOCKET_PROTOCOL).iter();
    let mut offers = offers.flat_map(|it| it.to_str().unwrap_or_default().split(','));
    let is_offered = offers.any(|it| it.trim() == PROTOCOL);
    let (mut response, opening) = websocket::accept(request)?;
    if is_offered {
        response.headers_mut().insert(SEC_WEBSOCKET_PROTOCOL, HeaderValue::from_static(PROTOCOL));
    }
    tokio::spawn(permit.clone().serve(async move {
        let Ok(socket) = opening.await else { return };
        let subscriptions = Subscriptions::new(&permit);
        let mut socket = Socket { gateway, socket, subscriptions, marks_owed: 0, permit };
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
        let mut commands = SocketCommands::default();
        let mut draining = std::pin::pin!(self.permit.draining());
        loop {
            tokio::select! {
                message = async {
                    self.permit.throttle.restored().await;
                    self.socket.next().await
                }, if commands.has_room() => {
                    let Some(first) = message else { return Ok(()) };
                    heard = Instant::now();
                    self.receive_ready(first, &mut commands).await?;
                }
                answers = commands.next() => commands.during(self.answer(answers)).await?,
                first = self.subscriptions.next() => {
                    commands.during(self.publish_ready(first)).await?;
                }
                () = &mut draining => return Box::pin(self.drain(commands)).await,
                _ = pings.tick() => {
                    if heard.elapsed() >= IDLE_TIME_MAX {
                        return commands.during(self.socket.close(None)).await;
                    }
                    commands.during(self.socket.send(Message::Ping(Default::default()))).await?;
                }
            }
        }
    }

    /// Answers the commands that it has read, and closes. Any that come later are never started.
    async fn drain(&mut self, mut commands: SocketCommands) -> Result<(), Error> {
        self.subscriptions.clear();
        while !commands.is_empty() {
            let answers = commands.next().await;
            commands.during(self.answer(answers)).await?;
        }
        websocket::go_away(&mut self.socket).await
    }

    async fn answer(&mut self, answers: Vec<CommandAnswer>) -> Result<(), Error> {
        for (id, answer) in answers {
            let body = CommandResult::of(answer.inspect_err(|it| self.permit.charge_for(it)));
            let message = |body: CommandResult| FeedMessage::Result {
                id,
                status: body.status().as_u16(),
                body,
            };
            self.socket
                .feed(Message::text(body.into_json(self.gateway.deployment(), message)))
                .await?;
        }
        self.socket.flush().await
    }

    /// Gathers the steps that are ready into few writes.
    async fn publish_ready(&mut self, first: (u64, Result<Item, Refusal>)) -> Result<(), Error> {
        self.publish(first).await?;
        for _ in 1..BURST_MAX {
            let Some(next) = self.subscriptions.next().now_or_never() else { break };
            self.publish(next).await?;
        }
        self.socket.flush().await
    }

    /// A step is turned into JSON once, and each reader's own two fields go in front.
    async fn publish(&mut self, (id, item): (u64, Result<Item, Refusal>)) -> Result<(), Error> {
        let admitted = match &item {
            Ok(Item::Marks) => return self.publish_marks().await,
            Ok(Item::Step((sequence, step))) => {
                step.text(render).and_then(|it| Ok((self.permit.room_for(it.len())?, sequence, it)))
            }
            Err(refusal) => Err(refusal.clone()),
        };
        match admitted {
            Ok((_room, sequence, text)) => {
                let own = format!(r#"{{"id":{id},"sequence":{sequence},"#);
                websocket::feed_text(&mut self.socket, own, &text[1..]).await
            }
            Err(refusal) => {
                self.subscriptions.remove(id);
                self.socket.feed(error(Some(id), refusal)).await
            }
        }
    }

    /// Takes all that has arrived, as far as the limits allow, so that signatures are checked together.
    async fn receive_ready(
        &mut self,
        first: Result<Message, Error>,
        commands: &mut SocketCommands,
    ) -> Result<(), Error> {
        self.receive(first, commands).await?;
        for _ in 1..BURST_MAX {
            if !commands.has_room() || self.permit.throttle.is_spent() {
                break;
            }
            let Some(Some(next)) = self.socket.next().now_or_never() else { break };
            self.receive(next, commands).await?;
        }
        Ok(())
    }

    async fn receive(
        &mut self,
        message: Result<Message, Error>,
        commands: &mut SocketCommands,
    ) -> Result<(), Error> {
        let (request, text) = match &message {
            Ok(Message::Text(text)) => (parse(text.as_bytes()).map(Some), text.as_str()),
            Ok(Message::Binary(_)) => (Err(malformed("send JSON as text messages")), ""),
            Ok(_) => (Ok(None), ""),
            Err(broken) => {
                commands.during(self.socket.send(error(None, malformed(broken)))).await?;
                commands.during(websocket::close_for(&mut self.socket, broken)).await?;
                return message.map(drop);
            }
        };
        // Commands are limited by how many are unanswered, as on the binary stream.
        if !matches!(request, Ok(Some(FeedRequest::Command { .. }))) {
            self.permit.throttle.charge(SUBSCRIPTION_COST);
        }
        match request {
            Ok(None) => {}
            Ok(Some(FeedRequest::Command { id, signed, signed_result })) => {
                let encoding = signed_result.then_some(Encoding::Json);
                commands.add(&self.gateway, id, text.len(), *signed, encoding);
            }
            Ok(Some(FeedRequest::Subscribe { id, ledger, topic, resume })) => {
                if let Err(refusal) = self.subscribe(id, ledger, topic, resume) {
                    commands.during(self.refuse(Some(id), refusal)).await?;
                }
            }
            Ok(Some(FeedRequest::Unsubscribe { id })) => self.subscriptions.remove(id),
            Ok(Some(FeedRequest::Mark {})) => self.owe_marks(),
            Err(refusal) => match command_id_in(text) {
                Some(id) => commands.during(self.answer(vec![(id, Err(refusal))])).await?,
                None => commands.during(self.refuse(None, refusal)).await?,
            },
        }
        Ok(())
    }

    async fn refuse(&mut self, id: Option<u64>, refusal: Refusal) -> Result<(), Error> {
        self.gateway.metrics().junk.inc();
        self.permit.throttle.charge_junk(JUNK_COST);
        self.socket.send(error(id, refusal)).await
    }

    /// Every client asks each second. The answer waits for the socket's turn, where it delays no
    /// command, and at a busy gateway shares a write with the feeds.
    fn owe_marks(&mut self) {
        if self.marks_owed == 0 {
            self.subscriptions.defer(Item::Marks);
        }
        self.marks_owed += 1;
    }

    /// Each ledger numbers its own blocks. With no feed to mark, the answer is the venue's block 0.
    async fn publish_marks(&mut self) -> Result<(), Error> {
        for _ in 0..std::mem::take(&mut self.marks_owed) {
            let ledgers = self.subscriptions.ledgers();
            let otherwise = ledgers.is_empty().then_some(LedgerId::VENUE);
            for ledger in ledgers.into_iter().chain(otherwise) {
                let FeedMark { sent_through: block, newest: stamp, .. } =
                    self.subscriptions.mark(ledger);
                let mark = FeedMessage::Mark { ledger, block, stamp };
                self.socket.feed(Message::text(json(&mark))).await?;
            }
        }
        Ok(())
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
        let mut conflate = |subject| {
            self.subscriptions.add_conflated(id, upstream.conflated(subject, resume)?, Item::Step)
        };
        let topic = match topic {
            FeedTopic::Margin { account } => return conflate(Conflated::Margin { account }),
            FeedTopic::Depth { market, levels } => {
                return conflate(Conflated::Depth { market, levels });
            }
            FeedTopic::Account { account } => Topic::Account { account },
            FeedTopic::Collateral { account } => Topic::Collateral { account },
            FeedTopic::Book { market } => Topic::Book { market },
            FeedTopic::Trades { market } => Topic::Trades { market },
            FeedTopic::Prices => Topic::Prices,
            FeedTopic::Links => Topic::Links,
        };
        self.subscriptions.add_feed(id, upstream.subscribe(topic, resume)?, Item::Step)
    }
}

/// The id of a command whose other fields cannot be read, so that its sender still gets an answer.
fn command_id_in(text: &str) -> Option<u64> {
    let message: serde_json::Value = serde_json::from_str(text).ok()?;
    message["id"].as_u64().filter(|_| message["type"] == "command")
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
