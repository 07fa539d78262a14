//! A leader that answers heartbeats, but cannot do a leader's work, loses its place. Others keep it.

use std::io;
use std::sync::Arc;

use futures::future::BoxFuture;
use host::{Host, Listener, Net, Stream};
use tokio::time::{Duration, timeout};
use wire::{Operation, ReplicaId};

use crate::group::Group;
use crate::held::Held;
use crate::notebook::add;
use crate::overload::bulky;
use crate::{alice, pass, until};

async fn assert_served(running: impl Future<Output = client::Result<impl std::fmt::Debug>>) {
    let ran = timeout(Duration::from_secs(20), running).await;
    assert!(matches!(ran, Ok(Ok(_))), "the sick leader kept its place: {ran:?}");
}

async fn hand_over(group: &Group, to: usize) {
    group.operate(Operation::HandOver { to: ReplicaId(to as u8) }).await.unwrap();
    until("it leads", async || (group.leader().await == to).then_some(())).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_records_hang_early_in_its_term_is_replaced() {
    let mut group = Group::home().await;
    let [_, sick, ..] = group.ranks().await;
    Held::restart(&mut group.seats[sick], "record-write").hold();
    group.serving(sick).await;
    hand_over(&group, sick).await;
    let command = group.sign(&alice(), bulky()).await;
    for _ in 0..900 {
        assert_served(group.client.submit(command.clone())).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_clients_cannot_reach_is_replaced() {
    let mut group = Group::home().await;
    let (sick, clients) = (group.leader().await, group.world.machine("other clients"));
    group.world.cut(&clients, &group.seats[sick].machine);
    let client = client::Client::new(clients.start(), group.seats[0].config.deployment.clone());
    group.client = client.ledger(crate::HOME).unwrap().clone();
    assert_served(group.client.execute(&alice(), add(alice().public(), 1))).await;
}

/// A network on which this address is bound where nobody dials.
struct Undialled(Arc<dyn Net>, String);

impl Net for Undialled {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        self.0.connect(address)
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        self.0.listen(if address == self.1 { "nowhere:1" } else { address })
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_its_peers_cannot_dial_is_replaced() {
    let mut group = Group::home().await;
    // It has the longest log, and stands first.
    hand_over(&group, 0).await;
    group.seats.iter_mut().for_each(crate::group::Seat::kill);
    let (seat, others) = group.seats.split_first_mut().unwrap();
    let (host, address) = (seat.machine.start(), seat.config.for_consensus().unwrap().listen);
    seat.start_on(Host { net: Arc::new(Undialled(host.net, address)), ..host });
    others.iter_mut().for_each(crate::group::Seat::start);
    pass(2_000).await;
    assert_served(group.client.execute(&alice(), add(alice().public(), 1))).await;
}
