//! Calls for a short pool, and the limit on outflow.

use wire::*;

use crate::desk::*;
use crate::usual::*;

/// `W` has 100 of cash, and `A` owes 100,000 on a long position.
fn dip(assets: &[AssetId]) -> (Desk, Vec<LienId>) {
    let mut desk = usual();
    desk.lock('W', USD, "1000000");
    desk.lock('L', USD, "1000000");
    hand_over(&mut desk, 'L', 'W', 100);
    let liens = assets.iter().map(|asset| desk.lock('A', *asset, "1000000")).collect();
    desk.lock('B', USD, "10000000");
    desk.cross('A', 'B', "20000");
    desk.mark("95");
    (desk, liens)
}

#[test]
fn a_small_payout_in_a_dip_has_only_that_much_seized_and_costs_no_fee() {
    let (mut desk, liens) = dip(&[FERRO]);
    for _ in 0..3 {
        assert_eq!(code(desk.payout('W', FERRO, "10", "0")), "pool_short");
    }
    assert_eq!((seized(&desk), desk.margin('A').cash), (vec![(liens[0], n("10"))], n("10")));
    desk.confirm('A', true);
    assert_eq!(desk.payout('W', FERRO, "10", "0").unwrap().amount, n("10"));
}

#[test]
fn a_call_takes_the_wanted_asset_though_another_expires_sooner() {
    let (mut desk, liens) = dip(&[FERRO, QUILL]);
    assert_eq!(code(desk.payout('W', QUILL, "1", "0")), "pool_short");
    desk.finish_work();
    assert_eq!(seized(&desk), [(liens[1], n("1"))]);
}

#[test]
fn one_gain_can_be_called_in_once_for_each_asset() {
    let (mut desk, liens) = dip(&[FERRO, QUILL]);
    let ask = |asset| (key('W'), Action::Payout { asset, value: n("100"), cut_max: Rate::ZERO });
    for _ in 0..2 {
        desk.block_after(PACE, vec![ask(FERRO), ask(QUILL)]);
        desk.finish_work();
    }
    assert_eq!(seized(&desk), [(liens[0], n("100")), (liens[1], n("100"))]);
}

#[test]
fn a_call_takes_no_more_than_each_account_owes() {
    let mut desk = usual();
    desk.lock('W', USD, "1000000");
    let liens = [('a', 30), ('b', 50), ('c', 70)].map(|(name, loss)| {
        let lien = desk.lock(name, FERRO, "1000");
        hand_over(&mut desk, name, 'W', loss);
        lien
    });
    assert_eq!(code(desk.payout('W', FERRO, "100", "0")), "pool_short");
    desk.finish_work();
    assert_eq!(seized(&desk), [(liens[0], n("30")), (liens[1], n("50")), (liens[2], n("20"))]);
}

#[test]
fn a_call_skips_expiring_claims_and_accounts_with_a_position_in_doubt() {
    let mut desk = usual();
    desk.fund_pool(USD, "100000");
    desk.lock('W', USD, "1000000");
    desk.lock('B', USD, "1000000");
    desk.lock_for('a', FERRO, "1000", minutes(46));
    desk.lock('b', FERRO, "1000");
    let sound = desk.lock('c', FERRO, "1000");
    ['a', 'b', 'c'].into_iter().for_each(|name| hand_over(&mut desk, name, 'W', 50));
    desk.cross_in(SOL, 'b', 'B', "1");
    desk.dead_feeds = true;
    desk.wait(minutes(2));
    assert_eq!(code(desk.payout('W', FERRO, "150", "0")), "pool_short");
    desk.finish_work();
    assert_eq!(seized(&desk), [(sound, n("50"))]);
}

/// Pays `W` all that the bucket and the pool allow.
fn drain(desk: &mut Desk) -> Amount {
    desk.tick();
    let AssetRisk { pool, outflow_available, .. } = risk_of(desk, USD);
    let ask = |value: Amount| {
        (key('W'), Action::Payout { asset: USD, value: Usd(value.wide()), cut_max: Rate::ZERO })
    };
    let amount = outflow_available.min(pool);
    desk.block_after(Span(0), vec![ask(pool), ask(amount)]);
    pool - risk_of(desk, USD).pool
}

/// The pool holds 1,000,000 that `W` has won, and an hour of the bucket ends in a second.
fn only_winner() -> Desk {
    let mut desk = usual();
    let end = desk.now.after(Span::seconds(2 * 3_600 - 1));
    desk.lock('W', USD, "2000000");
    desk.lock('L', USD, "3000000");
    hand_over(&mut desk, 'L', 'W', 1_000_000);
    settle_up(&mut desk, 'L');
    desk.wait(end.since(desk.now));
    desk
}

