//! Answers queries, and makes the snapshots that start feeds.
//!
//! They read the live state between blocks, in short visits, and a long answer takes many. Answers
//! are finished and sent on a thread of their own. Connections take turns at both. A linearizable read first
//! waits until this replica has executed all that was committed when it arrived, and the reads that
//! arrive together share that wait.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ledger::{Answer, Reading, Step};
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};
use wire::stream::{Consistency, Response};
use wire::{
    BlockInfo, CommandId, Query, Question, Refusal, SignedOutcome, SignedRevocations, View,
};

use super::{Reply, Server};
use crate::execute::{LiveState, Reader};
use crate::metrics::Stage;
use crate::node::Node;
use admission::fair::{Fifo, Line, Turns};

/// One visit to the state ends after this many reads or microseconds, and lets a block in.
const VISIT_READS_MAX: usize = 256;
const VISIT_TIME_MAX: u64 = 200;
/// How many slow readings may run at once. The state keeps old rows for each.
const SLOW_READS_MAX: usize = 4;
/// How long a read waits for the block that it must follow. Its caller can then ask elsewhere.
const BLOCK_WAIT_MAX: Duration = Duration::from_secs(2);

/// By connection.
type Waiting = Turns<u64, Fifo<Read>>;

type Viewed = Result<(BlockInfo, View), Refusal>;

struct Read {
    reply: Reply,
    query: Query,
    purpose: Purpose,
    _turn: OwnedSemaphorePermit,
}

enum Purpose {
    Query,
    /// Its answer or refusal is signed for this question.
    Signed(Box<Question>),
    /// Its answer or refusal goes to this function, and not to the connection.
    HandOver(Box<dyn FnOnce(Viewed) + Send>),
    /// Its answer goes out under this replica's signature.
    Outcome,
    /// So does this one's.
    Revoked,
}

/// The way in. Its queues are bounded by the questions that each connection may have outstanding.
#[derive(Clone)]
pub struct Reads {
    linearizable: UnboundedSender<Read>,
    committed: UnboundedSender<Read>,
    after_block: UnboundedSender<(u64, Read)>,
}

impl Reads {
    pub fn query(&self, reply: Reply, query: Query, how: Consistency, turn: OwnedSemaphorePermit) {
        _ = self.queue(how).send(Read { reply, query, purpose: Purpose::Query, _turn: turn });
    }

    /// Answers once the state has this `block`.
    pub fn query_after(&self, reply: Reply, query: Query, block: u64, turn: OwnedSemaphorePermit) {
        let read = Read { reply, query, purpose: Purpose::Query, _turn: turn };
        _ = self.after_block.send((block, read));
    }

    /// `query` is what the `question` asks.
    pub fn signed_query(
        &self,
        reply: Reply,
        query: Query,
        question: Question,
        turn: OwnedSemaphorePermit,
    ) {
        let (how, purpose) = (question.consistency, Purpose::Signed(question.into()));
        _ = self.queue(how).send(Read { reply, query, purpose, _turn: turn });
    }

    fn queue(&self, how: Consistency) -> &UnboundedSender<Read> {
        match how {
            Consistency::Linearizable => &self.linearizable,
            Consistency::Committed => &self.committed,
        }
    }

    pub fn signed_outcome(&self, reply: Reply, command: CommandId, turn: OwnedSemaphorePermit) {
        let (query, purpose) = (Query::Outcome { command }, Purpose::Outcome);
        _ = self.linearizable.send(Read { reply, query, purpose, _turn: turn });
    }

    pub fn signed_revocations(
        &self,
        reply: Reply,
        orders: Vec<CommandId>,
        turn: OwnedSemaphorePermit,
    ) {
        let (query, purpose) = (Query::Revoked { orders }, Purpose::Revoked);
        _ = self.linearizable.send(Read { reply, query, purpose, _turn: turn });
    }

    /// Gives the answer to `then`, on the thread that finishes answers, unless the connection has ended.
    pub fn hand_over(
        &self,
        reply: Reply,
        (query, how): (Query, Consistency),
        turn: OwnedSemaphorePermit,
        then: impl FnOnce(Viewed) + Send + 'static,
    ) {
        let purpose = Purpose::HandOver(Box::new(then));
        _ = self.queue(how).send(Read { reply, query, purpose, _turn: turn });
    }
}

