//! Asks a ledger whether the blocks at the end of a replica's log have committed.
//!
//! A replica syncs a block before it is committed, and a later leader may put another in its place. The
//! commands in it may then be refused. But a ledger whose replicas all went back to old disks replaces
//! confirmed blocks too. The two look alike, so a log is accepted or refused whole, and never cut.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use wire::BlockInfo;

use crate::backup::{STATUS_WAIT, is_running};
use crate::observers;

/// How long a running ledger has to commit or replace a block. An election takes less.
const DECISION_WAIT: Duration = Duration::from_secs(10);
const ASKING_GAP: Duration = Duration::from_millis(50);

pub(crate) enum Tail {
    /// All of the blocks are part of the ledger.
    Committed,
    /// The ledger has gone on into a later term without the last of them.
    Replaced,
    /// The ledger has gone on into a later term, and no longer has the records to tell.
    Outdated,
    /// No replica or observer that answers has gone past them, or the ledger has been restored since.
    Unchecked,
}

/// Judges a log by its `last` block, since every block before a committed one is committed too.
pub(crate) async fn judge(ledger: &client::Ledger, last: BlockInfo) -> Tail {
    let began = Instant::now();
    loop {
        let answers = Vec::from_iter(ledger.statuses(STATUS_WAIT).await.into_iter().flatten());
        let mut blocks = Vec::from_iter(answers.iter().map(|it| it.executed));
        if !is_running(&answers) {
            blocks.extend(observers::last_blocks(ledger).await);
        }
        let newest = blocks.iter().map(|it| (it.term, it.number)).max();
        match newest.filter(|it| *it >= (last.term, last.number)) {
            Some((term, _)) if term == last.term => return Tail::Committed,
            Some((term, _)) if consensus::has_skipped(last.term, term) => return Tail::Unchecked,
            Some(_) => {
                return match ledger.has_block(last).await {
                    Some(true) => Tail::Committed,
                    Some(false) => Tail::Replaced,
                    None => Tail::Outdated,
                };
            }
            None if is_running(&answers) && began.elapsed() < DECISION_WAIT => {
                sleep(ASKING_GAP).await
            }
            None => return Tail::Unchecked,
        }
    }
}
