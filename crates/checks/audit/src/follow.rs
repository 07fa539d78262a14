//! Observes a live deployment through the public client, with no keys of its own.
//!
//! It reads each ledger's records twice over, from replicas drawn at random. It also sends the
//! venue a harmless command twice a second: that is what ties the venue's blocks to real heights.
//! Where the records do not lead on from what it has, it takes an exported state: the one just after
//! the ledger's latest restore if they lead on from that, and otherwise the present one.

use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use client::{At, Client, Export, Ledger, Records};
use futures::FutureExt;
use futures::future::try_join_all;
use futures::stream::{self, Stream, StreamExt};
use host::Host;
use tokio::sync::mpsc::Sender;
use tokio::time::{Instant, sleep, timeout};
use wire::stream::Consistency;
use wire::*;

use crate::chain::{info, is_restore_between, leads_on, precedes};
use crate::{Moment, Observation, Reading};

const READERS_PER_LEDGER: usize = 2;
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// How often each ledger is asked for its overview, which shows a restore.
const WATCH_INTERVAL: Duration = Duration::from_secs(1);
/// A ledger cuts a block every `pace`, so an audit that gets none for this long is stuck.
const SILENCE_MAX: Duration = Duration::from_secs(30);
/// An export fails if a replica that is sending it stops, is still starting, or hears of it too
/// late. It is tried at least this often, and for at least `SILENCE_MAX`.
const EXPORT_ATTEMPTS_MIN: usize = 3;
/// How many recently active traders on each ledger have their accounts compared at the end.
const TRADERS_SAMPLED: usize = 200;

/// Why a deployment could not be followed.
#[derive(Debug, thiserror::Error)]
pub enum FollowError {
    #[error(transparent)]
    Client(#[from] client::Error),
    #[error("the audit is stuck: {ledger} has given no record after block {after} for 30s")]
    Stuck { ledger: String, after: u64 },
    #[error("the venue has added a ledger; run `tidewater operator refresh`, and audit again")]
    FileOutdated,
}

type Result<T, E = FollowError> = std::result::Result<T, E>;
type Overview = At<Box<LedgerView>>;

/// Where an audit takes up a ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// At its founding, or at an exported state if its first records are gone.
    Founding,
    /// After this block, or at an exported state if a restore has undone the block.
    After(BlockInfo),
    /// At its present state.
    Now,
    /// At its present state, if it runs again. An earlier audit found it retired and switched off.
    Gone,
    /// It is not asked for anything.
    Never,
}

impl Start {
    /// The block after which every record is wanted, if there is one.
    fn block(self) -> Option<BlockInfo> {
        match self {
            Self::Founding => Some(BlockInfo::default()),
            Self::After(last) => Some(last),
            Self::Now | Self::Gone | Self::Never => None,
        }
    }
}

/// Sends `sink` all that an [`Auditor`](crate::Auditor) needs to check the deployment up to now,
/// and then on until `stop`. It also ends early if `sink` closes. There is a start for each ledger.
pub async fn follow(
    host: &Host,
    client: &Client,
    starts: &[Start],
    sink: Sender<Observation>,
    stop: impl Future<Output = ()>,
) -> Result<()> {
    let (mut starts, mut gone) = (starts.to_vec(), vec![]);
    if starts[LedgerId::VENUE.index()] != Start::Never {
        let venue = client.venue().overview().await?;
        require_every_ledger(client, &venue)?;
        let retired = |(it, start): &(&Ledger, &mut Start)| {
            **start != Start::Never && venue.value.has_retired(it.id())
        };
        for (ledger, start) in client.ledgers().iter().zip(&mut starts).filter(retired) {
            let is_still_off =
                *start == Start::Gone && !ledger.uses_gateway() && ledger.is_switched_off().await;
            if is_still_off || ledger.overview().await.is_err() {
                *start = Start::Never;
                gone.push(ledger.id());
                go_on_without(ledger, &sink).await;
            }
        }
    }
    let starts = client.ledgers().iter().zip(&starts).filter(|(_, start)| **start != Start::Never);
    let start = async |(ledger, start): (&Ledger, &Start)| {
        Progress::start(ledger, *start, &sink).await.map(|progress| (ledger.id(), progress))
    };
    let progress = try_join_all(starts.map(start)).await?.into_iter().collect();
    let mut follower =
        Follower { host, client, sink, progress, retired: vec![], gone, stopped: false };
    let mut stop = pin!(stop.fuse());
    while let Some(interruption) = follower.keep_up(&mut stop).await? {
        follower.go_on_after(interruption).await?;
    }
    follower.read_views().await?;
    follower.complete().await
}

