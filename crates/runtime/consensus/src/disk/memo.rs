//! Keeps the roster on disk, so that a restart forgets no replacement that this replica has heard of.
//!
//! A replaced holder learns of it from its peers, and its own log never says so. If it forgot, then
//! three such holders and two replicas with old disks would make a whole group of the past, which
//! could elect a leader and fork the ledger.
//!
//! It also lets a replacement finish when there is no leader to write it into the log, and it keeps
//! each seat's latest [`Incarnation`].
//!
//! What it says of its owner's own seat may be a claim that nobody accepted, as when a newcomer's
//! proposal never ran. So it names that owner, and any other replica leaves that part out.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use host::tls::PublicKey;
use host::{Folder, Host};
use store::Header;
use tokio::time::sleep;

use crate::format::{Incarnation, Incarnations, decode, encode};
use crate::{Config, Member, SEATS, Seat};

/// The roster's file in a data folder.
pub const FILE: &str = "holders";
/// Present once a majority has recorded that this replica is replaced. It is true of this replica
/// alone, so a copy of the folder must leave it out.
pub const RETIRED: &str = "retired";
const VERSION: u32 = 3;
/// How many seconds a start waits for a read error to pass, before it sets the file aside.
const READ_RETRIES: u32 = 5;
/// Begins the name of such a file. Its folder counts as old until that can be read.
const SET_ASIDE: &str = "damaged-holders";

/// The seat and identity of the replica that wrote a memo.
type Owner = (Seat, PublicKey);

fn owner(config: &Config) -> Owner {
    (config.seat, config.identity.public_key())
}

/// What the file holds, between its version and a CRC-32.
pub(crate) struct Stored {
    pub group: String,
    pub memo: Memo,
    /// Versions 1 and 2 name none.
    pub owner: Option<Owner>,
}

impl Stored {
    /// Gives `None` if the file is damaged.
    fn from_file(bytes: &[u8]) -> Result<Option<Self>, store::Error> {
        let intact = bytes
            .split_last_chunk()
            .filter(|(bytes, checksum)| **checksum == crc32fast::hash(bytes).to_le_bytes());
        let Some((mut rest, _)) = intact else { return Ok(None) };
        let Ok((version, group)) = <(u32, String)>::deserialize(&mut rest) else { return Ok(None) };
        let contents = match version {
            1 => decode(rest).map(|members| (Memo::first_incarnation(members), None)),
            2 => decode(rest).map(|memo: MemoV2| (memo.into(), None)),
            VERSION => decode(rest).map(|(memo, owner)| (memo, Some(owner))),
            found => return Err(store::Error::UnknownVersion { file: FILE.into(), found }),
        };
        Ok(contents.ok().map(|(memo, owner)| Self { group, memo, owner }))
    }

    /// The seats for which it may hold a claim that is not this replica's present one.
    fn claimed_by_others(&self, config: &Config, has_ledger: bool) -> Vec<usize> {
        let own @ (own_seat, key) = owner(config);
        if let Some(owner) = self.owner {
            return Vec::from_iter((owner != own).then_some(usize::from(owner.0)));
        }
        // A newcomer that was never seated has fetched no ledger.
        let is_claim = |seat: &usize| {
            let held = &self.memo.members[*seat];
            held.generation > config.members[*seat].generation
                && (!has_ledger || held.key == key && *seat != usize::from(own_seat))
        };
        (0..SEATS).filter(is_claim).collect()
    }
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Memo {
    pub members: [Member; SEATS],
    pub incarnations: Incarnations,
    /// The incarnation that this folder belongs to, unless damage has made it forget.
    pub own: Option<Incarnation>,
    /// Each seat's latest incarnation to have had a floor, and so perhaps to have acknowledged entries.
    pub admitted: Incarnations,
    /// The last that had its floor in this folder.
    pub own_admitted: Incarnation,
}

/// Its incarnations are a number and a nonce.
#[derive(BorshDeserialize)]
struct MemoV2 {
    members: [Member; SEATS],
    incarnations: [(u64, u64); SEATS],
    own: Option<(u64, u64)>,
}

impl From<MemoV2> for Memo {
    /// Peers must agree on each incarnation whatever they knew of its holder, so all are of generation 0.
    fn from(MemoV2 { members, incarnations, own }: MemoV2) -> Self {
        let convert = |(number, nonce)| Incarnation { generation: 0, number, nonce };
        let (incarnations, own) = (incarnations.map(convert), own.map(convert));
        Self { members, incarnations, own, ..Self::default() }
    }
}

impl Memo {
    /// Of a folder that has not rejoined since incarnations were first recorded.
    fn first_incarnation(members: [Member; SEATS]) -> Self {
        Self { members, own: Some(Incarnation::default()), ..Self::default() }
    }

