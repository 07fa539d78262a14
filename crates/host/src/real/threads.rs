//! Operating-system threads behind channels, which spin briefly before they sleep.

use std::sync::{Arc, LazyLock};
use std::thread;

use crate::{Executor, Job, Threads};

static CORES: LazyLock<usize> =
    LazyLock::new(|| thread::available_parallelism().map_or(1, usize::from));
static POOL: LazyLock<Queue> = LazyLock::new(|| Queue::served_by(*CORES, "compute"));

pub(crate) struct SystemThreads;

impl Threads for SystemThreads {
    fn pool(&self) -> &dyn Executor {
        &*POOL
    }

    fn parallelism(&self) -> usize {
        *CORES
    }

    fn dedicated(&self, name: &str) -> Arc<dyn Executor> {
        Arc::new(Queue::served_by(1, name))
    }
}

struct Queue(crossbeam_channel::Sender<Job>);

impl Queue {
    fn served_by(threads: usize, name: &str) -> Self {
        let (sender, receiver) = crossbeam_channel::unbounded::<Job>();
        for _ in 0..threads {
            let jobs = receiver.clone();
            thread::Builder::new()
                .name(name.to_owned())
                .spawn(move || jobs.into_iter().for_each(|job| job()))
                .expect("the system lets this process start a thread");
        }
        Self(sender)
    }
}

impl Executor for Queue {
    fn execute(&self, job: Job) {
        self.0.send(job).expect("a worker thread panicked");
    }
}
