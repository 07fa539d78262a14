//! What a trader, a relay's operator and a collateral ledger's operator can each do by themselves.

use cluster::Process;
use serde_json::{Value, json};
use wire::*;

use crate::gateway::web::{scrape, start_gateway};
use crate::harness::*;
use crate::health::{codes_of, metric, report};
use crate::relays::{DEBT, debtor, rotate_keys};

fn carried(source: u16, lane: u8, messages: u64, handovers: u32) -> Value {
    json!({ "source": source, "destination": 1 - source, "lane": lane, "messages": messages, "handovers": handovers })
}

#[tokio::test]
async fn a_trader_is_told_of_a_stuck_proof_and_carries_it_with_its_replies() {
    let rig = Rig::start().await;
    let (trader, lien) = debtor(&rig, "debtor", DAY).await;
    rig.cluster.kill(RELAY);
    rotate_keys(&rig, SALTMARSH, 1).await;
    rig.funded("debtor", 50).await.top_up(lien, Amount::whole(50), None).await.unwrap();
    let (show, once) = (format!("collateral {}", trader.key()), "relay --once --ledger saltmarsh");
    becomes(true, async || rig.shell.text(&show).await.contains(once)).await;

    assert_eq!(rig.shell.json(once).await["carried"], json!([carried(1, 0, 1, 1)]));
    assert_eq!(claimed(&trader).await, Amount::whole(1_050), "committed before it exits");
    assert!(!rig.shell.text(&show).await.contains(once));

    let (key, release) = (SecretKey::from_phrase("debtor"), Action::Release { lien, amount: None });
    persist(|| rig.client.venue().execute(&key, release.clone())).await.unwrap();
    let both_lanes_and_the_result =
        json!([carried(0, 0, 1, 0), carried(0, 1, 1, 0), carried(1, 0, 1, 0)]);
    assert_eq!(rig.shell.json(once).await["carried"], both_lanes_and_the_result);
    assert_eq!(free(&trader).await, Amount::whole(1_050) - DEBT);
    assert!(rig.shell.text("relay --once").await.starts_with("No messages were carried."));
    rig.finish().await;
}

#[tokio::test]
async fn relays_show_their_work_and_leaders_count_them_even_behind_a_gateway() {
    let rig = Rig::start().await;
    start_gateway(&rig).await;
    let counts = async || {
        let count = async |ledger: LedgerId, peer| {
            let seat = rig.cluster.leader(ledger).await.unwrap().index();
            let replica = &rig.site().deployment().ledgers[ledger.index()].replicas[seat];
            scrape(&replica.metrics_address, &format!(r#"link_relays{{peer="{peer}"}}"#)).await
        };
        [count(VENUE, "saltmarsh").await, count(SALTMARSH, "tidewater").await]
    };
    becomes([Some(1.0); 2], counts).await;
    let gateway = rig.cluster.gateway(0).unwrap().stream;
    let address = cluster::GatewayAddresses::choose().unwrap().http;
    let line = format!("relay --gateway {gateway}");
    let own = rig.shell.command(&format!("{line} --metrics {address}")).spawn().unwrap();
    let other = rig.shell.command(&line).spawn().unwrap();
    becomes([Some(3.0); 2], counts).await;

    let read = async |name: &str| {
        let lane = r#"{source="saltmarsh",destination="tidewater",lane="0"}"#;
        scrape(&address, &format!("relay_{name}{lane}")).await
    };
    becomes(true, async || read("duplicates_total").await > Some(0.0)).await;
    drop(other);
    rig.cluster.kill(RELAY);
    becomes([Some(1.0); 2], counts).await;
    let before = read("first_total").await.unwrap();
    rig.margined("alice", 100).await;
    becomes(true, async || read("first_total").await > Some(before)).await;
    becomes([Some(0.0); 2], async || [read("waiting").await, read("oldest_seconds").await]).await;

    rig.operate(VENUE, Operation::SuspendLink { peer: SALTMARSH }).await.unwrap();
    let refusals = r#"relay_refusals_total{source="saltmarsh",destination="tidewater",lane="0",code="frozen"}"#;
    becomes(true, async || scrape(&address, refusals).await > Some(0.0)).await;
    drop(own);
    rig.finish().await;
}

#[tokio::test]
async fn a_collateral_ledger_watches_the_venue_from_its_own_replicas_alone() {
    let mut rig = Rig::start().await;
    let (trader, lien) = debtor(&rig, "debtor", DAY).await;
    rotate_keys(&rig, VENUE, 1).await;
    persist(|| trader.release(lien, None)).await.unwrap();
    let maker = rig.client.trader(SecretKey::from_phrase("debtor's maker"));
    persist(|| maker.payout(SALT, Usd::whole(20), Rate::ONE)).await.unwrap();
    let figures = async || {
        let read =
            async |name| metric(&rig, SALTMARSH, &format!(r#"{name}{{asset="SALT"}}"#)).await;
        [
            read("locked").await,
            read("seized_total").await,
            read("paid_out_total").await,
            read("pool_held").await,
        ]
    };
    becomes([100_000.0, 204.41, 20.0, 184.41], figures).await;
    let doctor = "doctor --ledger saltmarsh";
    becomes(vec![], || codes_of(&rig.shell, doctor)).await;
    assert_eq!(rig.shell.json("audit --ledger tidewater").await["coverage"]["seizures"], 1);
    assert!(rig.verdict().await.is_clean());

    rig.cluster
        .kill_all((0..5).map(|seat| Process::Replica(VENUE, ReplicaId(seat))).collect::<Vec<_>>());
    becomes(vec![json!("link_stale")], || codes_of(&rig.shell, doctor)).await;
    for options in ["--all-signatures --state kept", "--state kept", "--from-now"] {
        let (status, report) =
            report(&rig.shell, &format!("audit --ledger saltmarsh {options}")).await;
        assert_eq!(
            (status, &report["only"], &report["violations"]),
            (Some(0), &json!("saltmarsh"), &json!([]))
        );
        // These are the venue's, which names its version twice.
        let messages = if options.starts_with("--all") { 2 + 3 } else { 0 };
        assert_eq!(report["coverage"]["messages"], messages, "{options}");
    }
    rig.shell.fails("audit --state kept", 2, "invalid").await;
    rig.shell.fails("doctor --ledger nowhere", 2, "unknown_ledger").await;
}
