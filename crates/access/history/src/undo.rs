//! Takes the venue's lost blocks out of what was added up from them: orders, candles, marks and fees.
//!
//! Entries need none of this, since each is known to be undone by its id and block. What cannot be
//! added up again, because a segment is absent, becomes a gap.

use std::collections::BTreeMap;

use wire::*;

use crate::candles::{CANDLES, Candles, minute_of};
use crate::entry::Subject;
use crate::fees::Fees;
use crate::orders::log::Changes;
use crate::orders::recent::Kept;
use crate::progress::{At, Gap, Progress};
use crate::reader::Index;
use crate::row::Row;
use crate::store::Store;
use crate::{Error, OrderReport, marks};

/// Mends the candles, marks and fees, and returns the orders to keep in memory. `after` is the venue's
/// position after the restore, and gets any such gap. It reads every entry since the minute of the backup.
pub(crate) fn undo(batch: &Store, index: &Index, after: &mut Progress) -> Result<Changes, Error> {
    let kept = after.through;
    let series = [Fees::cut_back(batch, kept)?, marks::cut_back(batch, after)?];
    let (orders, candles) = undo_fills(batch, index, after)?;
    // The next block's fees are added to those that are unknown, so the gap takes it in.
    for since in series.into_iter().chain([candles]).flatten() {
        after.add_gap(since, kept + 1, (u64::MAX, after.stamp));
    }
    Ok(orders)
}

/// Returns the orders, and the block after which candles now lack trades, if they may.
fn undo_fills(
    batch: &Store,
    index: &Index,
    after: &Progress,
) -> Result<(Changes, Option<At>), Error> {
    let (recent, before) = (&index.orders, &index.ledgers[LedgerId::VENUE.index()]);
    let unread =
        absent_blocks(batch, before).into_iter().find(|it| it.blocks.through > after.through);
    let mut orders = BTreeMap::new();
    let keep = |orders: &mut BTreeMap<_, _>, account: Key, mut order: OrderReport| {
        if unread.is_some_and(|it| order.block > it.blocks.after.max(after.through)) {
            order.forget_fills();
        }
        orders.extend(order.restored(after).map(|order| (order.id, (account, order))));
    };
    for &Kept { account, order, .. } in recent.slots().iter().flatten() {
        keep(&mut orders, account, order);
    }
    // The minute of the oldest fill so far that may be lost, and the entry before that minute.
    let (mut lost_since, mut before_minute) = (unread.map(|it| minute_of(it.start)), 0);
    for row in batch.entries_after(&index.extent, 0).rev() {
        let row = row?;
        if !stood(&row, before) {
            continue;
        }
        match (row.label.subject, after.is_undone(&row)) {
            // An order is filed after its fills, and maybe after those of later blocks.
            (Subject::Orders(account), true) => keep(&mut orders, account, decode(&row.body)?),
            (Subject::Account(_), true) => {
                let Event::Fill { fill, .. } = decode(&row.body)? else { continue };
                lost_since = lost_since.into_iter().chain([minute_of(row.label.stamp)]).min();
                if let Some((_, order)) = fill.order.and_then(|id| orders.get_mut(&id))
                    && order.has_traded()
                {
                    match before.branches.has_revived(row.id, row.label.block) {
                        // An earlier restore may have taken it out already.
                        true => order.forget_fills(),
                        false => order.count(&fill, -1),
                    }
                }
            }
            (Subject::Account(_), false) if lost_since.is_none_or(|it| row.label.stamp < it) => {
                before_minute = row.id;
                break;
            }
            _ => {}
        }
    }
    if let Some(minute) = lost_since {
        let mut candles = Candles::cut_back(CANDLES, batch, minute)?;
        for row in batch.entries_after(&index.extent, before_minute) {
            let row = row?;
            if stood(&row, before) && matches!(row.label.subject, Subject::Account(_)) {
                if after.is_undone(&row) {
                    break;
                }
                candles.add(row.label.stamp, &decode(&row.body)?);
            }
        }
        candles.store(batch)?;
    }
    let short_since = lost_since.and_then(|minute| {
        let gap = absent_blocks(batch, after).into_iter().find(|it| it.next.1 >= minute)?;
        Some((gap.blocks.after, gap.start.min(minute)))
    });
    Ok((Changes { orders: orders.into_values().collect(), last_end: recent.last_end }, short_since))
}

/// The blocks of each absent segment that stood when the history was at `venue`, oldest first.
fn absent_blocks(store: &Store, venue: &Progress) -> Vec<Gap> {
    let catalog = store.segments.catalog.read();
    let absent = catalog.iter().filter(|it| store.is_absent(it));
    absent.filter_map(|it| it.as_gap(LedgerId::VENUE, venue)).collect()
}

/// Whether `row` is of the venue, and had not been undone when the history was at `venue`.
fn stood(row: &Row, venue: &Progress) -> bool {
    row.label.ledger == LedgerId::VENUE && !venue.is_undone(row)
}
