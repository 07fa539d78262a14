//! Ordered byte streams between processes, addressed as `host:port`.

use std::io;

use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite};

/// What a [`Stream`] can do.
pub trait Duplex: AsyncRead + AsyncWrite + Send + Sync + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin + 'static> Duplex for T {}

/// One connection. Small writes leave without delay.
pub type Stream = Box<dyn Duplex>;

/// Makes and takes connections. Errors name the address.
pub trait Net: Send + Sync + 'static {
    /// Connects to `address`. Waits as long as the network does, so callers set their own timeout.
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>>;

    /// Listens on `address`; port 0 picks a free one. A taken port is [`io::ErrorKind::AddrInUse`].
    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>>;
}

/// A bound port, released on drop.
pub trait Listener: Send + Sync + 'static {
    /// The next connection and the address it came from. Cancel-safe.
    ///
    /// An error, such as running out of file descriptors, passes: wait a moment and call again.
    fn accept(&mut self) -> BoxFuture<'_, io::Result<(Stream, String)>>;

    /// The address that was bound.
    fn address(&self) -> String;
}
