//! Upgrading replicas one at a time, and activating the next version of the rules.

use fixtures::key;
use host::simulated::World;
use tidewater_replica::Options;
use wire::stream::Consistency;
use wire::*;

use crate::group::Group;
use crate::notebook::{PREPARED, UNPREPARED, add, counter};
use crate::{HOME, VENUE, alice, pass, until};

async fn released(seed: u64, ledger: LedgerId) -> Group {
    let options = Options { version_max: Version::V3, ..Options::default() };
    Group::start(&World::new(seed), ledger, options).await
}

async fn install(group: &mut Group, seats: impl IntoIterator<Item = usize>, version: Version) {
    for place in seats {
        let seat = &mut group.seats[place];
        seat.kill();
        seat.config.options.version_max = version;
        seat.start();
        group.serving(place).await;
    }
}

async fn proposal(group: &Group, operators: usize) -> Signed {
    let operator = |index| key("operator", group.client.id(), index);
    let action = group.client.propose(Operation::Activate { version: Version::V4 }).await.unwrap();
    let signed = group.sign(&operator(0), action).await;
    (1..operators).fold(signed, |signed, index| signed.cosign(&operator(index)))
}

async fn active(group: &Group) -> u16 {
    group.client.versions().await.unwrap().value.active
}

/// Requires that the leader refuses `signed` for this `reason`, and logs nothing that 0.2.0 cannot read.
async fn assert_refused(group: &Group, signed: &Signed, reason: &str) {
    let refusal = group.client.submit(signed.clone()).await.unwrap_err().to_string();
    assert!(refusal.contains(reason), "{refusal}");
    for Record { block, .. } in group.records().await {
        assert_eq!(block.version, Version::V3);
        assert!(block.commands.iter().all(|it| it.command != signed.command));
    }
}

async fn assert_activates(group: &Group, signed: &Signed) {
    let receipt = group.client.submit(signed.clone()).await.unwrap();
    assert_eq!((&receipt.outcome, active(group).await), (&Ok(Done::Accepted), 4));
    let first = group.records().await.into_iter().find(|it| it.block.version == Version::V4);
    assert_eq!(first.unwrap().number, receipt.block);
    assert_eq!(group.client.submit(signed.clone()).await.unwrap(), receipt);
}

#[tokio::test(start_paused = true)]
async fn a_new_ledger_starts_at_the_newest_version() {
    assert_eq!(Group::home().await.records().await[0].block.version, Version::CURRENT);
}

#[tokio::test(start_paused = true)]
async fn activation_needs_three_operators_and_all_five_replicas() {
    let mut group = released(1, HOME).await;
    let signed = proposal(&group, 3).await;
    install(&mut group, 0..4, Version::V4).await;
    assert_refused(&group, &signed, "replica 4 does not support it").await;

    install(&mut group, [4], Version::V4).await;
    pass(5_000).await;
    assert_eq!(group.metric(4, "active_version").await, 3.0);
    assert_eq!(group.metric(4, "supported_version").await, 4.0);
    let short = Refusal::QuorumShort { signed: 2 }.to_string();
    assert_refused(&group, &proposal(&group, 2).await, &short).await;

    let [_, follower, ..] = group.ranks().await;
    group.seats[follower].kill();
    assert_refused(&group, &signed, &format!("replica {follower} does not answer")).await;
    install(&mut group, [follower], Version::V3).await;
    assert_refused(&group, &signed, &format!("replica {follower} does not support it")).await;

    install(&mut group, [follower], Version::V4).await;
    assert_activates(&group, &signed).await;
    install(&mut group, 0..KEYS, Version::V4).await;
    assert_eq!(group.metric(4, "active_version").await, 4.0);
}

#[tokio::test(start_paused = true)]
async fn the_venue_also_waits_for_a_majority_of_upgraded_reporters() {
    let mut group = released(1, VENUE).await;
    install(&mut group, 0..KEYS, Version::V4).await;
    let report = async |signer: SecretKey, id: u8, is_upgraded: bool| {
        let markets = vec![MarketPrice { market: MarketId(0), price: Price::whole(1) }];
        let action = Action::Report { markets, assets: vec![] };
        let (plain, now) = (RequestId([id; 16]), group.client.now().await.unwrap());
        let command = group.client.command(signer.public(), action.clone(), now);
        let request = if is_upgraded { plain.marked() } else { plain };
        group.client.submit(Command { request, action, ..command }.sign(&signer)).await.unwrap();
    };
    let (signed, third) = (proposal(&group, 3).await, key("reporter", VENUE, 2));
    for index in 0..KEYS {
        report(key("reporter", VENUE, index), 1, index < 2).await;
    }
    report(alice(), 1, true).await;
    assert_refused(&group, &signed, &third.public().to_string()).await;

    report(third, 2, true).await;
    assert_activates(&group, &signed).await;
}

#[tokio::test(start_paused = true)]
async fn a_power_cut_at_any_moment_of_an_activation_leaves_all_replicas_with_one_version() {
    for seed in 0..24 {
        let mut group = released(seed, HOME).await;
        install(&mut group, 0..KEYS, Version::V4).await;
        let (signed, ranks) = (proposal(&group, 3).await, group.ranks().await);
        let (client, copy) = (group.client.clone(), signed.clone());
        tokio::spawn(async move { client.submit(copy).await });
        pass(seed * 5).await;
        let victims = &ranks[..[1, 2, KEYS][seed as usize % 3]];
        victims.iter().for_each(|seat| group.seats[*seat].power_off());
        pass(1_000).await;
        victims.iter().for_each(|seat| group.seats[*seat].start());
        for seat in 0..KEYS {
            group.serving(seat).await;
        }

        assert_activates(&group, &signed).await;
        group.run(&alice(), add(alice().public(), 7)).await;
        for seat in 0..KEYS {
            let read =
                async || group.read(seat, alice().public(), Consistency::Linearizable).await.ok();
            assert_eq!(until("it answers", read).await, counter(7), "seed {seed}");
            assert_eq!(group.metric(seat, "active_version").await, 4.0, "seed {seed}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn activation_waits_until_every_replica_has_converted_its_state() {
    let mut group = released(1, HOME).await;
    install(&mut group, 0..KEYS, Version::V4).await;
    let ([_, follower, ..], Signed { command, .. }) =
        (group.ranks().await, proposal(&group, 1).await);
    let command = Command { deadline: command.deadline.after(Span::hours(1)), ..command };
    let [first, second, third] = [0, 1, 2].map(|index| key("operator", HOME, index));
    let signed = command.sign(&first).cosign(&second).cosign(&third);
    let (client, copy) = (group.client.clone(), signed.clone());
    let submitted = tokio::spawn(async move { client.submit(copy).await });
    while PREPARED.get() < KEYS {
        assert!(!submitted.is_finished());
        pass(1).await;
    }
    group.seats[follower].kill();
    group.client.execute(&alice(), add(alice().public(), 1)).await.unwrap();
    assert!(!submitted.is_finished());
    let refusal = submitted.await.unwrap().unwrap_err().to_string();
    assert!(refusal.contains(&format!("replica {follower} has not converted")), "{refusal}");

    // The others drop what they had prepared, so all five begin again.
    pass(61_000).await;
    install(&mut group, [follower], Version::V4).await;
    assert_activates(&group, &signed).await;
    pass(1_000).await;
    assert_eq!((PREPARED.get(), UNPREPARED.get()), (2 * KEYS, 0));
}
