//! What the leader puts in a block, and in what order.

use std::time::Duration;

use futures::future::join_all;
use host::simulated::World;
use tidewater_replica::Options;
use tokio::time::timeout;
use wire::stream::{Request, Response};
use wire::*;

use crate::group::Group;
use crate::notebook::add;
use crate::{VENUE, alice, pass};

#[tokio::test(start_paused = true)]
async fn a_signers_commands_stay_in_order_around_a_forgery_on_their_connection() {
    let group = Group::home().await;
    let connection = group.connect(group.leader().await).await;
    let (mut sent, mut calls) = (vec![], vec![]);
    for number in 0..2_000 {
        let signed = group.sign(&alice(), add(alice().public(), number)).await;
        if number == 100 {
            let forged = Signed { signature: Signature([1; 64]), ..signed.clone() };
            tokio::spawn(connection.call(&Request::Submit(forged)));
        }
        sent.push(signed.command.request);
        calls.push(tokio::spawn(connection.call(&Request::Submit(signed))));
        // The first 800 come in a burst, so that some are waiting when the forgery is found.
        if number >= 800 {
            pass(1).await;
        }
    }
    for call in calls {
        assert!(matches!(call.await.unwrap(), Some(Response::Receipt(_))));
    }
    let commands = group.records().await.into_iter().flat_map(|record| record.block.commands);
    assert!(commands.map(|signed| signed.command.request).eq(sent), "one overtook another");
}

/// A venue whose steps each take 10 µs, so that a block of 2 ms has 200.
async fn slow_venue() -> Group {
    let venue = Group::start(&World::new(4), VENUE, Options::default()).await;
    venue.seats.iter().for_each(|seat| seat.machine.set_step_time(Duration::from_micros(10)));
    venue
}

pub fn cancels(count: usize) -> Action {
    Action::Trade {
        account: None,
        instructions: vec![Instruction::Cancel { order: OrderRef::Id(OrderId(1)) }; count],
    }
}

pub fn orders(count: usize) -> Action {
    let kind = OrderKind::Limit { price: Price(1) };
    let order = NewOrder::new(MarketId(0), Side::Buy, Size(1), kind);
    Action::Trade { account: None, instructions: vec![Instruction::Place { order }; count] }
}

/// Sends every command at once on one connection, and returns the answers.
async fn send(venue: &Group, commands: impl Iterator<Item = (String, Action)>) -> Vec<Response> {
    let (connection, mut requests) = (venue.connect(venue.leader().await).await, vec![]);
    for (signer, action) in commands {
        requests.push(Request::Submit(venue.sign(&SecretKey::from_phrase(&signer), action).await));
    }
    let calls: Vec<_> = requests.iter().map(|request| connection.call(request)).collect();
    join_all(calls).await.into_iter().flatten().collect()
}

#[tokio::test(start_paused = true)]
async fn blocks_stay_short_in_a_flood_and_one_signers_cancels_get_four_fifths_of_each() {
    let venue = slow_venue().await;
    let instant = Duration::ZERO..Duration::from_micros(1);
    venue.world.set_delay(instant.clone());
    venue.seats.iter().for_each(|seat| seat.machine.set_job_delay(instant.clone()));
    let command = |number: usize| match number % 2 {
        0 => (format!("one of a crowd {}", number % 100), orders(10)),
        _ => ("the canceller".to_owned(), cancels(10)),
    };
    send(&venue, (0..12_000).map(command)).await;
    let records = venue.records().await;
    let blocks = records.iter().map(|record| &record.block).filter(|it| !it.commands.is_empty());
    let (mut cancelled, mut placed) = (0, 0);
    for block in blocks.skip(40).take(200) {
        assert!(block.commands.len() <= 45, "{}", block.commands.len());
        let cancels = block.commands.iter().filter(|it| it.command.action.reduces_risk()).count();
        (cancelled, placed) = (cancelled + cancels, placed + block.commands.len() - cancels);
    }
    assert!(placed >= 640 && placed.abs_diff(cancelled / 4) <= 2, "{cancelled} {placed}");
}

