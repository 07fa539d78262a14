//! Standard output for a command that runs on. A thread of its own writes the lines, so a reader
//! that has stopped holds up neither the command's work nor its end.

use std::fmt::Display;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use serde::Serialize;
use tokio::sync::{mpsc, oneshot};

use crate::failure::Outcome;
use crate::output::{Output, print};

pub struct Printer {
    output: Output,
    lines: mpsc::Sender<String>,
    /// The first failure to print, once the thread has ended.
    ended: oneshot::Receiver<Outcome>,
}

impl Printer {
    /// For lines that are the command's result. The first that cannot be written ends the printer.
    pub fn for_results(output: Output) -> Self {
        Self::start(output, 1, |mut lines| (&mut lines).try_for_each(print))
    }

    /// For lines that only tell of its work. It goes on past any that cannot be written.
    pub fn for_notes(output: Output) -> Self {
        Self::start(output, 4_096, |lines| {
            let mut outcome = Ok(());
            for line in lines {
                outcome = outcome.and(print(line));
            }
            outcome
        })
    }

    fn start(
        output: Output,
        waiting_max: usize,
        print_all: fn(&mut dyn Iterator<Item = String>) -> Outcome,
    ) -> Self {
        let ((lines, mut waiting), (end, ended)) = (mpsc::channel(waiting_max), oneshot::channel());
        std::thread::spawn(move || {
            end.send(print_all(&mut std::iter::from_fn(|| waiting.blocking_recv())))
        });
        Self { output, lines, ended }
    }

    /// Waits for room, and tells whether the printer still takes lines.
    pub async fn show(&self, data: &impl Serialize, text: impl Display) -> Outcome<bool> {
        Ok(self.lines.send(self.output.line(data, text)?).await.is_ok())
    }

    /// Drops the line if too many are waiting.
    pub fn note(&self, data: &impl Serialize, text: impl Display) {
        _ = self.output.line(data, text).map(|line| self.lines.try_send(line));
    }

    /// Waits for the last line, and fails if any could not be written.
    pub async fn finish(self) -> Outcome {
        drop(self.lines);
        self.ended.await.expect("printing does not panic")
    }
}

/// Ends when nobody reads standard output any more, as after `| head -1`.
pub async fn reader_gone() {
    let (_alive, gone) = oneshot::channel::<()>();
    std::thread::spawn(move || {
        let (_alive, stdout) = (_alive, std::io::stdout());
        // With no flags, only an error or a hang-up ends the wait.
        retry_on_intr(|| poll(&mut [PollFd::new(&stdout, PollFlags::empty())], None))
    });
    _ = gone.await;
}
