//! One bound on the large answers that wait for their readers, over all connections. Large requests
//! that are still arriving have another of the same kind.
//!
//! When there is no room, readers who have been at their answer for a while lose their connections,
//! oldest first. If all have only just begun, the newcomer is refused as `overloaded`.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use wire::Refusal;

use crate::limits::{LARGE_ANSWER_GRACE, LARGE_ANSWERS_BYTES_MAX, UNSENT_BYTES_PAUSE};

#[derive(Clone, Default)]
pub(crate) struct Unsent(Arc<Mutex<Answers>>);

#[derive(Default)]
struct Answers {
    /// Oldest first.
    waiting: BTreeMap<u64, Waiting>,
    bytes: usize,
    last_id: u64,
}

struct Waiting {
    bytes: usize,
    since: Instant,
    connection: CancellationToken,
}

/// Room for one answer, until this is dropped.
pub struct Room(Unsent, u64);

impl Unsent {
    /// Makes room for `bytes` on the connection that cancelling `connection` would end. A small
    /// answer needs none.
    pub fn reserve(
        &self,
        bytes: usize,
        connection: &CancellationToken,
    ) -> Result<Option<Room>, Refusal> {
        if bytes <= UNSENT_BYTES_PAUSE {
            return Ok(None);
        }
        let answers = &mut *self.0.lock();
        // An answer takes at most half of what is free, so the largest never shut out the rest.
        while answers.bytes + 2 * bytes > LARGE_ANSWERS_BYTES_MAX
            && let Some(oldest) = answers.waiting.first_entry()
        {
            if oldest.get().since.elapsed() < LARGE_ANSWER_GRACE {
                return Err(Refusal::Overloaded);
            }
            answers.bytes -= oldest.get().bytes;
            oldest.remove().connection.cancel();
        }
        answers.last_id += 1;
        answers.bytes += bytes;
        let waiting = Waiting { bytes, since: Instant::now(), connection: connection.clone() };
        answers.waiting.insert(answers.last_id, waiting);
        Ok(Some(Room(self.clone(), answers.last_id)))
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        let Self(unsent, id) = self;
        let answers = &mut *unsent.0.lock();
        answers.bytes -= answers.waiting.remove(id).map_or(0, |waiting| waiting.bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUARTER: usize = LARGE_ANSWERS_BYTES_MAX / 4;

    #[tokio::test(start_paused = true)]
    async fn slow_readers_make_way_oldest_first_once_their_grace_is_over() {
        let unsent = Unsent::default();
        let readers: [CancellationToken; 4] = Default::default();
        let reserve = |reader: usize, bytes| unsent.reserve(bytes, &readers[reader]);
        let cut_off = || readers.each_ref().map(CancellationToken::is_cancelled);
        let mut rooms: Vec<_> = (0..3).map(|reader| reserve(reader, QUARTER).unwrap()).collect();
        assert_eq!(reserve(3, QUARTER).err(), Some(Refusal::Overloaded));
        assert!(reserve(3, QUARTER / 2).is_ok());
        assert_eq!(cut_off(), [false; 4]);

        tokio::time::advance(LARGE_ANSWER_GRACE).await;
        rooms.push(reserve(3, QUARTER).unwrap());
        assert_eq!(cut_off(), [true, false, false, false]);
        drop(rooms);
        assert_eq!(unsent.0.lock().bytes, 0);
        assert!(reserve(3, 8 * QUARTER).is_ok(), "an answer of any size is sent when it is alone");
    }
}
