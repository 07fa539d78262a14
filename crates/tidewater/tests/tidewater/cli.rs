//! The commands that a new user meets: the demo, the help, and a trader's.

use std::process::Stdio;

use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use wire::*;

use crate::harness::*;
use crate::shell::Shell;

#[tokio::test]
async fn the_demo_tells_the_whole_story() {
    let _turn = turn().await;
    let told = Shell::new().text("demo --json").await;
    let lines: Vec<Value> = told.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert_eq!(lines.iter().filter(|line| line["chapter"].is_string()).count(), 10);
    assert!(lines.contains(&json!({ "checked": "her free SALT", "value": "24907.75" })));
    assert_eq!(lines.last().unwrap()["passed"], true);
}

#[tokio::test]
async fn every_command_has_an_example_a_completion_and_a_place_in_the_manual() {
    let shell = Shell::new();
    let (help, completions) = (shell.text("--help").await, shell.text("completions bash").await);
    let listed = help.lines().skip_while(|line| *line != "Commands:").skip(1);
    let names =
        listed.map_while(|line| line.split_whitespace().next()).filter(|name| *name != "help");
    let (manual, names) =
        (include_str!("../../../../docs/reference.md"), names.collect::<Vec<_>>());
    assert!(names.len() > 25);
    for name in names {
        let help = shell.text(&format!("{name} --help")).await;
        let example = help.split_once("Example").map_or("", |(_, example)| example);
        assert!(example.contains(&format!("tidewater {name}")), "{name} has no example");
        assert!(completions.contains(&format!("tidewater,{name})")), "{name} has no completion");
        assert!(manual.contains(&format!("| `{name}`")), "{name} is not in docs/reference.md");
    }
}

#[tokio::test]
async fn orders_take_every_option_and_a_preview_sends_nothing() {
    let rig = Rig::start().await;
    let shell = Shell::for_site(rig.site()).patient();
    let (maker, _) = rig.margined("maker", 100_000).await;
    persist(|| maker.place(limit(Side::Sell, 30, 100))).await.unwrap();
    let own = shell.json("keys new").await["key"].as_str().unwrap().to_owned();
    shell.text("faucet salt 1000").await;
    shell.text("lock SALT 1000 --life 2h").await;
    let account = async || shell.json("account").await["account"].take();
    becomes(json!("980"), async || account().await["margin"]["free"].take()).await;

    let preview = shell.json("order buy btc 20 --preview").await;
    assert_eq!(preview["after"]["margin"]["initial"], "200");
    becomes(preview["before"].clone(), &account).await;
    shell.fails("order buy BTC 200 --price 99 --preview", 1, "margin_short").await;
    shell.fails("order buy BTC 1 --price 100 --post-only", 1, "would_cross").await;
    assert_eq!(shell.text("order buy BTC 20").await, "Order 3: 20 filled for $2000.");
    assert_eq!(preview["after"]["positions"], account().await["positions"]);
    assert_eq!(
        shell.text("order buy BTC 15 --price 100 --ioc").await,
        "Order 4: 10 filled for $1000, 5 cancelled."
    );

    let name = "00000000000000000000000000000007";
    shell.text(&format!("order buy BTC 2 --price 98 --client-id {name}")).await;
    assert_eq!(
        shell.text(&format!("amend {name} --price 97 --size 1")).await,
        "Order 5: 1 waiting."
    );
    shell.text("order sell BTC 30 --stop 90 --reduce-only --slippage 0.02").await;
    shell.text("order sell BTC 30 --take-profit 110 --price 109 --reduce-only").await;
    let shown = shell.text("account").await;
    assert!(shown.contains("market within 2%, stop at 90, reduce-only"), "{shown}");
    assert_eq!(shell.text("amend 5 --total 3").await, "Order 5: 3 waiting.");
    let stop =
        account().await["orders"].as_array().unwrap().iter().find_map(|it| {
            (it["order"]["trigger"]["type"] == "stop").then(|| it["id"].to_string())
        });
    let stop = stop.unwrap();
    shell.fails(&format!("amend {stop} --price 95"), 1, "invalid").await;
    shell.text(&format!("amend {stop} --price 94 --size 30")).await;
    assert!(shell.text("account").await.contains("market within 2%, stop at 94, reduce-only"));
    shell.text(&format!("amend {stop} --trigger 95")).await;
    assert!(shell.text("account").await.contains("stop at 95, reduce-only"));
    assert_eq!(shell.text("cancel 5").await, "Cancelled 1 order.");

    let agent = shell.json("keys new --key bot.key").await["key"].as_str().unwrap().to_owned();
    let as_agent = format!("cancel --all --market BTC --key bot.key --account {own}");
    shell.fails(&as_agent, 1, "not_allowed").await;
    shell.text(&format!("agent {agent} --life 1h")).await;
    assert_eq!(shell.text(&as_agent).await, "Cancelled 2 orders.");
    shell.text(&format!("agent {agent} --revoke")).await;
    shell.fails(&as_agent, 1, "not_allowed").await;
    rig.finish().await;
}

