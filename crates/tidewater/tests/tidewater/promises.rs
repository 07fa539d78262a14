//! P1 to P6, each under the fault that most threatens it. Every test ends with a clean audit.

use std::time::Duration;

use cluster::Process;
use futures::future::{join_all, try_join_all};
use tokio::time::timeout;
use wire::*;

use crate::harness::*;

/// A lien of 1,000 whose owner is long 50 at 100, for a fee of 2.25.
async fn long_fifty(rig: &Rig, life: Span) -> (client::Trader, client::Trader, LienId) {
    let (maker, _) = rig.margined("maker", 1_000_000).await;
    let trader = rig.funded("long", 1_000).await;
    let lien = trader.lock(SALT, Amount::whole(1_000), life).await.unwrap().id;
    becomes(Amount::whole(1_000), || claimed(&trader)).await;
    rig.report_is_read().await;
    trade(&trader, &maker, limit(Side::Buy, 50, 100)).await;
    (trader, maker, lien)
}

async fn supply(rig: &Rig) -> Supply {
    rig.ledger(SALTMARSH).supply().await.unwrap().value.remove(0)
}

#[tokio::test]
async fn p1_what_was_acknowledged_survives_the_loss_of_any_minority() {
    let rig = Rig::start().await;
    let (alice, lien) = rig.margined("alice", 100_000).await;
    rig.funded("alice", 300).await;
    let mut orders = vec![];
    for _ in 0..3 {
        let victims = [rig.leader_first(VENUE).await, rig.leader_first(SALTMARSH).await];
        let victims: Vec<Process> = victims.iter().flat_map(|it| it[..2].to_vec()).collect();
        let locks = try_join_all((0..100).map(|_| alice.lock(SALT, Amount::whole(1), DAY)));
        let bids = try_join_all((0..20).map(|_| persist(|| alice.place(limit(Side::Buy, 1, 99)))));
        let release_then_kill = async {
            persist(|| alice.release(lien, Some(Amount::whole(10)))).await.unwrap();
            rig.cluster.kill_all(victims.clone());
        };
        let (locks, bids, ()) = tokio::join!(locks, bids, release_then_kill);
        assert_eq!(locks.unwrap().len(), 100);
        orders.extend(bids.unwrap().iter().map(|placed| placed.order));
        victims.iter().for_each(|victim| rig.cluster.start(*victim).unwrap());
    }
    becomes(Amount::whole(100_270), || claimed(&alice)).await;
    becomes(Amount::whole(30), || free(&alice)).await;
    assert_eq!(alice.holdings(SALTMARSH).await.unwrap().liens.len(), 301);
    let mut open: Vec<_> = alice.account().await.unwrap().orders.iter().map(|it| it.id).collect();
    open.sort();
    orders.sort();
    assert_eq!(open, orders);
    rig.finish().await;
}

#[tokio::test]
async fn p1_a_minority_acknowledges_nothing_and_a_resend_runs_once() {
    let rig = Rig::start().await;
    let alice = rig.funded("alice", 100).await;
    let (saltmarsh, key) = (rig.ledger(SALTMARSH), SecretKey::from_phrase("alice"));
    let lock = Action::Lock { asset: SALT, amount: Amount::whole(40), life: DAY };
    let signed = saltmarsh.sign(&key, lock).await.unwrap();
    let majority = rig.leader_first(SALTMARSH).await.split_off(2);
    majority.iter().for_each(|replica| rig.cluster.pause(*replica));
    assert!(timeout(Duration::from_secs(2), saltmarsh.submit(signed.clone())).await.is_err());

    majority.iter().for_each(|replica| rig.cluster.resume(*replica));
    let receipt = saltmarsh.submit(signed.clone()).await.unwrap();
    rig.cluster.kill(rig.leader_first(SALTMARSH).await[0]);
    assert_eq!(saltmarsh.submit(signed).await.unwrap(), receipt);
    assert_eq!(free(&alice).await, Amount::whole(60));
    rig.finish().await;
}

