//! What became of an order, and a market's past, through the API and the command line.

use super::*;

fn named(order: NewOrder, name: u8) -> NewOrder {
    NewOrder { client_id: Some(ClientOrderId([name; 16])), ..order }
}

fn outline(report: &Value) -> Value {
    json!([report["status"], report["order"]["size"], report["filled"], report["fee"]])
}

#[tokio::test]
async fn orders_fills_and_candles_are_listed_across_a_crash_of_the_gateway() {
    let (rig, mut web) = open().await;
    let tiers = vec!["0:0.0004:-0.0001".parse().unwrap()];
    rig.operate(LedgerId::VENUE, Operation::SetFeeTiers { tiers }).await.unwrap();
    let (maker, taker) =
        (rig.margined("maker", 9_000).await.0, rig.margined("taker", 9_000).await.0);
    let quote = persist(|| maker.place(named(limit(Side::Sell, 10, 100), 1))).await.unwrap().order;
    let (route, whose) =
        (format!("/v1/accounts/{}", maker.key()), format!("--account {}", maker.key()));
    assert_eq!(
        outline(&web.get(&format!("{route}/orders/{quote}")).await),
        json!(["open", "10", "0", "0"])
    );

    rig.cluster.kill(GATEWAY);
    let kind = OrderKind::ImmediateOrCancel { price: Price::whole(100) };
    persist(|| taker.place(named(NewOrder { kind, ..limit(Side::Buy, 4, 100) }, 2))).await.unwrap();
    let mut web = start_gateway(&rig).await;
    let taken = web.get(&format!("/v1/accounts/{}/orders/{}", taker.key(), "02".repeat(16))).await;
    assert_eq!(outline(&taken), json!(["filled", "4", "4", "0.16"]));
    let open = rig.shell.json(&format!("orders --open {whose}")).await;
    assert_eq!(outline(&open[0]), json!(["open", "10", "4", "-0.04"]));

    persist(|| maker.place(limit(Side::Sell, 1, 101))).await.unwrap();
    maker.cancel_all(None).await.unwrap();
    let one = rig.shell.json(&format!("orders {} {whose}", "01".repeat(16))).await;
    assert_eq!(outline(&one), json!(["cancelled", "10", "4", "-0.04"]));
    for (options, filled) in [
        ("", json!(["0", "4"])),
        ("--traded --market BTC --from 2020-01-01", json!(["4"])),
        ("--to 2020-01-01T00:00:00Z", json!([])),
    ] {
        let listed = rig.shell.json(&format!("orders {whose} {options}")).await;
        assert_eq!(each(&listed, "/filled"), filled, "{options}");
    }

    let fills = rig.shell.text(&format!("fills {whose}")).await;
    let cells: Vec<_> = fills.lines().nth(1).unwrap().split_whitespace().skip(1).collect();
    let (quote, name) = (quote.to_string(), "01".repeat(16));
    assert_eq!(cells, ["1", "BTC", "-4", "100", "-0.04", "maker", &quote, &name]);
    let candles = rig.shell.json("candles BTC --interval 1h").await;
    assert_eq!(
        [each(&candles, "/close"), each(&candles, "/volume")],
        [json!(["100"]), json!(["4"])]
    );
    let marks = rig.shell.json("candles BTC --mark").await;
    assert_eq!(json!([marks[0]["close"], marks[0]["volume"]]), json!(["100", "0"]));
    assert_eq!(web.get(&format!("{route}/history?market=1")).await["items"], json!([]));

    assert_eq!(
        each(&web.get(&format!("{route}/fills?market=btc")).await["items"], "/kind"),
        json!(["fill"])
    );

    for (route, status, code) in [
        (format!("{route}/fills?market=NONE"), 404, "unknown_market"),
        (format!("{route}/orders/999999"), 404, "no_such_order"),
        (format!("{route}/orders/mine"), 400, "malformed"),
        (format!("{route}/fills?from=yesterday"), 400, "malformed"),
        (format!("{route}/fills?from=2027-01-02&to=2027-01-01"), 400, "invalid"),
        ("/v1/markets/0/candles?interval=7m".to_owned(), 400, "invalid"),
    ] {
        let (answered, body) = web.json("GET", &route, "").await;
        assert_eq!((answered, body["error"]["code"].as_str()), (status, Some(code)), "{route}");
    }
    rig.finish().await;
}

#[tokio::test]
async fn an_open_order_that_the_history_missed_takes_its_client_id_from_an_older_one() {
    let (rig, mut web) = open().await;
    let (maker, ann) = (rig.margined("maker", 9_000).await.0, rig.margined("ann", 9_000).await.0);
    trade(&ann, &maker, named(limit(Side::Buy, 1, 100), 1)).await;
    let route = format!("/v1/accounts/{}/orders/{}", ann.key(), "01".repeat(16));
    assert_eq!(web.get(&route).await["status"], "filled");

    // The history gets the newer order's block as a summary, in which an order leaves nothing.
    rig.cluster.kill(GATEWAY);
    let newer = persist(|| ann.place(named(limit(Side::Buy, 1, 99), 1))).await.unwrap().order;
    let at = rig.client.venue().overview().await.unwrap().at;
    let mut writer =
        ::history::Writer::open(&rig.site().data(GATEWAY), rig.site().deployment()).unwrap();
    let effects =
        Effects { previous: writer.history().coverage(VENUE).through, ..Effects::default() };
    let (term, block) = (Record::SUMMARY_TERM, Block { stamp: at.stamp, ..Block::default() });
    writer.store(&[(VENUE, Record { number: at.number, term, block, effects })]).unwrap();
    drop(writer);

    let report = start_gateway(&rig).await.get(&route).await;
    assert_eq!(json!([report["id"], report["status"]]), json!([newer, "open"]));
    rig.finish().await;
}

#[tokio::test]
async fn a_list_refuses_a_market_that_does_not_exist_and_finds_a_later_one_without_the_venue() {
    let (rig, mut web) = open().await;
    let market = Market::standard(MarketId(3), "DOGE");
    rig.operate(VENUE, Operation::SetMarket { market }).await.unwrap();
    let lists = |market: &str| {
        let own = ["fills", "history", "orders/finished"];
        let own = own.map(|list| format!("/v1/accounts/{}/{list}?market={market}", Key::FUND));
        own.into_iter().chain(["candles", "funding"].map(|it| format!("/v1/markets/{market}/{it}")))
    };
    let statuses = async |address: &str, market| {
        let ask = async |route: String| Web::open(address).await.send("GET", &route, "").await.0;
        futures::future::join_all(lists(market).map(ask)).await
    };
    assert_eq!(statuses(&web.address, "9").await, [404; 5]);
    web.get(&lists("3").next().unwrap()).await;

    let stopped = rig.leader_first(VENUE).await;
    rig.cluster.kill_all(stopped.clone());
    assert_eq!(statuses(&web.address, "doge").await, [200; 5]);
    assert_eq!(statuses(&web.address, "9").await, [503; 5]);
    stopped.into_iter().for_each(|replica| rig.cluster.start(replica).unwrap());
    rig.finish().await;
}
