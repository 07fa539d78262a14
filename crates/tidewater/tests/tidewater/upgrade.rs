//! Clusters' folders as released programs left them, opened by today's code.
//!
//! The scripts in `fixtures/` tell each folder's story.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fs::{self, File};

use audit::{Observation, saved};
use client::Client;
use cluster::{Process, Site};
use host::Host;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::process::Child;
use wire::{Done, LedgerId, Operation, Price, Record, Version, decode};

use crate::harness::*;
use crate::operating::observers::assert_all_have_every_record;
use crate::shell::Shell;
use crate::up::Up;

const TRADERS: [&str; 5] = ["ann", "bob", "cat", "dan", "eve"];

/// Unpacks a fixture. Its replicas' addresses are fixed, so runs on one machine take turns, each for
/// as long as it holds the file that this returns.
async fn unpack(shell: &Shell, name: &str) -> File {
    let addresses =
        File::create(std::env::temp_dir().join(format!("tidewater-{name}.lock"))).unwrap();
    addresses.lock().unwrap();
    let packed = format!("{}/tests/fixtures/{name}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    assert!(shell.program("tar").args(["-xf", &packed]).status().await.unwrap().success());
    addresses
}

fn report_still_prices(shell: &Shell, options: &str) -> Child {
    let keys = (0..3).map(|n| format!("--key tidewater-data/keys/reporter-{n}.key "));
    shell
        .command(&format!("oracle --still {options} {}", keys.collect::<String>()))
        .spawn()
        .unwrap()
}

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

/// The release's columns, without the time and block of the closing lines, which are the asking's.
fn entries(statement: &str) -> Vec<Vec<&str>> {
    let closing = statement.lines().position(|line| line.contains(",cash,")).unwrap();
    let lines = statement.lines().map(|line| line.split(',').take(11)).enumerate();
    lines.map(|(n, cells)| cells.skip(if n < closing { 0 } else { 2 }).collect()).collect()
}

/// Each replica has a snapshot, and a log tail with a liquidation, a payout and a release.
#[tokio::test]
async fn a_folder_of_the_first_release_opens_whole_and_trades_on() {
    let (_turn, shell) = (turn().await, Shell::new());
    let _addresses = unpack(&shell, "0.1.0").await;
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

    // The release kept no candles and no orders. Its fills give the first, and the venue the second.
    let candles = shell.json("candles BTC --interval 1d").await;
    let (dans, said_dans) = (ask("dan", "orders --open").await, said_json("dan.account"));
    assert_eq!(json!([candles[0]["trades"], candles[0]["volume"]]), json!([2, "0.7"]));
    assert_eq!(dans[1]["order"], said_dans["account"]["orders"][0]["order"]);

    let receipts = shell.json("proof list 1-3").await;
    let mut listed = said_json("receipts");
    listed.as_array_mut().unwrap().iter_mut().for_each(|it| it["undone"] = json!(false));
    assert_eq!(receipts, listed);
    let receipt = shell.text(&format!("proof export {}", receipts[0]["id"])).await;
    fs::write(shell.path().join("receipt"), receipt).unwrap();
    assert_eq!(shell.json("proof verify receipt").await["message"], receipts[0]["message"]);

    // Eve sells to the bid that Dan left, on the lien that was in flight.
    let _oracle = report_still_prices(&shell, "--price BTC=100000");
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
    activate_and_trade(&shell, "0.01").await;
    assert_eq!(up.end(Signal::INT).await, Some(0));
}

/// Takes every ledger to the newest rules. Then a newcomer offers `size` of BTC, Ann buys as much, and
/// the audit of all blocks must be clean. An oracle must be running.
async fn activate_and_trade(shell: &Shell, size: &str) {
    let site = Site::open(&shell.path().join("tidewater-data")).unwrap();
    let client = Client::new(Host::real(), site.deployment().clone());
    for ledger in client.ledgers() {
        let operators = site.operators(ledger.id()).unwrap();
        let active = ledger.versions().await.unwrap().value.active;
        for next in active + 1..=Version::CURRENT.number() {
            let activation = Operation::Activate { version: next.try_into().unwrap() };
            let signed = ledger.sign_operation(&operators, activation).await.unwrap();
            let submit = async || ledger.submit(signed.clone()).await.map(|it| it.outcome);
            becomes(Ok(Ok(Done::Accepted)), submit).await;
        }
        assert_eq!(ledger.versions().await.unwrap().value.active, Version::CURRENT.number());
    }

    for line in ["keys new", "faucet SALT 100000", "lock SALT 100000"] {
        shell.text(&format!("{line} --key new.key")).await;
    }
    let mark = client.venue().listings().await.unwrap().value.markets[0].mark.unwrap();
    let dollars = mark.0 / Price::whole(1).0;
    order(shell, &format!("sell BTC {size} --price {dollars} --key new.key")).await;
    let bought = order(shell, &format!("buy BTC {size} --slippage 0.05 --key ann.key")).await;
    assert!(bought.contains(&format!(": {size} filled")), "{bought}");

    let audited = shell.json("audit").await;
    assert_eq!((&audited["violations"], &audited["partial"]), (&json!([]), &json!([])));
}

/// Places an order, once prices and links are fresh again, and gives what was printed.
async fn order(shell: &Shell, arguments: &str) -> String {
    let printed = Cell::new(String::new());
    let is_placed = async || {
        let output = shell.run(&format!("order {arguments}")).await;
        let complaint = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() || complaint.contains("_stale"), "{complaint}");
        printed.set(String::from_utf8(output.stdout).unwrap());
        output.status.success()
    };
    becomes(true, is_placed).await;
    printed.take()
}

