//! Keeps the roster on disk, so that a restart forgets no replacement that this replica has heard of.
//!
//! A replaced holder learns of it from its peers, and its own log never says so. If it forgot, then
//! three such holders and two replicas with old disks would make a whole group of the past, which
//! could elect a leader and fork the ledger.

use std::io;

use crate::node::Node;
use crate::raft::{decode, encode};
use crate::{Member, SEATS};

const FILE: &str = "holders";
const VERSION: u32 = 1;

/// The version, the group and its holders. A CRC-32 follows it in the file.
type Memo = (u32, String, [Member; SEATS]);

/// Learns what an earlier start knew. A damaged memo says nothing, like an old disk.
pub(crate) async fn recall(node: &Node) -> io::Result<()> {
    let (disk, folder) = (node.host.disk.clone(), node.config.folder.clone());
    let bytes = node.transfers.run(move |()| disk.folder(&folder)?.read(FILE)).await?;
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
pub(crate) async fn keep(node: &Node) -> io::Error {
    let mut roster = node.roster.watch();
    loop {
        if let Err(error) = write(node).await {
            return error;
        }
        roster.changed().await.expect("the node holds the roster");
    }
}

/// Writes the roster down, unless the configuration says all the same.
pub(crate) async fn write(node: &Node) -> io::Result<()> {
    let members = node.roster.members();
    if members == node.config.members {
        return Ok(());
    }
    let mut bytes = encode(&(VERSION, &node.config.group, members));
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    let (disk, folder) = (node.host.disk.clone(), node.config.folder.clone());
    node.transfers.run(move |()| disk.folder(&folder)?.replace(FILE, &bytes)).await
}
