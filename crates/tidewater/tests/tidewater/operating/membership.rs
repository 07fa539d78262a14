//! A collateral ledger joins a deployment that is running, and leaves it again.

use std::process::Stdio;

use client::{Client, Trader};
use host::Host;
use rustix::process::{Pid, Signal, kill_process};

use super::disasters::{Repairing, back_up, destroy_disks, reopen, restore_and_start};
use super::founding::{Service, unused_host};
use super::observers::Listed;
use super::*;
use crate::gateway::silence::reach;
use crate::gateway::web::{GATEWAY, start_gateway};

const MOSS: AssetId = AssetId(1);
const PROPOSE: &str = "tidewater operator propose --key ann.key --out change.json";

/// Follows the runbook until mossgate's observers and replicas run. Its operators' keys are `moss-N.key`.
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
    let mut replicas = Listed::by_the_runbook(shell, "mossgate").await.start(shell);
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
    enact_at_mossgate(rig, &list).await;
}

async fn enact_at_mossgate(rig: &Rig, change: &str) {
    for (seat, name) in ["ann.key", "bob.key", "cyd.key"].iter().enumerate() {
        let folder = rig.shell.path();
        fs::copy(folder.join(format!("moss-{seat}.key")), folder.join(name)).unwrap();
    }
    run(&rig.shell, &format!("{PROPOSE} --ledger mossgate {change}"), &[]).await;
    sign_and_submit(rig).await.unwrap();
}

/// Reports MOSS at $2 until it is dropped.
fn price_moss(rig: &Rig) -> tokio::process::Child {
    let reporter = text(&rig.site().reporter_paths()[0]);
    let mut oracle = rig.shell.command(&format!("oracle --key {reporter} --stdin --price MOSS=2"));
    oracle.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap()
}

/// A client that knows mossgate, and its trader Ann with 1,000 MOSS.
async fn fund_ann(rig: &Rig, issuer: SecretKey) -> (Client, Trader) {
    let file = cluster::read_deployment(&rig.site().deployment_path()).unwrap();
    let client = Client::new(Host::real(), file);
    let ann = client.trader(SecretKey::from_phrase("ann"));
    client.trader(issuer).mint(MOSS, ann.key(), Amount::whole(1_000)).await.unwrap();
    (client, ann)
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
    let outdated = start_gateway(rig).await;
    rotate_venue_keys(rig).await;
    let replicas = add_mossgate(rig).await;
    let routes =
        ["collateral-statement", "history"].map(|it| format!("/v1/accounts/{}/{it}", Key::FUND));
    for route in &routes {
        assert_eq!(reach(&outdated, route).await, (200, true), "{route} passes for whole");
    }
    rig.cluster.stop([RELAY, GATEWAY]).await;
    rig.cluster.start(RELAY).unwrap();
    let mut web = start_gateway(rig).await;
    for route in &routes {
        becomes((200, false), || reach(&web, route)).await;
    }

    let issuer = SecretKey::from_phrase("issuer");
    list_moss(rig, issuer.public()).await;
    let oracle = price_moss(rig);
    becomes(vec![], || findings(shell, "")).await;

    let (client, ann) = fund_ann(rig, issuer).await;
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
    // It still runs, so a client whose file lacks it must not pass over it.
    let error = async || client::whereabouts(&rig.client, ann.key(), PATIENCE).await.ledgers.pop();
    becomes(true, async || {
        error().await.is_some_and(|it| it.name == "mossgate" && it.error.is_some())
    })
    .await;
    becomes(vec!["retirement_unfinished".to_owned()], || findings(shell, "")).await;
    let list = format!(
        "{PROPOSE} --ledger tidewater list-asset FERN --home mossgate --issuer {}",
        ann.key()
    );
    assert!(attempt(shell, &list, &[]).await.unwrap_err().contains("mossgate is retired"));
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

    // A deposit that the cap keeps out of the pool would be lost with the ledger too.
    let cap = async |cap| rig.operate(VENUE, Operation::SetSupplyCap { asset, cap }).await.unwrap();
    cap(Amount::ZERO).await;
    ann.fund_pool(MOSS, Amount::whole(1)).await.unwrap();
    let waits = "still has 1 MOSS waiting for a higher supply cap";
    becomes(true, async || {
        String::from_utf8_lossy(&shell.run("doctor").await.stdout).contains(waits)
    })
    .await;
    cap(Amount::whole(1_000)).await;
    let last = || Operation::DrawFund { asset, value: Usd::whole(2), to: ann.key() };
    becomes(true, async || rig.operate(VENUE, last()).await.is_ok()).await;
    becomes(Amount::whole(1_000), || free_moss(&ann)).await;
    becomes(vec![], || findings(shell, "")).await;

    let (log, saved) = (shell.path().join("audit.log"), shell.path().join("followed"));
    let mut following = shell.command("audit --follow --save followed");
    following.stdout(Stdio::piped()).stderr(fs::File::create(&log).unwrap());
    let following = following.spawn().unwrap();
    becomes(true, async || fs::metadata(&saved).is_ok_and(|file| file.len() > 100_000)).await;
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
    becomes(true, async || fs::read_to_string(&log).unwrap().contains("goes on without it")).await;
    kill_process(Pid::from_raw(following.id().unwrap() as i32).unwrap(), Signal::INT).unwrap();
    let followed = String::from_utf8(following.wait_with_output().await.unwrap().stdout).unwrap();
    let ending = "so its records were not checked.\nThe audit is clean.\n";
    assert!(followed.ends_with(ending), "{followed}");
    for _ in 0..2 {
        let report = shell.json("audit --state audit.state").await;
        assert_eq!(report["gone"], serde_json::json!(["mossgate"]));
        assert!(report["only"].is_null());
    }
}

