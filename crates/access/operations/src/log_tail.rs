//! Asks a ledger whether the blocks at the end of a replica's log have committed.
//!
//! A replica syncs a block before it is committed, and a later leader may put another in its place. The
//! commands in it may then be refused, so a backup must not keep it.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use wire::BlockInfo;

use crate::backup::{STATUS_WAIT, is_running};

/// How long a running ledger has to commit or replace a block. An election takes less.
const DECISION_WAIT: Duration = Duration::from_secs(10);
const ASKING_GAP: Duration = Duration::from_millis(50);

pub(crate) enum Tail {
    /// Only this many of the blocks, from the first, are part of the ledger.
    Committed(usize),
    /// The ledger has gone on into a later term, and no longer has the records to tell.
    Outdated,
    /// No replica that answers has gone past them, or the ledger has been restored since.
    Unchecked,
}

/// Judges the `blocks` that follow a snapshot, oldest first.
pub(crate) async fn judge(ledger: &client::Ledger, blocks: &[BlockInfo]) -> Tail {
    let Some(last) = blocks.last() else { return Tail::Committed(0) };
    let began = Instant::now();
    loop {
        let answers = Vec::from_iter(ledger.statuses(STATUS_WAIT).await.into_iter().flatten());
        let newest = answers.iter().map(|it| (it.executed.term, it.executed.number)).max();
        match newest.filter(|it| *it >= (last.term, last.number)) {
            Some((term, _)) if term == last.term => return Tail::Committed(blocks.len()),
            Some((term, _)) if consensus::has_skipped(last.term, term) => return Tail::Unchecked,
            Some(_) => {
                return count_committed(ledger, blocks)
                    .await
                    .map_or(Tail::Outdated, Tail::Committed);
            }
            None if is_running(&answers) && began.elapsed() < DECISION_WAIT => {
                sleep(ASKING_GAP).await
            }
            None => return Tail::Unchecked,
        }
    }
}

/// Every block before a committed one is committed too. The last is tried first, as it nearly always is.
async fn count_committed(ledger: &client::Ledger, blocks: &[BlockInfo]) -> Option<usize> {
    let (mut least, mut most) = (0, blocks.len());
    let mut count = most;
    while least < most {
        match ledger.has_block(blocks[count - 1]).await? {
            true => least = count,
            false => most = count - 1,
        }
        count = (least + most).div_ceil(2);
    }
    Some(least)
}
