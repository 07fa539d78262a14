//! Changes that three operators sign.

use super::*;

#[tokio::test]
async fn a_change_needs_three_different_operators_and_an_untouched_file() {
    let rig = Rig::start().await;
    let (shell, file) = (&rig.shell, rig.shell.path().join("change.json"));
    let propose = "operator propose --ledger tidewater --key ann.key --out change.json";
    convene(&rig, SALTMARSH);
    shell.fails(&format!("{propose} list-market DOGE"), 2, "not_operator").await;
    convene(&rig, VENUE);
    let message = shell.fails(&format!("{propose} list-market DOGE tik=1"), 2, "invalid").await;
    assert!(message.contains("tick"), "{message}");
    shell.fails(&format!("{propose} list-market DOGE initial_margin=0.01"), 2, "invalid").await;
    // A typo lists nothing, and listing changes nothing.
    shell.fails(&format!("{propose} market BTX initial_margin=0.2"), 2, "unknown_market").await;
    shell.fails(&format!("{propose} asset SLAT haircut=0.5"), 2, "unknown_asset").await;
    shell.fails(&format!("{propose} list-market btc"), 2, "invalid").await;
    shell.text(&format!("{propose} list-market DOGE")).await;
    shell.fails(&format!("{propose} list-market SHIB"), 2, "file_exists").await;

    shell.text("keys new --key stranger.key").await;
    fs::copy(&file, shell.path().join("copy.json")).unwrap();
    for key in ["ann", "bob", "bob", "stranger"] {
        shell.text(&format!("operator sign change.json --key {key}.key")).await;
    }
    shell.fails("operator submit change.json", 1, "quorum_short").await;
    assert!(
        shell.text("operator review change.json").await.ends_with("It needs one more signature.")
    );

    let original = fs::read_to_string(&file).unwrap();
    fs::write(&file, original.replace("DOGE", "SHIB")).unwrap();
    shell.fails("operator sign change.json --key cyd.key", 2, "bad_config").await;
    fs::write(&file, format!("\u{feff}{}\r\n", original.replace('\n', "\r\n"))).unwrap();
    shell.text("operator sign copy.json --key cyd.key").await;
    let ran = shell.json("operator submit change.json copy.json").await;
    assert_eq!(shell.json("operator submit copy.json change.json").await, ran);
    assert_eq!(rig.client.venue().listings().await.unwrap().value.markets[3].market.name, "DOGE");
    rig.finish().await;
}

#[tokio::test]
async fn a_proposal_never_undoes_a_change_that_ran_after_it_was_drawn_up() {
    let rig = Rig::start().await;
    convene(&rig, VENUE);
    let issuer = SecretKey::from_phrase("issuer").public();
    let asset = |name| format!("list-asset {name} --home saltmarsh --issuer {issuer}");
    let rivals = [
        ["list-market DOGE".to_owned(), "list-market PEPE".to_owned()],
        ["market BTC initial_margin=0.2".into(), "market BTC taker_fee=0.001".into()],
        [asset("GOLD"), asset("LEAD")],
        ["terms price_age_max=30s".into(), "terms price_age_max=40s".into()],
    ];
    for (round, changes) in rivals.iter().enumerate() {
        let files = ["first", "second"].map(|which| format!("{which}-{round}.json"));
        for (file, change) in files.iter().zip(changes) {
            let propose = "operator propose --ledger tidewater --key ann.key";
            rig.shell.text(&format!("{propose} --out {file} {change}")).await;
            for key in ["bob", "cyd"] {
                rig.shell.text(&format!("operator sign {file} --key {key}.key")).await;
            }
        }
        let ran = rig.shell.text(&format!("operator submit {}", files[0])).await;
        let review = rig.shell.text(&format!("operator review {}", files[1])).await;
        assert!(review.contains("would refuse it now") && !review.contains("Run it"), "{review}");
        // The ledger refuses it, whatever brings it there.
        let second = fs::read(rig.shell.path().join(&files[1])).unwrap();
        let receipt = rig.client.venue().submit(serde_json::from_slice(&second).unwrap()).await;
        assert_eq!(receipt.unwrap().outcome, Err(Refusal::ProposalOutdated));
        assert_eq!(rig.shell.text(&format!("operator submit {}", files[0])).await, ran);
        rig.shell.fails(&format!("operator submit {}", files[1]), 1, "proposal_outdated").await;
    }

    // As version 1 drew them up, with nothing to say from what.
    let keys = rig.site().operators(VENUE).unwrap();
    let operation = Box::new(Operation::SetMarket { market: Market::standard(MarketId(3), "OLD") });
    let old = rig.client.venue().sign(&keys[0], Action::Operate { operation }).await.unwrap();
    let old = serde_json::to_vec(&old.cosign(&keys[1]).cosign(&keys[2])).unwrap();
    fs::write(rig.shell.path().join("old.json"), old).unwrap();
    rig.shell.fails("operator submit old.json", 1, "basis_missing").await;

    let listings = rig.client.venue().listings().await.unwrap().value;
    assert_eq!(listings.markets[3].market.name, "DOGE");
    assert_eq!(listings.markets[0].market.initial_margin, Rate(200_000));
    assert_eq!(listings.assets[1].asset.name, "GOLD");
    assert_eq!(listings.terms.price_age_max, Span::seconds(30));
    rig.finish().await;
}

