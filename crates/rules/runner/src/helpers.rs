//! What a helper does between tasks.
//!
//! Waking a thread takes longer than most phases do. So a helper that a block needs spins until that block
//! ends, and then sleeps. It never sleeps in the pool's own way, which would wake it for every job.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use rayon_core::Yield;
use rustix::time::ClockId;

use crate::crowding::Crowding;

/// How long a helper spins with nothing to do after a block, since rows may be copied or another follow...
const SPIN_AFTER_BLOCK: Duration = Duration::from_micros(50);
/// ...and within one, whose serial work may be long.
const SPIN_IN_BLOCK: Duration = Duration::from_millis(1);
/// Waking an idle core takes up to this long. A helper that starts later has waited for a busy one.
const WAKING: Duration = Duration::from_micros(300);
/// How often a helper that stays awake says how long it has run.
const NOTED_EVERY: Duration = Duration::from_millis(10);

/// What the caller and its helpers share. The caller is thread 0.
#[derive(Debug)]
pub(crate) struct Helpers {
    pub signals: CachePadded<Signals>,
    seats: Vec<CachePadded<Seat>>,
    pub crowding: Mutex<Crowding>,
}

/// Only the caller writes these.
#[derive(Debug, Default)]
pub(crate) struct Signals {
    /// How many threads the current block uses, or the last.
    pub in_use: AtomicUsize,
    pub is_in_block: AtomicBool,
    /// Whether a phase has jobs that may not have been taken.
    pub has_jobs: AtomicBool,
    /// Rises with each block and phase that wants help.
    calls: AtomicUsize,
    is_stopped: AtomicBool,
}

#[derive(Debug, Default)]
struct Seat {
    thread: OnceLock<Thread>,
    is_asleep: AtomicBool,
    woken_at: Mutex<Option<Instant>>,
}

impl Helpers {
    pub fn new(threads: usize) -> Self {
        let signals = Signals { in_use: 1.into(), ..Signals::default() };
        let seats = (0..threads).map(|_| Default::default()).collect();
        Self { signals: signals.into(), seats, crowding: Crowding::new(threads).into() }
    }

    /// Calls the helpers that are in use. The first two wake the others, so the caller need not.
    pub fn call(&self) {
        self.signals.calls.fetch_add(1, SeqCst);
        self.wake_after(0);
    }

    pub fn stop(&self) {
        self.signals.is_stopped.store(true, SeqCst);
        self.seats.iter().filter_map(|seat| seat.thread.get()).for_each(Thread::unpark);
    }

    fn wake_after(&self, number: usize) {
        let in_use = &self.seats[..self.signals.in_use.load(Relaxed)];
        for seat in in_use.iter().skip(2 * number + 1).take(2) {
            if seat.is_asleep.load(SeqCst) && seat.is_asleep.swap(false, SeqCst) {
                *seat.woken_at.lock() = Some(Instant::now());
                seat.thread.get().inspect(|thread| thread.unpark());
            }
        }
    }

    /// The whole life of the helper with this `number`.
    pub fn serve(&self, number: usize) {
        let (seat, signals) = (&self.seats[number], &self.signals);
        seat.thread.get_or_init(thread::current);
        let mut calls = 0;
        loop {
            seat.is_asleep.store(true, SeqCst);
            while seat.is_asleep.load(SeqCst) {
                if signals.is_stopped.load(SeqCst) {
                    return;
                }
                // A call may have come just before it was seen to be asleep.
                if signals.calls.load(SeqCst) != calls && number < signals.in_use.load(Relaxed) {
                    seat.is_asleep.store(false, SeqCst);
                } else {
                    thread::park();
                }
            }
            let now = Instant::now();
            let due = seat.woken_at.lock().take().map_or(now, |at| now.min(at + WAKING));
            self.spin(number, &mut calls, due);
        }
    }

    /// Takes the pool's jobs until there has been no call for a while. It should have run `since` then.
    fn spin(&self, number: usize, calls: &mut usize, mut since: Instant) {
        let (signals, mut ran_before) = (&self.signals, read(ClockId::ThreadCPUTime));
        let mut last_used = Instant::now();
        loop {
            let newest = signals.calls.load(SeqCst);
            let is_called = std::mem::replace(calls, newest) != newest;
            let is_in_use = number < signals.in_use.load(Relaxed);
            if is_called && is_in_use {
                self.wake_after(number);
                while signals.has_jobs.load(Relaxed)
                    && rayon_core::yield_now() != Some(Yield::Executed)
                {
                    std::hint::spin_loop();
                }
            }
            let now = Instant::now();
            last_used = if is_called { now } else { last_used };
            let most =
                if signals.is_in_block.load(Relaxed) { SPIN_IN_BLOCK } else { SPIN_AFTER_BLOCK };
            let is_done = !is_in_use || now - last_used > most;
            if is_done || now - since > NOTED_EVERY {
                let ran = read(ClockId::ThreadCPUTime);
                self.crowding.lock().note(now - since, ran - ran_before);
                (since, ran_before) = (now, ran);
            }
            if is_done {
                return;
            }
            (0..8).for_each(|_| std::hint::spin_loop());
        }
    }
}

pub(crate) fn read(clock: ClockId) -> Duration {
    rustix::time::clock_gettime(clock).try_into().unwrap_or_default()
}
