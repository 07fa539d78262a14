//! What a replica tells the servers in its list, and takes from them.

use client::Connection;
use host::simulated::World;
use tidewater_replica::Options;
use tokio::sync::watch;
use wire::stream::{Request, Response};
use wire::*;

use crate::group::{Group, next};
use crate::{HOME, pass};

fn secret(name: &str) -> SecretKey {
    SecretKey::from_phrase(name)
}

fn listed(observers: &[&str], feed_servers: &[&str]) -> LedgerServers {
    let server = |name: &&str| ServerInfo {
        identity: secret(name).public(),
        client_address: format!("{name}:1"),
        metrics_address: format!("{name}:2"),
    };
    let [observers, feed_servers] =
        [observers, feed_servers].map(|names| names.iter().map(server).collect());
    LedgerServers { observers, feed_servers }
}

fn file_with(group: &Group, servers: LedgerServers) -> Servers {
    let name = group.seats[0].config.deployment.ledgers[HOME.index()].name.clone();
    Servers([(name, servers)].into())
}

/// Restarts one replica with a list that the test can change.
async fn give_list(group: &mut Group, seat: usize, own: LedgerServers) -> watch::Sender<Servers> {
    let (list, updates) = watch::channel(file_with(group, own));
    group.seats[seat].kill();
    group.seats[seat].config.server_updates = Some(updates);
    group.seats[seat].start();
    group.serving(seat).await;
    list
}

async fn identify(group: &Group, seat: usize, name: &str) -> Result<Connection, Refusal> {
    let (connection, config) = (group.connect(seat).await, &group.seats[seat].config);
    connection.identify(&secret(name), config.origin(), config.identity.public()).await?;
    Ok(connection)
}

async fn may_report(connection: &Connection) -> bool {
    connection.call(&Request::Kept(Kept::default())).await == Some(Response::Accepted)
}

#[tokio::test(start_paused = true)]
async fn only_an_observer_that_is_listed_now_may_report() {
    let mut group = Group::home().await;
    let list = give_list(&mut group, 0, listed(&["first"], &["feeds"])).await;
    let first = identify(&group, 0, "first").await.unwrap();
    assert!(may_report(&first).await);
    assert!(!may_report(&identify(&group, 0, "feeds").await.unwrap()).await);
    assert!(!may_report(&group.connect(0).await).await);
    assert!(identify(&group, 0, "second").await.is_err());

    let later = listed(&["second"], &[]);
    list.send_replace(file_with(&group, later.clone()));
    assert_eq!(first.call(&Request::Servers).await, Some(Response::Servers(later)));
    assert!(!may_report(&first).await);
    assert!(may_report(&identify(&group, 0, "second").await.unwrap()).await);
}

#[tokio::test(start_paused = true)]
async fn a_greeting_counts_only_for_its_own_replica_and_challenge() {
    let mut group = Group::home().await;
    let _list = give_list(&mut group, 0, listed(&["first"], &[])).await;
    let (connection, own) = (group.connect(0).await, secret("first"));
    let (deployment, ledger) = group.seats[0].config.origin();
    let challenge = async || match connection.call(&Request::Challenge).await {
        Some(Response::Challenge(challenge)) => challenge,
        other => panic!("{other:?}"),
    };
    let is_accepted = async |seat: usize, challenge| {
        let replica = group.seats[seat].config.identity.public();
        let greeting = ServerGreeting { deployment, ledger, replica, challenge };
        let (key, signature) = (own.public(), own.sign(&greeting.signing_bytes()));
        connection.call(&Request::Identify { key, signature }).await == Some(Response::Accepted)
    };
    let first = challenge().await;
    assert!(!is_accepted(1, first).await);
    assert!(!is_accepted(0, first).await, "a challenge is good for one try");
    challenge().await;
    assert!(!is_accepted(0, first).await);
    assert!(is_accepted(0, challenge().await).await);
}

#[tokio::test(start_paused = true)]
async fn a_crowd_of_clients_evicts_no_server() {
    let options = Options { connections_max: 16, ..Options::default() };
    let mut group = Group::start(&World::new(1), HOME, options).await;
    let _list = give_list(&mut group, 0, listed(&["first"], &[])).await;
    let (observer, mut crowd) = (identify(&group, 0, "first").await.unwrap(), vec![]);
    for _ in 0..32 {
        crowd.push(group.connect(0).await);
    }
    assert_eq!(crowd[0].call(&Request::Status).await, None);
    assert!(may_report(&observer).await);
}

#[tokio::test(start_paused = true)]
async fn a_full_replica_refuses_a_newcomer_until_a_connection_is_no_longer_at_work() {
    let options = Options { connections_max: 16, ..Options::default() };
    let mut group = Group::start(&World::new(1), HOME, options).await;
    group.observers.iter_mut().for_each(crate::group::Observer::kill);
    let open = async || group.client.connect_to(0).await;
    let mut working = vec![];
    while let Ok(connection) = open().await {
        assert!(connection.call(&Request::Servers).await.is_some() && working.len() < 16);
        working.push(connection);
    }
    assert!(working.len() > 8 && working.iter().all(|it| !it.is_closed()));
    pass(11_000).await;
    assert!(open().await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn replicas_send_the_same_fingerprints_from_before_the_call_and_after() {
    let group = Group::home().await;
    pass(4_000).await;
    let asked_at = group.serving(0).await.executed.number;
    let mut heard = vec![];
    for seat in 0..2 {
        let (mut stream, mut own) = (group.subscribe(seat, Request::Fingerprints).await, vec![]);
        while own.len() < 8 {
            let Response::Fingerprint(hash) = next(&mut stream).await else { panic!() };
            own.extend((hash.subject == FingerprintSubject::Effects).then_some(hash));
        }
        heard.push(own);
    }
    assert_eq!(heard[0], heard[1]);
    assert!(heard[0].is_sorted_by(|first, second| first.block < second.block));
    assert!(heard[0][0].block < asked_at && asked_at < heard[0][7].block);
}
