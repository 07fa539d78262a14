//! Serves the binary stream. One port serves every ledger: a connection's `Hello` names its own.

mod relay_calls;
mod session;
mod streams;

use std::io;
use std::sync::Arc;

use host::frame::{self, FrameReader, FrameWriter};
use host::tls::Identity;
use host::{Listener, Stream};
use tokio::time::timeout;
use wire::stream::{Answer, CALL_BYTES_MAX, Call, Response};
use wire::{Refusal, decode, encode};

use crate::limits::GREETING_TIME_MAX;
use crate::{Gateway, Permit, Submissions, Upstream};
use session::Session;

/// Serves `listener` until the gateway drains, over TLS if there is an `identity` to prove.
pub async fn serve(gateway: Gateway, listener: Box<dyn Listener>, identity: Option<Identity>) {
    gateway
        .accept(listener, |stream, permit| {
            converse(gateway.clone(), stream, identity.clone(), permit)
        })
        .await
}

async fn converse(
    gateway: Gateway,
    stream: Stream,
    identity: Option<Identity>,
    permit: Permit,
) -> io::Result<()> {
    let greeting = Box::pin(timeout(GREETING_TIME_MAX, greet(&gateway, stream, identity, &permit)));
    let (upstream, reader, writer) = tokio::select! {
        greeted = greeting => greeted??,
        () = permit.draining() => return Ok(()),
    };
    let submissions = Submissions::new(gateway.0.host.clone(), upstream.clone());
    Session::new(upstream, submissions, reader, writer, permit).run().await
}

async fn greet(
    gateway: &Gateway,
    mut stream: Stream,
    identity: Option<Identity>,
    permit: &Permit,
) -> io::Result<(Arc<Upstream>, FrameReader, FrameWriter)> {
    if let Some(identity) = &identity {
        (stream, _) = gateway.0.host.tls.accept(stream, identity).await?;
    }
    let (mut reader, mut writer) = frame::split(stream, CALL_BYTES_MAX);
    let frame =
        permit.receive(&mut reader, &mut None).await?.ok_or(io::ErrorKind::UnexpectedEof)?;
    let welcomed = welcome(gateway, &frame).await;
    let response = welcomed
        .as_ref()
        .map_or_else(|refusal| Response::Refused(refusal.clone()), |(_, welcome)| welcome.clone());
    writer.send(&encode(&Answer { id: Call::id_in(&frame), response })).await?;
    let (upstream, _) = welcomed.map_err(io::Error::other)?;
    Ok((upstream, reader, writer))
}

async fn welcome(gateway: &Gateway, frame: &[u8]) -> Result<(Arc<Upstream>, Response), Refusal> {
    let ledger = decode::<Call>(frame)?.request.greeting(gateway.deployment().id)?;
    let upstream = gateway.upstream(ledger)?;
    let now = upstream.now().await?;
    Ok((upstream.clone(), Response::Welcome { leader: upstream.status().await.leader, now }))
}
