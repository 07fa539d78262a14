//! Starts a replica that is far behind from the newest snapshot in its group.
//!
//! Fetching one is much quicker than executing a long log, and need not wait for the leader to find
//! out what the replica lacks. A snapshot holds only committed state, so any peer's will do, unless
//! an override or a restore may have given that state up. If anything goes wrong, Raft brings the
//! replica up to date as usual.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use store::{Snapshot, Store};
use tokio::time::{Instant, sleep, timeout};

use super::transfer::{WINDOW_PIECES, read_piece};
use crate::disk::folder;
use crate::format::skip::has_skipped;
use crate::net::Traffic;
use crate::net::protocol::{Offer, Request, Response};
use crate::node::Node;
use crate::node::endorsements::{is_genuine, is_plausible};
use crate::raft::State;
use crate::{Position, Seat};

/// Fetching a snapshot takes about as long as executing log of its size over this.
pub(crate) const SIZE_PER_SAVING: u64 = 4;
/// Log is executed at least this fast, in bytes a second, so a slower fetch is given up.
const EXECUTION_RATE_MIN: f64 = 20e6;
const FETCH_TIME_MIN: Duration = Duration::from_secs(1);
/// The pause before asking again a peer that may be starting too.
const RETRY: Duration = Duration::from_millis(30);
/// How long an offered snapshot stays on disk for a peer that asks for none of it.
const OFFER_LIFE: Duration = Duration::from_secs(5);

/// The snapshot that each peer was last offered, and when it last asked. Newer ones replace it long
/// before a fetch ends, so it is held here.
#[derive(Default)]
pub(crate) struct Offers(Mutex<BTreeMap<Seat, (Snapshot, Instant)>>);

impl Offers {
    pub fn expire(&self) {
        self.0.lock().retain(|_, (_, asked)| asked.elapsed() < OFFER_LIFE);
    }

    fn renew(&self, seat: Seat, last: Position) -> Option<Snapshot> {
        let mut offers = self.0.lock();
        let (file, asked) = offers.get_mut(&seat).filter(|it| it.0.last() == last.stored())?;
        *asked = Instant::now();
        Some(file.clone())
    }
}

fn is_worthwhile(node: &Node, saving: u64, size: u64) -> bool {
    saving >= size.max(node.config.tuning.log_kept_bytes) / SIZE_PER_SAVING
}

/// This replica's snapshot, for the peer in `seat`, whose own is `held`.
pub(crate) fn offer(
    node: &Node,
    store: &Store,
    offers: &Offers,
    seat: Seat,
    held: Option<Position>,
) -> Option<Offer> {
    // A backup may be of another history than the peer's.
    let file = store.snapshot().filter(|_| !node.is_restored.load(Relaxed))?;
    let (from, to) = (held.map_or(0, |it| it.index + 1), file.last().index + 1);
    let logged = store.bytes_from(from).saturating_sub(store.bytes_from(to));
    let purged = store.purged().map(|id| id.index);
    // Without those entries the peer needs some snapshot, whatever it costs.
    let is_needed = from < to && purged >= Some(from);
    let saving = logged + if is_needed { SIZE_PER_SAVING * file.size() } else { 0 };
    is_worthwhile(node, saving, file.size()).then(|| {
        let manifest = node.endorsements.manifest_of(&file);
        offers.0.lock().insert(seat, (file, Instant::now()));
        Offer { manifest, purged, saving }
    })
}

/// A piece of the snapshot that ends at `last`, which `seat` was offered.
pub(crate) async fn piece(
    node: &Node,
    store: &Store,
    offers: &Offers,
    seat: Seat,
    last: Position,
    number: u64,
) -> Option<Response> {
    let file = offers.renew(seat, last)?;
    read_piece(node, store, file, number).await.ok().map(Response::Piece)
}

/// Installs the best offer, if there is one. Raft must not be running.
pub(crate) async fn take(
    node: &Node,
    store: &Store,
    state: &mut State,
    was_in_doubt: bool,
) -> io::Result<()> {
    let own = store.snapshot().map(|file| (Position::from(file.last()), file.size()));
    let has_backlog =
        own.is_some_and(|(last, size)| is_worthwhile(node, store.bytes_from(last.index + 1), size));
    if !has_backlog && !was_in_doubt {
        return Ok(());
    }
    let held = own.map(|(last, _)| last);
    let ask = async |seat| {
        let asking = ask_for_offer(node, seat, held, has_backlog);
        Some((seat, timeout(node.config.tuning.silence, asking).await.ok()??))
    };
    let offers = join_all(node.peers.seats().map(ask)).await;
    let term = folder::ballot(store)?.map_or(0, |ballot| ballot.term);
    let is_of_this_history = |(_, offer): &(Seat, Offer)| !has_skipped(offer.last().term, term);
    let mut offers: Vec<_> = offers.into_iter().flatten().filter(is_of_this_history).collect();
    offers.retain(|(_, offer)| is_plausible(node, &offer.manifest.header));
    let logged = folder::last(store).map(|last| last.index);
    // Executing a restore's first blocks leaves a base for observers, and an export for the audit.
    if offers.iter().any(|(_, offer)| offer.purged <= logged) {
        offers.retain(|(_, offer)| !state.disowns_for(offer.last()));
    }
    let Some((seat, offer)) = offers.into_iter().max_by_key(|(_, offer)| offer.last()) else {
        return Ok(());
    };

    let patience = Duration::from_secs_f64(offer.saving as f64 / EXECUTION_RATE_MIN);
    let (began, fetching) = (Instant::now(), fetch(node, store, seat, &offer));
    if let Ok(Some(file)) = timeout(patience.max(FETCH_TIME_MIN), fetching).await
        && is_genuine(node, store, &file).await
    {
        // Raft expects no entry from a later term than its vote's.
        folder::enter_term(store, node.config.seat, file.last().term).await?;
        state.accept(file.clone()).await?;
        folder::drop_superseded_log(store).await?;
        let (index, bytes, took) = (file.last().index, file.size(), began.elapsed());
        tracing::info!(seat, index, bytes, ?took, "fetched a newer snapshot");
    }
    Ok(())
}

async fn ask_for_offer(
    node: &Node,
    seat: Seat,
    held: Option<Position>,
    insist: bool,
) -> Option<Offer> {
    loop {
        match node.peers.call(seat, Traffic::Snapshot, Request::Offer { held }).await {
            Ok(Response::Offer(offer)) => return Some(offer),
            Err(_) if insist => sleep(RETRY).await,
            _ => return None,
        }
    }
}

/// A failure of the disk also stops the store, so it need not be told apart here.
async fn fetch(node: &Node, store: &Store, seat: Seat, offer: &Offer) -> Option<Snapshot> {
    let (files, last, manifest) = (store.clone(), offer.last(), offer.manifest.clone());
    let mut copy = node.transfers.run(move |()| files.begin_copy(manifest)).await.ok()?;
    let ask = |number| node.peers.call(seat, Traffic::Snapshot, Request::Piece { last, number });
    let mut pieces = stream::iter(0..offer.manifest.pieces()).map(ask).buffered(WINDOW_PIECES);
    while let Some(answer) = pieces.next().await {
        let Ok(Response::Piece(bytes)) = answer else { return None };
        copy = node.transfers.run(move |()| copy.write_piece(&bytes)).await.ok()??;
    }
    copy.finish()
}