#[test]
fn a_quarter_of_a_pool_leaves_around_the_hour_and_the_rest_takes_ten_hours() {
    let mut desk = only_winner();
    let burst = drain(&mut desk);
    desk.wait(Span::millis(900));
    let mut paid = burst + drain(&mut desk);
    assert_eq!(paid, n("250000"));
    desk.shadow = None;
    let mut waited = 0;
    while paid < n("950000") {
        desk.wait(Span::millis(59_900));
        paid += drain(&mut desk);
        waited += 1;
    }
    assert_eq!(waited, 609);
}

#[test]
fn the_bucket_shrinks_with_its_pool_after_an_hour_without_a_refusal() {
    let mut desk = only_winner();
    desk.payout('W', USD, "200000", "0").unwrap();
    desk.wait(Span::seconds(1));
    assert_eq!(risk_of(&desk, USD).outflow_limit, n("200000"));
    assert_eq!(risk_of(&desk, ETH).outflow_limit, n("5"));
}

#[test]
fn what_debtors_pay_in_can_leave_at_once_but_a_draw_on_the_fund_cannot() {
    let mut desk = usual();
    desk.lock('W', USD, "2000000");
    desk.lock('L', USD, "3000000");
    hand_over(&mut desk, 'L', 'W', 1_000_000);
    settle_up(&mut desk, 'L');
    desk.payout('W', USD, "1000000", "0").unwrap();

    desk.fund_pool(FERRO, "400000");
    let draw = Operation::DrawFund {
        asset: FERRO,
        value: n("100001"),
        to: desk.deployment.assets[0].issuer,
    };
    let refusal = Refusal::OutflowLimit { asset: FERRO, available: n("100000") };
    assert_eq!(desk.operate(draw), Err(refusal));
}

#[test]
fn a_small_bucket_refills_in_full_however_short_the_blocks() {
    let mut desk = usual();
    desk.fund_pool(ETH, "5");
    let to = desk.deployment.assets[0].issuer;
    desk.operate(Operation::DrawFund { asset: ETH, value: n("10000"), to }).unwrap();
    // $10,000 is now more units, so the hour's limit leaves room.
    desk.price(ETH, "1000");
    let before = risk_of(&desk, ETH).outflow_available;
    (0..3_600).for_each(|_| drop(desk.block_after(Span(100), vec![])));
    assert_eq!(risk_of(&desk, ETH).outflow_available - before, n("0.0005"));
}

#[test]
fn money_that_only_passes_through_a_pool_does_not_lift_its_limit() {
    let mut desk = usual();
    desk.fund_pool(USD, "200000");
    desk.join(&[('W', USD, "10000000"), ('L', USD, "10000000")]);
    hand_over(&mut desk, 'L', 'W', 4_000_000);
    settle_up(&mut desk, 'L');
    desk.fund_pool(USD, "4");
    assert_eq!(risk_of(&desk, USD).outflow_limit, n("1050001"));
    desk.payout('W', USD, "4000000", "0").unwrap();
    assert_eq!(risk_of(&desk, USD).outflow_limit, n("50001"));
}

#[test]
fn a_draw_leaves_in_the_fund_what_expired_claims_may_yet_cost_it() {
    let mut desk = usual();
    desk.fund_pool(USD, "1000");
    for name in 'a'..='j' {
        desk.queue_lock(key(name), FERRO, n("50"), minutes(50));
    }
    desk.tick();
    desk.allowance = 1;
    desk.block_after(minutes(60), vec![]);
    let to = SecretKey::from_phrase("treasury").public();
    let draw = |value| Operation::DrawFund { asset: USD, value: n(value), to };
    assert_eq!(code(desk.operate(draw("1000"))), "cash_short");
    desk.finish_work();
    desk.operate(draw("1000")).unwrap();
}

#[test]
fn no_hour_takes_more_than_a_quarter_of_a_pool() {
    let mut desk = only_winner();
    desk.shadow = None;
    desk.wait(minutes(50));
    let mut pools = vec![risk_of(&desk, USD).pool];
    for _ in 0..150 {
        drain(&mut desk);
        pools.push(risk_of(&desk, USD).pool);
        desk.wait(Span::millis(59_900));
        desk.venue = reload(&desk.venue);
    }
    assert!(pools.windows(61).all(|hour| 4 * hour[60].0 >= 3 * hour[0].0));
    assert_eq!(pools[150], n("421875"));
}
