//! Gives a file that cannot be read every chance, until the group is known to do without it.
//!
//! The error may pass, and on shared storage all five may have it at once. So the store sets nothing
//! aside until the replica has a floor, and meanwhile counts as a lost disk. The roster must be written
//! before then, so its unreadable file is set aside, and read from there.

use std::io;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::disk::memo;
use crate::node::Node;
use crate::service::Service;

/// The pause between two readings of the folder is this, or `GAP_TIMES` as long as the last took.
const GAP: Duration = Duration::from_secs(1);
const GAP_TIMES: u32 = 4;

#[derive(Debug, thiserror::Error)]
#[error("the folder can be read again")]
pub(crate) struct Passed;

impl Passed {
    pub fn caused(error: &io::Error) -> bool {
        error.get_ref().is_some_and(|cause| cause.is::<Self>())
    }
}

/// Waits for `floor`, but fails with [`Passed`] if the folder should be opened again instead.
pub(crate) async fn unless_passed<T>(
    Service { node, store, .. }: &Service,
    floor: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let passed = async {
        let mut took = Duration::ZERO;
        loop {
            sleep(GAP.max(GAP_TIMES * took)).await;
            let began = Instant::now();
            if store.has_read_error_passed().await {
                return;
            }
            took = began.elapsed();
        }
    };
    let floor = tokio::select! {
        biased;
        floor = floor => Some(floor?),
        () = passed, if store.is_repair_postponed() => None,
        () = recover_roster(node) => None,
    };
    match floor {
        Some(floor) if !store.has_read_error_passed().await => Ok(floor),
        _ => Err(io::Error::other(Passed)),
    }
}

/// Ends once a memo that was set aside has shown that this folder is newer than it seemed.
///
/// That memo may be all that shows another folder to be old. So its other news is recorded first, and
/// the caller then opens the folder again, which voids any rounds of reports that are under way.
async fn recover_roster(node: &Node) {
    let roster = &node.roster;
    loop {
        sleep(GAP).await;
        if !node.has_former_folder() {
            continue;
        }
        let config = node.config.clone();
        let read = node.in_folder(move |folder| Ok(memo::read_set_aside(folder, &config))).await;
        let memos = read.unwrap_or_default();
        let admitted = memos.iter().map(|it| it.own_admitted).max().unwrap_or_default();
        if admitted > roster.recorded().own_admitted {
            memos
                .iter()
                .for_each(|it| roster.learn_seats(&it.members, it.incarnations, it.admitted));
            roster.all_recorded().await;
            return roster.learn_own_admitted(admitted);
        }
    }
}
