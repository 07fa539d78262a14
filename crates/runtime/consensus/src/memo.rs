//! Keeps the roster on disk, so that a restart forgets no replacement that this replica has heard of.
//!
//! A replaced holder learns of it from its peers, and its own log never says so. If it forgot, then
//! three such holders and two replicas with old disks would make a whole group of the past, which
//! could elect a leader and fork the ledger.
//!
//! It also lets a replacement finish when there is no leader to write it into the log, and it keeps
//! each seat's latest [incarnation](crate::incarnation).

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use host::{Folder, Host};
use store::Store;

use crate::incarnation::{Incarnation, Incarnations};
use crate::node::Node;
use crate::raft::{decode, encode};
use crate::{Config, Member, SEATS, Seat};

/// The roster's file in a data folder.
pub const FILE: &str = "holders";
/// Present once a majority has recorded that this replica is replaced. It is true of this replica
/// alone, so a copy of the folder must leave it out.
pub const RETIRED: &str = "retired";
const VERSION: u32 = 2;

/// In the file it follows the version and the group, and a CRC-32 follows it.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Memo {
    pub members: [Member; SEATS],
    pub incarnations: Incarnations,
    /// The incarnation that this folder belongs to, unless damage has made it forget.
    pub own: Option<Incarnation>,
}

impl Memo {
    /// Of a folder that has not rejoined since incarnations were first recorded.
    fn first_incarnation(members: [Member; SEATS]) -> Self {
        Self { members, own: Some(Incarnation::default()), ..Self::default() }
    }

    /// The group that the file names, and its memo, unless it is damaged.
    fn from_file(bytes: &[u8]) -> Result<Option<(String, Self)>, store::Error> {
        let intact = bytes
            .split_last_chunk()
            .filter(|(bytes, checksum)| **checksum == crc32fast::hash(bytes).to_le_bytes());
        let Some((mut rest, _)) = intact else { return Ok(None) };
        let Ok((version, group)) = <(u32, String)>::deserialize(&mut rest) else { return Ok(None) };
        let memo = match version {
            1 => decode(rest).map(Self::first_incarnation),
            VERSION => decode(rest),
            found => return Err(store::Error::UnknownVersion { file: FILE.into(), found }),
        };
        Ok(memo.ok().map(|memo| (group, memo)))
    }

    /// Whether it holds all that `other` does about the seats, or later news.
    pub fn covers(&self, other: &Self) -> bool {
        let covers = |seat: usize| {
            self.members[seat].generation >= other.members[seat].generation
                && self.incarnations[seat] >= other.incarnations[seat]
        };
        (0..SEATS).all(covers)
    }

    /// A founder rejoins at its first start, so this is true only of a folder from the first release.
    pub fn has_never_rejoined(&self) -> bool {
        self.own == Some(Incarnation::default())
    }

    pub fn is_superseded(&self, seat: Seat) -> bool {
        self.own != Some(self.incarnations[usize::from(seat)])
    }
}

/// The group and the memo in `folder`, unless the file is missing or damaged. Blocks.
pub(crate) fn read(folder: &dyn Folder) -> Result<Option<(String, Memo)>, store::Error> {
    match folder.read(FILE).map_err(store::Error::from) {
        Ok(Some(bytes)) => Memo::from_file(&bytes),
        Ok(None) | Err(store::Error::Damaged(_)) => Ok(None),
        Err(error) => Err(error),
    }
}

/// What an earlier start knew. A damaged memo says nothing, and its replica rejoins.
pub(crate) async fn recall(host: &Host, config: &Config) -> Result<Memo, store::Error> {
    let (disk, path, members) = (host.disk.clone(), config.folder.clone(), config.members.clone());
    let recalled = host.compute(move || {
        let folder = disk.folder(&path)?;
        Ok(match read(&*folder)? {
            Some((_, memo)) => memo,
            None if folder.list()?.iter().any(|name| name == FILE) => Memo::default(),
            None => Memo::first_incarnation(members),
        })
    });
    recalled.await
}

/// Writes the roster down whenever it holds news, until that fails.
pub(crate) async fn keep(node: &Node, store: &Store) -> io::Error {
    let mut roster = node.roster.watch();
    loop {
        if let Err(error) = write(node, store).await {
            return error;
        }
        roster.changed().await.expect("the node holds the roster");
    }
}

/// Writes the roster down, unless it holds no news.
pub(crate) async fn write(node: &Node, store: &Store) -> io::Result<()> {
    let memo = node.roster.watch().borrow().clone();
    if memo == node.roster.recorded() {
        return Ok(());
    }
    let mut bytes = encode(&(VERSION, &node.config.group, &memo));
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    node.in_folder(move |folder| folder.replace(FILE, &bytes)).await?;
    store.touch().await?;
    node.roster.set_recorded(memo);
    Ok(())
}

/// Records that this replica is replaced, and stays until a majority has done the same. If it left
/// with that news, the others could wait for it for ever, and turn its successor away.
pub(crate) async fn retire(node: &Node, store: &Store) -> io::Result<()> {
    write(node, store).await?;
    if node.in_folder(|folder| folder.read(RETIRED)).await?.is_none() {
        tracing::info!("this replica is replaced, and stops once three others know it");
        node.roster.replacement_known().await;
        node.in_folder(|folder| folder.replace(RETIRED, b"")).await?;
    }
    Ok(())
}

#[test]
fn a_memo_of_version_1_is_read_and_one_of_a_later_version_is_refused() {
    let members = [0, 0, 3, 0, 0].map(|generation| Member { generation, ..Member::default() });
    let file = |version: u32| {
        let mut bytes = encode(&(version, "group", &members));
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        Memo::from_file(&bytes)
    };
    let (group, memo) = file(1).unwrap().unwrap();
    assert!(group == "group" && memo.members == members && !memo.is_superseded(2));
    assert!(matches!(file(VERSION + 1), Err(store::Error::UnknownVersion { .. })));
}
