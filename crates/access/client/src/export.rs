//! A ledger's whole state after one block: page by page as three of its observers and replicas give it,
//! or in its own encoding from one. Observers are asked first, since copying a state slows a replica.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use wire::stream::{Request, Response};
use wire::{BlockInfo, QUORUM, Query, Refusal, Role, Span, Stamp};

use crate::{Connection, Endpoint, Error, Ledger, Overflow, Result, Subscription};

/// Every server must hear of the request before it executes the block.
const NOTICE: Span = Span::seconds(1);
/// How long to wait to hear which replicas are followers.
const STATUS_TIME_MAX: Duration = Duration::from_millis(500);
/// How long the preferred servers have to give a turn, before all are asked.
const PREFERRED_WAIT_MAX: Duration = Duration::from_secs(1);
const PAGE_TIME_MAX: Duration = Duration::from_secs(30);

/// How long a reader waits in line at a replica, which is longer than any other can keep a turn.
pub const TURN_WAIT_MAX: Duration = Duration::from_secs(700);
/// An export from this stamp only reserves a turn for its connection's next one.
pub const RESERVING: Stamp = Stamp(0);
/// Why it is then refused, once it has that turn.
pub const STAMP_PASSED: &str = "this replica has passed that stamp";
/// Why an export is refused if it gets no turn.
pub const BUSY: &str = "this replica is already exporting its state";

/// An export that three servers are sending.
pub struct Export {
    ledger: Ledger,
    /// The block that it is the state after.
    pub at: BlockInfo,
    /// The next page, which is empty at the end.
    page: Bytes,
    sources: Vec<Subscription>,
}

type Page = (BlockInfo, Bytes);

/// How many servers have given a turn, and how many still may.
struct Tally {
    waiting: usize,
    reserved: usize,
}

impl Tally {
    fn count(&mut self, is_reserved: bool) {
        self.waiting -= 1;
        self.reserved += usize::from(is_reserved);
    }

    fn is_decided(&self) -> bool {
        self.reserved >= QUORUM || self.reserved + self.waiting < QUORUM
    }
}

impl Ledger {
    /// Starts an export at a block a moment from now. A gateway serves none.
    pub async fn export(&self) -> Result<Export> {
        self.start_export(self.now().await?, |from| Request::Export { from }).await
    }

    /// Starts an export at the first block of the latest restore that three servers executed.
    pub async fn restored_export(&self) -> Result<Export> {
        self.start_export(Stamp(0), |_| Request::RestoredExport).await
    }

    /// Asks the observers and as few replicas as will do, and if those fail, everyone.
    async fn start_export(&self, now: Stamp, request: fn(Stamp) -> Request) -> Result<Export> {
        let (began, observers) = (Instant::now(), self.observers().await);
        let request = move || request(now.after(began.elapsed().into()).after(NOTICE));
        if !observers.is_empty() {
            let replicas = self.followers_first().await;
            let preferred = observers.iter().cloned().chain(replicas).take(QUORUM).collect();
            if let Ok(export) = self.export_from(preferred, PREFERRED_WAIT_MAX, request).await {
                return Ok(export);
            }
        }
        self.export_from([observers, self.endpoints()].concat(), TURN_WAIT_MAX, request).await
    }

    async fn followers_first(&self) -> impl Iterator<Item = Endpoint> + use<> {
        let mut replicas = self.current_statuses(STATUS_TIME_MAX).await;
        replicas.sort_by_key(|(_, status)| {
            let role = status.as_ref().ok().map(|it| it.role);
            (role != Some(Role::Follower), role != Some(Role::Leader))
        });
        replicas.into_iter().map(|(endpoint, _)| endpoint)
    }

