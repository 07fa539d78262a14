//! Takes the venue's lost blocks out of what was added up from them: orders' totals, and candles.
//!
//! Entries need none of this, since each is known to be undone by its id and block.

use std::collections::BTreeMap;

use rusqlite::Connection;
use wire::*;

use crate::candles::{Candles, minute_of};
use crate::entry::Subject;
use crate::orders::log::Changes;
use crate::orders::recent::{Kept, Recent};
use crate::progress::Progress;
use crate::row::Row;
use crate::{Error, OrderReport};

/// Mends the candles, and returns the orders to keep in memory. `before` and `after` are the
/// venue's position on each side of the restore. It reads every entry since the minute of the backup.
pub(crate) fn undo(
    batch: &Connection,
    recent: &Recent,
    before: &Progress,
    after: &Progress,
) -> Result<Changes, Error> {
    let mut orders = BTreeMap::new();
    let keep = |orders: &mut BTreeMap<_, _>, account: Key, order: OrderReport| {
        orders.extend(order.restored(after).map(|order| (order.id, (account, order))));
    };
    for &Kept { account, order, .. } in recent.slots().iter().flatten() {
        keep(&mut orders, account, order);
    }
    // The id and the minute of the oldest lost fill so far, and the entry before that minute.
    let (mut first_lost, mut before_minute) = (None, 0);
    let mut newest_first = batch.prepare("SELECT * FROM entries ORDER BY id DESC")?;
    for row in newest_first.query_and_then([], Row::read)? {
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
            (Subject::Orders(_), false) | (_, true) => {}
            (_, false) if first_lost.is_some_and(|(_, minute)| row.label.stamp >= minute) => {}
            (_, false) => {
                before_minute = row.id;
                break;
            }
        }
    }
    if let Some((id, minute)) = first_lost {
        let mut candles = Candles::cut_back(batch, minute)?;
        let mut between =
            batch.prepare("SELECT * FROM entries WHERE id > ? AND id < ? ORDER BY id")?;
        for row in between.query_and_then([before_minute, id], Row::read)? {
            let row = row?;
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
