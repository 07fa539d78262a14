//! One connection's commands for one ledger, from when they are read until they are answered.
//!
//! They go to the leader in the order that they were added, and none waits for another's answer. The
//! binary stream and the WebSocket both use this, so they have the same order and the same limits.

use std::sync::Arc;
use std::task::{Context, Poll};

use client::Forwarded;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use host::Host;
use tokio::time::Instant;
use wire::{CommandKind, Encoding, Refusal, Signed};

use crate::Upstream;
use crate::backlog::Backlog;
use crate::checks::{Checked, Checks};
use crate::quota::Quota;

/// The id that its client gave a command, and the bytes that it took to send.
type Ticket = (u64, usize);
/// A command's id, and what became of it.
pub type CommandAnswer = (u64, Result<Forwarded, Refusal>);

/// What is kept of a command during its check.
type Arrival = (Ticket, Option<Encoding>);

pub struct Submissions {
    upstream: Arc<Upstream>,
    quota: Arc<Quota>,
    backlog: Backlog,
    checks: Checks<Arrival>,
    forwarded: FuturesUnordered<BoxFuture<'static, (Ticket, Result<Forwarded, Refusal>)>>,
}

impl Submissions {
    pub(crate) fn new(host: Host, upstream: Arc<Upstream>) -> Self {
        let (backlog, forwarded) = Default::default();
        let checks = Checks::new(host, upstream.shedding.clone());
        let quota = Arc::new(upstream.quota());
        Self { upstream, quota, backlog, checks, forwarded }
    }

    /// Whether the connection may be read for further commands.
    pub fn has_room(&self) -> bool {
        self.checks.has_room() && self.waits_until().is_none()
    }

    /// Whether every command has had its answer.
    pub fn is_empty(&self) -> bool {
        self.backlog.is_empty()
    }

    /// When a full connection must be read again, even if no answer has come by then.
    pub fn waits_until(&self) -> Option<Instant> {
        self.backlog.waits_until()
    }

    /// Takes a command that took `bytes` to send. Those added between two polls are checked together.
    /// With an `encoding`, its receipt is signed.
    pub fn add(
        &mut self,
        id: u64,
        bytes: usize,
        signed: Signed,
        encoding: Option<Encoding>,
    ) -> Result<(), Refusal> {
        let action = &signed.command.action;
        let may_shed = (action.opens_risk() || action.is_barrier()) && !self.backlog.is_quiet();
        self.backlog.admit(bytes, CommandKind::of(action))?;
        self.checks.add(((id, bytes), encoding), signed, may_shed);
        Ok(())
    }

    /// Ready once some commands have moved on, which may have made room. It gives those that now
    /// have answers, if any do. Poll it again after adding a command.
    pub fn poll_progress(&mut self, context: &mut Context) -> Poll<Vec<CommandAnswer>> {
        let (had_room, mut answers) = (self.checks.has_room(), vec![]);
        while let Poll::Ready(checked) = self.checks.poll_next(context) {
            self.forward(checked);
        }
        while let Poll::Ready(Some(((id, bytes), answer))) = self.forwarded.poll_next_unpin(context)
        {
            self.backlog.answered(bytes);
            answers.push((id, answer));
        }
        let has_moved = had_room != self.checks.has_room() || !answers.is_empty();
        if has_moved { Poll::Ready(answers) } else { Poll::Pending }
    }

    fn forward(&mut self, checked: Checked<Arrival>) {
        for (((id, bytes), encoding), verified) in checked {
            let (upstream, quota) = (self.upstream.clone(), self.quota.clone());
            let receipt = async move { upstream.submit(verified?, bytes, encoding, &quota).await };
            self.forwarded.push(receipt.map(move |it| ((id, bytes), it)).boxed());
        }
    }
}
