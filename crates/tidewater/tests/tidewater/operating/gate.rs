//! A custodian's gate, from its first deposit through a restore.

use fixtures::Outside;

use super::disasters::{Repairing, back_up, destroy_disks, restore_and_start};
use super::*;

fn manual(heading: &str) -> Section {
    Section::of(include_str!("../../../../../docs/gate.md"), heading)
}

/// Pays and reports until nothing is left.
async fn run_bridge(rig: &Rig, signer: &SecretKey, outside: &mut Outside) {
    loop {
        let gate = rig.ledger(SALTMARSH).gate().await.unwrap().value.unwrap();
        gate.slots.iter().for_each(|it| outside.approve(it));
        while outside.use_slot(0, true) {}
        let Some(report) = outside.report(&gate, GATE_ITEMS_MAX) else { return };
        assert!(rig.ledger(SALTMARSH).attest(signer, report).await.unwrap());
    }
}

#[tokio::test]
async fn a_payout_that_was_redeemed_in_lost_blocks_is_not_paid_again() {
    let rig = Rig::steady(|plan| {
        plan.markets.iter_mut().for_each(|it| (it.maker_fee, it.taker_fee) = Default::default())
    })
    .await;
    let shell = &rig.shell;
    rig.funded("donor", 500).await.fund_pool(SALT, Amount::whole(500)).await.unwrap();
    let (loser, _) = rig.margined("loser", 1_000).await;
    shell.text("keys new").await;
    shell.text("keys new --key signer.key").await;
    let read = |file| cluster::keys::read(&shell.path().join(file)).unwrap();
    let (signer, winner) = (read("signer.key"), rig.client.trader(read("trader.key")));
    let variables = [
        ("SIGNERS", signer.public().to_string()),
        ("OWNER", winner.key().to_string()),
        ("DESTINATION", "account 7".to_owned()),
    ];
    shell.fails("redeem SALT 1 --to bank", 1, "no_gate").await;
    enact(&rig, SALTMARSH, manual("Set up a gate").next(), &variables).await;
    shell.fails("faucet SALT 1", 1, "invalid").await;

    let mut outside = Outside::default();
    outside.held.insert(SALT, Amount::whole(1_500));
    outside.deposit(SALT, winner.key(), Amount::whole(1_000));
    outside.deposit(SALT, "see invoice", Amount::whole(75));
    let attest = manual("Write a bridge").next();
    run(shell, attest, &variables).await;
    assert!(attempt(shell, attest, &variables).await.unwrap_err().contains("[cursor_moved]"));
    assert!(findings(shell, "").await.contains(&"deposits_parked".to_owned()));
    enact(&rig, SALTMARSH, manual("Assign a parked deposit").next(), &variables).await;
    let shown = run(shell, manual("Redeem").next(), &variables).await;
    assert!(shown.contains("redemption 1: 250 SALT to account 7"), "{shown}");
    let slot = shell.json("gate show --ledger saltmarsh").await["slots"][0].to_string();
    fs::write(shell.path().join("slot.json"), slot).unwrap();
    shell.text("gate endorse slot.json c0ffee --ledger saltmarsh --key signer.key").await;
    run_bridge(&rig, &signer, &mut outside).await;

    let gate = rig.ledger(SALTMARSH).gate().await.unwrap().value.unwrap();
    for short in [5, 0] {
        let held = outside.held[&SALT] - Amount::whole(short);
        let reserves = vec![GateReserve { asset: SALT, held, payable: None }];
        let report = GateReport { reserves, ..gate.next_report() };
        rig.ledger(SALTMARSH).attest(&signer, report).await.unwrap();
        assert_eq!(findings(shell, "").await.contains(&"reserve_short".to_owned()), short > 0);
    }

    let lien = winner.lock(SALT, Amount::whole(825), Span::hours(24)).await.unwrap().id;
    becomes(Amount::whole(825), || claimed(&winner)).await;
    back_up(&rig, SALTMARSH).await;
    trade(&loser, &winner, limit(Side::Buy, 20, 100)).await;
    trade(&loser, &winner, limit(Side::Sell, 20, 97)).await;
    winner.release(lien, None).await.unwrap();
    winner.payout(SALT, Usd::whole(50), Rate::ZERO).await.unwrap();
    becomes(Amount::whole(875), || free(&winner)).await;
    winner.redeem(SALT, Amount::whole(875), "account 7", Amount::ZERO).await.unwrap();
    outside.deposit(SALT, loser.key(), Amount::whole(30));
    run_bridge(&rig, &signer, &mut outside).await;

    destroy_disks(&rig, SALTMARSH);
    restore_and_start(&rig, SALTMARSH).await;
    becomes(true, async || {
        rig.ledger(SALTMARSH).reopening().await.is_ok_and(|it| it.value.is_some())
    })
    .await;
    let advice = attempt(shell, "tidewater doctor", &[]).await.unwrap_err();
    assert!(advice.contains("propose `gate`"), "{advice}");
    enact(&rig, SALTMARSH, manual("Recover a gate").next(), &[]).await;
    run_bridge(&rig, &signer, &mut outside).await;
    let backlog = shell.text("gate backlog --ledger saltmarsh").await;
    assert!(backlog.ends_with(&format!("{}  875 SALT", winner.key())), "{backlog}");

    // The statement moves no cash, since the lien pays all but the payout that the venue remembers.
    Repairing::begin(&rig, 0).await.end(&rig).await;
    assert!(rig.link().await.frozen.is_none());
    let account = rig.client.venue().account(winner.key()).await.unwrap().value;
    assert_eq!((account.margin.cash, account.claims), (Usd::whole(10), vec![]));
    assert_eq!([free(&winner).await, free(&loser).await], [0, 30].map(Amount::whole));
    let books = rig.ledger(SALTMARSH).gate().await.unwrap().value.unwrap().books[0];
    assert_eq!([books.owed, books.reserve], [outside.held[&SALT]; 2]);
    let audit = shell.text("audit").await;
    assert!(audit.ends_with("The audit is clean."), "{audit}");
    rig.finish().await;
}
