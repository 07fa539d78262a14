//! Guards against a made-up history in which a retired key still holds its seat.
//!
//! A restored ledger goes on from the best log among the five. A liar could offer the backup's log
//! with one more block, attested by itself and by a key that was retired after the backup. Nothing
//! in the state tells that block from a true one, so no verdict can. But a replica that knows more
//! than its state checks those trades itself, and stops before it would run a forged one.

use std::sync::{Arc, OnceLock};

use consensus::{Position, Status};
use ledger::CheckedBlock;
use tokio::sync::watch;
use wire::{Attester, ReplicaInfo, Restore, Verified, all_verify};

/// Replication's status, once replication has started.
pub type LateStatus = Arc<OnceLock<watch::Receiver<Status>>>;

/// Whether `block` has a forged trade that the `trusted` attesters would pass, although one of them
/// may have been retired: a restore has come since the block, or the `file` lists a later holder.
pub fn has_suspect_forgery(
    (position, block): (Position, &CheckedBlock),
    trusted: &[Attester],
    file: &[ReplicaInfo],
    status: &LateStatus,
) -> bool {
    let term = status.get().map_or(0, |status| status.borrow().term);
    // A lower term means that the vote is not known yet.
    let may_precede_restore = term < position.term || Restore::is_between(position.term, term);
    let is_suspect =
        |it: &Attester| may_precede_restore || file[it.replica.index()].generation > it.generation;
    if !trusted.iter().any(is_suspect) {
        return false;
    }
    let rests_on_suspect = |trade: &&Verified| {
        let believed = trade.attesters().filter(|by| by.iter().all(|it| trusted.contains(it)));
        believed.is_some_and(|by| by.iter().any(is_suspect))
    };
    let trades = block.commands.iter().flatten().filter(rests_on_suspect);
    let trades = Vec::from_iter(trades.map(|it| (it.signed(), it.command().signing_bytes())));
    !all_verify(trades.iter().map(|(it, bytes)| (it.command.signer, &bytes[..], it.signature)))
}
