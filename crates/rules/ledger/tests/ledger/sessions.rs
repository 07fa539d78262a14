//! No order runs after a later cancel of its session, and one that the venue lists never runs.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const RUNS: Outcome = Ok(Done::Accepted);
const BARRED: Outcome = Err(Refusal::Overloaded);
const CANCEL: Instruction = Instruction::CancelAll { market: None };
const AMEND: Instruction =
    Instruction::Amend { order: OrderRef::Id(OrderId(1)), price: Price(1), size: Size(1) };
const SESSION: u64 = 1 << 24;

fn place(reduce_only: bool) -> Instruction {
    let kind = OrderKind::Limit { price: Price::whole(100) };
    let order = NewOrder::new(MarketId(0), Side::Buy, Size::whole(1), kind);
    Instruction::Place { order: NewOrder { reduce_only, ..order } }
}

fn alice() -> SecretKey {
    SecretKey::from_phrase("alice")
}

/// Alice's call of this `count`, with so many `seconds` to live.
fn call(venue: &mut Solo<Puppet>, count: u64, seconds: u64, does: &[Instruction]) -> Signed {
    let action = Action::Trade { account: None, instructions: does.to_vec() };
    let command = venue.sign(&alice(), action).command;
    let (request, deadline) =
        (command.request.with_count(count), venue.now.stamp.after(Span::seconds(seconds)));
    Command { request, deadline, ..command }.sign(&alice())
}

fn run(venue: &mut Solo<Puppet>, count: u64, does: &[Instruction]) -> Outcome {
    let signed = call(venue, count, 3, does);
    venue.submit(signed)
}

fn is_listed(venue: &Solo<Puppet>, order: &Signed) -> bool {
    let orders = vec![order.command.id()];
    venue.ledger.query(&Query::Revoked { orders: orders.clone() }) == Ok(View::Revoked(orders))
}

#[test]
fn a_cancel_or_an_amendment_bars_whatever_places_or_amends_earlier_in_its_session() {
    for raising in [CANCEL, AMEND, Action::barrier(None).instructions()[0]] {
        let (mut venue, _) = pair();
        assert_eq!(run(&mut venue, 10, &[raising]), RUNS);
        restart(&mut venue);
        for earlier in [&[place(false)][..], &[place(true)], &[AMEND], &[CANCEL, place(true)]] {
            assert_eq!(run(&mut venue, 9, earlier), BARRED);
        }
        assert_eq!([10, 11].map(|count| run(&mut venue, count, &[place(false)])), [RUNS, RUNS]);
    }
}

#[test]
fn an_earlier_cancel_still_runs_and_lowers_no_number() {
    let (mut venue, _) = pair();
    assert_eq!([10, 5].map(|count| run(&mut venue, count, &[CANCEL])), [RUNS, RUNS]);
    assert_eq!(run(&mut venue, 7, &[place(false)]), BARRED);
}

#[test]
fn orders_that_race_each_other_all_run() {
    let (mut venue, _) = pair();
    assert_eq!([3, 2, 1].map(|count| run(&mut venue, count, &[place(false)])), [RUNS; 3]);
}

#[test]
fn a_cancel_bars_nothing_of_another_session_or_signer_and_no_payment() {
    let ((mut venue, _), agent) = (pair(), SecretKey::from_phrase("agent"));
    let for_alice = Action::Trade { account: Some(alice().public()), instructions: vec![CANCEL] };
    let by_agent = fixtures::counted(venue.sign(&agent, for_alice), &agent, 9 * SESSION + 9);
    venue.submit(by_agent).unwrap();
    run(&mut venue, 5 * SESSION + 9, &[CANCEL]).unwrap();
    assert_eq!([3, 6, 9].map(|it| run(&mut venue, it * SESSION, &[place(false)])), [RUNS; 3]);
    let payout = Action::Payout { asset: AssetId(0), value: Usd(1), cut_max: Rate::ZERO };
    let payout = fixtures::counted(venue.sign(&alice(), payout), &alice(), 5 * SESSION);
    assert_eq!(venue.submit(payout), RUNS);
}

