//! Taking a backup, and restoring one.
//!
//! A backup is a copy of one replica's snapshot and log, taken while it runs or after it has
//! stopped, and proved by executing it. A restore marks the copy by skipping terms, so the ledger
//! that starts from it knows that it may have lost blocks, and signs nothing until it is repaired.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use consensus::FileKind;
use consensus::standby::{CURRENT, LAST_BLOCK};
use host::Host;
use ledger::{CheckedBlock, Ledger, Rules};
use serde::Serialize;
use tokio::time::{Instant, sleep};
use wire::{
    BlockInfo, Deployment, DeploymentId, Key, LedgerId, LogEntry, Query, ReplicaStatus, Role, View,
};

use crate::log_tail::{self, Tail};
use crate::payments::GateLoss;
use crate::staging::{Staging, is_staging};
use crate::{Error, Result, files, observers, rehearsal};

/// A running replica or standby may retire a file in the middle of a copy, which then looks damaged.
const ATTEMPTS: u32 = 3;
/// Large writes suit a disk that is across a network.
const WRITE_BYTES: usize = 1 << 20;
/// How long each replica has to say whether it leads.
pub(crate) const STATUS_WAIT: Duration = Duration::from_secs(2);
/// A client looks for a leader for a second before it reads from a lone replica.
const SURVIVOR_WAIT: Duration = Duration::from_secs(4);
/// How long the survivors may take to notice that their leader has gone.
const LEADER_FORGOTTEN: Duration = Duration::from_secs(2);
/// Without this file a folder holds no ledger, so a restore moves it into place last.
const SNAPSHOT: &str = "snapshot";
/// In a backup that may lack saved blocks or hold others, the reason.
const WARNING: &str = "warning.txt";

/// A copy of a data folder under a temporary name, and the state that it leads to.
struct Copy<R> {
    folder: Staging,
    state: Ledger<R>,
    /// Whether the source had been proved, and not written to since.
    was_proved: bool,
    /// Whether the source names a block that it must reach, as a backup and a standby do.
    is_named: bool,
    warning: Option<String>,
}

/// What a copy demands of its source.
#[derive(Clone, Copy)]
pub enum Demand<'a> {
    /// Only that it holds some state. Whatever it has lost becomes a warning.
    Nothing,
    /// That it has lost nothing.
    Whole,
    /// The same, and that this ledger has not gone on without its last blocks.
    Committed(&'a client::Ledger),
}

/// What a new backup holds.
pub struct Taken {
    pub last: BlockInfo,
    /// Why it may lack saved blocks, or hold others. A restore repeats this.
    pub warning: Option<String>,
}

/// Copies the replica's folder `data` to the new folder `backup`.
pub async fn take<R: Rules>(
    of: (DeploymentId, LedgerId),
    data: &Path,
    backup: &Path,
    demand: Demand<'_>,
) -> Result<Taken> {
    files::require_absent(backup)?;
    let beside = cluster::files::parent(backup);
    let Copy { folder, state, warning, .. } = Copy::<R>::make(of, data, beside, demand).await?;
    let host = Host::real();
    let marked = consensus::mark_backup(&host, folder.path()).await;
    drop(host.disk.remove_witness_folder(folder.path()));
    marked?;
    files::create(&folder.path().join(LAST_BLOCK), &files::to_json(state.last()))?;
    if let Some(warning) = &warning {
        files::create(&folder.path().join(WARNING), warning)?;
    }
    fs::rename(folder.path(), backup)
        .and_then(|()| cluster::files::sync_name(backup))
        .map_err(cluster::Error::io("write", backup))?;
    Ok(Taken { last: *state.last(), warning })
}

/// What a restore puts in force.
#[derive(Serialize)]
pub struct Restored {
    pub last: BlockInfo,
    /// Whether the backup names its last block, which shows that it is whole. Old backups do not.
    pub is_known_whole: bool,
    /// The one that was given when the backup was taken.
    pub warning: Option<String>,
    /// Any of these that was replaced after the backup has its power back.
    pub authorities: Vec<Authority>,
    pub gate: GateLoss,
}

/// A key that has power over a ledger.
#[derive(Serialize)]
pub struct Authority {
    pub role: String,
    pub key: Key,
}