async fn go_on_without(ledger: &Ledger, sink: &Sender<Observation>) {
    let name = ledger.name();
    tracing::warn!("{name} is retired and switched off, so the audit goes on without it");
    _ = sink.send(Observation::Gone { ledger: ledger.id() }).await;
}

fn require_every_ledger(client: &Client, overview: &Overview) -> Result<()> {
    let is_current = overview.value.added.len() <= client.deployment().added_links.len();
    if is_current { Ok(()) } else { Err(FollowError::FileOutdated) }
}

/// Sends `sink` a ledger's state, as three of its replicas give it, and returns its block.
pub async fn export(ledger: &Ledger, sink: &Sender<Observation>) -> client::Result<BlockInfo> {
    send_export(ledger, ledger.export().await?, sink).await
}

async fn send_export(
    ledger: &Ledger,
    mut export: Export,
    sink: &Sender<Observation>,
) -> client::Result<BlockInfo> {
    loop {
        let page = export.next().await?.unwrap_or_default();
        let is_last = page.is_empty();
        let state = Observation::State { ledger: ledger.id(), at: export.at, page };
        if sink.send(state).await.is_err() || is_last {
            return Ok(export.at);
        }
    }
}

struct Follower<'a> {
    host: &'a Host,
    client: &'a Client,
    sink: Sender<Observation>,
    progress: BTreeMap<LedgerId, Progress>,
    /// The ledgers that the venue has retired, as it last said.
    retired: Vec<LedgerId>,
    /// Those of them that are not followed, until they answer again.
    gone: Vec<LedgerId>,
    stopped: bool,
}

/// Why the records that are being read do not go on.
enum Interruption {
    Restored(LedgerId),
    /// It is retired, and has been switched off.
    Gone(LedgerId),
    /// It was gone, and answers again.
    Back(LedgerId),
}

/// How far one ledger has been read.
struct Progress {
    newest: BlockInfo,
    /// When that was read, or when its reader last said that it was stuck.
    moved: Instant,
    /// Its newest block when the audit took it up.
    present: BlockInfo,
    /// The newest block that something already observed depends on.
    needed: u64,
    traders: VecDeque<Key>,
}

impl Progress {
    async fn start(ledger: &Ledger, start: Start, sink: &Sender<Observation>) -> Result<Self> {
        let overview = ledger.overview().await?;
        let newest = match last_before_records(ledger, start, &overview).await? {
            Some(last) => last,
            None => export_earliest(ledger, start, &overview, sink).await?,
        };
        Ok(Self::new(newest, overview.at))
    }

    fn new(newest: BlockInfo, present: BlockInfo) -> Self {
        let (moved, traders) = (Instant::now(), VecDeque::new());
        Self { newest, moved, present, needed: present.number, traders }
    }
}

/// The block that `start` names, if the ledger's records lead on from it.
async fn last_before_records(
    ledger: &Ledger,
    start: Start,
    overview: &Overview,
) -> Result<Option<BlockInfo>> {
    let Some(last) = start.block() else { return Ok(None) };
    let is_restored_since = overview.value.restores.iter().any(|it| last.stamp < it.stamp);
    if is_undone(last, overview) || is_restored_since && !still_has(ledger, last).await? {
        return Ok(None);
    }
    let next = timeout(SILENCE_MAX, ledger.records(last.number).next()).await;
    match next.map_err(|_| stuck(ledger, last))? {
        Ok(record) => Ok(leads_on(last, &record).then_some(last)),
        Err(client::Error::Refused(Refusal::RecordsGone { .. }))
            if start == Start::Founding || is_restore_between(last.term, overview.at.term) =>
        {
            Ok(None)
        }
        Err(error) => Err(error.into()),
    }
}

/// Sends `sink` the earliest state that the audit can go on from, and returns its block.
async fn export_earliest(
    ledger: &Ledger,
    start: Start,
    overview: &Overview,
    sink: &Sender<Observation>,
) -> Result<BlockInfo> {
    match export_restored(ledger, start, overview, sink).await {
        Some(restored) => Ok(restored),
        None => export_patiently(ledger, sink).await,
    }
}

