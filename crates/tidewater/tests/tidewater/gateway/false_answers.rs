//! Each way in which a gateway could pass off something else as a replica's signed answer.

use std::sync::Mutex;

use client::{Client, Options};
use host::Host;
use wire::stream::*;

use super::liar::{Liar, without_addresses};
use super::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Lie {
    None,
    /// It asks the replica for no signature.
    Unsigned,
    /// It gives a true answer to an earlier call.
    Replayed,
    /// It signs with a key of its own.
    Stranger,
    /// It refuses in its own name.
    Refused,
    /// It asks about somebody else.
    OtherQuery,
    /// It asks for a state that may be old.
    OtherConsistency,
    /// It signs with its own key, and names that key as a replica's.
    OtherReplicas,
    /// It passes on only two replicas' word for who is in service.
    TwoReplicas,
}

/// What one test's liar is doing, and what it has seen.
struct Plot {
    lie: Lie,
    origin: Option<Origin>,
    question: Option<Question>,
    challenge: Option<Hash>,
    command: Option<Command>,
    last: Option<SignedAnswer>,
}

const HONEST: Plot = Plot {
    lie: Lie::None,
    origin: None,
    question: None,
    challenge: None,
    command: None,
    last: None,
};

fn stranger(number: usize) -> SecretKey {
    SecretKey::from_phrase(&format!("stranger {number}"))
}

impl Plot {
    fn twist(&mut self, request: &mut Request) {
        match (self.lie, &mut *request) {
            (Lie::Unsigned, Request::Read(it)) => {
                *request =
                    Request::Query { query: it.parse().unwrap(), consistency: it.consistency }
            }
            (Lie::Unsigned, Request::SubmitForSignature { signed, .. }) => {
                *request = Request::Submit(signed.clone())
            }
            (Lie::OtherQuery, Request::Read(it)) => {
                it.query = encode(&Query::Holdings { owner: Key::FUND }).into()
            }
            (Lie::OtherConsistency, Request::Read(it)) => it.consistency = Consistency::Committed,
            (_, Request::Read(it)) => self.question = Some(it.clone()),
            (_, Request::SubmitForSignature { signed, .. }) => {
                self.command = Some(signed.command.clone())
            }
            (_, Request::Replicas { challenge }) => self.challenge = Some(*challenge),
            _ => {}
        }
    }

    fn answer(&mut self, response: &mut Response) {
        match (self.lie, &mut *response) {
            (Lie::None, Response::SignedAnswer(it)) => self.last = Some(it.clone()),
            (Lie::None, _) => {}
            (_, Response::Outcome(_)) => *response = Response::Refused(Refusal::NotAllowed),
            (Lie::Replayed, Response::SignedAnswer(it)) => *it = self.last.clone().unwrap(),
            (Lie::Stranger | Lie::OtherReplicas, Response::SignedAnswer(it)) => {
                *it = self.forge(it)
            }
            (Lie::Refused, Response::SignedAnswer(_)) => {
                *response = Response::Refused(Refusal::UnknownAsset { asset: SALT })
            }
            (Lie::OtherReplicas, Response::Replicas(evidence)) => {
                let Ok(Response::View { at, view: View::Ledger(mut view) }) =
                    Response::read(&evidence.answers[0].body)
                else {
                    panic!("a replica lists its ledger's replicas");
                };
                for (seat, it) in view.replicas.iter_mut().enumerate() {
                    (it.identity, it.generation) = (stranger(seat).public(), 9);
                }
                let question = Question::of_replicas(Encoding::Borsh, self.challenge.unwrap());
                let (origin, view) = (self.origin.unwrap(), Ok(View::Ledger(view)));
                let sign = |seat| question.answer(origin, at, view.clone(), &stranger(seat));
                evidence.answers.extend((0..KEYS).map(sign));
            }
            (Lie::TwoReplicas, Response::Replicas(evidence)) => {
                evidence.answers = [&evidence.answers[..2]; 2].concat()
            }
            _ => {}
        }
    }

    /// The same answer, well signed by a stranger.
    fn forge(&self, true_one: &SignedAnswer) -> SignedAnswer {
        match (&self.command, Response::read(&true_one.body)) {
            (Some(command), _) => {
                fixtures::signed_receipt(command, &decode(&true_one.body).unwrap(), &stranger(0))
            }
            (None, Ok(Response::View { at, view })) => {
                let question = self.question.as_ref().unwrap();
                question.answer(self.origin.unwrap(), at, Ok(view), &stranger(0))
            }
            (None, other) => panic!("{other:?} is no view"),
        }
    }
}

const OF_BOTH: [Lie; 6] = [
    Lie::Replayed,
    Lie::Unsigned,
    Lie::Stranger,
    Lie::Refused,
    Lie::OtherReplicas,
    Lie::TwoReplicas,
];

