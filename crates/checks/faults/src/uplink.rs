//! A limit on all that a process sends, which its connections take turns to use.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::future::BoxFuture;
use host::{Listener, Net, Stream};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::watch;
use tokio::time::{Instant, Sleep, sleep_until};

use crate::Conditions;

const TURN_BYTES: usize = 4 << 10;
/// A writer may be this far ahead of the link, since timers count whole milliseconds.
const BUFFERED: Duration = Duration::from_millis(2);

#[derive(Clone)]
pub(crate) struct Uplink {
    net: Arc<dyn Net>,
    conditions: watch::Receiver<Conditions>,
    /// When all that has been written will have left.
    free_at: Arc<Mutex<Instant>>,
}

impl Uplink {
    pub fn new(net: Arc<dyn Net>, conditions: watch::Receiver<Conditions>) -> Self {
        Self { net, conditions, free_at: Arc::new(Mutex::new(Instant::now())) }
    }

    fn limit(&self, stream: Stream) -> Stream {
        Box::new(Limited { stream, uplink: self.clone(), turn: None })
    }
}

impl Net for Uplink {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async { Ok(self.limit(self.net.connect(address).await?)) })
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        Box::pin(async { Ok(Box::new(Port(self.net.listen(address).await?, self.clone())) as _) })
    }
}

struct Port(Box<dyn Listener>, Uplink);

impl Listener for Port {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<(Stream, String)>> {
        Box::pin(async { self.0.accept().await.map(|(stream, from)| (self.1.limit(stream), from)) })
    }

    fn address(&self) -> String {
        self.0.address()
    }
}

struct Limited {
    stream: Stream,
    uplink: Uplink,
    /// Ends when it may write again.
    turn: Option<Pin<Box<Sleep>>>,
}

type Polled<T> = Poll<io::Result<T>>;

impl AsyncRead for Limited {
    fn poll_read(mut self: Pin<&mut Self>, task: &mut Context, into: &mut ReadBuf) -> Polled<()> {
        Pin::new(&mut self.stream).poll_read(task, into)
    }
}

impl AsyncWrite for Limited {
    fn poll_write(mut self: Pin<&mut Self>, task: &mut Context, bytes: &[u8]) -> Polled<usize> {
        let Some(bits_per_second) = self.uplink.conditions.borrow().slowness.uplink else {
            return Pin::new(&mut self.stream).poll_write(task, bytes);
        };
        if let Some(turn) = &mut self.turn {
            ready!(turn.as_mut().poll(task));
        }
        let bytes = &bytes[..bytes.len().min(TURN_BYTES)];
        let written = ready!(Pin::new(&mut self.stream).poll_write(task, bytes))?;
        let took = Duration::from_secs_f64(8.0 * written as f64 / bits_per_second.get() as f64);
        let (now, mut free_at) = (Instant::now(), self.uplink.free_at.lock());
        let sent_at = now.max(*free_at) + took;
        *free_at = sent_at;
        drop(free_at);
        self.turn = (sent_at > now + BUFFERED).then(|| Box::pin(sleep_until(sent_at - BUFFERED)));
        Poll::Ready(Ok(written))
    }

    fn poll_flush(mut self: Pin<&mut Self>, task: &mut Context) -> Polled<()> {
        Pin::new(&mut self.stream).poll_flush(task)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut Context) -> Polled<()> {
        Pin::new(&mut self.stream).poll_shutdown(task)
    }
}
