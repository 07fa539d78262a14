//! Reads that take many steps, or wait for the thread that finishes them.

use std::cell::RefCell;

use futures::future::{join, join_all};
use wire::stream::Consistency::{Committed, Linearizable};
use wire::stream::Request;
use wire::{Query, Role};

use crate::group::{Group, Seat};
use crate::held::Held;
use crate::notebook::{SLOW, add, counter};
use crate::{alice, pass};

#[tokio::test(start_paused = true)]
async fn slow_reads_hold_up_no_block_and_no_other_read_and_all_are_answered() {
    let (group, me) = (Group::home().await, alice().public());
    group.run(&alice(), add(SLOW, 2_000)).await;
    let (leader, answers) = (group.leader().await, RefCell::new(vec![]));
    let read = async |owner| {
        let view = group.read(leader, owner, Linearizable).await;
        answers.borrow_mut().push(view.unwrap());
    };
    let others = async {
        group.run(&alice(), add(me, 5)).await;
        read(me).await;
    };
    join(join_all([SLOW; 9].map(&read)), others).await;
    assert_eq!(answers.take(), [vec![counter(5)], vec![counter(2_000); 9]].concat());
}

#[tokio::test(start_paused = true)]
async fn connections_take_turns_at_the_thread_that_finishes_answers() {
    let mut group = Group::home().await;
    let thread = Held::restart(&mut group.seats[2], "query");
    group.serving(2).await;
    thread.hold();
    let query = Request::Query { query: Query::Listings, consistency: Committed };
    let (busy, quiet) = (group.connect(2).await, group.connect(2).await);
    let mut flood = vec![];
    for _ in 0..20 {
        flood.push(busy.call(&query));
        pass(10).await;
    }
    let answer = tokio::spawn(quiet.call(&query));
    for _ in 0..2 {
        pass(10).await;
        thread.step();
    }
    pass(10).await;
    assert!(answer.is_finished());
}

/// Restores four replicas to before Alice's counter was 3, while the fifth is cut off.
async fn restore_without_the_fifth(group: &mut Group) {
    let backups = Vec::from_iter(group.seats.iter().map(|seat| seat.machine.disk_image()));
    group.run(&alice(), add(alice().public(), 3)).await;
    pass(500).await;
    group.isolate(4);
    group.seats[..4].iter_mut().for_each(Seat::power_off);
    for (seat, backup) in group.seats[..4].iter_mut().zip(&backups) {
        seat.machine.restore_disk(backup);
        seat.start_restored().await;
    }
    group.serving(0).await;
}

#[tokio::test(start_paused = true)]
async fn a_survivor_that_drops_what_a_restore_gave_up_has_not_diverged() {
    let (mut group, me) = (Group::home().await, alice().public());
    let thread = Held::restart(&mut group.seats[4], "execute");
    group.serving(4).await;
    restore_without_the_fifth(&mut group).await;
    thread.hold();
    group.world.heal();
    pass(3_000).await;
    let role = group.status(4).await.unwrap().role;
    assert!(matches!(role, Role::InDoubt | Role::CatchingUp), "{role:?}");
    thread.release();
    group.serving(4).await;
    assert_eq!(group.read(4, me, Committed).await, Ok(counter(0)));
}

/// A known limit: to a replica that is cut off, a restore looks like any other silence.
#[tokio::test(start_paused = true)]
async fn a_survivor_serves_lost_blocks_only_to_committed_reads_and_only_while_it_is_cut_off() {
    let (mut group, me) = (Group::home().await, alice().public());
    restore_without_the_fifth(&mut group).await;
    assert_eq!(group.read(0, me, Linearizable).await, Ok(counter(0)));
    assert!(group.read(4, me, Linearizable).await.is_err());
    assert_eq!(group.read(4, me, Committed).await, Ok(counter(3)));
    group.world.heal();
    pass(3_000).await;
    assert_ne!(group.read(4, me, Committed).await, Ok(counter(3)));
}
