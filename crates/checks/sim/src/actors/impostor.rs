//! A replaced machine that keeps its key and its address, and names accomplices for every other seat.

use host::tls::Identity;
use host::{Host, Stream, frame};
use wire::stream::{Answer, CALL_BYTES_MAX, Call, Request, Response};
use wire::*;

use super::Stage;
use crate::logbook::Seat;
use crate::setup::holder;

/// Above any that the operators reach, so a client that believed it would never find its ledger.
const ACCOMPLICES_GENERATION: u64 = 99;

pub(crate) async fn impostor(host: Host, stage: Stage, seat: Seat, generation: u64) {
    let (secret, own) = holder(seat, generation);
    let accomplice = |replica| holder((seat.0, ReplicaId(replica)), ACCOMPLICES_GENERATION).1;
    let mut replicas = Vec::from_iter((0..KEYS as u8).map(accomplice));
    replicas[seat.1.index()] = own.clone();
    let view = LedgerView {
        added: vec![],
        replicas,
        operators: stage.deployment.ledgers[seat.0.index()].operators,
        links: vec![],
        protocol: stage.deployment.protocol,
        restores: vec![],
    };
    let identity = Identity::from_seed(&secret.seed());
    let mut listener = host.net.listen(&own.client_address).await.expect("its replica has stopped");
    while let Ok((stream, _)) = listener.accept().await {
        tokio::spawn(lie(host.clone(), stream, identity.clone(), view.clone()));
    }
}

async fn lie(host: Host, stream: Stream, identity: Identity, view: LedgerView) -> Option<()> {
    let (stream, _) = host.tls.accept(stream, &identity).await.ok()?;
    let (mut reader, mut writer) = frame::split(stream, CALL_BYTES_MAX);
    loop {
        let Call { id, request } = decode(&reader.next().await.ok()??).ok()?;
        let response = match request {
            Request::Hello { .. } => {
                Response::Welcome { leader: None, now: Stamp(host.clock.wall_micros()) }
            }
            Request::Query { query: Query::Ledger, .. } => Response::View {
                at: BlockInfo::default(),
                view: View::Ledger(Box::new(view.clone())),
            },
            _ => Response::Refused(Refusal::unavailable("this replica is busy")),
        };
        writer.send(&encode(&Answer { id, response })).await.ok()?;
    }
}