/// Sends `sink` the state just after the ledger's latest restore, and returns its block. There is none
/// unless that restore came after `start`, three replicas give the state, and the records lead on from it.
async fn export_restored(
    ledger: &Ledger,
    start: Start,
    overview: &Overview,
    sink: &Sender<Observation>,
) -> Option<BlockInfo> {
    let (last, restore) = (start.block()?, overview.value.restores.last()?);
    if restore.stamp <= last.stamp {
        return None;
    }
    let sent = async {
        let export = ledger.restored_export().await?;
        let is_usable = export.at.stamp == restore.stamp
            && last_before_records(ledger, Start::After(export.at), overview).await?.is_some();
        Result::<_>::Ok(if is_usable {
            Some(send_export(ledger, export, sink).await?)
        } else {
            None
        })
    };
    sent.await.unwrap_or_else(|error| {
        tracing::warn!("the audit cannot start at the restore of {}: {error}", ledger.name());
        None
    })
}

/// Whether a restore kept this very block. It may have kept another of the same number.
async fn still_has(ledger: &Ledger, block: BlockInfo) -> Result<bool> {
    let Some(before) = block.number.checked_sub(1) else { return Ok(true) };
    let record = timeout(SILENCE_MAX, ledger.records(before).next()).await;
    match record.map_err(|_| stuck(ledger, block))? {
        Ok(record) => Ok(info(&record) == block),
        Err(client::Error::Refused(Refusal::RecordsGone { .. })) => Ok(false),
        Err(error) => Err(error.into()),
    }
}

/// Whether a restore has taken a ledger back to before a block.
fn is_undone(block: BlockInfo, At { at, value }: &Overview) -> bool {
    let undoes = |it: &Restore| it.kept < block.number && block.stamp < it.stamp;
    value.restores.iter().any(undoes)
        || at.number <= block.number && is_restore_between(block.term, at.term)
}

async fn export_patiently(ledger: &Ledger, sink: &Sender<Observation>) -> Result<BlockInfo> {
    let (began, mut attempts) = (Instant::now(), 1);
    loop {
        match export(ledger, sink).await {
            Err(error) if attempts < EXPORT_ATTEMPTS_MIN || began.elapsed() < SILENCE_MAX => {
                tracing::warn!("asking again for an export: {error}")
            }
            result => return Ok(result?),
        }
        attempts += 1;
        sleep(WATCH_INTERVAL).await;
    }
}

fn stuck(ledger: &Ledger, last: BlockInfo) -> FollowError {
    FollowError::Stuck { ledger: ledger.name().to_owned(), after: last.number }
}

