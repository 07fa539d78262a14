use std::fs;

use serde_json::{Value, json};

use super::*;

const ORIGIN: Origin = (DeploymentId([7; 16]), LedgerId::VENUE);
const ELSEWHERE: [Origin; 2] = [(DeploymentId([8; 16]), ORIGIN.1), (ORIGIN.0, LedgerId(1))];
const AT: BlockInfo =
    BlockInfo { number: 812, term: 3, stamp: Stamp(1_800_000_000_000_000), height: Height(90) };

fn replica() -> SecretKey {
    SecretKey::from_phrase("replica")
}

fn digest(place: usize) -> Hash {
    Hash::of(&[&[place as u8, (place >> 8) as u8]])
}

/// The signed receipts of a block in which every second command is refused.
fn block_of(count: usize, encoding: Encoding) -> Vec<SignedAnswer> {
    let encoded = (0..count).map(|place| {
        let outcome = if place % 2 == 0 { Ok(Done::Accepted) } else { Err(Refusal::MarketBusy) };
        let receipt = Receipt { block: AT.number, stamp: AT.stamp, outcome };
        EncodedReceipt::new(digest(place), &receipt, encoding, |text| text)
    });
    EncodedReceipt::sign_all(encoded.collect(), ORIGIN, &replica()).collect()
}

fn holds(answer: &SignedAnswer, origin: Origin, digest: Hash, encoding: Encoding) -> bool {
    answer.results_root(digest, encoding).is_some_and(|root| answer.signs_results(origin, root))
}

#[test]
fn a_receipt_holds_only_for_its_command_its_bytes_and_its_ledger() {
    let block = block_of(5, Encoding::Borsh);
    for (place, answer) in block.iter().enumerate() {
        let (own, next) = (digest(place), (place + 1) % 4);
        assert!(holds(answer, ORIGIN, own, Encoding::Borsh));
        assert!(!holds(answer, ORIGIN, own, Encoding::Json));
        assert!(!holds(answer, ORIGIN, digest(next), Encoding::Borsh));
        assert!(ELSEWHERE.iter().all(|it| !holds(answer, *it, own, Encoding::Borsh)));
        let swapped = SignedAnswer { body: block[next].body.clone(), ..answer.clone() };
        assert!(!holds(&swapped, ORIGIN, own, Encoding::Borsh));
    }
}

#[test]
fn a_read_holds_only_for_its_own_question() {
    let (query, challenge) = (Query::Margin { account: Key([1; 32]) }, Nonce([2; 16]).challenge());
    let asked = Question::new(&query, Encoding::Borsh, Consistency::Linearizable, challenge);
    let answer = asked.answer(ORIGIN, AT, Ok(View::Margin(Margin::default())), &replica());
    assert!(asked.is_answered_by(ORIGIN, &answer));
    assert!(ELSEWHERE.iter().all(|it| !asked.is_answered_by(*it, &answer)));
    for other in [
        Question {
            query: encode(&Query::Margin { account: Key([3; 32]) }).into(),
            ..asked.clone()
        },
        Question { encoding: Encoding::Json, ..asked.clone() },
        Question { consistency: Consistency::Committed, ..asked.clone() },
        Question { challenge: Nonce([3; 16]).challenge(), ..asked.clone() },
    ] {
        assert!(!other.is_answered_by(ORIGIN, &answer), "{other:?}");
    }
    let body = Response::Refused(Refusal::NotAllowed).into_bytes().into();
    assert!(!asked.is_answered_by(ORIGIN, &SignedAnswer { body, ..answer }));
}

#[test]
fn a_signed_read_keeps_the_fields_that_views_have_gained() {
    let held = vec![HeldUnits { asset: AssetId(1), amount: Amount(5) }];
    let view = View::Account(Box::new(Account { held, ..Account::default() }));
    let asked = Question::of_replicas(Encoding::Borsh, Hash([0; 32]));
    let answer = asked.answer(ORIGIN, AT, Ok(view.clone()), &replica());
    assert_eq!(Response::read(&answer.body), Ok(Response::View { at: AT, view }));
}

#[test]
fn abridged_receipts_carry_two_hashes_each_and_are_completed_exactly() {
    let (mut sender, mut receiver, mut overhead) =
        (LastAnswer::default(), LastAnswer::default(), 0);
    let blocks = [1_000, 1, 7, 1_000].map(|count| block_of(count, Encoding::Borsh)).concat();
    for answer in &blocks {
        let bytes = encode(&sender.abridge(answer.clone()));
        overhead += bytes.len() - answer.body.len();
        assert_eq!(receiver.complete(decode(&bytes).unwrap()).as_ref(), Some(answer));
    }
    assert!(overhead / blocks.len() <= 2 * size_of::<Hash>() + 10, "{overhead}");
    let second = sender.abridge(blocks[blocks.len() - 2].clone());
    assert_eq!(LastAnswer::default().complete(second), None);
}

fn in_json(SignedAnswer { body, path, replica, signature }: &SignedAnswer) -> Value {
    let text = str::from_utf8(body).unwrap();
    json!({ "text": text, "path": path, "replica": replica, "signature": signature })
}

fn vectors() -> Value {
    let blocks =
        [1, 5].into_iter().flat_map(|it| block_of(it, Encoding::Json).into_iter().enumerate());
    let results = blocks.map(|(place, answer)| {
        let root = answer.results_root(digest(place), Encoding::Json).unwrap();
        let bytes = hex::encode(results_bytes(ORIGIN, root));
        json!({ "digest": digest(place), "answer": in_json(&answer), "bytes": bytes })
    });
    let margin = (Query::Margin { account: Key([1; 32]) }, Ok(View::Margin(Margin::default())));
    let market = MarketId(9);
    let refused = (Query::Trades { market }, Err(Refusal::UnknownMarket { market }));
    let reads = [
        (margin.clone(), Consistency::Linearizable, 1),
        (margin, Consistency::Committed, 3),
        (refused, Consistency::Linearizable, 1),
    ];
    let reads = reads.map(|((query, view), consistency, callers)| {
        let tree = HashTree::new((0..callers).map(|it| Nonce([it; 16]).challenge()).collect());
        let shared = Question::new(&query, Encoding::Json, consistency, tree.root());
        let answer = shared.answer(ORIGIN, AT, view, &replica());
        let (nonce, answer) = (Nonce([0; 16]), SignedAnswer { path: tree.path(0), ..answer });
        let own = Question { challenge: nonce.challenge(), ..shared };
        assert!(own.is_answered_by(ORIGIN, &answer));
        let query = str::from_utf8(&own.query).unwrap();
        json!({
            "request": { "query": query, "consistency": consistency, "nonce": nonce },
            "answer": in_json(&answer),
            "bytes": hex::encode(own.signing_bytes(ORIGIN, &answer.path, &answer.body)),
        })
    });
    let (results, seed) = (Vec::from_iter(results), Hash(replica().seed()));
    json!({ "deployment": ORIGIN.0, "ledger": ORIGIN.1, "seed": seed, "results": results, "reads": reads })
}

#[test]
fn the_published_vectors_are_what_a_replica_signs() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../docs/answer-vectors.json");
    let published: Option<Value> =
        fs::read(path).ok().and_then(|it| serde_json::from_slice(&it).ok());
    assert!(published == Some(vectors()), "a replica now signs:\n{:#}\n", vectors());
}
