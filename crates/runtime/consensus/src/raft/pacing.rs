//! Writes a part while its cut is being made, at an even rate, so that the log never waits behind much of it.

use std::time::Duration;

use host::Worker;
use store::{Packed, Part, PartDraft, SLICE_BYTES, Store};
use tokio::time::{Instant, sleep_until};

/// A part is spread over this long, which is about what making a busy ledger's cut takes. Any longer,
/// and a restart would have more to replay. See journal/pacing-snapshots.md.
const SPREAD: Duration = Duration::from_millis(350);
/// Slices begin at most this far apart, so a small part is soon written.
const GAP_MAX: Duration = Duration::from_millis(6);

/// Writes one part after another.
pub(crate) struct Pacer {
    pub spread: Duration,
    running: Option<(PartDraft, Pace)>,
    /// How many the last part had, and so about how many the next will.
    slices: u32,
}

struct Pace {
    began: Instant,
    slices: u32,
}

impl Default for Pacer {
    fn default() -> Self {
        Self { spread: SPREAD, running: None, slices: 0 }
    }
}

impl Pacer {
    /// Writes more of a part, on the `worker`'s thread.
    pub async fn write<S: Send + 'static>(
        &mut self,
        worker: &Worker<S>,
        store: &Store,
        bytes: Packed,
    ) -> store::Result<()> {
        let (mut draft, mut pace) = match self.running.take() {
            Some(running) => running,
            None => {
                let (store, pace) = (store.clone(), Pace { began: Instant::now(), slices: 0 });
                (worker.run(move |_| store.begin_part()).await?, pace)
            }
        };
        draft.add(bytes);
        let gap = GAP_MAX.min(self.spread / self.slices.max(1));
        while draft.has_slice() {
            sleep_until(pace.began + self.spread.min(gap * pace.slices)).await;
            draft = worker.run(|_| draft.write_slice().map(|()| draft)).await?;
            pace.slices += 1;
        }
        self.running = Some((draft, pace));
        Ok(())
    }

    /// Writes the last `bytes` of a part, and syncs it.
    pub async fn finish<S: Send + 'static>(
        &mut self,
        worker: &Worker<S>,
        store: &Store,
        bytes: Packed,
    ) -> store::Result<Part> {
        if self.running.is_none() && bytes.stored_bytes() < SLICE_BYTES {
            let store = store.clone();
            return worker.run(move |_| store.write_part(bytes)).await;
        }
        self.write(worker, store, bytes).await?;
        let (draft, pace) = self.running.take().expect("it was just written to");
        self.slices = pace.slices;
        worker.run(|_| draft.finish()).await
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use host::simulated::World;
    use store::Packer;

    use super::*;
    use crate::disk::folder;

    /// How many milliseconds each part takes, if it has so many MiB and they come one at a time, `apart`.
    async fn times<const N: usize>(parts: [usize; N], apart: Duration) -> [u128; N] {
        let machine = World::new(1).machine("replica");
        machine.set_job_delay(Duration::ZERO..Duration::from_micros(1));
        let host = machine.start();
        let store = folder::open(&host, "data".as_ref()).await.unwrap().store;
        let (worker, mut pacer) = (host.worker("snapshot", ()), Pacer::default());
        let noise = Vec::from_iter((0..1 << 17).flat_map(|_| host.random.u64().to_le_bytes()));
        let (mut packer, mut times) = (Packer::default(), [0; N]);
        for (mib, time) in parts.into_iter().zip(&mut times) {
            let began = Instant::now();
            for number in 0..mib as u32 {
                sleep_until(began + apart * number).await;
                packer.write_all(&noise).unwrap();
                pacer.write(&worker, &store, packer.take().unwrap()).await.unwrap();
            }
            packer.write_all(b"end").unwrap();
            let part = pacer.finish(&worker, &store, packer.finish()).await.unwrap();
            *time = began.elapsed().as_millis();
            assert!(part.read().unwrap() == [&noise.repeat(mib)[..], b"end"].concat());
        }
        times
    }

    #[tokio::test(start_paused = true)]
    async fn a_part_is_spread_over_a_time_that_grows_with_it_up_to_a_bound() {
        assert_eq!(times([0, 2, 20, 20, 10], Duration::ZERO).await, [0, 42, 350, 346, 171]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_part_that_is_made_slowly_is_on_disk_as_soon_as_it_is_whole() {
        assert_eq!(times([4], Duration::from_millis(100)).await, [300]);
    }
}
