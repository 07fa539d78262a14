//! In lasting overload every order is run or refused at once. In a brief one, every order runs.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use wire::Side::{Buy, Sell};
use wire::stream::{Request, Response};
use wire::*;

use crate::rig::{PLENTY, Rig, STEP, each, keys, millis, send, simulate};
use crate::watch::{wait_for, watch};
use crate::{CANCEL_ALL, LOW_BID, WAIT_MAX, batches, go_short, real_cancels, taking, trade};

/// The longest wait of a checked order, and its block's.
const ANSWER_MAX: u64 = 60 + 20;

struct Answer {
    sent: Duration,
    wait: Duration,
    is_cancel: bool,
    has_run: bool,
}

/// Prepares to offer `times` what the venue can run, for that many milliseconds. Every seventh batch is of cancels.
async fn offer(
    rig: &Rig,
    signers: &[SecretKey],
    times: u32,
    span: u64,
) -> impl Future<Output = Vec<Answer>> {
    let count = (millis(span) * times).div_duration_f64(STEP * 50 * 7) as usize + 1;
    let mut cancels =
        real_cancels(rig, signers.iter().cycle().step_by(7), (count, 50)).await.into_iter();
    async move {
        let (connection, began, mut calls) = (rig.connect().await, Instant::now(), vec![]);
        for (number, signer) in (0..).zip(signers.iter().cycle()) {
            let (sent, is_cancel) = (STEP * 50 * number / times, number % 7 == 0);
            if sent >= millis(span) {
                break;
            }
            if began.elapsed() < sent {
                sleep(millis(1)).await;
            }
            let action = match is_cancel {
                true => cancels.next().unwrap().1,
                false => trade(50, taking(Sell, 1, false)),
            };
            let call =
                connection.call(&Request::Submit(rig.venue.sign(signer, action).await.unwrap()));
            calls.push(tokio::spawn(async move {
                let has_run = match call.await.unwrap() {
                    Response::Receipt(Receipt { outcome: Ok(_), .. }) => true,
                    Response::Refused(Refusal::Overloaded) => false,
                    other => panic!("{other:?}"),
                };
                Answer { sent, wait: began.elapsed() - sent, is_cancel, has_run }
            }));
        }
        join_all(calls).await.into_iter().map(Result::unwrap).collect()
    }
}

#[test]
fn at_three_times_capacity_orders_are_answered_at_once_and_every_cancel_runs() {
    simulate(async |rig, _| {
        let flooders = keys("flooder", 100);
        rig.fund(&flooders, PLENTY / 100).await;
        let later = async {
            sleep(millis(1_200)).await;
            watch(rig, 600).await
        };
        let (answers, watched) = tokio::join!(offer(rig, &flooders, 3, 1_900).await, later);
        watched.require_shares(0..600, [0, 0, 38, 51]);
        watched.require_waits(WAIT_MAX);
        assert!(answers.iter().all(|it| it.has_run || !it.is_cancel));
        let waits = answers.iter().filter(|it| it.sent > millis(1_200)).map(|it| it.wait);
        let longest = waits.max().unwrap();
        assert!(longest <= millis(ANSWER_MAX), "{longest:?}");
    });
}

#[test]
fn the_smallest_account_orders_cancels_and_closes_while_the_largest_are_refused() {
    simulate(async |rig, traders| {
        let small = keys("small", 1);
        rig.fund(&small, 250).await;
        go_short(rig, &small, 10).await;
        let quiet = async {
            sleep(millis(700)).await;
            let connection = rig.connect().await;
            for instruction in [LOW_BID, CANCEL_ALL, taking(Buy, 1, true)].repeat(10) {
                let wait = wait_for(rig, &connection, &small[0], trade(1, instruction)).await;
                assert!(wait <= millis(WAIT_MAX), "{wait:?}");
            }
        };
        let (answers, ()) = tokio::join!(offer(rig, traders, 3, 1_400).await, quiet);
        assert!(answers.iter().any(|it| it.sent > millis(1_300) && !it.has_run));
    });
}

