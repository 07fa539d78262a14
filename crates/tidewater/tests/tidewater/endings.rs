//! How a trader's command ends: its exit status and its words say what it did.

use std::process::Stdio;

use client::Trader;
use rustix::process::Signal;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::time::timeout;
use wire::*;

use crate::harness::*;
use crate::shell::{Shell, signal};

/// A shell whose key has 1,000 SALT locked and 1,000 free, and a client with the same key.
async fn trader(rig: &Rig) -> (Shell, Trader) {
    let shell = Shell::for_site(rig.site()).patient();
    for line in ["keys new", "faucet SALT 2000", "lock SALT 1000"] {
        shell.text(line).await;
    }
    let trader = rig.client.trader(cluster::keys::read(&shell.path().join("trader.key")).unwrap());
    becomes(Amount::whole(1_000), || claimed(&trader)).await;
    (shell, trader)
}

#[tokio::test]
async fn a_command_that_was_done_in_part_does_not_say_that_nothing_changed() {
    let rig = Rig::with(|plan| plan.collateral_ledgers = 2).await;
    let (shell, owner) = trader(&rig).await;
    let keepers = async || owner.holdings(SALTMARSH).await.unwrap().keepers.len();
    let approve = format!("keeper approve {}", SecretKey::from_phrase("keeper").public());
    let status = async |line: &str| shell.run(line).await.status.code().unwrap();
    assert_eq!((status(&format!("{approve} FERRO=0")).await, keepers().await), (1, 0));
    assert_eq!((status(&format!("{approve} SALT=5 FERRO=0")).await, keepers().await), (4, 1));

    rig.leader_first(LedgerId(2)).await.into_iter().for_each(|it| rig.cluster.pause(it));
    for line in ["keeper revoke", "extend --all --life 30days"] {
        assert!(shell.fails(line, 4, "unreachable").await.starts_with("done in part"));
        shell.fails(line.replace("30days", "20days").as_str(), 1, "unreachable").await;
    }
    assert_eq!((status(&format!("{approve} FERRO=0 SALT=5")).await, keepers().await), (4, 1));
}

#[tokio::test]
async fn a_relay_or_a_refresh_that_missed_one_ledger_does_not_say_that_nothing_changed() {
    let rig = Rig::with(|plan| plan.collateral_ledgers = 2).await;
    let (shell, _) = trader(&rig).await;
    let market = Market::standard(MarketId(3), "DOGE");
    rig.operate(VENUE, Operation::SetMarket { market }).await.unwrap();
    std::fs::copy(rig.site().deployment_path(), shell.path().join("copy.toml")).unwrap();
    rig.cluster.kill(RELAY);
    rig.funded("other", 10).await.lock(SALT, Amount::whole(10), DAY).await.unwrap();
    rig.leader_first(LedgerId(2)).await.into_iter().for_each(|it| rig.cluster.pause(it));
    let lines = ["relay --once", "operator refresh --deployment copy.toml"];
    for status in [4, 1] {
        futures::future::join_all(lines.map(|line| shell.fails(line, status, "unreachable"))).await;
    }
}

#[tokio::test]
async fn set_price_does_not_say_that_nothing_changed_once_it_has_reported() {
    let rig = Rig::start().await;
    // The cluster's own reporter becomes one of three, so its reports run and do not move the mark.
    let mut terms = rig.site().deployment().venue.clone();
    terms.reporters.extend(["second", "third"].map(|name| SecretKey::from_phrase(name).public()));
    rig.operate(VENUE, Operation::SetTerms { terms }).await.unwrap();
    assert!(
        rig.shell.fails("set-price BTC 101", 4, "price_held").await.starts_with("done in part")
    );

    let halt = Operation::SetMarketStatus { market: BTC, status: MarketStatus::Halted };
    rig.operate(VENUE, halt).await.unwrap();
    rig.shell.fails("set-price BTC 101", 1, "price_held").await;
    rig.finish().await;
}