/// Starts the tasks behind a replica's queries and snapshots.
pub fn start_reads(node: &Arc<Node>, reader: Reader, tasks: &mut JoinSet<()>) -> Reads {
    let (linearizable, for_barrier) = mpsc::unbounded_channel();
    let reads = Reads { linearizable, ..start_desk(node.clone(), reader, tasks) };
    tasks.spawn(pass_barriers(node.clone(), for_barrier, reads.committed.clone()));
    reads
}

/// The same for a server that takes no linearizable reads.
pub fn start_desk(server: Arc<dyn Server>, reader: Reader, tasks: &mut JoinSet<()>) -> Reads {
    let (committed, for_desk) = mpsc::unbounded_channel();
    let (after_block, for_blocks) = mpsc::unbounded_channel();
    tasks.spawn(await_blocks(server.clone(), for_blocks, committed.clone()));
    tasks.spawn(answer_in_turn(server, reader, for_desk));
    Reads { linearizable: mpsc::unbounded_channel().0, committed, after_block }
}

async fn await_blocks(
    server: Arc<dyn Server>,
    mut reads: UnboundedReceiver<(u64, Read)>,
    desk: UnboundedSender<Read>,
) {
    let (mut heads, mut arrived) = (server.head().clone(), vec![]);
    // By block and number, and the same in order of arrival.
    let (mut waiting, mut deadlines, mut number) = (BTreeMap::new(), VecDeque::new(), 0u64);
    loop {
        let next_deadline = deadlines.front().map_or_else(Instant::now, |(at, _)| *at);
        tokio::select! {
            count = reads.recv_many(&mut arrived, usize::MAX) => if count == 0 { return },
            changed = timeout_at(next_deadline, heads.changed()), if !waiting.is_empty() => {
                if matches!(changed, Ok(Err(_))) { return }
            }
        }
        let now = Instant::now();
        for (block, read) in arrived.drain(..) {
            number += 1;
            waiting.insert((block, number), read);
            deadlines.push_back((now + BLOCK_WAIT_MAX, (block, number)));
        }
        let executed = heads.borrow_and_update().as_ref().map(|head| head.block.number);
        while let Some(due) = waiting.first_entry().filter(|it| Some(it.key().0) <= executed) {
            _ = desk.send(due.remove());
        }
        while let Some((_, key)) =
            deadlines.pop_front_if(|(at, key)| *at <= now || !waiting.contains_key(key))
        {
            let late = waiting.remove(&key).into_iter();
            late.for_each(|it| it.reply.refuse(Refusal::unavailable("this server is behind")));
        }
    }
}

async fn pass_barriers(
    node: Arc<Node>,
    mut reads: UnboundedReceiver<Read>,
    desk: UnboundedSender<Read>,
) {
    let mut batch = vec![];
    while reads.recv_many(&mut batch, usize::MAX).await > 0 {
        let passed = node.barrier().await;
        for read in std::mem::take(&mut batch) {
            match &passed {
                Ok(()) => _ = desk.send(read),
                Err(refusal) => read.refuse(refusal.clone()),
            }
        }
    }
}

async fn answer_in_turn(
    server: Arc<dyn Server>,
    reader: Reader,
    mut reads: UnboundedReceiver<Read>,
) {
    let (worker, unsent) = (server.host().worker("query", ()), Arc::<Mutex<Unsent>>::default());
    let (mut desk, mut arrived) = (Desk::default(), vec![]);
    loop {
        if (desk.is_idle() || !reads.is_empty())
            && reads.recv_many(&mut arrived, usize::MAX).await == 0
        {
            return;
        }
        for read in arrived.drain(..) {
            desk.waiting.push((read.reply.connection.id, ()), read, 1);
        }
        let (server, worker, unsent) = (server.clone(), worker.clone(), unsent.clone());
        desk = reader
            .visit(move |state| {
                let answered = desk.visit(&*server, state);
                let count = answered.len();
                for (read, answer) in answered {
                    unsent.lock().push((read.reply.connection.id, ()), (read, answer), 1);
                }
                let next = std::iter::from_fn(move || Some(unsent.lock().pop()?.0));
                worker.submit(move |()| send(&*server, next.take(count)));
                desk
            })
            .await;
    }
}

type State = dyn LiveState;

/// The reads that have no answer yet.
#[derive(Default)]
struct Desk {
    waiting: Waiting,
    slow: VecDeque<(Read, BlockInfo, Step<State>)>,
    /// Slow ones that found no room, and will begin again.
    put_off: VecDeque<Read>,
}

