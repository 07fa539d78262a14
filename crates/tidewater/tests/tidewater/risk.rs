//! The risk desk's questions, each checked against what the cluster then does.

use std::process::Stdio;
use std::time::Duration;

use client::Trader;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use wire::*;

use crate::gateway::web::{GATEWAY, Web, start_gateway};
use crate::harness::*;

const FERRO: AssetId = AssetId(1);

/// A trader whose `ferro` is all locked.
async fn on_ferrow(rig: &Rig, name: &str, ferro: u64) -> Trader {
    let (trader, amount) = (rig.client.trader(SecretKey::from_phrase(name)), Amount::whole(ferro));
    let issuer = rig.client.trader(rig.site().issuer("FERRO").unwrap());
    issuer.mint(FERRO, trader.key(), amount).await.unwrap();
    trader.lock(FERRO, amount, DAY).await.unwrap();
    becomes(amount, || claimed(&trader)).await;
    rig.report_is_read().await;
    trader
}

async fn risk(rig: &Rig) -> Box<Risk> {
    rig.client.venue().risk().await.unwrap().value
}

/// Restarts the relay with `arguments`, and waits until each link is as `fresh` as given.
async fn relay(rig: &Rig, arguments: &[&str], fresh: [bool; 2]) {
    rig.cluster.kill(RELAY);
    rig.cluster.set_arguments(RELAY, arguments);
    rig.cluster.start(RELAY).unwrap();
    let links = async || rig.client.venue().overview().await.unwrap().value.links;
    let is_fresh = |link: &LinkView| link.bound.unwrap().fresh;
    becomes(fresh.to_vec(), async || Vec::from_iter(links().await.iter().map(is_fresh))).await;
}

/// A forecast that began with every link fresh and every price current, as a starved machine's may not.
async fn calm(ask: impl AsyncFn() -> Value, expected: (&str, Value)) -> Value {
    let last = std::cell::RefCell::new(Value::Null);
    becomes(expected.1, async || {
        let forecast = ask().await;
        last.replace(forecast);
        last.borrow().pointer(expected.0).cloned().unwrap_or_default()
    })
    .await;
    last.take()
}

fn of<'a>(forecast: &'a Value, trader: &Trader) -> &'a Value {
    let mut accounts = forecast["accounts"].as_array().unwrap().iter();
    accounts.find(|it| it["account"] == json!(trader.key())).unwrap_or(&Value::Null)
}

#[tokio::test]
async fn what_if_foretells_exactly_what_a_fall_and_a_dark_ledger_then_do() {
    let rig = Rig::with(|plan| plan.collateral_ledgers = 2).await;
    rig.funded("donor", 300).await.fund_pool(SALT, Amount::whole(300)).await.unwrap();
    let (short, _) = rig.margined("short", 100_000).await;
    let longs = [
        rig.margined("bankrupt", 1_100).await.0,
        on_ferrow(&rig, "liquidated", 1_500).await,
        on_ferrow(&rig, "cured", 2_000).await,
        rig.margined("safe", 5_000).await.0,
    ];
    for long in &longs {
        trade(long, &short, limit(Side::Buy, 100, 100)).await;
    }
    let (bidder, _) = rig.margined("bidder", 10_000).await;
    persist(|| bidder.place(limit(Side::Buy, 30, 87))).await.unwrap();
    let before = risk(&rig).await;

    let ask = async || rig.shell.json("what-if --markets -12% --dark ferrow=10m").await;
    let mut forecast = calm(ask, ("/deficit_highest", json!("2114.987835"))).await;
    let counts = ["breached", "liquidated", "bankrupt", "deleveraged", "still_in_breach"];
    assert_eq!(json!(counts.map(|it| &forecast[it])), json!([3, 2, 1, 1, 0]));
    assert_eq!(of(&forecast, &longs[3]), &Value::Null);
    assert_eq!(risk(&rig).await.breaches, 0, "asking changed the venue");

    let address = start_gateway(&rig).await.address;
    let scenario = json!({ "markets": "-12%", "dark": { "Ferrow": "10m" } });
    let ask =
        async || Web::open(&address).await.json("POST", "/v1/risk/what-if", &scenario).await.1;
    let over_http = calm(ask, ("/deficit_highest", forecast["deficit_highest"].clone())).await;
    (forecast["at"], forecast["lasted"]) = (over_http["at"].clone(), over_http["lasted"].clone());
    assert_eq!(over_http, forecast);

    relay(&rig, &["--ledger", "saltmarsh"], [true, false]).await;
    assert_eq!(
        rig.shell.json("what-if").await["stale_links"].as_array().unwrap().last().unwrap(),
        "ferrow"
    );
    rig.move_price(Price::whole(88)).await;
    becomes(forecast["deficit_highest"].clone(), async || json!(risk(&rig).await.deficit)).await;
    relay(&rig, &[], [true, true]).await;

    for trader in longs[..3].iter().chain([&short]) {
        let equity = async || json!(trader.account().await.unwrap().margin.equity);
        becomes(of(&forecast, trader)["equity_after"].clone(), equity).await;
    }
    for (index, seized) in forecast["seized"].as_array().unwrap().iter().enumerate() {
        let pool = async || risk(&rig).await.assets[index].pool;
        becomes(seized["amount"].clone(), async || json!(pool().await - before.assets[index].pool))
            .await;
    }
    let fund = [before.fund_value, risk(&rig).await.fund_value];
    assert_eq!(json!([forecast["fund_before"], forecast["fund_after"]]), json!(fund));
    rig.finish().await;
}