#[tokio::test]
async fn a_refused_order_that_met_its_owners_has_changed_nothing() {
    let rig = Rig::start().await;
    let (shell, trader) = trader(&rig).await;
    persist(|| trader.place(limit(Side::Buy, 1, 99))).await.unwrap();
    shell.fails("order sell BTC 1 --ioc --price 99", 1, "no_liquidity").await;
    assert_eq!(trader.account().await.unwrap().orders.len(), 1);
    rig.finish().await;
}

#[tokio::test]
async fn a_revocation_with_the_wrong_key_does_not_pass_for_done() {
    let rig = Rig::start().await;
    let ((shell, owner), (stranger, _)) = (trader(&rig).await, trader(&rig).await);
    let bot = SecretKey::from_phrase("bot").public();
    shell.text(&format!("agent {bot} --life 1h")).await;
    shell.text(&format!("keeper approve {bot} SALT=5")).await;
    for line in [&format!("agent {bot} --revoke"), "keeper revoke SALT"] {
        assert!(stranger.fails(line, 1, "invalid").await.contains("the owner's key"));
        shell.text(line).await;
    }
    assert_eq!(owner.account().await.unwrap().agents, []);
    assert_eq!(owner.holdings(SALTMARSH).await.unwrap().keepers, []);
    rig.finish().await;
}

#[tokio::test]
async fn a_lock_says_what_came_back_even_while_another_ledger_is_dark() {
    let rig = Rig::with(|plan| plan.collateral_ledgers = 2).await;
    let (shell, _) = trader(&rig).await;
    // On a starved machine the venue may not be heard in time, so the lock is repeated.
    let too_small = async || {
        let said = shell.json("lock SALT 0.005").await;
        json!([said["returned"], said["remaining"]])
    };
    becomes(json!(["0.005", "0"]), too_small).await;
    rig.leader_first(LedgerId(2)).await.into_iter().for_each(|it| rig.cluster.pause(it));
    becomes(json!(["0.005", "0"]), too_small).await;
}

#[tokio::test]
async fn a_follower_ends_with_its_reader_and_on_sigterm_behind_one_that_has_stopped() {
    let rig = Rig::start().await;
    let (shell, trader) = trader(&rig).await;
    let follow = async || {
        let mut child = shell.command("account --follow").stdout(Stdio::piped()).spawn().unwrap();
        let mut reader = BufReader::new(child.stdout.take().unwrap());
        reader.read_line(&mut String::new()).await.unwrap();
        (child, reader)
    };
    let ((mut deserted, gone), (mut blocked, _stopped)) = (follow().await, follow().await);
    drop(gone);
    for _ in 0..200 {
        let order = NewOrder { size: Size(200_000), ..limit(Side::Buy, 1, 60) };
        if persist(|| trader.place(order)).await.is_err() {
            trader.cancel_all(None).await.unwrap();
        }
    }
    signal(&blocked, Signal::TERM);
    for follower in [&mut blocked, &mut deserted] {
        assert!(timeout(PATIENCE, follower.wait()).await.expect("it ends").unwrap().success());
    }
    rig.finish().await;
}

#[tokio::test]
async fn a_deadline_counts_from_the_start_of_a_command_that_reads_first() {
    let rig = Rig::start().await;
    let (alice, _) = rig.margined("alice", 100).await;
    let options = client::Options { deadline: Span::seconds(1), ..Default::default() };
    let deployment = rig.site().deployment().clone();
    let hasty = client::Client::with_options(host::Host::real(), deployment, options);
    let late = hasty.trader(SecretKey::from_phrase("alice")).starting_now();
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    assert_eq!(late.place(limit(Side::Buy, 1, 99)).await, Err(Refusal::DeadlinePassed.into()));
    assert_eq!(alice.account().await.unwrap().orders, []);
    rig.finish().await;
}
