//! A history that must go by the venue's clock.

use std::path::Path;
use std::sync::Arc;

use ::gateway::Gateway;
use ::gateway::archive::{self, Upkeep};
use ::history::{Filter, History, Paging, Sealing, Writer};
use host::{Clock, Host};
use wire::{Deployment, LedgerId, Span};

use super::history::lose;
use super::web::GATEWAY;
use super::*;

struct HourBehind(Arc<dyn Clock>);

impl Clock for HourBehind {
    fn wall_micros(&self) -> u64 {
        self.0.wall_micros() - Span::hours(1).0
    }

    fn boot_micros(&self) -> u64 {
        self.0.boot_micros()
    }

    fn boot_id(&self) -> std::io::Result<String> {
        self.0.boot_id()
    }
}

/// Keeps the history in `folder` until it `is_done`.
async fn keep_until(
    host: Host,
    deployment: &Deployment,
    folder: &Path,
    keep: Option<Span>,
    is_done: impl Fn(&History) -> bool,
) -> History {
    let gateway = Gateway::new(host, deployment.clone(), 1_024);
    becomes(true, async || gateway.venue().now().await.is_ok()).await;
    let writer = Writer::open(folder, deployment).unwrap();
    let (history, sealing, pause) = (writer.history(), Sealing::default(), Span::seconds(1));
    let upkeep = Upkeep { folder: folder.into(), sealing, backup: None, keep, pause };
    // It ends with an error if the disk is full.
    _ = archive::keep(gateway, writer, upkeep, becomes(true, async || is_done(&history))).await;
    history
}

#[tokio::test]
async fn old_segments_are_dropped_while_nothing_can_be_stored() {
    let (rig, _web) = open().await;
    let (alice, _) = lose(&rig).await;
    rig.shell.text(&format!("statement {}", alice.key())).await;
    rig.cluster.stop([GATEWAY]).await;
    let (data, deployment) = (rig.site().data(GATEWAY), rig.site().deployment());
    let mut writer = Writer::open(&data, deployment).unwrap();
    let entries = writer.history().usage().unsealed_entries;
    writer.seal(Sealing { entries, ..Sealing::default() }).unwrap();
    let stored = writer.history().coverage(LedgerId::VENUE).stamp;
    drop(writer);
    let full = "CREATE TRIGGER fail BEFORE INSERT ON ledgers BEGIN SELECT raise(FAIL, 'full'); END";
    rusqlite::Connection::open(data.join("history.sqlite")).unwrap().execute_batch(full).unwrap();

    let newest = ::history::Folder::open(&data).unwrap().list(Default::default()).pop().unwrap();
    let keep = stored.after(Span::seconds(1)).since(newest.end);
    let is_empty = |it: &History| it.usage().present_segments == 0;
    let history = keep_until(Host::real(), deployment, &data, Some(keep), is_empty).await;
    assert_eq!(history.coverage(LedgerId::VENUE).stamp, stored);
}

#[tokio::test]
async fn a_history_that_begins_again_with_a_slow_clock_gives_out_only_later_ids() {
    let (rig, _web) = open().await;
    let (alice, _) = lose(&rig).await;
    let ids = |it: &History| {
        let page = it.account(alice.key(), Filter::default(), Paging::default()).unwrap();
        Vec::from_iter(page.items.iter().map(|it| it.id))
    };
    let slow = Host { clock: Arc::new(HourBehind(Host::real().clock)), ..Host::real() };
    let mut served = vec![];
    for host in [Host::real(), slow] {
        let (folder, has_any) = (tempfile::tempdir().unwrap(), |it: &History| !ids(it).is_empty());
        let history = keep_until(host, rig.site().deployment(), folder.path(), None, has_any).await;
        served.push(ids(&history));
    }
    assert!(served[0].iter().max() < served[1].iter().min(), "{served:?}");
}
