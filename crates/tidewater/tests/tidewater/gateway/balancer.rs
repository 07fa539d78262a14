//! The gateways of a case in docs/failover-cases.json, behind one address. Each new connection to a
//! ledger reaches the next of them.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use host::frame::{self, FrameWriter};
use host::tls::Identity;
use host::{Clock, Host, Stream};
use serde_json::{Value, from_value, json};
use tokio::time::sleep;
use wire::stream::*;
use wire::*;

static TABLES: LazyLock<[Value; 2]> = LazyLock::new(|| {
    [
        include_str!("../../../../../docs/failover-cases.json"),
        include_str!("../../../../../docs/outcome-cases.json"),
    ]
    .map(|text| serde_json::from_str(text).unwrap())
});

/// An action or an answer, from either table.
pub fn named(kind: &str, name: &Value) -> Value {
    TABLES.iter().find_map(|it| it[kind].get(name.as_str()?)).unwrap().clone()
}

/// Every case, as it is on the binary stream.
pub fn cases() -> impl Iterator<Item = Value> {
    TABLES[0]["cases"].as_array().unwrap().iter().cloned().map(|mut case| {
        let changes = case["stream"].as_object().cloned().unwrap_or_default();
        case.as_object_mut().unwrap().extend(changes);
        case
    })
}

fn identity(ledger: LedgerId, seat: usize) -> SecretKey {
    fixtures::key("identity", ledger, seat)
}

pub fn gateway_key() -> SecretKey {
    SecretKey::from_phrase("gateway")
}

/// The clocks of a machine that can sleep, which Tokio's timers do not notice.
pub struct Sleeper {
    awake: Arc<dyn Clock>,
    slept: AtomicU64,
}

impl Clock for Sleeper {
    fn wall_micros(&self) -> u64 {
        self.awake.wall_micros() + self.slept.load(SeqCst)
    }

    fn boot_micros(&self) -> u64 {
        self.awake.boot_micros() + self.slept.load(SeqCst)
    }

    fn boot_id(&self) -> std::io::Result<String> {
        self.awake.boot_id()
    }
}

pub struct Balancer {
    case: Value,
    /// The client's clock, which is also the ledgers'.
    pub clock: Arc<Sleeper>,
    /// How often each script has been used, by gateway or ledger.
    uses: Mutex<BTreeMap<(&'static str, usize), usize>>,
    heard: Mutex<Vec<Vec<&'static str>>>,
    receipts: Mutex<BTreeMap<RequestId, Receipt>>,
}

impl Balancer {
    /// Stands for no patience, which would send nothing. It runs out before a second connection opens.
    pub const LEAST_PATIENCE: Duration = Duration::from_secs(2);

    pub fn new(case: &Value, awake: Arc<dyn Clock>) -> Arc<Self> {
        Arc::new(Self {
            case: case.clone(),
            clock: Arc::new(Sleeper { awake, slept: AtomicU64::new(0) }),
            uses: Mutex::default(),
            heard: vec![vec![]; case["gateways"].as_array().unwrap().len()].into(),
            receipts: Mutex::default(),
        })
    }

    /// What is wrong, if the `steps` as they went or what was heard differ from the case.
    pub fn judge(&self, steps: Vec<Value>) -> Option<String> {
        let (steps, heard) = (json!(steps), self.heard.lock().unwrap());
        let expected = self.case.get("heard").cloned();
        let is_heard = expected.map_or(heard.concat().is_empty(), |it| it == json!(*heard));
        (steps != self.case["steps"] || !is_heard)
            .then(|| format!("{}: {steps}, and {heard:?} were heard", self.case["name"]))
    }

    /// Sends the next connection to the venue where the last one went.
    pub fn stay(&self) {
        let (mut uses, greetings) = (self.uses.lock().unwrap(), ("greetings", 0));
        if let Some(turn @ 1..) = uses.remove(&greetings) {
            uses.insert(greetings, turn - 1);
        }
    }

