//! A client whose path to the leader is narrow, or leads through a follower.

use std::time::Duration;

use client::Client;
use host::simulated::{Machine, World};
use tidewater_replica::Options;
use tokio::time::timeout;
use wire::*;

use crate::cutting::{cancels, orders};
use crate::group::Group;
use crate::{VENUE, alice, pass};

async fn venue_and_gateway() -> (Group, Machine, client::Ledger) {
    let venue = Group::start(&World::new(4), VENUE, Options::default()).await;
    venue.leader().await;
    let machine = venue.world.machine("gateway");
    let gateway =
        Client::new(machine.start(), venue.seats[0].config.deployment.clone()).venue().clone();
    (venue, machine, gateway)
}

#[tokio::test(start_paused = true)]
async fn orders_on_a_narrow_path_shut_out_no_cancel_and_no_quiet_trader() {
    let (venue, machine, gateway) = venue_and_gateway().await;
    gateway.connection().await;
    machine.limit_uplink(4);
    let forward = |signed| {
        let gateway = gateway.clone();
        tokio::spawn(async move { gateway.forward_command(signed).await })
    };
    let maker = SecretKey::from_phrase("maker");
    for _ in 0..4_000 {
        forward(venue.sign(&maker, orders(INSTRUCTIONS_MAX)).await);
        pass(1).await;
    }
    let own = [venue.sign(&alice(), orders(1)).await, venue.sign(&alice(), cancels(1)).await];
    for call in own.map(forward) {
        let receipt = timeout(Duration::from_secs(3), call).await.expect("it was shut out");
        assert_ne!(receipt.unwrap().unwrap().outcome, Err(Refusal::DeadlinePassed));
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_leaves_a_frozen_follower_that_it_reached_the_leader_through() {
    for rank in 1..KEYS {
        let (venue, machine, gateway) = venue_and_gateway().await;
        let ranks = venue.ranks().await;
        venue.world.cut(&machine, &venue.seats[ranks[0]].machine);
        gateway.connection().await;
        venue.world.heal();
        pass(12_000).await;
        venue.world.cut(&machine, &venue.seats[ranks[rank]].machine);
        let cancel = gateway.submit(venue.sign(&alice(), cancels(1)).await);
        timeout(Duration::from_millis(1_800), cancel).await.expect("it stayed").unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_leaves_a_follower_that_has_lost_the_leader() {
    for rank in 1..KEYS {
        let (venue, machine, gateway) = venue_and_gateway().await;
        let ranks = venue.ranks().await;
        venue.world.cut(&machine, &venue.seats[ranks[0]].machine);
        gateway.connection().await;
        let follower = &venue.seats[ranks[rank]].machine;
        for peer in
            ranks.iter().filter(|it| **it != ranks[rank]).map(|it| &venue.seats[*it].machine)
        {
            venue.world.cut(follower, peer);
            venue.world.cut(peer, follower);
        }
        let cancel = gateway.submit(venue.sign(&alice(), cancels(1)).await);
        timeout(Duration::from_secs(3), cancel).await.expect("it stayed").unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_returns_to_the_direct_route_once_a_cut_has_healed() {
    let (venue, machine, gateway) = venue_and_gateway().await;
    let [leader, followers @ ..] = venue.ranks().await;
    venue.world.cut(&machine, &venue.seats[leader].machine);
    let detour = gateway.connection().await;
    pass(12_000).await;
    assert!(!detour.is_closed(), "it left the only route");
    venue.world.heal();
    pass(6_000).await;
    followers.iter().for_each(|it| venue.world.cut(&machine, &venue.seats[*it].machine));
    let cancel = gateway.submit(venue.sign(&alice(), cancels(1)).await);
    timeout(Duration::from_millis(100), cancel).await.expect("it kept its detour").unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_client_that_has_returned_to_the_direct_route_notices_the_next_cut() {
    let (venue, machine, gateway) = venue_and_gateway().await;
    let leader = &venue.seats[venue.leader().await].machine;
    gateway.connection().await;
    for calm in [5_500, 15_000, 5_500, 0] {
        venue.world.cut(&machine, leader);
        let cancel = gateway.submit(venue.sign(&alice(), cancels(1)).await);
        timeout(Duration::from_secs(3), cancel).await.expect("it waited").unwrap();
        venue.world.heal();
        pass(calm).await;
    }
}