/// Copies `backup` into `data`, which must be new or empty. It may be a mount point or a link.
///
/// Refuses a backup that may lack a gate's payments, unless it lacks at most `debts_accepted`.
pub async fn restore<R: Rules>(
    ledger: &client::Ledger,
    deployment: &Deployment,
    backup: &Path,
    data: &Path,
    debts_accepted: Option<usize>,
) -> Result<Restored> {
    let (host, is_new) = (Host::real(), !data.exists());
    require_empty(data)?;
    host.disk.folder(data).map_err(cluster::Error::io("create", data))?;
    let restored = async {
        let copy =
            Copy::<R>::make((deployment.id, ledger.id()), backup, data, Demand::Whole).await?;
        require_backup(backup, &copy)?;
        rehearsal::require_contained(deployment, ledger.id(), copy.state.replicas())?;
        let staged = copy.folder.path();
        if deployment.is_rehearsal() {
            consensus::mark_rehearsal(&host, staged)
                .await
                .map_err(cluster::Error::io("write in", data))?;
        } else if staged.join(consensus::REHEARSAL).exists() {
            let cause = "it was taken from a rehearsal; use a backup of the real ledger".into();
            return Err(Error::BadBackup { path: backup.to_owned(), cause });
        }
        require_stopped(ledger).await?;
        require_same_history(ledger, (copy.state.last(), copy.state.restores()), backup).await?;
        // The file may list none of the replicas that run now. Notices may be out of date too, so both count.
        ledger.search_everywhere().await;
        require_stopped(ledger).await?;
        observers::require_no_forgotten_ledger(ledger, deployment, copy.state.links().len())
            .await?;
        let gate = match deployment.is_rehearsal() {
            true => GateLoss::default(),
            false => GateLoss::find(ledger, &copy.state).await,
        };
        if !gate.is_harmless() && debts_accepted.is_none_or(|most| gate.payments.len() > most) {
            return Err(Error::LosesPayments(gate.into()));
        }
        let skipped = consensus::skip_terms(&host, staged).await;
        drop(host.disk.remove_witness_folder(staged));
        skipped?;
        move_files(staged, data).map_err(cluster::Error::io("write", data))?;
        Ok(Restored {
            last: *copy.state.last(),
            is_known_whole: copy.is_named,
            warning: copy.warning,
            authorities: authorities(&copy.state),
            gate,
        })
    };
    restored.await.inspect_err(|_| drop(is_new.then(|| fs::remove_dir(data))))
}

/// The folder that holds the log: `path` itself, or the current copy if it is a standby's.
fn ledger_folder(path: &Path) -> PathBuf {
    fs::canonicalize(path.join(CURRENT)).unwrap_or_else(|_| path.to_owned())
}

/// Refuses a folder that may have lost its newest files unseen.
///
/// A backup from an earlier release names no block. But proving it began a last log file, with no entries.
fn require_backup<R: Rules>(backup: &Path, copy: &Copy<R>) -> Result<()> {
    if copy.is_named || copy.was_proved {
        return Ok(());
    }
    let cause = format!(
        "its log does not end as a backup's does, so its newest log-* files may be missing; copy \
         it again, or use another backup. To accept it as it is, up to block {}, give it to \
         `tidewater operator backup` as --data, and restore the result",
        copy.state.last().number
    );
    Err(Error::BadBackup { path: backup.to_owned(), cause })
}

/// Allows for what a new file system holds, and for the leftovers of a restore that was killed.
fn require_empty(data: &Path) -> Result<()> {
    let is_ignored = |name: &OsStr| name == "lost+found" || is_staging(name);
    let mut entries = fs::read_dir(data).into_iter().flatten().flatten();
    match entries.all(|entry| is_ignored(&entry.file_name())) {
        true => Ok(()),
        false => Err(Error::NotEmpty(data.to_owned())),
    }
}

/// A restored replica that joined a running ledger would make all of it count as restored.
async fn require_stopped(ledger: &client::Ledger) -> Result<()> {
    let began = Instant::now();
    while is_running(&Vec::from_iter(ledger.statuses(STATUS_WAIT).await.into_iter().flatten())) {
        if began.elapsed() >= LEADER_FORGOTTEN {
            return Err(Error::StillRunning(ledger.name().to_owned()));
        }
        sleep(LEADER_FORGOTTEN / 10).await;
    }
    Ok(())
}