#[test]
fn a_count_that_outgrows_its_session_still_bars_and_is_not_barred() {
    for first_of_next in [SESSION, 0] {
        let ((mut venue, _), last) = (pair(), first_of_next.wrapping_sub(1));
        run(&mut venue, last, &[CANCEL]).unwrap();
        assert_eq!([last, first_of_next].map(|it| run(&mut venue, it, &[place(false)])), [RUNS; 2]);
        run(&mut venue, first_of_next, &[CANCEL]).unwrap();
        assert_eq!(run(&mut venue, last, &[place(false)]), BARRED);
    }
}

#[test]
fn a_cancel_with_a_short_deadline_bars_a_close_with_a_long_one_to_the_end() {
    let (mut venue, _) = pair();
    let close = call(&mut venue, 1, 60, &[place(true)]);
    run(&mut venue, 2, &[CANCEL]).unwrap();
    assert!(is_listed(&venue, &close));
    for _ in 0..60 {
        venue.wait(Span::seconds(1));
        venue.commit(vec![], vec![]);
    }
    assert_eq!(venue.submit(close), BARRED);
}

#[test]
fn an_order_that_outlives_the_entry_is_not_listed() {
    let (mut venue, _) = pair();
    let order = call(&mut venue, 1, 90, &[place(false)]);
    run(&mut venue, 2, &[CANCEL]).unwrap();
    assert!(!is_listed(&venue, &order));
    venue.wait(Span::seconds(61));
    assert_eq!(venue.submit(order), RUNS);
}

#[test]
fn an_order_that_ran_before_the_cancel_keeps_its_receipt_and_is_not_listed() {
    let (mut venue, _) = pair();
    let [ran, late, withheld] = [1, 2, 3].map(|it| call(&mut venue, it, 3, &[place(false)]));
    let cancel = call(&mut venue, 4, 3, &[CANCEL]);
    assert!(!is_listed(&venue, &withheld));
    let receipts = venue.commit(vec![], vec![ran.clone(), cancel, late.clone()]).receipts;
    assert_eq!(Vec::from_iter(receipts.iter().map(|it| it.outcome.clone())), [RUNS, RUNS, BARRED]);
    assert_eq!([&ran, &late, &withheld].map(|it| is_listed(&venue, it)), [false, true, true]);
    assert_eq!(venue.commit(vec![], vec![ran]).receipts[0], receipts[0]);
}

#[test]
fn a_listed_order_does_not_run_after_a_restore_that_lost_its_cancel() {
    let (mut venue, _) = pair();
    venue.commit(vec![], vec![]);
    let (backup, order) = (venue.clone(), call(&mut venue, 1, 60, &[place(false)]));
    run(&mut venue, 2, &[CANCEL]).unwrap();
    assert!(is_listed(&venue, &order));
    venue.restore(&backup);
    venue.commit(vec![], vec![]);
    assert!(venue.reopening().unwrap().not_before >= order.command.deadline);
    assert_eq!(venue.submit(order), Err(Refusal::CLOSED));
}

#[test]
fn an_expired_order_is_listed_only_while_the_venue_knows_that_it_did_not_run() {
    let (mut venue, _) = pair();
    let [ran, lost] = [1, 2].map(|it| call(&mut venue, it, 10, &[place(false)]));
    venue.submit(ran.clone()).unwrap();
    let mut answers = Vec::from_iter((0..40).map(|_| {
        venue.wait(Span::seconds(1));
        venue.commit(vec![], vec![]);
        [&ran, &lost].map(|it| is_listed(&venue, it))
    }));
    answers.dedup();
    assert_eq!(answers, [[false, false], [false, true], [false, false]]);
    run(&mut venue, 3, &[CANCEL]).unwrap();
    assert!(!is_listed(&venue, &ran));
}