/// Each ledger's records in a saved audit, by number. It holds some of them twice.
fn saved_records(shell: &Shell) -> BTreeMap<LedgerId, BTreeMap<u64, Record>> {
    let file = File::open(shell.path().join("saved.audit")).unwrap();
    let (mut reader, mut records) = (saved::Reader::open(file).unwrap().1, BTreeMap::new());
    while let Some(observation) = reader.read().unwrap() {
        if let Observation::Record { ledger, encoded, .. } = observation {
            let record: Record = decode(&encoded).unwrap();
            records.entry(ledger).or_insert_with(BTreeMap::new).insert(record.number, record);
        }
    }
    records
}

/// Checks that the three orders which Ann left in a killed folder are still open.
async fn assert_anns_orders_rest(shell: &Shell) {
    let before: Value =
        serde_json::from_slice(&fs::read(shell.path().join("ann.account")).unwrap()).unwrap();
    let orders = |said: &Value| -> Vec<Value> {
        let orders = said["account"]["orders"].as_array().unwrap().iter();
        orders.map(|it| json!([it["id"], it["order"]])).collect()
    };
    assert_eq!(orders(&before).len(), 3);
    assert_eq!(orders(&shell.json("account --key ann.key").await), orders(&before));
}

/// Checks Bob's position, bracket legs, trailing stop and group, and the entry whose legs still wait.
async fn assert_bobs_stops_stand(shell: &Shell) {
    let before: Value =
        serde_json::from_slice(&fs::read(shell.path().join("bob.account")).unwrap()).unwrap();
    let holdings = |said: &Value| {
        let account = &said["account"];
        let mut orders = account["orders"].clone();
        assert_eq!(orders.as_array().unwrap().len(), 4);
        // The last is the trailing stop, which follows the mark.
        orders[3]["order"]["trigger"]["mark"].take();
        let position = &account["positions"][0];
        let options = [&account["order_options"], &account["groups"]];
        json!([orders, options, position["size"], position["cost"]])
    };
    assert_eq!(holdings(&shell.json("account --key bob.key").await), holdings(&before));
}

