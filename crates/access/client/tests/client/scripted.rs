//! Five replicas that speak the stream protocol and do whatever a test has written in their script.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use host::simulated::World;
use host::tls::Identity;
use host::{Host, Stream, frame};
use parking_lot::{Mutex, MutexGuard};
use tidewater_client::{Client, Ledger, Options};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;
use wire::stream::*;
use wire::*;

pub const MS: Duration = Duration::from_millis(1);
pub const ACTION: Action = Action::ApproveAgent { agent: Key::FUND, life: None };

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Mood {
    #[default]
    Well,
    /// Reads nothing and says nothing.
    Paused,
    /// Still says that it leads, and commits nothing.
    CutOff,
    /// Runs commands, and its receipts are lost.
    Mute,
}

#[derive(Default)]
pub struct Script {
    pub leader: Option<usize>,
    pub term: u64,
    pub moods: [Mood; KEYS],
    pub roster: Vec<ReplicaInfo>,
    /// A seat's first holder, who has been replaced, says that it leads a ledger of these replicas.
    pub impostor: Option<(usize, Vec<ReplicaInfo>)>,
    /// The ledger's clock, less the time since the world began.
    pub clock: Span,
    /// Refusals for the next commands or readers of records, last first.
    pub refusals: Vec<Refusal>,
    /// Every copy of a command that a leader was sent.
    pub copies: Vec<Signed>,
    pub receipts: BTreeMap<RequestId, Receipt>,
    /// The ledgers that the venue has added since its founding.
    pub added: Vec<AddedLedger>,
    /// How much older each replica's newest block is than the ledger's.
    pub lags: [Span; KEYS],
    /// The terms that restores have skipped.
    pub skipped_terms: u64,
    /// The block that a restore kept, and the restore's own, which follows it.
    pub restore: Option<(u64, u64)>,
    pub restored_at: Option<Stamp>,
    /// Without one it is 3, which takes plain reports.
    pub active_version: Option<u16>,
    pub markets: Vec<Market>,
    pub unacknowledged: Vec<Queued>,
    pub status_questions: usize,
    pub listings_questions: usize,
    /// The newest block. Each has one record and one feed update, whose sequence is its number.
    pub block: u64,
    /// Each replica has pruned the records up to this block.
    pub pruned: [u64; KEYS],
    /// The replica that last sent a record.
    pub record_sender: usize,
    /// The next stream to reach this block leaves it out.
    pub skip: Option<u64>,
    /// Whether the next connection to carry a command, or a question about one, falls silent for good.
    pub stalls: bool,
    /// How long these answers take to arrive.
    pub greeting_delay: Duration,
    pub query_delay: Duration,
}

#[derive(Clone)]
pub struct Scripted {
    pub world: World,
    pub deployment: Deployment,
    script: Arc<Mutex<Script>>,
    servers: Arc<Mutex<BTreeMap<usize, AbortHandle>>>,
}

pub fn trader() -> SecretKey {
    SecretKey::from_phrase("trader")
}

impl Scripted {
    /// Replica 0 leads.
    pub async fn start() -> Self {
        let deployment = fixtures::deployment(1);
        let roster = deployment.ledgers[0].replicas.clone();
        let script =
            Script { leader: Some(0), term: 1, roster, clock: Span::hours(1), ..Script::default() };
        let script = Arc::new(Mutex::new(script));
        let scripted = Self { world: World::new(1), deployment, script, servers: Arc::default() };
        for seat in 0..KEYS {
            scripted.serve(seat, fixtures::key("identity", LedgerId::VENUE, seat)).await;
        }
        scripted
    }

