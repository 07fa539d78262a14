//! Keeps the roster on disk, so that a restart forgets no replacement that this replica has heard of.
//!
//! A replaced holder learns of it from its peers, and its own log never says so. If it forgot, then
//! three such holders and two replicas with old disks would make a whole group of the past, which
//! could elect a leader and fork the ledger.
//!
//! It also lets a replacement finish when there is no leader to write it into the log.

use std::io;

use store::Store;

use crate::node::Node;
use crate::raft::{decode, encode};
use crate::{Member, SEATS};

const FILE: &str = "holders";
/// Present once a majority has recorded that this replica is replaced. It is true of this replica
/// alone, so a copy of the folder must leave it out.
pub const RETIRED: &str = "retired";
const VERSION: u32 = 1;

/// The version, the group and its holders. A CRC-32 follows it in the file.
type Memo = (u32, String, [Member; SEATS]);

/// Learns what an earlier start knew. A damaged memo says nothing, like an old disk.
pub(crate) async fn recall(node: &Node) -> io::Result<()> {
    let bytes = node.in_folder(|folder| folder.read(FILE)).await?;
    if let Some((memo, checksum)) = bytes.as_deref().and_then(<[u8]>::split_last_chunk)
        && *checksum == crc32fast::hash(memo).to_le_bytes()
        && let Ok((VERSION, group, members)) = decode::<Memo>(memo)
        && group == node.config.group
    {
        (0..).zip(&members).for_each(|(seat, member)| node.roster.learn(seat, member));
    }
    Ok(())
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
    let members = node.roster.members();
    if members == node.roster.recorded() {
        return Ok(());
    }
    let mut bytes = encode(&(VERSION, &node.config.group, &members));
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    node.in_folder(move |folder| folder.replace(FILE, &bytes)).await?;
    store.touch().await?;
    node.roster.set_recorded(members);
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
