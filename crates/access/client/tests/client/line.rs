//! A signer's calls leave in order, are signed once, and wait no longer than their deadlines.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::FutureExt;
use futures::future::join_all;
use tidewater_client::{Options, Signer, Signing};
use tokio::time::{Instant, sleep, timeout};
use wire::*;

use crate::scripted::*;

const LATER: MarketId = MarketId(900);

fn order(market: MarketId, reduce_only: bool) -> Action {
    let order = NewOrder::new(market, Side::Buy, Size(1), OrderKind::Limit { price: Price(1) });
    let instructions = vec![Instruction::Place { order: NewOrder { reduce_only, ..order } }];
    Action::Trade { account: None, instructions }
}

fn cancel() -> Action {
    Action::Trade { account: None, instructions: vec![Instruction::CancelAll { market: None }] }
}

fn sent(replicas: &Scripted) -> Vec<Action> {
    replicas.script().copies.iter().map(|it| it.command.action.clone()).collect()
}

#[tokio::test(start_paused = true)]
async fn an_order_that_a_step_of_the_clock_made_late_is_not_signed_again_behind_its_cancel() {
    let replicas = Scripted::start().await;
    let (venue, key) = (replicas.connect(Options::default()), trader());
    venue.now().await.unwrap();
    replicas.script().clock.0 += Span::seconds(5).0;
    let calls = [order(MarketId(0), false), cancel()];
    let done = join_all(calls.clone().map(|it| venue.execute(&key, it))).await;
    assert_eq!(done, [Err(Refusal::DeadlinePassed.into()), Ok(Done::Accepted)]);
    assert_eq!(sent(&replicas), calls);
    assert_eq!(venue.execute(&key, order(MarketId(0), false)).await, Ok(Done::Accepted));
}

#[tokio::test(start_paused = true)]
async fn a_greeting_that_waited_is_not_taken_for_the_present() {
    let replicas = Scripted::start().await;
    replicas.script().greeting_delay = 1_500 * MS;
    let gateway = Some((&replicas.deployment.ledgers[0].replicas[0]).into());
    let venue = replicas.connect(Options { gateway, ..Options::default() });
    let now = venue.now().await.unwrap();
    let truth = Stamp(replicas.script().clock.0).after(replicas.world.now().into());
    assert!(truth.since(now) < Span::millis(100), "{}", truth.since(now));
}

#[tokio::test(start_paused = true)]
async fn a_client_that_sends_all_through_a_long_outage_is_normal_just_after_it() {
    let replicas = Scripted::start().await;
    replicas.script().markets = vec![Market::standard(LATER, "LATER")];
    replicas.script().query_delay = 40 * MS;
    let (venue, key) = (replicas.connect(Options::default()), trader());
    venue.execute(&key, order(LATER, false)).await.unwrap();
    sleep(2_000 * MS).await;
    replicas.script().moods = [Mood::Paused; KEYS];
    let call = async |number: u32| {
        sleep(number * 20 * MS).await;
        let began = Instant::now();
        (venue.execute(&key, order(LATER, false)).await.is_ok(), began.elapsed())
    };
    let (calls, ()) = tokio::join!(join_all((0..2_200).map(call)), async {
        sleep(36_000 * MS).await;
        replicas.script().moods = Default::default();
    });
    assert!(calls[1_900..].iter().all(|(ran, _)| *ran));
    assert!(calls.iter().all(|(_, took)| *took < 3_100 * MS));
}

#[tokio::test(start_paused = true)]
async fn a_read_outlives_the_call_that_began_it() {
    let replicas = Scripted::start().await;
    replicas.script().markets = vec![Market::standard(LATER, "LATER")];
    let (venue, key) = (replicas.connect(Options::default()), trader());
    venue.sign(&key, order(MarketId(0), false)).await.unwrap();
    replicas.script().query_delay = 40 * MS;
    timeout(10 * MS, venue.sign(&key, order(LATER, false))).await.unwrap_err();
    sleep(100 * MS).await;
    venue.sign(&key, order(LATER, false)).now_or_never().expect("it waited").unwrap();
}

