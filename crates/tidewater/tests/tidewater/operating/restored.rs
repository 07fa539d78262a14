//! After a restore, a number may name something else, and either ledger may have forgotten an asset.

use super::disasters::{Repairing, back_up, destroy_disks, restore_and_start};
use super::*;
use crate::gateway::web::start_gateway;

fn propose(rig: &Rig, ledger: LedgerId, change: &str) -> String {
    convene(rig, ledger);
    let ledger = rig.ledger(ledger).name();
    format!("operator propose --ledger {ledger} --key ann.key --out change.json {change}")
}

async fn change(rig: &Rig, ledger: LedgerId, change: &str) {
    rig.shell.text(&propose(rig, ledger, change)).await;
    sign_and_submit(rig).await.unwrap();
}

/// Makes a link key for each of a ledger's replicas. Returns the cards' names, each followed by a space.
async fn new_cards(rig: &Rig, ledger: LedgerId) -> String {
    let mut cards = String::new();
    for seat in 0..5 {
        let keys = text(&rig.site().replica_keys(ledger, ReplicaId(seat)).0);
        let card = format!("{ledger}-{seat}.card ");
        rig.shell.text(&format!("operator new-link-key --keys {keys} --out {card}")).await;
        cards += &card;
    }
    cards
}

async fn restore(rig: &Rig, ledger: LedgerId) {
    destroy_disks(rig, ledger);
    restore_and_start(rig, ledger).await;
    becomes(true, async || {
        rig.ledger(ledger).overview().await.is_ok_and(|it| !it.value.restores.is_empty())
    })
    .await;
}

#[tokio::test]
async fn a_name_is_never_signed_as_another_markets_number() {
    let rig = Rig::start().await;
    let shell = &rig.shell;
    fs::copy(rig.site().deployment_path(), shell.path().join("founding.toml")).unwrap();
    back_up(&rig, VENUE).await;
    change(&rig, VENUE, "list-market DOGE").await;
    shell.text("operator refresh").await;
    restore(&rig, VENUE).await;
    let refusal = shell.fails(&propose(&rig, VENUE, "list-market PEPE"), 2, "invalid").await;
    assert!(refusal.contains("market 3 is PEPE and not DOGE"), "{refusal}");

    // Operators whose own file is too old to know better.
    change(&rig, VENUE, "--deployment founding.toml list-market PEPE").await;
    shell.text("keys new").await;
    shell.fails("order buy DOGE 1", 2, "unknown_market").await;
    assert!(findings(shell, "").await.contains(&"deployment_outdated".to_owned()));
    assert_eq!(shell.text("operator refresh").await, "PEPE is market 3");
    assert!(!findings(shell, "").await.contains(&"deployment_outdated".to_owned()));
}

#[tokio::test]
async fn a_refresh_keeps_the_listings_that_a_restore_lost() {
    let rig = Rig::start().await;
    back_up(&rig, VENUE).await;
    for market in ["DOGE", "PEPE"] {
        change(&rig, VENUE, &format!("list-market {market}")).await;
    }
    rig.shell.text("operator refresh").await;
    restore(&rig, VENUE).await;
    // Other news has the file written again.
    let issuer = SecretKey::from_phrase("issuer").public();
    change(&rig, VENUE, &format!("list-asset GOLD --home saltmarsh --issuer {issuer}")).await;
    assert_eq!(rig.shell.text("operator refresh").await, "GOLD is asset 1");
    let refusal = rig.shell.fails(&propose(&rig, VENUE, "list-market PEPE"), 2, "invalid").await;
    assert!(refusal.contains("market 3 is PEPE and not DOGE"), "{refusal}");
}