#[test]
fn an_order_that_may_have_run_in_blocks_that_a_restore_lost_is_not_listed() {
    for seconds in [11, 1] {
        let (mut venue, _) = pair();
        venue.commit(vec![], vec![]);
        let (backup, ran) = (venue.clone(), call(&mut venue, 1, 10, &[place(false)]));
        venue.submit(ran.clone()).unwrap();
        venue.wait(Span::seconds(seconds));
        venue.restore(&backup);
        venue.commit(vec![], vec![]);
        assert!(!is_listed(&venue, &ran));
    }
}

#[test]
fn the_state_holds_no_session_two_minutes_after_its_last_cancel() {
    let (mut venue, _) = pair();
    let pass = |venue: &mut Solo<Puppet>, seconds| {
        for _ in 0..seconds {
            venue.wait(Span::seconds(1));
            venue.commit(vec![], vec![]);
        }
        saved(venue).len()
    };
    let empty = pass(&mut venue, 30);
    for seconds in [30, 1] {
        let cancels =
            Vec::from_iter((0..200).map(|it| call(&mut venue, it * SESSION, 3, &[CANCEL])));
        venue.commit(vec![], cancels);
        pass(&mut venue, seconds);
    }
    assert!(pass(&mut venue, 58) > empty + 200 * 32);
    assert_eq!(pass(&mut venue, 62), empty);
}

/// Two programs share a key, and a gateway holds, reorders and repeats their commands.
#[test]
fn in_random_histories_no_listed_order_runs_and_only_a_later_cancel_bars_one() {
    let (mut listed_early, mut barred) = (0, 0);
    for seed in 0..300 {
        let ((mut venue, _), mut random) = (pair(), ChaCha8Rng::seed_from_u64(seed));
        let (mut counts, mut pool) = ([SESSION - 5, 7 * SESSION], Vec::<Signed>::new());
        let (mut listed, mut ran) = (vec![], Vec::<(Command, Stamp)>::new());
        for _ in 0..60 {
            venue.wait(Span::seconds([0, 0, 0, 0, 1, 4, 30][random.random_range(0..7)]));
            if pool.is_empty() || random.random_bool(0.4) {
                let count = &mut counts[random.random_range(0..2)];
                *count += 1;
                let does = [place(false), place(true), CANCEL][random.random_range(0..3)];
                let seconds = [3, 10, 60, 90][random.random_range(0..4)];
                pool.push(call(&mut venue, *count, seconds, &[does]));
                continue;
            }
            let signed = &pool[random.random_range(pool.len().saturating_sub(6)..pool.len())];
            let (command, now) = (&signed.command, venue.now.stamp);
            let (count, has_orders) = (command.request.count(), command.action.has_orders());
            if has_orders && is_listed(&venue, signed) {
                listed_early += usize::from(command.deadline >= now);
                listed.push(command.clone());
            }
            if random.random_bool(0.7) {
                let receipt = venue.commit(vec![], vec![signed.clone()]).receipts.remove(0);
                let mut later_cancels = ran.iter().filter(|(it, _)| {
                    let ahead = it.request.count().wrapping_sub(count);
                    !it.action.has_orders() && (1..100).contains(&ahead)
                });
                match receipt.outcome {
                    _ if receipt.block != venue.now.number => {}
                    Ok(_) => {
                        let is_overtaken = later_cancels.any(|it| now.since(it.1) <= DEADLINE_MAX);
                        assert!(!(has_orders && is_overtaken), "seed {seed}");
                        ran.push((command.clone(), now));
                    }
                    Err(Refusal::Overloaded) => {
                        assert!(has_orders && later_cancels.next().is_some(), "seed {seed}");
                        barred += 1;
                    }
                    Err(_) => {}
                }
            }
            assert!(ran.iter().all(|(it, _)| !listed.contains(it)), "seed {seed}");
        }
    }
    assert!(listed_early >= 10 && barred >= 10, "{listed_early} and {barred}");
}
