//! Random histories that are killed or lose power in the middle of any disk operation, recovery's
//! own included, checked against a plain model.

use host::Random;
use host::simulated::DiskFault;
use tidewater_store::{Entry, LogId, Result, Store};

use crate::rig::*;

#[derive(Clone, Debug, Default, PartialEq)]
struct Model {
    vote: Option<Vec<u8>>,
    purged: Option<LogId>,
    snapshot: Option<LogId>,
    parts: Vec<Vec<u8>>,
    entries: Vec<Entry>,
}

impl Model {
    async fn of(store: &Store) -> Result<Self> {
        let snapshot = store.snapshot().map(|snapshot| snapshot.last());
        let entries = store.read(0..u64::MAX, u64::MAX).await?;
        let parts = store.snapshot().as_ref().map_or(Ok(Vec::new()), read_parts)?;
        Ok(Self { vote: store.vote(), purged: store.purged(), snapshot, parts, entries })
    }

    /// Makes one change to both, and waits for the store to complete it.
    async fn step(&mut self, store: &Store, random: &Random, term: u64) -> Result<()> {
        let last = self.entries.last().map(|entry| entry.id).or(self.purged);
        let next = last.map_or(0, |last| last.index + 1);
        let settled = self.snapshot.map_or(0, |last| last.index + 1);
        match (random.range(0..10), last, self.snapshot) {
            (0, ..) => {
                self.vote = Some(term.to_le_bytes().to_vec());
                store.save_vote(term.to_le_bytes().to_vec()).await
            }
            (1, ..) => {
                let from = random.range(settled..next + 1);
                self.entries.retain(|entry| entry.id.index < from);
                store.truncate(from).await
            }
            (2, Some(last), _) => {
                self.snapshot = Some(last);
                let (kept, bytes) = (random.range(0..4) as usize, random.bytes::<700>());
                self.parts.drain(..self.parts.len().saturating_sub(kept));
                self.parts.push(bytes.to_vec());
                extend_snapshot(store, last, self.parts.len() - 1, &bytes).await
            }
            (3, _, Some(through)) => {
                self.purged = Some(through);
                self.entries.retain(|entry| entry.id.index > through.index);
                store.purge(through).await
            }
            _ => {
                let added = entries(term, next..next + random.range(1..12));
                self.entries.extend(added.clone());
                append(store, added).await
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_crash_loses_a_completed_change_or_looks_like_damage() {
    let mut torn_writes = 0;
    for seed in 0..1_500 {
        let (machine, random) = (machine(seed), Random::from_seed(seed));
        found(&machine).await;
        let (mut completed, mut attempted) = (Model::default(), Model::default());
        let mut witnessed = true;
        for term in 0..20 {
            let fault = *random.pick(&[DiskFault::Kill, DiskFault::PowerOff]);
            machine.fail_disk_after(random.range(0..120), fault);
            let run = async {
                let (store, recovery) = try_open(&machine).await?;
                assert_eq!(recovery.damage, None, "seed {seed}");
                assert!(!witnessed || recovery.condition == SOUND, "seed {seed}: {recovery:?}");
                torn_writes += u32::from(recovery.torn_write);
                let held = Model::of(&store).await?;
                assert!(held == completed || held == attempted, "seed {seed}: {held:?}");
                assert_eq!(part_names(&machine).len(), held.parts.len(), "seed {seed}");
                (completed, attempted) = (held.clone(), held);
                store.vouch(None).await?;
                witnessed = true;
                loop {
                    attempted.step(&store, &random, term).await?;
                    completed = attempted.clone();
                }
            };
            let Err::<(), tidewater_store::Error>(error) = run.await else { unreachable!() };
            assert!(!machine.is_running(), "seed {seed}: {error}");
            witnessed &= fault == DiskFault::Kill;
        }
    }
    assert!(torn_writes > 20, "only {torn_writes} writes were torn");
}