#[tokio::test]
async fn the_desk_sees_who_is_near_a_breach_and_whom_a_proposal_would_put_in_one() {
    let rig = Rig::start().await;
    let (shell, (short, _)) = (&rig.shell, rig.margined("short", 100_000).await);
    let [near, far] = [rig.margined("near", 1_100).await.0, rig.margined("far", 3_000).await.0];
    for long in [&near, &far] {
        trade(long, &short, limit(Side::Buy, 100, 100)).await;
    }
    let market = Market { open_interest_cap: Size::whole(250), ..Market::standard(BTC, "BTC") };
    rig.operate(VENUE, Operation::SetMarket { market }).await.unwrap();

    shell.fails("what-if --price BTC=-5% --price btc=-50%", 2, "invalid").await;
    shell.fails("what-if --markets -0.12", 2, "usage").await;

    let seen = shell.json("risk --limit 2").await;
    let expected = json!([
        { "account": near.key(), "equity": "1073.5", "maintenance": "500", "margin_ratio": "0.465766" },
        { "account": far.key(), "equity": "2935.5", "maintenance": "500", "margin_ratio": "0.170328" },
    ]);
    let cap = json!({ "kind": "open_interest", "name": "BTC", "used": "200", "cap": "250", "share": "0.8" });
    assert_eq!((&seen["accounts"], &seen["caps"][0]), (&expected, &cap));
    let mut web = start_gateway(&rig).await;
    assert_eq!(web.get("/v1/risk/accounts?limit=2").await["accounts"], expected);
    assert_eq!(web.get("/v1/risk/caps").await["value"][0], cap);
    let samples = async || Web::open(&web.address).await.get("/v1/risk/samples").await;
    becomes(json!("12"), async || samples().await["samples"][0]["fund_value"].clone()).await;

    let key = rig.site().operator_paths(VENUE).remove(0);
    let propose =
        format!("operator propose --ledger tidewater --key {} --out cut.json", key.display());
    let review = shell.json(&format!("{propose} asset SALT haircut=0.6")).await["review"].take();
    assert_eq!(review["changes"], json!([{ "term": "haircut", "old": "0.02", "new": "0.6" }]));
    assert_eq!(
        (&review["effect"]["breached"], &of(&review["effect"], &near)["breached"]),
        (&json!(1), &json!(true))
    );
    let text = shell.text("operator review cut.json").await;
    assert!(
        text.contains("haircut  0.02  0.6") && text.contains(&near.key().to_string()),
        "{text}"
    );
    assert_eq!(shell.json("what-if --proposal cut.json --price BTC=92").await["breached"], 2);

    // Settling sooner takes the fees that they owe, and harms nobody.
    let sooner = propose.replace("cut.json", "sooner.json") + " terms settlement_interval=1m";
    let text = shell.text(&sooner).await;
    assert!(text.contains("it would put no account in breach"), "{text}");

    for line in
        ["--price BTX=1", "--dark tidewater=1m", "--markets 90", "--over 3h", "--limit 100001"]
    {
        assert_eq!(shell.run(&format!("what-if {line}")).await.status.code(), Some(2), "{line}");
    }
    let (status, refusal) =
        web.json("POST", "/v1/risk/what-if", json!({ "markets": "-100%" })).await;
    assert_eq!((status, &refusal["error"]["code"]), (400, &json!("malformed")));
    let held = shell.json("what-if --price BTC=-95% --price SALT=0.4").await;
    assert_eq!(held["prices"][0]["doubt"], json!({ "type": "suspect", "reported": "5" }));
    assert_eq!(held["prices"][1]["after"], "0.4");
    rig.finish().await;
}