/// A read that has all that it needs of the state.
type Ready = (Read, Result<(BlockInfo, Answer), Refusal>);
type Answered = Vec<Ready>;
/// By connection.
type Unsent = Turns<u64, Fifo<Ready>>;

impl Desk {
    fn is_idle(&self) -> bool {
        self.waiting.weight() == 0 && self.slow.is_empty() && self.put_off.is_empty()
    }

    /// Takes one step of a slow read, and begins as many others as there is time for.
    fn visit(&mut self, server: &dyn Server, state: Option<&mut State>) -> Answered {
        let began = server.now();
        let loaded = state.ok_or_else(|| Refusal::unavailable("this replica has no state yet"));
        let state = match server.require_sound().and(loaded) {
            Ok(state) => state,
            Err(refusal) => return self.refuse_all(&refusal),
        };
        let mut answered = vec![];
        if let Some((read, at, mut step)) = self.slow.pop_front() {
            match step(state) {
                Some(answer) => answered.push((read, Ok((at, answer)))),
                None => self.slow.push_back((read, at, step)),
            }
        }
        for _ in 0..VISIT_READS_MAX {
            let put_off = self.put_off.pop_front_if(|_| self.slow.len() < SLOW_READS_MAX);
            let Some(read) = put_off.or_else(|| Some(self.waiting.pop()?.0)) else { break };
            match state.read(&read.query) {
                Reading::Done(answer) => answered.push((read, Ok((state.block(), answer)))),
                Reading::Slow(_) if self.slow.len() == SLOW_READS_MAX => {
                    self.put_off.push_back(read)
                }
                Reading::Slow(step) => self.slow.push_back((read, state.block(), step)),
            }
            if server.now() - began >= VISIT_TIME_MAX {
                break;
            }
        }
        server.metrics().time(Stage::Query, began, server.now());
        answered
    }

    fn refuse_all(&mut self, refusal: &Refusal) -> Answered {
        let Self { mut waiting, slow, put_off } = std::mem::take(self);
        let waiting = std::iter::from_fn(|| Some(waiting.pop()?.0));
        let reads = slow.into_iter().map(|(read, ..)| read).chain(put_off).chain(waiting);
        reads.map(|read| (read, Err(refusal.clone()))).collect()
    }
}

fn send(server: &dyn Server, answered: impl Iterator<Item = Ready>) {
    for (read, answer) in answered.filter(|(read, _)| read.reply.connection.outbox.is_open()) {
        let (at, mut answer) = match answer {
            Ok((at, answer)) => (at, answer()),
            Err(refusal) => {
                read.refuse(refusal);
                continue;
            }
        };
        if let Ok(View::Gate(Some(gate))) = &mut answer {
            server.withhold_payments(at, gate);
        }
        match (answer, &read.purpose) {
            // A gateway must see this one, to turn to another replica.
            (Err(refusal @ Refusal::Unavailable { .. }), _) => read.refuse(refusal),
            (answer, Purpose::Signed(question)) => {
                let (origin, key) = (server.config().origin(), &server.config().identity);
                read.reply.send(Response::SignedAnswer(question.answer(origin, at, answer, key)));
            }
            (Err(refusal), _) => read.refuse(refusal),
            (Ok(view), Purpose::Query) => read.reply.send(Response::View { at, view }),
            (Ok(view), Purpose::Outcome) => {
                let (Query::Outcome { command }, View::Outcome(receipt)) = (read.query, view)
                else {
                    unreachable!("a ledger answers the query that it was asked");
                };
                let config = server.config();
                let of = (config.deployment.id, config.ledger, command);
                let signed =
                    SignedOutcome::new(&of, at.stamp, receipt.as_deref(), &config.identity);
                read.reply.send(Response::Outcome(signed));
            }
            (Ok(view), Purpose::Revoked) => {
                let View::Revoked(orders) = view else {
                    unreachable!("a ledger answers the query that it was asked");
                };
                let (deployment, key) = (server.config().deployment.id, &server.config().identity);
                read.reply
                    .send(Response::Revoked(SignedRevocations::sign_all(deployment, &orders, key)));
            }
            (Ok(view), Purpose::HandOver(_)) => {
                if let Purpose::HandOver(then) = read.purpose {
                    then(Ok((at, view)));
                }
            }
        }
    }
}

impl Read {
    fn refuse(self, refusal: Refusal) {
        match self.purpose {
            Purpose::HandOver(then) => then(Err(refusal)),
            _ => self.reply.refuse(refusal),
        }
    }
}
