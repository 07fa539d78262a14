//! What a helper does between tasks.
//!
//! Waking a thread takes longer than most phases do. So a helper that a block needs spins until a little after
//! that block, and then sleeps. It never sleeps in the pool's own way, which would wake it for every job.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use crossbeam_utils::CachePadded;
use rayon_core::Yield;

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
    /// How many microseconds a helper spins after a call before it sleeps.
    pub spin_micros: AtomicU64,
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
                break;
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
            if last_call.elapsed() > Duration::from_micros(signals.spin_micros.load(Relaxed)) {
                break;
            }
            (0..8).for_each(|_| std::hint::spin_loop());
        }
    }
}
