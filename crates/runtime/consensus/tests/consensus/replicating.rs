//! Blocks, reads, notes and snapshots, when little goes wrong.

use bytes::Bytes;
use tidewater_consensus::{BLOCK_BYTES_MAX, Note, Refusal};
use tokio::time::{Instant, sleep};

use crate::group::{ALL, Group, fill, ms, others, short_log};

#[tokio::test(start_paused = true)]
async fn pipelined_blocks_commit_in_order_within_one_round_trip() {
    let group = Group::new(1).await;
    group.world.set_delay(ms(20)..ms(20));
    let leader = group.leader().await;
    let mut blocks = vec!["first".to_owned()];
    for number in 0..200 {
        blocks.push(number.to_string());
        group.propose(leader, &number.to_string());
        sleep(ms(1)).await;
    }
    let sent = Instant::now();
    group.until("the leader applies the last", |group| group.holds(leader, "199")).await;
    assert!(sent.elapsed() < ms(50), "{:?}", sent.elapsed());
    // Followers are told at once, not with the next heartbeat.
    group.settle(&blocks).await;
    assert!(sent.elapsed() < ms(72), "{:?}", sent.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_block_is_not_delivered_until_three_disks_hold_it() {
    let group = Group::new(2).await;
    let [a, b, c, d, e] = group.cast().await;
    group.cut(a, &[c, d, e]);
    group.propose(a, "second");
    sleep(ms(100)).await;
    assert!(!group.holds(a, "second") && !group.holds(b, "second"));
    group.mend(a, c);
    group.until("it commits", |group| group.holds(a, "second")).await;
}

#[tokio::test(start_paused = true)]
async fn a_proposal_needs_the_leader_its_term_and_a_size_within_the_limit() {
    let group = Group::new(3).await;
    let [a, b, ..] = group.cast().await;
    let term = group.status(a).term;
    let propose = |seat, term, size| group.consensus(seat).propose(term, vec![b'x'; size].into());
    assert_eq!(propose(b, term, 1), Err(Refusal::NotLeader));
    assert_eq!(propose(a, term + 1, 1), Err(Refusal::NotLeader));
    let over = BLOCK_BYTES_MAX + 1;
    assert_eq!(propose(a, term, over), Err(Refusal::BlockTooLarge(over)));
    assert_eq!(propose(a, term, BLOCK_BYTES_MAX), Ok(()));
    group.settle(&["first".to_owned(), "x".repeat(BLOCK_BYTES_MAX)]).await;

    group.consensus(a).hand_over(Some(b)).await.unwrap();
    group.until("b leads", |group| group.status(b).leading.is_some()).await;
    group.consensus(b).hand_over(Some(a)).await.unwrap();
    group.until("a leads again", |group| group.status(a).leading == Some(term + 2)).await;
    assert_eq!(propose(a, term, 1), Err(Refusal::NotLeader));
}

#[tokio::test(start_paused = true)]
async fn a_barrier_on_any_replica_covers_every_earlier_commit() {
    let group = Group::new(4).await;
    for seat in ALL {
        group.commit(&seat.to_string()).await;
        let committed = group.replica(group.leader().await).list.0.lock().position.index;
        assert_eq!(group.consensus(seat).read_barrier().await, Ok(committed));
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_cut_off_confirms_no_barrier() {
    let group = Group::new(5).await;
    let [a, b, ..] = group.cast().await;
    group.isolate(&[a, b]);
    let barriers =
        tokio::join!(group.consensus(a).read_barrier(), group.consensus(b).read_barrier());
    assert_eq!(barriers, (Err(Refusal::NoLeader), Err(Refusal::NoLeader)));
}

#[tokio::test(start_paused = true)]
async fn a_note_reaches_the_other_four_and_names_its_sender() {
    let mut group = Group::new(6).await;
    group.consensus(3).broadcast(Bytes::from("hello"));
    sleep(ms(10)).await;
    for seat in ALL {
        let note = group.replicas[usize::from(seat)].as_mut().unwrap().notes.try_recv().ok();
        assert_eq!(note, (seat != 3).then(|| Note { from: 3, bytes: "hello".into() }));
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_was_away_long_is_sent_a_snapshot() {
    let mut group = Group::tuned(7, short_log()).await;
    let [_, away, ..] = group.cast().await;
    let mut blocks = group.blocks(away);
    group.kill(away);
    fill(&group, &mut blocks, 150).await;
    group.start(away).await;
    group.settle(&blocks).await;
    assert_eq!(group.replica(away).list.0.lock().restores, 2, "its own, and then the leader's");
}

#[tokio::test(start_paused = true)]
async fn every_cut_is_a_snapshot_and_a_restart_begins_from_the_last() {
    let mut group = Group::tuned(8, short_log()).await;
    let mut blocks = group.blocks(0);
    fill(&group, &mut blocks, 100).await;
    sleep(ms(100)).await;
    let taken = ALL.map(|seat| group.consensus(seat).progress().snapshot_index);
    let last = group.consensus(0).progress().last_index;
    assert_eq!(taken, [last - last % group.cut_every; 5]);
    assert_eq!(ALL.map(|seat| group.parts(seat).len()), [crate::list::CUTS_KEPT; 5]);

    ALL.into_iter().for_each(|seat| group.kill(seat));
    group.start(0).await;
    group.until("it is sound alone", |group| group.status(0).is_sound()).await;
    assert_eq!(group.replica(0).list.0.lock().position.index, taken[0]);
    for seat in others(&[0]) {
        group.start(seat).await;
    }
    group.settle(&blocks).await;
}

#[tokio::test(start_paused = true)]
async fn a_rebuilt_follower_names_its_leader_again() {
    let group = Group::new(9).await;
    let [leader, follower, ..] = group.cast().await;
    group.consensus(follower).rebuild();
    group.commit("second").await;
    group.settle(&["first", "second"]).await;
    group.until("it names the leader", |group| group.status(follower).leader == Some(leader)).await;
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_replaces_a_wrong_state() {
    let group = Group::new(9).await;
    let leader = group.leader().await;
    group.replica(leader).list.0.lock().blocks[0] = "wrong".into();
    group.consensus(leader).rebuild();
    group.settle(&["first"]).await;
    group.commit("second").await;
    group.settle(&["first", "second"]).await;
}
