//! An audit after a restore of the venue and the repair of its only link.

use serde_json::json;
use tokio::time::sleep;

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
    let each_observer = async |script: &str| {
        rig.cluster.kill_all(observers(VENUE));
        for observer in observers(VENUE) {
            run(&rig.shell, script, &[("DATA", text(&rig.site().data(observer)))]).await;
            rig.cluster.start(observer).unwrap();
        }
    };
    each_observer("cp -a $DATA $DATA.old; rm -r $DATA.old/records").await;
    back_up(&rig, VENUE).await;
    // The live audit must read each block that it has a receipt from, before that is lost.
    let newest = rig.client.venue().overview().await.unwrap().at.number;
    rig.client.venue().records(newest).next().await.unwrap();
    destroy_disks(&rig, VENUE);
    sleep(std::time::Duration::from_millis(500)).await;
    each_observer("rm -r $DATA; mv $DATA.old $DATA").await;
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
