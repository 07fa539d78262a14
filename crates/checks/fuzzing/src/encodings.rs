//! What clients, relays and servers send. Whatever is accepted must mean exactly one thing.

use std::fmt::Debug;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::executor::block_on;
use host::frame::{FrameReader, FrameWriter};
use serde::Serialize;
use serde::de::DeserializeOwned;
use wire::stream::{Answer, Call, Consistency, Evidence, Request, Response, Selection};
use wire::*;

use crate::ledgers::honest_proofs;
use crate::moves::{home_actions, queries, venue_actions};
use crate::pair::{LONG, Pair, signer, trade, unsent_order};
use crate::stories;

pub(crate) fn frames(bytes: &[u8]) {
    let (mut reader, mut frames) = (FrameReader::new(bytes, 1_000), Vec::new());
    while let Ok(Some(frame)) = block_on(reader.next()) {
        assert!(frame.len() <= 1_000);
        frames.push(frame.to_vec());
    }
    assert!(bytes.starts_with(&framed(&frames)));
}

fn framed(frames: &[Vec<u8>]) -> Vec<u8> {
    let mut bytes = Vec::new();
    let mut writer = FrameWriter::new(&mut bytes);
    frames.iter().for_each(|frame| writer.queue(frame));
    block_on(writer.flush()).expect("writing to memory cannot fail");
    bytes
}

pub(crate) fn frame_examples() -> Vec<Vec<u8>> {
    vec![framed(&[vec![], vec![1; 3], vec![2; 1_000], vec![3]])]
}

pub(crate) fn stream(bytes: &[u8]) {
    fn check<T: BorshDeserialize + BorshSerialize>(bytes: &[u8]) {
        assert!(decode::<T>(bytes).ok().is_none_or(|value| encode(&value) == bytes));
    }
    check::<Call>(bytes);
    check::<Answer>(bytes);
    check::<Block>(bytes);
    let Ok(record) = decode::<Record>(bytes) else { return };
    let (head, written) = (encode(&(record.number, record.term, &record.block)), encode(&record));
    let effects = bytes.strip_prefix(&head[..]).expect("all but the effects have one encoding");
    // Effects of version 1 have no marker, and are written again in today's layout.
    match effects.starts_with(&[0xff; 8]) {
        true => assert!(written == bytes),
        false => assert!(decode(&written) == Ok(record)),
    }
}

fn commands() -> Vec<Signed> {
    let mut venue = Pair::trading().venue;
    let actions = venue_actions().into_iter().chain(home_actions()).chain(stories::actions());
    actions.map(|action| venue.sign(signer(LONG), action)).collect()
}

pub(crate) fn stream_examples() -> Vec<Vec<u8>> {
    let mut venue = Pair::trading().venue;
    let (orders, replica) = (vec![unsent_order()], signer(LONG));
    let question = Question::of_replicas(Encoding::Json, Hash([1; 32]));
    let requests = (commands().into_iter().map(Request::Submit))
        .chain(honest_proofs().iter().cloned().map(Request::Deliver))
        .chain([
            Request::Evidence(Evidence::State { from: Stamp(1), records: Selection::All }),
            Request::Log { after: Some((1, 2)) },
            Request::RevokeOwn {
                orders: orders.clone(),
                secrets: vec![OrderSecret([1; 8])],
                replicas: vec![replica.public()],
            },
            Request::Revoked { orders: orders.clone() },
            Request::Read(question.clone()),
        ])
        .chain(
            queries()
                .into_iter()
                .map(|query| Request::Query { query, consistency: Consistency::Committed }),
        );
    let mut examples = Vec::from_iter(requests.map(|request| encode(&Call { id: 1, request })));

    let commands = vec![venue.sign(signer(LONG), trade(Side::Buy, 1))];
    let (effects, at) = (venue.commit(vec![], commands.clone()), venue.now);
    let views = queries().into_iter().filter_map(|query| venue.ledger.query(&query).ok());
    let origin = (venue.ledger.gate().deployment, LedgerId::VENUE);
    let signed = question.answer(origin, at, Err(Refusal::NotAllowed), replica);
    let responses = views.map(|view| Response::View { at, view }).chain([
        Response::Receipt(effects.receipts[0].clone()),
        Response::SignedReceipt(LastAnswer::default().abridge(signed.clone())),
        Response::SignedAnswer(signed),
        Response::Update { sequence: 1, at, events: effects.events.clone() },
        Response::Revoked(SignedRevocations::sign_all(
            venue.ledger.gate().deployment,
            &orders,
            replica,
        )),
    ]);
    examples.extend(responses.map(|response| encode(&Answer { id: 1, response })));

    let block = Block { stamp: at.stamp, height: at.height, commands, ..Block::default() };
    examples.push(encode(&block));
    let record =
        encode(&Record { number: at.number, term: at.term, block, effects: effects.clone() });
    let mut misnumbered = record.clone();
    misnumbered[record.len() - encode(&effects).len() + size_of::<u64>()] = 3;
    examples.extend([record, misnumbered]);
    examples
}

pub(crate) fn json(bytes: &[u8]) {
    fn check<T: DeserializeOwned + Serialize + PartialEq + Debug>(bytes: &[u8]) {
        if let Ok(value) = serde_json::from_slice::<T>(bytes) {
            assert_eq!(serde_json::from_slice::<T>(&written(&value)).ok(), Some(value));
        }
    }
    check::<Signed>(bytes);
    check::<Certificate>(bytes);
    drop(api::parse::<Signed>(bytes));
    drop(api::parse::<api::FeedRequest>(bytes));
}

fn written(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("every field has a JSON form")
}

pub(crate) fn json_examples() -> Vec<Vec<u8>> {
    let feed = br#"{"type":"subscribe","id":1,"topic":{"type":"book","market":0},"resume":null}"#;
    let others = [written(&honest_proofs()[0].certificate), feed.to_vec()];
    commands().iter().map(written).chain(others).collect()
}
