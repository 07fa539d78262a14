//! A custodian's gate, from its first deposit through a restore.

use fixtures::Outside;

use super::backups::last_of;
use super::disasters::{Repairing, back_up, destroy_disks, restore_with};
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
    run(shell, manual("Redeem").next(), &variables).await;
    await_slots(&rig, 1).await;
    let shown = shell.text("gate show --ledger saltmarsh").await;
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
    await_slots(&rig, 1).await;
    outside.deposit(SALT, loser.key(), Amount::whole(30));
    run_bridge(&rig, &signer, &mut outside).await;

    destroy_disks(&rig, SALTMARSH);
    restore_with(&rig, SALTMARSH, "--accept-debts 1").await;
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

#[tokio::test]
async fn nothing_is_paid_that_no_observer_has_and_a_restore_that_would_lose_it_is_refused() {
    let rig = Rig::steady(|_| ()).await;
    let (shell, home) = (&rig.shell, rig.ledger(SALTMARSH));
    let (signer, ann) = (SecretKey::from_phrase("signer"), SecretKey::from_phrase("ann"));
    let (ann, mut outside) = (rig.client.trader(ann), Outside::default());
    let back_up = async |data: Process, out: &str| {
        last_of(&rig, &format!("{} --out {out}", text(&rig.site().data(data)))).await
    };
    let leader = async || Process::Replica(SALTMARSH, rig.cluster.leader(SALTMARSH).await.unwrap());
    back_up(leader().await, "ungated").await;
    enact(
        &rig,
        SALTMARSH,
        manual("Set up a gate").next(),
        &[("SIGNERS", signer.public().to_string())],
    )
    .await;
    outside.deposit(SALT, ann.key(), Amount::whole(100));
    run_bridge(&rig, &signer, &mut outside).await;

    let observers = [0, 1].map(|it| Process::Observer(SALTMARSH, it));
    rig.cluster.kill_all(observers);
    ann.redeem(SALT, Amount::whole(30), "account 7", Amount::ZERO).await.unwrap();
    back_up(leader().await, "old").await;
    ann.redeem(SALT, Amount::whole(20), "account 7", Amount::ZERO).await.unwrap();
    run_bridge(&rig, &signer, &mut outside).await;
    assert_eq!(outside.held[&SALT], Amount::whole(100));
    assert!(findings(shell, "").await.contains(&"payments_wait".to_owned()));
    rig.cluster.start(observers[0]).unwrap();
    await_slots(&rig, 2).await;
    run_bridge(&rig, &signer, &mut outside).await;
    assert_eq!(outside.held[&SALT], Amount::whole(50));
    ann.redeem(SALT, Amount::whole(5), "account 7", Amount::ZERO).await.unwrap();
    await_slots(&rig, 1).await;
    // The other observer must have every record too, before it can vouch for a backup.
    rig.cluster.start(observers[1]).unwrap();
    let (last, second) = (home.gate().await.unwrap().at.number, &home.observers().await[1]);
    let has_caught_up = async || {
        let Ok(connection) = home.connect(second).await else { return false };
        let status = connection.call(&stream::Request::Status).await;
        matches!(status, Some(stream::Response::Status(it)) if it.executed.number >= last)
    };
    becomes(true, has_caught_up).await;

    destroy_disks(&rig, SALTMARSH);
    let restore = |words: &str| format!("operator restore --ledger saltmarsh {words}");
    for (words, debts) in
        [("ungated", &[30, 20, 5][..]), ("old", &[20, 5]), ("old --accept-debts 1", &[20, 5])]
    {
        let refusal =
            shell.fails(&restore(&format!("{words} --data new")), 1, "loses_payments").await;
        let is_named = |it| refusal.contains(&format!("{} owes {it} SALT", ann.key()));
        assert!(debts.iter().all(is_named), "{refusal}");
        assert!(refusal.contains(&format!("--accept-debts {}", debts.len())), "{refusal}");
        assert!(!shell.path().join("new").exists());
    }
    let accepted = shell.json(&restore("ungated --data accepted --accept-debts 3")).await;
    assert_eq!(accepted["gate"]["lacks_gate"], true);
    back_up(observers[0], "newest").await;
    shell.text(&restore("newest --data whole")).await;
    fs::copy(rig.site().deployment_path(), shell.path().join("alone.toml")).unwrap();
    shell.fails(&restore("old --data unasked --deployment alone.toml"), 1, "loses_payments").await;
    rig.cluster.kill(observers[1]);
    let refusal = shell.fails(&restore("newest --data unsure"), 1, "loses_payments").await;
    assert!(refusal.contains(&second.address) && refusal.contains("--accept-debts 0"), "{refusal}");
}

#[tokio::test]
async fn a_second_restore_names_a_payment_that_was_in_flight_at_the_first() {
    let rig = Rig::steady(|_| ()).await;
    let (signer, ann) = (SecretKey::from_phrase("signer"), SecretKey::from_phrase("ann"));
    let (ann, mut outside) = (rig.client.trader(ann), Outside::default());
    let signers = [("SIGNERS", signer.public().to_string())];
    enact(&rig, SALTMARSH, manual("Set up a gate").next(), &signers).await;
    outside.deposit(SALT, ann.key(), Amount::whole(100));
    run_bridge(&rig, &signer, &mut outside).await;
    let leader = Process::Replica(SALTMARSH, rig.cluster.leader(SALTMARSH).await.unwrap());
    last_of(&rig, &format!("{} --out old", text(&rig.site().data(leader)))).await;
    ann.redeem(SALT, Amount::whole(30), "account 7", Amount::ZERO).await.unwrap();
    await_slots(&rig, 1).await;
    back_up(&rig, SALTMARSH).await;
    destroy_disks(&rig, SALTMARSH);
    restore_with(&rig, SALTMARSH, "--accept-debts 0").await;
    // The restore has taken the slot back, which the outside may have used.
    await_slots(&rig, 0).await;
    super::observers::assert_all_have_every_record(rig.ledger(SALTMARSH)).await;

    destroy_disks(&rig, SALTMARSH);
    let restore = "operator restore old --ledger saltmarsh --data new";
    let refusal = rig.shell.fails(restore, 1, "loses_payments").await;
    assert!(refusal.contains(&format!("{} owes 30 SALT", ann.key())), "{refusal}");
}

/// An observer must first have them.
async fn await_slots(rig: &Rig, count: usize) {
    becomes(count, async || rig.ledger(SALTMARSH).gate().await.unwrap().value.unwrap().slots.len())
        .await;
}