/// Whether the replicas that answered have a leader, or are enough to elect one.
pub(crate) fn is_running(answers: &[ReplicaStatus]) -> bool {
    // The leader may be a replacement that this machine's file does not list.
    let is_led = |it: &ReplicaStatus| {
        it.role == Role::Leader || it.role == Role::Follower && it.leader.is_some()
    };
    let is_sound = |it: &&ReplicaStatus| matches!(it.role, Role::Follower | Role::Candidate);
    answers.iter().any(is_led) || answers.iter().filter(is_sound).count() >= wire::QUORUM
}

/// A state's last block, and the restores that it has been through.
type Lineage<'a> = (&'a BlockInfo, &'a [wire::Restore]);

/// A restore of the backup's that the survivor's history went on past, without it. The backup is then
/// of a history that was given up. That does no harm if the survivor has been through a later restore,
/// since its log is then the best.
fn stray_restore((last, restores): Lineage, (at, survived): Lineage) -> Option<wire::Restore> {
    let stray = restores.iter().find(|it| it.stamp < at.stamp && !survived.contains(it));
    stray.copied().filter(|_| !consensus::has_skipped(last.term, at.term))
}

/// Refuses a backup that would overwrite the survivors with another history.
async fn require_same_history(
    ledger: &client::Ledger,
    own @ (_, restores): Lineage<'_>,
    backup: &Path,
) -> Result<()> {
    if restores.is_empty() {
        return Ok(());
    }
    // If none answers, the replicas compare their histories as they start.
    let reader = ledger.survivor();
    let asking = reader.query(Query::Ledger, wire::stream::Consistency::Committed);
    let Ok(Ok(client::At { at, value: View::Ledger(survivor) })) =
        tokio::time::timeout(SURVIVOR_WAIT, asking).await
    else {
        return Ok(());
    };
    match stray_restore(own, (&at, &survivor.restores)) {
        None => Ok(()),
        Some(restore) => Err(Error::BadBackup {
            path: backup.to_owned(),
            cause: format!(
                "it comes from a restore at {}, and the surviving replicas have gone on without that, \
                 so nothing was restored; take a backup from a survivor, and restore that",
                restore.stamp
            ),
        }),
    }
}

fn authorities<R: Rules>(state: &Ledger<R>) -> Vec<Authority> {
    let mut keys = Vec::from_iter(state.gate().operators.0.map(|key| ("operator".to_owned(), key)));
    if let Ok(View::Supply(supplies)) = state.query(&Query::Supply) {
        let assets = supplies.into_iter().map(|supply| supply.asset);
        keys.extend(assets.map(|asset| (format!("issuer of {}", asset.name), asset.issuer)));
    }
    keys.extend(
        state.rules().reporters().into_iter().map(|key| ("price reporter".to_owned(), key)),
    );
    let seats = state.replicas().iter().enumerate();
    keys.extend(seats.map(|(seat, replica)| (format!("replica {seat}"), replica.identity)));
    keys.into_iter().map(|(role, key)| Authority { role, key }).collect()
}

impl<R: Rules> Copy<R> {
    /// Copies `source` into a new folder in `parent`.
    async fn make(
        of: (DeploymentId, LedgerId),
        source: &Path,
        parent: &Path,
        demand: Demand<'_>,
    ) -> Result<Self> {
        // A loss is accepted only once it has shown in every attempt.
        let strict = if matches!(demand, Demand::Nothing) { Demand::Whole } else { demand };
        for _ in 1..ATTEMPTS {
            match Self::attempt(of, source, parent, strict).await {
                Err(Error::BadBackup { .. }) => {}
                copy => return copy,
            }
        }
        Self::attempt(of, source, parent, demand).await
    }

