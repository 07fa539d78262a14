//! Keeps a crowd of readers from getting ahead of commands.
//!
//! The runtime runs tasks in the order that they were woken. If one update woke 10,000 connections, a
//! command would wait for 10,000 writes at each step of its way. So a [`Paced`] stream does not wake its
//! connection: it joins one queue. The pacer wakes a few from that, and yields to all other work before
//! the next few. With more readers than a gateway can serve, each gets fewer and fuller turns.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Context, Poll, Wake, Waker};

use futures::task::AtomicWaker;
use futures::{Stream, StreamExt};
use tokio::runtime::Handle;
use tokio::sync::mpsc;

/// How many connections are woken together for each thread. A command waits behind about this many.
const TURNS_PER_THREAD: usize = 8;
/// The most that a connection takes in one turn. With three turns a second, as beside 10,000 other
/// readers, that keeps up with every update of a busy book.
const ITEMS_PER_TURN: usize = 128;

/// The queue of connections that have something to send. Cheap to clone.
#[derive(Clone)]
pub(crate) struct Pacer(mpsc::UnboundedSender<Arc<Waiter>>);

/// A stream that is polled only in its turns.
pub(crate) struct Paced<S> {
    stream: S,
    waiter: Arc<Waiter>,
    /// Queues `waiter`.
    waker: Waker,
    left_in_turn: usize,
}

struct Waiter {
    pacer: Pacer,
    is_queued: AtomicBool,
    has_turn: AtomicBool,
    connection: AtomicWaker,
}

impl Wake for Waiter {
    fn wake(self: Arc<Self>) {
        if !self.is_queued.swap(true, SeqCst) {
            // This fails only while the runtime shuts down.
            _ = self.pacer.0.send(self.clone());
        }
    }
}

/// How many threads serve connections.
pub(crate) fn threads() -> usize {
    Handle::current().metrics().num_workers()
}

impl Pacer {
    pub fn start() -> Self {
        let (queue, mut queued) = mpsc::unbounded_channel::<Arc<Waiter>>();
        let at_once = TURNS_PER_THREAD * threads();
        tokio::spawn(async move {
            let mut next = vec![];
            while queued.recv_many(&mut next, at_once).await > 0 {
                for waiter in next.drain(..) {
                    waiter.is_queued.store(false, SeqCst);
                    waiter.has_turn.store(true, SeqCst);
                    waiter.connection.wake();
                }
                // This returns after the tasks that are ready have run, and the sockets have been polled.
                tokio::task::yield_now().await;
            }
        });
        Self(queue)
    }

    pub fn pace<S>(&self, stream: S) -> Paced<S> {
        let (is_queued, has_turn, connection) = Default::default();
        let waiter = Arc::new(Waiter { pacer: self.clone(), is_queued, has_turn, connection });
        Paced { stream, waker: waiter.clone().into(), waiter, left_in_turn: ITEMS_PER_TURN }
    }
}

impl<S: Stream + Unpin> Paced<S> {
    /// The stream, to be changed. It is polled again in its next turn.
    pub fn stream_mut(&mut self) -> &mut S {
        self.waker.wake_by_ref();
        &mut self.stream
    }

    /// The next item. It stays pending if the stream has ended.
    pub fn poll_item(&mut self, context: &mut Context) -> Poll<S::Item> {
        if self.left_in_turn == 0 {
            self.waiter.connection.register(context.waker());
            if !self.waiter.has_turn.swap(false, SeqCst) {
                return Poll::Pending;
            }
            self.left_in_turn = ITEMS_PER_TURN;
        }
        match self.stream.poll_next_unpin(&mut Context::from_waker(&self.waker)) {
            Poll::Ready(Some(item)) => {
                self.left_in_turn -= 1;
                if self.left_in_turn == 0 {
                    self.waker.wake_by_ref();
                }
                Poll::Ready(item)
            }
            _ => {
                self.left_in_turn = 0;
                // Another turn may have come during this one.
                self.poll_item(context)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use futures::channel::mpsc::{UnboundedSender, unbounded};
    use parking_lot::Mutex;

    use super::*;

    /// The number of the reader that got each item, in order.
    type Served = Arc<Mutex<Vec<usize>>>;

    async fn readers(count: usize) -> (Vec<UnboundedSender<()>>, Served) {
        let (pacer, served) = (Pacer::start(), Served::default());
        let feeds = Vec::from_iter((0..count).map(|number| {
            let ((feed, items), served) = (unbounded(), served.clone());
            let mut items = pacer.pace(items);
            tokio::spawn(async move {
                loop {
                    poll_fn(|context| items.poll_item(context)).await;
                    served.lock().push(number);
                }
            });
            feed
        }));
        until_idle().await;
        (feeds, served)
    }

    /// A paused clock moves only once every task waits.
    async fn until_idle() {
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_command_waits_for_a_few_readers_however_many_have_an_update() {
        const STEPS: usize = 3;
        let (feeds, served) = readers(10_000).await;
        feeds.iter().for_each(|feed| feed.unbounded_send(()).unwrap());
        let seen = served.clone();
        let command = tokio::spawn(async move {
            for _ in 0..STEPS {
                tokio::task::yield_now().await;
            }
            seen.lock().len()
        });
        assert!(command.await.unwrap() <= (STEPS + 1) * TURNS_PER_THREAD);
        until_idle().await;
        assert_eq!(*served.lock(), Vec::from_iter(0..10_000));
    }

    #[tokio::test(start_paused = true)]
    async fn a_reader_with_a_backlog_takes_turns_with_the_rest() {
        let (feeds, served) = readers(2).await;
        (0..1_000).for_each(|_| feeds[0].unbounded_send(()).unwrap());
        feeds[1].unbounded_send(()).unwrap();
        until_idle().await;
        let served = served.lock();
        assert_eq!((served.len(), served[ITEMS_PER_TURN]), (1_001, 1));
    }
}