    pub fn to_file(&self, config: &Config) -> Vec<u8> {
        let mut bytes = encode(&(VERSION, &config.group, self, owner(config)));
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes
    }

    /// Forgets a seat. Its replica then rejoins, and so learns that seat again from its peers.
    fn forget(&mut self, seat: usize) {
        (self.members[seat], self.incarnations[seat], self.own) = Default::default();
        (self.admitted[seat], self.own_admitted) = Default::default();
    }

    /// Whether it holds all that `other` does about the seats, or later news.
    pub fn covers(&self, other: &Self) -> bool {
        let covers = |seat: usize| {
            self.members[seat].generation >= other.members[seat].generation
                && self.incarnations[seat] >= other.incarnations[seat]
                && self.admitted[seat] >= other.admitted[seat]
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

/// The memo in `folder`, unless the file is missing or damaged. Blocks.
pub(crate) fn read(folder: &dyn Folder) -> Result<Option<Stored>, store::Error> {
    match try_read(folder) {
        Err(store::Error::Unreadable(_)) => Ok(None),
        read => read,
    }
}

fn try_read(folder: &dyn Folder) -> Result<Option<Stored>, store::Error> {
    folder.read(FILE)?.map_or(Ok(None), |bytes| Stored::from_file(&bytes))
}

/// What an earlier start knew. A damaged memo says nothing, and its replica rejoins.
pub(crate) async fn recall(host: &Host, config: &Config) -> Result<Memo, store::Error> {
    for _ in 0..READ_RETRIES {
        match recall_with(host, config, try_read).await {
            Err(store::Error::Unreadable(_)) => sleep(Duration::from_secs(1)).await,
            recalled => return recalled,
        }
    }
    recall_with(host, config, read_or_set_aside).await
}

fn read_or_set_aside(folder: &dyn Folder) -> Result<Option<Stored>, store::Error> {
    match try_read(folder) {
        Err(store::Error::Unreadable(_)) => {
            let taken = folder.list()?;
            let name = (1..).map(|it| format!("{SET_ASIDE}.{it}")).find(|it| !taken.contains(it));
            folder.rename(FILE, &name.expect("only so many names are taken"))?;
            folder.sync()?;
            Ok(None)
        }
        read => read,
    }
}

/// This replica's memos that were set aside, and can now be read. Blocks.
pub(crate) fn read_set_aside(folder: &dyn Folder, config: &Config) -> Vec<Memo> {
    let names = folder.list().into_iter().flatten().filter(|name| name.starts_with(SET_ASIDE));
    names
        .filter_map(|name| Stored::from_file(&folder.read(&name).ok()??).ok()?)
        .filter(|stored| stored.group == config.group && stored.owner == Some(owner(config)))
        .map(|stored| stored.memo)
        .collect()
}

async fn recall_with(
    host: &Host,
    config: &Config,
    read: fn(&dyn Folder) -> Result<Option<Stored>, store::Error>,
) -> Result<Memo, store::Error> {
    let (disk, config) = (host.disk.clone(), config.clone());
    let recalled = host.compute(move || {
        let folder = disk.folder(&config.folder)?;
        let names = folder.list()?;
        let has = |wanted: &str| names.iter().any(|name| name == wanted);
        let mut stored = match read(&*folder)? {
            Some(stored) => stored,
            None if has(FILE) || names.iter().any(|name| name.starts_with(SET_ASIDE)) => {
                return Ok(Memo::default());
            }
            None => return Ok(Memo::first_incarnation(config.members)),
        };
        let claimed = stored.claimed_by_others(&config, Header::read(&*folder)?.is_some());
        claimed.into_iter().for_each(|seat| stored.memo.forget(seat));
        if has(RETIRED) && stored.owner.is_some_and(|it| it != owner(&config)) {
            folder.remove(RETIRED)?;
        }
        Ok(stored.memo)
    });
    recalled.await
}

#[test]
fn a_memo_of_version_1_is_read_and_one_of_a_later_version_is_refused() {
    let members = [0, 0, 3, 0, 0].map(|generation| Member { generation, ..Member::default() });
    let file = |version: u32| {
        let mut bytes = encode(&(version, "group", &members));
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        Stored::from_file(&bytes)
    };
    let Stored { group, memo, .. } = file(1).unwrap().unwrap();
    assert!(group == "group" && memo.members == members && !memo.is_superseded(2));
    assert!(matches!(file(VERSION + 1), Err(store::Error::UnknownVersion { .. })));
}