    async fn attempt(
        of: (DeploymentId, LedgerId),
        source: &Path,
        parent: &Path,
        demand: Demand<'_>,
    ) -> Result<Self> {
        let folder = Staging::create_in(parent).map_err(cluster::Error::io("write in", parent))?;
        let from = ledger_folder(source);
        // A standby that is running may name a later block by the time that its log has been copied.
        let (named, warning) =
            (read_note(&from.join(LAST_BLOCK))?, read_note(&from.join(WARNING))?);
        Source::read(&from)
            .and_then(|it| it.write(folder.path()))
            .and_then(|()| evict(folder.path()))
            .map_err(cluster::Error::io("copy", source))?;

        let host = Host::real();
        let contents = consensus::read_folder(&host, folder.path()).await;
        drop(host.disk.remove_witness_folder(folder.path()));
        let bad = |cause: String| Error::BadBackup { path: source.to_owned(), cause };
        let contents =
            contents?.ok_or_else(|| bad("it holds no ledger, or a damaged one".into()))?;
        let loaded = Ledger::<R>::load_parts(contents.state.cuts);
        let is_ours = |state: &Ledger<R>| (state.gate().deployment, state.gate().ledger) == of;
        let other = "it is of another ledger or deployment";
        let mut state = match loaded {
            Ok((state, _)) if is_ours(&state) => state,
            Ok(_) => return Err(bad(other.into())),
            Err(error) => return Err(bad(format!("{other}, or its state is wrong: {error}"))),
        };
        let (mut blocks, mut bodies) = (vec![], vec![]);
        for consensus::Entry { position, block } in contents.entries {
            let Some(bytes) = block else { continue };
            let wire::Block { stamp, height, .. } = LogEntry::read(bytes.clone())?.1;
            blocks.push(BlockInfo { number: position.index, term: position.term, stamp, height });
            bodies.push(bytes);
        }
        let end = *blocks.last().unwrap_or(state.last());
        // A replica keeps the notes of a backup that was put in place by hand, though it goes past them.
        let is_at_end = |note| serde_json::from_str(note).is_ok_and(|it: BlockInfo| it == end);
        let is_named = named.as_deref().is_some_and(|it| contents.is_marked || is_at_end(it));
        let mut warning = warning.filter(|_| is_named);
        let refuse = |cause: &str| {
            bad(format!(
                "{cause}; use another replica's copy, or another backup. If nothing better is left, \
                 `tidewater operator backup --as-is` accepts it, up to block {}",
                end.number
            ))
        };
        if let Some(loss) = contents.damage.or_else(|| shortfall(named.as_deref()?, end)) {
            let Demand::Nothing = demand else { return Err(refuse(&loss)) };
            warning =
                Some(format!("it may lack saved blocks, since its source was damaged: {loss}"));
        }
        // A standby has only committed blocks, and a backup's were judged when it was taken.
        if !is_named {
            let tail = match demand {
                Demand::Committed(_) if blocks.is_empty() => Tail::Committed,
                Demand::Committed(ledger) => log_tail::judge(ledger, end).await,
                _ => Tail::Unchecked,
            };
            match tail {
                Tail::Committed => {}
                Tail::Replaced => return Err(refuse("the ledger has other blocks in place of its last ones, so either those never committed or the ledger has lost them")),
                Tail::Outdated => return Err(refuse("the ledger has gone on without it, and can no longer show that its last blocks committed")),
                Tail::Unchecked => _ = warning.get_or_insert("the ledger did not confirm that its last blocks committed, so a restore may run commands that were refused".into()),
            }
        }
        for (at, bytes) in blocks.iter().zip(bodies) {
            let block = CheckedBlock::check(LogEntry::read(bytes)?.1, state.links());
            state.apply(at.number, at.term, &block);
        }
        Ok(Self { folder, state, was_proved: contents.was_read, is_named, warning })
    }
}

/// Has the proof read what the disk holds, and not the page cache.
fn evict(folder: &Path) -> io::Result<()> {
    let folder = Host::real().disk.folder(folder)?;
    folder.list()?.iter().try_for_each(|name| folder.open(name)?.evict())
}

/// The text of a small file, if it is there.
fn read_note(path: &Path) -> Result<Option<String>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        read => Ok(Some(
            String::from_utf8_lossy(&read.map_err(cluster::Error::io("read", path))?).into(),
        )),
    }
}

/// What is wrong with a log that stops at `end`, given the text that names the block that it must reach.
fn shortfall(named: &str, end: BlockInfo) -> Option<String> {
    let Ok(named) = serde_json::from_str::<BlockInfo>(named) else {
        return Some(format!("its {LAST_BLOCK} is damaged"));
    };
    ((end.term, end.number) < (named.term, named.number)).then(|| {
        format!(
            "it had reached block {} and now ends at block {}, so some of its log-* files are \
             missing or cut short",
            named.number, end.number
        )
    })
}

fn move_files(source: &Path, destination: &Path) -> io::Result<()> {
    let mut entries = fs::read_dir(source)?.collect::<io::Result<Vec<_>>>()?;
    entries.sort_by_key(|entry| entry.file_name() == SNAPSHOT);
    entries.iter().try_for_each(|entry| {
        fs::rename(entry.path(), destination.join(entry.file_name()))?;
        File::open(destination)?.sync_all()
    })
}