/// Starts a killed folder whose blocks are of `version`, and checks it under those rules and the newest.
async fn resume_killed_folder(shell: &Shell, version: Version) -> Up {
    let up = Up::start(shell, "--no-oracle --no-maker").await;
    let site = Site::open(&shell.path().join("tidewater-data")).unwrap();
    let (deployment, host) = (site.deployment(), Host::real());
    let (mut remade, client) = (0, Client::new(host, deployment.clone()));
    for (id, expected) in saved_records(shell) {
        assert!(expected.len() > 100 && expected.values().all(|it| it.block.version == version));
        let ledger = client.ledger(id).unwrap();
        assert_all_have_every_record(ledger).await;
        let mut records = ledger.records(0);
        for expected in expected.values() {
            assert_eq!(&records.next().await.unwrap(), expected);
        }
        // An observer copies the records up to the replicas' snapshot, and makes the rest from their log.
        let log = fs::read_to_string(site.log(Process::Observer(id, 0))).unwrap();
        let fetches = log.lines().filter(|it| it.contains("fetched missing blocks"));
        let copied = fetches.map(|it| it.rsplit_once("last=").unwrap().1.parse::<u64>().unwrap());
        remade += expected.range(copied.max().unwrap_or(0) + 1..).count();
    }
    assert!(remade > 10, "{remade}");

    assert_anns_orders_rest(shell).await;
    let has_bob = version >= Version::V4;
    if has_bob {
        assert_bobs_stops_stand(shell).await;
    }

    // What was in flight lands, Saltmarsh's handover included.
    let waiting = async || {
        let mut waiting = 0;
        for ledger in client.ledgers() {
            let links = ledger.overview().await.unwrap().value.links;
            let lanes = links.iter().flat_map(|link| &link.outbound);
            waiting += lanes.map(|lane| lane.sent - lane.acknowledged).sum::<u64>();
        }
        waiting
    };
    let _oracle = report_still_prices(shell, "");
    becomes(0, waiting).await;
    assert_eq!(client.venue().overview().await.unwrap().value.links[0].peer_epoch, 1);
    shell.text("cancel --all --key ann.key").await;
    shell.text("lock SALT 500 --key ann.key").await;

    let audited = shell.json("audit").await;
    assert_eq!((&audited["violations"], &audited["partial"]), (&json!([]), &json!([])));
    assert!(audited["coverage"]["seizures"].as_u64() > Some(10), "{audited}");

    let liens = async || {
        let held = shell.json("collateral --key ann.key").await;
        let liens = held["liens"].as_array().unwrap().iter().map(|it| &it["lien"]);
        Vec::from_iter(liens.map(|it| json!([it["id"], it["expiry"], it["end"]])))
    };
    let before = liens().await;
    activate_and_trade(shell, "1").await;
    assert_eq!(liens().await, before);
    if has_bob {
        assert_bobs_stops_stand(shell).await;
    }
    up
}

#[tokio::test]
async fn a_folder_killed_under_load_replays_exactly_and_stays_sound_across_the_switch() {
    let (_turn, shell) = (turn().await, Shell::new());
    let _addresses = unpack(&shell, "killed-ebb9798").await;
    let up = resume_killed_folder(&shell, Version::V1).await;
    assert_eq!(up.end(Signal::INT).await, Some(0));
}

#[tokio::test]
async fn a_folder_killed_under_version_2_keeps_its_history_receipts_and_saved_audit() {
    assert_killed_folder_keeps_its_past("killed-708256d", Version::V2, 2, 638).await;
}

#[tokio::test]
async fn a_folder_killed_under_version_3_keeps_its_history_receipts_and_saved_audit() {
    assert_killed_folder_keeps_its_past("killed-8ab3d3f", Version::V3, 2, 618).await;
}

#[tokio::test]
async fn a_folder_killed_under_version_4_keeps_its_history_receipts_and_saved_audit() {
    assert_killed_folder_keeps_its_past("killed-7ec0a142", Version::V4, 1, 672).await;
}

#[tokio::test]
async fn a_folder_killed_under_version_5_keeps_its_history_receipts_and_saved_audit() {
    assert_killed_folder_keeps_its_past("killed-a54a5ae5", Version::V5, 1, 616).await;
}

#[tokio::test]
async fn a_folder_killed_under_version_6_keeps_its_history_receipts_and_saved_audit() {
    assert_killed_folder_keeps_its_past("killed-0d1081fe", Version::V6, 1, 662).await;
}

