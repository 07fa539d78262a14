//! An experiment: the leader and one follower check each block, and that follower vouches for it.
//!
//! `TIDEWATER_ORIGIN=vouch` turns it on. The four followers take turns by log index. A vouch names
//! the entry's hash, and counts only for an entry of the present term and from a replica that does
//! not lead it. A replica checks whatever nobody has vouched for in time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use consensus::{Consensus, Position, Seat};
use futures::FutureExt;
use futures::future::Either;
use parking_lot::Mutex;
use tokio::sync::watch;
use wire::Hash;

use super::checker::{Checker, Checking};
use crate::peers::Note;

const PATIENCE: Duration = Duration::from_millis(20);
/// Nobody waits for a voucher that has been silent for this many microseconds.
const SILENCE_MAX: u64 = 100_000;
/// Checking a smaller block takes less than hearing of it.
const BYTES_MIN: usize = 1 << 10;
const VOUCHES_MAX: usize = 4_096;

static IS_ON: LazyLock<bool> =
    LazyLock::new(|| std::env::var("TIDEWATER_ORIGIN").is_ok_and(|it| it == "vouch"));

#[derive(Default)]
pub struct Vouching {
    pub consensus: OnceLock<Consensus>,
    heard_at: [AtomicU64; 5],
    vouches: Mutex<Vouches>,
}

#[derive(Default)]
struct Vouches {
    by_name: BTreeMap<(Seat, Hash), watch::Sender<bool>>,
    order: VecDeque<(Seat, Hash)>,
}

impl Vouching {
    pub fn hear(&self, from: Seat, hash: Hash, now: u64) {
        self.heard_at[usize::from(from)].store(now, Relaxed);
        self.vouch(from, hash).send_replace(true);
    }

    fn vouch(&self, from: Seat, hash: Hash) -> watch::Sender<bool> {
        let Vouches { by_name, order } = &mut *self.vouches.lock();
        if order.len() > VOUCHES_MAX {
            by_name.remove(&order.pop_front().unwrap());
        }
        let new = || {
            order.push_back((from, hash));
            watch::Sender::new(false)
        };
        by_name.entry((from, hash)).or_insert_with(new).clone()
    }

    pub fn start(
        self: &Arc<Self>,
        checker: &Arc<Checker>,
        position: Position,
        bytes: &Bytes,
    ) -> Option<Checking> {
        let consensus =
            self.consensus.get().filter(|_| *IS_ON && bytes.len() >= BYTES_MIN)?.clone();
        let status = consensus.status().borrow().clone();
        let leader = status.leader.filter(|_| status.term == position.term)?;
        let voucher = (leader + 1 + (position.index % 4) as u8) % 5;
        let (own, job_checker, bytes) = (self.clone(), checker.clone(), bytes.clone());
        let task = if voucher == checker.replica.0 {
            let checking = checker.start(bytes.clone());
            tokio::spawn(async move {
                let hash = Hash::of(&[&bytes]);
                let whole = checking.first_job.await.complete().await;
                if whole.block.commands.iter().all(Result::is_ok) {
                    consensus.broadcast(wire::encode(&Note::Vouch(hash)).into());
                }
                whole
            })
        } else {
            let heard_at = self.heard_at[usize::from(voucher)].load(Relaxed);
            if checker.host.clock.boot_micros() - heard_at > SILENCE_MAX {
                return None;
            }
            let (hashed, trusting) = (bytes.clone(), checker.clone());
            let early = checker.host.compute(move || {
                (Hash::of(&[&hashed]), trusting.check(trusting.sift(hashed, true)))
            });
            tokio::spawn(async move {
                let (hash, trusted) = early.await;
                let mut vouch = own.vouch(voucher, hash).subscribe();
                let waited = tokio::time::timeout(PATIENCE, vouch.wait_for(|it| *it)).await;
                if waited.is_ok_and(|it| it.is_ok()) {
                    return trusted;
                }
                job_checker.start(bytes).first_job.await
            })
        };
        let first_job = Either::Right(task.map(Result::unwrap).boxed());
        Some(Checking { checker: checker.clone(), first_job })
    }
}
