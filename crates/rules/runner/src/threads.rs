//! The threads that help the executing thread with large blocks.
//!
//! The executing thread belongs to their pool, and takes any task that no helper has begun. So it never
//! waits for a helper that is asleep or has no core. See journal/threads.md.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use rayon_core::{ThreadPool, ThreadPoolBuilder};

use crate::contention::Contention;
use crate::controls::Controls;
use crate::crowding::Crowding;
use crate::demand::Demand;
use crate::helpers::Helpers;
use crate::load::Load;

/// A shard has at least this many steps, or handing it over would cost more than it saves.
const SHARD_STEPS_MIN: usize = 6;
/// Each thread has up to this many shards, so that one which finishes early can take another's.
const SHARDS_PER_THREAD: usize = 2;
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
    policy: Mutex<Policy>,
    started: Instant,
}

#[derive(Debug)]
struct Policy {
    demand: Demand,
    load: Load,
    contention: Contention,
    crowding: Crowding,
    controls: Controls,
    block: Option<Block>,
}

/// The block that is running on the caller's thread.
#[derive(Debug)]
struct Block {
    /// Since the threads started.
    began: Duration,
    steps: u32,
    is_large: bool,
    threads_max: usize,
}

/// A task, and then its result and how long it took.
type Job<T, R> = CachePadded<Mutex<(Option<T>, Option<(R, Duration)>)>>;

impl Threads {
    /// Starts `count - 1` helpers for the calling thread, which can do this only once.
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
        let crowding = Crowding::new(count.max(1));
        let policy = Policy {
            demand: Demand::default(),
            load: Load::default(),
            contention: Contention::default(),
            crowding,
            controls: Controls::default(),
            block: None,
        };
        Ok(Self { pool, helpers, policy: policy.into(), started: Instant::now() })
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
        let (policy, steps) = (&mut *self.policy.lock(), steps.try_into().unwrap_or(u32::MAX));
        let began = self.started.elapsed();
        let needs_help = policy.load.add(began, gap, policy.demand.work(steps));
        let cores = policy.contention.threads(began, || self.helpers.awake());
        let wanted = if needs_help { policy.demand.of_block(steps).min(cores) } else { 1 };
        let threads_max = if policy.controls.allow_help(began) { cores } else { 1 };
        policy.block = Some(Block { began, steps, is_large: wanted > 1, threads_max });
        self.ask_for(wanted.min(threads_max), &mut policy.crowding);
    }

    /// Uses as many of the `wanted` threads as there are cores for.
    fn ask_for(&self, wanted: usize, crowding: &mut Crowding) {
        let count =
            if wanted > 1 { wanted.min(crowding.allowed(self.started.elapsed())) } else { 1 };
        self.helpers.signals.in_use.store(count, Relaxed);
        if count > 1 {
            self.helpers.signals.spin_micros.store(SPIN_MAX.as_micros() as u64, Relaxed);
            self.helpers.call();
        }
    }

    pub(crate) fn end_block(&self) {
        let policy = &mut *self.policy.lock();
        let Some(Block { began, steps, is_large, .. }) = policy.block.take() else { return };
        let (took, was_helped) = (self.started.elapsed() - began, self.in_use() > 1);
        if !was_helped {
            policy.demand.learn(steps, took);
        }
        if is_large {
            policy.controls.note(began, was_helped, took / steps);
        }
        let spin = (took / SPIN_DIVISOR).min(SPIN_MAX);
        self.helpers.signals.spin_micros.store(spin.as_micros() as u64, Relaxed);
    }

    /// A phase may be worth more threads than its block seemed to be, as after a jump in prices.
    pub(crate) fn shards(&self, steps: usize) -> usize {
        let wanted = Demand::of(Duration::from_micros(steps as u64));
        if steps >= LARGE_PHASE_STEPS && wanted > self.in_use() && self.is_caller() {
            let policy = &mut *self.policy.lock();
            if let Some(block) = &policy.block {
                self.ask_for(wanted.min(block.threads_max), &mut policy.crowding);
            }
        }
        let (threads, most) = (self.in_use(), steps / SHARD_STEPS_MIN);
        match most / threads {
            _ if threads == 1 => 1,
            0 => most.max(1),
            each => threads * each.min(SHARDS_PER_THREAD),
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
            let start = Instant::now();
            *result = task.take().map(|task| (work(task), start.elapsed()));
        };
        let (threads, start) = (self.in_use(), Instant::now());
        Phase::new(threads, jobs.len(), &do_job).run(&self.helpers);
        let (helpers, took) = (threads.min(jobs.len()) - 1, start.elapsed());
        let results = jobs.into_iter().map(|job| job.into_inner().into_inner().1);
        let (results, times): (_, Vec<Duration>) =
            results.map(|it| it.expect("every task has run")).unzip();
        self.policy.lock().crowding.note(helpers, took, times.into_iter().sum());
        results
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
