//! A network with distance and partitions.
//!
//! The side that opens a connection knows both of its ends, so it shapes both directions. A
//! partition loses no bytes and closes nothing: as with TCP, they arrive when it heals.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::future::BoxFuture;
use host::{Listener, Net, Stream};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{Alarm, Conditions};

const CHUNK_BYTES_MAX: usize = 64 << 10;
/// How many chunks may be on their way in one direction, like a TCP window.
const CHUNKS_MAX: usize = 1_024;

pub(crate) struct Shaped {
    pub net: Arc<dyn Net>,
    pub conditions: watch::Receiver<Conditions>,
}

impl Net for Shaped {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async move {
            let path = Path { address: address.into(), conditions: self.conditions.clone() };
            path.clone().healed().await;
            let rtt: Duration = self.conditions.borrow().rtt.into();
            let mut stream = self.net.connect(address).await;
            if !rtt.is_zero() {
                sleep(rtt).await;
                stream = stream.and_then(|near| distant(near, rtt / 2));
            }
            Ok(Box::new(Severable { stream: stream?, path, healing: [None, None] }) as Stream)
        })
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        self.net.listen(address)
    }
}

#[derive(Clone)]
struct Path {
    address: Arc<str>,
    conditions: watch::Receiver<Conditions>,
}

impl Path {
    fn is_cut(&self) -> bool {
        self.conditions.borrow().unreachable.contains(&*self.address)
    }

    async fn healed(mut self) {
        let _ = self.conditions.wait_for(|it| !it.unreachable.contains(&*self.address)).await;
    }
}

type Healing = Pin<Box<dyn Future<Output = ()> + Send + Sync>>;

/// A stream that stands still while its path is cut.
struct Severable {
    stream: Stream,
    path: Path,
    /// What the reader and the writer are waiting on.
    healing: [Option<Healing>; 2],
}

const READER: usize = 0;
const WRITER: usize = 1;

impl Severable {
    fn poll_open(&mut self, side: usize, context: &mut Context) -> Poll<Pin<&mut Stream>> {
        if self.path.is_cut() {
            let healed = || Box::pin(self.path.clone().healed()) as Healing;
            ready!(self.healing[side].get_or_insert_with(healed).as_mut().poll(context));
        }
        self.healing[side] = None;
        Poll::Ready(Pin::new(&mut self.stream))
    }
}

impl AsyncRead for Severable {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        ready!(self.poll_open(READER, context)).poll_read(context, into)
    }
}

impl AsyncWrite for Severable {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_open(WRITER, context)).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_open(WRITER, context)).poll_shutdown(context)
    }
}

/// `stream`, with everything arriving `delay` later in each direction.
fn distant(stream: Stream, delay: Duration) -> io::Result<Stream> {
    let (outward, homeward) = (Alarm::new()?, Alarm::new()?);
    let (near, middle) = tokio::io::duplex(4 * CHUNK_BYTES_MAX);
    let ((from_near, to_near), (from_far, to_far)) =
        (tokio::io::split(middle), tokio::io::split(stream));
    tokio::spawn(carry(from_near, to_far, delay, outward));
    tokio::spawn(carry(from_far, to_near, delay, homeward));
    Ok(Box::new(near))
}

async fn carry(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    delay: Duration,
    mut alarm: Alarm,
) -> io::Result<()> {
    let (departures, mut arrivals) = mpsc::channel(CHUNKS_MAX);
    let depart = async move {
        let mut buffer = vec![0; CHUNK_BYTES_MAX];
        while let Ok(read @ 1..) = from.read(&mut buffer).await {
            let chunk = (Instant::now() + delay, buffer[..read].to_vec());
            departures.send(chunk).await.map_err(io::Error::other)?;
        }
        sleep(delay).await;
        Ok(())
    };
    let arrive = async {
        while let Some((due, chunk)) = arrivals.recv().await {
            // Only Tokio's timer moves a simulated clock. On a real one the alarm comes first.
            tokio::select! {
                rung = alarm.until(due) => rung?,
                () = sleep_until(due) => {}
            }
            to.write_all(&chunk).await?;
        }
        to.shutdown().await
    };
    tokio::try_join!(depart, arrive).map(drop)
}
