//! What commands do and say when they reach only a gateway.

use std::process::Stdio;

use certified::StateProof;
use wire::stream::Response;

use super::keepers::Remote;
use super::lies::without_addresses;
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
async fn an_oracle_reports_on_the_names_in_its_file_and_no_others() {
    let (remote, doge) = with_a_renamed_market().await;
    let key = remote.kept.rig.site().deployment_path().with_file_name("keys/reporter-0.key");
    let oracle = remote.line(&format!("oracle --still --price BTC=101 --key {}", key.display()));
    remote.kept.rig.stop_prices();
    let _oracle = remote.kept.shell.command(&oracle).stdout(Stdio::null()).spawn().unwrap();
    let venue = remote.kept.rig.client.venue();
    let mark = async |id: MarketId| venue.listings().await.unwrap().value.markets[id.index()].mark;
    becomes(Some(Price::whole(101)), || mark(BTC)).await;
    assert_eq!(mark(doge).await, None);
}

#[tokio::test]
async fn a_gateway_cannot_rename_a_market_that_the_file_lists() {
    let (remote, market) = with_a_renamed_market().await;
    let preference = Preference::InitialMargin { market, rate: Some(Rate::ONE) };
    remote.kept.owner.prefer(preference).await.unwrap();
    let shown = remote.kept.shell.text(&remote.as_owner("account --unproven")).await;
    assert!(shown.contains("market 3") || shown.contains("DOGE"), "{shown}");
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
    let shown = remote.kept.shell.text(&remote.as_owner("account --unproven")).await;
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
