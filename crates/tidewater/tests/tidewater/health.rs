//! What `status`, `doctor` and the metrics say when something is stuck or unbacked.

use serde_json::{Value, json};
use wire::*;

use crate::gateway::web::{scrape, start_gateway};
use crate::harness::*;
use crate::relays::partial_relay;
use crate::shell::Shell;

pub async fn report(shell: &Shell, command: &str) -> (Option<i32>, Value) {
    let output = shell.run(&format!("{command} --json")).await;
    (output.status.code(), serde_json::from_slice(&output.stdout).unwrap())
}

async fn codes(shell: &Shell) -> Vec<Value> {
    codes_of(shell, "doctor").await
}

pub async fn codes_of(shell: &Shell, command: &str) -> Vec<Value> {
    let (_, report) = report(shell, command).await;
    report["findings"].as_array().unwrap().iter().map(|it| it["code"].clone()).collect()
}

/// A metric of `ledger`'s first replica.
pub async fn metric(rig: &Rig, ledger: LedgerId, name: &str) -> f64 {
    let address = &rig.site().deployment().ledgers[ledger.index()].replicas[0].metrics_address;
    scrape(address, name).await.expect(name)
}

#[tokio::test]
async fn a_release_that_no_relay_carries_is_reported_everywhere() {
    let rig = Rig::steady(|_| {}).await;
    let mut web = start_gateway(&rig).await;
    let (alice, lien) = rig.margined("alice", 1_000).await;
    rig.cluster.kill(RELAY);
    let _all_but_releases = partial_relay(&rig, |route| route.lane != ORDINARY_LANE);
    persist(|| alice.release(lien, None)).await.unwrap();

    let state = async || {
        let (status, report) = report(&rig.shell, "status").await;
        (
            status,
            report["links"][0]["state"].clone(),
            report["links"][0]["backlog_from_venue"].clone(),
        )
    };
    becomes((Some(1), json!("stuck"), json!(1)), state).await;
    becomes(vec![json!("link_stuck")], || codes(&rig.shell)).await;
    assert_eq!(web.get("/v1/status").await["healthy"], false);
    assert!(web.get("/v1/findings").await.to_string().contains("from tidewater to saltmarsh"));
    assert!(metric(&rig, VENUE, r#"link_oldest_seconds{peer="saltmarsh"}"#).await > 10.0);

    rig.cluster.start(RELAY).unwrap();
    becomes(vec![], || codes(&rig.shell)).await;
    rig.finish().await;
}

#[tokio::test]
async fn both_ends_report_a_stale_link_and_the_venue_reports_old_prices() {
    let rig = Rig::start().await;
    let gauges = async || {
        [
            metric(&rig, VENUE, r#"link_fresh{peer="saltmarsh"}"#).await,
            metric(&rig, SALTMARSH, r#"link_fresh{peer="tidewater"}"#).await,
            metric(&rig, VENUE, "prices_in_doubt").await,
        ]
    };
    becomes([1.0, 1.0, 0.0], gauges).await;
    rig.cluster.kill(RELAY);
    rig.stop_prices();
    becomes([0.0, 0.0, 4.0], gauges).await;
}

#[tokio::test]
async fn a_replica_that_is_cut_off_stops_calling_its_link_fresh() {
    let rig = Rig::start().await;
    let fresh = || metric(&rig, VENUE, r#"link_fresh{peer="saltmarsh"}"#);
    becomes(1.0, fresh).await;
    (1..5).for_each(|seat| rig.cluster.pause(cluster::Process::Replica(VENUE, ReplicaId(seat))));
    becomes(0.0, fresh).await;
}

#[tokio::test]
async fn the_doctor_finds_no_fault_in_liens_that_keep_changing() {
    let rig = Rig::start().await;
    let alice = rig.funded("alice", 1_000_000).await;
    // More than a page of them.
    let locks = (0..=LIENS_PER_PAGE).map(|_| alice.lock(SALT, Amount::whole(100), DAY));
    let liens = futures::future::try_join_all(locks).await.unwrap();
    becomes(Amount::whole(200_100), || claimed(&alice)).await;
    let churn = async {
        for lien in liens.iter().cycle() {
            alice.top_up(lien.id, Amount::whole(1), None).await.unwrap();
            persist(|| alice.release(lien.id, Some(Amount::whole(1)))).await.unwrap();
        }
    };
    let examine = async {
        for _ in 0..5 {
            let codes = codes(&rig.shell).await;
            let of_liens = ["claim_unbacked", "lien_unclaimed", "claims_not_compared"];
            assert!(of_liens.iter().all(|code| !codes.contains(&json!(code))), "{codes:?}");
        }
    };
    tokio::select! { () = churn => {}, () = examine => {} }
}
