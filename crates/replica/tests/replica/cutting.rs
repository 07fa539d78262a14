//! What the leader puts in a block, and in what order.

use futures::future::join_all;
use host::simulated::World;
use tidewater_replica::Options;
use wire::stream::{Request, Response};
use wire::*;

use crate::group::Group;
use crate::notebook::add;
use crate::{VENUE, alice, pass};

#[tokio::test(start_paused = true)]
async fn a_signers_commands_stay_in_order_as_suspicion_of_their_connection_begins_and_ends() {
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

#[tokio::test(start_paused = true)]
async fn a_block_takes_commands_by_their_steps_however_short_they_are() {
    let venue = Group::start(&World::new(4), VENUE, Options::default()).await;
    let connection = venue.connect(venue.leader().await).await;
    let instructions = vec![Instruction::CancelAll { market: None }; INSTRUCTIONS_MAX];
    let mut requests = vec![];
    for _ in 0..300 {
        let trade = Action::Trade { account: None, instructions: instructions.clone() };
        requests.push(Request::Submit(venue.sign(&alice(), trade).await));
    }
    join_all(requests.iter().map(|request| connection.call(request)).collect::<Vec<_>>()).await;
    let records = venue.records().await;
    let counts = || records.iter().map(|record| record.block.commands.len());
    assert_eq!((counts().sum::<usize>(), counts().max()), (300, Some(11)));
    assert_eq!(records.iter().map(|record| record.block.allowance).max(), Some(512));
}
