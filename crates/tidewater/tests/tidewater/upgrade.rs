//! A cluster's folder as release 0.1.0 left it, opened by today's code.
//!
//! `fixtures/make-release-folder` tells its story, and kept what the release said of each trader.
//! Each replica has a snapshot, and a log tail with a liquidation, a payout and a release.

use std::fs::{self, File};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::*;
use crate::shell::Shell;
use crate::up::Up;

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/0.1.0.tar.xz");
const TRADERS: [&str; 5] = ["ann", "bob", "cat", "dan", "eve"];

/// What a trader has, without what depends on the time or on whether a link is fresh.
fn possessions(account: &Value, collateral: &Value) -> Value {
    let (account, margin) = (&account["account"], &account["account"]["margin"]);
    let liens = collateral["liens"].as_array().unwrap().iter();
    json!({
        "money": [margin["cash"], margin["balance"], margin["initial"], margin["maintenance"]],
        "positions": account["positions"],
        "orders": account["orders"],
        "free": collateral["free"],
        "liens": liens.map(|it| [&it["lien"], &it["claim"]["amount"]]).collect::<Vec<_>>(),
    })
}

/// Without the time and block of the closing lines, which are those of the asking.
fn entries(statement: &str) -> Vec<&str> {
    let closing = statement.lines().position(|line| line.contains(",cash,")).unwrap();
    let lines = statement.lines().enumerate();
    lines.map(|(n, it)| if n < closing { it } else { it.splitn(3, ',').last().unwrap() }).collect()
}

#[tokio::test]
async fn a_folder_of_the_first_release_opens_whole_and_trades_on() {
    let (_turn, shell) = (turn().await, Shell::new());
    // Its replicas' addresses are fixed, so two runs of this test on one machine take turns.
    let addresses = File::create(std::env::temp_dir().join("tidewater-upgrade.lock")).unwrap();
    addresses.lock().unwrap();
    assert!(shell.program("tar").args(["-xf", FOLDER]).status().await.unwrap().success());
    let said = |name: &str| fs::read_to_string(shell.path().join("said").join(name)).unwrap();
    let said_json = |name: &str| serde_json::from_str::<Value>(&said(name)).unwrap();
    let ask = async |name: &str, line: &str| shell.json(&format!("{line} --key {name}.key")).await;

    assert_eq!(shell.json("audit saved.audit").await["coverage"], said_json("audit")["coverage"]);

    // Without prices nothing is liquidated or settled, however long ago the folder was made.
    let up = Up::start(&shell, "--no-oracle --no-maker").await;
    for name in TRADERS {
        let then = |what| said_json(&format!("{name}.{what}"));
        let mut expected = possessions(&then("account"), &then("collateral"));
        if name == "eve" {
            assert_eq!(expected["liens"][0][1], Value::Null, "her proof was in flight");
            expected["liens"][0][1] = json!("7000");
        }
        let now = async || possessions(&ask(name, "account").await, &ask(name, "collateral").await);
        becomes(expected, now).await;
        let statement = shell.text(&format!("statement --key {name}.key")).await;
        assert_eq!(entries(&statement), entries(&said(&format!("{name}.statement"))));
    }

    let receipts = shell.json("proof list 1-3").await;
    assert_eq!(receipts, said_json("receipts"));
    let receipt = shell.text(&format!("proof export {}", receipts[0]["id"])).await;
    fs::write(shell.path().join("receipt"), receipt).unwrap();
    assert_eq!(shell.json("proof verify receipt").await["message"], receipts[0]["message"]);

    // Eve sells to the bid that Dan left, on the lien that was in flight.
    let keys = (0..3).map(|n| format!("--key tidewater-data/keys/reporter-{n}.key "));
    let oracle = format!("oracle --still --price BTC=100000 {}", keys.collect::<String>());
    let _oracle = shell.command(&oracle).spawn().unwrap();
    let sell = "order sell BTC 0.1 --price 99000 --ioc --key eve.key";
    let sold = async || {
        shell.run(sell).await;
        ask("eve", "account").await["account"]["positions"][0]["cost"].clone()
    };
    becomes(json!("-9900"), sold).await;

    // Both audits fail unless they are clean and whole. The first reads every record since founding.
    let fills = |report: Value| report["coverage"]["fills"].as_u64().unwrap();
    let (whole, resumed) =
        (shell.json("audit").await, shell.json("audit --state audit.state").await);
    assert_eq!((fills(whole), fills(resumed)), (fills(said_json("audit")) + 2, 2));
    assert_eq!(up.end(Signal::INT).await, Some(0));
}
