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
    running(Version::V5, seed, ledger).await
}

async fn running(version_max: Version, seed: u64, ledger: LedgerId) -> Group {
    Group::start(&World::new(seed), ledger, Options { version_max, ..Options::default() }).await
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
    let action = group.client.propose(Operation::Activate { version: Version::V6 }).await.unwrap();
    let signed = group.sign(&operator(0), action).await;
    (1..operators).fold(signed, |signed, index| signed.cosign(&operator(index)))
}

async fn active(group: &Group) -> u16 {
    group.client.versions().await.unwrap().value.active
}

/// Requires that the leader refuses `signed` for this `reason`, and logs nothing that the last release cannot read.
async fn assert_refused(group: &Group, signed: &Signed, reason: &str) {
    let refusal = group.client.submit(signed.clone()).await.unwrap_err().to_string();
    assert!(refusal.contains(reason), "{refusal}");
    for Record { block, .. } in group.records().await {
        assert_eq!(block.version, Version::V5);
        assert!(block.commands.iter().all(|it| it.command != signed.command));
    }
}

async fn assert_activates(group: &Group, signed: &Signed) {
    let receipt = group.client.submit(signed.clone()).await.unwrap();
    assert_eq!((&receipt.outcome, active(group).await), (&Ok(Done::Accepted), 6));
    let first = group.records().await.into_iter().find(|it| it.block.version == Version::V6);
    assert_eq!(first.unwrap().number, receipt.block);
    assert_eq!(group.client.submit(signed.clone()).await.unwrap(), receipt);
}

#[tokio::test(start_paused = true)]
async fn a_new_ledger_starts_at_the_newest_version() {
    assert_eq!(Group::home().await.records().await[0].block.version, Version::CURRENT);
}

#[tokio::test(start_paused = true)]
async fn a_ledger_of_version_3_moves_to_version_5_when_it_is_restarted() {
    let mut group = running(Version::V3, 1, VENUE).await;
    group.run(&alice(), add(alice().public(), 7)).await;
    assert_eq!(active(&group).await, 3);
    for seat in &mut group.seats {
        seat.kill();
        seat.config.options.version_max = Version::CURRENT;
    }
    group.seats.iter_mut().for_each(|seat| seat.start());
    for seat in 0..KEYS {
        group.serving(seat).await;
    }
    group.run(&alice(), add(alice().public(), 1)).await;
    assert_eq!(active(&group).await, 5);
    let read = group.read(0, alice().public(), Consistency::Linearizable).await;
    assert_eq!(read.ok(), Some(counter(8)));
    assert_activates(&group, &proposal(&group, 3).await).await;
}

#[tokio::test(start_paused = true)]
async fn a_ledger_of_version_4_stays_there_and_cannot_skip_version_5() {
    let mut group = running(Version::V4, 1, VENUE).await;
    install(&mut group, 0..KEYS, Version::CURRENT).await;
    let refusal = group.client.submit(proposal(&group, 3).await).await.unwrap_err().to_string();
    assert!(refusal.contains("only version 5 can be activated"), "{refusal}");
    assert_eq!(active(&group).await, 4);
}

#[tokio::test(start_paused = true)]
async fn activation_needs_three_operators_and_all_five_replicas() {
    let mut group = released(1, HOME).await;
    let signed = proposal(&group, 3).await;
    install(&mut group, 0..4, Version::V6).await;
    assert_refused(&group, &signed, "replica 4 does not support it").await;

    install(&mut group, [4], Version::V6).await;
    pass(5_000).await;
    assert_eq!(group.metric(4, "active_version").await, 5.0);
    assert_eq!(group.metric(4, "supported_version").await, 6.0);
    let short = Refusal::QuorumShort { signed: 2 }.to_string();
    assert_refused(&group, &proposal(&group, 2).await, &short).await;

    let [_, follower, ..] = group.ranks().await;
    group.seats[follower].kill();
    assert_refused(&group, &signed, &format!("replica {follower} does not answer")).await;
    install(&mut group, [follower], Version::V5).await;
    assert_refused(&group, &signed, &format!("replica {follower} does not support it")).await;

    install(&mut group, [follower], Version::V6).await;
    assert_activates(&group, &signed).await;
    install(&mut group, 0..KEYS, Version::V6).await;
    assert_eq!(group.metric(4, "active_version").await, 6.0);
}

#[tokio::test(start_paused = true)]
async fn a_power_cut_at_any_moment_of_an_activation_leaves_all_replicas_with_one_version() {
    for seed in 0..24 {
        let mut group = released(seed, HOME).await;
        install(&mut group, 0..KEYS, Version::V6).await;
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
            assert_eq!(group.metric(seat, "active_version").await, 6.0, "seed {seed}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn activation_waits_until_every_replica_has_converted_its_state() {
    let mut group = released(1, HOME).await;
    install(&mut group, 0..KEYS, Version::V6).await;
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
    install(&mut group, [follower], Version::V6).await;
    assert_activates(&group, &signed).await;
    pass(1_000).await;
    // Nothing waits for an observer, so it converts only as it executes the activation.
    assert_eq!((PREPARED.get(), UNPREPARED.get()), (2 * KEYS, group.observers.len()));
}

#[tokio::test(start_paused = true)]
async fn a_saved_command_stays_out_of_the_log_until_version_6() {
    let mut group = released(1, HOME).await;
    install(&mut group, 0..KEYS, Version::V6).await;
    let (signer, action) =
        (alice().public(), Action::Cover { asset: AssetId(0), amount: Amount(1) });
    let draft = group.client.draft_saved(signer, action, DEADLINE_MAX).await;
    assert_eq!(draft.unwrap_err().code(), "not_activated");

    let command = group.sign(&alice(), add(signer, 7)).await.command;
    let near = Command { request: command.request.saved_after(None), ..command };
    let far = Command { deadline: near.deadline.after(Span::hours(1)), ..near.clone() };
    assert!(near.is_saved());
    assert_refused(&group, &near.sign(&alice()), "version 6").await;
    assert_refused(&group, &far.sign(&alice()), "cannot run yet").await;
}

#[tokio::test(start_paused = true)]
async fn a_restored_ledger_of_older_rules_is_closed_with_no_proposal_and_three_replicas() {
    for version in [Version::V4, Version::V5] {
        let mut group = running(version, 1, HOME).await;
        install(&mut group, 0..KEYS, Version::CURRENT).await;
        pass(5_000).await;
        assert_eq!(active(&group).await, version.number());
        group.seats.iter_mut().for_each(crate::group::Seat::power_off);
        for seat in &mut group.seats[..3] {
            seat.start_restored().await;
        }
        until("it runs version 6", async || (active(&group).await == 6).then_some(())).await;
        pass(120_000).await;
        let transfer = group.run(&alice(), add(alice().public(), 1)).await;
        assert_eq!((transfer.outcome, active(&group).await), (Err(Refusal::CLOSED), 6));
    }
}
