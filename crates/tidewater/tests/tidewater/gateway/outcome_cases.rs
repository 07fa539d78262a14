//! The table of outcomes that the Python and TypeScript clients pass too, through a scripted gateway.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use client::{Client, Error, Options};
use host::simulated::World;
use host::tls::Identity;
use host::{Host, Stream, frame};
use serde::Deserialize;
use wire::stream::*;
use wire::*;

use super::balancer::gateway_key;

#[derive(Deserialize)]
struct Table {
    actions: BTreeMap<String, Action>,
    answers: BTreeMap<String, HttpAnswer>,
    cases: Vec<Case>,
}

#[derive(Deserialize)]
struct HttpAnswer {
    body: Body,
}

#[derive(Deserialize)]
struct Body {
    block: Option<u64>,
    done: Option<Done>,
    error: Option<Refusal>,
}

#[derive(Clone, Deserialize)]
struct Case {
    name: String,
    action: String,
    #[serde(default)]
    trusted: bool,
    #[serde(default)]
    saved: bool,
    answers: Vec<String>,
    signed: Option<SignedBy>,
    revoked: Option<ListedBy>,
    version: Option<u16>,
    barrier: Option<bool>,
    outcome: String,
    copies: Option<usize>,
}

#[derive(Clone, Deserialize)]
struct SignedBy {
    by: String,
    receipt: Option<String>,
}

#[derive(Clone, Deserialize)]
struct ListedBy {
    by: String,
    names: String,
}

#[derive(Clone)]
struct Gateway {
    world: World,
    table: Arc<Table>,
    case: Case,
    copies: Arc<Mutex<Vec<Command>>>,
    barriers: Arc<Mutex<Vec<Command>>>,
}

impl Body {
    fn receipt(&self) -> Receipt {
        let outcome = self.done.clone().ok_or_else(|| self.error.clone().unwrap());
        Receipt { block: 7, stamp: Stamp(1), outcome }
    }
}

fn trader() -> SecretKey {
    SecretKey::from_phrase("trader")
}

fn sign(how: &str, mut command: Command, receipt: &Receipt) -> SignedAnswer {
    let replica = fixtures::founder(0).1;
    if how == "borrowed" {
        command.request = RequestId([0; 16]);
    }
    let key = if matches!(how, "stranger" | "forged") { &gateway_key() } else { &replica };
    let answer = fixtures::signed_receipt(&command, receipt, key);
    if how == "forged" { SignedAnswer { replica: replica.public(), ..answer } } else { answer }
}

impl Gateway {
    async fn session(self, host: Host, stream: Stream) -> Option<()> {
        let identity = Identity::from_seed(&gateway_key().seed());
        let (stream, _) = host.tls.accept(stream, &identity).await.ok()?;
        let (mut reader, mut writer) = frame::split(stream, CALL_BYTES_MAX);
        loop {
            let Call { id, request } = decode(&reader.next().await.ok()??).unwrap();
            writer.send(&encode(&Answer { id, response: self.answer(request)? })).await.ok()?;
        }
    }

    fn view(&self, query: Query) -> View {
        let Deployment { ledgers, protocol, .. } = fixtures::deployment(1);
        match query {
            Query::Versions => {
                View::Versions(Versions { active: self.case.version.unwrap_or(4), supported: 6 })
            }
            _ => View::Ledger(Box::new(LedgerView {
                replicas: ledgers[0].replicas.clone(),
                operators: ledgers[0].operators,
                protocol,
                added: vec![],
                links: vec![],
                restores: vec![],
            })),
        }
    }

