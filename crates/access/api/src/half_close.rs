//! Answers a client that closes its own half of the connection as soon as it has sent its request.
//!
//! TCP shows that just as it shows a client that has gone, whose work should stop. Only a write tells
//! them apart, since it fails if the client has gone. So while an answer is awaited, the bytes that
//! every answer begins with are sent early, one at a time.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::Body;
use axum::response::Response;
use host::Stream;
use http_body_util::BodyExt;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};

const PREFIX: &[u8] = b"HTTP/1.";
/// Between looks at a connection whose input has ended. The gap after each early byte doubles, so
/// the second, which finds a client gone, leaves after 2 s and the last after a minute.
const TICK: Duration = Duration::from_secs(1);

/// One connection's requests that have no whole answer yet.
#[derive(Clone, Default)]
pub struct Answers {
    unbegun: Count,
    unfinished: Count,
}

#[derive(Clone, Default)]
struct Count(Arc<AtomicUsize>);

struct Counted(Count);

impl Count {
    fn add(&self) -> Counted {
        self.0.fetch_add(1, Relaxed);
        Counted(self.clone())
    }

    fn is_zero(&self) -> bool {
        self.0.load(Relaxed) == 0
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Relaxed);
    }
}

impl Answers {
    /// Keeps the connection open until the last byte of `answer`.
    pub fn track<E, F: Future<Output = Result<Response, E>>>(
        &self,
        answer: F,
    ) -> impl Future<Output = Result<Response, E>> + use<E, F> {
        let (unbegun, unfinished) = (self.unbegun.add(), self.unfinished.add());
        async move {
            let answer = answer.await;
            drop(unbegun);
            // Unlike the other adapters, this one keeps the body's length.
            let holding = move |error| (&unfinished, error).1;
            Ok(answer?.map(|body| Body::new(body.map_err(holding))))
        }
    }
}

pub struct HalfClosable {
    stream: Stream,
    answers: Answers,
    /// Whether the server has nothing left to write, so that its next byte would begin an answer.
    is_flushed: bool,
    /// How much of the next answer has been sent early.
    sent_early: usize,
    /// Set once the input has ended.
    next_look: Option<Pin<Box<Sleep>>>,
}

impl HalfClosable {
    pub fn new(stream: Stream, answers: Answers) -> Self {
        Self { stream, answers, is_flushed: true, sent_early: 0, next_look: None }
    }

    /// Fails if the client has gone, and otherwise says when to look again.
    fn probe(&mut self, context: &mut Context) -> io::Result<Duration> {
        let may_probe = self.is_flushed && !self.answers.unbegun.is_zero();
        let Some(byte) = PREFIX.get(self.sent_early..=self.sent_early).filter(|_| may_probe) else {
            return Ok(TICK);
        };
        let gap = TICK * (1 << self.sent_early);
        if let Poll::Ready(written) = Pin::new(&mut self.stream).poll_write(context, byte)? {
            self.sent_early += written;
        }
        _ = Pin::new(&mut self.stream).poll_flush(context)?;
        Ok(if self.sent_early < PREFIX.len() { gap } else { TICK })
    }
}

impl AsyncRead for HalfClosable {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.next_look.is_none() {
            let room = buffer.remaining();
            ready!(Pin::new(&mut this.stream).poll_read(context, buffer))?;
            if buffer.remaining() < room || room == 0 {
                return Poll::Ready(Ok(()));
            }
        }
        while !(this.is_flushed && this.answers.unfinished.is_zero()) {
            let look = this.next_look.get_or_insert_with(|| Box::pin(sleep(TICK)));
            ready!(look.as_mut().poll(context));
            let gap = this.probe(context)?;
            this.next_look = Some(Box::pin(sleep(gap)));
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for HalfClosable {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.is_flushed = false;
        let early = self.sent_early.min(bytes.len());
        if early > 0 {
            self.sent_early -= early;
            return Poll::Ready(Ok(early));
        }
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        if !std::mem::replace(&mut self.is_flushed, true)
            && let Some(look) = &mut self.next_look
        {
            look.as_mut().reset(Instant::now());
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use futures::{StreamExt, stream};
    use hyper::server::conn::http1;
    use hyper::service::service_fn;
    use hyper_util::rt::TokioIo;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
    use tokio::task::JoinHandle;

    use super::*;

    /// Sends `requests` and closes its half. Each answer's head and two parts take `delay` each.
    async fn ask(requests: usize, delay: Duration) -> (DuplexStream, JoinHandle<()>) {
        let ((mut client, server), answers) = (duplex(1_024), Answers::default());
        let stream = TokioIo::new(HalfClosable::new(Box::new(server), answers.clone()));
        let service = service_fn(move |_| {
            answers.track(async move {
                sleep(delay).await;
                let parts = stream::iter(["first", "last"]).then(move |part| async move {
                    sleep(delay).await;
                    io::Result::Ok(part)
                });
                io::Result::Ok(Response::new(Body::from_stream(parts)))
            })
        });
        let serving = async { _ = http1::Builder::new().serve_connection(stream, service).await };
        client.write_all(&b"GET / HTTP/1.1\r\n\r\n".repeat(requests)).await.unwrap();
        client.shutdown().await.unwrap();
        (client, tokio::spawn(serving))
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_answer_reaches_a_client_that_has_closed_its_own_half() {
        for (requests, seconds) in [(1, 0), (1, 1), (1, 3), (1, 200), (3, 3)] {
            let (mut client, _) = ask(requests, Duration::from_secs(seconds)).await;
            let mut answers = String::new();
            client.read_to_string(&mut answers).await.unwrap();
            let whole = answers.split_terminator("first\r\n4\r\nlast\r\n0\r\n\r\n");
            let heads = Vec::from_iter(whole.map(|it| it.lines().next().unwrap()));
            assert_eq!(heads, ["HTTP/1.1 200 OK"].repeat(requests), "{answers:?}");
            assert!(answers.ends_with("last\r\n0\r\n\r\n"), "{answers:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_work_for_a_client_that_has_gone_is_stopped() {
        let (began, (client, serving)) = (Instant::now(), ask(1, Duration::from_secs(100)).await);
        drop(client);
        serving.await.unwrap();
        assert!(began.elapsed() <= 2 * TICK);
    }
}
