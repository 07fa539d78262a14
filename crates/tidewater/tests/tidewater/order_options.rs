//! Brackets, trails, expiry and groups from the command line.

use wire::*;

use crate::harness::*;
use crate::shell::Shell;

#[tokio::test]
async fn each_option_reaches_the_venue_and_shows_in_the_account() {
    let rig = Rig::steady(|_| {}).await;
    let shell = Shell::for_site(rig.site());
    let ((owner, _), (maker, _)) =
        (rig.margined("owner", 1_000).await, rig.margined("maker", 1_000).await);
    let key = shell.path().join("trader.key");
    cluster::keys::write(&key, &SecretKey::from_phrase("owner")).unwrap();
    maker.place(limit(Side::Sell, 2, 100)).await.unwrap();

    shell.fails("order buy BTC 2 --bracket-stop 101", 1, "invalid").await;
    for command in [
        "order buy BTC 2 --bracket-profit 103 --bracket-stop 98",
        "order sell BTC 2 --trail 0.03 --reduce-only",
        "order buy BTC 1 --price 99 --group 4 --expires-in 1h",
        "protect 4 --gross-max 500 --net-max 200",
        "dead-mans-switch 1h --group 4",
    ] {
        shell.text(command).await;
    }
    let shown = shell.text("account").await;
    for part in [
        "take profit at 103",
        "closes what order",
        "stop at 97",
        "trails by 3%",
        "expires at",
        "$500 gross or $200 net in 1s",
    ] {
        assert!(shown.contains(part), "{shown}");
    }
    assert_eq!(shell.json("cancel --group 4").await["cancelled"], 1);
    shell.text("protect 4 --off").await;
    shell.text("dead-mans-switch --off --group 4").await;
    let account = owner.account().await.unwrap();
    assert_eq!((account.orders.len(), account.groups), (3, vec![]));
}
