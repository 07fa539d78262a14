//! An audit after a restore of the venue and the repair of its only link.

use serde_json::json;

use super::disasters::{Repairing, back_up, destroy_disks, observers, reopen, restore_and_start};
use super::*;
use crate::gateway::web::scrape;

#[tokio::test]
async fn an_audit_checks_all_since_a_restore_and_names_what_it_could_not() {
    let rig = Rig::start().await;
    let ((ann, _), (bob, _)) = (rig.margined("ann", 500).await, rig.margined("bob", 500).await);
    trade(&ann, &bob, limit(Side::Buy, 10, 100)).await;
    // Observers that lose their records make them again only from their snapshots on.
    let at = rig.client.venue().overview().await.unwrap().at;
    let replicas = rig.site().deployment().ledgers[0].replicas.clone();
    let listed = rig.site().deployment().servers_of(VENUE).observers;
    let snapshots = (replicas.iter().map(|it| (&it.metrics_address, "snapshot_index")))
        .chain(listed.iter().map(|it| (&it.metrics_address, "standby_checked_block")));
    for (address, metric) in snapshots {
        becomes(true, async || scrape(address, metric).await > Some(at.number as f64)).await;
    }
    rig.cluster.kill_all(observers(VENUE));
    back_up(&rig, VENUE).await;
    destroy_disks(&rig, VENUE);
    for observer in observers(VENUE) {
        fs::remove_dir_all(rig.site().data(observer).join("records")).unwrap();
        rig.cluster.start(observer).unwrap();
    }
    restore_and_start(&rig, VENUE).await;
    let pause = async || rig.client.venue().risk().await.ok().map(|risk| risk.value.pause);
    becomes(Some(Some(Pause::Restored)), pause).await;
    Repairing::begin(&rig, 0).await.end(&rig).await;
    reopen(&rig, VENUE).await;
    becomes(Some(None), pause).await;
    rig.link_becomes_fresh(true).await;
    trade(&bob, &ann, limit(Side::Buy, 4, 100)).await;

    let report = rig.shell.json("audit").await;
    let restored = rig.client.venue().overview().await.unwrap().value.restores[0];
    let first = rig.client.venue().records(restored.kept).next().await.unwrap().number;
    assert_eq!(report["coverage"]["fills"], 2);
    assert_eq!(report["states"], json!([{"ledger": "tidewater", "block": first}]));
    let unchecked = format!("at block {first} was taken as given. What led to it was NOT checked.");
    assert!(rig.shell.text("audit").await.contains(&unchecked));

    for server in (0..3).map(|seat| replica(VENUE, seat)).chain(observers(VENUE)) {
        drop(fs::remove_file(rig.site().data(server).join("records/restored-state")));
    }
    let report = rig.shell.json("audit").await;
    assert_eq!(report["coverage"]["fills"], 0);
    assert!(report["states"][0]["block"].as_u64().unwrap() > first, "{report}");
    rig.finish().await;
}