    fn count(&self, script: &'static str, of: usize) -> usize {
        *self.uses.lock().unwrap().entry((script, of)).and_modify(|it| *it += 1).or_default()
    }

    fn next(&self, script: &'static str, gateway: usize) -> Option<&Value> {
        let items = self.case["gateways"][gateway][script].as_array()?;
        items.get(self.count(script, gateway)).or(items.last())
    }

    pub async fn serve_tls(self: Arc<Self>, host: Host, stream: Stream) -> Option<()> {
        let identity = Identity::from_seed(&gateway_key().seed());
        self.serve(host.tls.accept(stream, &identity).await.ok()?.0).await
    }

    pub async fn serve(self: Arc<Self>, stream: Stream) -> Option<()> {
        let (mut reader, mut writer) = frame::split(stream, CALL_BYTES_MAX);
        let (mut gateway, mut ledger) = (0, LedgerId::VENUE);
        loop {
            let Call { id, request } = decode(&reader.next().await.ok()??).unwrap();
            let response = match request {
                Request::Hello { ledger: greeted, .. } => {
                    let (turn, count) = (
                        self.count("greetings", greeted.index()),
                        self.heard.lock().unwrap().len(),
                    );
                    (gateway, ledger) = (turn % count, greeted);
                    if turn > 0 && self.case["patience"] == 0 {
                        sleep(Self::LEAST_PATIENCE).await;
                    }
                    self.greet(gateway, ledger).await
                }
                Request::Submit(signed) => self.run(gateway, &signed.command)?,
                Request::SubmitForSignature { signed, .. } => {
                    match self.run(gateway, &signed.command)? {
                        Response::Receipt(it) => Response::SignedAnswer(fixtures::signed_receipt(
                            &signed.command,
                            &it,
                            &identity(ledger, 0),
                        )),
                        other => other,
                    }
                }
                Request::Read(asked) => {
                    match self.read(gateway, ledger, asked.parse().unwrap()).await? {
                        Response::View { at, view } => {
                            let origin = (fixtures::deployment(1).id, ledger);
                            Response::SignedAnswer(asked.answer(
                                origin,
                                at,
                                Ok(view),
                                &identity(ledger, 0),
                            ))
                        }
                        other => other,
                    }
                }
                Request::Replicas { challenge } => {
                    let (file, keys) =
                        (fixtures::deployment(1), (0..KEYS).map(|it| identity(ledger, it)));
                    let listed = &file.ledgers[ledger.index()].replicas;
                    Response::Replicas(fixtures::replica_evidence(
                        (&file, ledger),
                        challenge,
                        keys,
                        listed,
                    ))
                }
                Request::Outcome { command, .. } => self.sign_outcome(command),
                Request::Query { query, .. } => self.read(gateway, ledger, query).await?,
                Request::Subscribe { .. } | Request::Resume { .. } => {
                    self.feed(gateway, id, &mut writer).await?;
                    continue;
                }
                Request::Unsubscribe => continue,
                _ => Response::Refused(Refusal::invalid("it is not in the script")),
            };
            writer.send(&encode(&Answer { id, response })).await.ok()?;
        }
    }

    fn now(&self) -> Stamp {
        Stamp(self.clock.wall_micros())
    }

    async fn greet(&self, gateway: usize, ledger: LedgerId) -> Response {
        let script = &self.case["gateways"][gateway];
        if [&script["commands"][0], &script["feeds"][0][0]["error"]]
            .contains(&&json!("unknown_ledger"))
        {
            return Response::Refused(Refusal::UnknownLedger { ledger });
        }
        match script["clock"].as_str() {
            Some("slow") => sleep(Duration::from_millis(3_100)).await,
            Some("sleeps") => self.clock.slept.store(Span::seconds(30).0, SeqCst),
            _ => {}
        }
        Response::Welcome { leader: None, now: self.now() }
    }