#[tokio::test]
async fn a_top_up_between_the_halves_of_a_repair_is_on_its_way_to_the_venue() {
    let rig = Rig::start().await;
    let (ann, lien) = rig.margined("ann", 100).await;
    rig.funded("ann", 5).await;
    let cards = new_cards(&rig, VENUE).await + &new_cards(&rig, SALTMARSH).await;
    rig.shell.text(&format!("operator plan-repair saltmarsh {cards}--out repair")).await;
    rig.cluster.kill(RELAY);
    ann.top_up(lien, Amount::whole(2), None).await.unwrap();
    change(&rig, SALTMARSH, "repair-link repair/saltmarsh.json").await;
    ann.top_up(lien, Amount::whole(3), None).await.unwrap();
    let found = client::whereabouts(&rig.client, ann.key(), PATIENCE).await;
    let client::InFlight { locking, releasing, .. } = found.liens[0].in_flight.unwrap();
    assert_eq!([locking, releasing], [5, 0].map(Amount::whole));
}

#[tokio::test]
async fn a_half_is_refused_once_the_other_end_has_used_up_its_epoch() {
    let rig = Rig::with(|plan| plan.collateral_ledgers = 2).await;
    let shell = &rig.shell;
    rig.margined("ann", 10).await;
    let (own, its) = (new_cards(&rig, VENUE).await, new_cards(&rig, SALTMARSH).await);
    let ferrows = new_cards(&rig, LedgerId(2)).await;
    shell.text(&format!("operator plan-repair saltmarsh {own}{its}--out saltmarsh")).await;
    shell.text(&format!("operator plan-repair ferrow {own}{ferrows}--out ferrow")).await;
    // As it was planned while the venue ran version 2.
    run(shell, "sed -i 's/\"epoch\": *100/\"epoch\": 1/' saltmarsh/*.json", &[]).await;
    let old = "repair-link saltmarsh/saltmarsh.json";
    shell.text(&propose(&rig, SALTMARSH, old)).await;
    fs::rename(shell.path().join("change.json"), shell.path().join("early.json")).unwrap();
    for key in ["bob.key", "cyd.key"] {
        shell.text(&format!("operator sign early.json --key {key}")).await;
    }

    // This rotates the link with saltmarsh, which does not hear of it.
    rig.cluster.kill(RELAY);
    change(&rig, VENUE, "repair-link ferrow/tidewater.json").await;
    for command in ["operator submit early.json", &propose(&rig, SALTMARSH, old)] {
        let refusal = shell.fails(command, 2, "invalid").await;
        assert!(refusal.contains("tidewater has used epoch 1"), "{refusal}");
    }
    rig.cluster.start(RELAY).unwrap();
    let peer_epoch =
        async || rig.ledger(SALTMARSH).overview().await.unwrap().value.links[0].peer_epoch;
    becomes(1, peer_epoch).await;
    becomes(true, async || rig.link().await.bound.unwrap().fresh).await;
}

#[tokio::test]
async fn a_repair_does_not_use_up_the_epoch_of_another_whose_first_half_has_run() {
    let rig = Rig::with(|plan| plan.collateral_ledgers = 2).await;
    let shell = &rig.shell;
    let own = new_cards(&rig, VENUE).await;
    for (home, name) in [(SALTMARSH, "saltmarsh"), (LedgerId(2), "ferrow")] {
        let cards = new_cards(&rig, home).await;
        shell.text(&format!("operator plan-repair {name} {own}{cards}--out {name}")).await;
    }
    // As it was planned while the venue ran version 2.
    run(shell, "sed -i 's/\"epoch\": *100/\"epoch\": 1/' saltmarsh/*.json", &[]).await;
    let (other, early) = ("repair-link ferrow/tidewater.json", shell.path().join("early.json"));
    shell.text(&propose(&rig, VENUE, other)).await;
    fs::rename(shell.path().join("change.json"), &early).unwrap();
    for key in ["bob.key", "cyd.key"] {
        shell.text(&format!("operator sign early.json --key {key}")).await;
    }
    change(&rig, SALTMARSH, "repair-link saltmarsh/saltmarsh.json").await;
    let refusal = shell.fails("operator submit early.json", 2, "invalid").await;
    assert!(refusal.contains("saltmarsh has run its half"), "{refusal}");
    let refusal = shell.fails(&propose(&rig, VENUE, other), 2, "invalid").await;
    assert!(refusal.contains("saltmarsh has run its half"), "{refusal}");
    change(&rig, VENUE, "repair-link saltmarsh/tidewater.json").await;
    becomes(false, async || rig.link().await.restating).await;
    change(&rig, VENUE, other).await;
}

