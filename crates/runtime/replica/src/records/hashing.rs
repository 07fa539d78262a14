//! A replica's hash of what each second's blocks did. It is made from the checksums that their records
//! would have, so that observers can compare it with theirs.

use std::sync::Arc;
use std::time::Duration;

use host::Host;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::sleep;

use super::segment::{self, Checksum};
use crate::execute::Executed;
use crate::fingerprint::{EffectsHasher, Sink};

/// The rest between two batches, so that blocks share a wake-up. It delays only the comparison.
const REST: Duration = Duration::from_millis(25);

pub enum Unhashed {
    /// Its list of `events` was encoded for the feeds, and summed while it was in the cache.
    Block { block: Arc<Executed>, events: Checksum },
    /// The state has been replaced.
    Restored,
}

/// Hashes `blocks` on a thread of its own. As a rule it is their last reader, and so frees them too.
pub async fn hash_effects(host: Host, mut blocks: UnboundedReceiver<Unhashed>, sink: Sink) {
    let worker = host.worker("effects", (EffectsHasher::new(sink), vec![]));
    let mut batch = vec![];
    while blocks.recv_many(&mut batch, usize::MAX).await > 0 {
        let blocks = std::mem::take(&mut batch);
        worker.submit(|(hasher, buffer)| {
            for block in blocks {
                match block {
                    Unhashed::Block { block, events } => {
                        hasher.add(block.head.block, checksum(&block, events, buffer));
                    }
                    Unhashed::Restored => hasher.forget(),
                }
            }
        });
        sleep(REST).await;
    }
}

/// That of the record which [`encode`](super::encode) would make.
fn checksum(block: &Executed, events: Checksum, buffer: &mut Vec<u8>) -> u32 {
    let (at, (before, after)) = (block.head.block, block.effects.around_events());
    buffer.clear();
    buffer.shrink_to(super::BUFFER_BYTES_KEPT);
    wire::append(&before, buffer);
    let before = Checksum::of(&wire::encode(&(at.number, at.term))).and(&block.bytes).and(buffer);
    buffer.clear();
    wire::append(&after, buffer);
    segment::checksum_of_parts(at.number, &[before, events.and(buffer)])
}
