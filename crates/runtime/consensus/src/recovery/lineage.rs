//! Keeps a backup from overwriting survivors of another history.
//!
//! Such a backup is of a rehearsal or of a history that was given up, or else the survivors were away
//! for a restore. Only an operator can tell which, so the restored replicas wait.

use store::Store;
use tokio::time::timeout;

use super::rejoin::PATIENCE;
use crate::format::skip::may_be_shared;
use crate::format::{Record, encode};
use crate::net::Traffic;
use crate::net::protocol::{Request, Response};
use crate::net::reports::{Reports, highest_log, survivors_of_another_history};
use crate::service::Service;
use crate::{Position, Seat};

/// The survivors among `all`, if the best log is a backup's that may not follow from theirs.
pub(crate) async fn survivors_at_risk(service: &Service, all: &Reports) -> Option<Vec<Seat>> {
    if let Some(survivors) = survivors_of_another_history(all) {
        return Some(survivors);
    }
    // Terms that two histories may share prove nothing, so the entries are compared. The holder of the
    // best log does that, and no leader is elected without it.
    let (node, own) = (&service.node, &all[&service.node.config.seat]);
    let survivors = all.iter().filter(|(_, it)| !it.is_restored);
    let survivors = Vec::from_iter(survivors.filter_map(|(seat, it)| Some((it.last?, *seat))));
    let &(last, seat) = survivors.iter().max()?;
    if !own.is_restored || own.last != highest_log(all) || !may_be_shared(last.term) {
        return None;
    }
    let asking = node.peers.call(seat, Traffic::Control, Request::Checksum(last));
    let follows = match timeout(PATIENCE, asking).await {
        Ok(Ok(Response::Checksum(theirs))) => checksum(&service.store, last).await == Some(theirs),
        _ => false,
    };
    (!follows).then(|| survivors.into_iter().map(|(_, seat)| seat).collect())
}

/// Of the log from `last` back to the nearest block, or else to the snapshot. Each block has its time
/// in it, so two histories differ there. Gives `None` if the store cannot give that much.
pub(crate) async fn checksum(store: &Store, last: Position) -> Option<u32> {
    let mut sum = crc32fast::Hasher::new();
    for index in (0..=last.index).rev() {
        let Some(entry) = store.read(index..index.saturating_add(1), 1).await.ok()?.pop() else {
            let saved = store.snapshot().filter(|it| it.last().index == index)?;
            sum.update(&encode(&(saved.last(), saved.header().hash)));
            break;
        };
        let record = Record::from(entry);
        sum.update(&encode(&record));
        if record.is_block() {
            break;
        }
    }
    Some(sum.finalize())
}
