//! Operating-system threads behind queues.
//!
//! An idle thread sleeps at once, because spinning takes time from the other processes on a busy
//! machine. The last to fall asleep is the first to be woken, so a few threads with warm caches do
//! the work however many cores there are.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, LazyLock};
use std::thread::{self, Thread};

use parking_lot::{Mutex, MutexGuard};
use tokio::runtime::{Builder, Handle};

use crate::{Executor, Job, Priority, Threads};

/// This gets half as much of a core as a normal thread. At 10, other busy programs starved it.
const LOW_NICENESS: i32 = 3;
/// A busy runtime looks at its sockets after this many tasks. Tokio's 61 could take 15 ms.
const TASKS_PER_POLL: u32 = 7;

static CORES: LazyLock<usize> =
    LazyLock::new(|| thread::available_parallelism().map_or(1, usize::from));
static POOL: LazyLock<Queue> = LazyLock::new(|| Queue::served_by(*CORES, "compute", 0));
static LOW_POOL: LazyLock<Queue> =
    LazyLock::new(|| Queue::served_by(*CORES, "compute-low", LOW_NICENESS));

static RUNTIMES: Mutex<BTreeMap<&str, Handle>> = Mutex::new(BTreeMap::new());

fn start_runtime(name: &str) -> Handle {
    let runtime = Builder::new_current_thread().enable_all().event_interval(TASKS_PER_POLL).build();
    let runtime = runtime.expect("the system lets this process poll sockets");
    let handle = runtime.handle().clone();
    spawn(name, move || runtime.block_on(std::future::pending()));
    handle
}

pub(crate) struct SystemThreads;

impl Threads for SystemThreads {
    fn pool(&self, priority: Priority) -> &dyn Executor {
        match priority {
            Priority::Normal => &*POOL,
            Priority::Low => &*LOW_POOL,
        }
    }

    fn are_real(&self) -> bool {
        true
    }

    fn parallelism(&self) -> usize {
        *CORES
    }

    fn runtime(&self, name: &'static str) -> Handle {
        RUNTIMES.lock().entry(name).or_insert_with(|| start_runtime(name)).clone()
    }

    fn dedicated(&self, name: &str) -> Arc<dyn Executor> {
        Arc::new(Queue::served_by(1, name, if ["cuts", "snapshot"].contains(&name) { crate::knob!("TW_NICE", 0) as i32 } else { 0 }))
    }
}

struct Queue(Arc<Mutex<Backlog>>);

#[derive(Default)]
struct Backlog {
    jobs: VecDeque<Job>,
    asleep: Vec<Thread>,
    closed: bool,
}

impl Queue {
    fn served_by(threads: usize, name: &str, niceness: i32) -> Self {
        let backlog = Arc::<Mutex<Backlog>>::default();
        for _ in 0..threads {
            let backlog = backlog.clone();
            spawn(name, move || {
                // On Linux this is the thread's own. Without it the thread is only less polite.
                _ = rustix::process::nice(niceness);
                serve(&backlog);
            });
        }
        Self(backlog)
    }
}

fn spawn(name: &str, work: impl FnOnce() + Send + 'static) {
    let thread = thread::Builder::new().name(name.to_owned()).spawn(work);
    thread.expect("the system lets this process start a thread");
}

fn serve(backlog: &Mutex<Backlog>) {
    let (own, mut backlog) = (thread::current(), backlog.lock());
    loop {
        if let Some(job) = backlog.jobs.pop_front() {
            MutexGuard::unlocked(&mut backlog, job);
        } else if backlog.closed {
            return;
        } else {
            backlog.asleep.push(own.clone());
            MutexGuard::unlocked(&mut backlog, thread::park);
            // A thread may also wake for no reason.
            backlog.asleep.retain(|thread| thread.id() != own.id());
        }
    }
}

impl Executor for Queue {
    fn execute(&self, job: Job) {
        let mut backlog = self.0.lock();
        backlog.jobs.push_back(job);
        let sleeper = backlog.asleep.pop();
        drop(backlog);
        sleeper.iter().for_each(Thread::unpark);
    }
}

impl Drop for Queue {
    fn drop(&mut self) {
        let mut backlog = self.0.lock();
        backlog.closed = true;
        backlog.asleep.iter().for_each(Thread::unpark);
    }
}