#[test]
fn a_backlog_that_drains_within_a_second_sheds_nothing() {
    simulate(async |rig, traders| {
        assert!(offer(rig, traders, 3, 400).await.await.iter().all(|it| it.has_run));
    });
}

#[test]
fn a_load_that_was_served_before_an_overload_is_served_after_it() {
    simulate(async |rig, traders| {
        let (connection, ann) = (rig.connect().await, &traders[0]);
        let mut cancels = real_cancels(rig, [ann].into_iter(), (1_200, 1)).await.into_iter();
        // For 600 ms, a cancel and twenty orders each millisecond, which take a fifth of the thread.
        let mut require_service = async || {
            let mut calls = vec![];
            for cancel in cancels.by_ref().take(600) {
                for signed in rig.sign([cancel, (ann, trade(20, taking(Sell, 1, false)))]).await {
                    let (sent, call) = (Instant::now(), connection.call(&Request::Submit(signed)));
                    calls.push(tokio::spawn(async move { (call.await, sent.elapsed()) }));
                }
                sleep(millis(1)).await;
            }
            for (answer, wait) in join_all(calls).await.into_iter().map(Result::unwrap) {
                assert!(matches!(answer, Some(Response::Receipt(Receipt { outcome: Ok(_), .. }))));
                assert!(wait <= millis(WAIT_MAX), "a command waited {wait:?}");
            }
        };
        require_service().await;

        let closes = rig.sign(each(&traders[..1], 8_000, trade(20, taking(Buy, 1, true)))).await;
        let calls =
            Vec::from_iter(closes.into_iter().map(|it| connection.call(&Request::Submit(it))));
        let mut answers = join_all(calls).await;
        answers.retain(|it| *it == Some(Response::Refused(Refusal::Overloaded)));
        assert!(answers.len() >= 2_000, "only {} closes were shed", answers.len());
        sleep(millis(500)).await;
        require_service().await;
    });
}

#[test]
fn strangers_who_name_a_traders_account_take_none_of_its_share() {
    simulate(async |rig, traders| {
        let (account, instructions) = (Some(traders[0].public()), vec![LOW_BID; 100]);
        let (action, agent) = (Action::Trade { account, instructions }, &keys("agent", 1)[0]);
        let approval = Action::ApproveAgent { agent: agent.public(), life: Some(Span::hours(1)) };
        rig.prepare([(&traders[0], approval)]).await;
        let connection = rig.connect().await;
        let flood = rig.sign(each(&keys("stranger", 700), 700, action.clone())).await;
        let flood =
            Vec::from_iter(flood.into_iter().map(|it| connection.call(&Request::Submit(it))));
        let flood = tokio::spawn(join_all(flood));
        for _ in 0..20 {
            let wait = wait_for(rig, &connection, agent, action.clone()).await;
            assert!(wait <= millis(WAIT_MAX), "{wait:?}");
        }
        assert!(!flood.is_finished());
    });
}

/// The longest revocation, by each of `signers`.
async fn revocations<'a>(rig: &Rig, signers: &'a [SecretKey]) -> Vec<(&'a SecretKey, Action)> {
    let deadline = rig.venue.now().await.unwrap().after(Span::seconds(3));
    let revoke = |signer: &'a SecretKey| {
        let digest = |place: usize| Hash::of(&[&signer.public().0, &place.to_le_bytes()]);
        let orders = (0..REVOCATIONS_MAX).map(|place| Revocation::of(deadline, digest(place)));
        (signer, Action::Revoke { orders: orders.collect() })
    };
    signers.iter().map(revoke).collect()
}

#[test]
fn a_gateway_revokes_in_good_time_beside_void_cancels_on_two_hundred_connections() {
    simulate(async |rig, traders| {
        let (strangers, gateway) = (keys("stranger", 1_000), rig.connect().await);
        let orders = rig.sign(batches(traders, 1_500, taking(Sell, 1, false))).await;
        send(rig.connect().await, orders, millis(1));
        join_all(strangers.chunks(5).map(|it| rig.flood(batches(it, 5, CANCEL_ALL)))).await;
        sleep(millis(300)).await;
        for (key, action) in revocations(rig, &keys("throwaway", 6)).await {
            let wait = wait_for(rig, &gateway, key, action).await;
            // Each connection may first have as many steps, at a fifth of the thread.
            assert!(wait <= millis(WAIT_MAX) + STEP * 16 * 200 * 5, "{wait:?}");
        }
    });
}

