//! Answers a client that closes its own half of the connection as soon as it has sent its request.
//!
//! TCP shows that just as it shows a client that has gone, whose work should stop. So the end of
//! the input is reported only once the answer has had some time.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use host::Stream;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};

/// How long the answer has to begin, and each part of it to follow. It outlasts an election.
const GRACE: Duration = Duration::from_secs(2);

pub struct HalfClosable {
    stream: Stream,
    /// Whether nothing has been written since the last bytes were read.
    is_unanswered: bool,
    grace: Option<Pin<Box<Sleep>>>,
}

impl HalfClosable {
    pub fn new(stream: Stream) -> Self {
        Self { stream, is_unanswered: false, grace: None }
    }
}

impl AsyncRead for HalfClosable {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.grace.is_none() {
            let room = buffer.remaining();
            ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
            if buffer.remaining() < room {
                self.is_unanswered = true;
            } else if room > 0 && self.is_unanswered {
                self.grace = Some(Box::pin(sleep(GRACE)));
            }
        }
        self.grace.as_mut().map_or(Poll::Ready(()), |grace| grace.as_mut().poll(context)).map(Ok)
    }
}

impl AsyncWrite for HalfClosable {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.stream).poll_write(context, bytes));
        self.is_unanswered = false;
        if let Some(grace) = &mut self.grace {
            grace.as_mut().reset(Instant::now() + GRACE);
        }
        Poll::Ready(written)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use hyper::Response;
    use hyper::server::conn::http1;
    use hyper::service::service_fn;
    use hyper_util::rt::TokioIo;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    /// Whether a client that closes its own half gets an answer that takes `delay` to begin.
    async fn is_answered_after(delay: Duration) -> bool {
        let (mut client, server) = duplex(1_024);
        let service = service_fn(move |_| async move {
            sleep(delay).await;
            io::Result::Ok(Response::new(String::new()))
        });
        let stream = TokioIo::new(HalfClosable::new(Box::new(server)));
        tokio::spawn(http1::Builder::new().serve_connection(stream, service));
        client.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        client.shutdown().await.unwrap();
        let mut answer = String::new();
        client.read_to_string(&mut answer).await.unwrap();
        answer.starts_with("HTTP/1.1 200")
    }

    /// A known issue: such a client cannot be told from one that has gone.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the slow answer was dropped")]
    async fn a_slow_answer_reaches_a_client_that_has_closed_its_own_half() {
        assert!(is_answered_after(Duration::from_secs(1)).await);
        assert!(is_answered_after(Duration::from_secs(3)).await, "the slow answer was dropped");
    }
}
