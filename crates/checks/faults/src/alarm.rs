//! A timer that is exact to microseconds. Tokio's own rounds up to a millisecond twice, which would
//! be part of every time that a drill reports, and of every delay that it adds.

use std::io;

use rustix::time::{Itimerspec, Timespec, timerfd_create, timerfd_settime};
use rustix::time::{TimerfdClockId, TimerfdFlags, TimerfdTimerFlags};
use tokio::net::unix::pipe;
use tokio::time::Instant;

pub struct Alarm {
    /// A timerfd becomes readable as a pipe does, and Tokio takes a pipe without `unsafe`.
    timer: pipe::Receiver,
    set_for: Option<Instant>,
}

impl Alarm {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        Ok(Self { timer: pipe::Receiver::from_owned_fd_unchecked(timer)?, set_for: None })
    }

    /// Waits until `time`. Cancel-safe, and waiting for the same time again costs no system call.
    pub async fn until(&mut self, time: Instant) -> io::Result<()> {
        loop {
            let left = time - Instant::now();
            if left.is_zero() {
                return Ok(());
            }
            if self.set_for.replace(time) != Some(time) {
                let it_value = Timespec::try_from(left).map_err(io::Error::other)?;
                let once = Itimerspec { it_value, it_interval: Timespec::default() };
                timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
            }
            // Setting the timer again resets it, so there is no need to read it.
            self.timer.readable().await?;
            _ = self.timer.try_io(|| io::Result::<()>::Err(io::ErrorKind::WouldBlock.into()));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn it_never_rings_early_even_after_a_wait_that_was_given_up() {
        let (mut alarm, step) = (Alarm::new().unwrap(), Duration::from_micros(300));
        for _ in 0..20 {
            alarm.until(Instant::now() + step).now_or_never();
            std::thread::sleep(step);
            let time = Instant::now() + step;
            alarm.until(time).await.unwrap();
            assert!(Instant::now() >= time);
        }
    }
}
