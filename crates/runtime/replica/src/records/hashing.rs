//! A replica's hash of what each second's blocks did. It is made from the checksums that their records
//! would have, so that observers can compare it with theirs.

use std::sync::Arc;
use std::time::Duration;

use host::Host;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::sleep;

use super::{encode, segment};
use crate::execute::Executed;
use crate::fingerprint::{EffectsHasher, Sink};

/// The rest between two batches, so that blocks share a wake-up. It delays only the comparison.
const REST: Duration = Duration::from_millis(25);

/// Hashes `blocks` on a thread of its own. `None` says that the state has been replaced.
pub async fn hash_effects(
    host: Host,
    mut blocks: UnboundedReceiver<Option<Arc<Executed>>>,
    sink: Sink,
) {
    let worker = host.worker("effects", (EffectsHasher::new(sink), vec![]));
    let mut batch = vec![];
    while blocks.recv_many(&mut batch, usize::MAX).await > 0 {
        let blocks = std::mem::take(&mut batch);
        worker.submit(|(hasher, record)| {
            for block in blocks {
                let Some(block) = block else {
                    hasher.forget();
                    continue;
                };
                encode(&block, record);
                hasher.add(block.head.block, segment::checksum(block.head.block.number, record));
            }
        });
        sleep(REST).await;
    }
}
