//! Carries cues and words between a conductor and senders on other machines.
//!
//! Both ends prove in TLS that they hold the first asset's issuer key, which every machine of a
//! drill needs for minting anyway. Nothing secret crosses.

use std::io;
use std::time::Duration;

use cluster::Site;
use host::frame::{self, FrameReader};
use host::tls::Identity;
use host::{Host, Stream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};
use wire::{decode, encode};

use crate::cue::{Cue, Cues, Word, Words};
use crate::sender::{self, Post, Reach};
use crate::{Error, Result};

const FRAME_BYTES_MAX: usize = 256 << 20;
/// How long machines wait for each other, and for one handshake.
const MEETING_MAX: Duration = Duration::from_secs(600);
const HANDSHAKE_MAX: Duration = Duration::from_secs(20);

/// Waits for `machines` to [`join`], and returns a line to each of their senders.
pub(crate) async fn gather(
    site: &Site,
    address: &str,
    machines: usize,
    words: &Words,
) -> Result<Vec<Cues>> {
    let (host, identity) = (Host::real(), identity(site)?);
    let mut listener = host.net.listen(address).await?;
    let (mut lines, mut joined, deadline) = (vec![], 0, Instant::now() + MEETING_MAX);
    while joined < machines {
        let accepted = tokio::time::timeout_at(deadline, listener.accept()).await;
        let absent = |_| Error::Stopped(format!("only {joined} of {machines} machines joined"));
        let (stream, from) = accepted.map_err(absent)??;
        let greeting = async {
            let (stream, proven) = host.tls.accept(stream, &identity).await.ok()?;
            let (mut reader, writer) = frame::split(stream, FRAME_BYTES_MAX);
            proven.filter(|key| *key == identity.public_key())?;
            Some((next::<u16>(&mut reader).await.ok()?, reader, writer))
        };
        let Ok(Some((threads, reader, writer))) = timeout(HANDSHAKE_MAX, greeting).await else {
            continue;
        };
        joined += 1;
        let (frames, queue) = mpsc::channel(1);
        tokio::spawn(writer.forward(queue));
        tokio::spawn(hear(reader, from, words.clone()));
        lines.extend((0..threads).map(|thread| line_to(thread, frames.clone())));
    }
    Ok(lines)
}

fn line_to(thread: u16, frames: mpsc::Sender<Vec<u8>>) -> Cues {
    let (cues, mut queue) = mpsc::unbounded_channel::<Cue>();
    tokio::spawn(async move {
        while let Some(cue) = queue.recv().await {
            let _ = frames.send(encode(&(thread, cue))).await;
        }
    });
    cues
}

async fn hear(mut reader: FrameReader, from: String, words: Words) {
    let error = loop {
        match next(&mut reader).await {
            Ok(word) => drop(words.send(word)),
            Err(error) => break error,
        }
    };
    let _ = words.send(Word::Failed(format!("the senders at {from} have gone: {error}")));
}

/// Lends `threads` senders to the conductor at `address`, until its drill is over.
pub async fn join(site: Site, address: &str, threads: u16, reach: Reach) -> Result<()> {
    let post = Post { host: Host::real(), site, reach, beside_audit: false, is_disposable: false };
    let (mut reader, mut writer) = frame::split(call(&post, address).await?, FRAME_BYTES_MAX);
    writer.send(&encode(&threads)).await?;
    let (words, mut said) = mpsc::unbounded_channel();
    let senders = (0..threads).map(|_| sender::spawn(post.clone(), words.clone()));
    let senders = senders.collect::<io::Result<Vec<_>>>()?;
    let mut working = 0;
    loop {
        tokio::select! {
            Some(word) = said.recv() => {
                writer.send(&encode(&word)).await?;
                match word {
                    Word::Failed(why) => return Err(Error::Stopped(why)),
                    Word::Done => working -= 1,
                    _ => {}
                }
            }
            cue = next::<(u16, Cue)>(&mut reader) => match cue {
                Ok((thread, cue)) => {
                    working += usize::from(matches!(cue, Cue::Load(_)));
                    senders.get(usize::from(thread)).map(|sender| sender.send(cue));
                }
                Err(_) if working == 0 => return Ok(()),
                Err(error) => return Err(Error::Stopped(format!("the conductor has gone: {error}"))),
            },
        }
    }
}

/// Connects as soon as the conductor listens.
async fn call(post: &Post, address: &str) -> Result<Stream> {
    let (identity, deadline) = (identity(&post.site)?, Instant::now() + MEETING_MAX);
    let stream = loop {
        match post.host.net.connect(address).await {
            Err(error)
                if error.kind() == io::ErrorKind::ConnectionRefused
                    && Instant::now() < deadline =>
            {
                sleep(Duration::from_millis(250)).await;
            }
            connected => break connected?,
        }
    };
    let secured = post.host.tls.connect(stream, Some(&identity), identity.public_key()).await;
    secured.map_err(|error| {
        Error::Misfit(format!("{address} is not conducting a drill of this cluster: {error}"))
    })
}

fn identity(site: &Site) -> Result<Identity> {
    let asset = site.deployment().assets.first();
    let asset = asset.ok_or_else(|| Error::Misfit("it was founded with no asset".into()))?;
    Ok(Identity::from_seed(&site.issuer(&asset.name)?.seed()))
}

async fn next<T: borsh::BorshDeserialize>(reader: &mut FrameReader) -> io::Result<T> {
    decode(&reader.next().await?.ok_or(io::ErrorKind::UnexpectedEof)?).map_err(io::Error::other)
}