#[tokio::test]
async fn p2_credit_is_cut_by_the_haircut_and_ends_before_an_unseen_expiry() {
    let rig = Rig::with(|plan| plan.protocol.seizure_window = Span::seconds(4)).await;
    let alice = rig.funded("alice", 1_000).await;
    let lien = alice.lock(SALT, Amount::whole(1_000), Span::seconds(14)).await.unwrap();
    let credit = async || alice.account().await.unwrap().margin.credit;
    becomes(Usd::whole(980), credit).await;
    let too_large = persist(|| alice.place(limit(Side::Buy, 99, 100))).await;
    assert_eq!(too_large.unwrap_err().code(), "margin_short");

    rig.cluster.kill(RELAY);
    loop {
        let real_height = rig.ledger(SALTMARSH).overview().await.unwrap().at.height;
        if credit().await == Usd::ZERO {
            break;
        }
        assert!(
            real_height.plus(40) < lien.expiry,
            "credit outlasted the window, at height {real_height}"
        );
    }
    assert!(
        rig.link().await.bound.unwrap().proven.plus(40) < lien.expiry,
        "the venue saw none of it"
    );
    assert!(rig.finish().await.real_heights > 0);
}

#[tokio::test]
async fn p3_collateral_comes_back_only_by_a_proven_drop_or_by_expiry() {
    let rig = Rig::with(|plan| plan.protocol.seizure_window = Span::seconds(2)).await;
    let (alice, lien) = rig.margined("alice", 1_000).await;
    rig.cluster.kill(RELAY);
    let ask = Action::Release { lien, amount: Some(Amount::whole(100)) };
    rig.ledger(SALTMARSH).execute(&SecretKey::from_phrase("alice"), ask).await.unwrap();
    let bob = rig.funded("bob", 50).await;
    let lien = bob.lock(SALT, Amount::whole(50), Span::seconds(4)).await.unwrap();
    assert!(lien.expiry < lien.ends_at());
    loop {
        let client::At { at, value } = rig.ledger(SALTMARSH).holdings(bob.key()).await.unwrap();
        assert_eq!(value.liens.len(), usize::from(at.height < lien.ends_at()));
        if value.liens.is_empty() {
            break;
        }
    }
    assert_eq!((free(&alice).await, free(&bob).await), (Amount::ZERO, Amount::whole(50)));

    rig.cluster.start(RELAY).unwrap();
    becomes(Amount::whole(100), || free(&alice)).await;
    assert_eq!((claimed(&alice).await, claimed(&bob).await), (Amount::whole(900), Amount::ZERO));
    rig.finish().await;
}

#[tokio::test]
async fn p4_a_seizure_runs_once_with_three_relays_and_a_dying_leader() {
    let rig = Rig::start().await;
    let (trader, maker, lien) = long_fifty(&rig, DAY).await;
    rig.move_price(Price::whole(96)).await;
    trade(&trader, &maker, limit(Side::Sell, 50, 96)).await;
    let debt = Amount(204_410_000);

    let replicas = rig.leader_first(SALTMARSH).await;
    (1..3).for_each(|index| rig.cluster.start(Process::Relay(index)).unwrap());
    assert_eq!(
        persist(|| trader.release(lien, Some(Amount::whole(1)))).await,
        Ok(Amount::whole(1))
    );
    rig.cluster.kill_all(replicas[..2].to_vec());
    becomes(0, async || trader.account().await.unwrap().seizures.len()).await;
    let relays = (0..3).map(Process::Relay);
    rig.cluster.kill_all(relays.clone());
    relays.for_each(|relay| rig.cluster.start(relay).unwrap());

    persist(|| trader.release(lien, None)).await.unwrap();
    becomes(Amount::whole(1_000) - debt, || free(&trader)).await;
    assert_eq!(supply(&rig).await.pool, debt);
    assert_eq!(trader.account().await.unwrap().margin.cash, Usd::ZERO);
    assert_eq!(rig.finish().await.seizures, 1);
}

