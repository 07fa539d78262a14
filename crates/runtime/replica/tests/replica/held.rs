//! A replica of which one thread can be held up, for as long as a test likes.

use std::sync::{Arc, Mutex};

use host::{Executor, Host, Job, Priority, Threads};

use crate::group::Seat;

type Waiting = Vec<(Arc<dyn Executor>, Job)>;

/// The jobs that wait for the thread, or `None` while it runs.
#[derive(Clone, Default)]
pub struct Held(Arc<Mutex<Option<Waiting>>>);

impl Held {
    /// Restarts a replica, so that its thread of that `name` can be held.
    pub fn restart(seat: &mut Seat, name: &'static str) -> Self {
        seat.kill();
        Self::start_on(seat, seat.machine.start(), name)
    }

    pub fn start_on(seat: &mut Seat, mut host: Host, name: &'static str) -> Self {
        let held = Self::default();
        host.threads = Arc::new(AllButOne { threads: host.threads, name, held: held.clone() });
        seat.start_on(host);
        held
    }

    pub fn hold(&self) {
        self.0.lock().unwrap().get_or_insert_default();
    }

    pub fn has_work(&self) -> bool {
        self.0.lock().unwrap().as_ref().is_some_and(|jobs| !jobs.is_empty())
    }

    /// Lets the oldest waiting job run, if there is one.
    pub fn step(&self) {
        if let Some(jobs) = self.0.lock().unwrap().as_mut().filter(|jobs| !jobs.is_empty()) {
            let (thread, job) = jobs.remove(0);
            thread.execute(job);
        }
    }

    pub fn release(&self) {
        let jobs = self.0.lock().unwrap().take().unwrap_or_default();
        jobs.into_iter().for_each(|(thread, job)| thread.execute(job));
    }
}

struct AllButOne {
    threads: Arc<dyn Threads>,
    name: &'static str,
    held: Held,
}

impl Threads for AllButOne {
    fn pool(&self, priority: Priority) -> &dyn Executor {
        self.threads.pool(priority)
    }

    fn parallelism(&self) -> usize {
        self.threads.parallelism()
    }

    fn dedicated(&self, name: &str) -> Arc<dyn Executor> {
        let thread = self.threads.dedicated(name);
        if name == self.name { Arc::new(HeldThread(thread, self.held.clone())) } else { thread }
    }
}

struct HeldThread(Arc<dyn Executor>, Held);

impl Executor for HeldThread {
    fn execute(&self, job: Job) {
        match &mut *self.1.0.lock().unwrap() {
            Some(waiting) => waiting.push((self.0.clone(), job)),
            None => self.0.execute(job),
        }
    }
}
