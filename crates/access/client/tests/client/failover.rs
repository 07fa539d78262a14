//! Finding the leader. Times are simulated, so they are exact on any machine.

use tidewater_client::Options;
use tokio::time::{Instant, sleep};
use wire::*;

use crate::scripted::*;

#[tokio::test(start_paused = true)]
async fn a_successor_is_in_use_within_60_ms_however_the_leader_was_lost() {
    for mood in [None, Some(Mood::Paused), Some(Mood::CutOff)] {
        let replicas = Scripted::start().await;
        let (venue, key) = (replicas.connect(Options::default()), trader());
        venue.execute(&key, ACTION).await.unwrap();
        replicas.script().leader = None;
        match mood {
            Some(mood) => replicas.script().moods[0] = mood,
            None => replicas.kill(0),
        }
        let (done, elected) = tokio::join!(venue.execute(&key, ACTION), async {
            sleep(250 * MS).await;
            replicas.elect(3);
            Instant::now()
        });
        assert_eq!(done, Ok(Done::Accepted));
        assert!(elected.elapsed() <= 60 * MS, "{:?}", elected.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_distant_leader_is_sent_each_command_once() {
    let replicas = Scripted::start().await;
    replicas.world.set_delay(300 * MS..400 * MS);
    let venue = replicas.connect(Options::default());
    for _ in 0..10 {
        venue.execute(&trader(), ACTION).await.unwrap();
    }
    assert_eq!(replicas.script().copies.len(), 10);
    let questions = replicas.script().status_questions;
    assert!(questions <= 15 * KEYS, "{questions}: more than one a round trip to each replica");
}

#[tokio::test(start_paused = true)]
async fn replicas_that_were_replaced_are_found_at_their_new_addresses() {
    let replicas = Scripted::start().await;
    let venue = replicas.connect(Options::default());
    for seat in 0..KEYS {
        let identity = SecretKey::from_phrase(&format!("newcomer {seat}"));
        replicas.kill(seat);
        replicas.script().roster[seat].identity = identity.public();
        replicas.script().roster[seat].client_address = format!("newcomer-{seat}:2");
        replicas.script().roster[seat].generation += 1;
        replicas.serve(seat, identity).await;
        replicas.elect(seat);
        assert_eq!(venue.execute(&trader(), ACTION).await, Ok(Done::Accepted));
        assert_eq!(venue.endpoints()[seat].address, format!("newcomer-{seat}:2"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_seat_never_goes_back_to_an_earlier_holder() {
    let replicas = Scripted::start().await;
    let venue = replicas.connect(Options::default());
    let founder = replicas.script().roster[4].clone();
    let successor =
        ReplicaInfo { generation: 1, client_address: "newcomer:2".into(), ..founder.clone() };
    for (leader, listed) in [(1, successor), (2, founder)] {
        replicas.script().roster[4] = listed;
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        replicas.elect(leader);
        venue.execute(&trader(), ACTION).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        assert_eq!(venue.endpoints()[4].address, "newcomer:2");
    }
}

#[tokio::test(start_paused = true)]
async fn off_loopback_a_server_must_prove_the_pinned_identity() {
    let replicas = Scripted::start().await;
    let ReplicaInfo { identity, client_address, .. } = replicas.script().roster[0].clone();
    let through = async |gateway: String| {
        let options = Options { gateway: Some(gateway.parse().unwrap()), ..Options::default() };
        replicas.connect(options).execute(&trader(), ACTION).await.map_err(|error| error.code())
    };
    assert_eq!(through(client_address.clone()).await, Err("unreachable"));
    assert_eq!(
        through(format!("{}@{client_address}", trader().public())).await,
        Err("unreachable")
    );
    assert_eq!(replicas.script().copies, []);
    assert_eq!(through(format!("{identity}@{client_address}")).await, Ok(Done::Accepted));
}

#[tokio::test(start_paused = true)]
async fn a_replaced_machine_that_answers_first_is_neither_followed_nor_believed() {
    let replicas = Scripted::start().await;
    let founders = replicas.script().roster.clone();
    let mut accomplices = founders.clone();
    for (seat, holder) in accomplices.iter_mut().enumerate().skip(1) {
        (holder.generation, holder.client_address) = (9, format!("accomplice-{seat}:2"));
    }
    let successor =
        ReplicaInfo { generation: 1, client_address: "newcomer:2".into(), ..founders[0].clone() };
    replicas.script().roster[0] = successor;
    replicas.script().impostor = Some((0, accomplices));
    replicas.script().moods[1..].fill(Mood::Paused);
    replicas.script().block = 1;
    replicas.elect(2);

    let venue = replicas.connect(Options::default());
    let (mut records, follower) = (venue.records(0), venue.follower());
    let (overview, at_follower, record, ()) =
        tokio::join!(venue.overview(), follower.overview(), records.next(), async {
            sleep(500 * MS).await;
            replicas.script().moods.fill(Mood::Well);
        });
    let truth = replicas.script().roster.clone();
    assert_eq!(overview.unwrap().value.replicas, truth);
    assert_eq!(at_follower.unwrap().value.replicas, truth);
    assert_eq!(venue.confirm_replicas(&truth).await, truth);
    assert!(record.is_ok() && replicas.script().record_sender != 0);
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_stalls_is_left_in_time_whatever_the_call() {
    let replicas = Scripted::start().await;
    let gateway = Some((&replicas.script().roster[0]).into());
    let venue = replicas.connect(Options { gateway, patience: 7_000 * MS, ..Options::default() });
    replicas.script().stalls = true;
    assert_eq!(venue.execute(&trader(), ACTION).await, Ok(Done::Accepted));

    let command = replicas.script().copies[0].command.id();
    replicas.script().stalls = true;
    venue.signed_outcome(command, &venue.identities()).await.unwrap();
}
