//! The signature checks of one connection's commands, in the order that they were read.
//!
//! They are apart from all others', so a connection's bad signatures cost only it. Where checks cannot
//! keep up, orders that have waited too long are shed unchecked. The connection is read meanwhile, or
//! its cancels would queue behind its orders in the client.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll};

use admission::shedding::Shedding;
use futures::future::{BoxFuture, ready};
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use host::Host;
use parking_lot::Mutex;
use wire::{Refusal, Signed, Verified};

/// The most signatures that are checked together, and the most such batches at once.
const BATCH_MAX: usize = 128;
const BATCHES_MAX: usize = 4;
/// Another batch starts only if this many wait for each that is running. A signature costs twice as much
/// in a batch of two, so checks get cheaper just when they are slow.
const BATCH_MIN: usize = 16;

pub(crate) type Checked<T> = Vec<(T, Result<Verified, Refusal>)>;

pub(crate) struct Checks<T> {
    host: Host,
    shedding: Arc<Mutex<Shedding>>,
    waiting: VecDeque<Waiting<T>>,
    batches: FuturesOrdered<BoxFuture<'static, Checked<T>>>,
    /// Whether its last batch had no bad signature. Until then, only one more may wait.
    is_honest: bool,
}

struct Waiting<T> {
    ticket: T,
    signed: Box<Signed>,
    /// When it was read, if it may be shed.
    since: Option<u64>,
}

impl<T> Waiting<T> {
    fn shed(self) -> (T, Result<Verified, Refusal>) {
        (self.ticket, Err(Refusal::Overloaded))
    }
}

impl<T: Send + 'static> Checks<T> {
    pub fn new(host: Host, shedding: Arc<Mutex<Shedding>>) -> Self {
        let (waiting, batches) = Default::default();
        Self { host, shedding, waiting, batches, is_honest: false }
    }

    pub fn has_room(&self) -> bool {
        self.is_honest || (self.waiting.len() < BATCH_MAX && self.batches.len() < BATCHES_MAX)
    }

    pub fn add(&mut self, ticket: T, signed: Signed, may_shed: bool) {
        let since = may_shed.then(|| self.host.clock.boot_micros());
        self.waiting.push_back(Waiting { ticket, signed: signed.into(), since });
    }

    /// The verdicts of the next batch. Poll it again after adding a command.
    pub fn poll_next(&mut self, context: &mut Context) -> Poll<Checked<T>> {
        while self.batches.len() < BATCHES_MAX
            && self.waiting.len() > self.batches.len() * BATCH_MIN
        {
            self.start_batch();
        }
        let Poll::Ready(Some(checked)) = self.batches.poll_next_unpin(context) else {
            return Poll::Pending;
        };
        self.is_honest = checked.iter().all(|(_, it)| !matches!(it, Err(Refusal::BadSignature)));
        if !self.is_honest && self.waiting.len() > BATCH_MAX {
            let excess = self.waiting.drain(BATCH_MAX..).map(Waiting::shed).collect();
            self.batches.push_back(ready(excess).boxed());
        }
        Poll::Ready(checked)
    }

    fn start_batch(&mut self) {
        let mut batch = Vec::from_iter(self.waiting.drain(..self.waiting.len().min(BATCH_MAX)));
        if self.waiting.is_empty() {
            self.waiting.shrink_to_fit();
        }
        let (clock, shedding) = (self.host.clock.clone(), self.shedding.clone());
        let check = move || {
            let mut shedding = shedding.lock();
            let now = clock.boot_micros();
            shedding.update(0, now);
            let is_late =
                |it: &mut Waiting<T>| it.since.is_some_and(|it| now - it > shedding.wait_max());
            let mut checked = Vec::from_iter(batch.extract_if(.., is_late).map(Waiting::shed));
            if !checked.is_empty() {
                shedding.refused(now);
            }
            drop(shedding);
            let (tickets, commands): (Vec<T>, Vec<Signed>) =
                batch.into_iter().map(|it| (it.ticket, *it.signed)).unzip();
            checked.extend(tickets.into_iter().zip(Verified::check_all(commands)));
            checked
        };
        self.batches.push_back(self.host.compute(check).boxed());
    }
}

#[tokio::test(start_paused = true)]
async fn orders_that_wait_too_long_are_shed_unchecked_and_cancels_are_not() {
    use std::time::Duration;
    use wire::*;

    let machine = host::simulated::World::new(1).machine("gateway");
    machine.set_job_delay(Duration::from_millis(400)..Duration::from_millis(401));
    let (mut checks, key) =
        (Checks::new(machine.start(), Arc::default()), SecretKey::from_phrase("a"));
    let signed = Command {
        deployment: DeploymentId([0; 16]),
        ledger: LedgerId::VENUE,
        signer: key.public(),
        request: RequestId([0; 16]),
        deadline: Stamp(0),
        action: Action::DeadMansSwitch { account: None, after: None },
    }
    .sign(&key);
    let (round, mut passed, mut answered) = (BATCH_MAX * BATCHES_MAX, vec![], 0);
    (0..=3 * round).for_each(|number| checks.add(number, signed.clone(), number < 3 * round));
    while answered <= 3 * round {
        let checked = std::future::poll_fn(|context| checks.poll_next(context)).await;
        assert!(checks.has_room());
        answered += checked.len();
        passed.extend(checked.iter().filter(|(_, it)| it.is_ok()).map(|(number, _)| *number));
    }
    assert_eq!(passed, Vec::from_iter((0..2 * round).chain([3 * round])));
}
