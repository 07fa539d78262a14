//! No single replica can hand a peer a made-up snapshot, and an honest one needs no help to be believed.

use std::collections::BTreeMap;
use std::path::Path;

use store::{Header, Snapshot, Store};
use tidewater_consensus::Seat;
use tokio::time::sleep;

use crate::group::{FOLDER, Group, fill, holder, ms, short_log};
use crate::list::hash;

/// Restarts `liar` with a false first block in its snapshot, under the header that `forge` makes of
/// the true header and the false hash, and has it lead.
async fn lead_with_a_lie(group: &mut Group, liar: Seat, forge: Forge) {
    let mut blocks = group.blocks(liar);
    group.kill(liar);
    let host = group.machine(liar).start();
    let (store, _) = Store::open(&host, Path::new(FOLDER), Default::default()).await.unwrap();
    let header = store.snapshot().unwrap().header().clone();
    // Entry 1 is the first leader's blank.
    blocks.truncate(header.last.index as usize - 1);
    blocks[0] = "false".into();
    let rows = (0_usize, BTreeMap::from_iter(blocks.iter().enumerate()));
    let part = store.write_part(&borsh::to_vec(&rows).unwrap()).unwrap();
    store.install_snapshot(Snapshot::new(forge(header, hash(&blocks)), vec![part])).await.unwrap();
    store.close().await.unwrap();

    group.kill(liar);
    group.start(liar).await;
    group.until("the liar has rejoined", |group| group.status(liar).is_sound()).await;
    while group.status(liar).leading.is_none() {
        _ = group.consensus(group.leader().await).hand_over(Some(liar)).await;
        sleep(ms(100)).await;
    }
    assert_eq!(group.blocks(liar)[0], "false");
}

type Forge = fn(Header, [u8; 32]) -> Header;

#[tokio::test(start_paused = true)]
async fn a_leaders_made_up_snapshot_is_refused_with_a_false_hash_or_with_none() {
    let forgeries: [Forge; 2] = [
        |header, hash| Header { hash: Some(hash), ..header },
        |header, _| Header { hash: None, ..header },
    ];
    for forge in forgeries {
        let mut group = Group::tuned(7, short_log()).await;
        let ([_, liar, away, ..], mut blocks) = (group.cast().await, group.blocks(0));
        group.kill(away);
        fill(&group, &mut blocks, 90).await;
        sleep(ms(500)).await;
        lead_with_a_lie(&mut group, liar, forge).await;

        group.start(away).await;
        sleep(ms(5_000)).await;
        assert_eq!(group.replica(away).list.0.lock().restores, 1, "only its own snapshot");
        group.kill(liar);
        group.until("it has the true state", |group| group.blocks(away) == blocks).await;
    }
}

/// The false hash, with the signatures that the holders of `seats` would give it in `group`.
fn signed(mut header: Header, hash: [u8; 32], group: &str, seats: [Seat; 2]) -> Header {
    let position = (header.last.term, header.last.index);
    let statement = borsh::to_vec(&("tidewater snapshot", group, position, hash)).unwrap();
    for (identity, member) in seats.map(|seat| holder(seat, 0)) {
        header.meta.extend(borsh::to_vec(&(member.key, identity.sign(&statement))).unwrap());
    }
    Header { hash: Some(hash), ..header }
}

#[tokio::test(start_paused = true)]
async fn signatures_on_a_snapshot_count_only_for_their_own_group_and_once_for_each_seat() {
    let forgeries: [(Forge, bool); 3] = [
        (|header, hash| signed(header, hash, "another", [0, 1]), false),
        (|header, hash| signed(header, hash, "test", [0, 0]), false),
        (|header, hash| signed(header, hash, "test", [0, 1]), true),
    ];
    for (forge, is_taken) in forgeries {
        let mut group = Group::tuned(7, short_log()).await;
        let ([_, liar, away, ..], mut blocks) = (group.cast().await, group.blocks(0));
        group.kill(away);
        fill(&group, &mut blocks, 90).await;
        sleep(ms(500)).await;
        lead_with_a_lie(&mut group, liar, forge).await;

        group.start(away).await;
        sleep(ms(5_000)).await;
        assert_eq!(group.replica(away).list.0.lock().restores > 1, is_taken);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restarted_leader_alone_brings_up_two_followers_that_need_its_snapshot() {
    let mut group = Group::tuned(8, short_log()).await;
    let ([a, b, c, d, e], mut blocks) = (group.cast().await, group.blocks(0));
    [d, e].into_iter().for_each(|seat| group.kill(seat));
    fill(&group, &mut blocks, 90).await;
    [a, b, c].into_iter().for_each(|seat| group.kill(seat));
    for seat in [a, d, e] {
        group.start(seat).await;
    }
    group.settle(&blocks).await;
    assert_eq!([d, e].map(|seat| group.replica(seat).list.0.lock().restores), [2, 2]);
}

#[tokio::test(start_paused = true)]
async fn holders_that_are_known_to_be_replaced_sign_for_no_snapshot() {
    let mut group = Group::tuned(9, short_log()).await;
    let ([_, away, others @ ..], mut blocks) = (group.cast().await, group.blocks(0));
    group.kill(away);
    fill(&group, &mut blocks, 90).await;
    sleep(ms(500)).await;
    group.isolate(&[away]);
    group.start(away).await;
    // To this replica, all signers but the leader now have retired keys, even if it hears of those again.
    for (seat, generation) in others.into_iter().flat_map(|seat| [(seat, 1), (seat, 0)]) {
        group.consensus(away).trust(seat, &holder(seat, generation).1);
    }
    group.heal();
    sleep(ms(5_000)).await;
    assert_ne!(group.blocks(away), blocks);
    assert_eq!(group.replica(away).list.0.lock().restores, 1, "only its own snapshot");
}