#[tokio::test]
async fn a_venue_restored_from_before_a_ledger_joined_gets_its_liens_and_seizures_back() {
    let mut rig = Rig::start().await;
    assert!(rig.verdict().await.is_clean());
    let (rig, shell) = (&rig, &rig.shell);
    let (bob, bobs) = rig.margined("bob", 10_000).await;
    back_up(rig, VENUE).await;
    run(shell, r#"mkdir old; cp "$(dirname "$TIDEWATER_DEPLOYMENT")"/*.toml old"#, &[]).await;
    let _replicas = add_mossgate(rig).await;
    rig.cluster.stop([RELAY]).await;
    rig.cluster.start(RELAY).unwrap();
    let issuer = SecretKey::from_phrase("issuer");
    let list = |name: &str| {
        let at_venue = format!("{PROPOSE} --ledger tidewater");
        format!("{at_venue} list-asset {name} --home mossgate --issuer {}", issuer.public())
    };
    let (list_fern, list_again) = (list("FERN"), list("MOSS"));
    list_moss(rig, issuer.public()).await;
    let oracle = price_moss(rig);
    becomes(vec![], || findings(shell, "")).await;

    // One lien ends, and the other pays a fee of $3.90 with 2 MOSS.
    let (_client, ann) = fund_ann(rig, issuer).await;
    let ended = ann.lock(MOSS, Amount::whole(400), DAY).await.unwrap().id;
    let kept = ann.lock(MOSS, Amount::whole(600), DAY).await.unwrap().id;
    becomes(Amount::whole(1_000), || claimed(&ann)).await;
    persist(|| ann.release(ended, None)).await.unwrap();
    trade(&ann, &bob, limit(Side::Buy, 90, 100)).await;
    persist(|| ann.pay_debt(kept, Some(Usd(3_900_000)))).await.unwrap();
    becomes(vec![], async || ann.account().await.unwrap().seizures).await;
    becomes(Amount::whole(400), || free_moss(&ann)).await;

    drop(oracle);
    destroy_disks(rig, VENUE);
    let stale =
        "operator restore backup --ledger tidewater --data new --deployment old/deployment.toml";
    assert!(shell.fails(stale, 2, "invalid").await.contains("had 2 collateral ledgers"));
    restore_and_start(rig, VENUE).await;
    becomes(true, async || findings(shell, "").await.contains(&"ledger_forgotten".into())).await;
    Repairing::begin(rig, 0).await.end(rig).await;
    let release = || bob.release(bobs, Some(Amount::whole(1)));
    assert_eq!(release().await.unwrap_err(), Refusal::CLOSED.into());
    convene(rig, VENUE);
    run(shell, &format!("{PROPOSE} --ledger tidewater reopen-ledger"), &[]).await;
    let too_soon = sign_and_submit(rig).await.unwrap_err();
    assert!(too_soon.contains("the venue has forgotten mossgate"), "{too_soon}");
    let (venue, keys) = (rig.client.venue(), rig.site().operators(VENUE).unwrap());
    let unaware = Operation::Reopen { ledgers: 2, abandoned: vec![] };
    let signed = venue.sign_operation(&keys[..3], unaware).await.unwrap();
    assert!(venue.submit(signed).await.unwrap_err().to_string().contains("lists more ledgers"));
    enact(rig, VENUE, runbook("Add a forgotten ledger again").next(), &[]).await;
    let misnumbered = attempt(shell, &list_fern, &[]).await.unwrap_err();
    assert!(misnumbered.contains("mossgate holds MOSS as asset 1"), "{misnumbered}");
    enact(rig, VENUE, &list_again, &[]).await;

    for seat in 0..5 {
        let cards = r#"tidewater operator new-link-key --keys "$KEYS" --out "new-v$SEAT.card"
            tidewater operator new-link-key --keys "keys-$SEAT" --out "new-m$SEAT.card""#;
        run(shell, cards, &machine(rig, VENUE, seat)).await;
    }
    let plan = "tidewater operator plan-repair mossgate new-*.card --cash-max 4 --out again";
    let unpriced = attempt(shell, plan, &[]).await.unwrap_err();
    assert!(unpriced.contains("the venue has no price for MOSS"), "{unpriced}");
    let _oracle = price_moss(rig);
    becomes(true, async || attempt(shell, plan, &[]).await.is_ok()).await;
    let repair = format!("{PROPOSE} --ledger tidewater repair-link again/tidewater.json");
    enact(rig, VENUE, &repair, &[]).await;
    enact_at_mossgate(rig, "repair-link again/mossgate.json").await;

    becomes(Amount::whole(598), || claimed(&ann)).await;
    // The trade stays lost, so the 2 MOSS come back as cash, at their price.
    let account = ann.account().await.unwrap();
    assert_eq!((account.positions, account.margin.cash), (vec![], Usd::whole(4)));
    assert_eq!(free_moss(&ann).await, Amount::whole(400));
    reopen(rig, VENUE).await;
    becomes(vec!["repair_differences".to_owned()], || findings(shell, "")).await;
    persist(release).await.unwrap();
    assert_eq!(shell.json("audit").await["violations"], serde_json::json!([]));
}

#[tokio::test]
async fn a_restored_venue_is_unhealthy_until_a_gone_ledgers_link_is_abandoned() {
    let mut rig = Rig::start().await;
    assert!(rig.verdict().await.is_clean());
    let (rig, shell) = (&rig, &rig.shell);
    rig.operate(VENUE, Operation::RetireLedger { ledger: SALTMARSH }).await.unwrap();
    rig.cluster.kill_all((0..5).map(|seat| replica(SALTMARSH, seat)));
    back_up(rig, VENUE).await;
    destroy_disks(rig, VENUE);
    restore_and_start(rig, VENUE).await;
    let printed = async |line| String::from_utf8(shell.run(line).await.stdout).unwrap();
    becomes(true, async || printed("doctor").await.contains("`reopen-ledger --abandon saltmarsh`"))
        .await;
    shell.fails("status", 1, "unhealthy").await;
    enact(
        rig,
        VENUE,
        &format!("{PROPOSE} --ledger tidewater reopen-ledger --abandon saltmarsh"),
        &[],
    )
    .await;
    becomes(true, async || shell.run("status").await.status.success()).await;
    assert_eq!(rig.client.venue().risk().await.unwrap().value.pause, None);
}

#[tokio::test]
async fn a_history_has_a_gap_at_a_retired_ledgers_end_only_if_the_venue_has_proof_of_more() {
    let rig = Rig::start().await;
    let web = start_gateway(&rig).await;
    rig.operate(VENUE, Operation::RetireLedger { ledger: SALTMARSH }).await.unwrap();
    let status = async || web.peek("/v1/status").await["history"][1].take();
    let store_newest = async || {
        let newest = rig.ledger(SALTMARSH).overview().await.unwrap().at;
        becomes(true, async || status().await["through"].as_u64() >= Some(newest.number)).await;
        newest
    };
    back_up(&rig, VENUE).await;
    store_newest().await;
    rig.cluster.stop([GATEWAY]).await;
    let (folder, early) = (rig.site().data(GATEWAY), rig.shell.path().join("early"));
    run(&rig.shell, &format!("cp -r {} early", text(&folder)), &[]).await;
    start_gateway(&rig).await;
    let later = rig.ledger(SALTMARSH).overview().await.unwrap().at.height;
    becomes(true, async || later.until(rig.link().await.bound.unwrap().proven) > 1).await;
    rig.cluster.kill(RELAY);
    store_newest().await;
    rig.cluster.stop([GATEWAY]).await;
    rig.cluster.kill_all(
        (0..5).map(|seat| replica(SALTMARSH, seat)).chain(super::disasters::observers(SALTMARSH)),
    );

    // How many gaps the status names, and a list from that time on.
    let gaps = async |from: Stamp| {
        let route = format!("/v1/accounts/{}/history?from={}", Key::FUND, from.0);
        [status().await, web.peek(&route).await["coverage"][1].take()]
            .map(|it| it["gaps"].as_array().unwrap().len())
    };
    let restart = async || {
        rig.cluster.stop([GATEWAY]).await;
        start_gateway(&rig).await;
        // It has not ended before it knows.
        becomes(true, async || status().await["state"] == "ended").await;
    };
    restart().await;
    assert_eq!(gaps(Stamp(0)).await, [0, 0]);

    rig.cluster.stop([GATEWAY]).await;
    fs::remove_dir_all(&folder).unwrap();
    run(&rig.shell, &format!("mv {} {}", text(&early), text(&folder)), &[]).await;
    restart().await;
    assert_eq!(gaps(Stamp(0)).await, [1, 1]);
    let now = async || rig.client.venue().overview().await.unwrap().at.stamp.after(Span(1));
    becomes([1, 0], async || gaps(now().await).await).await;
    let after_the_end = now().await;
    restart().await;
    becomes([1, 0], || gaps(after_the_end)).await;

    // The restored venue has proof of no more than the history holds.
    destroy_disks(&rig, VENUE);
    restore_and_start(&rig, VENUE).await;
    restart().await;
    assert_eq!(status().await["gaps"].as_array().unwrap().len(), 1);
}

#[tokio::test]
async fn a_retired_ledger_is_passed_over_when_it_is_off_and_not_when_it_is_slow() {
    let rig = Rig::with(|plan| plan.collateral_ledgers = 2).await;
    let (shell, ferrow) = (&rig.shell, LedgerId(2));
    let keeper = SecretKey::from_phrase("keeper").public();
    shell.text("keys new").await;
    for asset in ["SALT", "FERRO"] {
        shell.text(&format!("faucet {asset} 50")).await;
        shell.text(&format!("keeper approve {keeper} {asset}=5")).await;
    }
    rig.operate(VENUE, Operation::RetireLedger { ledger: ferrow }).await.unwrap();
    let replicas = [0, 1, 2, 3, 4].map(|seat| replica(ferrow, seat));
    replicas.iter().for_each(|it| rig.cluster.pause(*it));
    let revoked = shell.run("keeper revoke").await;
    let complaint = String::from_utf8_lossy(&revoked.stderr);
    assert!(!revoked.status.success() && complaint.contains("ferrow"), "{complaint}");

    // Two replicas cannot run it, but show that it has not been switched off.
    rig.cluster.kill_all(replicas[..3].to_vec());
    replicas[3..].iter().for_each(|it| rig.cluster.resume(*it));
    becomes(false, || rig.ledger(ferrow).is_switched_off()).await;

    // Something else listens at one of its addresses.
    rig.cluster.kill_all(replicas[3..].to_vec());
    let mut moved = Deployment::clone(rig.site().deployment());
    let tenant = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    moved.ledgers[2].replicas[0].client_address = tenant.local_addr().unwrap().to_string();
    fs::write(shell.path().join("moved.toml"), moved.to_toml()).unwrap();
    for command in ["collateral", "collateral --deployment moved.toml", "relay --once"] {
        becomes(true, async || shell.run(command).await.status.success()).await;
    }
}

#[tokio::test]
async fn whatever_goes_on_without_a_retired_ledger_says_so() {
    let rig = Rig::with(|plan| plan.collateral_ledgers = 2).await;
    let (shell, ferrow) = (&rig.shell, LedgerId(2));
    let (web, keeper) = (start_gateway(&rig).await, SecretKey::from_phrase("keeper").public());
    for command in ["keys new", "faucet SALT 50", &format!("keeper approve {keeper} SALT=5")] {
        shell.text(command).await;
    }
    rig.operate(VENUE, Operation::RetireLedger { ledger: ferrow }).await.unwrap();
    let says = async |command: &str, status, words: &str| {
        let ending = async || {
            let output = shell.run(command).await;
            (output.status.code(), String::from_utf8_lossy(&output.stderr).contains(words))
        };
        becomes((Some(status), true), ending).await
    };

    // The venue still hears it, so it is only out of this client's reach.
    let mut far = Deployment::clone(rig.site().deployment());
    far.ledgers[2].replicas.iter_mut().for_each(|it| it.client_address = "127.0.0.1:1".into());
    fs::write(shell.path().join("far.toml"), far.to_toml()).unwrap();
    says("collateral --deployment far.toml", 1, "this is incomplete: ferrow").await;

    rig.cluster.kill_all((0..5).map(|seat| replica(ferrow, seat)));
    for command in ["collateral", "extend --all --life 1day", "relay --once"] {
        says(command, 0, "this leaves out ferrow").await;
    }
    let backing = shell.run("backing").await;
    let said = String::from_utf8([backing.stdout, backing.stderr].concat()).unwrap();
    assert!(said.contains("it is retired and switched off"), "{said}");
    says("keeper revoke", 1, "any keeper there stays approved").await;
    let refreshed = shell.text("operator refresh").await;
    assert!(refreshed.starts_with("ferrow was skipped") && !refreshed.contains("up to date"));

    let statement = format!("statement --collateral --api http://{}", web.address);
    says(&statement, 0, "current but for ferrow").await;
    let route = format!("/v1/accounts/{}/collateral-statement", Key::FUND);
    let is_prompt = async || {
        let began = std::time::Instant::now();
        reach(&web, &route).await == (200, true) && began.elapsed().as_secs() < 3
    };
    becomes(true, is_prompt).await;

    // A ledger that is not retired is never excused with it.
    rig.cluster.kill_all((0..5).map(|seat| replica(SALTMARSH, seat)));
    says(&statement, 0, "a ledger did not answer").await;
}

#[tokio::test]
async fn a_history_that_missed_what_a_retired_ledger_never_proved_says_how_far_it_is_complete() {
    let rig = Rig::start().await;
    let web = start_gateway(&rig).await;
    let status = async || web.peek("/v1/status").await["history"][1].take();
    rig.operate(VENUE, Operation::RetireLedger { ledger: SALTMARSH }).await.unwrap();
    rig.cluster.kill(RELAY);
    let newest = rig.ledger(SALTMARSH).overview().await.unwrap().at;
    becomes(true, async || status().await["through"].as_u64() >= Some(newest.number)).await;
    rig.cluster.stop([GATEWAY]).await;
    let owner = SecretKey::from_phrase("ann").public();
    rig.funded("ann", 7).await;
    let missed = rig.ledger(SALTMARSH).overview().await.unwrap().at.stamp;
    rig.cluster.kill_all(
        (0..5).map(|seat| replica(SALTMARSH, seat)).chain(super::disasters::observers(SALTMARSH)),
    );
    start_gateway(&rig).await;
    becomes(true, async || status().await["state"] == "ended").await;
    let until = Stamp(status().await["complete_until"].as_u64().unwrap());
    assert!((newest.stamp..missed).contains(&until));

    let warns = async |range: String| {
        let command =
            format!("statement {owner} --collateral --api http://{} {range}", web.address);
        let output = rig.shell.run(&command).await;
        assert!(output.status.success());
        String::from_utf8_lossy(&output.stderr).contains(&format!("complete up to {until}"))
    };
    assert!(warns(String::new()).await && warns(format!("--to {missed}")).await);
    assert!(!warns(format!("--to {until}")).await);
}

#[tokio::test]
async fn units_that_a_frozen_link_keeps_on_a_silent_retired_ledger_are_reported() {
    let mut rig = Rig::start().await;
    rig.margined("ann", 300).await;
    assert!(rig.verdict().await.is_clean());
    let (rig, shell) = (&rig, &rig.shell);
    rig.operate(VENUE, Operation::SuspendLink { peer: SALTMARSH }).await.unwrap();
    rig.operate(VENUE, Operation::RetireLedger { ledger: SALTMARSH }).await.unwrap();
    rig.cluster.kill_all((0..5).map(|seat| replica(SALTMARSH, seat)));
    let metrics = &rig.client.deployment().ledgers[0].replicas[0].metrics_address;
    let scrape = |name| crate::gateway::web::scrape(metrics, name);
    becomes(Some(300.0), || scrape(r#"unreturned{asset="SALT"}"#)).await;
    assert_eq!(scrape(r#"link_frozen{peer="saltmarsh"}"#).await, Some(1.0));
    let report = String::from_utf8(shell.run("doctor").await.stdout).unwrap();
    assert!(report.contains("300 SALT locked there"), "{report}");
    shell.fails("status", 1, "unhealthy").await;
}
