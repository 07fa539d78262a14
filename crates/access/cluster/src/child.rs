//! Child processes that cannot outlive their parent.
//!
//! Each asks the kernel to kill it when its parent goes, which works even while it is paused. The
//! kernel watches the *thread* that started it, so all are started by one that never ends.

use std::ffi::OsString;
use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, ExitStatus, Stdio};
use std::sync::{LazyLock, mpsc};

use rustix::process::{Pid, Signal, getppid, kill_process, set_parent_process_death_signal};

use crate::{Error, Result};

/// Set for a child to the id of the process that it must not outlive.
const SUPERVISOR: &str = "TIDEWATER_SUPERVISOR";

type Order = (Command, mpsc::Sender<io::Result<std::process::Child>>);

static STARTER: LazyLock<mpsc::Sender<Order>> = LazyLock::new(|| {
    let (orders, queue) = mpsc::channel::<Order>();
    std::thread::spawn(move || {
        queue.iter().for_each(|(mut it, reply)| drop(reply.send(it.spawn())))
    });
    orders
});

/// The child's half of the bargain, to be called first in `main`. Does nothing in a process that no
/// [`Cluster`](crate::Cluster) started, and fails if the supervisor has already gone.
pub fn die_with_supervisor() -> io::Result<()> {
    let Ok(supervisor) = std::env::var(SUPERVISOR) else { return Ok(()) };
    set_parent_process_death_signal(Some(Signal::KILL))?;
    if Pid::as_raw(getppid()).to_string() != supervisor {
        return Err(io::Error::other("the process that started this one has gone"));
    }
    Ok(())
}

/// A child, killed when this is dropped.
pub(crate) struct Child(std::process::Child);

impl Child {
    /// Starts it in a process group of its own, so that Ctrl-C reaches only the supervisor.
    pub fn start(
        program: &Path,
        arguments: &[OsString],
        log: &Path,
        is_small: bool,
    ) -> Result<Self> {
        let opened = fs::create_dir_all(log.parent().expect("logs are in a folder"))
            .and_then(|()| OpenOptions::new().create(true).append(true).open(log))
            .and_then(|file| Ok((file.try_clone()?, file)));
        let (stdout, stderr) = opened.map_err(Error::io("open", log))?;
        let mut command = Command::new(program);
        command.args(arguments).stdin(Stdio::null()).stdout(stdout).stderr(stderr).process_group(0);
        command.env(SUPERVISOR, std::process::id().to_string()).env_remove("TIDEWATER_GATEWAY");
        if is_small {
            // Huge pages serve a large state, but waste memory in a replica that holds little.
            command.env("_RJEM_MALLOC_CONF", "thp:default");
        }
        let (reply, started) = mpsc::channel();
        STARTER.send((command, reply)).expect("the starter never ends");
        started.recv().expect("the starter never ends").map(Self).map_err(Error::io("run", program))
    }

    pub fn id(&self) -> u32 {
        self.0.id()
    }

    /// How it ended, if it has.
    pub fn status(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok().flatten()
    }

    pub fn wait(&mut self) -> io::Result<ExitStatus> {
        self.0.wait()
    }

    /// Does nothing once it has ended, since its id may then be another's.
    pub fn signal(&mut self, signal: Signal) {
        if self.status().is_none() {
            let _ = kill_process(Pid::from_child(&self.0), signal);
        }
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        self.signal(Signal::KILL);
        let _ = self.wait();
    }
}