/// Takes this long over its first signature, and 10 ms over the others.
#[derive(Default)]
struct Slow {
    first_ms: u32,
    asked: AtomicUsize,
    at_once: AtomicUsize,
    most_at_once: AtomicUsize,
}

impl Signer for Slow {
    fn public(&self) -> Key {
        trader().public()
    }

    fn sign_bytes<'a>(&'a self, message: &'a [u8]) -> Signing<'a> {
        Box::pin(async {
            self.most_at_once.fetch_max(self.at_once.fetch_add(1, Relaxed) + 1, Relaxed);
            sleep(if self.asked.fetch_add(1, Relaxed) == 0 { self.first_ms } else { 10 } * MS)
                .await;
            self.at_once.fetch_sub(1, Relaxed);
            Ok(trader().sign(message))
        })
    }
}

#[tokio::test(start_paused = true)]
async fn a_cancel_waits_half_its_life_for_an_earlier_call_which_is_then_never_sent() {
    let replicas = Scripted::start().await;
    let (venue, key) =
        (replicas.connect(Options::default()), Slow { first_ms: 15_000, ..Slow::default() });
    venue.sign(&trader(), order(MarketId(0), true)).await.unwrap();
    let calls =
        [order(MarketId(0), true), order(MarketId(0), false), order(MarketId(1), true), cancel()];
    let began = Instant::now();
    let call = async |action| {
        let done = venue.execute(&key, action).await;
        (done.map(drop).map_err(|it| it.code()), began.elapsed().as_secs())
    };
    let unsent = Err("unreachable");
    assert_eq!(
        join_all(calls.clone().map(call)).await,
        [(unsent, 15), (unsent, 3), (Ok(()), 10), (Ok(()), 10)]
    );
    assert_eq!(sent(&replicas), calls[2..]);
}

#[tokio::test(start_paused = true)]
async fn commands_for_many_liens_ask_an_outside_signer_one_at_a_time() {
    let (replicas, key) = (Scripted::start().await, Arc::new(Slow::default()));
    let liens: Vec<LienId> = (1..=20).map(|it| format!("1-{it}").parse().unwrap()).collect();
    replicas.client(Options::default()).trader(key.clone()).release_each(&liens, None).await;
    assert_eq!((key.asked.load(Relaxed), key.most_at_once.load(Relaxed)), (20, 1));
}

#[tokio::test(start_paused = true)]
async fn a_gateway_resends_an_order_behind_its_cancel_only_if_the_venue_would_bar_it() {
    for (counts, was_shed, copies, is_done) in
        [([1 << 40, 7], true, 1, false), ([1 << 40, 7], false, 1, true), ([6, 7], true, 2, true)]
    {
        let replicas = Scripted::start().await;
        let gateway = replicas.connect(Options::default());
        let now = gateway.now().await.unwrap();
        let forward = |action, count| {
            let command = gateway.command(trader().public(), action, now);
            let request = command.request.with_count(count);
            gateway.forward_command(Command { request, ..command }.sign(&trader()))
        };
        replicas.script().moods[0] = Mood::Mute;
        replicas.script().refusals.extend(was_shed.then_some(Refusal::Overloaded));
        let (placed, cancelled, ()) = tokio::join!(
            forward(order(MarketId(0), false), counts[0]),
            forward(cancel(), counts[1]),
            async {
                sleep(50 * MS).await;
                replicas.kill(0);
                replicas.elect(1);
            }
        );
        let orders = sent(&replicas).iter().filter(|it| it.has_orders()).count();
        assert_eq!((orders, placed.err()), (copies, (!is_done).then_some(Refusal::Overloaded)));
        assert_eq!(cancelled.unwrap().outcome, Ok(Done::Accepted));
    }
}