#[tokio::test(start_paused = true)]
async fn a_signer_whose_orders_are_shed_may_still_cancel_and_its_cancel_comes_last() {
    let venue = slow_venue().await;
    let actions = std::iter::repeat_n(orders(INSTRUCTIONS_MAX), 2_000).chain([cancels(1)]);
    let mut answers = send(&venue, actions.map(|action| ("greedy".to_owned(), action))).await;
    assert!(matches!(answers.pop(), Some(Response::Receipt(_))));
    assert!(answers.contains(&Response::Refused(Refusal::Overloaded)));
    let mut commands = venue.records().await.into_iter().flat_map(|record| record.block.commands);
    assert_eq!(commands.next_back().unwrap().command.action, cancels(1));
}

#[tokio::test(start_paused = true)]
async fn two_slow_followers_do_not_hold_the_ledger_to_their_speed_and_three_do() {
    let mut spans = vec![];
    for slow in [0, 2, 3] {
        let venue = slow_venue().await;
        for seat in &venue.ranks().await[1..][..slow] {
            venue.seats[*seat].machine.set_step_time(Duration::from_micros(50));
        }
        // Cancels stay queued however long they wait.
        let answers =
            send(&venue, (0..2_000).map(|it| (format!("busy {}", it % 8), cancels(100)))).await;
        let stamp = |index: usize| match &answers[index] {
            Response::Receipt(receipt) => receipt.stamp,
            other => panic!("{other:?}"),
        };
        spans.push(stamp(1_999).since(stamp(499)).0);
    }
    assert!(spans[1] < spans[0] * 11 / 10 && spans[2] > 1_500 * 4_500, "{spans:?}");
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_a_signers_expired_commands_does_not_hold_up_its_new_one() {
    let venue = slow_venue().await;
    let connection = venue.connect(venue.leader().await).await;
    let mut old = venue.sign(&alice(), cancels(INSTRUCTIONS_MAX)).await.command;
    old.deadline = Stamp(1);
    let old = Request::Submit(old.sign(&alice()));
    let new = Request::Submit(venue.sign(&alice(), cancels(1)).await);
    let replays = join_all((0..500).map(|_| connection.call(&old)).collect::<Vec<_>>());
    tokio::join!(replays, connection.call(&new));
    let mut commands = venue.records().await.into_iter().flat_map(|record| record.block.commands);
    assert!(commands.position(|signed| signed.command.action == cancels(1)).unwrap() < 50);
}

#[tokio::test(start_paused = true)]
async fn copies_of_a_command_that_has_run_do_not_hold_up_its_signers_new_one() {
    let venue = slow_venue().await;
    let connection = venue.connect(venue.leader().await).await;
    let old = Request::Submit(venue.sign(&alice(), cancels(INSTRUCTIONS_MAX)).await);
    let receipt = connection.call(&old).await;
    let new = Request::Submit(venue.sign(&alice(), cancels(1)).await);
    let replays = join_all((0..500).map(|_| connection.call(&old)).collect::<Vec<_>>());
    let (replays, _) = tokio::join!(replays, connection.call(&new));
    assert_eq!(replays[0], receipt);
    let mut commands = venue.records().await.into_iter().flat_map(|record| record.block.commands);
    assert!(commands.position(|signed| signed.command.action == cancels(1)).unwrap() < 50);
}

#[tokio::test(start_paused = true)]
async fn each_signers_resend_has_a_turn_of_its_own_on_a_busy_connection() {
    let venue = slow_venue().await;
    let connection = venue.connect(venue.leader().await).await;
    let sign = async |name: String| {
        Request::Submit(venue.sign(&SecretKey::from_phrase(&name), orders(20)).await)
    };
    let send = |all: &[Request]| join_all(Vec::from_iter(all.iter().map(|it| connection.call(it))));
    let first = join_all((0..50).map(|it| sign(format!("quiet {it}")))).await;
    let receipts = send(&first).await;
    let flood = join_all((0..4_000).map(|it| sign(format!("busy {}", it % 200)))).await;
    let flood = tokio::spawn(send(&flood));
    pass(100).await;
    assert_eq!(timeout(Duration::from_millis(300), send(&first)).await, Ok(receipts));
    assert!(!flood.is_finished());
}

/// Sends 500 batches of `length` cancels under fresh keys, and then a batch of two.
async fn assert_fresh_keys_hold_up_no_batch(length: usize, connections: usize) {
    let venue = slow_venue().await;
    let (leader, mut flood) = (venue.leader().await, vec![]);
    let connections = join_all((0..connections).map(|_| venue.connect(leader))).await;
    for number in 0..500 {
        let key = SecretKey::from_phrase(&format!("fresh {number}"));
        flood.push(Request::Submit(venue.sign(&key, cancels(length)).await));
    }
    let own = Request::Submit(venue.sign(&alice(), cancels(2)).await);
    let calls = flood.iter().zip(connections.iter().cycle()).map(|(it, on)| on.call(it));
    let flood = join_all(calls.collect::<Vec<_>>());
    tokio::join!(flood, connections[0].call(&own));
    let mut commands = venue.records().await.into_iter().flat_map(|record| record.block.commands);
    let place = commands.position(|signed| signed.command.signer == alice().public()).unwrap();
    assert!(place < 50, "it waited for the fresh keys: {place}");
}

#[tokio::test(start_paused = true)]
async fn fresh_keys_on_its_connection_do_not_hold_up_a_batch_of_cancels() {
    assert_fresh_keys_hold_up_no_batch(INSTRUCTIONS_MAX, 1).await;
}

#[tokio::test(start_paused = true)]
async fn nor_do_fresh_keys_on_a_connection_each() {
    assert_fresh_keys_hold_up_no_batch(INSTRUCTIONS_MAX, 500).await;
}

#[tokio::test(start_paused = true)]
async fn fresh_keys_whose_batches_are_as_short_do_not_hold_up_an_account() {
    let venue = slow_venue().await;
    venue.run(&alice(), add(alice().public(), 1)).await;
    let (connection, mut flood) = (venue.connect(venue.leader().await).await, vec![]);
    for number in 0..10_000 {
        let key = SecretKey::from_phrase(&format!("fresh {number}"));
        flood.push(Request::Submit(venue.sign(&key, cancels(2)).await));
    }
    let own = Request::Submit(venue.sign(&alice(), cancels(2)).await);
    let flood = tokio::spawn(join_all(Vec::from_iter(flood.iter().map(|it| connection.call(it)))));
    // By then they have all arrived.
    pass(100).await;
    let answer = timeout(Duration::from_millis(50), connection.call(&own)).await;
    assert!(matches!(answer, Ok(Some(Response::Receipt(_)))) && !flood.is_finished());
}

#[tokio::test(start_paused = true)]
async fn a_quiet_trader_is_answered_within_50_ms_beside_floods_of_orders_and_of_cancels() {
    let venue = slow_venue().await;
    let (leader, mut flood) = (venue.leader().await, vec![]);
    let connections = [venue.connect(leader).await, venue.connect(leader).await];
    for number in 0..3_000 {
        let (signer, action) = (number % 8, [orders, cancels][number % 2](INSTRUCTIONS_MAX));
        let signed = venue.sign(&SecretKey::from_phrase(&format!("busy {signer}")), action).await;
        flood.push(connections[signer / 4].call(&Request::Submit(signed)));
    }
    let flood = tokio::spawn(join_all(flood));
    pass(500).await;
    for action in [orders(1), cancels(1)].into_iter().cycle().take(20) {
        let request = Request::Submit(venue.sign(&alice(), action).await);
        let answer = timeout(Duration::from_millis(50), connections[0].call(&request)).await;
        assert!(matches!(answer, Ok(Some(Response::Receipt(_)))), "{answer:?}");
    }
    assert!(!flood.is_finished());
}

#[tokio::test(start_paused = true)]
async fn orders_that_expire_while_they_wait_for_their_check_are_shed_unchecked() {
    let venue = slow_venue().await;
    let (leader, mut requests) = (venue.leader().await, vec![]);
    let connection = venue.connect(leader).await;
    let deadline = venue.serving(leader).await.executed.stamp.after(Span::millis(300));
    for _ in 0..1_000 {
        let command = venue.sign(&alice(), orders(INSTRUCTIONS_MAX)).await.command;
        requests.push(Request::Submit(Command { deadline, ..command }.sign(&alice())));
    }
    venue.seats[leader].machine.set_job_delay(Duration::from_millis(40)..Duration::from_millis(41));
    let answers = join_all(Vec::from_iter(requests.iter().map(|it| connection.call(it)))).await;
    let checked = answers.iter().take_while(|it| matches!(it, Some(Response::Receipt(_)))).count();
    // Twelve batches of three are checked in each 40 ms.
    assert!((90..=279).contains(&checked), "{checked}");
    assert!(
        answers[checked..].iter().all(|it| *it == Some(Response::Refused(Refusal::Overloaded)))
    );
}

#[tokio::test(start_paused = true)]
async fn closes_that_fill_their_room_leave_a_quiet_connection_enough_for_its_own() {
    let venue = slow_venue().await;
    let ring = Vec::from_iter((0..50).map(|it| SecretKey::from_phrase(&format!("ring {it}"))));
    for key in ring.iter().chain([&alice()]) {
        venue.run(&alice(), add(key.public(), 1)).await;
    }
    let (leader, mut flood) = (venue.leader().await, vec![]);
    // Each signer's first close on each connection may wait for a second.
    for length in [[INSTRUCTIONS_MAX; 160].as_slice(), &[1; 20]].concat() {
        let mut requests = vec![];
        for key in &ring {
            requests.push(Request::Submit(venue.sign(key, closes(length)).await));
        }
        flood.push((venue.connect(leader).await, requests));
    }
    let (quiet, own) = (venue.connect(leader).await, venue.sign(&alice(), closes(20)).await);
    venue.world.set_delay(Duration::ZERO..Duration::from_micros(1));
    for (connection, requests) in &flood {
        requests.iter().for_each(|it| _ = tokio::spawn(connection.call(it)));
    }
    pass(1).await;
    let answer = quiet.call(&Request::Submit(own)).await;
    assert!(matches!(answer, Some(Response::Receipt(_))), "{answer:?}");
}

#[tokio::test(start_paused = true)]
async fn strangers_who_fill_the_room_for_cancels_leave_some_for_an_account_on_their_connection() {
    let venue = slow_venue().await;
    venue.run(&alice(), add(alice().public(), 1)).await;
    let (leader, mut flood) = (venue.leader().await, vec![]);
    let connections = join_all((0..40).map(|_| venue.connect(leader))).await;
    for number in 0..20_000 {
        let key = SecretKey::from_phrase(&format!("fresh {number}"));
        flood.push(Request::Submit(venue.sign(&key, cancels(INSTRUCTIONS_MAX)).await));
    }
    let own = Request::Submit(venue.sign(&alice(), cancels(INSTRUCTIONS_MAX)).await);
    let (first, last) = flood.split_at(19_500);
    for (request, connection) in first.iter().zip(connections.iter().cycle()) {
        tokio::spawn(connection.call(request));
    }
    pass(100).await;
    last.iter().for_each(|it| _ = tokio::spawn(connections[0].call(it)));
    let answer = connections[0].call(&own).await;
    assert!(matches!(answer, Some(Response::Receipt(_))), "{answer:?}");
}

fn closes(count: usize) -> Action {
    let order =
        NewOrder::new(MarketId(0), Side::Buy, Size(1), OrderKind::Limit { price: Price(1) });
    let order = NewOrder { reduce_only: true, ..order };
    Action::Trade { account: None, instructions: vec![Instruction::Place { order }; count] }
}