    pub fn script(&self) -> MutexGuard<'_, Script> {
        self.script.lock()
    }

    pub fn connect(&self, options: Options) -> Ledger {
        self.client(options).venue().clone()
    }

    pub fn client(&self, options: Options) -> Client {
        let host = self.world.machine("client").start();
        Client::with_options(host, self.deployment.clone(), options)
    }

    pub fn elect(&self, seat: usize) {
        let mut script = self.script();
        (script.leader, script.term) = (Some(seat), script.term + 1);
    }

    pub fn kill(&self, seat: usize) {
        self.servers.lock()[&seat].abort();
    }

    /// Listens where the roster says that `seat` is.
    pub async fn serve(&self, seat: usize, identity: SecretKey) {
        let address = self.script().roster[seat].client_address.clone();
        let host = self.world.machine(&address).start();
        let mut listener = host.net.listen(&address).await.unwrap();
        let (scripted, identity) = (self.clone(), Identity::from_seed(&identity.seed()));
        let server = tokio::spawn(async move {
            let mut sessions = JoinSet::new();
            while let Ok((stream, _)) = listener.accept().await {
                sessions.spawn(scripted.clone().session(
                    host.clone(),
                    seat,
                    identity.clone(),
                    stream,
                ));
            }
        });
        self.servers.lock().insert(seat, server.abort_handle());
    }

    async fn session(self, host: Host, seat: usize, own: Identity, stream: Stream) -> Option<()> {
        let (stream, _) = host.tls.accept(stream, &own).await.ok()?;
        let (mut reader, mut writer) = frame::split(stream, CALL_BYTES_MAX);
        let mut streams = BTreeMap::new();
        loop {
            let frame = tokio::time::timeout(MS, reader.next()).await.ok();
            while self.script().moods[seat] == Mood::Paused {
                sleep(MS).await;
            }
            if let Some(frame) = frame {
                let Call { id, request } = decode(&frame.ok()??).unwrap();
                if matches!(
                    request,
                    Request::Submit(_)
                        | Request::SubmitForSignature { .. }
                        | Request::Outcome { .. }
                ) && std::mem::take(&mut self.script().stalls)
                {
                    return std::future::pending().await;
                }
                let delay = match request {
                    Request::Hello { .. } => self.script().greeting_delay,
                    Request::Query { .. } => self.script().query_delay,
                    _ => Duration::ZERO,
                };
                if let Some(response) = self.answer_as_gateway(seat, id, request, &mut streams) {
                    if !delay.is_zero() {
                        sleep(delay).await;
                    }
                    writer.queue(&encode(&Answer { id, response }));
                }
            }
            for (&id, (is_feed, sent)) in &mut streams {
                for response in self.news(seat, *is_feed, sent) {
                    writer.queue(&encode(&Answer { id, response }));
                }
            }
            writer.flush().await.ok()?;
        }
    }

    /// A seat also serves as a gateway, which has signatures from the replicas that are not paused.
    fn answer_as_gateway(
        &self,
        seat: usize,
        id: u64,
        request: Request,
        streams: &mut BTreeMap<u64, (bool, u64)>,
    ) -> Option<Response> {
        let key = |seat| fixtures::key("identity", LedgerId::VENUE, seat);
        let ledger = (&self.deployment, LedgerId::VENUE);
        let (plain, question) = match request {
            Request::Replicas { challenge } => {
                let script = self.script();
                let awake = (0..KEYS).filter(|it| script.moods[*it] != Mood::Paused).map(key);
                let evidence = fixtures::replica_evidence(ledger, challenge, awake, &script.roster);
                return Some(Response::Replicas(evidence));
            }
            Request::SubmitForSignature { signed, .. } => {
                let command = signed.command.clone();
                return Some(match self.answer(seat, id, Request::Submit(signed), streams)? {
                    Response::Receipt(it) => {
                        Response::SignedAnswer(fixtures::signed_receipt(&command, &it, &key(seat)))
                    }
                    refused => refused,
                });
            }
            Request::Read(it) => (
                Request::Query { query: it.parse().unwrap(), consistency: it.consistency },
                Some(it),
            ),
            plain => (plain, None),
        };
        Some(match (self.answer(seat, id, plain, streams)?, question) {
            (Response::View { at, view }, Some(question)) => {
                let origin = (self.deployment.id, LedgerId::VENUE);
                Response::SignedAnswer(question.answer(origin, at, Ok(view), &key(seat)))
            }
            (response, _) => response,
        })
    }

    fn answer(
        &self,
        seat: usize,
        id: u64,
        request: Request,
        streams: &mut BTreeMap<u64, (bool, u64)>,
    ) -> Option<Response> {
        let mut script = self.script();
        let now = Stamp(script.clock.0).after(self.world.now().into());
        let (number, term) = (script.block + script.term, script.term + script.skipped_terms);
        let at = BlockInfo { number, term, stamp: now, ..BlockInfo::default() };
        let (leads, is_cut_off) = (script.leader == Some(seat), script.moods[seat] == Mood::CutOff);
        let lie = script.impostor.clone().filter(|(liar, _)| *liar == seat);
        Some(match request {
            Request::Records { .. } if !script.refusals.is_empty() => {
                Response::Refused(script.refusals.pop()?)
            }
            Request::Hello { .. } => Response::Welcome { leader: None, now },
            Request::Status => {
                script.status_questions += 1;
                Response::Status(ReplicaStatus {
                    ledger: LedgerId::VENUE,
                    replica: ReplicaId(seat as u8),
                    role: if leads || is_cut_off || lie.is_some() {
                        Role::Leader
                    } else {
                        Role::Follower
                    },
                    term: if is_cut_off { 1 } else { script.term + 99 * u64::from(lie.is_some()) },
                    leader: None,
                    executed: BlockInfo {
                        stamp: Stamp(now.0 - script.lags[seat].0),
                        term: 1 + script.skipped_terms,
                        ..at
                    },
                    waiting_for: vec![],
                    lacks_link_key: false,
                    lost_data: false,
                    damaged_files: vec![],
                })
            }
            _ if is_cut_off => return None,
            Request::Submit(signed) if leads => {
                Some(script.run(signed, now)).filter(|_| script.moods[seat] != Mood::Mute)?
            }
            Request::Outcome { command, .. } => {
                let late = Receipt { block: 0, stamp: now, outcome: Err(Refusal::DeadlinePassed) };
                let late = (now > command.deadline).then_some(&late);
                let receipt = script.receipts.get(&command.request).or(late);
                let key = fixtures::key("identity", LedgerId::VENUE, seat);
                let subject = (self.deployment.id, LedgerId::VENUE, command);
                Response::Outcome(SignedOutcome::new(&subject, now, receipt, &key))
            }
            Request::Query { query: Query::Account { .. }, .. } => {
                Response::View { at, view: View::Account(Box::default()) }
            }
            Request::Query { query: Query::Margin { .. }, .. } => {
                Response::View { at, view: View::Margin(Margin::default()) }
            }
            Request::Query { query: Query::Unacknowledged { .. }, .. } => {
                Response::View { at, view: View::Unacknowledged(script.unacknowledged.clone()) }
            }
            Request::Query { query: Query::Listings, .. } => {
                script.listings_questions += 1;
                let listed = |market: &Market| ListedMarket {
                    market: market.clone(),
                    mark: None,
                    fresh: false,
                    open_interest: Size::ZERO,
                    funding_rate: Rate(0),
                    status: MarketStatus::Open,
                    doubt: None,
                    fund_risk: Usd(0),
                };
                let listings = Listings {
                    markets: script.markets.iter().map(listed).collect(),
                    assets: vec![],
                    terms: self.deployment.venue.clone(),
                    fee_tiers: vec![],
                    fund_total_cap: Rate(0),
                    next_settlement: now,
                };
                Response::View { at, view: View::Listings(listings) }
            }
            Request::Query { query: Query::Versions, .. } => {
                let active = script.active_version.unwrap_or(3);
                Response::View { at, view: View::Versions(Versions { active, supported: 4 }) }
            }
            Request::Query { .. } => {
                let operators = self.deployment.ledgers[0].operators;
                let view = LedgerView {
                    added: script.added.clone(),
                    replicas: lie.map_or_else(|| script.roster.clone(), |(_, listed)| listed),
                    operators,
                    links: vec![],
                    protocol: self.deployment.protocol,
                    restores: Vec::from_iter(
                        script.restored_at.map(|stamp| Restore { kept: 0, stamp }),
                    ),
                };
                Response::View { at, view: View::Ledger(Box::new(view)) }
            }
            Request::Resume { from, .. } => streams.insert(id, (true, from.sequence)).and(None)?,
            Request::Subscribe { resume, .. } => {
                streams.insert(id, (true, resume.map_or(script.block, |it| it.sequence)));
                resume.is_none().then(|| Response::Snapshot {
                    sequence: script.block,
                    at,
                    view: View::Trades(vec![]),
                })?
            }
            Request::Records { after } if after < script.pruned[seat] => {
                Response::Refused(Refusal::RecordsGone { oldest: script.pruned[seat] })
            }
            Request::Records { after } => streams.insert(id, (false, after)).and(None)?,
            Request::Unsubscribe => streams.remove(&id).and(None)?,
            _ => Response::Refused(Refusal::NotLeader { leader: None }),
        })
    }

    fn news(&self, seat: usize, is_feed: bool, sent: &mut u64) -> Vec<Response> {
        let mut script = self.script();
        let newest = if script.moods[seat] == Mood::CutOff { *sent } else { script.block };
        let blocks = std::mem::replace(sent, newest.max(*sent)) + 1..=newest;
        if !is_feed && !blocks.is_empty() {
            script.record_sender = seat;
        }
        let (term, restore) = (1 + script.skipped_terms, script.restore);
        let tell = |number| match is_feed {
            true => Response::Update { sequence: number, at: BlockInfo::default(), events: vec![] },
            false => {
                let mut effects = Effects { previous: number - 1, ..Effects::default() };
                if let Some((kept, _)) = restore.filter(|(_, own)| *own == number) {
                    effects.previous = kept;
                    effects.events.push(Event::Restored { last_kept: kept });
                }
                Response::Record(
                    encode(&Record { number, term, block: Block::default(), effects }).into(),
                )
            }
        };
        blocks.filter(|number| script.skip.take_if(|it| it == number).is_none()).map(tell).collect()
    }
}

impl Script {
    fn run(&mut self, signed: Signed, now: Stamp) -> Response {
        self.copies.push(signed.clone());
        if let Some(refusal) = self.refusals.pop() {
            return Response::Refused(refusal);
        }
        let in_time = now <= signed.command.deadline;
        let outcome = if in_time { Ok(Done::Accepted) } else { Err(Refusal::DeadlinePassed) };
        let receipt = Receipt { block: self.copies.len() as u64, stamp: now, outcome };
        Response::Receipt(self.receipts.entry(signed.command.request).or_insert(receipt).clone())
    }
}