async fn start(twist: fn(&mut Request), lie: fn(&mut Response), plot: &Mutex<Plot>) -> (Rig, Liar) {
    let (rig, _) = open().await;
    rig.funded("alice", 100).await;
    plot.lock().unwrap().origin = Some((rig.site().deployment().id, SALTMARSH));
    let liar = Liar::with(rig.cluster.gateway(0).unwrap().stream, twist, lie, |_| false).await;
    (rig, liar)
}

#[tokio::test]
async fn no_read_is_believed_but_a_replicas_answer_to_that_very_question() {
    static PLOT: Mutex<Plot> = Mutex::new(HONEST);
    let twist = |it: &mut Request| PLOT.lock().unwrap().twist(it);
    let (rig, liar) = start(twist, |it| PLOT.lock().unwrap().answer(it), &PLOT).await;
    let read = async || liar.lone_trader(&rig).free(SALT).await.map_err(|it| it.code());
    becomes(Ok(Amount::whole(100)), read).await;
    for lie in OF_BOTH.into_iter().chain([Lie::OtherQuery, Lie::OtherConsistency]) {
        PLOT.lock().unwrap().lie = lie;
        becomes("unproven", async || read().await.expect_err(&format!("{lie:?}"))).await;
    }
    PLOT.lock().unwrap().lie = Lie::None;
    becomes(Ok(Amount::whole(100)), read).await;
}

#[tokio::test]
async fn no_result_is_believed_but_a_replicas_receipt_for_that_very_command() {
    static PLOT: Mutex<Plot> = Mutex::new(HONEST);
    let twist = |it: &mut Request| PLOT.lock().unwrap().twist(it);
    let (rig, liar) = start(twist, |it| PLOT.lock().unwrap().answer(it), &PLOT).await;
    let bob = rig.funded("bob", 1).await;
    // A payment is signed only after a true read, and a revocation needs none.
    let pay = async || {
        let payment = Action::Transfer { asset: SALT, to: bob.key(), amount: Amount::whole(1) };
        let signed = rig.ledger(SALTMARSH).sign(&SecretKey::from_phrase("alice"), payment).await?;
        liar.lone_trader(&rig).client().ledger(SALTMARSH)?.submit(signed).await.map(drop)
    };
    pay().await.unwrap();
    for lie in OF_BOTH {
        PLOT.lock().unwrap().lie = lie;
        let revoked = liar.lone_trader(&rig).approve_keeper(SALT, None).await;
        let codes = [pay().await, revoked].map(|it| it.map_err(|it| it.code()));
        assert_eq!(codes, [Err("outcome_unknown"); 2], "{lie:?}");
    }
    assert_eq!(free(&bob).await, Amount::whole(2 + OF_BOTH.len() as u64));
}

#[tokio::test]
async fn a_command_that_does_no_harm_twice_is_not_falsely_called_refused() {
    let rig = Rig::start().await;
    let refuse = |response: &mut Response| {
        if let Response::Receipt(_) = response {
            *response = Response::Refused(Refusal::NotAllowed);
        }
    };
    let liar = Liar::start(&rig, refuse).await;
    let (alice, agent) = (rig.margined("alice", 100).await.0, stranger(0).public());
    assert_eq!(liar.lone_trader(&rig).approve_agent(agent, Some(DAY)).await, Ok(()));
    assert_eq!(alice.account().await.unwrap().agents[0].key, agent);
}

#[tokio::test]
async fn a_refusal_of_a_read_is_believed_when_a_replica_signs_it() {
    let (rig, _) = open().await;
    let market = MarketId(99);
    let read = through_gateway(&rig).venue().trades(market).await;
    assert_eq!(read, Err(Refusal::UnknownMarket { market }.into()));
}

#[tokio::test]
async fn a_client_that_trusts_its_gateway_makes_only_the_previous_releases_calls() {
    let (rig, _) = open().await;
    rig.funded("alice", 100).await;
    let as_released = |request: &mut Request| {
        use Request::{Read, Replicas, SubmitForSignature};
        if let Read(_) | Replicas { .. } | SubmitForSignature { .. } = request {
            *request = Request::State;
        }
    };
    let stream = rig.cluster.gateway(0).unwrap().stream;
    let gateway = Liar::with(stream, as_released, |_| {}, |_| false).await.address.parse().ok();
    let options = Options { gateway, trusts_gateway: true, ..Options::default() };
    let client = Client::with_options(Host::real(), without_addresses(&rig), options);
    let alice = client.trader(SecretKey::from_phrase("alice"));
    alice.lock(SALT, Amount::whole(40), DAY).await.unwrap();
    assert_eq!(alice.free(SALT).await, Ok(Amount::whole(60)));
}
