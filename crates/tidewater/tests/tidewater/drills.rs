//! Short drills on real processes. `scripts/drills` runs the long ones.

use std::os::unix::fs::PermissionsExt;

use cluster::{Cluster, Plan, Process};
use serde_json::{Value, json};

use crate::harness::*;
use crate::shell::{PROGRAM, Shell};

const SMALL: &str = r#"
name = "small <&>"
duration = "6s"

[population]
traders = 200
positions = 600
markets = 4
collateral_ledgers = 1
size_skew = 0.6

[traffic]
orders_per_s = 100
lien_ops_per_s = 20
"#;

/// A shell whose `it.toml` is the small scenario and `more`.
fn shell_with(more: &str) -> Shell {
    let shell = Shell::new();
    std::fs::write(shell.path().join("it.toml"), format!("{SMALL}{more}")).unwrap();
    shell
}

/// The exit status and the one object printed.
async fn drill(shell: &Shell, options: &str) -> (i32, Value) {
    let output = shell.run(&format!("drill it.toml --json {options}")).await;
    let (report, log) =
        (serde_json::from_slice(&output.stdout), String::from_utf8_lossy(&output.stderr));
    (output.status.code().unwrap(), report.expect(&log))
}

/// A running cluster with one collateral ledger, a relay and no prices.
async fn running(folder: &KeptOnFailure) -> Cluster {
    let plan = Plan { collateral_ledgers: 1, ..Plan::default() };
    let cluster = Cluster::found(folder.path(), &plan, PROGRAM.as_ref()).unwrap();
    cluster.start_core(1).unwrap();
    cluster.ready().await.unwrap();
    cluster
}

#[tokio::test]
async fn a_drill_stages_its_events_and_counts_exactly() {
    let _turn = turn().await;
    let shell = shell_with(
        r#"
        [relays]
        honest = 1
        hostile = ["forge"]
        [[event]]
        at = "1s"
        kind = "kill"
        ledger = "tidewater"
        replicas = "leader"
        disk = "empty"
        for = "1s"
        [[event]]
        at = "2s"
        kind = "relay_stop"
        for = "3s"
        [[event]]
        at = "2s"
        kind = "backlog"
        proofs = 120
        [[event]]
        at = "3s"
        kind = "breach"
        accounts = 25
        within = "1s"
        [expect]
        order_p99 = "0ms"
        liquidated_max = 25
        "#,
    );
    let (status, report) = drill(&shell, "--untimed").await;
    assert_eq!(
        (status, &report["missed"], &report["violations"]),
        (0, &json!([]), &json!([])),
        "{report}"
    );
    let measured = &report["measured"];
    assert_eq!(
        (&measured["positions"], &measured["liquidated"]),
        (&json!(600 + 25 + 2), &json!(25))
    );
    assert!(measured["seizures"].as_u64() >= Some(25), "{report}");
    // The breach was over a second before the link came back.
    assert!(measured["seizure_max_ms"].as_f64() >= Some(1_000.0), "{report}");
    assert!(measured["drain_max_ms"].is_f64() && measured["rejoin_max_ms"].is_f64(), "{report}");
    assert!(measured["observer_lag_max_ms"].as_f64() > Some(0.0), "{report}");
    // Locks waited for the stopped link for up to 3 s.
    let stages = report["lock_stages"].as_array().unwrap();
    let slowest: f64 = stages.iter().map(|it| it["slowest_ms"].as_f64().unwrap()).sum();
    assert!(stages.len() == 6 && slowest >= 1_000.0, "{report}");
    let plot = std::fs::read_to_string(shell.path().join("it-timeline.svg")).unwrap();
    assert!(plot.contains(">small &lt;&amp;&gt;<") && plot.contains(">relay_stop<"));
}

#[tokio::test]
async fn every_lock_is_credited_and_audited_although_both_feed_servers_and_observers_are_killed() {
    let _turn = turn().await;
    let event = |servers| {
        format!(
            "[[event]]\nat = '1s'\nkind = 'kill'\nledger = 'tidewater'\nreplicas = '{servers}:2'\nfor = '2s'\n"
        )
    };
    let expect = "[expect]\nlock_to_credit_p99 = '30s'\n".into();
    let shell = shell_with(&[event("feed_servers"), event("observers"), expect].concat());
    let (status, report) = drill(&shell, "--data site").await;
    assert_eq!((status, &report["violations"]), (0, &json!([])), "{report}");
}

#[tokio::test]
async fn without_a_relay_no_lock_is_ever_credited_and_the_drill_misses() {
    let _turn = turn().await;
    let shell = shell_with(
        "[relays]\nhonest = 0\n[expect]\nlock_to_credit_p99 = \"1h\"\nserved_min = 0.99",
    );
    let (status, report) = drill(&shell, "--seed 5").await;
    assert_eq!((status, &report["passed"], &report["seed"]), (1, &json!(false), &json!(5)));
    let missed = &report["missed"].as_array().unwrap()[..2];
    assert_eq!(missed, ["lock_to_credit_p99", "served_min"], "{report}");
    assert_eq!(report["measured"]["lock_to_credit_p99_ms"], f64::MAX);
    assert_eq!(report["measured"]["seizure_max_ms"], Value::Null);
}

