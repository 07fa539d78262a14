//! Reads that take many steps.

use std::cell::RefCell;

use futures::future::{join, join_all};
use wire::stream::Consistency::Linearizable;

use crate::alice;
use crate::group::Group;
use crate::notebook::{SLOW, add, counter};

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
