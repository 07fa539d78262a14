//! One program on one machine, with a tokio runtime of its own.
//!
//! That is what makes faults honest: a crash drops every task at once, wherever it was, and a pause
//! holds every task and timer while the rest of the world goes on.

use std::rc::Rc;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use host::simulated::Machine;
use host::{Host, Random};
use tokio::runtime::{Builder, Runtime};
use tokio::time::{Instant, advance, sleep_until};

use crate::spotlight;

/// Tokio's timers are no finer than this.
pub(crate) const TICK: Duration = Duration::from_millis(1);

/// Makes a new run of a program. It ends only by stopping, with the reason.
pub(crate) type Program = Box<dyn Fn(Host) -> LocalBoxFuture<'static, String>>;

pub(crate) struct Process {
    pub(crate) machine: Machine,
    program: Rc<Program>,
    run: Option<Run>,
    pub(crate) paused: bool,
    /// It runs for this many milliseconds in every hundred.
    pub(crate) quota: u64,
}

struct Run {
    main: Option<LocalBoxFuture<'static, String>>,
    runtime: Runtime,
    /// The world's time when it started, and the runtime's.
    started: (Duration, Instant),
}

impl Process {
    pub(crate) fn new(machine: Machine, program: Program) -> Self {
        Self { machine, program: Rc::new(program), run: None, paused: false, quota: 100 }
    }

    /// The same program on another machine, not yet started.
    pub(crate) fn copy_to(&self, machine: Machine) -> Self {
        Self { machine, program: self.program.clone(), run: None, paused: false, quota: 100 }
    }

    pub(crate) fn is_up(&self) -> bool {
        self.run.is_some()
    }

    /// When the present run began.
    pub(crate) fn started(&self) -> Option<Duration> {
        self.run.as_ref().map(|run| run.started.0)
    }

    pub(crate) fn start(&mut self, now: Duration) {
        self.kill();
        let host = self.machine.start();
        let runtime = runtime(&host.random);
        let _inside = runtime.enter();
        let (main, started) = (Some((self.program)(host)), (now, Instant::now()));
        drop(_inside);
        self.run = Some(Run { main, runtime, started });
    }

    pub(crate) fn kill(&mut self) {
        self.machine.kill();
        self.run = None;
        self.paused = false;
    }

    /// Runs the tick that begins at `now`. Returns the reason if the program stopped by itself.
    pub(crate) fn step(&mut self, now: Duration) -> Option<String> {
        let may_run = !self.paused && now.as_millis() as u64 % 100 < self.quota;
        let run = self.run.as_mut().filter(|_| may_run)?;
        spotlight::shine(now, Some(&self.machine));
        let (main, now) = (run.main.as_mut()?, run.started.1 + (now - run.started.0));
        let stopped = run.runtime.block_on(async {
            if Instant::now() < now {
                advance(now - Instant::now()).await;
            }
            tokio::select! {
                biased;
                () = sleep_until(now + TICK) => None,
                reason = main => Some(reason),
            }
        });
        let survived = self.machine.is_running();
        if stopped.is_some() || !survived {
            self.kill();
        }
        stopped.filter(|_| survived)
    }
}

/// Tokio drops tasks in an order that no seed repeats, so their sockets must be dead by then.
impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        let _inside = self.runtime.enter();
        self.main = None;
    }
}

/// A runtime whose clock is simulated, and whose own choices come from `random`.
pub fn runtime(random: &Random) -> Runtime {
    let _seed = random.bytes::<16>();
    let mut builder = Builder::new_current_thread();
    #[cfg(tokio_unstable)]
    builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&_seed));
    builder.enable_time().start_paused(true).build().expect("a runtime without I/O always builds")
}