#[tokio::test]
async fn a_restored_venue_runs_every_half_with_separate_cards_before_any_peer_runs_its_own() {
    let rig = Rig::with(|plan| plan.collateral_ledgers = 2).await;
    let (shell, homes) = (&rig.shell, [(SALTMARSH, "saltmarsh"), (LedgerId(2), "ferrow")]);
    rig.margined("ann", 10).await;
    back_up(&rig, VENUE).await;
    restore(&rig, VENUE).await;
    for (home, name) in homes {
        let cards = new_cards(&rig, VENUE).await + &new_cards(&rig, home).await;
        shell.text(&format!("operator plan-repair {name} {cards}--out {name}")).await;
        change(&rig, VENUE, &format!("repair-link {name}/tidewater.json")).await;
        run(shell, &format!("mv {cards}{name}"), &[]).await;
    }
    for (home, name) in homes {
        let card = |seat| format!("{name}/{VENUE}-{seat}.card {name}/{home}-{seat}.card ");
        let cards = String::from_iter((0..KEYS).map(card));
        shell.text(&format!("operator plan-repair {name} {cards}--out own-{name}")).await;
        change(&rig, home, &format!("repair-link own-{name}/{name}.json")).await;
    }
    becomes(true, async || shell.run("backing").await.status.success()).await;
}

#[tokio::test]
async fn a_repair_takes_no_epoch_that_both_ends_have_forgotten() {
    let rig = Rig::start().await;
    let backup = rig.shell.path().join("backup");
    let aside = |ledger| rig.shell.path().join(format!("backup-{ledger}"));
    let planned_epoch = async || {
        run(&rig.shell, "rm -rf *.card repair", &[]).await;
        let cards = new_cards(&rig, VENUE).await + &new_cards(&rig, SALTMARSH).await;
        rig.shell.text(&format!("operator plan-repair saltmarsh {cards}--out repair")).await;
        change(&rig, VENUE, "repair-link repair/tidewater.json").await;
        rig.link().await.lane_epoch
    };
    for ledger in [VENUE, SALTMARSH] {
        back_up(&rig, ledger).await;
        fs::rename(&backup, aside(ledger)).unwrap();
    }
    let forgotten = planned_epoch().await;
    for ledger in [VENUE, SALTMARSH] {
        fs::rename(aside(ledger), &backup).unwrap();
        restore(&rig, ledger).await;
        fs::remove_dir_all(&backup).unwrap();
    }
    assert!(planned_epoch().await > forgotten);
}

