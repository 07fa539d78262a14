//! The table of failovers that the Python and TypeScript clients pass too.

use std::time::Duration;

use client::{Client, Error, FeedItem, Options};
use futures::future::join_all;
use host::Host;
use host::simulated::World;
use serde_json::{Value, from_value, json};
use tokio::net::TcpListener;
use tokio::time::timeout;
use wire::*;

use super::balancer::{Balancer, cases, gateway_key, named};
use crate::shell::Shell;

const TOPIC: Topic = Topic::Book { market: MarketId(0) };
/// That of the command line, which has the least.
const PATIENCE: Duration = Duration::from_secs(12);

/// Reads a feed for ten simulated minutes, and tells it as a step does.
async fn follow(mut next: impl AsyncFnMut() -> client::Result<FeedItem>) -> Value {
    let mut blocks = vec![];
    let reading = async {
        loop {
            match next().await {
                Ok(FeedItem::Snapshot { at, .. }) => blocks.push(at.number),
                Ok(FeedItem::Update { .. }) => {}
                Err(error) => return error.code(),
            }
        }
    };
    match timeout(Duration::from_secs(600), reading).await {
        Ok(code) => json!({ "feed": blocks, "ends": code }),
        Err(_) => json!({ "feed": blocks }),
    }
}

/// Takes a step, and tells how it went in the same form.
async fn take(client: &Client, step: &Value, uses_set: bool) -> Value {
    let trader = client.trader(SecretKey::from_phrase("trader"));
    if let Some(names) = step["call"].as_array() {
        let call =
            async |name| match trader.execute(from_value(named("actions", name)).unwrap()).await {
                Ok(_) => "done",
                Err(Error::Unknown { .. }) => "unknown",
                Err(error) => error.code(),
            };
        json!({ "call": names, "outcomes": join_all(names.iter().map(call)).await })
    } else if step["read"] == "account" {
        let read = client.venue().account(trader.key()).await;
        json!({ "read": "account", "from": read.ok().map(|it| it.at.number) })
    } else if step["read"] == "collateral" {
        let all = client::whereabouts(client, trader.key(), Duration::from_secs(3)).await;
        let last = all.ledgers.iter().rev().find_map(|it| it.at);
        json!({ "read": "collateral", "from": last.map(|it| it.number) })
    } else if uses_set {
        let mut feeds = client.venue().feeds();
        feeds.add(0, TOPIC);
        follow(async || feeds.next().await.1).await
    } else {
        let mut feed = client.venue().feed(TOPIC);
        follow(async || feed.next().await).await
    }
}

async fn run_in_rust(case: &Value, uses_set: bool, trusts_gateway: bool) -> Option<String> {
    let (world, address) = (World::new(1), "gateway:1");
    let (server, host) = (world.machine(address).start(), world.machine("client").start());
    let balancer = Balancer::new(case, host.clock.clone());
    let (mut listener, serving) = (server.net.listen(address).await.unwrap(), balancer.clone());
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(serving.clone().serve_tls(server.clone(), stream));
        }
    });
    let options = Options {
        gateway: Some(format!("{}@{address}", gateway_key().public()).parse().unwrap()),
        trusts_gateway,
        patience: if case["patience"] == 0 { Balancer::LEAST_PATIENCE } else { PATIENCE },
        ..Options::default()
    };
    let host = Host { clock: balancer.clock.clone(), ..host };
    let (client, mut steps) =
        (Client::with_options(host, fixtures::deployment(1), options), vec![]);
    for step in case["steps"].as_array().unwrap() {
        steps.push(take(&client, step, uses_set).await);
    }
    balancer.judge(steps)
}

#[tokio::test(start_paused = true)]
async fn the_rust_client_passes_every_failover_case() {
    let mut wrong = vec![];
    for case in cases() {
        for trusts_gateway in [true, false] {
            wrong.extend(run_in_rust(&case, false, trusts_gateway).await);
        }
        if case["steps"][0].get("feed").is_some() {
            wrong.extend(run_in_rust(&case, true, false).await);
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

/// A process sends one command, and none prints a plain feed. `collateral` would depend on timing.
fn line_for(step: &Value) -> Option<&'static str> {
    match step["call"].as_array().map(Vec::as_slice) {
        Some([only]) if only == "exit" => Some("order buy BTC 1 --price 100 --reduce-only"),
        Some([only]) if only == "cancel" => Some("cancel --all"),
        _ => (step["read"] == "account").then_some("account"),
    }
}

async fn run_in_a_shell(case: &Value) -> Option<String> {
    let (shell, balancer) = (Shell::new(), Balancer::new(case, Host::real().clock));
    let (listener, serving) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), balancer.clone());
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(serving.clone().serve(Box::new(stream)));
        }
    });
    let mut deployment = fixtures::deployment(1);
    let replicas = deployment.ledgers.iter_mut().flat_map(|it| &mut it.replicas);
    let mut silent = vec![];
    for replica in replicas {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        replica.client_address = listener.local_addr().unwrap().to_string();
        silent.push(listener);
    }
    std::fs::write(shell.path().join("deployment.toml"), deployment.to_toml()).unwrap();
    shell.text("keys new").await;
    let mut steps = vec![];
    for step in case["steps"].as_array().unwrap() {
        let line = line_for(step).unwrap();
        let line = format!("{line} --json --deployment deployment.toml --gateway {address}");
        let output = shell.run(&line).await;
        balancer.stay();
        let printed = if output.status.success() { output.stdout } else { output.stderr };
        let printed = String::from_utf8(printed).unwrap();
        let said: Value = serde_json::from_str(printed.lines().last().unwrap()).unwrap();
        steps.push(match step.get("call") {
            Some(call) => {
                json!({ "call": call, "outcomes": [said["code"].as_str().unwrap_or("done")] })
            }
            None => json!({ "read": "account", "from": said["at"]["number"] }),
        });
    }
    balancer.judge(steps)
}

#[tokio::test]
async fn the_command_line_passes_every_failover_case_that_it_can_express() {
    let fits = |case: &Value| {
        let needs_a_false_clock =
            case.get("patience").is_some() || case["gateways"][0]["reads"] == "stalled";
        // A process ends with its one signed receipt, so it has no later call to take elsewhere.
        let needs_a_later_call = case["gateways"][0]["commands"][0] == "deadline_passed";
        !needs_a_false_clock
            && !needs_a_later_call
            && case["steps"].as_array().unwrap().iter().all(|it| line_for(it).is_some())
    };
    let cases = Vec::from_iter(cases().filter(fits));
    assert!(cases.len() >= 3);
    let wrong =
        Vec::from_iter(join_all(cases.iter().map(run_in_a_shell)).await.into_iter().flatten());
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}