#[tokio::test]
async fn markets_assets_terms_draws_and_operators_change_while_running() {
    let rig = Rig::start().await;
    let listings = async || rig.client.venue().listings().await.unwrap().value;
    let (issuer, treasury) =
        (SecretKey::from_phrase("issuer"), rig.funded("treasury", 1_000).await);
    treasury.fund_pool(SALT, Amount::whole(1_000)).await.unwrap();
    becomes(Usd::whole(1_000), async || rig.client.venue().risk().await.unwrap().value.fund_value)
        .await;
    let draw = runbook("Draw on the insurance fund").next();
    enact(&rig, VENUE, draw, &[("TREASURY", treasury.key().to_string())]).await;
    becomes(Amount::whole(400), || free(&treasury)).await;

    let backlog = Backlog::begin(&rig).await;
    let mut market = runbook("List or change a market");
    enact(&rig, VENUE, market.next(), &[]).await;
    enact(&rig, VENUE, market.next(), &[]).await;
    let doge = Market {
        tick: Price(100),
        lot: Size::whole(1),
        initial_margin: Rate(200_000),
        maintenance_margin: Rate(100_000),
        taker_fee: Rate(100),
        ..Market::standard(MarketId(3), "DOGE")
    };
    assert_eq!(listings().await.markets[3].market, doge);
    convene(&rig, VENUE);
    let review = run(&rig.shell, market.next(), &[]).await;
    assert!(review.contains("DOGE band"), "{review}");
    sign_and_submit(&rig).await.unwrap();
    let [.., changed, added] = &listings().await.markets[..] else { panic!() };
    assert_eq!((changed.market.band, added.status), (Rate(40_000), MarketStatus::ReduceOnly));
    fs::write(rig.shell.path().join("bad.txt"), "halt BTC # first\n\nlist-market ada\n").unwrap();
    let propose =
        "operator propose --ledger tidewater --key ann.key --out bad.json markets bad.txt";
    assert!(
        rig.shell.fails(propose, 2, "invalid").await.contains("bad.txt:3: ada is listed already")
    );

    let mut asset = runbook("List an asset");
    // The venue's choice of issuer counts for nothing on the asset's own ledger.
    enact(&rig, VENUE, asset.next(), &[("ISSUER", treasury.key().to_string())]).await;
    let is_half_listed =
        async || findings(&rig.shell, "").await.contains(&"asset_half_listed".into());
    becomes(true, is_half_listed).await;
    enact(&rig, SALTMARSH, asset.next(), &[("ISSUER", issuer.public().to_string())]).await;
    assert!(!is_half_listed().await);
    assert_eq!(listings().await.assets[1].asset.haircut, Rate(300_000));
    rig.client.trader(issuer).mint(AssetId(1), treasury.key(), Amount::whole(7)).await.unwrap();

    enact(&rig, VENUE, runbook("Change the venue's terms").next(), &[]).await;
    assert_eq!(listings().await.terms.price_age_max, Span::seconds(30));

    let files = ["a", "b", "c", "d", "e"].map(|name| format!("new-{name}.key"));
    let new = KeySet(
        files
            .each_ref()
            .map(|it| cluster::keys::create(&rig.shell.path().join(it)).unwrap().public()),
    );
    let keys = [("OPERATORS", new.0.map(|key| key.to_string()).join(","))];
    let mut section = runbook("Replace the operators");
    rig.shell.text("operator refresh").await;
    convene(&rig, SALTMARSH);
    run(&rig.shell, section.next(), &keys).await;
    let prove = section.next();
    for (file, key) in files.into_iter().zip(new.0) {
        let refusal = sign_and_submit(&rig).await.unwrap_err();
        assert!(refusal.contains(&format!("the new operator {key} must sign")), "{refusal}");
        run(&rig.shell, prove, &[("NEWCOMER_KEY", file)]).await;
    }
    sign_and_submit(&rig).await.unwrap();
    assert_eq!(rig.ledger(SALTMARSH).overview().await.unwrap().value.operators, new);

    let before = fs::read(rig.site().deployment_path()).unwrap();
    let said = run(&rig.shell, section.next(), &[]).await;
    assert!(said.starts_with("saltmarsh has new operators"), "{said}");
    let refreshed = cluster::read_deployment(&rig.site().deployment_path()).unwrap();
    assert_eq!(refreshed.later_operators, [("saltmarsh".into(), new)].into());
    assert_eq!(fs::read(rig.site().deployment_path()).unwrap(), before, "0.2.0 must still read it");
    assert_eq!(rig.shell.text("operator refresh").await, "The file is up to date.");
    backlog.lands(&rig).await;
    rig.finish().await;
}

