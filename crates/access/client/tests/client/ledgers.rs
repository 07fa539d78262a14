//! No ledger is left out in silence.

use tidewater_client::{Options, PayoutInFlight, Reading, survey, whereabouts};
use wire::*;

use crate::scripted::*;

#[tokio::test(start_paused = true)]
async fn a_ledger_that_is_not_in_the_file_is_listed_with_an_error() {
    let replicas = Scripted::start().await;
    let info = LedgerInfo { name: "mossgate".into(), ..replicas.deployment.ledgers[1].clone() };
    replicas.script().added = vec![AddedLedger { venue_keys: info.link_keys, info }];
    let client = replicas.client(Options::default());
    let check = |Reading { ledger, name, error, .. }: &Reading| {
        assert_eq!((*ledger, name.as_str()), (LedgerId(2), "mossgate"));
        assert!(error.as_ref().unwrap().contains("operator refresh"));
    };
    check(whereabouts(&client, Key::FUND, 500 * MS).await.ledgers.last().unwrap());
    check(&survey(&client, 500 * MS).await.ledgers.last().unwrap().reading);
}

#[tokio::test(start_paused = true)]
async fn a_payout_is_listed_while_its_ledger_is_silent() {
    let replicas = Scripted::start().await;
    let (payout, asset, amount) = (PayoutId(7), AssetId(0), Amount::whole(25));
    let message = Message::Payout { payout, to: Key::FUND, asset, amount };
    replicas.script().unacknowledged = vec![Queued { position: 0, message }];
    let found = whereabouts(&replicas.client(Options::default()), Key::FUND, 500 * MS).await;
    assert_eq!(found.payouts, [PayoutInFlight { id: payout, asset, amount }]);
}