#[test]
fn strangers_revocations_leave_four_fifths_to_orders_and_hold_up_no_real_cancel() {
    simulate(async |rig, traders| {
        let cancels = real_cancels(rig, traders[4..].iter(), (400, INSTRUCTIONS_MAX)).await;
        rig.flood(batches(&traders[..4], 640, LOW_BID)).await;
        for strangers in keys("stranger", 1_800).chunks(100) {
            rig.flood(revocations(rig, strangers).await).await;
        }
        let watched = watch(rig, 400).await;
        watched.require_shares(200..400, [0, 0, 18, 72]);
        watched.require_waits(WAIT_MAX);

        rig.flood(cancels).await;
        let watched = watch(rig, 300).await;
        let removed =
            watched.count(|it| matches!(it, Event::Order { change: OrderChange::Cancelled, .. }));
        assert!(removed >= 17_000, "{removed} of 30,000 steps");
    });
}

#[test]
fn a_shed_order_that_is_sent_again_does_not_run_after_its_cancel() {
    simulate(async |rig, traders| {
        let (connection, maker) = (rig.connect().await, &traders[..1]);
        let orders = rig.sign(batches(maker, 1_500, taking(Sell, 1, false))).await;
        let calls = orders.iter().map(|it| connection.call(&Request::Submit(it.clone())));
        let calls = join_all(Vec::from_iter(calls));
        let (answers, _) =
            tokio::join!(calls, wait_for(rig, &connection, &maker[0], trade(1, CANCEL_ALL)));
        let is_shed = |it: &(_, _)| it.1 == Some(Response::Refused(Refusal::Overloaded));
        let shed = Vec::from_iter(orders.into_iter().zip(answers).filter(is_shed));
        assert!(shed.len() > REVOCATIONS_MAX, "{}", shed.len());
        for (order, _) in shed.into_iter().step_by(10) {
            assert_eq!(rig.venue.submit(order).await.unwrap().outcome, Err(Refusal::Overloaded));
        }
        rig.prepare([(&maker[0], trade(1, LOW_BID))]).await;
    });
}

#[test]
fn an_order_that_a_gateway_shed_is_barred_only_by_its_own_signers_later_cancel() {
    simulate(async |rig, traders| {
        let [ann, bob] = [&traders[0], &traders[1]];
        let orders = rig.sign([ann, bob, ann].map(|it| (it, trade(1, LOW_BID)))).await;
        let shed = |Signed { command, .. }: &Signed| {
            rig.venue.note_shed(&command.signer, ShedOrder::of(command).unwrap());
        };
        orders[..2].iter().for_each(shed);
        rig.prepare([(ann, trade(1, CANCEL_ALL))]).await;
        shed(&orders[2]);
        let receipts = join_all(orders.into_iter().map(|it| rig.venue.submit(it))).await;
        let refusals = Vec::from_iter(receipts.into_iter().map(|it| it.unwrap().outcome.err()));
        assert_eq!(refusals, [Some(Refusal::Overloaded), None, None]);
    });
}

#[test]
fn a_shed_cancel_and_close_does_not_bar_itself() {
    simulate(async |rig, traders| {
        let mut action = trade(1, CANCEL_ALL);
        let Action::Trade { instructions, .. } = &mut action else { unreachable!() };
        instructions.push(taking(Sell, 1, true));
        let signed = rig.sign([(&traders[0], action)]).await.remove(0);
        rig.venue.note_shed(&signed.command.signer, ShedOrder::of(&signed.command).unwrap());
        assert_eq!(rig.venue.submit(signed).await.unwrap().outcome.err(), None);
    });
}