impl<'a> Follower<'a> {
    fn ledgers(&self) -> Vec<&'a Ledger> {
        self.progress.keys().map(|id| &self.client.ledgers()[id.index()]).collect()
    }

    fn of(&mut self, ledger: LedgerId) -> &mut Progress {
        self.progress.get_mut(&ledger).expect("only followed ledgers are read")
    }

    async fn go_on_after(&mut self, interruption: Interruption) -> Result<()> {
        match interruption {
            Interruption::Restored(id) => {
                let start = Start::After(self.progress[&id].newest);
                self.take_up(id, start, "was restored").await?
            }
            Interruption::Back(id) => {
                self.gone.retain(|it| *it != id);
                self.take_up(id, Start::Now, "runs again").await?
            }
            Interruption::Gone(id) => {
                self.progress.remove(&id);
                self.gone.push(id);
                go_on_without(&self.client.ledgers()[id.index()], &self.sink).await;
            }
        }
        Ok(())
    }

    async fn take_up(&mut self, id: LedgerId, start: Start, why: &str) -> Result<()> {
        let ledger = &self.client.ledgers()[id.index()];
        tracing::warn!("{} {why}, so the audit goes on from its state", ledger.name());
        let overview = ledger.overview().await?;
        let newest = export_earliest(ledger, start, &overview, &self.sink).await?;
        self.progress.insert(id, Progress::new(newest, overview.at));
        Ok(())
    }

    /// Reads until it has stopped and reached the present, or is interrupted.
    async fn keep_up(
        &mut self,
        mut stop: impl Future<Output = ()> + Unpin,
    ) -> Result<Option<Interruption>> {
        let ledgers = self.ledgers();
        let readers = ledgers.iter().flat_map(|ledger| {
            let after = self.progress[&ledger.id()].newest.number;
            (0..READERS_PER_LEDGER)
                .map(move |_| records(ledger.id(), ledger.records(after)).boxed())
        });
        let mut readers = stream::select_all(readers);
        let gone = self.gone.iter().map(|id| &self.client.ledgers()[id.index()]);
        let watched = ledgers.iter().copied().chain(gone);
        let mut heads = stream::select_all(watched.map(|ledger| heads(ledger).boxed()));
        // They tie one ledger to another, so an audit of one alone sends none.
        let probes_max = if ledgers.len() > 1 { usize::MAX } else { 0 };
        let mut probes = pin!(probes(self.host, self.client).take(probes_max));
        self.progress.values_mut().for_each(|progress| progress.moved = Instant::now());
        let is_present = |it: &Progress| it.newest.number >= it.present.number;
        while !(self.sink.is_closed() || self.stopped && self.progress.values().all(is_present)) {
            let interruption = tokio::select! {
                Some((ledger, record)) = readers.next() => {
                    self.read(ledger, record).await?.map(Interruption::Restored)
                }
                Some((ledger, head)) = heads.next() => self.watch(ledger, head)?,
                Some(probe) = probes.next() => {
                    self.send(probe).await;
                    None
                }
                () = &mut stop => {
                    self.stopped = true;
                    None
                }
            };
            if interruption.is_some() {
                return Ok(interruption);
            }
        }
        Ok(None)
    }

    /// Takes what a reader gave, or returns its ledger if a restore has undone what came before.
    async fn read(
        &mut self,
        id: LedgerId,
        read: client::Result<(Record, Bytes)>,
    ) -> Result<Option<LedgerId>> {
        let (ledger, newest) = (&self.client.ledgers()[id.index()], self.progress[&id].newest);
        match read {
            Ok(read) if leads_on(newest, &read.0) => {
                // Only where the term changes can a record be of another history.
                let may_fork = read.0.number > newest.number
                    && (read.0.term < newest.term || is_restore_between(newest.term, read.0.term));
                if may_fork && !still_has(ledger, newest).await? {
                    return Ok(Some(id));
                }
                self.take(id, read).await;
                Ok(None)
            }
            Ok(_) => Ok(Some(id)),
            Err(error) => {
                let overview = ledger.overview().await?;
                let restored = is_undone(newest, &overview)
                    || is_restore_between(newest.term, overview.at.term);
                if restored { Ok(Some(id)) } else { Err(error.into()) }
            }
        }
    }

    /// Sees from a ledger's `head` whether it was restored, is gone or is back. An audit that is still
    /// following waits through an outage, and one that is only finishing does not.
    fn watch(&mut self, id: LedgerId, head: Option<Overview>) -> Result<Option<Interruption>> {
        head.iter().try_for_each(|head| require_every_ledger(self.client, head))?;
        match &head {
            _ if self.gone.contains(&id) => return Ok(head.map(|_| Interruption::Back(id))),
            Some(At { value, .. }) if id == LedgerId::VENUE => {
                self.retired =
                    value.links.iter().filter(|it| it.retired).map(|it| it.peer).collect()
            }
            None if self.retired.contains(&id) => return Ok(Some(Interruption::Gone(id))),
            _ => {}
        }
        let (ledger, stopped) = (&self.client.ledgers()[id.index()], self.stopped);
        let Progress { newest, moved, .. } = self.of(id);
        if head.is_some_and(|head| is_undone(*newest, &head)) {
            return Ok(Some(Interruption::Restored(id)));
        }
        if moved.elapsed() >= SILENCE_MAX {
            let error = stuck(ledger, *newest);
            if stopped {
                return Err(error);
            }
            tracing::error!("{error}");
            *moved = Instant::now();
        }
        Ok(None)
    }

    /// No records flow meanwhile, so the model has not passed the blocks that these name.
    async fn read_views(&mut self) -> Result<()> {
        for ledger in self.ledgers() {
            let traders = self.progress[&ledger.id()].traders.iter().copied();
            let queries: Vec<Query> = match ledger.id() {
                LedgerId::VENUE => {
                    let accounts =
                        traders.chain([Key::FUND]).map(|account| Query::Account { account });
                    accounts.chain([Query::Risk]).collect()
                }
                _ => {
                    traders.map(|owner| Query::Holdings { owner }).chain([Query::Supply]).collect()
                }
            };
            let asked = Some(now(self.host));
            let read = async |query: Query| {
                let At { at, value: view } =
                    ledger.query(query.clone(), Consistency::Linearizable).await?;
                Ok::<_, client::Error>(Reading { ledger: ledger.id(), query, asked, at, view })
            };
            for reading in try_join_all(queries.into_iter().map(read)).await? {
                self.need(reading.ledger, reading.at);
                self.send(Observation::Read(reading.into())).await;
            }
        }
        Ok(())
    }

    /// Reads exactly the records that are still needed. Each may need others, but only earlier ones.
    async fn complete(&mut self) -> Result<()> {
        let ledgers = self.ledgers();
        let after = |it: &&Ledger| it.records(self.progress[&it.id()].newest.number);
        let mut readers: Vec<Records> = ledgers.iter().map(after).collect();
        while !self.sink.is_closed()
            && let Some(behind) = self.progress.values().position(|it| it.newest.number < it.needed)
        {
            let next = timeout(SILENCE_MAX, readers[behind].next_with_bytes()).await;
            let ledger = ledgers[behind];
            let record = next.map_err(|_| stuck(ledger, self.progress[&ledger.id()].newest))?;
            self.take(ledger.id(), record?).await;
        }
        Ok(())
    }

    async fn take(&mut self, ledger: LedgerId, (record, encoded): (Record, Bytes)) {
        for proof in &record.block.proofs {
            let Checkpoint { source, block: number, term, stamp, height, .. } =
                proof.certificate.checkpoint;
            self.need(source, BlockInfo { number, term, stamp, height });
        }
        let Progress { newest, traders, .. } = self.of(ledger);
        if record.number > newest.number {
            *newest = info(&record);
        }
        if let Some(signed) = record.block.commands.last()
            && !traders.contains(&signed.command.signer)
        {
            traders.push_front(signed.command.signer);
            traders.truncate(TRADERS_SAMPLED);
        }
        self.send(Observation::Record { ledger, at: now(self.host), encoded }).await;
        self.of(ledger).moved = Instant::now();
    }

    /// A block that precedes a known one is either needed already, or lost to a restore.
    fn need(&mut self, ledger: LedgerId, block: BlockInfo) {
        if let Some(progress) = self.progress.get_mut(&ledger)
            && ![progress.present, progress.newest]
                .iter()
                .any(|it| precedes(block.term, block.stamp, *it))
        {
            progress.needed = progress.needed.max(block.number);
        }
    }

    /// Time spent waiting for the auditor does not count as a ledger's silence.
    async fn send(&mut self, observation: Observation) {
        let began = Instant::now();
        // A sink that has closed ends the loops above.
        let _ = self.sink.send(observation).await;
        let waited = began.elapsed();
        self.progress.values_mut().for_each(|progress| progress.moved += waited);
    }
}

