//! A client that asks for nonsense.

use client::{Connection, Overflow};
use host::{Host, Random};
use wire::stream::{Consistency, FeedPosition, Request};
use wire::*;

use super::Stage;

/// Sends any replica requests that decode but are garbled, and leaves their answers half read.
pub(crate) async fn vandal(host: Host, stage: Stage) {
    let (random, ledgers) = (&host.random, Vec::from_iter(stage.deployment.ledger_ids()));
    loop {
        let (ledger, replica) =
            (*random.pick(&ledgers), ReplicaId(random.range(0..KEYS as u64) as u8));
        let endpoint = (&stage.logbook.holder((ledger, replica))).into();
        let opened = Connection::open(&host, &endpoint, stage.deployment.id, ledger).await;
        let garbled = (0..8).filter_map(|_| garbled_request(random, *random.pick(&ledgers)));
        let ask = |request| Some(opened.as_ref().ok()?.subscribe(0, &request, Overflow::End));
        let _open = Vec::from_iter(
            garbled.filter_map(ask).inspect(|_| stage.logbook.count("garbled requests")),
        );
        super::dawdle(random, 600).await;
    }
}

fn garbled_request(random: &Random, peer: LedgerId) -> Option<Request> {
    let (from, market) = (Cursor { epoch: 0, applied: 1 }, MarketId(0));
    let ask = |query| Request::Query { query, consistency: Consistency::Committed };
    let mut bytes = encode(random.pick(&[
        Request::Records { after: 1 },
        Request::Proofs { destination: peer, lane: 0, from },
        Request::Cursor { source: peer, lane: 0 },
        Request::Subscribe {
            topic: Topic::Book { market },
            resume: Some(FeedPosition { sequence: 1, block: 1 }),
        },
        ask(Query::SentFrontier { peer, lane: 0, size: 1 }),
        ask(Query::Book { market, depth: 1 }),
    ]));
    let at = random.range(0..bytes.len() as u64) as usize;
    let garbage = *random.pick(&[1, 2, 0x7f, 0xff, 0xff]);
    bytes[at..].iter_mut().take(*random.pick(&[1, 4, 8])).for_each(|byte| *byte = garbage);
    decode(&bytes).ok()
}