#[tokio::test]
async fn a_running_client_does_not_find_an_asset_by_a_number_that_has_gone_to_another() {
    let rig = Rig::start().await;
    let issuer = SecretKey::from_phrase("issuer").public();
    let list = async |name| {
        let listing = format!("list-asset {name} --issuer {issuer}");
        change(&rig, VENUE, &format!("{listing} --home saltmarsh")).await;
        change(&rig, SALTMARSH, &listing).await;
    };
    let find = async |name| rig.client.find_asset(|it| it.name == name).await.unwrap();
    let [backup, aside] = ["backup", "aside"].map(|name| rig.shell.path().join(name));
    fs::create_dir(&aside).unwrap();
    for ledger in [VENUE, SALTMARSH] {
        back_up(&rig, ledger).await;
        fs::rename(&backup, aside.join(ledger.to_string())).unwrap();
    }
    list("GOLD").await;
    let id = find("GOLD").await.unwrap().id;
    for ledger in [VENUE, SALTMARSH] {
        fs::rename(aside.join(ledger.to_string()), &backup).unwrap();
        restore(&rig, ledger).await;
        fs::remove_dir_all(&backup).unwrap();
    }
    list("SILVER").await;
    let mint = async || {
        let issuer = rig.client.trader(SecretKey::from_phrase("issuer"));
        issuer.mint(id, issuer.key(), Amount::whole(1)).await
    };
    assert_eq!(mint().await, Err(Refusal::UnknownAsset { asset: id }.into()));
    let (owner, revoke) =
        (SecretKey::from_phrase("ann"), Action::ApproveKeeper { asset: id, terms: None });
    rig.ledger(SALTMARSH).sign(&owner, revoke).await.unwrap();
    assert_eq!(find("GOLD").await, None);
    assert_eq!(find("SILVER").await.unwrap().id, id);
    // The number is signed again, and the ledger holds mints until its link is repaired.
    assert!(!matches!(mint().await, Err(client::Error::Refused(Refusal::UnknownAsset { .. }))));
}

#[tokio::test]
async fn a_kept_number_is_not_signed_once_it_has_gone_to_another_market() {
    let rig = Rig::start().await;
    back_up(&rig, VENUE).await;
    change(&rig, VENUE, "list-market DOGE").await;
    let doge = rig.client.venue().listings().await.unwrap().value.markets[3].market.id;
    restore(&rig, VENUE).await;
    change(&rig, VENUE, "list-market PEPE").await;

    let key = SecretKey::from_phrase("ann");
    let sign = async |market| {
        let order = NewOrder { market, ..limit(Side::Buy, 1, 100) };
        let instructions = vec![Instruction::Place { order }];
        rig.client.venue().sign(&key, Action::Trade { account: None, instructions }).await.map(drop)
    };
    // Reading prices does not change what the program means.
    rig.client.venue().listings().await.unwrap();
    assert_eq!(sign(doge).await, Err(Refusal::UnknownMarket { market: doge }.into()));
    assert_eq!(sign(BTC).await, Ok(()));
    let pepe = rig.client.confirm_names().await.unwrap().markets[3].id;
    assert_eq!((pepe, sign(pepe).await), (doge, Ok(())));
}

#[tokio::test]
async fn a_forgotten_assets_number_is_kept_for_it_on_every_ledger() {
    let rig = Rig::with(|plan| plan.collateral_ledgers = 2).await;
    let issuer = SecretKey::from_phrase("issuer").public();
    back_up(&rig, VENUE).await;
    change(&rig, VENUE, &format!("list-asset GOLD --home ferrow --issuer {issuer}")).await;
    change(&rig, LedgerId(2), &format!("list-asset GOLD --issuer {issuer}")).await;
    restore(&rig, VENUE).await;
    let silver =
        propose(&rig, VENUE, &format!("list-asset SILVER --home saltmarsh --issuer {issuer}"));
    assert!(rig.shell.fails(&silver, 2, "invalid").await.contains("ferrow holds GOLD as asset 2"));
}

#[tokio::test]
async fn a_repair_under_a_full_cap_costs_the_fund_nothing_and_a_generation_skips_ahead() {
    let rig = Rig::start().await;
    let donor = rig.funded("donor", 500).await;
    donor.fund_pool(SALT, Amount::whole(500)).await.unwrap();
    becomes(Usd::whole(500), async || rig.client.venue().risk().await.unwrap().value.fund_value)
        .await;
    back_up(&rig, SALTMARSH).await;
    rig.margined("ann", 1).await;
    change(&rig, VENUE, &format!("draw 50 SALT --to {}", donor.key())).await;
    becomes(Amount::whole(50), || free(&donor)).await;
    change(&rig, VENUE, "supply-cap SALT 0").await;
    restore(&rig, SALTMARSH).await;
    let repair = Repairing::begin(&rig, 50).await;
    assert!(repair.evidence.contains("at most $50 of cash"), "{}", repair.evidence);
    assert_eq!(repair.end(&rig).await[0], "The statement was applied, and moved $50 of cash.");

    // Generations that the restore lost are still in rosters and files.
    rig.shell.text("init replica --keys new --host 127.0.0.1 --out new.card").await;
    let proposed = rig.shell.json(&propose(&rig, SALTMARSH, "replace-replica 2 new.card")).await;
    let restored = rig.ledger(SALTMARSH).overview().await.unwrap().value.restores[0].stamp;
    assert_eq!(proposed["operation"]["with"]["generation"], restored.0 + 1);
}

