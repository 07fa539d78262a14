//! A history's segments, as an operator and a trader meet them.

use std::process::Stdio;

use super::history::lose;
use super::*;

#[tokio::test]
async fn a_gateway_backs_up_and_drops_its_segments_and_serves_them_again_once_they_are_restored() {
    let (rig, web) = open().await;
    let (alice, lien) = lose(&rig).await;
    let (shell, data) = (&rig.shell, rig.site().data(GATEWAY));
    let folders = format!("--data {} --backup backup", data.display());
    let statement = format!("statement {}", alice.key());
    // The closing lines are of the newest block.
    let fills = async || {
        let csv = shell.text(&statement).await;
        Vec::from_iter(csv.lines().filter(|it| it.contains(",fill,")).map(str::to_owned))
    };
    let list = format!("proof list {lien}");
    let export = format!("proof export {}", shell.json(&list).await[0]["id"]);
    let before = (fills().await, shell.text(&export).await);
    assert_eq!(before.0.len(), 2);

    rig.cluster.stop([GATEWAY]).await;
    let mut gateway = shell.command(&format!(
        "gateway --http {} --data {} --history --history-seal-every 1s --history-backup backup \
         --history-keep 1s --history-upkeep-every 1s",
        web.address,
        data.display()
    ));
    let mut gateway = gateway.stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    becomes(true, async || tokio::net::TcpStream::connect(&web.address).await.is_ok()).await;
    let metric =
        async |name: &str| web::scrape(&web.address, &format!("gateway_history_{name}")).await;
    becomes(Some(0.0), || metric("unsealed_entries")).await;
    becomes(Some(0.0), || metric("segments{state=\"present\"}")).await;
    assert_eq!(metric("segments{state=\"missing\"}").await, Some(0.0));
    assert!(metric("backup_seconds").await > Some(0.0));

    let all = shell.json(&format!("history list --data {}", data.display())).await;
    let first = all[0]["name"].as_str().unwrap();
    for line in [&statement, &list] {
        let output = shell.run(line).await;
        assert!(output.status.success() && String::from_utf8_lossy(&output.stderr).contains(first));
    }
    assert!(shell.text(&statement).await.contains(",not_recorded,,,,,,,-40.882,"));
    assert!(shell.fails(&export, 1, "segment_absent").await.contains("segment 0000"));

    shell.text(&format!("history restore {folders} --from 2020-01-01")).await;
    becomes(Some(0.0), || metric("segments{state=\"dropped\"}")).await;
    assert_eq!((fills().await, shell.text(&export).await), before);

    // The machine is lost.
    gateway.kill().await.unwrap();
    std::fs::remove_dir_all(&data).unwrap();
    shell.text(&format!("history restore {folders} --from 2020-01-01")).await;
    start_gateway(&rig).await;
    assert_eq!((fills().await, shell.text(&export).await), before);

    std::fs::write(shell.path().join(format!("backup/segments/{first}.parquet")), "").unwrap();
    let verified = shell.run("history verify --data backup").await;
    assert!(
        !verified.status.success() && String::from_utf8_lossy(&verified.stderr).contains(first)
    );
    rig.finish().await;
}
