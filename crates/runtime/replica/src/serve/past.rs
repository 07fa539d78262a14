//! Answers a replica's readers of records, although it makes none.
//!
//! It sends what it kept under 0.4.0, for observers to copy. Until version 6 is active it passes the rest
//! on from an observer, since the programs of that release know of none.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use client::{Connection, Endpoint, Overflow};
use tokio::time::sleep;
use wire::stream::{Request, Response};
use wire::{Refusal, Stamp, Version};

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
    Err(match (node.runs(Version::V6), later) {
        (false, _) => forward(node, reply, (kind, bookmark.after()), later).await,
        (true, Some(oldest)) => Refusal::RecordsGone { oldest },
        (true, None) => Refusal::invalid(
            "this needs a newer Tidewater, which reads a ledger's records from its observers; \
             see docs/upgrading.md",
        ),
    })
}

/// Passes on the stream of the first observer that has one. `later` is where this replica's own files go on.
///
/// A history skips what is gone, so this says so only if every observer that it asks does.
async fn forward(
    node: &Node,
    reply: &Reply,
    (kind, after): (Kind, u64),
    later: Option<u64>,
) -> Refusal {
    let request = match kind {
        Kind::Records => Request::Records { after },
        Kind::Summaries(restored) => Request::Summaries { after, restored },
    };
    let (observers, mut oldest) = (observers_to_ask(node), vec![]);
    for observer in &observers {
        let (deployment, ledger) = node.config.origin();
        let Ok(source) = Connection::open(&node.host, observer, deployment, ledger).await else {
            continue;
        };
        let (mut answers, mut has_begun) = (source.subscribe(0, &request, Overflow::Wait), false);
        while let Some((_, answer)) = answers.next().await {
            match answer {
                Response::Refused(Refusal::RecordsGone { oldest: theirs }) => oldest.push(theirs),
                Response::Refused(_) => {}
                answer => {
                    reply.connection.outbox.room().await;
                    reply.send(answer);
                    has_begun = true;
                    continue;
                }
            }
            break;
        }
        if has_begun {
            return Refusal::unavailable("the observer that this replica read from has stopped");
        }
    }
    let are_gone = !observers.is_empty() && oldest.len() == observers.len();
    match oldest.into_iter().chain(later).min().filter(|_| are_gone) {
        Some(oldest) => Refusal::RecordsGone { oldest },
        None => Refusal::unavailable("no observer of this ledger can send its records just now"),
    }
}

/// Those that follow the ledger, or else all. Replicas begin with different ones.
fn observers_to_ask(node: &Node) -> Vec<Endpoint> {
    let listed = node.config.servers();
    let follow = node.reports.of(&listed).into_iter();
    let follow = Vec::from_iter(follow.map(|it| it.is_some_and(|it| it.is_following(node.now()))));
    let asked = listed.observers.iter().zip(&follow).filter(|it| *it.1 || !follow.contains(&true));
    let mut asked = Vec::from_iter(asked.map(|(observer, _)| Endpoint::from(observer)));
    let first = node.config.replica.index().checked_rem(asked.len());
    asked.rotate_left(first.unwrap_or(0));
    asked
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