#[tokio::test]
async fn the_oracle_reports_its_input_once_so_a_silent_source_grows_stale() {
    let rig = Rig::with(|plan| plan.terms.price_age_max = Span::seconds(3)).await;
    rig.stop_prices();
    let key = rig.site().reporter_paths().remove(0);
    let mut oracle =
        rig.shell.command(&format!("oracle --key {} --stdin --price SALT=0.99", key.display()));
    let mut oracle = oracle.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let input = tokio::sync::Mutex::new(oracle.stdin.take().unwrap());
    let prices = async || {
        let Listings { markets, assets, .. } = rig.client.venue().listings().await.unwrap().value;
        json!([
            [markets[0].mark, markets[1].mark, assets[0].price],
            [markets[0].fresh, assets[0].fresh]
        ])
    };
    let feed = async || {
        input
            .lock()
            .await
            .write_all(b"btc 101.5\nBTX 1\nnonsense\n{\"ETH\": 99.25}\n")
            .await
            .unwrap();
        prices().await
    };
    becomes(json!([["101.5", "99.25", "0.99"], [true, true]]), feed).await;
    becomes(json!([["101.5", "99.25", "0.99"], [false, true]]), prices).await;

    let replica = &rig.site().deployment().ledgers[0].replicas[0];
    let metrics =
        async || Web::open(&replica.metrics_address).await.send("GET", "/metrics", "").await.1;
    let stale = "tidewater_price_stale{name=\"BTC\"} 1.0";
    becomes(true, async || String::from_utf8_lossy(&metrics().await).contains(stale)).await;

    drop(input);
    let output = oracle.wait_with_output().await.unwrap();
    let log = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(log.contains("line 3 is skipped") && log.contains("BTX"), "{log}");
    rig.finish().await;
}

#[tokio::test]
async fn a_seizure_that_comes_too_late_pays_nothing_in_a_what_if() {
    let rig = Rig::steady(lasting_links).await;
    let ((short, _), long) = (rig.margined("short", 9_000).await, rig.funded("long", 150).await);
    let lien = long.lock(SALT, Amount::whole(150), Span::seconds(65 * 60)).await.unwrap();
    becomes(lien.locked, || claimed(&long)).await;
    rig.report_is_read().await;
    trade(&long, &short, limit(Side::Buy, 10, 100)).await;
    // A unit of SALT pays a dollar, unless it is late.
    let late = async |scenario: &str| {
        let forecast = rig.shell.json(&format!("what-if {scenario} --dark saltmarsh=2h")).await;
        let number = |it: &Value| it.as_str().unwrap().parse::<Amount>().unwrap();
        let [amount, late, value] =
            ["amount", "late", "value"].map(|it| number(&forecast["seized"][0][it]));
        assert_eq!((value, &of(&forecast, &long)["seized"]), (amount - late, &json!("0")));
        late
    };
    assert!(late("--markets -11%").await > Amount::whole(100));

    // This one is on its way before the scenario begins.
    rig.cluster.kill(RELAY);
    let (seizure, _) = persist(|| long.pay_debt(lien.id, None)).await.unwrap();
    assert_eq!(late("").await, seizure.amount);
}

#[tokio::test]
async fn a_copy_that_waited_out_an_outage_is_soon_replaced() {
    let rig = Rig::start().await;
    let address = start_gateway(&rig).await.address;
    let block = async || {
        let mut web = Web::open(&address).await;
        let (_, answer) = web.send("GET", "/v1/risk/accounts", "").await;
        serde_json::from_slice::<Value>(&answer).unwrap()["at"]["number"].as_u64()
    };
    let replicas = rig.leader_first(VENUE).await;
    replicas.iter().for_each(|it| rig.cluster.pause(*it));
    let outage = async {
        sleep(Duration::from_secs(4)).await;
        replicas.iter().for_each(|it| rig.cluster.resume(*it));
    };
    let (first, ()) = tokio::join!(block(), outage);
    let replaced = timeout(Duration::from_secs(30), becomes(true, async || block().await > first));
    replaced.await.expect("the copy is not kept for ten times the outage");
    rig.finish().await;
}

#[tokio::test]
async fn what_ifs_that_come_together_wait_their_turns() {
    let rig = Rig::start().await;
    let address = start_gateway(&rig).await.address;
    let ask = async || {
        let mut web = Web::open(&address).await;
        web.json("POST", "/v1/risk/what-if", json!({ "markets": "-1%" })).await.0
    };
    assert_eq!(futures::future::join_all([(); 4].map(|()| ask())).await, [200; 4]);
    rig.finish().await;
}

#[tokio::test]
async fn what_ifs_that_come_together_in_an_outage_are_all_told_of_it() {
    let rig = Rig::start().await;
    let address = start_gateway(&rig).await.address;
    rig.site().replicas().for_each(|it| rig.cluster.kill(it));
    let ask = async || {
        let mut web = Web::open(&address).await;
        web.json("POST", "/v1/risk/what-if", json!({})).await.1["error"]["code"].take()
    };
    assert_eq!(futures::future::join_all([(); 8].map(|()| ask())).await, ["unavailable"; 8]);
}