#[test]
fn a_shed_close_is_barred_only_by_a_cancel_that_could_remove_it() {
    simulate(async |rig, traders| {
        let ann = &traders[0];
        let mut order = *taking(Sell, 1, true).new_order().unwrap();
        order.client_id = Some(ClientOrderId([1; 16]));
        let options = OrderOptions { group: Some(GroupId(1)), ..Default::default() };
        let close = trade(1, Instruction::PlaceWith { order, options });
        let [own, others] = [0, 1].map(|it: u8| {
            [
                Instruction::Cancel { order: OrderRef::ClientId(ClientOrderId([1 + it; 16])) },
                Instruction::CancelGroup { group: GroupId(1 + it) },
                Instruction::CancelAll { market: Some(MarketId(it.into())) },
            ]
        });
        for last in own.map(Some).into_iter().chain([Some(CANCEL_ALL), None]) {
            let signed = rig.sign([(ann, close.clone())]).await.remove(0);
            rig.venue.note_shed(&signed.command.signer, ShedOrder::of(&signed.command).unwrap());
            let cancels = others.into_iter().chain(last).map(|it| (ann, trade(1, it)));
            for cancel in rig.sign(cancels).await {
                rig.venue.submit(cancel).await.unwrap();
            }
            let refusal = rig.venue.submit(signed).await.unwrap().outcome.err();
            assert_eq!(refusal, last.map(|_| Refusal::Overloaded), "{last:?}");
        }
    });
}

/// Whether a command of so many closes, which was shed, runs after a `cancel` by its signer.
async fn closes_run_after(rig: &Rig, signer: &SecretKey, count: u8, cancel: Action) -> bool {
    let close = |id| {
        let order = *taking(Sell, 1, true).new_order().unwrap();
        Instruction::Place { order: NewOrder { client_id: Some(ClientOrderId([id; 16])), ..order } }
    };
    let closes = Action::Trade { account: None, instructions: (0..count).map(close).collect() };
    let [closes, cancel]: [Signed; 2] =
        rig.sign([(signer, closes), (signer, cancel)]).await.try_into().unwrap();
    rig.venue.note_shed(&signer.public(), ShedOrder::of(&closes.command).unwrap());
    rig.venue.submit(cancel).await.unwrap();
    rig.venue.submit(closes).await.unwrap().outcome.is_ok()
}

#[test]
fn a_cancel_for_another_account_bars_no_shed_close() {
    simulate(async |rig, traders| {
        let ann = traders[0].public();
        for (account, runs) in [(SubAccount::numbered(1).key(&ann), true), (ann, false)] {
            let cancel = Action::Trade { account: Some(account), instructions: vec![CANCEL_ALL] };
            assert_eq!(closes_run_after(rig, &traders[0], 1, cancel).await, runs);
        }
    });
}

#[test]
fn a_cancel_of_another_client_id_bars_no_large_batch_of_closes() {
    simulate(async |rig, traders| {
        let order = OrderRef::ClientId(ClientOrderId([200; 16]));
        let cancel = trade(1, Instruction::Cancel { order });
        assert!(closes_run_after(rig, &traders[0], 100, cancel).await, "the batch was barred");
    });
}

#[test]
fn a_cancel_that_fails_leaves_a_shed_order_for_the_next_to_bar() {
    simulate(async |rig, traders| {
        let actions = [LOW_BID, CANCEL_ALL].map(|it| (&traders[0], trade(1, it)));
        let [order, mut cancel]: [Signed; 2] = rig.sign(actions).await.try_into().unwrap();
        rig.venue.note_shed(&order.command.signer, ShedOrder::of(&order.command).unwrap());
        cancel.signature.0[0] ^= 1;
        rig.venue.forward_command(cancel).await.unwrap_err();
        for to in [0, 1].map(ReplicaId) {
            rig.operate(Operation::HandOver { to }).await;
            sleep(millis(500)).await;
        }
        rig.prepare([(&traders[0], trade(1, CANCEL_ALL))]).await;
        let outcome = rig.venue.submit(order).await.unwrap().outcome;
        assert!(outcome.is_err(), "the order ran after its cancel");
    });
}

