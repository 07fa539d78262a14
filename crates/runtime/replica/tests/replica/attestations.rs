//! Two replicas check each trade, whoever lies, lags or dies, or else all five do.

use std::time::Duration;

use consensus::Consensus;
use fixtures::{attest, founder, key_set};
use futures::future::join_all;
use host::simulated::World;
use tidewater_replica::Options;
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, timeout};
use wire::stream::{Request, Response};
use wire::*;

use crate::group::{Group, Seat};
use crate::lies::{FORGED, Liar, NoState, RECHECKS, badly_signed, metrics};
use crate::notebook::add;
use crate::{VENUE, alice, pass};

const ALL: [usize; KEYS] = [0, 1, 2, 3, 4];
const ATTESTED: &str = "trades_attested_total";
const BURST: usize = 40;

fn set_delay(group: &Group, micros: u64) {
    group.world.set_delay(Duration::from_micros(micros)..Duration::from_micros(micros + 1));
}

async fn venue_with(options: Options) -> Group {
    let group = Group::start(&World::new(1), VENUE, options).await;
    set_delay(&group, 200);
    pass(500).await;
    group
}

pub async fn venue() -> Group {
    venue_with(Options::default()).await
}

async fn trades(group: &Group, count: usize) -> Vec<Signed> {
    let instructions = vec![Instruction::CancelAll { market: None }];
    let (trade, signer) = (Action::Trade { account: None, instructions }, alice());
    join_all((0..count).map(|_| group.sign(&signer, trade.clone()))).await
}

/// Sends `commands` to the leader at once. Returns the answers, and how long the last one took.
async fn send(group: &Group, commands: &[Signed]) -> (Vec<Option<Response>>, Duration) {
    let connection = group.connect(group.leader().await).await;
    let began = Instant::now();
    let calls = commands.iter().map(|it| connection.call(&Request::Submit(it.clone())));
    (join_all(calls).await, began.elapsed())
}

fn has_run(answer: &Option<Response>) -> bool {
    matches!(answer, Some(Response::Receipt(Receipt { outcome: Ok(_), .. })))
}

/// Runs one burst of trades, and says how long it took.
async fn burst(group: &Group) -> Duration {
    let (answers, took) = send(group, &trades(group, BURST).await).await;
    assert!(answers.iter().all(has_run), "{answers:?}");
    took
}

async fn sum(group: &Group, seats: &[usize], name: &str) -> u64 {
    metrics(group, seats, name).await.iter().sum()
}

/// How often the leader and the other `seats` check each trade of some bursts.
pub async fn checks_per_trade(group: &Group, seats: &[usize]) -> f64 {
    let checks = async || sum(group, seats, RECHECKS).await + sum(group, seats, ATTESTED).await;
    pass(500).await;
    let (before, bursts) = (checks().await, 8);
    for _ in 0..bursts {
        burst(group).await;
    }
    pass(1_000).await;
    1.0 + (checks().await - before) as f64 / (bursts * BURST) as f64
}

/// What one replica's record says came of `signed`.
async fn outcome_at(group: &Group, seat: usize, signed: &Signed) -> Outcome {
    let mut records = group.client.records(0);
    let recorded = loop {
        let Record { block, mut effects, .. } = records.next().await.unwrap();
        if let Some(place) = block.commands.iter().position(|it| it == signed) {
            break effects.receipts.remove(place).outcome;
        }
    };
    // A replica keeps no record, and no receipt of a forgery.
    let query = Query::Outcome { command: signed.command.id() };
    let request = Request::Query { query, consistency: wire::stream::Consistency::Committed };
    match group.connect(seat).await.call(&request).await {
        Some(Response::View { view: View::Outcome(own), .. }) => {
            assert_eq!(own.and_then(|it| it.outcome.ok()), recorded.clone().ok());
        }
        other => panic!("{other:?}"),
    }
    recorded
}

#[tokio::test(start_paused = true)]
async fn each_trade_is_checked_twice_and_the_records_show_by_whom() {
    let group = venue().await;
    assert_eq!(checks_per_trade(&group, &ALL).await, 2.0);
    let share = 2 * BURST as u64;
    assert_eq!(
        metrics(&group, &group.ranks().await, ATTESTED).await,
        [0, share, share, share, share]
    );
    let (holders, mut count) = (ALL.map(|seat| founder(seat).0), 0);
    for Record { block, .. } in group.records().await {
        for verdict in Sifted::new(block.commands, &block.attested).verdicts {
            assert!(verdict.unwrap().attesters().unwrap().iter().all(|it| holders.contains(it)));
            count += 1;
        }
    }
    assert_eq!(count, 4 * share);
}

