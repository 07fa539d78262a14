//! Supply caps and reserves, and the least that the venue keeps anything for.

use wire::*;

use crate::desk::*;
use crate::usual::*;

/// What the last block returned, and why.
fn returned(desk: &Desk) -> Vec<(Amount, ReturnCause)> {
    let returned = |event: &Event| match *event {
        Event::LockReturned { amount, cause, .. } => Some((amount, cause)),
        _ => None,
    };
    desk.events.iter().filter_map(returned).collect()
}

#[test]
fn minted_collateral_gets_bounded_credit_and_takes_a_quarter_of_the_pool() {
    let mut desk = usual();
    desk.fund_pool(USD, "1000000");
    desk.lock('W', USD, "100000");
    desk.lock('L', USD, "100000");
    hand_over(&mut desk, 'L', 'W', 40_000);
    settle_up(&mut desk, 'L');

    desk.lock('a', FERRO, "10000000");
    let flood = desk.lock('a', FERRO, "99990000000");
    assert_eq!(returned(&desk), [(n("99950000000"), ReturnCause::SupplyCap)]);
    assert_eq!((desk.margin('a').credit, desk.dropped(flood)), (n("40000000"), n("99950000000")));

    desk.lock('b', USD, "3000000");
    hand_over(&mut desk, 'a', 'b', 1_100_000);
    let paid = (0..20).filter(|_| desk.payout('b', USD, "50000", "0").is_ok()).count();
    assert_eq!(paid, 5);
    assert_eq!(code(desk.payout('b', USD, "50000", "0")), "outflow_limit");
    assert_eq!(desk.payout('W', USD, "40000", "0").unwrap().amount, n("40000"));
    assert_eq!(risk_of(&desk, USD).pool, n("750000"));
}

#[test]
fn the_default_cap_is_fixed_in_units_at_the_first_price() {
    let mut desk = usual();
    let cap = |desk: &Desk, asset| risk_of(desk, asset).supply_cap;
    assert_eq!((cap(&desk, USD), cap(&desk, ETH)), (n("50000000"), n("25000")));
    desk.price(ETH, "3000");
    assert_eq!(cap(&desk, ETH), n("25000"));

    let (gold, ledger) = (AssetId(4), LedgerId(1));
    let asset = Asset::volatile(gold, "GOLD", ledger, desk.deployment.assets[0].issuer);
    let (lien, expiry) = (LienId { ledger, serial: 99 }, desk.height_in(DAY));
    let lock = Message::Locked { lien, owner: key('A'), asset: gold, added: n("5"), expiry };
    let deposit = Message::PoolFunded { asset: gold, amount: n("7") };
    desk.inbox = vec![(ledger, lock.clone()), (ledger, deposit)];
    desk.tick();
    assert_eq!(returned(&desk), [(n("5"), ReturnCause::UnlistedAsset)]);
    desk.operate(Operation::SetAsset { asset }).unwrap();
    desk.inbox = vec![(ledger, lock)];
    desk.tick();
    assert_eq!((desk.claimed('A'), desk.margin('A').credit), (n("5"), n("0")));

    desk.prices.push(n("500"));
    desk.tick();
    assert!(desk.events.contains(&Event::SupplyCap { asset: gold, cap: n("100000") }));
    assert_eq!((risk_of(&desk, gold).pool, desk.risk().fund_value), (n("7"), n("3500")));
}

#[test]
fn a_holder_can_double_its_claims_after_a_flood_and_no_more() {
    let mut desk = usual();
    desk.set_cap(FERRO, "10000000");
    let mut desk = desk.with_long(FERRO, "10000", "700", DAY);
    desk.lock('F', FERRO, "1");
    desk.lock('F', FERRO, "1000000000");
    assert_eq!((desk.claimed('F'), risk_of(&desk, FERRO).room), (n("9980000"), n("0")));

    desk.lock('A', FERRO, "5000");
    assert_eq!(desk.margin('A').credit, n("12000"));
    desk.mark("89");
    assert_eq!(desk.position('A'), n("700"));
    desk.lock('A', FERRO, "6000");
    assert_eq!(returned(&desk), [(n("1000"), ReturnCause::SupplyCap)]);
}

#[test]
fn a_reserve_falls_with_its_claims_and_outlasts_an_extension() {
    let mut desk = usual();
    desk.set_cap(FERRO, "1000");
    let lien = desk.lock('A', FERRO, "300");
    assert_eq!(risk_of(&desk, FERRO).room, n("400"));
    desk.lock('B', FERRO, "400");
    desk.queue_top_up('A', lien, "0", Span::hours(48));
    desk.tick();
    assert_eq!(risk_of(&desk, FERRO).room, n("0"));
    desk.release('A', lien, Some("100")).unwrap();
    assert_eq!(risk_of(&desk, FERRO).room, n("200"));
    desk.release('A', lien, None).unwrap();
    assert_eq!(risk_of(&desk, FERRO).room, n("600"));
}

