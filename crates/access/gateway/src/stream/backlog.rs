//! One connection's unanswered commands.
//!
//! A burst past the limit waits unread, which keeps its order. But in lasting overload the commands
//! would then expire in the client's own queue, and the ledger would serve none. So a connection that
//! stays full is read again, and what does not fit is shed.

use tokio::time::Instant;
use wire::Refusal;

use crate::limits::{CONNECTION_COMMAND_BYTES_MAX, CONNECTION_FULL_TIME_MAX};

#[derive(Default)]
pub(super) struct Backlog {
    bytes: usize,
    /// Set when it fills, until it is half empty.
    sheds_from: Option<Instant>,
}

impl Backlog {
    /// Until when the connection is not read, unless answers come first.
    pub fn waits_until(&self) -> Option<Instant> {
        let is_full = self.bytes >= CONNECTION_COMMAND_BYTES_MAX;
        self.sheds_from.filter(|from| is_full && *from > Instant::now())
    }

    /// Counts a command that has been read. Cancels have as much room again.
    pub fn admit(&mut self, bytes: usize, is_cancel: bool) -> Result<(), Refusal> {
        if self.bytes >= CONNECTION_COMMAND_BYTES_MAX * if is_cancel { 2 } else { 1 } {
            return Err(Refusal::Overloaded);
        }
        self.bytes += bytes;
        if self.bytes >= CONNECTION_COMMAND_BYTES_MAX {
            self.sheds_from.get_or_insert_with(|| Instant::now() + CONNECTION_FULL_TIME_MAX);
        }
        Ok(())
    }

    pub fn answered(&mut self, bytes: usize) {
        self.bytes -= bytes;
        self.sheds_from.take_if(|_| self.bytes < CONNECTION_COMMAND_BYTES_MAX / 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_burst_waits_and_lasting_overload_is_shed_but_for_cancels() {
    let (mut backlog, quarter) = (Backlog::default(), CONNECTION_COMMAND_BYTES_MAX / 4);
    let fill = |it: &mut Backlog, count| (0..count).for_each(|_| it.admit(quarter, false).unwrap());
    fill(&mut backlog, 4);
    assert!(backlog.waits_until().is_some());
    tokio::time::advance(CONNECTION_FULL_TIME_MAX).await;
    backlog.answered(quarter);
    fill(&mut backlog, 1);
    assert_eq!(backlog.waits_until(), None);
    assert_eq!(
        [false, true].map(|it| backlog.admit(quarter, it)),
        [Err(Refusal::Overloaded), Ok(())]
    );

    backlog.answered(4 * quarter);
    fill(&mut backlog, 3);
    assert!(backlog.waits_until().is_some());
}
