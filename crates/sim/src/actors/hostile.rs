//! A relay that holds real proofs back, replays and reorders them, and tampers with every part.

use client::{Client, Ledger};
use host::{Host, Random};
use wire::stream::Request;
use wire::*;

use super::Stage;

pub(crate) async fn hostile_relay(host: Host, stage: Stage) {
    let client = Client::new(host.clone(), stage.deployment.clone());
    for source in client.ledgers() {
        for destination in stage.deployment.peers_of(source.id()).filter(|_| host.random.one_in(2))
        {
            let lane = host.random.range(0..lanes_from(source.id()) as u64) as u8;
            let ends = (source.clone(), client.ledgers()[destination.index()].separate());
            tokio::spawn(meddle(host.random.clone(), stage.clone(), ends, lane));
        }
    }
}

async fn meddle(random: Random, stage: Stage, (source, destination): (Ledger, Ledger), lane: u8) {
    let mut proofs = source.proofs(destination.id(), lane, Cursor { epoch: 0, applied: 0 });
    let mut hoard = Vec::new();
    loop {
        let Ok(proof) = proofs.next().await else {
            super::dawdle(&random, 500).await;
            continue;
        };
        hoard.push(proof.clone());
        let (trick, proof) = match random.range(0..5) {
            0 => continue,
            1 => ("replayed", random.pick(&hoard).clone()),
            2 => ("emptied", Proof { run: Run { messages: Vec::new(), ..proof.run }, ..proof }),
            3 => ("spliced", Proof { run: random.pick(&hoard).run.clone(), ..proof }),
            _ => ("tampered with", tamper(proof, &random)),
        };
        stage.logbook.count(&format!("hostile proofs {trick}"));
        drop(destination.connection().await.call(&Request::Deliver(proof)));
    }
}

fn tamper(mut proof: Proof, random: &Random) -> Proof {
    let Proof { certificate: Certificate { checkpoint, attestations }, run } = &mut proof;
    let (lien, amount) = (LienId { ledger: checkpoint.destination, serial: 1 }, Amount::whole(1));
    match random.range(0..7) {
        0 => run.messages.push(Payload::of(&Message::Drop { lien, amount })),
        1 => run.messages.reverse(),
        2 => run.start += 1,
        3 => run.lane ^= 1,
        4 => attestations[1] = attestations[0].clone(),
        5 => checkpoint.echo.iter_mut().for_each(|echo| echo.stamp.0 += 1_000),
        _ => {
            // A forgery that would freeze the link, under keys that are not the source's.
            checkpoint.cursors[0].size += 1_000;
            let signature = SecretKey::from_phrase("forger").sign(&checkpoint.signing_bytes());
            attestations.iter_mut().for_each(|attestation| attestation.signature = signature);
        }
    }
    proof
}
