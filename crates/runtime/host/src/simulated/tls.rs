//! Stands in for TLS, whose randomness no seed can repeat: each side just states its key.

use std::io;

use futures::future::BoxFuture;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::Stream;
use crate::tls::{Identity, PublicKey, Tls};

const ANONYMOUS: PublicKey = [0; 32];

pub(super) struct Cleartext;

async fn exchange(stream: &mut Stream, own: PublicKey) -> io::Result<PublicKey> {
    stream.write_all(&own).await?;
    let mut peer = ANONYMOUS;
    stream.read_exact(&mut peer).await?;
    Ok(peer)
}

impl Tls for Cleartext {
    fn connect<'a>(
        &'a self,
        mut stream: Stream,
        own: Option<&'a Identity>,
        server: PublicKey,
    ) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async move {
            if exchange(&mut stream, own.map_or(ANONYMOUS, Identity::public_key)).await? != server {
                return Err(io::Error::new(
                    io::ErrorKind::InvalidData,
                    "the server has another key",
                ));
            }
            Ok(stream)
        })
    }

    fn accept<'a>(
        &'a self,
        mut stream: Stream,
        own: &'a Identity,
    ) -> BoxFuture<'a, io::Result<(Stream, Option<PublicKey>)>> {
        Box::pin(async move {
            let client = exchange(&mut stream, own.public_key()).await?;
            Ok((stream, Some(client).filter(|client| *client != ANONYMOUS)))
        })
    }
}
