//! Sub-accounts on a real cluster, through the Rust client and the command line.

use wire::*;

use crate::harness::*;
use crate::shell::Shell;

#[tokio::test]
async fn a_parent_funds_trades_moves_and_sweeps_its_sub_accounts() {
    let rig = Rig::steady(lasting_links).await;
    let shell = Shell::for_site(rig.site());
    shell.text("keys new").await;
    let parent = rig.client.trader(cluster::keys::read(&shell.path().join("trader.key")).unwrap());
    let [first, isolated] =
        [SubAccount::numbered(1), SubAccount::isolated(BTC)].map(|it| parent.sub_account(it));
    assert_eq!(shell.text("sub-account key BTC").await.trim(), isolated.key().to_string());

    let donor = rig.funded("donor", 1_000).await;
    donor.transfer(SALT, parent.key(), Amount::whole(1_000)).await.unwrap();
    let lien = first.lock(SALT, Amount::whole(500), DAY).await.unwrap().id;
    shell.text(&format!("top-up {lien} 100 --sub 1")).await;
    becomes(Amount::whole(600), || claimed(&first)).await;
    shell.text(&format!("sub-account move {lien} 200 --from 1 --to BTC")).await;
    becomes(Amount::whole(200), || claimed(&isolated)).await;

    let (maker, _) = rig.margined("maker", 1_000).await;
    trade(&isolated, &maker, limit(Side::Buy, 10, 100)).await;
    assert_eq!(shell.json("account --sub BTC").await["account"]["positions"][0]["size"], "10");
    let listed = shell.json("sub-account list").await;
    let names =
        listed["accounts"].as_array().unwrap().iter().map(|it| it["name"].as_str().unwrap());
    assert_eq!(Vec::from_iter(names), ["main", "BTC", "1"]);

    trade(&isolated, &maker, limit(Side::Sell, 10, 104)).await;
    persist(|| isolated.transfer_cash(first.key(), Usd::whole(30))).await.unwrap();
    persist(|| first.transfer_cash(isolated.key(), Usd::whole(30))).await.unwrap();
    let swept = async || {
        shell.run("sub-account sweep 1").await;
        free(&parent).await
    };
    becomes(Amount::whole(800), swept).await;
    rig.finish().await;
}

#[tokio::test]
async fn the_command_line_sees_a_move_arrive() {
    let rig = Rig::steady(lasting_links).await;
    let shell = Shell::for_site(rig.site());
    shell.text("keys new").await;
    let parent = rig.client.trader(cluster::keys::read(&shell.path().join("trader.key")).unwrap());
    let (donor, all) = (rig.funded("donor", 100_000).await, Amount::whole(100_000));
    donor.transfer(SALT, parent.key(), all).await.unwrap();
    let lien = parent.lock(SALT, all, DAY).await.unwrap().id;

    // It waits only a few seconds, which a loaded machine may miss.
    becomes(true, async || {
        let printed = shell.run(&format!("sub-account move {lien} 20 --to 1")).await.stdout;
        printed.starts_with(b"Moved")
    })
    .await;
}

#[tokio::test]
async fn a_move_that_is_not_seen_to_arrive_does_not_pass_for_done() {
    let rig = Rig::steady(lasting_links).await;
    let (shell, (_, lien)) = (Shell::for_site(rig.site()), rig.margined("owner", 1_000).await);
    let key = shell.path().join("trader.key");
    cluster::keys::write(&key, &SecretKey::from_phrase("owner")).unwrap();
    let line = format!("sub-account move {lien} 20 --to 1");
    becomes(true, async || shell.run(&line).await.status.success()).await;
    rig.cluster.kill(RELAY);
    shell.fails(&line, 4, "outcome_unknown").await;
}
