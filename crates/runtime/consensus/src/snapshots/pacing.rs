//! Spreads the writing of a part over time, since a sync of the log waits for whatever the disk has queued.

use std::time::Duration;

use host::Worker;
use store::{Packed, Part, Store};
use tokio::time::{Instant, sleep_until};

/// A part takes at most this long, if its disk keeps up. A restart replays the blocks of that time too.
const SPREAD_MAX: Duration = Duration::from_millis(500);
/// Slices begin at most this far apart, so a small part is soon written.
const GAP_MAX: Duration = Duration::from_millis(25);

/// Writes `contents` on the `worker`'s thread. It pauses between slices, unless a later cut `is_waiting`.
pub(crate) async fn write_part<S: Send + 'static>(
    worker: &Worker<S>,
    store: &Store,
    contents: Packed,
    is_waiting: impl Fn() -> bool,
) -> store::Result<Part> {
    let (store, mut due) = (store.clone(), Instant::now());
    if contents.slices() <= 1 {
        return worker.run(move |_| store.write_part(contents)).await;
    }
    let gap = GAP_MAX.min(SPREAD_MAX / contents.slices() as u32);
    let mut draft = worker.run(move |_| store.begin_part(contents)).await?;
    while draft.slices_left() > 1 && !is_waiting() {
        draft = worker.run(|_| draft.write_slice().map(|()| draft)).await?;
        due += gap;
        sleep_until(due).await;
    }
    worker.run(|_| draft.finish()).await
}