    /// Reserves turns, and once three servers have given one, asks them all for the same block.
    async fn export_from(
        &self,
        endpoints: Vec<Endpoint>,
        wait_max: Duration,
        request: impl Fn() -> Request,
    ) -> Result<Export> {
        let tally = &watch::Sender::new(Tally { waiting: endpoints.len(), reserved: 0 });
        let request = &async move {
            _ = tally.subscribe().wait_for(Tally::is_decided).await;
            request()
        }
        .shared();
        let start = |endpoint| async move {
            let opened = self.open_for_export(&endpoint).await;
            let is_reserved = match &opened {
                Ok(connection) => tokio::select! {
                    biased;
                    is_reserved = reserve(connection, wait_max) => is_reserved,
                    _ = request.clone() => false,
                },
                Err(_) => false,
            };
            tally.send_modify(|it| it.count(is_reserved));
            let (connection, request) = (opened?, request.clone().await);
            read(connection.subscribe(0, &request, Overflow::Wait)).await
        };
        let ((at, page), sources) = agree(self, endpoints.into_iter().map(start)).await?;
        Ok(Export { ledger: self.clone(), at, page, sources })
    }

    /// The encoded state, with all that was acknowledged before this call. It rests on the word of
    /// one server, which is an observer or else a follower if any will give it. A gateway serves none.
    pub async fn state(&self) -> Result<Vec<u8>> {
        // This comes first, since it finds replicas that have moved, however long that takes.
        let (present, mut cause) = (self.overview().await?.at, String::new());
        let servers = self.observers().await.into_iter().chain(self.followers_first().await);
        let mut tries = VecDeque::from_iter(servers.map(|it| (it, false)));
        while let Some((endpoint, waits)) = tries.pop_front() {
            match self.state_from(&endpoint, present, waits).await {
                Ok(state) => return Ok(state),
                Err(failure) => cause = failure,
            }
            // It waits in line only if no server has a turn free.
            if !waits && cause == Refusal::unavailable(BUSY).to_string() {
                tries.push_back((endpoint, true));
            }
        }
        let cause = format!("no replica gave its state: {cause}");
        Err(Error::Unreachable { ledger: self.name().to_owned(), cause })
    }

    async fn state_from(
        &self,
        endpoint: &Endpoint,
        present: BlockInfo,
        waits: bool,
    ) -> Result<Vec<u8>, String> {
        let connection = self.open_for_export(endpoint).await?;
        if waits {
            reserve(&connection, TURN_WAIT_MAX).await;
        }
        // An observer is always a little behind. Any answer will do, since the state names its block.
        let query = Request::QueryAfter { query: Query::Ledger, block: present.number };
        _ = timeout(PAGE_TIME_MAX, connection.call(&query)).await;
        let state = timeout(PAGE_TIME_MAX, read_state(&connection, present)).await;
        state.map_err(|_| "it was too slow")?
    }

    async fn open_for_export(&self, endpoint: &Endpoint) -> Result<Connection, String> {
        self.redialer().dialer().open(endpoint).await.map_err(|error| error.to_string())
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

/// Waits for a turn, and says whether `connection` has one for its next export.
async fn reserve(connection: &Connection, wait_max: Duration) -> bool {
    let mut call = connection.subscribe(0, &Request::Export { from: RESERVING }, Overflow::Wait);
    let reserved = Response::Refused(Refusal::unavailable(STAMP_PASSED));
    matches!(timeout(wait_max, call.next()).await, Ok(Some((_, it))) if it == reserved)
}

async fn read_state(connection: &Connection, present: BlockInfo) -> Result<Vec<u8>, String> {
    let source = connection.subscribe(0, &Request::State, Overflow::Wait);
    let ((at, mut page), mut source) = read(source).await?;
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

async fn read(mut source: Subscription) -> Result<(Page, Subscription), String> {
    match timeout(PAGE_TIME_MAX, source.next()).await.map_err(|_| "a replica was too slow")? {
        Some((_, Response::Export { at, page })) => Ok(((at, page), source)),
        Some((_, Response::Refused(refusal))) => Err(refusal.to_string()),
        _ => Err("a replica hung up".to_owned()),
    }
}

/// The first page that three servers give alike, and those three.
async fn agree(
    ledger: &Ledger,
    reads: impl Iterator<Item = impl Future<Output = Result<(Page, Subscription), String>>>,
) -> Result<(Page, Vec<Subscription>)> {
    let (mut reads, mut given): (FuturesUnordered<_>, _) = (reads.collect(), vec![]);
    let mut cause = "they differ".to_owned();
    while let Some(read) = reads.next().await {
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
