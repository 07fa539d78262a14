//! The threads that help the executing thread with large blocks.
//!
//! The executing thread belongs to their pool, and takes any task that no helper has begun. So a helper
//! that is asleep or has no core costs it nothing. See journal/threads.md.

use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use rayon_core::{Scope, ThreadPool, ThreadPoolBuilder, Yield};
use rustix::time::ClockId;

use crate::crowding::Crowding;

/// A shard has at least this many steps, or handing it over would cost more than it saves.
const SHARD_STEPS_MIN: usize = 12;
/// Each thread has up to this many shards, so that one which finishes early can take another's.
const SHARDS_PER_THREAD: usize = 2;
/// A block gets a thread for each this many steps, since waking one takes tens of microseconds.
const BLOCK_STEPS_PER_THREAD: usize = 100;
/// How long a thread spins for the next phase, or for the end of this one, before it sleeps.
const SPIN: Duration = Duration::from_micros(100);
/// Waking an idle core takes up to this long. A helper that starts later has waited for a busy one.
const WAKING: Duration = Duration::from_micros(150);
/// How often a helper that stays awake says how long it has run.
const NOTED_EVERY: Duration = Duration::from_millis(10);

thread_local! {
    static IS_SPINNING: Cell<bool> = const { Cell::new(false) };
}

/// A pool of threads. Only the thread that started it gets their help.
#[derive(Debug)]
pub struct Threads {
    pool: ThreadPool,
    /// How many the current block uses, counting the caller.
    in_use: AtomicUsize,
    helpers: Arc<Helpers>,
}

/// What the helpers tell the caller.
#[derive(Debug)]
struct Helpers {
    /// How many of them are spinning or at work.
    awake: AtomicUsize,
    crowding: Mutex<Crowding>,
}

/// A task, and then its result.
type Job<T, R> = CachePadded<Mutex<(Option<T>, Option<R>)>>;

impl Threads {
    /// Starts `count - 1` helpers for the calling thread, which can do this only once.
    pub fn start(count: usize) -> io::Result<Self> {
        let count = count.max(1);
        let builder = ThreadPoolBuilder::new().num_threads(count).use_current_thread();
        let pool = builder.thread_name(|number| format!("execute-{number}")).build();
        let helpers = Helpers { awake: 0.into(), crowding: Crowding::new(count).into() };
        Ok(Self {
            pool: pool.map_err(io::Error::other)?,
            in_use: 1.into(),
            helpers: helpers.into(),
        })
    }

    pub(crate) fn in_use(&self) -> usize {
        self.in_use.load(Relaxed)
    }

    fn is_caller(&self) -> bool {
        self.pool.current_thread_index() == Some(0)
    }

    pub(crate) fn use_all(&self) {
        self.in_use.store(self.pool.current_num_threads(), Relaxed);
    }

    pub(crate) fn expect(&self, steps: usize) {
        let mut count = if self.is_caller() { (steps / BLOCK_STEPS_PER_THREAD).max(1) } else { 1 };
        if count > 1 {
            // A helper may have lost its core while it held the lock.
            let allowed =
                self.helpers.crowding.try_lock().map(|mut it| it.allowed(read(ClockId::Monotonic)));
            count = count.min(allowed.unwrap_or(self.in_use()));
        }
        self.in_use.store(count, Relaxed);
        if let asleep @ 1.. = (count - 1).saturating_sub(self.helpers.awake.load(Relaxed)) {
            wake(asleep, self.helpers.clone());
        }
    }

    pub(crate) fn shards(&self, steps: usize) -> usize {
        let (threads, most) = (self.in_use.load(Relaxed), steps / SHARD_STEPS_MIN);
        match most / threads {
            _ if threads == 1 => 1,
            0 => most.max(1),
            each => threads * each.min(SHARDS_PER_THREAD),
        }
    }

    pub(crate) fn run<T: Send, R: Send>(
        &self,
        tasks: Vec<T>,
        work: impl Fn(T) -> R + Sync,
    ) -> Vec<R> {
        let threads = self.in_use().min(tasks.len());
        if threads <= 1 || !self.is_caller() {
            return tasks.into_iter().map(work).collect();
        }
        let jobs: Vec<Job<T, R>> =
            tasks.into_iter().map(|task| Mutex::new((Some(task), None)).into()).collect();
        let do_job = |place: usize| {
            let (task, result) = &mut *jobs[place].lock();
            *result = task.take().map(&work);
        };
        Phase::new(threads, jobs.len(), &do_job, &self.helpers).run();
        let results = jobs.into_iter().map(|job| job.into_inner().into_inner().1);
        results.map(|result| result.expect("every task has run")).collect()
    }
}

