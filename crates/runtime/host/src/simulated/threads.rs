//! Tasks in place of threads. A job runs in an instant, after a delay that stands for its length.
//! One that says how much work it did also keeps its dedicated thread busy for that long.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;

use super::{Machine, draw};
use crate::{Executor, Job, Priority, Threads};

/// A job that skips its thread takes no time, which is a fair model only where steps are this quick.
const SHORTCUT_STEP_TIME_MAX: Duration = Duration::from_micros(5);

pub(super) struct Tasks(pub(super) Machine);

async fn run(machine: &Machine, job: Job) {
    let delay = draw(&machine.0.random, &machine.0.job_delay.lock());
    // Timers count whole milliseconds and round up, which would leave no job quick.
    if delay >= Duration::from_millis(1) {
        tokio::time::sleep(Duration::from_millis(delay.as_millis() as u64)).await;
    }
    *machine.0.job_work.lock() = Duration::ZERO;
    job();
}

impl Threads for Tasks {
    fn pool(&self, _: Priority) -> &dyn Executor {
        self
    }

    fn parallelism(&self) -> usize {
        4
    }

    fn simulate_work(&self, steps: u64) -> u64 {
        let took = *self.0.0.step_time.lock() * steps as u32;
        *self.0.0.job_work.lock() += took;
        took.as_micros() as u64
    }

    fn dedicated(&self, _: &str) -> Arc<dyn Executor> {
        let (sender, mut jobs) = mpsc::unbounded_channel();
        let machine = self.0.clone();
        tokio::spawn(async move {
            let mut worked = Duration::ZERO;
            while let Some(job) = jobs.recv().await {
                run(&machine, job).await;
                // What is left of a millisecond is carried to the next job.
                worked += *machine.0.job_work.lock();
                let whole = Duration::from_millis(worked.as_millis() as u64);
                if !whole.is_zero() {
                    worked -= whole;
                    tokio::time::sleep(whole).await;
                }
            }
        });
        Arc::new(Serial(sender, self.0.clone()))
    }
}

impl Executor for Tasks {
    fn execute(&self, job: Job) {
        let machine = self.0.clone();
        tokio::spawn(async move { run(&machine, job).await });
    }
}

struct Serial(mpsc::UnboundedSender<Job>, Machine);

impl Executor for Serial {
    fn execute(&self, job: Job) {
        // The task is gone only when its runtime is, and the job goes with it.
        drop(self.0.send(job));
    }

    fn allows_shortcut(&self) -> bool {
        let hardware = &self.1.0;
        draw(&hardware.random, &hardware.job_delay.lock()) < Duration::from_millis(1)
            && *hardware.step_time.lock() <= SHORTCUT_STEP_TIME_MAX
    }
}
