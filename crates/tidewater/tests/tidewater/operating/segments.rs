//! A history's segments, as an operator and a trader meet them.

use std::process::Stdio;

use super::*;
use crate::gateway::history::lose;
use crate::gateway::web::{GATEWAY, scrape, start_gateway};

#[tokio::test]
async fn a_history_is_backed_up_dropped_and_restored_while_it_serves_and_outlives_its_machine() {
    let (rig, web) = crate::gateway::open().await;
    let (alice, lien) = lose(&rig).await;
    let (shell, data) = (&rig.shell, rig.site().data(GATEWAY));
    let variables = [
        ("HISTORY", text(&data)),
        ("ARCHIVE", "archive".into()),
        ("FROM", "2020-01-01".into()),
        ("TO", "2200-01-01".into()),
    ];
    let (mut backing_up, mut restoring) =
        (runbook("Back up a history"), runbook("Restore a history"));
    let (statement, list) = (format!("statement {}", alice.key()), format!("proof list {lien}"));
    // A list of receipts does not wait for the history to catch up.
    becomes(true, async || shell.json(&list).await[0].is_object()).await;
    let export = format!("proof export {}", shell.json(&list).await[0]["id"]);
    // A statement's other lines are of the newest block.
    let answers = async || {
        let csv = shell.text(&statement).await;
        let fills =
            Vec::from_iter(csv.lines().filter(|it| it.contains(",fill,")).map(str::to_owned));
        (fills, shell.text(&export).await)
    };
    let before = answers().await;
    assert_eq!(before.0.len(), 2);

    rig.cluster.stop([GATEWAY]).await;
    let mut gateway = shell.command(&format!(
        "gateway --http {} --data {} --history --history-seal-every 1s --history-backup archive \
         --history-keep 1s --history-upkeep-every 1s",
        web.address,
        text(&data)
    ));
    let mut gateway = gateway.stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    becomes(true, async || tokio::net::TcpStream::connect(&web.address).await.is_ok()).await;
    let metric = async |name: &str| scrape(&web.address, &format!("gateway_history_{name}")).await;
    let segments = async |state: &str| metric(&format!("segments{{state=\"{state}\"}}")).await;
    becomes(true, async || segments("dropped").await > Some(0.0)).await;
    becomes(Some(0.0), || metric("unsealed_entries")).await;
    becomes(Some(0.0), || segments("present")).await;
    assert!(segments("missing").await == Some(0.0) && metric("backup_seconds").await > Some(0.0));

    let all = shell.json(&format!("history list --data {}", text(&data))).await;
    let first = all[0]["name"].as_str().unwrap();
    for line in [&statement, &list] {
        let output = shell.run(line).await;
        assert!(output.status.success() && String::from_utf8_lossy(&output.stderr).contains(first));
    }
    assert!(shell.text(&statement).await.contains(",not_recorded,,,,,,,-40.882,"));
    assert!(shell.fails(&export, 1, "segment_absent").await.contains("segment 0000"));

    let (what_is_missing, a_range) = (restoring.next(), restoring.next());
    // A late entry may bring another segment meanwhile.
    let still_dropped = async || {
        run(shell, a_range, &variables).await;
        segments("dropped").await
    };
    becomes(Some(0.0), still_dropped).await;
    assert_eq!(answers().await, before);

    // The machine is lost.
    gateway.kill().await.unwrap();
    fs::remove_dir_all(&data).unwrap();
    run(shell, what_is_missing, &variables).await;
    run(shell, a_range, &variables).await;
    start_gateway(&rig).await;
    assert_eq!(answers().await, before);

    let by_hand = backing_up.next();
    run(shell, by_hand, &variables).await;
    fs::write(shell.path().join(format!("archive/segments/{first}.parquet")), "").unwrap();
    let dropping = backing_up.next();
    assert!(attempt(shell, dropping, &variables).await.unwrap_err().contains(first));
    run(shell, by_hand, &variables).await;

    // The backup's disk is lost.
    fs::remove_dir_all(shell.path().join("archive")).unwrap();
    run(shell, by_hand, &variables).await;
    assert!(attempt(shell, dropping, &variables).await.unwrap_err().contains("--replace-lost"));
    run(
        shell,
        "tidewater history backup --data $HISTORY --backup archive --replace-lost",
        &variables,
    )
    .await;
    run(shell, dropping, &variables).await;
    becomes(true, async || shell.text(&statement).await.contains(",not_recorded,")).await;
    rig.finish().await;
}