#[tokio::test]
async fn operators_confirm_a_price_and_wind_a_market_down() {
    let rig = Rig::start().await;
    let listings = async || rig.client.venue().listings().await.unwrap().value;
    let btc = async || listings().await.markets.swap_remove(0);
    let (long, short) =
        (rig.margined("long", 20_000).await.0, rig.margined("short", 20_000).await.0);
    trade(&long, &short, limit(Side::Buy, 1, 100)).await;

    enact(&rig, VENUE, runbook("Set fee tiers").next(), &[]).await;
    let tiers = ["5000000:0.0004:0.0001", "100000000:0.0003:-0.00002"];
    assert_eq!(listings().await.fee_tiers, tiers.map(|tier| tier.parse().unwrap()));
    let removal = "operator propose --ledger tidewater --key ann.key --out none.json fee-tiers";
    let review = rig.shell.text(removal).await;
    let review = Vec::from_iter(review.split_whitespace()).join(" ");
    assert!(review.contains(&format!("fee_tiers {} - {}", tiers[0], tiers[1])), "{review}");

    enact(&rig, VENUE, runbook("Cap the insurance fund's risk").next(), &[]).await;
    assert_eq!(listings().await.fund_total_cap, Rate(300_000));

    let mut steps = runbook("Halt or delist a market");
    for status in
        [MarketStatus::Halted, MarketStatus::Open, MarketStatus::ReduceOnly, MarketStatus::Delisted]
    {
        enact(&rig, VENUE, steps.next(), &[]).await;
        assert_eq!(btc().await.status, status);
    }
    becomes(0, async || long.account().await.unwrap().positions.len()).await;
    assert_eq!(btc().await.mark, Some(Price::whole(95)));

    rig.stop_prices();
    let mut oracle = rig.shell.command("oracle --still --price SOL=9 --key");
    let _oracle = oracle.args(rig.site().reporter_paths()).kill_on_drop(true).spawn().unwrap();
    let sol = async || listings().await.markets.swap_remove(2);
    becomes(Some(Doubt::Suspect { reported: Price::whole(9) }), async || sol().await.doubt).await;
    enact(&rig, VENUE, runbook("Confirm a price").next(), &[]).await;
    becomes(Some(Price::whole(9)), async || sol().await.mark).await;
    let halt_all =
        "tidewater operator propose --ledger tidewater --key ann.key --out change.json halt --all";
    enact(&rig, VENUE, halt_all, &[]).await;
    let statuses = Vec::from_iter(listings().await.markets.iter().map(|it| it.status));
    assert_eq!(statuses, [MarketStatus::Delisted, MarketStatus::Halted, MarketStatus::Halted]);
    rig.finish().await;
}

