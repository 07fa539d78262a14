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
use rayon_core::Yield;

/// How long a helper spins with nothing to do after a block, since rows may be copied or another follow...
const SPIN_AFTER_BLOCK: Duration = Duration::from_micros(50);
/// ...and within one, whose serial work may be long.
const SPIN_IN_BLOCK: Duration = Duration::from_millis(1);

/// What the caller and its helpers share. The caller is thread 0.
#[derive(Debug)]
pub(crate) struct Helpers {
    pub signals: CachePadded<Signals>,
    seats: Vec<CachePadded<Seat>>,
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
}

impl Helpers {
    pub fn new(threads: usize) -> Self {
        let signals = Signals { in_use: 1.into(), ..Signals::default() };
        let seats = (0..threads).map(|_| Default::default()).collect();
        Self { signals: signals.into(), seats }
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
            self.spin(number, &mut calls);
        }
    }

    /// Takes the pool's jobs until there has been no call for a while.
    fn spin(&self, number: usize, calls: &mut usize) {
        let (signals, mut last_call) = (&self.signals, Instant::now());
        loop {
            let newest = signals.calls.load(SeqCst);
            let is_called = std::mem::replace(calls, newest) != newest;
            if number >= signals.in_use.load(Relaxed) {
                return;
            }
            if is_called {
                self.wake_after(number);
                while signals.has_jobs.load(Relaxed)
                    && rayon_core::yield_now() != Some(Yield::Executed)
                {
                    std::hint::spin_loop();
                }
                last_call = Instant::now();
            }
            let most =
                if signals.is_in_block.load(Relaxed) { SPIN_IN_BLOCK } else { SPIN_AFTER_BLOCK };
            if last_call.elapsed() > most {
                return;
            }
            (0..8).for_each(|_| std::hint::spin_loop());
        }
    }
}
