//! Work that blocks or computes, kept off the async runtime.
//!
//! In simulation every job runs on the one thread, so a job must never wait for another job or for
//! a task: it does its work and returns.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::task::{Context, Poll};

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

pub type Job = Box<dyn FnOnce() + Send>;

/// Runs jobs, later than the call that hands them over.
pub trait Executor: Send + Sync + 'static {
    fn execute(&self, job: Job);

    /// Whether a short job may run on its caller's thread. A simulated job that is to take time may
    /// not, because time can pass only between tasks.
    fn allows_shortcut(&self) -> bool {
        true
    }
}

/// Which of a process's two pools a job is for.
#[derive(Clone, Copy)]
pub enum Priority {
    Normal,
    /// For taking on new work. On a machine that is short of processors it gives way to everything
    /// else, so that what has been taken on already is finished first.
    Low,
}

/// Where a process's jobs run. Use it through [`Host::compute`](crate::Host::compute) and
/// [`Host::worker`](crate::Host::worker).
pub trait Threads: Send + Sync + 'static {
    /// A shared pool, whose jobs finish in any order.
    fn pool(&self, priority: Priority) -> &dyn Executor;

    /// How many of a pool's jobs can run at once.
    fn parallelism(&self) -> usize;

    /// Whether a job may start threads of its own, which a simulated machine cannot.
    fn are_real(&self) -> bool {
        false
    }

    /// The microseconds that a simulated machine adds to the running job for `steps` of work. Its
    /// dedicated thread stays busy for that long. On a real machine the work has taken its time.
    fn simulate_work(&self, _steps: u64) -> u64 {
        0
    }

    /// The process's runtime of that `name`, which has a thread of its own, for tasks that must not
    /// hold up the caller's. A socket belongs to the runtime that opened it. A simulated machine has
    /// only the one runtime.
    fn runtime(&self, _name: &'static str) -> Handle {
        Handle::current()
    }

    /// A new executor that runs its jobs in order, and finishes them after it is dropped.
    fn dedicated(&self, name: &str) -> Arc<dyn Executor>;
}

/// A thread that owns an `S` and runs jobs on it, one at a time, in the order handed over.
///
/// The queue is unbounded. The thread ends once every clone is dropped and the queue is empty.
pub struct Worker<S> {
    executor: Arc<dyn Executor>,
    state: Arc<Owned<S>>,
}

struct Owned<S> {
    value: Mutex<S>,
    /// How many jobs are queued or running.
    jobs: AtomicUsize,
}

impl<S: Send + 'static> Worker<S> {
    pub(crate) fn new(executor: Arc<dyn Executor>, state: S) -> Self {
        Self { executor, state: Arc::new(Owned { value: Mutex::new(state), jobs: 0.into() }) }
    }

    /// Queues `work`.
    pub fn submit(&self, work: impl FnOnce(&mut S) + Send + 'static) {
        self.executor.execute(Box::new(self.counted(work)));
    }

    /// Does `work` on the caller's thread if the worker is idle, and otherwise queues it. Waking
    /// the worker and being woken by it cost more than a short job does. `work` must not block.
    pub fn submit_short(&self, work: impl FnOnce(&mut S) + Send + 'static) {
        match self.state.jobs.load(Acquire) == 0 && self.executor.allows_shortcut() {
            true => work(&mut self.state.value.lock()),
            false => self.submit(work),
        }
    }

    /// Queues `work` at once, whether or not its result is awaited.
    pub fn run<T, F>(&self, work: F) -> Pending<T>
    where
        T: Send + 'static,
        F: FnOnce(&mut S) -> T + Send + 'static,
    {
        let (job, pending) = with_result(self.counted(work));
        self.executor.execute(job);
        pending
    }

    fn counted<T, F: FnOnce(&mut S) -> T>(&self, work: F) -> impl FnOnce() -> T + use<S, T, F> {
        let state = self.state.clone();
        state.jobs.fetch_add(1, Release);
        move || {
            let result = work(&mut state.value.lock());
            state.jobs.fetch_sub(1, Release);
            result
        }
    }
}

impl<S> Clone for Worker<S> {
    fn clone(&self) -> Self {
        Self { executor: self.executor.clone(), state: self.state.clone() }
    }
}

/// The result of a job. Dropping it does not cancel the job.
pub struct Pending<T>(oneshot::Receiver<T>);

impl<T> Future for Pending<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        Pin::new(&mut self.0).poll(context).map(|result| result.expect("a worker thread panicked"))
    }
}

pub(crate) fn with_result<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> (Job, Pending<T>) {
    let (sender, receiver) = oneshot::channel();
    (Box::new(move || drop(sender.send(work()))), Pending(receiver))
}