/// The files that hold a folder's ledger, and no others, since the folder may hold keys too.
///
/// A running replica removes or reuses a file every few seconds, and a copy may be slow to write.
/// So the log is in memory, and the snapshot is open, before anything is written.
struct Source(Vec<(OsString, Box<dyn Read>)>);

impl Source {
    /// Reads the log first, so that the snapshot is at least as new as the log says.
    fn read(folder: &Path) -> io::Result<Self> {
        let is_snapshot = |name: &str| FileKind::of(name) == Some(FileKind::Snapshot);
        let is_kept = |name: &str| {
            FileKind::of(name).is_some()
                || [consensus::ROSTER_FILE, consensus::REHEARSAL, consensus::DRILL].contains(&name)
        };
        let mut source = Self(vec![]);
        for (name, mut file) in open_all(folder, |name| is_kept(name) && !is_snapshot(name))? {
            let mut bytes = vec![];
            file.read_to_end(&mut bytes)?;
            source.0.push((name, Box::new(io::Cursor::new(bytes))));
        }
        for (name, file) in open_all(folder, is_snapshot)? {
            source.0.push((name, Box::new(file)));
        }
        Ok(source)
    }

    fn write(self, folder: &Path) -> io::Result<()> {
        self.0.into_iter().try_for_each(|(name, mut contents)| {
            let path = folder.join(name);
            let file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
            let mut copy = io::BufWriter::with_capacity(WRITE_BYTES, file);
            io::copy(&mut contents, &mut copy)?;
            copy.into_inner()?.sync_all()
        })
    }
}

/// In order of name, but for any that are removed meanwhile.
fn open_all(folder: &Path, wanted: impl Fn(&str) -> bool) -> io::Result<Vec<(OsString, File)>> {
    let mut entries = fs::read_dir(folder)?.collect::<io::Result<Vec<_>>>()?;
    entries.retain(|entry| wanted(&entry.file_name().to_string_lossy()));
    entries.sort_by_key(fs::DirEntry::file_name);
    let mut files = Vec::new();
    for entry in entries.iter().filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_file())) {
        match File::open(entry.path()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            opened => files.push((entry.file_name(), opened?)),
        }
    }
    Ok(files)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backup_from_another_restore_is_refused_unless_the_survivors_terms_are_past_it() {
        let restore = wire::Restore { kept: 1, stamp: wire::Stamp(5) };
        let at = |term| BlockInfo { term, stamp: wire::Stamp(9), ..BlockInfo::default() };
        let skipped = consensus::TERMS_SKIPPED;
        let stray = |term| stray_restore((&at(skipped), &[restore]), (&at(term), &[]));
        assert_eq!([1, skipped + 1, 2 * skipped].map(stray), [Some(restore), Some(restore), None]);
    }

    #[test]
    fn a_ledger_is_running_while_three_sound_replicas_hold_an_election() {
        use Role::*;
        let leaderless = |&role| ReplicaStatus {
            ledger: LedgerId::VENUE,
            replica: wire::ReplicaId(0),
            role,
            term: 1,
            leader: None,
            executed: BlockInfo::default(),
            waiting_for: vec![],
            lacks_link_key: false,
            lost_data: false,
            damaged_files: vec![],
        };
        let runs =
            |roles: &'static [Role]| is_running(&Vec::from_iter(roles.iter().map(leaderless)));
        assert!(runs(&[Candidate, Follower, Candidate]));
        assert!(!runs(&[Candidate, Follower]));
        assert!(!runs(&[Candidate, Follower, InDoubt, CatchingUp, Diverged]));
    }

    #[test]
    fn a_copy_holds_the_ledger_as_it_was_read_and_nothing_else() {
        let [data, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let kept = ["holders", "log-000000000007", "snapshot", "snapshot-part-000000000003"];
        let others = ["identity.key", "snapshot.key", "blank-6", "damaged-snapshot", "retired"];
        for name in kept.iter().chain(&others) {
            fs::write(data.path().join(name), name).unwrap();
        }
        let source = Source::read(data.path()).unwrap();
        fs::write(data.path().join(kept[1]), "reused for a later segment").unwrap();
        fs::remove_file(data.path().join(kept[3])).unwrap();
        source.write(copy.path()).unwrap();

        let copied = open_all(copy.path(), |_| true).unwrap().into_iter();
        let copied = Vec::from_iter(copied.map(|(_, file)| io::read_to_string(file).unwrap()));
        assert_eq!(copied, kept);
    }
}