/// Checks that a close runs after a gateway, which has held back a `cancel`, says that it shed
/// the close. The gateway tries the close's own names, and those that any cancel would match, and hides them
/// behind a hundred other closes. The two request ids begin with the numbers of their `calls`.
fn runs_after(cancel: Instruction, calls: [u64; 2]) {
    simulate(async move |rig, traders| {
        let actions = [cancel, taking(Sell, 1, true)].map(|it| (&traders[0], trade(1, it)));
        let mut signed = rig.sign(actions).await.into_iter();
        let [cancel, close] = calls.map(|call| {
            let mut command = signed.next().unwrap().command;
            command.request.0[..8].copy_from_slice(&call.to_be_bytes());
            command.sign(&traders[0])
        });
        let own = ShedOrder::of(&close.command).unwrap();
        let others = (0..100).map(|it| ShedOrder { request: RequestId([it; 16]), ..own.clone() });
        for claim in [ShedOrder { names: vec![], ..own }, own.clone()].into_iter().chain(others) {
            rig.venue.note_shed(&close.command.signer, claim);
        }
        rig.venue.submit(cancel).await.unwrap();
        let outcome = rig.venue.submit(close).await.unwrap().outcome;
        assert!(outcome.is_ok(), "the gateway stopped the close");
    });
}

#[test]
fn a_gateway_cannot_stop_a_close_with_a_cancel_of_something_else() {
    runs_after(Instruction::Cancel { order: OrderRef::Id(OrderId(1)) }, UNCOUNTED);
    runs_after(Instruction::CancelGroup { group: GroupId(1) }, UNCOUNTED);
}

const UNCOUNTED: [u64; 2] = [1 << 40, 1 << 50];

#[test]
fn a_gateway_cannot_stop_a_close_with_an_earlier_cancel_of_all() {
    runs_after(CANCEL_ALL, [7, 8]);
    runs_after(CANCEL_ALL, [u64::MAX, 1_000_000]);
}

/// A limit: `journal/bugs/carrier-of-a-cancel-stops-a-close.md`.
#[test]
#[should_panic = "the gateway stopped the close"]
fn a_gateway_cannot_stop_the_close_of_a_client_that_counts_no_calls() {
    runs_after(CANCEL_ALL, UNCOUNTED);
}

#[test]
fn cancels_of_shed_quotes_keep_up_beside_a_flood_of_orders() {
    requote_beside_a_flood(1);
}

/// An open bug: `journal/bugs/shed-quotes-make-a-makers-cancels-expire.md`.
#[test]
#[should_panic = "the cancel waited"]
fn cancels_of_shed_quotes_keep_up_although_they_need_most_of_the_thread() {
    requote_beside_a_flood(2);
}

/// The cancels need so many `thirds` of the thread.
fn requote_beside_a_flood(thirds: usize) {
    simulate(async |rig, traders| {
        let makers = keys("maker", 4);
        rig.fund(&makers, 250).await;
        let flood = rig.sign(batches(traders, 4_000, taking(Sell, 1, false))).await;
        for half in flood.chunks(2_000) {
            send(rig.connect().await, half.to_vec(), millis(1));
        }
        let count = 660 * thirds;
        let unknown = Instruction::Cancel { order: OrderRef::ClientId(ClientOrderId([1; 16])) };
        let requotes =
            batches(&makers, count, taking(Sell, 1, false)).zip(batches(&makers, count, unknown));
        let connection = rig.connect().await;
        for (number, (quotes, cancels)) in requotes.enumerate() {
            send(connection.clone(), rig.sign([quotes, cancels]).await, Duration::ZERO);
            if number % thirds == 0 {
                sleep(millis(3)).await;
            }
        }
        let wait = wait_for(rig, &connection, &makers[0], trade(1, CANCEL_ALL)).await;
        assert!(wait <= millis(ANSWER_MAX), "the cancel waited {wait:?}");
    });
}
