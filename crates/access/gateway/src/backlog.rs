//! One connection's unanswered commands.
//!
//! A burst past the limit waits unread, which keeps its order. But in lasting overload the commands
//! would then expire in the client's own queue, and the ledger would serve none. So a connection that
//! stays full is read again, and what does not fit is shed.

use std::time::Duration;

use tokio::time::Instant;
use wire::CommandKind::{self, Cancel, Close, Order};
use wire::Refusal;

use crate::limits::{
    COMMAND_BYTES_ASSURED, CONNECTION_COMMAND_BYTES_MAX, CONNECTION_FULL_TIME_MAX,
};

const CALM: Duration = Duration::from_micros(admission::shedding::CALM);

#[derive(Default)]
pub(super) struct Backlog {
    bytes: usize,
    /// Set when it first fills after a calm. A leader sheds many at a time, so being empty is no calm.
    sheds_from: Option<Instant>,
    last_full: Option<Instant>,
}

impl Backlog {
    /// Until when the connection is not read, unless answers come first.
    pub fn waits_until(&self) -> Option<Instant> {
        self.sheds_from.filter(|from| self.is_full() && *from > Instant::now())
    }

    /// Counts a command that has been read. Closes have as much room again, and cancels more still.
    pub fn admit(&mut self, bytes: usize, kind: CommandKind) -> Result<(), Refusal> {
        let times = match kind {
            Order => 1,
            Close => 2,
            Cancel => 3,
        };
        if self.bytes >= CONNECTION_COMMAND_BYTES_MAX * times {
            return Err(Refusal::Overloaded);
        }
        let was_full = self.is_full();
        self.bytes += bytes;
        if self.is_full() && !was_full && self.last_full.is_none_or(|it| it.elapsed() > CALM) {
            self.sheds_from = Some(Instant::now() + CONNECTION_FULL_TIME_MAX);
        }
        Ok(())
    }

    pub fn answered(&mut self, bytes: usize) {
        if self.is_full() {
            self.last_full = Some(Instant::now());
        }
        self.bytes -= bytes;
    }

    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    /// Whether it holds so little that it is no cause of any overload.
    pub fn is_quiet(&self) -> bool {
        self.bytes < COMMAND_BYTES_ASSURED
    }

    fn is_full(&self) -> bool {
        self.bytes >= CONNECTION_COMMAND_BYTES_MAX
    }
}

#[tokio::test(start_paused = true)]
async fn a_burst_waits_and_lasting_overload_is_shed_but_for_cancels() {
    let (mut backlog, quarter) = (Backlog::default(), CONNECTION_COMMAND_BYTES_MAX / 4);
    let fill = |it: &mut Backlog, count| (0..count).for_each(|_| it.admit(quarter, Order).unwrap());
    fill(&mut backlog, 4);
    assert!(backlog.waits_until().is_some());
    tokio::time::advance(CONNECTION_FULL_TIME_MAX).await;
    backlog.answered(quarter);
    fill(&mut backlog, 1);
    assert_eq!(backlog.waits_until(), None);
    assert_eq!(
        [Order, Cancel].map(|it| backlog.admit(quarter, it)),
        [Err(Refusal::Overloaded), Ok(())]
    );

    backlog.answered(4 * quarter);
    fill(&mut backlog, 3);
    assert_eq!(backlog.waits_until(), None);

    backlog.answered(4 * quarter);
    tokio::time::advance(2 * CALM).await;
    fill(&mut backlog, 4);
    assert!(backlog.waits_until().is_some());
}
