//! Strangers who keep asking for every turn at exporting a state shut nobody out.

use client::Overflow;
use futures::future::join_all;
use tokio::time::{sleep, timeout};
use wire::stream::Request;
use wire::{KEYS, Span};

use crate::rig::{DAY, HOME, millis, simulate};

#[test]
fn an_audit_and_a_risk_desk_get_exports_beside_strangers_who_keep_every_turn() {
    for is_audit in [true, false] {
        simulate(async |rig, traders| {
            // Unread records fill a stranger's connection, so its export never ends.
            for _ in 0..300 {
                rig.lock(traders, 1, 1, DAY).await;
            }
            rig.lock(traders, 1_000, 1, DAY).await;
            let hold = async |seat: usize| loop {
                let stranger = rig.connect_to(HOME, seat % KEYS).await;
                let from = rig.home.now().await.unwrap().after(Span::seconds(1));
                let ask = |request| stranger.subscribe(0, &request, Overflow::Wait);
                let _records = [(); 32].map(|()| ask(Request::Records { after: 0 }));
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
                _ = join_all((0..2 * KEYS).map(hold)) => {}
                done = timeout(millis(25_000), honest) => done.unwrap(),
            }
        });
    }
}