fn records(
    ledger: LedgerId,
    reader: Records,
) -> impl Stream<Item = (LedgerId, client::Result<(Record, Bytes)>)> {
    stream::unfold(reader, move |mut reader| async move {
        Some(((ledger, reader.next_with_bytes().await), reader))
    })
}

/// A ledger's overview, now and then, or `None` while it does not answer.
fn heads(ledger: &Ledger) -> impl Stream<Item = (LedgerId, Option<Overview>)> {
    stream::repeat(()).then(async |()| {
        sleep(WATCH_INTERVAL).await;
        (ledger.id(), ledger.overview().await.ok())
    })
}

/// Asks, with a throwaway key, for the release of a lien that cannot exist. The venue's refusal
/// changes nothing, and names a block that was stamped after the command was sent.
fn probes(host: &Host, client: &Client) -> impl Stream<Item = Observation> {
    let probe = async move |key: &SecretKey| {
        let lien = LienId { ledger: LedgerId::VENUE, serial: 0 };
        let signed = client.venue().sign(key, Action::Release { lien, amount: None }).await.ok()?;
        let (command, sent) = (signed.command.clone(), now(host));
        let receipt = client.venue().submit(signed).await.ok()?;
        Some(Observation::acknowledged(&command, sent, &receipt))
    };
    let attempts =
        stream::unfold(SecretKey::from_seed(host.random.bytes()), move |key| async move {
            sleep(PROBE_INTERVAL).await;
            Some((probe(&key).await, key))
        });
    attempts.filter_map(std::future::ready)
}

fn now(host: &Host) -> Moment {
    Moment(host.clock.boot_micros())
}
