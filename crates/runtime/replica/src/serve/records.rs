//! Streams of records and of summaries. Each goes as fast as its reader.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use wire::stream::Response;
use wire::{Refusal, Stamp};

use super::{Reply, Server};
use crate::execute::Head;
use crate::records::{Archive, Bookmark, Era, SummaryBookmark};

pub struct Sender {
    server: Arc<dyn Server>,
    archive: Arc<Archive>,
    reply: Reply,
}

impl Sender {
    pub fn new(server: Arc<dyn Server>, archive: Arc<Archive>, reply: Reply) -> Self {
        Self { server, archive, reply }
    }

    /// Sends the record of every block above `after`, and returns why it had to stop.
    pub async fn records(self, after: u64) -> Refusal {
        let mut bookmark = Bookmark::new(after);
        let Err(refusal): Result<Infallible, _> = async {
            let era = self.begin()?;
            loop {
                self.send(era, self.archive.read(&mut bookmark).await).await?;
            }
        }
        .await;
        refusal
    }

    /// The same for a history, which gets summaries where records are gone. It must know of the same
    /// restores as this server, or block `after` may not be the same block to both.
    pub async fn summaries(self, after: u64, restored: Option<Stamp>) -> Refusal {
        let (mut bookmark, mut heads) = (SummaryBookmark::new(after), self.server.head().clone());
        let differs =
            |head: &Option<Head>| head.as_ref().is_some_and(|it| last_restore(it) != restored);
        let Err(refusal): Result<Infallible, _> = async {
            let era = self.begin()?;
            loop {
                let read = tokio::select! {
                    biased;
                    _ = heads.wait_for(differs) => Ok(vec![]),
                    read = self.archive.read_summaries(&mut bookmark) => read,
                };
                // A block's head is published before its record, so none of a later restore slips by.
                heads
                    .borrow()
                    .iter()
                    .try_for_each(|it| require_restore(it, restored, &self.reply))?;
                self.send(era, read).await?;
            }
        }
        .await;
        refusal
    }

    fn begin(&self) -> Result<Era, Refusal> {
        self.server.require_sound().map(|()| self.archive.era())
    }

    /// The records must not have been cut back since the stream began, and must be of the state's history.
    async fn send(&self, era: Era, read: Result<Vec<Bytes>, Refusal>) -> Result<(), Refusal> {
        let restored = self.server.head().borrow().as_ref().and_then(last_restore);
        if era != self.archive.era() || era.restored != restored {
            return Err(Refusal::unavailable("this server is following a restore"));
        }
        send_records(&*self.server, &self.reply, read?).await
    }
}

fn last_restore(head: &Head) -> Option<Stamp> {
    head.restores.last().map(|restore| restore.stamp)
}

/// Refuses a history whose last restore is another than `head`'s, and tells it of any later ones.
pub fn require_restore(head: &Head, restored: Option<Stamp>, reply: &Reply) -> Result<(), Refusal> {
    if last_restore(head) > restored {
        reply.send(Response::Restores(head.restores.clone()));
    }
    match last_restore(head) == restored {
        true => Ok(()),
        false => Err(Refusal::unavailable("this server's last restore is another")),
    }
}

/// Sends large records in parts, so that none is too large for a frame or for an outbox.
pub async fn send_records(
    server: &dyn Server,
    reply: &Reply,
    records: Vec<Bytes>,
) -> Result<(), Refusal> {
    for mut record in records {
        while !record.is_empty() {
            reply.connection.outbox.room().await;
            server.require_sound()?;
            reply.send(Response::next_part(&mut record));
        }
    }
    Ok(())
}
