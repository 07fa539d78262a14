//! Starts a replica from the newest snapshot in its group, rather than from its own or the leader's.
//!
//! Replicas take their snapshots in turn, so the newest is a fraction of an interval old, and
//! fetching it is much quicker than executing the blocks in between. A snapshot holds only committed
//! state, so any peer's will do, unless an override or a restore may have given that state up. If
//! anything goes wrong, Raft brings the replica up to date as usual.

use std::io::{self, Write};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::{join, join_all};
use futures::{StreamExt, stream};
use store::{SnapshotDraft, Store};
use tokio::time::{Instant, sleep, timeout};

use crate::net::Lane;
use crate::net::protocol::{Request, Response};
use crate::node::Node;
use crate::raft::{SnapshotLabel, State, decode, encode};
use crate::transfer::{WINDOW_PIECES, read_piece};
use crate::{Position, Seat, folder, rejoin};

/// Fetching a snapshot takes about as long as executing log of its size over this.
const SIZE_PER_SAVING: u64 = 4;
/// Log is executed at least this fast, in bytes a second, so a slower fetch is given up.
const EXECUTION_RATE_MIN: f64 = 20e6;
const FETCH_TIME_MIN: Duration = Duration::from_secs(1);
/// The pause before asking again a peer that may be starting too.
const RETRY: Duration = Duration::from_millis(30);

/// A peer's snapshot that is worth fetching.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Offer {
    label: SnapshotLabel,
    pieces: u64,
    /// The last entry that the peer's log no longer holds.
    purged: Option<u64>,
    /// The bytes of log that it saves executing, as far as the peer can tell.
    saving: u64,
}

fn is_worthwhile(node: &Node, saving: u64, size: u64) -> bool {
    saving >= size.max(node.config.tuning.snapshot_after_bytes) / SIZE_PER_SAVING
}

/// This replica's snapshot, for a peer whose own is `held`.
pub(crate) fn offer(node: &Node, store: &Store, held: Option<Position>) -> Option<Offer> {
    let file = store.snapshot()?;
    let (from, to) = (held.map_or(0, |it| it.index + 1), file.last().index + 1);
    let logged = store.bytes_from(from).saturating_sub(store.bytes_from(to));
    let purged = store.purged().map(|id| id.index);
    // Without those entries the peer needs some snapshot, whatever it costs.
    let is_needed = from < to && purged >= Some(from);
    let saving = logged + if is_needed { SIZE_PER_SAVING * file.size() } else { 0 };
    let label = decode(file.meta()).ok()?;
    is_worthwhile(node, saving, file.size()).then(|| Offer {
        label,
        pieces: file.chunks(),
        purged,
        saving,
    })
}

/// A piece of the snapshot that ends at `last`, unless a later one has replaced it.
pub(crate) async fn piece(
    node: &Node,
    store: &Store,
    last: Position,
    number: u64,
) -> Option<Response> {
    let file = store.snapshot().filter(|file| file.last() == last.stored())?;
    read_piece(node, store, file, number).await.ok().map(Response::Piece)
}

/// Installs the best offer, if there is one. Raft must not be running.
pub(crate) async fn take(
    node: &Node,
    store: &Store,
    state: &State,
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
    let (offers, history_end) =
        join(join_all(node.peers.seats().map(ask)), state.history_end()).await;
    let term = folder::ballot(store)?.map_or(0, |ballot| ballot.term);
    let is_of_this_history = |(_, offer): &(Seat, Offer)| {
        offer.label.last.is_some_and(|last| !rejoin::has_skipped(last.term, term))
    };
    let mut offers: Vec<_> = offers.into_iter().flatten().filter(is_of_this_history).collect();
    let logged = folder::last(store).map(|last| last.index);
    if let Some(end) = history_end
        && offers.iter().any(|(_, offer)| offer.purged <= logged)
    {
        offers.retain(|(_, offer)| offer.label.last.is_some_and(|last| last.index <= end));
    }
    let Some((seat, offer)) = offers.into_iter().max_by_key(|(_, offer)| offer.label.last) else {
        return Ok(());
    };

    let patience = Duration::from_secs_f64(offer.saving as f64 / EXECUTION_RATE_MIN);
    let (began, fetching) = (Instant::now(), fetch(node, store, seat, &offer));
    if let Ok(Some(draft)) = timeout(patience.max(FETCH_TIME_MIN), fetching).await {
        // Raft expects no entry from a later term than its vote's.
        rejoin::enter_term(node, store, draft.snapshot().last().term).await?;
        let file = store.install_snapshot(draft).await?;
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
        match node.peers.call(seat, Lane::Snapshot, Request::Offer { held }).await {
            Ok(Response::Offer(offer)) => return Some(offer),
            Err(_) if insist => sleep(RETRY).await,
            _ => return None,
        }
    }
}

/// A failure of the disk also stops the store, so it need not be told apart here.
async fn fetch(node: &Node, store: &Store, seat: Seat, offer: &Offer) -> Option<SnapshotDraft> {
    let (files, last, label) = (store.clone(), offer.label.last?, encode(&offer.label));
    let mut file =
        node.transfers.run(move |()| files.begin_snapshot(last.stored(), label)).await.ok()?;
    let ask = |number| node.peers.call(seat, Lane::Snapshot, Request::Piece { last, number });
    let mut pieces = stream::iter(0..offer.pieces).map(ask).buffered(WINDOW_PIECES);
    while let Some(answer) = pieces.next().await {
        let Ok(Response::Piece(bytes)) = answer else { return None };
        file = node.transfers.run(move |()| file.write_all(&bytes).map(|()| file)).await.ok()?;
    }
    node.transfers.run(move |()| file.finish()).await.ok()
}
