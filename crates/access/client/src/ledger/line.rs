//! One line for each signer, which keeps its calls in order while they read and sign side by side.
//!
//! A call is *waiting* while it is in the line, and whatever fails then, nothing was sent. It is *out* once
//! it has a place in the [`Outbox`]. The call that frees the head of a line moves all that are ready behind
//! it there at once, so a long line never drains at the pace of a busy thread's wake-ups.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};
use wire::{Action, Key};

use crate::outbox::{Entry, Outbox, Place};

#[derive(Default)]
pub(super) struct Lines {
    state: Mutex<State>,
    pub outbox: Outbox,
}

#[derive(Default)]
struct State {
    /// By signer and ticket. A call that is still reading or signing has `None`.
    waiting: BTreeMap<(Key, u64), Option<Ready>>,
    next_ticket: u64,
    last_count: Option<u64>,
}

struct Ready {
    entry: Entry,
    place: oneshot::Sender<Place>,
}

/// One call's place in its line, until this is dropped.
pub(super) struct Turn<'a> {
    lines: &'a Lines,
    id: (Key, u64),
    /// When it stops waiting.
    pub ends_at: Instant,
    /// When a cancel stops waiting for earlier calls to be signed.
    insists_at: Option<Instant>,
    /// For a trade's request id, if it is to be counted in this handle's session.
    pub count: Option<u64>,
}

impl Lines {
    /// Puts a call that may wait for its `life` last in line. With a `first_count` for the session, a
    /// trade is counted in the same step, so that the counts rise in the order on the wire.
    pub fn join(
        &self,
        signer: Key,
        action: &Action,
        life: Duration,
        first_count: Option<&dyn Fn() -> u64>,
    ) -> Turn<'_> {
        let is_trade = matches!(action, Action::Trade { .. });
        let is_cancel =
            is_trade && !action.has_orders() || matches!(action, Action::DeadMansSwitch { .. });
        let (now, state) = (Instant::now(), &mut *self.state.lock());
        let id = (signer, state.next_ticket);
        state.next_ticket += 1;
        state.waiting.insert(id, None);
        let count = first_count.filter(|_| is_trade).map(|first| {
            let next = state.last_count.map_or_else(first, |last| last + 1);
            *state.last_count.insert(next)
        });
        let insists_at = is_cancel.then(|| now + life / 2);
        Turn { lines: self, id, ends_at: now + life, insists_at, count }
    }
}

impl State {
    fn first_of(&self, signer: Key) -> Option<(&(Key, u64), &Option<Ready>)> {
        self.waiting.range((signer, 0)..=(signer, u64::MAX)).next()
    }

    /// Moves the calls that are ready at the head of a line into the `outbox`.
    fn advance(&mut self, signer: Key, outbox: &Outbox) {
        while let Some((&id, Some(_))) = self.first_of(signer)
            && let Some(Some(Ready { entry, place })) = self.waiting.remove(&id)
        {
            _ = place.send(outbox.join(entry));
        }
    }
}

impl Turn<'_> {
    /// The command's place in the outbox, behind its signer's earlier calls. With `None` it is not sent:
    /// its time ran out, or a cancel could wait for it no longer.
    pub async fn pass(self, entry: Entry) -> Option<Place> {
        let Lines { state, outbox } = self.lines;
        let receiver = {
            let state = &mut *state.lock();
            if state.first_of(self.id.0).is_some_and(|(id, _)| *id == self.id) {
                // Those behind it follow when this turn is dropped.
                return Some(outbox.join(entry));
            }
            let (place, receiver) = oneshot::channel();
            *state.waiting.get_mut(&self.id)? = Some(Ready { entry, place });
            receiver
        };
        Box::pin(self.wait(receiver)).await
    }

    async fn wait(self, mut place: oneshot::Receiver<Place>) -> Option<Place> {
        if let Some(time) = self.insists_at {
            if let Ok(place) = timeout_at(time, &mut place).await {
                return place.ok();
            }
            let (signer, state) = (self.id.0, &mut *self.lines.state.lock());
            state.waiting.extract_if((signer, 0)..self.id, |_, it| it.is_none()).for_each(drop);
            state.advance(signer, &self.lines.outbox);
        }
        if let Ok(place) = timeout_at(self.ends_at, &mut place).await {
            return place.ok();
        }
        // Another thread may move it out until it has left the line.
        drop(self);
        place.try_recv().ok()
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let state = &mut *self.lines.state.lock();
        state.waiting.remove(&self.id);
        state.advance(self.id.0, &self.lines.outbox);
    }
}

#[test]
fn counts_rise_in_the_order_of_the_outbox_on_any_number_of_threads() {
    let (lines, signer, action) = (Lines::default(), Key::FUND, Action::barrier(None));
    let command = wire::Command {
        deployment: wire::DeploymentId([0; 16]),
        ledger: wire::LedgerId::VENUE,
        signer,
        request: wire::RequestId([0; 16]),
        deadline: wire::Stamp(0),
        action,
    };
    let call = async || {
        let turn = lines.join(signer, &command.action, Duration::from_secs(600), Some(&|| 1));
        let count = turn.count;
        std::thread::yield_now();
        let place = turn.pass(Entry::new(&command, bytes::Bytes::new(), false, false)).await;
        assert_eq!(place.map(|it| it.number()), count);
    };
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| runtime().block_on(futures::future::join_all((0..500).map(|_| call()))));
        }
    });
}
