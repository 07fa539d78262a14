//! A collateral ledger joins a deployment that is running, and leaves it again.

use std::process::Stdio;

use client::{Client, Trader};
use host::Host;

use super::founding::{Service, unused_host};
use super::*;
use crate::gateway::web::{GATEWAY, start_gateway};

const MOSS: AssetId = AssetId(1);
const PROPOSE: &str = "tidewater operator propose --key ann.key --out change.json";

/// Follows the runbook until mossgate's replicas run. Its operators' keys are `moss-N.key`.
async fn add_mossgate(rig: &Rig) -> Vec<Service> {
    let (shell, mut section) = (&rig.shell, runbook("Add a collateral ledger"));
    let [card, charter, propose, check, found, start] = [(); 6].map(|()| section.next());
    let (mut machines, mut operators) = (vec![], vec![]);
    for seat in 0..5 {
        let variables = vec![
            ("HOST", unused_host()),
            ("PORT", "7100".into()),
            ("SEAT", seat.to_string()),
            ("KEYS", format!("keys-{seat}")),
            ("DATA", format!("data-{seat}")),
        ];
        run(shell, card, &variables).await;
        machines.push(variables);
        let key = cluster::keys::create(&shell.path().join(format!("moss-{seat}.key")));
        operators.push(key.unwrap().public().to_string());
    }
    run(shell, charter, &[("OPERATORS", operators.join(","))]).await;
    enact(rig, VENUE, propose, &[]).await;
    assert!(findings(shell, "").await.contains(&"deployment_outdated".to_owned()));
    shell.fails("audit", 1, "deployment_outdated").await;
    let again = attempt(shell, propose, &[]).await.unwrap_err();
    assert!(again.contains("mossgate is used twice"), "{again}");

    assert!(run(shell, check, &[]).await.starts_with("mossgate is a new collateral ledger\n"));
    let mut replicas = vec![];
    for (seat, variables) in machines.iter().enumerate() {
        run(shell, found, variables).await;
        let data = shell.path().join(format!("data-{seat}"));
        replicas.push(Service::start(script(shell, start, variables), data));
    }
    replicas
}

async fn list_moss(rig: &Rig, issuer: Key) {
    let list = format!("list-asset MOSS --issuer {issuer}");
    enact(rig, VENUE, &format!("{PROPOSE} --ledger tidewater {list} --home mossgate"), &[]).await;
    for (seat, name) in ["ann.key", "bob.key", "cyd.key"].iter().enumerate() {
        let folder = rig.shell.path();
        fs::copy(folder.join(format!("moss-{seat}.key")), folder.join(name)).unwrap();
    }
    run(&rig.shell, &format!("{PROPOSE} --ledger mossgate {list}"), &[]).await;
    sign_and_submit(rig).await.unwrap();
}

async fn rotate_venue_keys(rig: &Rig) {
    for seat in 0..5 {
        let card = r#"tidewater operator new-link-key --keys "$KEYS" --out "venue-$SEAT.card""#;
        run(&rig.shell, card, &machine(rig, VENUE, seat)).await;
    }
    enact(rig, VENUE, &format!("{PROPOSE} --ledger tidewater rotate-keys venue-?.card"), &[]).await;
}

async fn free_moss(trader: &Trader) -> Amount {
    trader.free(MOSS).await.unwrap()
}

#[tokio::test]
async fn a_ledger_joins_backs_a_position_and_is_retired_with_no_replica_restarted() {
    let mut rig = Rig::start().await;
    // Its own audit has the old file, so `tidewater audit` takes over.
    assert!(rig.verdict().await.is_clean());
    let (rig, shell) = (&rig, &rig.shell);
    start_gateway(rig).await;
    rotate_venue_keys(rig).await;
    let replicas = add_mossgate(rig).await;
    rig.cluster.stop([RELAY, GATEWAY]).await;
    rig.cluster.start(RELAY).unwrap();
    let mut web = start_gateway(rig).await;

    let issuer = SecretKey::from_phrase("issuer");
    list_moss(rig, issuer.public()).await;
    let reporter = text(&rig.site().reporter_paths()[0]);
    let mut oracle = shell.command(&format!("oracle --key {reporter} --stdin --price MOSS=2"));
    let oracle = oracle.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    becomes(vec![], || findings(shell, "")).await;

    let file = cluster::read_deployment(&rig.site().deployment_path()).unwrap();
    let client = Client::new(Host::real(), file);
    let ann = client.trader(SecretKey::from_phrase("ann"));
    client.trader(issuer).mint(MOSS, ann.key(), Amount::whole(1_000)).await.unwrap();
    let lien = ann.lock(MOSS, Amount::whole(1_000), DAY).await.unwrap().id;
    becomes(Usd::whole(1_600), async || ann.account().await.unwrap().margin.credit).await;
    let (bob, _) = rig.margined("bob", 10_000).await;
    trade(&ann, &bob, limit(Side::Buy, 100, 100)).await;
    rig.move_price(Price::whole(99)).await;

    convene(rig, VENUE);
    let review = run(shell, runbook("Retire a collateral ledger").next(), &[]).await;
    assert!(review.contains(&format!("{}  liquidated", ann.key())), "{review}");
    sign_and_submit(rig).await.unwrap();
    // A loss of 100, a fee of 4.50 and a closing fee of 99, at 1.95 a unit.
    becomes("895.641025".parse().unwrap(), || free_moss(&ann)).await;
    let account = ann.account().await.unwrap();
    assert_eq!((account.positions, account.margin.credit), (vec![], Usd::ZERO));
    becomes(vec!["retirement_unfinished".to_owned()], || findings(shell, "")).await;
    let receipts = format!("proof list {lien} --api http://{}", web.address);
    assert!(shell.text(&receipts).await.contains("seiz"));
    assert_eq!(shell.json("audit").await["violations"], serde_json::json!([]));

    let pool = async || rig.client.venue().risk().await.unwrap().value.assets[MOSS.index()].pool;
    rig.funded("donor", 1_000).await.fund_pool(SALT, Amount::whole(1_000)).await.unwrap();
    let (asset, value) = (MOSS, Usd(2 * pool().await.wide()));
    let draw =
        async || rig.operate(VENUE, Operation::DrawFund { asset, value, to: ann.key() }).await;
    becomes(true, async || draw().await.is_ok()).await;
    becomes(Amount::whole(1_000), || free_moss(&ann)).await;
    becomes(vec![], || findings(shell, "")).await;

    drop((replicas, oracle));
    becomes(false, async || {
        client.venue().overview().await.unwrap().value.links[1].bound.unwrap().fresh
    })
    .await;
    becomes(true, async || shell.run("status").await.status.success()).await;
    becomes(vec![], || findings(shell, "")).await;
    let collateral = format!("collateral {}", bob.key());
    becomes(true, async || shell.run(&collateral).await.status.success()).await;
    assert_eq!(web.send("GET", "/ready", "").await.0, 200);
    assert_eq!(shell.json("audit").await["gone"], serde_json::json!(["mossgate"]));
}
