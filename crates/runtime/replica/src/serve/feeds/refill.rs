//! Fills a window backwards from the records, for feeds that resume from before what their server has.

use std::time::Duration;

use feeds::{Encoder, Window, is_old};
use tokio::sync::watch;
use tokio::time::timeout;
use wire::stream::BlockEvents;
use wire::{BlockInfo, Protocol, Record};

/// Feeds get snapshots if a record takes longer than this, as when nobody has records to serve.
const RECORD_TIME_MAX: Duration = Duration::from_secs(1);

/// The blocks from the earliest of these sorted `positions` that is young, up to the window's oldest.
pub async fn earlier_blocks(
    ledger: client::Ledger,
    protocol: Protocol,
    window: watch::Receiver<Window>,
    mut positions: Vec<u64>,
) -> Vec<BlockEvents> {
    positions.dedup();
    let fetch = async {
        let (oldest, newest) = {
            let window = window.borrow();
            (window.oldest()?.at.number, window.newest()?.clone())
        };
        let (mut positions, mut earliest) = (&positions[..], None);
        while let (earlier, [position, later @ ..]) = positions.split_at(positions.len() / 2) {
            let first = next(&mut ledger.records(*position)).await;
            match first.filter(|it| !is_old(it.block.height, newest.at.height, &protocol)) {
                Some(_) => (positions, earliest) = (earlier, Some(*position)),
                None => positions = later,
            }
        }
        let (mut records, mut encoder) = (ledger.records(earliest?), Encoder::default());
        let mut blocks = vec![];
        while records.position() < oldest {
            let Record { number, term, block, effects } = next(&mut records).await?;
            let at = BlockInfo { number, term, stamp: block.stamp, height: block.height };
            blocks.push(encoder.encode(at, newest.restored, &effects).group());
            tokio::task::yield_now().await;
        }
        Some(blocks)
    };
    fetch.await.unwrap_or_default()
}

async fn next(records: &mut client::Records) -> Option<Record> {
    timeout(RECORD_TIME_MAX, records.next()).await.ok()?.ok()
}
