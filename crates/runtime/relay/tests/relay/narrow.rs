//! A network on which the path to one address loses large packets, as a wrong MTU does.

use std::io;
use std::sync::Arc;

use futures::future::BoxFuture;
use host::{Listener, Net, Stream};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, duplex, split};

const PACKET_BYTES_MAX: usize = 3_000;

pub struct Narrow {
    pub net: Arc<dyn Net>,
    pub address: String,
}

/// Nothing gets past a lost packet, and the connection stays open.
async fn copy(mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin) -> io::Result<()> {
    let mut packet = vec![0; 1 << 16];
    loop {
        match from.read(&mut packet).await? {
            0 => return Ok(()),
            size if size <= PACKET_BYTES_MAX => to.write_all(&packet[..size]).await?,
            _ => return tokio::io::copy(&mut from, &mut tokio::io::sink()).await.map(drop),
        }
    }
}

impl Net for Narrow {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async move {
            let far = self.net.connect(address).await?;
            if address != self.address {
                return Ok(far);
            }
            let (own, near) = duplex(1 << 16);
            let ((from_near, to_near), (from_far, to_far)) = (split(near), split(far));
            tokio::spawn(async move {
                tokio::select! {
                    _ = copy(from_near, to_far) => {}
                    _ = copy(from_far, to_near) => {}
                }
            });
            Ok(Box::new(own) as Stream)
        })
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        self.net.listen(address)
    }
}
