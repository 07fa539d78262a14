//! Takes connections of every kind, up to one limit for them all.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use host::{Listener, Stream};
use tokio::sync::OwnedSemaphorePermit;

use crate::Gateway;

/// The pause after failing to accept, which is usually for want of file descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// One connection's place under the limit. It is free again when the last clone is dropped.
#[derive(Clone)]
pub struct Seat {
    _taken: Arc<OwnedSemaphorePermit>,
}

impl Gateway {
    /// Gives each connection to `serve` in a task of its own, for ever.
    pub async fn accept<F>(
        &self,
        mut listener: Box<dyn Listener>,
        serve: impl Fn(Stream, Seat) -> F,
    ) -> !
    where
        F: Future<Output = io::Result<()>> + Send + 'static,
    {
        loop {
            match listener.accept().await {
                Ok((stream, from)) => {
                    let taken = self.0.seats.clone().acquire_owned().await;
                    let seat =
                        Seat { _taken: Arc::new(taken.expect("the seats are never closed")) };
                    let serving = Box::pin(serve(stream, seat));
                    tokio::spawn(async move {
                        if let Err(error) = serving.await {
                            tracing::debug!(%error, from, "a connection ended");
                        }
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "a connection could not be accepted");
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }
}
