//! A ledger's whole state after one block: page by page as three of its replicas give it, or in its
//! own encoding from one.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;
use wire::stream::{Request, Response};
use wire::{BlockInfo, QUORUM, Role, Span};

use crate::{Endpoint, Error, Ledger, Overflow, Result, Subscription};

/// Every replica must hear of the request before it executes the block.
const NOTICE: Span = Span::seconds(1);
/// How long to wait to hear which replicas are followers.
const STATUS_TIME_MAX: Duration = Duration::from_millis(500);
const PAGE_TIME_MAX: Duration = Duration::from_secs(30);

/// An export that three replicas are sending.
pub struct Export {
    ledger: Ledger,
    /// The block that it is the state after.
    pub at: BlockInfo,
    /// The next page, which is empty at the end.
    page: Bytes,
    sources: Vec<Subscription>,
}

type Page = (BlockInfo, Bytes);

impl Ledger {
    /// Starts an export at a block a moment from now. A gateway serves none.
    pub async fn export(&self) -> Result<Export> {
        self.start_export(Request::Export { from: self.now().await?.after(NOTICE) }).await
    }

    /// Starts an export at the first block of the latest restore that three replicas executed.
    pub async fn restored_export(&self) -> Result<Export> {
        self.start_export(Request::RestoredExport).await
    }

    async fn start_export(&self, request: Request) -> Result<Export> {
        let start = |endpoint| self.first_page(endpoint, &request);
        let ((at, page), sources) = agree(self, self.endpoints().into_iter().map(start)).await?;
        Ok(Export { ledger: self.clone(), at, page, sources })
    }

    /// The encoded state, with all that was acknowledged before this call. It rests on the word of
    /// one replica, which is a follower if any will give it. A gateway serves none.
    pub async fn state(&self) -> Result<Vec<u8>> {
        // This comes first, since it finds replicas that have moved, however long that takes.
        let (present, mut cause) = (self.overview().await?.at, String::new());
        let mut replicas = self.current_statuses(STATUS_TIME_MAX).await;
        replicas.sort_by_key(|(_, status)| {
            let role = status.as_ref().ok().map(|it| it.role);
            (role != Some(Role::Follower), role != Some(Role::Leader))
        });
        for (endpoint, _) in replicas {
            match timeout(PAGE_TIME_MAX, self.state_from(endpoint, present)).await {
                Ok(Ok(state)) => return Ok(state),
                Ok(Err(failure)) => cause = failure,
                Err(_) => cause = "it was too slow".to_owned(),
            }
        }
        let cause = format!("no replica gave its state: {cause}");
        Err(Error::Unreachable { ledger: self.name().to_owned(), cause })
    }

    async fn state_from(&self, endpoint: Endpoint, present: BlockInfo) -> Result<Vec<u8>, String> {
        let ((at, mut page), mut source) = self.first_page(endpoint, &Request::State).await?;
        if at.number < present.number {
            return Err("it is behind".to_owned());
        }
        let mut state = vec![];
        while !page.is_empty() {
            state.extend_from_slice(&page);
            ((_, page), source) = read(source).await?;
        }
        Ok(state)
    }

    async fn first_page(
        &self,
        endpoint: Endpoint,
        request: &Request,
    ) -> Result<(Page, Subscription), String> {
        let opened = self.redialer().dialer().open(&endpoint).await;
        let connection = opened.map_err(|error| error.to_string())?;
        read(connection.subscribe(0, request, Overflow::Wait)).await
    }
}

impl Export {
    /// The next page: queries and their answers, encoded one after another.
    pub async fn next(&mut self) -> Result<Option<Bytes>> {
        if self.page.is_empty() {
            return Ok(None);
        }
        let reads = std::mem::take(&mut self.sources).into_iter().map(read);
        let ((_, next), sources) = agree(&self.ledger, reads).await?;
        self.sources = sources;
        Ok(Some(std::mem::replace(&mut self.page, next)))
    }
}

async fn read(mut source: Subscription) -> Result<(Page, Subscription), String> {
    match source.next().await {
        Some((_, Response::Export { at, page })) => Ok(((at, page), source)),
        Some((_, Response::Refused(refusal))) => Err(refusal.to_string()),
        _ => Err("a replica hung up".to_owned()),
    }
}

/// The first page that three replicas give alike, and those three.
async fn agree(
    ledger: &Ledger,
    reads: impl Iterator<Item = impl Future<Output = Result<(Page, Subscription), String>>>,
) -> Result<(Page, Vec<Subscription>)> {
    let (mut reads, mut given): (FuturesUnordered<_>, _) = (reads.collect(), vec![]);
    let mut cause = "they differ, or are too slow".to_owned();
    while let Ok(Some(read)) = timeout(PAGE_TIME_MAX, reads.next()).await {
        let Ok((page, source)) = read.map_err(|failure| cause = failure) else { continue };
        given.push((page.clone(), source));
        if given.iter().filter(|(other, _)| *other == page).count() == QUORUM {
            let alike = given.into_iter().filter(|(other, _)| *other == page);
            let sources = alike.map(|(_, source)| source).collect();
            return Ok((page, sources));
        }
    }
    let cause = format!("no three replicas gave the same state: {cause}");
    Err(Error::Unreachable { ledger: ledger.name().to_owned(), cause })
}