#[tokio::test(start_paused = true)]
async fn trades_that_queue_and_take_turns_are_seldom_checked_again() {
    let (group, mut commands) = (venue().await, vec![]);
    group.seats.iter().for_each(|seat| seat.machine.set_step_time(Duration::from_micros(25)));
    let signers = Vec::from_iter((0..=1_000).map(|it| SecretKey::from_phrase(&format!("{it}"))));
    let instructions = vec![Instruction::CancelAll { market: None }];
    let trade = Action::Trade { account: None, instructions };
    for number in 0..16_000 {
        // A few signers are far busier than the rest.
        let signer = &signers[(number * 7 % 1_001) >> (number % 10)];
        commands.push(group.sign(signer, trade.clone()).await);
    }
    assert!(send(&group, &commands).await.0.iter().all(has_run));
    pass(1_000).await;
    let by_followers = sum(&group, &ALL, RECHECKS).await + sum(&group, &ALL, ATTESTED).await;
    let checks = 1.0 + by_followers as f64 / commands.len() as f64;
    assert!(checks <= 3.0, "each trade was checked {checks:.2} times");
}

#[tokio::test(start_paused = true)]
async fn batches_are_full_only_at_a_high_rate() {
    for (each_millisecond, sizes) in [(20, 20..=40), (80, 200..=256)] {
        let group = venue().await;
        let connection = group.connect(group.leader().await).await;
        let (commands, mut calls) = (trades(&group, 40 * each_millisecond).await, vec![]);
        let mut ticks = tokio::time::interval(Duration::from_millis(1));
        for commands in commands.chunks(each_millisecond) {
            ticks.tick().await;
            let submit = |it: &Signed| tokio::spawn(connection.call(&Request::Submit(it.clone())));
            calls.extend(commands.iter().map(submit));
        }
        assert!(join_all(calls).await.into_iter().all(|it| has_run(&it.unwrap())));
        let batches = group.records().await.into_iter().flat_map(|it| it.block.attested);
        let mut found = Vec::from_iter(batches.map(|it| it.members.len()));
        found.sort();
        assert!(sizes.contains(&found[found.len() / 2]), "{each_millisecond}: {found:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn bad_signatures_and_other_commands_are_left_out_of_a_batch() {
    let group = venue().await;
    let mut commands = trades(&group, BURST).await;
    commands[3] = badly_signed(commands[3].clone());
    commands[7] = group.sign(&alice(), add(alice().public(), 1)).await;
    let mut answers = send(&group, &commands).await.0;
    assert_eq!(answers.remove(3), Some(Response::Refused(Refusal::BadSignature)));
    assert!(answers.iter().all(has_run));
    pass(500).await;
    assert_eq!(metrics(&group, &group.ranks().await, RECHECKS).await, [0, 1, 1, 1, 1]);
}

#[tokio::test(start_paused = true)]
async fn distant_followers_get_no_batches_and_trades_take_no_longer() {
    let mut times = vec![];
    for version_max in [Version::V3, Version::V4] {
        let world = World::new(1);
        world.set_delay(Duration::from_micros(19_999)..Duration::from_millis(20));
        let group =
            Group::start(&world, VENUE, Options { version_max, ..Options::default() }).await;
        pass(2_000).await;
        let mut took = vec![];
        for _ in 0..15 {
            took.push(burst(&group).await);
        }
        took.sort();
        times.push(took[took.len() / 2]);
        assert_eq!(sum(&group, &ALL, ATTESTED).await, 0);
    }
    assert!(times[1] <= times[0] + Duration::from_millis(1), "{times:?}");
}

#[tokio::test(start_paused = true)]
async fn two_followers_do_the_work_of_two_that_die_until_those_return() {
    let mut group = venue().await;
    let [live @ .., first, second] = group.ranks().await;
    [first, second].into_iter().for_each(|seat| group.seats[seat].power_off());
    for _ in 0..4 {
        let took = burst(&group).await;
        assert!(took < Duration::from_millis(30), "{took:?}");
    }
    assert_eq!(checks_per_trade(&group, &live).await, 2.0);
    for seat in [first, second] {
        group.seats[seat].start();
        group.serving(seat).await;
    }
    assert_eq!(checks_per_trade(&group, &ALL).await, 2.0);
    assert!(!metrics(&group, &[first, second], ATTESTED).await.contains(&0));
}

#[tokio::test(start_paused = true)]
async fn a_slow_follower_reorders_no_signers_trades() {
    let group = venue().await;
    let [leader, slow, ..] = group.ranks().await;
    group.seats[slow].machine.set_job_delay(Duration::from_millis(30)..Duration::from_millis(31));
    let (connection, commands) = (group.connect(leader).await, trades(&group, 16 * BURST).await);
    let mut calls = vec![];
    for burst in commands.chunks(BURST) {
        calls.extend(
            burst.iter().map(|it| connection.call(&Request::Submit(it.clone()))).map(tokio::spawn),
        );
        pass(2).await;
    }
    assert!(join_all(calls).await.into_iter().all(|it| has_run(&it.unwrap())));
    let blocks = Vec::from_iter(group.records().await.into_iter().map(|it| it.block));
    assert!(blocks.iter().flat_map(|it| &it.commands).eq(&commands));
    assert!(blocks.iter().any(|it| !it.attested.is_empty()));
    let missed = group.metric(leader, "attestations_missed_total").await;
    assert!((1.0..=3.0).contains(&missed), "{missed} batches went without");
}

#[tokio::test(start_paused = true)]
async fn every_trade_runs_once_whenever_the_leader_is_killed() {
    let mut group = venue().await;
    for millis in 1..8 {
        let (leader, commands) = (group.leader().await, trades(&group, BURST).await);
        let client = group.client.clone();
        let sending = join_all(commands.iter().map(|it| client.submit(it.clone())));
        let (receipts, ()) = tokio::join!(sending, async {
            pass(millis).await;
            group.seats[leader].power_off();
        });
        group.seats[leader].start();
        group.serving(leader).await;
        for (signed, receipt) in commands.into_iter().zip(receipts) {
            let receipt = receipt.unwrap();
            assert_eq!(receipt.outcome, Ok(Done::Accepted));
            assert_eq!(client.submit(signed).await.unwrap(), receipt);
        }
    }
    assert_eq!(checks_per_trade(&group, &ALL).await, 2.0);
    assert_eq!(sum(&group, &ALL, "divergences_total").await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_restored_venue_attests_again_once_its_operators_confirm_the_holders() {
    let mut group = venue().await;
    burst(&group).await;
    group.seats.iter_mut().for_each(Seat::kill);
    join_all(group.seats.iter_mut().map(Seat::start_restored)).await;
    join_all(ALL.map(|seat| group.serving(seat))).await;
    group.run(&alice(), add(alice().public(), 1)).await;
    assert_eq!(checks_per_trade(&group, &ALL).await, 5.0);
    let identities = key_set("identity", VENUE);
    group.operate(Operation::ConfirmReplicas { identities }).await.unwrap();
    assert_eq!(checks_per_trade(&group, &ALL).await, 2.0);
}

/// The numbers of some kinds of note between replicas.
const ASK_CLOCK: u8 = 3;
const PULL: u8 = 12;
const ATTEST: u8 = 13;
const ANSWER: u8 = 14;

#[tokio::test(start_paused = true)]
async fn a_follower_that_signs_falsely_only_makes_the_others_check_its_share() {
    let mut group = venue().await;
    let [honest @ .., seat] = group.ranks().await;
    group.seats[seat].kill();
    let (host, config) = (group.seats[seat].machine.start(), &group.seats[seat].config);
    let (consensus, mut notes) =
        Consensus::start(host, config.for_consensus().unwrap(), NoState).await.unwrap();
    tokio::spawn(async move {
        while let Some(consensus::Note { from, bytes }) = notes.recv().await {
            let secret = SecretKey::from_phrase("made up");
            let attester = Attester { identity: secret.public(), ..founder(seat).0 };
            let lie = match bytes[0] {
                ASK_CLOCK => encode(&(PULL, u8::MAX, u64::MAX)),
                ATTEST => {
                    let (_, batch, trades): (u8, u64, Vec<u8>) = decode(&bytes).unwrap();
                    let good = Verified::check_all(decode(&trades).unwrap());
                    let members = AttestedBatch::members_of(good.iter().flatten());
                    encode(&(ANSWER, batch, attester.sign(&secret, &members).1))
                }
                _ => continue,
            };
            consensus.send(from, lie.into());
        }
    });
    pass(1_000).await;
    // Of four batches, three are checked by one follower and one by all three.
    assert_eq!(checks_per_trade(&group, &honest).await, 2.5);
    assert_eq!(sum(&group, &honest, FORGED).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_lying_leader_gets_no_followers_signature_on_a_forged_trade() {
    let mut group = venue().await;
    let mut commands = trades(&group, 2).await;
    commands[1] = badly_signed(commands[1].clone());
    let mut liar = Liar::take_over(&mut group).await;
    let pair = [liar.seat, liar.honest[0]].map(founder);
    let question = encode(&(ATTEST, 7_u64, encode(&commands)));
    let answer = liar.ask(liar.honest[0], question, ANSWER).await;
    let (_, _, theirs): (u8, u64, Signature) = decode(&answer).unwrap();
    assert_eq!(theirs, attest(&commands[..1], pair.clone()).signatures[1].1);

    let mut batch = attest(&commands, pair);
    batch.signatures[1].1 = theirs;
    liar.log_attested(&commands, vec![batch]).await;
    assert_eq!(metrics(&group, &liar.honest, FORGED).await, [1; 4]);
    for seat in liar.honest {
        assert_eq!(outcome_at(&group, seat, &commands[0]).await, Ok(Done::Accepted));
        assert_eq!(outcome_at(&group, seat, &commands[1]).await, Err(Refusal::BadSignature));
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_with_a_retired_key_forges_nothing_though_every_file_lists_that_key() {
    let mut group = venue().await;
    let retired = group.ranks().await[4];
    let old_file = group.seats[0].config.deployment.clone();
    crate::operations::replace(&mut group, retired).await;
    let forged = [badly_signed(trades(&group, 1).await.remove(0))];
    let liar = Liar::take_over(&mut group).await;
    let founders = Vec::from_iter(liar.honest.into_iter().filter(|seat| *seat != retired));
    liar.log_attested(&forged, vec![attest(&forged, [liar.seat, retired].map(founder))]).await;
    assert_eq!(metrics(&group, &founders, FORGED).await, [1; 3]);

    // Its early check passed, and was stored. A replay must not take that for the verdict.
    let replayer = &mut group.seats[founders[0]];
    replayer.kill();
    replayer.config.deployment = old_file;
    replayer.start();
    pass(1_000).await;
    assert_eq!(metrics(&group, &founders, FORGED).await, [1; 3]);
    for seat in founders {
        assert_eq!(outcome_at(&group, seat, &forged[0]).await, Err(Refusal::BadSignature));
    }
}

#[tokio::test(start_paused = true)]
async fn two_liars_forge_a_trade_but_cannot_split_the_honest_replicas() {
    let mut group = venue().await;
    let mut forged = [badly_signed(trades(&group, 1).await.remove(0))];
    forged[0].command.deadline = forged[0].command.deadline.after(Span::seconds(10));
    let liar = Liar::take_over(&mut group).await;
    let batch = attest(&forged, [liar.seat, liar.honest[0]].map(founder));
    liar.log_attested(&forged, vec![batch]).await;
    for seat in liar.honest {
        assert_eq!(outcome_at(&group, seat, &forged[0]).await, Ok(Done::Accepted));
    }
}

/// Requires that the replica's execution has panicked. A real process would have ended there, and
/// this one ends at its next read.
async fn assert_stopped(group: &mut Group, seat: usize) {
    if let Ok(mut scraper) = group.host.net.connect(&format!("ledger0-{seat}:3")).await {
        _ = scraper.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await;
        pass(2_000).await;
    }
    let (replica, _keep_running) = group.seats[seat].running.take().unwrap();
    let ended = timeout(Duration::from_secs(5), replica).await.expect("it ran the forged trade");
    let error = ended.unwrap().unwrap_err().to_string();
    assert!(error.contains("panicked"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn no_restored_replica_runs_a_forgery_that_a_survivor_has_put_before_the_restore() {
    let mut group = venue().await;
    let forged = [badly_signed(trades(&group, 1).await.remove(0))];
    let liar = Liar::take_over(&mut group).await;
    // Their disks stand for the backup, and no file knows that the second key was retired after it.
    liar.honest.into_iter().for_each(|seat| group.seats[seat].kill());
    let batch = attest(&forged, [liar.seat, liar.honest[0]].map(founder));
    liar.log_attested(&forged, vec![batch]).await;
    let restored = group.seats.iter_mut().filter(|it| it.config.replica.index() != liar.seat);
    join_all(restored.map(Seat::start_restored)).await;
    pass(3_000).await;
    for seat in liar.honest {
        assert_stopped(&mut group, seat).await;
    }
    for seat in liar.honest {
        group.seats[seat].kill();
        group.seats[seat].start();
    }
    pass(5_000).await;
    for seat in liar.honest {
        assert_stopped(&mut group, seat).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_whose_file_has_retired_a_key_runs_no_forgery_in_a_fork_that_still_seats_it() {
    let mut group = venue().await;
    let forged = [badly_signed(trades(&group, 1).await.remove(0))];
    let liar = Liar::take_over(&mut group).await;
    let [informed, retired, ..] = liar.honest;
    let seat = &mut group.seats[informed];
    seat.kill();
    let listed =
        &mut std::sync::Arc::make_mut(&mut seat.config.deployment).ledgers[0].replicas[retired];
    (listed.generation, listed.identity) = (1, SecretKey::from_phrase("successor").public());
    seat.start();
    pass(500).await;
    liar.log_attested(&forged, vec![attest(&forged, [liar.seat, retired].map(founder))]).await;
    assert_stopped(&mut group, informed).await;
}
