//! A replica's data folder, in Raft's terms: opening it, founding it, and reading its ends.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use host::Host;
use openraft::EntryPayload;
use store::{Header, OnLoss, Snapshot, Store};
use tokio::time::Instant;

use crate::format::skip::next_term;
use crate::format::{Ballot, Entry, Layout, NOBODY, Record, SnapshotLabel};
use crate::format::{decode, encode, read_meta};
use crate::{Config, Member, Position, Saved, Seat, StartError};

/// The file whose presence is an operator's override.
pub(crate) const OVERRIDE: &str = "override";
/// Present from a backup's first start until it has caught up. Its vote is marked only until it has a floor.
pub(crate) const RESTORED: &str = "restored";
/// Every ledger has this file, from the end of its founding on.
const SNAPSHOT: &str = "snapshot";
/// How much of the log is searched at a time.
const SEARCH_BYTES: u64 = 8 << 20;

/// Writes a new group's first state into an empty folder. Each of the five founders does this once,
/// with the same `genesis`, a whole cut, and the group starts when all five have been up together.
///
/// It leaves no witness, so a lost folder that is founded again by mistake is just an old disk.
pub async fn found(host: &Host, config: &Config, genesis: Vec<u8>) -> Result<(), StartError> {
    config.check()?;
    crate::require_own_folder(host, config).await?;
    // A file that cannot be read looks like none, and opening the store could set it aside.
    let (disk, path) = (host.disk.clone(), config.folder.clone());
    if host.compute(move || disk.folder(&path)?.list()).await?.iter().any(|it| it == SNAPSHOT) {
        return Err(StartError::AlreadyFounded(config.folder.clone()));
    }
    let options = store::Options::default();
    let (store, _) = Store::open_for(host, &config.folder, Some(owner(config)), options).await?;
    let founded = async {
        if last(&store).is_some() || store.vote().is_some() {
            return Err(StartError::AlreadyFounded(config.folder.clone()));
        }
        install_founding_state(host, &store, &config.members, genesis).await?;
        if store.loss().is_some() {
            store.begin_anew().await?;
        }
        Ok(store.clear_loss().await?)
    };
    let founded = founded.await;
    store.close().await?;
    founded
}

pub(crate) async fn install_founding_state(
    host: &Host,
    store: &Store,
    founders: &[Member; crate::SEATS],
    genesis: Vec<u8>,
) -> Result<(), store::Error> {
    let origin = Some(Position::default());
    let label = SnapshotLabel { last: origin, layout_since: origin, layout: Layout::of(founders) };
    let header = Header { last: Position::default().stored(), hash: None, meta: encode(&label) };
    let files = store.clone();
    let part = host.worker("snapshot", ()).run(move |()| files.write_part(&genesis)).await?;
    store.install_snapshot(Snapshot::new(header, vec![part])).await
}

/// Lets the replica that runs in `folder` stop waiting for absent peers, and take its floor from
/// any two that answer. A write that only the absent ones hold is then lost. Blocks.
///
/// It lapses when the replica becomes sound or restarts, so it cannot be left on by accident.
/// Tells whether a replica is running there to be overridden.
pub fn override_doubt(host: &Host, folder: &Path) -> io::Result<bool> {
    let folder = host.disk.folder(folder)?;
    match folder.lock() {
        Ok(_) => Ok(false),
        Err(held) if held.kind() == io::ErrorKind::WouldBlock => {
            folder.replace(OVERRIDE, b"").map(|()| true)
        }
        Err(error) => Err(error),
    }
}

/// What a folder holds, for looking into a backup.
pub struct Contents {
    pub state: Saved,
    /// The entries after that state. The last few may never have committed.
    pub entries: Vec<crate::Entry>,
    /// What was wrong, if the folder has been cut back to an earlier point, now or at an earlier start.
    pub damage: Option<String>,
    /// Whether its log ends in the write that an earlier [`read_folder`] left.
    pub was_read: bool,
    /// Whether it is a backup's or a standby's, and no replica has entered a term in it.
    pub is_marked: bool,
}