/// Numbered tasks, dealt out in runs. A thread begins with the same run in each phase, since the rows
/// of its busy accounts and markets are then still in its cache.
struct Phase<'a> {
    /// For each thread, the next task of its run and the end.
    runs: Vec<CachePadded<(AtomicUsize, usize)>>,
    /// How many helpers are at work.
    busy: CachePadded<AtomicUsize>,
    work: &'a (dyn Fn(usize) + Sync),
    helpers: &'a Arc<Helpers>,
}

impl<'a> Phase<'a> {
    fn new(
        threads: usize,
        tasks: usize,
        work: &'a (dyn Fn(usize) + Sync),
        helpers: &'a Arc<Helpers>,
    ) -> Self {
        let start = |thread: usize| thread * tasks / threads;
        let runs = (0..threads).map(|it| (AtomicUsize::new(start(it)), start(it + 1)).into());
        Self { runs: runs.collect(), busy: Default::default(), work, helpers }
    }

    fn run(&self) {
        rayon_core::in_place_scope(|scope| {
            (1..self.runs.len()).for_each(|_| self.ask_for_help(scope));
            self.take_tasks(0);
            // The scope would wait too, but it soon sleeps.
            let start = Instant::now();
            while self.busy.load(Relaxed) > 0 && start.elapsed() < 10 * SPIN {
                std::hint::spin_loop();
            }
        });
    }

    fn ask_for_help<'s>(&'s self, scope: &Scope<'s>) {
        scope.spawn(|_| {
            let Some(thread @ 1..) = rayon_core::current_thread_index() else { return };
            self.busy.fetch_add(1, Relaxed);
            self.take_tasks(thread);
            if !IS_SPINNING.get() {
                wake(1, self.helpers.clone());
            }
            self.busy.fetch_sub(1, Relaxed);
        });
    }

    fn take_tasks(&self, thread: usize) {
        for turn in 0..self.runs.len() {
            let (next, end) = &*self.runs[(thread + turn) % self.runs.len()];
            while next.load(Relaxed) < *end
                && let task = next.fetch_add(1, Relaxed)
                && task < *end
            {
                (self.work)(task);
            }
        }
    }
}

/// Has `count` helpers spin. Each wakes the next, so the caller pays for only one.
fn wake(count: usize, helpers: Arc<Helpers>) {
    let asked = Instant::now();
    rayon_core::spawn(move || {
        if rayon_core::current_thread_index() == Some(0) {
            return;
        }
        let others = count - 1;
        let halves = [others / 2, others - others / 2].into_iter().filter(|half| *half > 0);
        halves.for_each(|half| wake(half, helpers.clone()));
        if !IS_SPINNING.replace(true) {
            helpers.awake.fetch_add(1, Relaxed);
            helpers.spin((asked + WAKING).min(Instant::now()));
            helpers.awake.fetch_sub(1, Relaxed);
            IS_SPINNING.set(false);
        }
    });
}

impl Helpers {
    /// Takes the pool's jobs until none has come for a while. It should have been running `since` then.
    fn spin(&self, mut since: Instant) {
        let (mut last_job, mut ran_before) = (Instant::now(), read(ClockId::ThreadCPUTime));
        loop {
            let had_job = rayon_core::yield_now() == Some(Yield::Executed);
            let now = Instant::now();
            last_job = if had_job { now } else { last_job };
            let is_done = now - last_job > SPIN;
            if is_done || now - since > NOTED_EVERY {
                let ran = read(ClockId::ThreadCPUTime);
                self.crowding.lock().note(now - since, ran - ran_before);
                (since, ran_before) = (now, ran);
            }
            if is_done {
                return;
            }
            std::hint::spin_loop();
        }
    }
}

fn read(clock: ClockId) -> Duration {
    rustix::time::clock_gettime(clock).try_into().unwrap_or_default()
}