    /// `None` breaks the connection.
    fn answer(&self, request: Request) -> Option<Response> {
        let mut copies = self.copies.lock().unwrap();
        let at =
            BlockInfo { stamp: Stamp(1).after(self.world.now().into()), ..BlockInfo::default() };
        Some(match (request, &self.case.signed) {
            (Request::Hello { .. }, _) => Response::Welcome { leader: None, now: at.stamp },
            (Request::Replicas { challenge }, _) => {
                let (file, keys) =
                    (fixtures::deployment(1), (0..KEYS).map(|it| fixtures::founder(it).1));
                let (ledger, listed) = ((&file, LedgerId::VENUE), &file.ledgers[0].replicas);
                Response::Replicas(fixtures::replica_evidence(ledger, challenge, keys, listed))
            }
            (Request::Query { query, .. }, _) => Response::View { at, view: self.view(query) },
            (Request::Read(question), _) => {
                let origin = (fixtures::deployment(1).id, LedgerId::VENUE);
                let (view, key) = (self.view(question.parse().ok()?), fixtures::founder(0).1);
                Response::SignedAnswer(question.answer(origin, at, Ok(view), &key))
            }
            (Request::Submit(signed), _) if signed.command.action.is_barrier() => {
                self.barriers.lock().unwrap().push(signed.command);
                Response::Refused(Refusal::Overloaded)
            }
            (Request::Submit(signed) | Request::SubmitForSignature { signed, .. }, _) => {
                copies.push(signed.command.clone());
                let name = self.case.answers.iter().take(copies.len()).next_back()?;
                if let Some((how, name)) = name.split_once(' ') {
                    let receipt = self.table.answers[name].body.receipt();
                    return Some(Response::SignedAnswer(sign(how, signed.command, &receipt)));
                }
                match &self.table.answers.get(name)?.body {
                    body if body.block.is_some() => Response::Receipt(body.receipt()),
                    body => Response::Refused(body.error.clone()?),
                }
            }
            (Request::Outcome { command, .. }, Some(SignedBy { by, receipt })) => {
                let replica = fixtures::key("identity", LedgerId::VENUE, 0);
                let signer = if by == "replica" { &replica } else { &gateway_key() };
                let receipt = receipt.as_ref().map(|it| self.table.answers[it].body.receipt());
                let subject = (copies[0].deployment, LedgerId::VENUE, command);
                let mut outcome = SignedOutcome::new(&subject, Stamp(1), receipt.as_ref(), signer);
                if by == "forger" {
                    outcome.replica = replica.public();
                }
                Response::Outcome(outcome)
            }
            (Request::RevokeOwn { mut orders, .. }, _) if self.case.revoked.is_some() => {
                let ListedBy { by, names } = self.case.revoked.as_ref()?;
                let replica = fixtures::key("identity", LedgerId::VENUE, 0);
                let signer = if by == "replica" { &replica } else { &gateway_key() };
                if names == "another" {
                    orders[0].request = RequestId([0; 16]);
                }
                let mut lists = SignedRevocations::sign_all(copies[0].deployment, &orders, signer);
                if by == "forger" {
                    lists[0].replica = replica.public();
                }
                Response::Revoked(lists)
            }
            _ => Response::Refused(Refusal::unavailable("no replica answers")),
        })
    }

    async fn client(&self) -> Client {
        let (address, host) = ("gateway:1", self.world.machine("gateway:1").start());
        let (mut listener, gateway) = (host.net.listen(address).await.unwrap(), self.clone());
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(gateway.clone().session(host.clone(), stream));
            }
        });
        let gateway = Some(format!("{}@{address}", gateway_key().public()).parse().unwrap());
        let options = Options { gateway, trusts_gateway: self.case.trusted, ..Options::default() };
        Client::with_options(self.world.machine("client").start(), fixtures::deployment(1), options)
    }

    async fn outcome(&self) -> &str {
        let (client, action) = (self.client().await, self.table.actions[&self.case.action].clone());
        let result = if self.case.saved {
            let command = client.venue().sign(&trader(), action).await.unwrap().command;
            // A request id that this process has not made, as after a crash.
            let saved = Command { request: RequestId([7; 16]), ..command }.sign(&trader());
            client.venue().submit(saved).await.and_then(|receipt| Ok(receipt.outcome?))
        } else {
            client.venue().execute(&trader(), action).await
        };
        match result {
            Ok(done) => {
                let mut answers = self.table.answers.iter();
                answers.find(|(_, it)| it.body.done.as_ref() == Some(&done)).unwrap().0
            }
            Err(Error::Unknown { .. }) => "unknown",
            Err(error) => error.code(),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn every_case_has_the_outcome_that_the_table_gives() {
    let text = include_str!("../../../../../docs/outcome-cases.json");
    let table: Arc<Table> = Arc::new(serde_json::from_str(text).unwrap());
    let mut wrong = vec![];
    for case in &table.cases {
        let (world, table, copies) = (World::new(1), table.clone(), Arc::default());
        let gateway =
            Gateway { world, table, case: case.clone(), copies, barriers: Arc::default() };
        let (outcome, copies) = (gateway.outcome().await, gateway.copies.lock().unwrap().clone());
        let expected = vec![copies[0].clone(); case.copies.unwrap_or(copies.len())];
        let barriers =
            Vec::from_iter(gateway.barriers.lock().unwrap().iter().map(|it| it.request.count()));
        let due = case.barrier.map(|it| Vec::from_iter(it.then(|| copies[0].request.count() + 1)));
        if outcome != case.outcome || copies != expected || due.is_some_and(|it| it != barriers) {
            wrong.push(format!("{}: {outcome} after {} copies", case.name, copies.len()));
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}
