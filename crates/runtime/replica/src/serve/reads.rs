//! Answers queries, and makes the snapshots that start feeds.
//!
//! They read the live state between blocks, in short visits, and a long answer takes many. Answers
//! are finished and sent on a thread of their own. Connections take turns at both. A linearizable read first
//! waits until this replica has executed all that was committed when it arrived, and the reads that
//! arrive together share that wait.

use std::collections::VecDeque;
use std::sync::Arc;

use ledger::{Answer, Reading, Step};
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::task::JoinSet;
use wire::stream::{Consistency, Response};
use wire::{
    BlockInfo, CommandId, Query, Question, Refusal, SignedOutcome, SignedRevocations, View,
};

use super::Reply;
use crate::execute::{LiveState, Reader};
use crate::metrics::Stage;
use crate::node::Node;
use admission::fair::{Fifo, Line, Turns};

/// One visit to the state ends after this many reads or microseconds, and lets a block in.
const VISIT_READS_MAX: usize = 256;
const VISIT_TIME_MAX: u64 = 200;
/// How many slow readings may run at once. The state keeps old rows for each.
const SLOW_READS_MAX: usize = 4;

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
}

impl Reads {
    pub fn query(&self, reply: Reply, query: Query, how: Consistency, turn: OwnedSemaphorePermit) {
        _ = self.queue(how).send(Read { reply, query, purpose: Purpose::Query, _turn: turn });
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

/// Starts the tasks behind queries and snapshots.
pub fn start_reads(node: &Arc<Node>, reader: Reader, tasks: &mut JoinSet<()>) -> Reads {
    let (linearizable, for_barrier) = mpsc::unbounded_channel();
    let (committed, for_desk) = mpsc::unbounded_channel();
    let reads = Reads { linearizable, committed: committed.clone() };
    tasks.spawn(pass_barriers(node.clone(), for_barrier, committed));
    tasks.spawn(answer_in_turn(node.clone(), reader, for_desk));
    reads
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

async fn answer_in_turn(node: Arc<Node>, reader: Reader, mut reads: UnboundedReceiver<Read>) {
    let (worker, unsent) = (node.host.worker("query", ()), Arc::<Mutex<Unsent>>::default());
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
        let (node, worker, unsent) = (node.clone(), worker.clone(), unsent.clone());
        desk = reader
            .visit(move |state| {
                let answered = desk.visit(&node, state);
                let count = answered.len();
                for (read, answer) in answered {
                    unsent.lock().push((read.reply.connection.id, ()), (read, answer), 1);
                }
                let next = std::iter::from_fn(move || Some(unsent.lock().pop()?.0));
                worker.submit(move |()| send(&node, next.take(count)));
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
    fn visit(&mut self, node: &Node, state: Option<&mut State>) -> Answered {
        let began = node.now();
        let loaded = state.ok_or_else(|| Refusal::unavailable("this replica has no state yet"));
        let state = match node.require_sound().and(loaded) {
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
            if node.now() - began >= VISIT_TIME_MAX {
                break;
            }
        }
        node.metrics.time(Stage::Query, began, node.now());
        answered
    }

    fn refuse_all(&mut self, refusal: &Refusal) -> Answered {
        let Self { mut waiting, slow, put_off } = std::mem::take(self);
        let waiting = std::iter::from_fn(|| Some(waiting.pop()?.0));
        let reads = slow.into_iter().map(|(read, ..)| read).chain(put_off).chain(waiting);
        reads.map(|read| (read, Err(refusal.clone()))).collect()
    }
}

fn send(node: &Node, answered: impl Iterator<Item = Ready>) {
    for (read, answer) in answered.filter(|(read, _)| read.reply.connection.outbox.is_open()) {
        let (at, answer) = match answer {
            Ok((at, answer)) => (at, answer()),
            Err(refusal) => {
                read.refuse(refusal);
                continue;
            }
        };
        match (answer, &read.purpose) {
            // A gateway must see this one, to turn to another replica.
            (Err(refusal @ Refusal::Unavailable { .. }), _) => read.refuse(refusal),
            (answer, Purpose::Signed(question)) => {
                let (origin, key) = (node.config.origin(), &node.config.identity);
                read.reply.send(Response::SignedAnswer(question.answer(origin, at, answer, key)));
            }
            (Err(refusal), _) => read.refuse(refusal),
            (Ok(view), Purpose::Query) => read.reply.send(Response::View { at, view }),
            (Ok(view), Purpose::Outcome) => {
                let (Query::Outcome { command }, View::Outcome(receipt)) = (read.query, view)
                else {
                    unreachable!("a ledger answers the query that it was asked");
                };
                let config = &node.config;
                let of = (config.deployment.id, config.ledger, command);
                let signed =
                    SignedOutcome::new(&of, at.stamp, receipt.as_deref(), &config.identity);
                read.reply.send(Response::Outcome(signed));
            }
            (Ok(view), Purpose::Revoked) => {
                let View::Revoked(orders) = view else {
                    unreachable!("a ledger answers the query that it was asked");
                };
                let (deployment, key) = (node.config.deployment.id, &node.config.identity);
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
