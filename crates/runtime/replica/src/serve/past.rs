//! Answers a replica's readers of records, although it makes none.
//!
//! It sends what it kept under 0.4.0, for observers to copy.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use wire::{Refusal, Stamp};

use super::records::{require_restore, send_records};
use super::{Reply, Services};
use crate::node::Node;
use crate::records::{Found, Inherited, SummaryBookmark};

const DELETION_GAP: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub enum Kind {
    Records,
    /// With the stamp of the last restore that the reader knows of.
    Summaries(Option<Stamp>),
}

/// Sends what follows block `after`, and returns why it had to stop.
pub async fn stream(services: Arc<Services>, reply: Reply, kind: Kind, after: u64) -> Refusal {
    let Err(refusal) = send(&services, &reply, kind, after).await;
    refusal
}

async fn send(
    Services { node, inherited, .. }: &Services,
    reply: &Reply,
    kind: Kind,
    after: u64,
) -> Result<Infallible, Refusal> {
    let mut bookmark = SummaryBookmark::new(after);
    let later = loop {
        node.require_sound()?;
        let head = node.head.borrow().clone();
        let head = head.ok_or_else(|| Refusal::unavailable("this replica is starting"))?;
        if let Kind::Summaries(restored) = kind {
            require_restore(&head, restored, reply)?;
        }
        match inherited.read(&mut bookmark, matches!(kind, Kind::Summaries(_)), &head).await? {
            Found::Next(records) => send_records(&**node, reply, records).await?,
            Found::Later(oldest) => break Some(oldest),
            Found::Nothing => break None,
        }
    };
    Err(match later {
        Some(oldest) => Refusal::RecordsGone { oldest },
        None => Refusal::invalid(
            "this needs a newer Tidewater, which reads a ledger's records from its observers; \
             see docs/upgrading.md",
        ),
    })
}

/// Deletes the replica's own files as observers copy them, until none is left.
pub async fn delete_copied(node: Arc<Node>, inherited: Arc<Inherited>) {
    let mut has_failed = false;
    loop {
        let reports = node.reports.of(&node.config.servers()).into_iter().flatten();
        let reports = reports.filter(|it| it.is_following(node.now())).map(|it| it.kept);
        match inherited.delete_copied(reports.collect()).await {
            Ok(left) => {
                node.metrics.old_record_bytes.set(left as i64);
                if left == 0 {
                    return;
                }
            }
            Err(_) if std::mem::replace(&mut has_failed, true) => {}
            Err(error) => tracing::warn!(%error, "cannot look over the records that 0.4.0 kept"),
        }
        sleep(DELETION_GAP).await;
    }
}