#[tokio::test]
async fn a_claim_behind_a_stale_link_is_not_usable_and_a_limit_with_no_samples_is_missed() {
    let _turn = turn().await;
    let shell = shell_with(
        r#"
        [[event]]
        at = "0s"
        kind = "relay_stop"
        direction = "from_venue"
        for = "6s"
        [expect]
        lock_to_credit_p99 = "2s"
        seizure_max = "1h"
        "#,
    );
    let (status, report) = drill(&shell, "").await;
    let missed = &report["missed"].as_array().unwrap()[..2];
    assert_eq!((status, missed), (1, &[json!("lock_to_credit_p99"), json!("seizure_max")][..]));
}

#[tokio::test]
async fn two_machines_share_the_traffic_to_a_running_cluster_and_one_through_a_gateway() {
    let (_turn, folder, shell) = (turn().await, KeptOnFailure::new(), shell_with(""));
    let cluster = running(&folder).await;
    cluster.start(Process::Gateway(0)).unwrap();
    let (site, gateway) = (folder.path().display(), cluster.gateway(0).unwrap().stream);
    let meet = cluster::GatewayAddresses::choose().unwrap().stream;
    let join = format!("drill --cluster {site} --join {meet} --threads 1");
    let lines = [
        format!("{join} --gateway {gateway} --connection-each"),
        format!("--untimed --cluster {site} --machines 2 --listen {meet}"),
    ];
    let ((status, report), ..) =
        tokio::join!(drill(&shell, &lines[1]), shell.text(&lines[0]), shell.text(&join));
    assert_eq!(status, 0, "{report}");
    let measured = &report["measured"];
    assert_eq!(measured["positions"], 600);
    assert!((99.0..101.0).contains(&measured["orders_per_s"].as_f64().unwrap()), "{report}");
    assert!(report["audited"]["acknowledgements"].as_u64() > Some(6 * 120), "{report}");
}

#[tokio::test]
async fn a_cluster_that_was_not_founded_for_a_drill_takes_no_faults() {
    let (_turn, folder) = (turn().await, KeptOnFailure::new());
    let cluster = running(&folder).await;
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let line = format!("relay --drill {}", listener.local_addr().unwrap());
    let message = Shell::for_site(cluster.site()).fails(&line, 2, "no_drill").await;
    assert!(message.contains("not founded for a drill"), "{message}");
    listener.set_nonblocking(true).unwrap();
    assert!(listener.accept().is_err(), "the relay called the drill");

    let shell = shell_with("[[event]]\nat = \"1s\"\nkind = \"relay_stop\"");
    let (status, report) =
        drill(&shell, &format!("--untimed --cluster {}", folder.path().display())).await;
    assert_eq!((status, &report["missed"]), (1, &json!(["events"])), "{report}");
}

#[tokio::test]
async fn a_bad_file_or_call_exits_with_two_and_starts_nothing() {
    let shell = shell_with("order_per_s = 5");
    let message = shell.fails("drill it.toml", 2, "bad_scenario").await;
    assert!(
        message.starts_with("it.toml: line 15: traffic.order_per_s is an unknown key"),
        "{message}"
    );
    shell.fails("drill absent.toml", 2, "bad_scenario").await;
    shell.fails("load --traders 10 --positions 1000", 2, "invalid").await;
    assert_eq!(shell.run("drill it.toml --scale 0").await.status.code(), Some(2));
    assert_eq!(std::fs::read_dir(shell.path()).unwrap().count(), 1);
}

#[tokio::test]
async fn the_leader_of_a_stalled_ledger_can_be_killed() {
    let _turn = turn().await;
    let shell = shell_with(
        r#"
        [[event]]
        at = "500ms"
        kind = "stall"
        ledger = "saltmarsh"
        for = "4s"
        [[event]]
        at = "2s"
        kind = "kill"
        ledger = "saltmarsh"
        replicas = "leader"
        for = "1s"
        "#,
    );
    let (status, report) = drill(&shell, "--untimed").await;
    assert_eq!((status, &report["troubles"]), (0, &json!([])), "{report}");
    assert!(report["measured"]["rejoin_max_ms"].is_number(), "{report}");
}

#[tokio::test]
async fn the_replicas_and_relays_can_be_those_of_another_program() {
    let _turn = turn().await;
    let shell = shell_with("");
    let (program, calls) = (shell.path().join("other"), shell.path().join("calls"));
    let script = format!("#!/bin/sh\necho $1 >>'{}'\nexec '{PROGRAM}' \"$@\"", calls.display());
    std::fs::write(&program, script).unwrap();
    std::fs::set_permissions(&program, PermissionsExt::from_mode(0o755)).unwrap();
    let message = shell.fails("drill it.toml --program ./absent", 2, "io").await;
    assert!(message.contains("./absent"), "{message}");

    let (status, report) = drill(&shell, "--untimed --program ./other").await;
    assert_eq!((status, &report["measured"]["cancels_served"]), (0, &json!(1.0)), "{report}");
    let calls = std::fs::read_to_string(calls).unwrap();
    // Each of ten replicas is founded, and then started.
    assert_eq!(["replica", "relay"].map(|it| calls.matches(it).count()), [20, 3]);
}
