//! Reading what a request id names of its ledger's [`Timeline`], so that no command crosses a restore.
//!
//! An old reading is safe. It costs one unknown outcome after a restore, and is then read again.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::timeout;
use wire::stream::Consistency;
use wire::*;

use super::Ledger;
use crate::clock::Called;
use crate::shared_read::SharedRead;
use crate::{At, Connection, Result};

/// How long a reading serves a trade. A restored ledger stays closed for longer.
const KEPT_FOR_TRADES: Span = Span::seconds(50);
/// The same for other commands, which are rarer, and whose unknown outcomes are more work to settle.
const KEPT: Span = Span::seconds(2);
/// How long a command waits for an old reading's successor. An overloaded ledger may shed reads.
const RENEWAL_WAIT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Reading {
    last: Mutex<Option<Last>>,
    read: SharedRead,
}

struct Last {
    timeline: Timeline,
    read_at: Called,
    /// A restore ends every connection to the replicas.
    connection: Option<Connection>,
}

impl Reading {
    /// An answer has suggested that the ledger was restored.
    pub fn forget(&self) {
        *self.last.lock() = None;
    }
}

impl Ledger {
    /// What the id of a command for `action` should name, if anything.
    pub(super) async fn timeline_for(&self, action: &Action) -> Result<Option<Timeline>> {
        match self.kept_timeline(action, Called::now(self.host())) {
            Some(kept) => Ok(kept),
            None => self.within_patience(self.await_timeline()).await.map(Some),
        }
    }

    /// The same, if it takes no wait.
    pub(super) fn kept_timeline(&self, action: &Action, now: Called) -> Option<Option<Timeline>> {
        if action.may_cross_a_restore() {
            return Some(None);
        }
        let is_trade = !action.can_be_saved();
        let kept = if is_trade { KEPT_FOR_TRADES } else { KEPT };
        let (timeline, age, has_moved) = self.0.timeline.last.lock().as_ref().map(|it| {
            let has_moved = it.connection.as_ref().is_none_or(Connection::is_closed);
            (it.timeline, it.read_at.until(now), has_moved)
        })?;
        // No order waits for a read just after an election.
        (age < kept && (is_trade || !has_moved)).then(|| {
            if has_moved || age.0 >= kept.0 / 2 {
                self.0.timeline.read.begin(|| self.clone().renew_timeline());
            }
            Some(timeline)
        })
    }

    async fn await_timeline(&self) -> Result<Timeline> {
        let Reading { last, read } = &self.0.timeline;
        let renew = || read.finish(|| self.clone().renew_timeline());
        if last.lock().is_some() {
            self.connection().await;
            _ = timeout(RENEWAL_WAIT, renew()).await;
        }
        loop {
            if let Some(Last { timeline, .. }) = *last.lock() {
                return Ok(timeline);
            }
            renew().await?;
        }
    }

    async fn renew_timeline(self) -> Result<()> {
        let timeline = self.read_timeline().await?.value;
        let (read_at, connection) = (Called::now(self.host()), self.redialer().current());
        *self.0.timeline.last.lock() = Some(Last { timeline, read_at, connection });
        Ok(())
    }

    pub(super) async fn read_timeline(&self) -> Result<At<Timeline>> {
        let At { at, value: Versions { active: version, .. } } = self.versions().await?;
        let mut timeline = Timeline { version, term: at.term, last_restore: None };
        if Timeline::goes_by_stamp(version) {
            let last = self.0.timeline.last.lock().as_ref().map(|it| it.timeline);
            // A restore changes the term.
            timeline.last_restore =
                match last.filter(|it| (it.version, it.term) == (version, at.term)) {
                    Some(known) => known.last_restore,
                    None => self.overview().await?.value.restores.last().map(|it| it.stamp),
                };
        }
        Ok(At { at, value: timeline })
    }

    /// Whether a saved `command` can no longer run, because the ledger has been restored since.
    pub async fn was_restored_since(&self, command: &Command) -> Result<bool> {
        if !command.request.is_saved_by_term() {
            let restores = self.overview().await?.value.restores;
            return Ok(command.request.misses_restore(restores.last().map(|it| it.stamp)));
        }
        let query = Query::Outcome { command: command.id() };
        let At { at, value } = self.query(query, Consistency::Linearizable).await?;
        let is_forgotten = matches!(value, View::Outcome(Some(it)) if it.outcome == Err(Refusal::OutcomeForgotten));
        Ok(is_forgotten && at.stamp <= command.deadline)
    }
}