#[tokio::test]
async fn a_lock_says_what_was_returned_and_a_release_what_was_seized() {
    let rig = Rig::start().await;
    let shell = Shell::for_site(rig.site()).patient();
    let (maker, _) = rig.margined("maker", 10_000).await;
    let cap = Amount::whole(21_000);
    rig.operate(VENUE, Operation::SetSupplyCap { asset: SALT, cap }).await.unwrap();
    shell.text("keys new").await;
    shell.text("faucet SALT 1500").await;
    let said = shell.text("lock SALT 1500").await;
    let (credit, dates) = said.split_once('\n').unwrap();
    assert!(dates.starts_with("It expires at height") && dates.contains("2s later"), "{dates}");
    assert_eq!(
        credit,
        "Lien 1-2 holds 1000 SALT. The venue returned 500 for want of room under the asset's \
         supply cap, and gives $980 of credit for the rest."
    );

    persist(|| maker.place(limit(Side::Sell, 20, 100))).await.unwrap();
    rig.report_is_read().await;
    shell.text("order buy BTC 20").await;
    shell.fails("release 1-2 100 --seize-max 0.89", 1, "seizure_too_large").await;
    for line in ["release 1-2 100 --preview", "release 1-2 100 --seize-max 0.9"] {
        let said = shell.text(line).await;
        let row: Vec<_> = said.lines().last().unwrap().split_whitespace().collect();
        assert!(said.contains("seized first") && row == ["1-2", "SALT", "0.9", "0.9"], "{said}");
    }
    shell.text("release 1-2 50 --at-home --within 5m --seize-max 0").await;
    let claim = async || shell.json("account").await["account"]["claims"][0]["amount"].take();
    becomes(json!("849.1"), claim).await;
    rig.finish().await;
}

#[tokio::test]
async fn nothing_goes_to_a_mistyped_key_or_address() {
    let rig = Rig::start().await;
    let (shell, payee) = (&rig.shell, rig.funded("payee", 1).await);
    let own = shell.json("keys new").await;
    assert_eq!(own["address"].as_str().unwrap()[2..66], own["key"]);
    shell.text("faucet SALT 10").await;

    // It is a point of the curve, and no key generator could make it.
    let with_first_byte = |byte| {
        let mut key = payee.key();
        key.0[0] = byte;
        key
    };
    let typo = (0..).map(with_first_byte).find(|it| !it.is_weak() && it.check_genuine().is_err());
    for command in ["transfer SALT 1 --to", "faucet SALT 1 --to", "agent --life 1h"] {
        let said = shell.fails(&format!("{command} {}", typo.unwrap()), 1, "invalid").await;
        assert!(said.contains("typos"), "{said}");
    }
    let address = wire::Address(payee.key()).to_string();
    let swapped = address.replace(&payee.key().to_string(), own["key"].as_str().unwrap());
    assert_eq!(shell.run(&format!("transfer SALT 1 --to {swapped}")).await.status.code(), Some(2));

    shell.text(&format!("transfer SALT 10 --to {address}")).await;
    assert_eq!(free(&payee).await, Amount::whole(11));
    rig.finish().await;
}