/// The processes that the gateway has started.
fn workers(rig: &Rig) -> Vec<Pid> {
    let threads = std::fs::read_dir(format!("/proc/{}/task", rig.cluster.pid(GATEWAY).unwrap()));
    let children =
        |thread: std::fs::DirEntry| std::fs::read_to_string(thread.path().join("children"));
    let listed = String::from_iter(threads.unwrap().flatten().flat_map(children));
    listed.split_whitespace().flat_map(|it| Pid::from_raw(it.parse().unwrap())).collect()
}

/// Asks for what-ifs until one's worker has been stopped before its end. Returns that, and its caller.
async fn stalled_what_if(rig: &Rig, address: &str) -> (Pid, JoinHandle<(u16, Value)>) {
    let state = |worker: Pid| {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", worker.as_raw_pid())).ok()?;
        stat.rsplit_once(") ")?.1.chars().next()
    };
    loop {
        let mut web = Web::open(address).await;
        let long = json!({ "over": "2h" });
        let caller = tokio::spawn(async move { web.json("POST", "/v1/risk/what-if", long).await });
        while !caller.is_finished() {
            for worker in workers(rig) {
                // Until it runs its own program, it holds up the thread that started it.
                let command =
                    std::fs::read_to_string(format!("/proc/{}/cmdline", worker.as_raw_pid()));
                if command.is_ok_and(|it| it.contains(risk::WORKER_COMMAND)) {
                    _ = kill_process(worker, Signal::STOP);
                }
                if state(worker) == Some('T') {
                    return (worker, caller);
                }
            }
            sleep(Duration::from_millis(1)).await;
        }
    }
}

#[tokio::test]
async fn a_what_if_stops_as_soon_as_nobody_waits_for_it() {
    let rig = Rig::start().await;
    let address = start_gateway(&rig).await.address;
    let (_, caller) = stalled_what_if(&rig, &address).await;
    caller.abort();
    becomes(vec![], async || workers(&rig)).await;
    rig.finish().await;
}

#[tokio::test]
async fn a_what_if_that_aborts_is_refused_and_its_gateway_answers_the_next() {
    let rig = Rig::start().await;
    let mut web = start_gateway(&rig).await;
    let (worker, caller) = stalled_what_if(&rig, &web.address).await;
    kill_process(worker, Signal::KILL).unwrap();
    let (status, answer) = caller.await.unwrap();
    assert_eq!((status, &answer["error"]["code"]), (503, &json!("unavailable")));
    assert_eq!(web.json("POST", "/v1/risk/what-if", json!({})).await.0, 200);
    rig.finish().await;
}

#[tokio::test]
async fn a_gateway_that_is_stopping_refuses_a_what_if_that_it_has_started() {
    let rig = Rig::start().await;
    let address = start_gateway(&rig).await.address;
    let mut stream = TcpStream::connect(&address).await.unwrap();
    let headers = format!("host: {address}\r\ncontent-length: 2\r\nexpect: 100-continue");
    let head = format!("POST /v1/risk/what-if HTTP/1.1\r\n{headers}\r\n\r\n");
    stream.write_all(head.as_bytes()).await.unwrap();
    // This interim answer shows that the call has started.
    let mut interim = [0; 25];
    stream.read_exact(&mut interim).await.unwrap();
    assert_eq!(&interim, b"HTTP/1.1 100 Continue\r\n\r\n");

    let mut answer = String::new();
    let finish_asking = async {
        becomes(true, async || TcpStream::connect(&address).await.is_err()).await;
        stream.write_all(b"{}").await.unwrap();
        stream.read_to_string(&mut answer).await.unwrap();
    };
    tokio::join!(rig.cluster.stop([GATEWAY]), finish_asking);
    assert!(answer.starts_with("HTTP/1.1 503") && answer.contains("is stopping"), "{answer}");
    rig.finish().await;
}

#[tokio::test]
async fn a_what_if_seizes_from_a_ledger_that_has_only_just_gone_dark_as_the_venue_does() {
    let rig = Rig::steady(|plan| {
        lasting_links(plan);
        plan.collateral_ledgers = 2;
    })
    .await;
    let (long, (short, _)) =
        (on_ferrow(&rig, "long", 60).await, rig.margined("short", 9_000).await);
    rig.funded("long", 100).await.lock(SALT, Amount::whole(100), Span::hours(48)).await.unwrap();
    becomes(Amount::whole(160), || claimed(&long)).await;
    rig.report_is_read().await;
    trade(&long, &short, limit(Side::Buy, 10, 100)).await;
    let ask = async || rig.shell.json("what-if --markets -11% --dark ferrow=10m").await;
    calm(ask, ("/seized/1/amount", json!("60"))).await;

    rig.cluster.kill(RELAY);
    rig.move_price(Price::whole(89)).await;
    becomes(Amount::whole(60), async || risk(&rig).await.assets[1].seizures_in_flight).await;
}
