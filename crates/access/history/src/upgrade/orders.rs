//! Files what format 2 did not: fills whose order was not seen, and client ids that were reused.

use foldhash::HashMap;
use rusqlite::Connection;
use wire::*;

use crate::entry::Subject;
use crate::filer::Filer;
use crate::orders::filing::{TradedIds, file_orders};
use crate::orders::log::{Changes, Log};
use crate::orders::recent::Kept;
use crate::orders::tracker::Stray;
use crate::row::Row;
use crate::writer::recover;
use crate::{Blocks, Error, OrderReport, OrderStatus};

/// Is shown the entries that stand, oldest first.
pub(super) struct Survey {
    missed: Option<Stamp>,
    recent: Vec<Kept>,
    /// The entry and the size of each fill of the orders that have no report yet.
    fills: HashMap<OrderId, Vec<(u64, Size)>>,
    /// The entries of the fills that no report counts.
    strays: Vec<u64>,
    /// For the client id of each unfilled order that is kept, the newest order that traded with it.
    traded: HashMap<(Key, ClientOrderId), Option<OrderId>>,
}

fn is_unfilled(order: &OrderReport) -> bool {
    order.status != OrderStatus::Open
}

impl Survey {
    /// `missed` is the stamp up to which the history has missed orders.
    pub fn new(batch: &Connection, missed: Option<Stamp>) -> Result<Self, Error> {
        let recent = Vec::from_iter(Log::recover(batch)?.1.slots().iter().flatten().copied());
        let unfilled = recent.iter().filter(|kept| is_unfilled(&kept.order));
        let traded = unfilled.filter_map(|kept| Some((kept.name()?, None))).collect();
        Ok(Self { missed, recent, fills: HashMap::default(), strays: vec![], traded })
    }

    pub fn add(&mut self, row: &Row) -> Result<(), Error> {
        match row.label.subject {
            Subject::Orders(_) => self.count(&decode(&row.body)?),
            Subject::Account(account) => {
                let Event::Fill { fill, .. } = decode(&row.body)? else { return Ok(()) };
                let Some(order) = fill.order else { return Ok(()) };
                if Some(row.label.stamp) <= self.missed || self.fills.contains_key(&order) {
                    self.fills.entry(order).or_default().push((row.id, Size(fill.size.0.abs())));
                }
                if let Some(newest) =
                    fill.client_id.and_then(|id| self.traded.get_mut(&(account, id)))
                {
                    *newest = Some(order).max(*newest);
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// A report counts the last of its order's fills, from when the history first saw the order.
    fn count(&mut self, order: &OrderReport) {
        let mut counted = Size::ZERO;
        for (entry, size) in self.fills.remove(&order.id).into_iter().flatten().rev() {
            counted += size;
            self.strays.extend((counted > order.filled).then_some(entry));
        }
    }

    /// Call this once the rest of the file has been converted.
    pub fn file(mut self, batch: &Connection) -> Result<(), Error> {
        let recent = std::mem::take(&mut self.recent);
        recent.iter().for_each(|kept| self.count(&kept.order));
        self.strays.extend(self.fills.values().flatten().map(|(entry, _)| entry));
        self.strays.sort_unstable();
        let mut strays = vec![];
        for entry in self.strays {
            let Row { label, body, .. } = Row::get(batch, entry)?;
            if let Event::Fill { account, fill } = decode(&body)? {
                strays.push(Stray { account, fill, block: label.block, stamp: label.stamp });
            }
        }
        let is_reuse = |kept: &&Kept| {
            let traded = kept.name().and_then(|name| *self.traded.get(&name)?);
            is_unfilled(&kept.order) && traded.is_some_and(|id| id < kept.order.id)
        };
        let mut orders =
            Vec::from_iter(recent.iter().filter(is_reuse).map(|it| (it.account, it.order)));
        orders.sort_unstable_by_key(|(_, order)| order.updated);

        let (mut index, _) = recover(batch)?;
        let mut filer = Filer::new(batch, &index.heads, 0);
        let changes = Changes { orders, ..Changes::default() };
        file_orders(&mut filer, &mut TradedIds::any(), &changes, &strays)?;
        index.extent.add(filer.finish()?.1);
        index.extent.save(batch)?;

        // Nothing else shows which blocks came as summaries.
        let venue = &mut index.ledgers[LedgerId::VENUE.index()];
        venue.summarised.extend(strays.first().zip(strays.last()).map(|(first, last)| {
            (Blocks { after: first.block - 1, through: last.block }, last.stamp)
        }));
        venue.save(batch, LedgerId::VENUE)
    }
}