#[tokio::test]
async fn a_command_that_ran_and_could_not_print_does_not_say_that_nothing_changed() {
    let rig = Rig::start().await;
    let payee = rig.funded("payee", 1).await;
    rig.shell.text("keys new").await;
    rig.shell.text("faucet SALT 10").await;
    let mut transfer = rig.shell.command(&format!("transfer SALT 10 --to {}", payee.key()));
    let full_disk = std::fs::File::options().write(true).open("/dev/full").unwrap();
    let status = transfer.stdout(full_disk).status().await.unwrap();
    assert_eq!((status.code(), free(&payee).await), (Some(4), Amount::whole(11)));
    rig.finish().await;
}

#[tokio::test]
async fn a_followed_account_is_kept_up_to_date_across_a_failover() {
    let rig = Rig::start().await;
    let (alice, lien) = rig.margined("alice", 1_000).await;
    let mut command = rig.shell.command(&format!("account {} --follow --json", alice.key()));
    let mut follower = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let mut wait_for = async |credit: &str| loop {
        let line =
            tokio::time::timeout(PATIENCE, lines.next_line()).await.unwrap().unwrap().unwrap();
        if serde_json::from_str::<Value>(&line).unwrap()["account"]["margin"]["credit"] == credit {
            break;
        }
    };
    wait_for("980").await;
    rig.cluster.pause(rig.leader_first(VENUE).await[0]);
    persist(|| alice.release(lien, Some(Amount::whole(500)))).await.unwrap();
    wait_for("490").await;
    rig.finish().await;
}

#[tokio::test]
async fn liens_are_kept_on_a_collateral_ledger_that_is_not_the_first() {
    let rig = Rig::with(|plan| plan.collateral_ledgers = 2).await;
    let shell = Shell::for_site(rig.site());
    for line in ["keys new", "faucet FERRO 100", "lock FERRO 10", "top-up 2-1 5"] {
        shell.text(line).await;
    }
    assert_eq!(shell.json("extend 2-1 --life 9days").await["remaining"], "15");
    assert_eq!(shell.json("release 2-1 5").await["released"], "5");
}

#[tokio::test]
async fn a_trigger_that_the_mark_has_reached_is_not_said_to_wait() {
    let rig = Rig::start().await;
    let shell = Shell::for_site(rig.site()).patient();
    let (maker, _) = rig.margined("maker", 100_000).await;
    persist(|| maker.place(limit(Side::Sell, 30, 100))).await.unwrap();
    for command in ["keys new", "faucet salt 1000", "lock SALT 1000 --life 2h"] {
        shell.text(command).await;
    }
    let account = async || shell.json("account").await["account"].take();
    becomes(json!("980"), async || account().await["margin"]["free"].take()).await;

    let name = "00000000000000000000000000000007";
    for (command, said) in [
        ("order buy BTC 1 --stop 90", ": 1 triggered at once"),
        ("order sell BTC 1 --take-profit 100 --price 101", ": 1 triggered at once"),
        ("order buy BTC 1 --take-profit 90", ": 1 waiting."),
        (&format!("order sell BTC 1 --stop 90 --client-id {name}"), ": 1 waiting."),
        (&format!("amend {name} --trigger 99"), ": 1 waiting."),
        (&format!("amend {name} --trigger 101"), ": 1 triggered at once"),
    ] {
        let text = shell.text(command).await;
        assert!(text.contains(said), "{command}: {text}");
    }
    assert_eq!(shell.json("order buy BTC 1 --stop 90").await["trigger"], "reached");
    becomes(json!("2"), async || account().await["positions"][0]["size"].clone()).await;
    rig.finish().await;
}