/// Reads a folder that no replica is using, or gives `None` if it holds no state.
pub async fn read_folder(host: &Host, path: &Path) -> Result<Option<Contents>, StartError> {
    let Opened { store, damage, was_idle: was_read, is_restored: is_marked, .. } =
        open(host, path).await?;
    let unhealed = "its replica has lost saved writes, and has not caught up since";
    let damage = damage.or(store.loss().map(|_| unhealed.to_owned()));
    let mut contents = None;
    if let Some(snapshot) = store.snapshot() {
        let stored = store.read(snapshot.last().index + 1..u64::MAX, u64::MAX).await?;
        let entries = decode_entries(stored)?;
        let state = Saved::from(&snapshot);
        contents = Some(Contents { state, entries, damage, was_read, is_marked });
    }
    store.close().await?;
    Ok(contents)
}

pub(crate) fn decode_entries(stored: Vec<store::Entry>) -> io::Result<Vec<crate::Entry>> {
    stored.into_iter().map(|it| Entry::try_from(Record::from(it)).map(crate::Entry::from)).collect()
}

/// Marks a folder as a backup, so that a group which needs it to start skips terms, even if it was
/// put in place by hand.
pub async fn mark_backup(host: &Host, path: &Path) -> Result<(), StartError> {
    mark(host, path, |highest| highest).await
}

/// Marks a folder as restored, and has the group that starts from it skip terms. Raft is safe with
/// any jump, so this is harmless whatever the other replicas hold.
pub async fn skip_terms(host: &Host, path: &Path) -> Result<(), StartError> {
    mark(host, path, |highest| next_term(host, highest)).await
}

/// The mark is a vote for nobody.
async fn mark(host: &Host, path: &Path, term_after: impl Fn(u64) -> u64) -> Result<(), StartError> {
    let store = open(host, path).await?.store;
    let term = term_after(highest_term(&store)?);
    vote_for_nobody(&store, term).await?;
    store.clear_loss().await?;
    Ok(store.close().await?)
}

pub(crate) fn vote_for_nobody(store: &Store, term: u64) -> store::Synced {
    store.save_vote(encode(&Ballot { term, seat: NOBODY, elected: false }))
}

/// Whether this folder has the mark of a backup, and its replica has not entered a term since.
fn is_marked(store: &Store) -> io::Result<bool> {
    Ok(ballot(store)?.is_some_and(|ballot| ballot.seat == NOBODY))
}

/// An open folder, and what it held.
pub(crate) struct Opened {
    pub store: Store,
    pub condition: store::Condition,
    damage: Option<String>,
    was_idle: bool,
    /// The latest holders of the seats in its snapshot and log.
    pub holders: BTreeMap<u64, Member>,
    /// Whether it is a backup that has yet to catch up, or has been set aside for the survivors' state.
    pub is_restored: bool,
}

/// Opens a replica's own folder, in order to run.
pub(crate) async fn open_own(host: &Host, config: &Config) -> Result<Opened, store::Error> {
    let began = Instant::now();
    let owner = Some(owner(config));
    let mut opened = open_with(host, &config.folder, owner, OnLoss::RepairWhenWritten).await?;
    tracing::info!(took = ?began.elapsed(), "opened its folder");
    if config.is_rehearsal {
        crate::mark_rehearsal(host, &config.folder).await?;
    }
    if config.is_drill {
        super::ownership::mark(host, &config.folder, crate::DRILL).await?;
    }
    let (disk, path, is_marked) = (host.disk.clone(), config.folder.clone(), opened.is_restored);
    let noted = host.compute(move || {
        let folder = disk.folder(&path)?;
        if is_marked {
            folder.replace(RESTORED, b"")?;
        }
        io::Result::Ok(folder.list()?.iter().any(|name| name == RESTORED))
    });
    opened.is_restored = noted.await?;
    Ok(opened)
}

