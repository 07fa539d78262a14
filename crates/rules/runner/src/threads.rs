//! The threads that help the executing thread with large blocks.
//!
//! The executing thread belongs to their pool, and takes any task that no helper has begun. So it never
//! waits for a helper that is asleep or has no core. See journal/threads.md.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use rayon_core::{ThreadPool, ThreadPoolBuilder};

use crate::helpers::Helpers;
use crate::neighbours::Neighbours;
use crate::policy::{Alone, Policy, free_cores, threads_for};

/// A shard has at least this many steps, or handing it over would cost more than it saves.
const SHARD_STEPS_MIN: usize = 6;
/// Each thread has this many shards, so that one which finishes early can take another's.
const SHARDS_PER_THREAD: RangeInclusive<usize> = 2..=8;
/// Each shard costs the caller about a microsecond, so a thread has more than the least only if they have this many steps.
const LONG_SHARD_STEPS: usize = 64;
/// A phase wakes helpers that its block did not only if it has this many steps, which are milliseconds of work.
const LARGE_PHASE_STEPS: usize = 4_096;
/// How long any thread spins for another, before it gives up its core.
const SPIN_MAX: Duration = Duration::from_millis(1);
/// After a block, helpers spin for its time divided by this. That covers the ledger's work between two
/// blocks, so they never sleep while execution is behind.
const SPIN_DIVISOR: u32 = 2;

/// A pool of threads. Only the thread that started it gets their help.
#[derive(Debug)]
pub struct Threads {
    pool: ThreadPool,
    helpers: Arc<Helpers>,
    /// Only the caller takes this lock.
    state: Mutex<State>,
    started: Instant,
}

#[derive(Debug, Default)]
struct State {
    policy: Policy,
    /// How many processors it shares with those.
    neighbours: Option<(usize, Neighbours)>,
    block: Option<Block>,
    /// Of the current block, or the last.
    alone: Option<Alone>,
}

/// The block that is running on the caller's thread.
#[derive(Debug)]
struct Block {
    /// Since the threads started.
    began: Duration,
    steps: u32,
    cores: usize,
}

/// A task, and then its result.
type Job<T, R> = CachePadded<Mutex<(Option<T>, Option<R>)>>;

impl Threads {
    /// Starts `count - 1` helpers for the calling thread, which can do this only once. Each is taken
    /// to have a core.
    pub fn start(count: usize) -> io::Result<Self> {
        let helpers = Arc::new(Helpers::new(count.max(1)));
        let builder = ThreadPoolBuilder::new().num_threads(count.max(1)).use_current_thread();
        let pool = builder.thread_name(|number| format!("execute-{number}")).build();
        let (pool, theirs) = (pool.map_err(io::Error::other)?, helpers.clone());
        pool.spawn_broadcast(move |thread| {
            if thread.index() > 0 {
                theirs.serve(thread.index());
            }
        });
        Ok(Self { pool, helpers, state: Mutex::default(), started: Instant::now() })
    }

    /// Uses only the cores that other processes leave among so many `processors`.
    pub(crate) fn sharing(mut self, processors: usize) -> Self {
        self.state.get_mut().neighbours = Some((processors, Neighbours::watch()));
        self
    }

    pub(crate) fn alone(&self) -> Option<Alone> {
        self.state.lock().alone
    }

    pub(crate) fn in_use(&self) -> usize {
        self.helpers.signals.in_use.load(Relaxed)
    }

    fn is_caller(&self) -> bool {
        self.pool.current_thread_index() == Some(0)
    }

    pub(crate) fn use_all(&self) {
        self.helpers.signals.in_use.store(self.pool.current_num_threads(), Relaxed);
    }

    pub(crate) fn begin_block(&self, steps: usize, gap: Duration) {
        if !self.is_caller() {
            return self.helpers.signals.in_use.store(1, Relaxed);
        }
        let (state, steps) = (&mut *self.state.lock(), steps.try_into().unwrap_or(u32::MAX));
        let began = self.started.elapsed();
        let free =
            state.neighbours.as_mut().map(|(all, it)| free_cores(*all, it.processors(began)));
        let cores = free.unwrap_or(usize::MAX).min(self.pool.current_num_threads());
        let threads = state.policy.begin_block(began, gap, steps, cores);
        (state.block, state.alone) = (Some(Block { began, steps, cores }), threads.err());
        self.use_threads(threads.unwrap_or(1));
    }

    fn use_threads(&self, count: usize) {
        self.helpers.signals.in_use.store(count, Relaxed);
        if count > 1 {
            self.helpers.signals.spin_micros.store(SPIN_MAX.as_micros() as u64, Relaxed);
            self.helpers.call();
        }
    }