async fn assert_killed_folder_keeps_its_past(
    fixture: &str,
    version: Version,
    anns_fills: usize,
    audited_fills: u64,
) {
    let (_turn, shell) = (turn().await, Shell::new());
    let _addresses = unpack(&shell, fixture).await;
    let said = |name: &str| fs::read_to_string(shell.path().join(name)).unwrap();
    assert_eq!(shell.json("audit saved.audit").await["coverage"]["fills"], json!(audited_fills));

    let up = resume_killed_folder(&shell, version).await;
    let (then, now) = (said("ann.statement"), shell.text("statement --key ann.key").await);
    let fills: Vec<_> = then.lines().filter(|line| line.contains(",fill,")).collect();
    assert!(fills.len() == anns_fills && fills.iter().all(|fill| now.contains(fill)), "{now}");

    let listed = &serde_json::from_str::<Value>(&said("ann.receipts")).unwrap()[0];
    let lien = listed["message"]["lien"].as_str().unwrap();
    assert_eq!(&shell.json(&format!("proof list {lien}")).await[0], listed);
    assert_eq!(shell.json("proof verify ann.receipt").await["message"], listed["message"]);
    assert_eq!(up.end(Signal::INT).await, Some(0));
}

#[tokio::test]
async fn a_backup_of_version_2_that_has_lost_its_newest_log_files_is_refused() {
    let (_turn, shell) = (turn().await, Shell::new());
    let _addresses = unpack(&shell, "killed-708256d").await;
    let restore =
        |backup, data| format!("operator restore {backup} --ledger tidewater --data {data}");
    let lose = |segment: u64| {
        fs::remove_file(shell.path().join(format!("tidewater.backup/log-{segment:012}"))).unwrap()
    };
    // The last file is a spare, which holds nothing.
    lose(5);
    let whole = shell.json(&restore("tidewater.backup", "whole")).await;
    for segment in [4, 3] {
        lose(segment);
        shell.fails(&restore("tidewater.backup", "short"), 1, "bad_backup").await;
    }
    shell.text("operator backup --ledger tidewater --data tidewater.backup --out accepted").await;
    let short = shell.json(&restore("accepted", "short")).await;
    assert!(short["last"]["number"].as_u64() < whole["last"]["number"].as_u64());
}

#[tokio::test]
async fn restore_warns_of_a_backup_that_does_not_name_its_last_block() {
    let (_turn, shell) = (turn().await, Shell::new());
    let _addresses = unpack(&shell, "killed-708256d").await;
    shell.text("operator backup --ledger tidewater --data tidewater.backup --out new").await;
    for (backup, warns) in [("tidewater.backup", true), ("new", false)] {
        let restore = format!("operator restore {backup} --ledger tidewater --data {backup}.data");
        let output = shell.run(&restore).await;
        let complaint = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "{complaint}");
        assert_eq!(complaint.contains("cannot be shown to be whole"), warns);
    }
}

#[tokio::test]
async fn backups_of_version_2_restore_their_ledgers() {
    let (_turn, shell) = (turn().await, Shell::new());
    let _addresses = unpack(&shell, "killed-708256d").await;
    for (ledger, seat) in
        ["tidewater", "saltmarsh"].iter().flat_map(|it| (0..5).map(move |n| (it, n)))
    {
        let data = format!("tidewater-data/data/{ledger}-{seat}");
        fs::remove_dir_all(shell.path().join(&data)).unwrap();
        let restore = format!("operator restore {ledger}.backup --ledger {ledger} --data {data}");
        shell.text(&restore).await;
    }

    let up = Up::start(&shell, "--no-oracle --no-maker").await;
    assert_anns_orders_rest(&shell).await;
    let lien = &shell.json("collateral --key ann.key").await["liens"][0];
    assert_eq!([&lien["lien"]["remaining"], &lien["claim"]["amount"]], [&json!("60000"); 2]);
    assert_eq!(up.end(Signal::INT).await, Some(0));
}
