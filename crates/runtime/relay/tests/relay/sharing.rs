//! Many relays, each of which may carry every link.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::MS;
use crate::ledgers::Ledgers;

const LINKS: u16 = 8;

#[tokio::test(start_paused = true)]
async fn relays_share_the_links_and_one_takes_all_up_in_time_when_the_others_hang() {
    let ledgers = Ledgers::with_collateral_ledgers(LINKS).await;
    let (gate, is_open) = watch::channel(true);
    for _ in 0..7 {
        let is_open = is_open.clone();
        ledgers.relay(Arc::new(move |_, proofs| {
            let is_open = is_open.clone();
            let pass = move |proof| {
                let mut is_open = is_open.clone();
                async move { is_open.wait_for(|open| *open).await.map(|_| proof).unwrap() }
            };
            proofs.then(pass).boxed()
        }));
    }
    ledgers.relay(crate::slow(5 * MS, &Arc::default()));
    let report = async || ledgers.client.venue().link_relays().await.unwrap();
    sleep(12_000 * MS).await;
    let counts = Vec::from_iter(report().await.iter().map(|link| link.relays));
    assert!(
        counts.len() == usize::from(LINKS) && counts.iter().all(|it| (3..=5).contains(it)),
        "{counts:?}"
    );

    gate.send_replace(false);
    let mut longest = Duration::ZERO;
    for _ in 0..60 {
        sleep(50 * MS).await;
        longest = report().await.iter().map(|it| it.lag.unwrap().into()).fold(longest, Ord::max);
    }
    assert!((750 * MS..1_500 * MS).contains(&longest), "{longest:?}");
}