#[tokio::test]
async fn a_half_or_a_term_is_refused_by_a_ledger_that_it_is_not_for() {
    let rig = Rig::with(|plan| plan.collateral_ledgers = 2).await;
    let (shell, ferrow) = (&rig.shell, LedgerId(2));
    let cards = new_cards(&rig, VENUE).await + &new_cards(&rig, ferrow).await;
    shell.text(&format!("operator plan-repair ferrow {cards}--out repair")).await;
    let refusal = shell
        .fails(&propose(&rig, SALTMARSH, "repair-link repair/ferrow.json"), 2, "invalid")
        .await;
    assert!(refusal.contains("another ledger's half"), "{refusal}");

    let (mut web, issuer) = (start_gateway(&rig).await, SecretKey::from_phrase("issuer").public());
    let replace = format!("asset SALT issuer={issuer}");
    shell.fails(&propose(&rig, VENUE, &replace), 2, "invalid").await;
    shell.fails(&propose(&rig, SALTMARSH, "asset SALT haircut=0.9"), 2, "invalid").await;
    change(&rig, SALTMARSH, &replace).await;
    let deadline = tokio::time::Instant::now() + std::time::Duration::from_secs(30);
    while web.get("/v1/listings").await["value"]["assets"][0]["asset"]["issuer"]
        != issuer.to_string()
    {
        assert!(tokio::time::Instant::now() < deadline, "the listings name the old issuer");
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn a_link_that_was_rotated_since_the_venues_half_is_planned_anew() {
    let rig = Rig::with(|plan| plan.collateral_ledgers = 2).await;
    let shell = &rig.shell;
    let cards = async |ledger, name: &str| {
        let card = format!(r#"tidewater operator new-link-key --keys "$KEYS" --out {name}-$SEAT"#);
        for seat in 0..5 {
            run(shell, &card, &machine(&rig, ledger, seat)).await;
        }
    };
    let plan = async |home, cards| {
        let plan = format!("rm -rf plan; tidewater operator plan-repair {home} {cards} --out plan");
        attempt(shell, &plan, &[]).await
    };
    let ferrow = LedgerId(2);
    for (ledger, name) in [(VENUE, "v1"), (VENUE, "v2"), (SALTMARSH, "s"), (ferrow, "f1")] {
        cards(ledger, name).await;
    }
    for (home, cards) in [("ferrow", "v1-? f1-?"), ("saltmarsh", "v2-? s-?")] {
        plan(home, cards).await.unwrap();
        change(&rig, VENUE, "repair-link plan/tidewater.json").await;
    }
    let refusal = plan("ferrow", "v2-? f1-?").await.expect_err("the venue cannot run that plan");
    assert!(refusal.contains("ferrow replica 0 needs a card with a new link key"), "{refusal}");
    cards(ferrow, "f2").await;
    plan("ferrow", "v2-? f2-?").await.unwrap();
    change(&rig, ferrow, "repair-link plan/ferrow.json").await;
    change(&rig, VENUE, "repair-link plan/tidewater.json").await;
    let link = async || rig.client.venue().overview().await.unwrap().value.links.remove(1);
    becomes(true, async || link().await.bound.is_some_and(|it| it.fresh)).await;
}
