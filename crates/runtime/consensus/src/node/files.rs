//! The small files that a running replica keeps beside its log.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use store::Store;
use tokio::time::sleep;

use super::Node;
use crate::disk::folder::{OVERRIDE, RESTORED};
use crate::disk::memo::{FILE, RETIRED};

/// The store looks at all its files no more often than this.
const DELETION_CHECK_GAP: Duration = Duration::from_secs(1);

/// Has deleted files written back while there is no leader, whose blocks would see to that.
pub(crate) async fn keep_while_idle(node: &Node, store: &Store) -> store::Error {
    loop {
        sleep(DELETION_CHECK_GAP).await;
        let is_idle = node.role.status().leader.is_none();
        if is_idle && let Err(error) = store.write_back_deleted().await {
            return error;
        }
    }
}

/// Writes the roster down whenever it holds news, until that fails.
pub(crate) async fn keep_roster(node: &Node, store: &Store) -> io::Error {
    let mut roster = node.roster.watch();
    loop {
        if let Err(error) = write(node, store).await {
            return error;
        }
        roster.changed().await.expect("the node holds the roster");
    }
}

/// Writes the roster down, unless it holds no news.
async fn write(node: &Node, store: &Store) -> io::Result<()> {
    let memo = node.roster.watch().borrow().clone();
    if memo == node.roster.recorded() {
        return Ok(());
    }
    let bytes = memo.to_file(&node.config);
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

pub(crate) async fn is_overridden(node: &Node) -> io::Result<bool> {
    // Listed rather than read, since it may belong to another user.
    let names = node.in_folder(|folder| folder.list()).await?;
    Ok(names.iter().any(|name| name == OVERRIDE))
}

/// Declares that this replica no longer depends on a backup, if it ever did.
pub(crate) async fn end_restore(node: &Node) -> io::Result<()> {
    if node.is_restored.load(Relaxed) {
        node.in_folder(|folder| folder.remove(RESTORED).and_then(|()| folder.sync())).await?;
        node.is_restored.store(false, Relaxed);
    }
    Ok(())
}
