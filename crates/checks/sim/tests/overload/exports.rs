//! Strangers who keep asking for every turn at exporting a state shut nobody out.

use client::{Connection, Endpoint, Overflow};
use futures::future::join_all;
use tokio::time::{sleep, timeout};
use wire::Span;
use wire::stream::Request;

use crate::rig::{DAY, HOME, millis, simulate};

#[test]
fn an_audit_and_a_risk_desk_get_exports_beside_strangers_who_keep_every_turn() {
    for is_audit in [true, false] {
        simulate(async |rig, traders| {
            // Unread blocks fill a stranger's connection, so its export never ends.
            for _ in 0..300 {
                rig.lock(traders, 1, 1, DAY).await;
            }
            rig.lock(traders, 1_000, 1, DAY).await;
            let replicas = rig.deployment.ledgers[HOME.index()].replicas.iter();
            let replicas = replicas.map(|it| (it.into(), Request::Log { after: Some((0, 0)) }));
            let observers = rig.home.observers().await.into_iter();
            let observers = observers.map(|it| (it, Request::Records { after: 0 }));
            let servers: Vec<(Endpoint, _)> = replicas.chain(observers).collect();
            let hold = async |(server, past): &(Endpoint, Request)| loop {
                let stranger = Connection::open(rig.home.host(), server, rig.deployment.id, HOME);
                let stranger = stranger.await.unwrap();
                let from = rig.home.now().await.unwrap().after(Span::seconds(1));
                let ask = |request| stranger.subscribe(0, &request, Overflow::Wait);
                let _past = [(); 32].map(|()| ask(past.clone()));
                let _export = ask(Request::Export { from });
                sleep(millis(10_000)).await;
            };
            let honest = async {
                sleep(millis(2_000)).await;
                if is_audit {
                    let mut export = rig.home.export().await.expect("the audit was shut out");
                    while export.next().await.unwrap().is_some() {}
                } else {
                    rig.home.state().await.expect("the risk desk was shut out");
                }
            };
            tokio::select! {
                _ = join_all(servers.iter().chain(&servers).map(hold)) => {}
                done = timeout(millis(25_000), honest) => done.unwrap(),
            }
        });
    }
}
