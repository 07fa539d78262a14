//! Bad debt that a repair leaves.

use serde_json::json;

use super::disasters::{Repairing, back_up, destroy_disks, reopen, restore_and_start};
use super::*;

#[tokio::test]
async fn a_shortfall_stops_withdrawals_until_it_is_charged_or_accepted() {
    let rig = Rig::with(|plan| {
        plan.markets.iter_mut().for_each(|it| (it.maker_fee, it.taker_fee) = Default::default())
    })
    .await;
    rig.funded("donor", 500).await.fund_pool(SALT, Amount::whole(500)).await.unwrap();
    let (loser, losers_lien) = rig.margined("loser", 1_000).await;
    back_up(&rig, VENUE).await;
    let (winner, lien) = rig.margined("winner", 1_000).await;
    trade(&loser, &winner, limit(Side::Buy, 20, 100)).await;
    trade(&loser, &winner, limit(Side::Sell, 20, 97)).await;
    persist(|| winner.release(lien, None)).await.unwrap();
    persist(|| winner.payout(SALT, Usd::whole(50), Rate::ZERO)).await.unwrap();
    becomes(Amount::whole(1_050), || free(&winner)).await;

    destroy_disks(&rig, VENUE);
    restore_and_start(&rig, VENUE).await;
    let venue = rig.client.venue();
    becomes(true, async || venue.repair_prices().await.is_ok_and(|it| !it.value.is_empty())).await;
    let lines = Repairing::begin(&rig, 50).await.end(&rig).await;
    assert_eq!(lines.last(), Some(&format!("{} account 50", winner.key())), "{lines:?}");
    let is_found =
        async || findings(&rig.shell, "").await.contains(&"repair_shortfalls".to_owned());
    becomes(true, is_found).await;
    reopen(&rig, VENUE).await;
    let release = || persist(|| loser.release(losers_lien, Some(Amount::whole(1))));
    assert_eq!(release().await.unwrap_err().code(), "awaiting_repair");

    let mut section = runbook("Decide who bears a shortfall");
    assert!(run(&rig.shell, section.next(), &[]).await.contains("Repairs left $50 of debt"));
    let accounts = [("DEBTOR", winner.key().to_string()), ("PAYER", loser.key().to_string())];
    enact(&rig, VENUE, section.next(), &accounts).await;
    let left = json!({ "total": "20", "unrepaired": [], "shortfalls": [{ "account": winner.key(), "value": "20" }] });
    assert_eq!(rig.shell.json("operator shortfalls").await, left);
    enact(&rig, VENUE, section.next(), &[]).await;
    release().await.unwrap();
    assert!(!is_found().await);
    let audit = rig.shell.text("audit").await;
    assert!(audit.ends_with("The audit is clean."), "{audit}");
    rig.finish().await;
}
