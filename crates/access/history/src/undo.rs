//! Takes the venue's lost blocks out of what was added up from them: orders, candles, marks and fees.
//!
//! Entries need none of this, since each is known to be undone by its id and block.

use std::collections::BTreeMap;

use wire::*;

use crate::candles::{CANDLES, Candles, minute_of};
use crate::entry::Subject;
use crate::fees::Fees;
use crate::orders::log::Changes;
use crate::orders::recent::Kept;
use crate::progress::Progress;
use crate::reader::Index;
use crate::row::Row;
use crate::store::Store;
use crate::{Error, OrderReport, marks};

/// Mends the candles, marks and fees, and returns the orders to keep in memory. `after` is the venue's
/// position after the restore. It reads every entry since the minute of the backup.
pub(crate) fn undo(batch: &Store, index: &Index, after: &Progress) -> Result<Changes, Error> {
    let (recent, before) = (&index.orders, &index.ledgers[LedgerId::VENUE.index()]);
    Fees::cut_back(batch, after.through)?;
    marks::cut_back(batch, after)?;
    let mut orders = BTreeMap::new();
    let keep = |orders: &mut BTreeMap<_, _>, account: Key, order: OrderReport| {
        orders.extend(order.restored(after).map(|order| (order.id, (account, order))));
    };
    for &Kept { account, order, .. } in recent.slots().iter().flatten() {
        keep(&mut orders, account, order);
    }
    // The id and the minute of the oldest lost fill so far, and the entry before that minute.
    let (mut first_lost, mut before_minute) = (None, 0);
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
                first_lost = Some((row.id, minute_of(row.label.stamp)));
                if let Some((_, order)) = fill.order.and_then(|id| orders.get_mut(&id)) {
                    order.count(&fill, -1);
                }
            }
            (Subject::Account(_), false)
                if first_lost.is_none_or(|(_, minute)| row.label.stamp < minute) =>
            {
                before_minute = row.id;
                break;
            }
            _ => {}
        }
    }
    if let Some((id, minute)) = first_lost {
        let mut candles = Candles::cut_back(CANDLES, batch, minute)?;
        for row in batch.entries_after(&index.extent, before_minute) {
            let row = row?;
            if row.id >= id {
                break;
            }
            if stood(&row, after) && matches!(row.label.subject, Subject::Account(_)) {
                candles.add(row.label.stamp, &decode(&row.body)?);
            }
        }
        candles.store(batch)?;
    }
    Ok(Changes { orders: orders.into_values().collect(), last_end: recent.last_end })
}

/// Whether `row` is of the venue, and had not been undone when the history was at `venue`.
fn stood(row: &Row, venue: &Progress) -> bool {
    row.label.ledger == LedgerId::VENUE && !venue.is_undone(row)
}