    fn run(&self, gateway: usize, command: &Command) -> Option<Response> {
        let name = match &command.action {
            Action::Prefer { .. } => "leverage",
            action if action.opens_risk() => "order",
            action if action.takes_orders_back() => "cancel",
            _ => "exit",
        };
        self.heard.lock().unwrap()[gateway].push(name);
        let answer = self.next("commands", gateway).filter(|it| *it != "done");
        let answer = Some(answer.unwrap_or(&TABLES[0]["done"][name])).filter(|it| *it != "lost")?;
        let body = &named("answers", answer)["body"];
        let outcome = from_value(body["done"].clone())
            .map_err(|_| from_value(body["error"].clone()).unwrap());
        let receipt = Receipt { block: 7, stamp: self.now(), outcome };
        self.receipts.lock().unwrap().insert(command.request, receipt.clone());
        Some(Response::Receipt(receipt))
    }

    fn sign_outcome(&self, command: CommandId) -> Response {
        let replica = identity(LedgerId::VENUE, 0);
        let subject = (fixtures::deployment(1).id, LedgerId::VENUE, command);
        let receipt = self.receipts.lock().unwrap().get(&command.request).cloned();
        Response::Outcome(SignedOutcome::new(&subject, self.now(), receipt.as_ref(), &replica))
    }

    /// The block's number names the gateway.
    async fn read(&self, gateway: usize, ledger: LedgerId, query: Query) -> Option<Response> {
        match self.case["gateways"][gateway]["reads"].as_str() {
            Some("cut") => return None,
            Some("stalled") => std::future::pending().await,
            Some("partial") if ledger != LedgerId::VENUE => {
                return Some(Response::Refused(Refusal::unavailable("it is silent")));
            }
            _ => {}
        }
        let deployment = fixtures::deployment(1);
        let view = match query {
            Query::Account { .. } | Query::AccountPart { .. } => View::Account(Box::default()),
            Query::Holdings { .. } | Query::HoldingsPart { .. } => {
                View::Holdings(Holdings::default())
            }
            Query::Versions => View::Versions(Versions { active: 7, supported: 7 }),
            Query::Unacknowledged { .. } => View::Unacknowledged(vec![]),
            Query::Ledger => View::Ledger(Box::new(LedgerView {
                replicas: deployment.ledgers[ledger.index()].replicas.clone(),
                operators: deployment.ledgers[ledger.index()].operators,
                protocol: deployment.protocol,
                added: vec![],
                links: vec![],
                restores: vec![],
            })),
            _ => return Some(Response::Refused(Refusal::invalid("it is not in the script"))),
        };
        let at = BlockInfo { number: gateway as u64, stamp: self.now(), ..BlockInfo::default() };
        Some(Response::View { at, view })
    }

    async fn feed(&self, gateway: usize, id: u64, writer: &mut FrameWriter) -> Option<()> {
        let mut sequence = 0;
        for step in self.next("feeds", gateway)?.as_array()? {
            let term = step["term"].as_u64().unwrap_or(1);
            let block = |number| {
                let stamp = Stamp(step["stamp"].as_u64().unwrap_or(number));
                BlockInfo { number, term, stamp, ..BlockInfo::default() }
            };
            if step == "late" {
                for sequence in sequence + 1..u64::MAX {
                    let response =
                        Response::Update { sequence, at: block(sequence), events: vec![] };
                    writer.send(&encode(&Answer { id, response })).await.ok()?;
                    sleep(Duration::from_millis(50)).await;
                }
            }
            sequence = step["snapshot"].as_u64()?;
            let response =
                Response::Snapshot { sequence, at: block(sequence), view: View::Trades(vec![]) };
            writer.send(&encode(&Answer { id, response })).await.ok()?;
            sleep(Duration::from_millis(50)).await;
        }
        Some(())
    }
}