#[test]
fn a_cap_in_units_gives_more_credit_as_the_price_rises() {
    let mut desk = usual();
    desk.set_cap(FERRO, "1000000");
    desk.lock('F', FERRO, "1000000000");
    assert_eq!(desk.margin('F').credit, n("800000"));
    for price in ["2", "4", "8"] {
        desk.wait(minutes(2));
        desk.price(FERRO, price);
    }
    assert_eq!(desk.margin('F').credit, n("6400000"));
}

#[test]
fn a_minted_deposit_counts_only_as_far_as_it_fits_until_the_cap_is_raised() {
    let mut desk = usual();
    desk.set_cap(FERRO, "10000000");
    desk.fund_pool(FERRO, "1000000000");
    let counted = |desk: &Desk| (desk.risk().fund_value, risk_of(desk, FERRO).deposits_waiting);
    assert_eq!(counted(&desk), (n("10000000"), n("990000000")));
    desk.set_cap(FERRO, "25000000");
    assert_eq!(counted(&desk), (n("25000000"), n("975000000")));
    desk.set_cap(FERRO, "1");
    assert_eq!(counted(&desk), (n("25000000"), n("975000000")));
    let past_all_bounds = Operation::SetSupplyCap { asset: FERRO, cap: Amount(u64::MAX) };
    assert_eq!(code(desk.operate(past_all_bounds)), "out_of_range");
}

#[test]
fn a_minted_deposit_lets_a_ring_take_no_more_than_the_counted_part_allows() {
    let mut desk = usual();
    desk.fund_pool(USD, "1000000");
    desk.set_cap(FERRO, "10000000");
    desk.fund_pool(FERRO, "1000000000");
    desk.join(&[('F', USD, "1650000"), ('S', USD, "6600000"), ('L', USD, "1854000")]);
    desk.cross('F', 'S', "150000");
    desk.mark("120");
    desk.cross('L', 'F', "150000");
    desk.mark("100");
    assert_eq!(n::<Usd>("11000000") - desk.risk().fund_value, n("78075.06236"));
}

#[test]
fn a_ledger_that_calls_every_seizure_late_makes_no_more_cash_than_its_cap() {
    let mut desk = usual();
    desk.fund_pool(USD, "1000000");
    desk.set_cap(FERRO, "100000");
    desk.lock('W', USD, "100000");
    for loser in ('一'..).take(30) {
        desk.lock(loser, FERRO, "10000");
        if desk.claimed(loser) == n("10000") {
            hand_over(&mut desk, loser, 'W', 5_000);
            let lien = desk.account(loser).claims[0].lien;
            desk.release(loser, lien, None).unwrap();
            desk.confirm(loser, false);
        }
    }
    assert_eq!(desk.margin('W').cash, n("90000"));
}

#[test]
fn an_expired_claim_stays_under_the_cap_as_far_as_its_owner_was_in_debt() {
    let mut desk = usual();
    desk.fund_pool(USD, "100000");
    desk.set_cap(FERRO, "100000");
    desk.lock_for('A', FERRO, "10000", Span::hours(1));
    desk.lock_for('C', FERRO, "10000", Span::hours(1));
    desk.lock('B', USD, "100000");
    hand_over(&mut desk, 'A', 'B', 3_900);
    desk.block_after(Span::hours(2), vec![]);
    assert_eq!(risk_of(&desk, FERRO).room, n("96000"));
}

#[test]
fn each_collapse_of_an_asset_can_cost_its_cap_again() {
    let mut desk = usual();
    desk.fund_pool(USD, "1000000");
    desk.set_cap(FERRO, "100000");
    desk.lock('W', USD, "1000000");
    let losses = ['a', 'b', 'c'].map(|loser| {
        desk.lock(loser, FERRO, "100000");
        (0..60).for_each(|_| hand_over(&mut desk, loser, 'W', 1_250));
        settle_up(&mut desk, loser);
        for price in ["0.5", "0.25", "0.5", "1"] {
            desk.wait(minutes(2));
            desk.price(FERRO, price);
            if price == "0.25" {
                desk.payout('W', FERRO, "19230.769231", "0").unwrap();
            }
        }
        Usd::whole(1_000_000) - desk.risk().fund_value
    });
    assert_eq!(losses.map(|it| (it.0 + 5_000) / 10_000), [5_576_923, 11_153_846, 16_730_769]);
}

#[test]
fn a_lock_worth_less_than_a_cent_is_returned_and_opens_no_account() {
    let mut desk = usual();
    let dust = desk.lock('A', ETH, "0.000004");
    assert_eq!(returned(&desk), [(n("0.000004"), ReturnCause::TooSmall)]);
    assert_eq!((desk.dropped(dust), desk.risk().accounts), (n("0.000004"), 0));

    let lien = desk.lock('A', ETH, "0.000005");
    desk.queue_top_up('A', lien, "0.000001", DAY);
    desk.tick();
    assert_eq!((desk.claimed('A'), desk.risk().accounts), (n("0.000006"), 1));
}

