//! Reads a pipe, and tells how long its bytes may have waited there.
//!
//! The time of reading says nothing, since this process may have been paused. Bytes are dated by the
//! last look at the pipe that did not find them.

use std::fs::File;
use std::io::{self, Read};
use std::time::Duration;

use host::Host;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, ioctl_fionread};
use wire::Stamp;

/// How often a quiet pipe is looked at.
const LOOK_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };
/// The venue ages a price from its report, so one that has waited longer than this is left out.
const WAIT_MAX: Duration = Duration::from_secs(2);

thread_local!(static HOST: Host = Host::real());

/// A time on a clock that also runs while the machine sleeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(Duration);

impl Moment {
    pub fn now() -> Self {
        Self(Duration::from_micros(HOST.with(|host| host.clock.boot_micros())))
    }

    /// The moment at which the wall clock read `time`, unless that is too far from now for a price.
    pub fn at(time: Stamp) -> Result<Self, String> {
        let now = Stamp(HOST.with(|host| host.clock.wall_micros()));
        if Duration::from(now.since(time).max(time.since(now))) > WAIT_MAX {
            return Err(format!("its time is {time:.3}, and this machine's is {now:.3}"));
        }
        Ok(Self(Self::now().0.saturating_sub(now.since(time).into())))
    }

    /// Whether a price from this moment may no longer be reported.
    pub fn is_old(self) -> bool {
        Self::now().0.saturating_sub(self.0) > WAIT_MAX
    }
}

pub struct Arrivals {
    pipe: File,
    /// Bytes that the last look found, and that are still unread.
    found: u64,
    /// Those were written no earlier than this.
    written: Moment,
    looked: Moment,
    /// When a pause ended. The source may have been held up too, so what it writes next is also old,
    /// until it has had `WAIT_MAX` to catch up. If it is quiet meanwhile, it may only be slow to wake.
    resumed: Option<Moment>,
}

impl Arrivals {
    pub fn new(pipe: File) -> io::Result<Self> {
        let (mut looked, about) = (Moment::now(), pipe.metadata()?);
        if !about.is_file() && ioctl_fionread(&pipe).is_ok_and(|bytes| bytes > 0) {
            // A pipe may outlive its reader, so these date from when it was made or last read. A
            // socket keeps no such time, and gives 1970.
            looked.0 = looked.0.saturating_sub(about.accessed()?.elapsed().unwrap_or_default());
        }
        Ok(Self { pipe, found: 0, written: looked, looked, resumed: None })
    }

    /// The earliest that the bytes of the last read can have been written.
    pub fn written(&self) -> Moment {
        self.written
    }

    /// Counts the bytes that wait, and if there are none, waits a little for some.
    fn look(&mut self) -> io::Result<()> {
        let (before, now) = (self.looked, Moment::now());
        let is_readable = self.is_readable(&Timespec::default())?;
        // A read of one byte finds the end of the input, and works where there is no count.
        self.found = if is_readable { ioctl_fionread(&self.pipe).unwrap_or(0).max(1) } else { 0 };
        self.looked = now;
        self.resumed = match before.is_old() {
            true => Some(Moment::now()),
            false => self.resumed.filter(|it| !it.is_old()),
        };
        if self.resumed.is_none() || before.is_old() {
            self.written = before;
        }
        if !is_readable {
            self.is_readable(&LOOK_EVERY)?;
        }
        Ok(())
    }

    fn is_readable(&self, within: &Timespec) -> io::Result<bool> {
        loop {
            match poll(&mut [PollFd::new(&self.pipe, PollFlags::IN)], Some(within)) {
                Err(Errno::INTR) => {}
                ready => return Ok(ready? > 0),
            }
        }
    }
}

impl Read for Arrivals {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.found == 0 {
            self.look()?;
        }
        let count = (&self.pipe).take(self.found).read(buffer)?;
        self.found -= count as u64;
        Ok(count)
    }
}