/// Votes for itself in `term`, unless it is past that or knows its leader. Raft must not be running.
pub(crate) async fn enter_term(store: &Store, seat: Seat, term: u64) -> io::Result<()> {
    if ballot(store)?.is_none_or(|it| (it.term, it.elected) <= (term, false)) {
        let seat = seat.into();
        store.save_vote(encode(&Ballot { term, seat, elected: false })).await?;
    }
    Ok(())
}

fn owner(config: &Config) -> Vec<u8> {
    encode(&(config.running_group(), config.identity.public_key()))
}

pub(crate) async fn open(host: &Host, path: &Path) -> Result<Opened, store::Error> {
    open_with(host, path, None, OnLoss::Repair).await
}

pub(crate) async fn open_with(
    host: &Host,
    path: &Path,
    owner: Option<Vec<u8>>,
    on_loss: OnLoss,
) -> Result<Opened, store::Error> {
    let (store, recovery) =
        Store::open_with(host, path, owner, store::Options::default(), on_loss).await?;
    if let Some(damage) = &recovery.damage {
        let set_aside = store.loss().unwrap_or_default();
        tracing::warn!(damage, ?set_aside, "the disk is damaged, and must be healed from peers");
    }
    // A restored folder is older than its witness because an operator chose that.
    if is_marked(&store)? && recovery.condition == store::Condition::InDoubt(store::Doubt::OldDisk)
    {
        store.clear_loss().await?;
    }
    let (disk, path) = (host.disk.clone(), path.to_owned());
    match host.compute(move || disk.folder(&path)?.remove(OVERRIDE)).await {
        Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error.into()),
        _ => {}
    }
    // A new snapshot is installed before the log that it replaces is dropped.
    drop_superseded_log(&store).await?;
    Ok(Opened {
        holders: holders(&store).await?,
        is_restored: is_marked(&store)?,
        condition: recovery.condition,
        damage: recovery.damage,
        was_idle: recovery.was_idle,
        store,
    })
}

/// Drops a log that does not pass through the snapshot. What it holds is in there, or cannot commit.
pub(crate) async fn drop_superseded_log(store: &Store) -> Result<(), store::Error> {
    if let Some(last) = store.snapshot().map(|snapshot| snapshot.last())
        && store.purged() != Some(last)
        && store.id_at(last.index) != Some(last)
    {
        drop(store.truncate(0));
        store.purge(last).await?;
    }
    Ok(())
}

pub(crate) fn ballot(store: &Store) -> io::Result<Option<Ballot>> {
    store.vote().map(|bytes| decode(&bytes)).transpose()
}

/// The highest term in the vote, the log or the snapshot.
pub(crate) fn highest_term(store: &Store) -> io::Result<u64> {
    Ok(ballot(store)?.map_or(0, |ballot| ballot.term).max(last(store).unwrap_or_default().term))
}

/// The end of the log or of the snapshot, synced or not.
pub(crate) fn last(store: &Store) -> Option<Position> {
    store.last().max(store.snapshot().map(|snapshot| snapshot.last())).map(Position::from)
}

async fn holders(store: &Store) -> io::Result<BTreeMap<u64, Member>> {
    let Some(snapshot) = store.snapshot() else { return Ok(BTreeMap::new()) };
    let mut layout = read_meta(&snapshot.header().meta)?.0.layout;
    let mut next = snapshot.last().index + 1;
    loop {
        let entries = store.read(next..u64::MAX, SEARCH_BYTES).await?;
        let Some(last) = entries.last() else { return Ok(layout.holders) };
        next = last.id.index + 1;
        for entry in entries {
            if let EntryPayload::Membership(found) = Entry::try_from(Record::from(entry))?.payload {
                layout = Layout::from(&found);
            }
        }
    }
}
