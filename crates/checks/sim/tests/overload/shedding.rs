//! In lasting overload every order is run or refused at once. In a brief one, every order runs.

use std::time::Duration;

use fixtures::counted;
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
fn until_overload_has_lasted_only_an_order_that_has_waited_a_second_is_shed() {
    simulate(async |rig, traders| {
        let offered = offer(rig, traders, 1, 2_400).await;
        rig.set_step_time(2 * STEP);
        let recovering = async {
            sleep(millis(2_400)).await;
            rig.set_step_time(STEP);
        };
        let (answers, ()) = tokio::join!(offered, recovering);
        let shed = Vec::from_iter(answers.iter().filter(|it| !it.has_run).map(|it| it.wait));
        let early = shed.iter().filter(|wait| **wait < millis(1_000)).count();
        assert!(!shed.is_empty() && early == 0, "{early} of {}", shed.len());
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

#[test]
fn a_shed_order_that_is_sent_again_does_not_run_after_its_cancel() {
    simulate(async |rig, traders| {
        let (connection, maker) = (rig.connect().await, &traders[0]);
        let actions = batches(&traders[..1], 1_500, taking(Sell, 1, false));
        let signed = rig.sign(actions.chain([(maker, trade(1, CANCEL_ALL))])).await;
        let signed = Vec::from_iter(
            signed.into_iter().zip(0..).map(|(it, count)| counted(it, maker, count)),
        );
        let calls = signed.iter().map(|it| connection.call(&Request::Submit(it.clone())));
        let answers = join_all(Vec::from_iter(calls)).await;
        let is_shed = |it: &(_, _)| it.1 == Some(Response::Refused(Refusal::Overloaded));
        let shed = Vec::from_iter(signed.into_iter().zip(answers).filter(is_shed));
        assert!(shed.len() > 256, "{}", shed.len());
        for to in [0, 1].map(ReplicaId) {
            rig.operate(Operation::HandOver { to }).await;
            sleep(millis(200)).await;
        }
        for (order, _) in shed.into_iter().step_by(10) {
            assert_eq!(rig.venue.submit(order).await.unwrap().outcome, Err(Refusal::Overloaded));
        }
        rig.prepare([(maker, trade(1, LOW_BID))]).await;
    });
}

#[test]
fn a_flood_of_barriers_gets_a_small_ration_and_the_rest_are_refused_at_once() {
    simulate(async |rig, traders| {
        let barriers = rig.sign(each(&traders[4..], 8_000, Action::barrier(None))).await;
        rig.flood(batches(&traders[..4], 640, LOW_BID)).await;
        sleep(millis(100)).await;
        let (connection, mut calls) = (rig.connect().await, vec![]);
        for barriers in barriers.chunks(20) {
            for call in barriers.iter().map(|it| connection.call(&Request::Submit(it.clone()))) {
                let sent = Instant::now();
                calls.push(tokio::spawn(async move { (call.await, sent.elapsed()) }));
            }
            sleep(millis(1)).await;
        }
        let answers = Vec::from_iter(join_all(calls).await.into_iter().map(Result::unwrap));
        assert!(answers.iter().all(|it| it.1 <= millis(WAIT_MAX)));
        let ran = answers.iter().filter(|it| matches!(it.0, Some(Response::Receipt(_)))).count();
        // The first 1,024, and one for each 128 of about 40,000 steps.
        assert!((1_024 + 250..=1_024 + 320).contains(&ran), "{ran}");
    });
}

#[test]
fn in_lasting_overload_most_of_a_busy_senders_refusals_never_wait_in_the_queue() {
    simulate(async |rig, traders| {
        let answers = offer(rig, traders, 4, 2_500).await.await;
        let late = Vec::from_iter(answers.iter().filter(|it| it.sent > millis(1_500)));
        let shed = late.iter().filter(|it| !it.has_run).count();
        let at_once = late.iter().filter(|it| !it.has_run && it.wait < millis(5)).count();
        assert!(4 * at_once > 3 * shed, "{at_once} of {shed}");
        assert!(late.iter().all(|it| it.wait <= millis(ANSWER_MAX)));
        // The thread could run 2,000 of these batches in that second.
        assert!(late.len() - shed >= 1_800, "{} of {}", late.len() - shed, late.len());
    });
}

#[test]
fn cancels_of_shed_quotes_keep_up_beside_a_flood_of_orders() {
    requote_beside_a_flood(1);
}

/// An open bug: `journal/bugs/overload/shed-quotes-make-a-makers-cancels-expire.md`.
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