#[test]
fn a_partial_release_takes_and_leaves_at_least_a_cent() {
    let mut desk = usual();
    let lien = desk.lock('A', USD, "5");
    let refusal = Err(Refusal::BelowMinimum { minimum: n("0.01") });
    assert_eq!(desk.release('A', lien, Some("0.009999")), refusal);
    assert_eq!(desk.release('A', lien, Some("4.999999")), Ok(n("4.99")));
    assert_eq!(desk.release('A', lien, Some("0.005")), refusal);
    assert_eq!(desk.release('A', lien, None), Ok(n("0.01")));
}

#[test]
fn a_payout_is_at_least_a_cent_or_all_that_is_left() {
    let mut desk = usual();
    desk.fund_pool(USD, "100");
    desk.lock('W', USD, "1000");
    desk.lock('L', USD, "1000");
    hand_over(&mut desk, 'L', 'W', 2);
    let codes =
        ["0.009999", "1.995", "0.004", "0.005"].map(|it| code(desk.payout('W', USD, it, "0")));
    assert_eq!(codes, ["invalid", "ok", "invalid", "ok"]);
}

#[test]
fn one_dollar_passed_from_key_to_key_leaves_no_accounts_behind() {
    let mut desk = usual();
    let sizes = ('一'..).take(50).map(|name| {
        let lien = desk.lock(name, USD, "1");
        desk.run(
            name,
            Action::ApproveAgent { agent: desk.deployment.assets[0].issuer, life: Some(DAY) },
        )
        .unwrap();
        desk.run(name, Action::DeadMansSwitch { account: None, after: Some(minutes(9)) }).unwrap();
        desk.release(name, lien, None).unwrap();
        assert_eq!((desk.risk().accounts, desk.account(name)), (0, Account::default()));
        encode(&desk.venue).len()
    });
    let sizes: Vec<_> = sizes.collect();
    assert_eq!(sizes, [sizes[0]; 50]);

    let mut reloaded = desk.clone();
    reloaded.venue = reload(&desk.venue);
    for desk in [&mut desk, &mut reloaded] {
        desk.lock('A', USD, "1");
        desk.lock('B', USD, "2");
    }
    assert_eq!(encode(&desk.venue), encode(&reloaded.venue));
}

#[test]
fn a_lock_just_before_its_assets_first_price_gives_credit_once_there_is_one() {
    let mut desk = Desk::new();
    let asset = Asset::stable(AssetId(4), "NEW", ledger_of(USD), desk.deployment.assets[0].issuer);
    desk.run('o', desk.propose(Operation::SetAsset { asset })).unwrap();
    let (lien, expiry) = (LienId { ledger: ledger_of(USD), serial: 1 }, desk.height_in(DAY));
    let lock =
        Message::Locked { lien, owner: key('A'), asset: AssetId(4), added: n("1000"), expiry };
    desk.inbox.push((lien.ledger, lock));
    desk.tick();
    desk.prices.push(n("1"));
    desk.tick();
    assert_eq!(desk.margin('A').credit, n("980"), "the lock was returned");
}

#[test]
fn locks_before_the_first_price_neither_raise_the_cap_nor_pass_it() {
    let (mut desk, asset, ledger) = (Desk::new(), AssetId(4), ledger_of(USD));
    let terms = Asset::stable(asset, "NEW", ledger, desk.deployment.assets[0].issuer);
    desk.operate(Operation::SetAsset { asset: terms }).unwrap();
    let (lien, expiry) = (|serial| LienId { ledger, serial }, desk.height_in(DAY));
    for (serial, name, added) in [(1, 'A', "1000"), (2, 'X', "900000000"), (3, 'C', "5")] {
        let (lien, owner, added) = (lien(serial), key(name), n(added));
        desk.inbox.push((ledger, Message::Locked { lien, owner, asset, added, expiry }));
    }
    desk.inbox.push((ledger, Message::PoolFunded { asset, amount: n("8000") }));
    desk.tick();
    desk.venue = reload(&desk.venue);
    desk.prices.push(n("1"));
    desk.tick();
    let AssetRisk { supply_cap, pool, room, .. } = risk_of(&desk, asset);
    assert_eq!([supply_cap, pool, room], ["50000000", "8000", "0"].map(n));
    assert_eq!(['A', 'X', 'C'].map(|name| desk.claimed(name)), ["1000", "49990000", "0"].map(n));
    assert_eq!([1, 2, 3].map(|it| desk.dropped(lien(it))), ["0", "850010000", "5"].map(n));
}

#[test]
fn a_holder_that_replaces_its_lien_under_a_full_cap_keeps_its_reserve() {
    for lapses in [false, true] {
        let mut desk = usual();
        desk.set_cap(FERRO, "10000000");
        let old = desk.lock_for('A', FERRO, "10000", minutes(50));
        desk.lock('F', FERRO, "1000000000");
        desk.lock('A', FERRO, "10000");
        match lapses {
            true => desk.pass(minutes(21)),
            false => _ = desk.release('A', old, None).unwrap(),
        }
        desk.lock('F', FERRO, "1000000000");
        desk.lock('A', FERRO, "11000");
        assert_eq!(desk.claimed('A'), n("20000"));
    }
}