#[tokio::test]
async fn p5_without_a_relay_new_risk_is_refused_and_one_relay_is_enough() {
    let rig = Rig::start().await;
    let (trader, _, lien) = long_fifty(&rig, DAY).await;
    let bid = persist(|| trader.place(limit(Side::Buy, 1, 99))).await.unwrap();
    rig.cluster.kill(RELAY);
    rig.link_becomes_fresh(false).await;
    let stale = client::Error::from(Refusal::LinkStale { ledger: SALTMARSH });
    assert_eq!(trader.place(limit(Side::Buy, 1, 99)).await, Err(stale));
    trader.cancel(OrderRef::Id(bid.order)).await.unwrap();
    let exit = NewOrder { reduce_only: true, ..limit(Side::Sell, 50, 101) };
    assert_eq!(persist(|| trader.place(exit)).await.unwrap().open, Size::whole(50));
    rig.funded("long", 500).await.top_up(lien, Amount::whole(500), None).await.unwrap();
    assert_eq!(claimed(&trader).await, Amount::whole(1_000));

    for ledger in [VENUE, SALTMARSH] {
        rig.cluster.kill_all(rig.leader_first(ledger).await.split_off(QUORUM));
    }
    rig.cluster.start(RELAY).unwrap();
    becomes(Amount::whole(1_500), || claimed(&trader)).await;
    persist(|| trader.place(limit(Side::Buy, 1, 99))).await.unwrap();
    rig.finish().await;
}

#[tokio::test]
async fn p6_when_everyone_has_left_only_the_fees_remain_in_the_pool() {
    let rig = Rig::start().await;
    let names: Vec<_> = (0..8).map(|index| format!("trader {index}")).collect();
    let traders = join_all(names.iter().map(|name| rig.margined(name, 10_000))).await;
    let pairs =
        || (1..).zip(traders.chunks(2)).map(|(size, pair)| (100 * size, &pair[0].0, &pair[1].0));
    for (size, long, short) in pairs() {
        trade(long, short, limit(Side::Buy, size, 100)).await;
    }
    rig.cluster.kill(rig.leader_first(VENUE).await[0]);
    rig.move_price(Price::whole(104)).await;
    for (size, long, short) in pairs() {
        trade(long, short, limit(Side::Sell, size, 104)).await;
    }
    for (trader, lien) in &traders {
        persist(|| trader.release(*lien, None)).await.unwrap();
    }
    for (size, long, short) in pairs() {
        let gain = Usd(i128::from(size) * 3_908_200);
        persist(|| long.payout(SALT, gain, Rate::ZERO)).await.unwrap();
        becomes(Amount::whole(10_000) + Amount(gain.0 as u64), || free(long)).await;
        becomes(Amount::whole(10_000) - Amount(size as u64 * 4_030_600), || free(short)).await;
    }
    let (fees, Supply { minted, free, locked, pool, .. }) = (122_400_000, supply(&rig).await);
    assert_eq!(
        (minted, free + pool, locked, pool),
        (Amount::whole(80_000), minted, Amount::ZERO, Amount(fees))
    );
    assert_eq!(rig.client.venue().risk().await.unwrap().value.fund_balance, Usd(fees.into()));
    rig.finish().await;
}

#[tokio::test]
#[ignore = "needs ../shared/data/btcusd-2025-10-10-1m.csv"]
async fn the_crash_of_october_2025_replays_with_a_clean_audit() {
    let prices =
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../../shared/data/btcusd-2025-10-10-1m.csv");
    assert!(std::path::Path::new(prices).exists(), "{prices} is absent");
    let rig = Rig::start().await;
    rig.move_price(Price::whole(116_955)).await;
    let (maker, _) = rig.margined("maker", 1_000_000).await;
    // At the bottom, 109,843, a long of one has lost 7,112 and needs 5,492.15 of margin.
    let mut longs = vec![];
    for salt in [12_100, 12_500, 13_000, 20_000] {
        let (long, _) = rig.margined(&format!("long with {salt}"), salt).await;
        trade(&long, &maker, limit(Side::Buy, 1, 116_955)).await;
        longs.push(long);
    }
    rig.stop_prices();
    let mut oracle = rig.shell.command("oracle --price SALT=1 --market BTC --speed 400 --replay");
    oracle.arg(prices).arg("--key").args(rig.site().reporter_paths());
    assert_eq!(
        String::from_utf8(oracle.output().await.unwrap().stdout).unwrap(),
        "Replayed 120 rows.\n"
    );

    let mut closed_out = vec![];
    for long in &longs {
        becomes(0, async || long.account().await.unwrap().seizures.len()).await;
        closed_out.push(claimed(long).await < Amount::whole(12_000));
    }
    assert_eq!(closed_out, [true, true, false, false]);
    assert!(rig.finish().await.seizures >= 2);
}