#[tokio::test]
async fn a_replay_reports_no_price_that_its_file_lacks() {
    let rig = Rig::start().await;
    rig.stop_prices();
    let propose = "tidewater operator propose --ledger tidewater --key ann.key --out change.json";
    for change in ["list-market DOGE", "terms price_age_max=3s"] {
        enact(&rig, VENUE, &format!("{propose} {change}"), &[]).await;
    }
    let prices = "time,BTC,ETH\n0,101,101\n1,102,\n600,103,\n";
    fs::write(rig.shell.path().join("prices.csv"), prices).unwrap();
    let mut oracle = rig.shell.command("oracle --replay prices.csv --price SALT=1 --key");
    let _oracle = oracle.args(rig.site().reporter_paths()).kill_on_drop(true).spawn().unwrap();
    let fresh = async || {
        let listings = rig.client.venue().listings().await.unwrap().value;
        let markets = listings.markets.iter().map(|it| it.mark.filter(|_| it.fresh));
        (Vec::from_iter(markets), listings.assets[0].fresh)
    };
    becomes((vec![Some(Price::whole(102)), None, None, None], true), fresh).await;
}

#[tokio::test]
async fn a_ledger_replaces_an_issuer_while_the_venue_is_down() {
    let rig = Rig::start().await;
    rig.cluster.kill_all((0..5).map(|seat| replica(VENUE, seat)));
    let [old, new] = [rig.site().issuer("SALT").unwrap(), SecretKey::from_phrase("new issuer")]
        .map(|key| rig.client.trader(key));
    let issuer = [("ISSUER", new.key().to_string())];
    enact(&rig, SALTMARSH, runbook("Replace an issuer").next(), &issuer).await;
    let minted = old.mint(SALT, old.key(), Amount::whole(5)).await;
    assert_eq!(minted.unwrap_err().code(), "not_allowed");
    new.mint(SALT, new.key(), Amount::whole(5)).await.unwrap();
}

#[tokio::test]
async fn operators_change_a_cap_and_a_minimum_balance_and_end_a_grace() {
    let rig = Rig::start().await;
    let venue = rig.client.venue();
    enact(&rig, VENUE, runbook("Change a supply cap").next(), &[]).await;
    let cap = venue.risk().await.unwrap().value.assets[SALT.index()].supply_cap;
    assert_eq!(cap, Amount::whole(200_000_000));

    enact(&rig, SALTMARSH, runbook("Change a minimum balance").next(), &[]).await;
    let query = Query::MinimumBalance { asset: SALT };
    let minimum = rig.ledger(SALTMARSH).query(query, Default::default()).await.unwrap().value;
    assert_eq!(minimum, View::MinimumBalance(Amount(100_000)));

    // The venue comes back from an outage, and Saltmarsh does not.
    let replicas = |ledger| (0..5).map(move |seat| replica(ledger, seat));
    rig.cluster.kill_all(replicas(VENUE).chain(replicas(SALTMARSH)));
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    replicas(VENUE).for_each(|it| rig.cluster.start(it).unwrap());
    enact(&rig, VENUE, runbook("End a grace").next(), &[]).await;
    let again = rig.operate(VENUE, Operation::EndGrace).await;
    assert_eq!(again.unwrap_err().code(), "invalid", "no grace is left to end");
}

#[tokio::test]
async fn the_review_of_a_reopening_starts_from_the_reported_price() {
    let rig = Rig::start().await;
    let ((long, _), (short, _)) =
        (rig.margined("long", 110).await, rig.margined("short", 5_000).await);
    trade(&long, &short, limit(Side::Buy, 10, 100)).await;
    let halt = Operation::SetMarketStatus { market: BTC, status: MarketStatus::Halted };
    rig.operate(VENUE, halt).await.unwrap();
    rig.report_price(Price::whole(88));
    convene(&rig, VENUE);
    rig.shell
        .text("operator propose --ledger tidewater --key ann.key --out change.json reopen BTC")
        .await;
    let breached = async || {
        rig.shell.json("operator review change.json").await["review"]["effect"]["breached"].as_u64()
    };
    becomes(Some(1), breached).await;
}
