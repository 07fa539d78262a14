//! What commands do and say when they reach only a gateway.

use std::process::Stdio;

use certified::StateProof;
use wire::stream::Response;

use super::keepers::Remote;
use super::liar::without_addresses;
use super::*;

/// Lists DOGE, which the deployment file knows and the gateway calls PEPE.
async fn with_a_renamed_market() -> (Remote, MarketId) {
    let rename = |response: &mut Response| {
        if let Response::View { view: View::Listings(it), .. } = response {
            it.markets.iter_mut().skip(3).for_each(|it| it.market.name = "PEPE".into());
        }
    };
    let (remote, id) = (Remote::start(rename, |_| false).await, MarketId(3));
    let (rig, market) = (&remote.kept.rig, Market::standard(id, "DOGE"));
    rig.operate(VENUE, Operation::SetMarket { market }).await.unwrap();
    let mut file = without_addresses(rig);
    file.later.markets.push(MarketName { id, name: "DOGE".into() });
    std::fs::write(remote.kept.shell.path().join("far.toml"), file.to_toml()).unwrap();
    (remote, id)
}

#[tokio::test]
async fn a_market_that_the_file_lacks_is_named_by_a_signed_read() {
    let (remote, doge) = (Remote::start(|_| {}, |_| false).await, MarketId(3));
    let (rig, shell) = (&remote.kept.rig, &remote.kept.shell);
    rig.operate(VENUE, Operation::SetMarket { market: Market::standard(doge, "DOGE") })
        .await
        .unwrap();
    shell.text(&remote.as_owner("cancel --all --market DOGE")).await;
    let instructions = vec![Instruction::CancelAll { market: Some(doge) }];
    let sent = remote.liar.commands.lock().unwrap().pop().unwrap();
    assert_eq!(sent.action, Action::Trade { account: None, instructions });

    let key = rig.site().deployment_path().with_file_name("keys/reporter-0.key");
    let oracle = remote.line(&format!("oracle --still --price DOGE=7 --key {}", key.display()));
    rig.stop_prices();
    let _oracle = shell.command(&oracle).stdout(Stdio::null()).spawn().unwrap();
    let mark =
        async || rig.client.venue().listings().await.unwrap().value.markets[doge.index()].mark;
    becomes(Some(Price::whole(7)), mark).await;
}

#[tokio::test]
async fn a_gateway_cannot_rename_a_market_that_the_file_lists() {
    let (remote, market) = with_a_renamed_market().await;
    let preference = Preference::InitialMargin { market, rate: Some(Rate::ONE) };
    remote.kept.owner.prefer(preference).await.unwrap();
    let shown = remote.kept.shell.text(&remote.as_owner("account")).await;
    assert!(shown.contains("DOGE") && !shown.contains("PEPE"), "{shown}");
    for name in ["DOGE", "PEPE"] {
        let order = remote.as_owner(&format!("order buy {name} 1 --price 1"));
        remote.kept.shell.fails(&order, 1, "unproven").await;
    }
    assert_eq!(*remote.liar.commands.lock().unwrap(), []);
}

#[tokio::test]
async fn withheld_credit_that_is_too_little_is_not_said_to_hold_off_liquidation() {
    let withhold = |response: &mut Response| {
        if let Response::View { view: View::Account(it), .. } = response {
            it.margin.equity = Usd::ZERO;
            let (amount, stage, credit) = (Amount::whole(1), Stage::Expiring, Usd::ZERO);
            it.claims[0] = Claim { amount, stage, credit, ..it.claims[0] };
        }
    };
    let remote = Remote::start(withhold, |_| false).await;
    let shown = remote.kept.shell.text(&remote.as_owner("account --trusts-gateway")).await;
    assert!(shown.contains("The account is in breach"), "{shown}");
}

#[tokio::test]
async fn with_the_relay_away_a_sweep_and_a_release_of_all_say_what_is_left_undone() {
    let remote = Remote::start(|_| {}, |_| false).await;
    let (owner, shell) = (&remote.kept.owner, &remote.kept.shell);
    let [first, second] = [1, 2].map(|it| owner.sub_account(SubAccount::numbered(it)));
    first.lock(SALT, Amount::whole(50), DAY).await.unwrap();
    becomes(Amount::whole(50), || claimed(&first)).await;
    remote.kept.rig.cluster.kill(RELAY);
    shell.fails("sub-account sweep 1 --key owner.key", 4, "unreachable").await;

    second.lock(SALT, Amount::whole(50), DAY).await.unwrap();
    for words in ["sub-account sweep 2", "release --all --sub 2"] {
        let said = shell.fails(&format!("{words} --key owner.key"), 1, "unreachable").await;
        assert!(said.contains("has not reached the venue"), "{said}");
    }
}

#[tokio::test]
async fn a_forged_state_and_a_statement_that_is_cut_short_are_not_genuine() {
    let forge = |response: &mut Response| {
        if let Response::Evidence(bytes) = response
            && let Ok(mut proof) = decode::<StateProof>(bytes)
            && proof.certified.state.ledger == VENUE
        {
            proof.certified.state.block.term += 1;
            *bytes = encode(&proof).into();
        }
    };
    let remote = Remote::start(forge, |_| false).await;
    let shell = &remote.kept.shell;
    std::fs::write(shell.path().join("cut.backing"), b"tidewater/backing/1\0\0").unwrap();
    shell.fails("backing verify cut.backing", 3, "not_genuine").await;
    shell.fails("backing verify far.toml", 2, "malformed").await;
    becomes(Some(3), async || shell.run(&remote.line("backing")).await.status.code()).await;
}