    pub(crate) fn end_block(&self) {
        let state = &mut *self.state.lock();
        let Some(Block { began, steps, .. }) = state.block.take() else { return };
        let took = self.started.elapsed() - began;
        if self.in_use() == 1 {
            state.policy.learn(steps, took);
        }
        let spin = (took / SPIN_DIVISOR).min(SPIN_MAX);
        self.helpers.signals.spin_micros.store(spin.as_micros() as u64, Relaxed);
    }

    /// A phase may be worth more threads than its block seemed to be, as after a jump in prices.
    pub(crate) fn shards(&self, steps: usize) -> usize {
        if steps >= LARGE_PHASE_STEPS && self.is_caller() {
            let state = &mut *self.state.lock();
            if let Some(block) = &state.block
                && let Ok(threads) = threads_for(Duration::from_micros(steps as u64), block.cores)
                && threads > self.in_use()
            {
                state.alone = None;
                self.use_threads(threads);
            }
        }
        let (threads, most) = (self.in_use(), steps / SHARD_STEPS_MIN);
        match most / threads {
            _ if threads == 1 => 1,
            0 => most.max(1),
            each => {
                let (least, most) = SHARDS_PER_THREAD.into_inner();
                threads * (steps / LONG_SHARD_STEPS / threads).clamp(least, most).min(each)
            }
        }
    }

    /// The chore is the pool's oldest job, so a helper takes it when the next phase begins.
    pub(crate) fn beside<R>(&self, chore: impl FnOnce() + Send, work: impl FnOnce() -> R) -> R {
        if !self.is_caller() {
            chore();
            return work();
        }
        rayon_core::in_place_scope(|scope| {
            scope.spawn(|_| chore());
            work()
        })
    }

    pub(crate) fn run<T: Send, R: Send>(
        &self,
        tasks: Vec<T>,
        work: impl Fn(T) -> R + Sync,
    ) -> Vec<R> {
        if self.in_use() == 1 || !self.is_caller() {
            return tasks.into_iter().map(work).collect();
        }
        let jobs: Vec<Job<T, R>> =
            tasks.into_iter().map(|task| Mutex::new((Some(task), None)).into()).collect();
        let do_job = |place: usize| {
            let (task, result) = &mut *jobs[place].lock();
            *result = task.take().map(&work);
        };
        Phase::new(self.in_use(), jobs.len(), &do_job).run(&self.helpers);
        let results = jobs.into_iter().map(|job| job.into_inner().into_inner().1);
        results.map(|it| it.expect("every task has run")).collect()
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.helpers.stop();
    }
}

/// Numbered tasks, dealt out in runs. A thread begins with the same run in each phase, since the rows
/// of its busy accounts and markets are then still in its cache.
struct Phase<'a> {
    /// For each thread, the next task of its run and the end.
    runs: Vec<CachePadded<(AtomicUsize, usize)>>,
    tasks: usize,
    /// How many helpers are at work.
    busy: CachePadded<AtomicUsize>,
    work: &'a (dyn Fn(usize) + Sync),
}

impl<'a> Phase<'a> {
    fn new(threads: usize, tasks: usize, work: &'a (dyn Fn(usize) + Sync)) -> Self {
        let start = |thread: usize| (thread * tasks).div_ceil(threads);
        let runs = (0..threads).map(|it| (AtomicUsize::new(start(it)), start(it + 1)).into());
        Self { runs: runs.collect(), tasks, busy: Default::default(), work }
    }

    fn run(&self, helpers: &Helpers) {
        rayon_core::in_place_scope(|scope| {
            let wanted = self.runs.len().min(self.tasks) - 1;
            let joined = |_: &_| {
                let Some(thread @ 1..) = rayon_core::current_thread_index() else { return };
                self.busy.fetch_add(1, Relaxed);
                self.take_tasks(thread);
                self.busy.fetch_sub(1, Relaxed);
            };
            (0..wanted).for_each(|_| scope.spawn(joined));
            helpers.signals.has_jobs.store(true, Relaxed);
            helpers.call();
            self.take_tasks(0);
            helpers.signals.has_jobs.store(false, Relaxed);
            // The scope would wait too, but it soon sleeps.
            let start = Instant::now();
            while self.busy.load(Relaxed) > 0 && start.elapsed() < SPIN_MAX {
                std::hint::spin_loop();
            }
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

#[test]
fn a_longer_phase_has_more_shards_up_to_eight_for_each_thread() {
    let threads = Threads::start(4).unwrap();
    threads.use_all();
    let shards = [5, 20, 30, 60, 700, 1_024, 4_000].map(|steps| threads.shards(steps));
    assert_eq!(shards, [1, 3, 4, 8, 8, 16, 32]);
}
