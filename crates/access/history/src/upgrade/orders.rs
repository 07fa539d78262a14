//! Files what earlier formats did not: fills whose order was not seen, client ids that were reused,
//! and how far format 1 went, which kept neither orders nor funding rates.

use foldhash::HashMap;
use rusqlite::Connection;
use wire::*;

use crate::entry::Subject;
use crate::filer::Filer;
use crate::orders::filing::{TradedIds, file_orders};
use crate::orders::log::{Changes, Log};
use crate::orders::recent::Kept;
use crate::orders::tracker::Stray;
use crate::progress::At;
use crate::row::{Label, Row};
use crate::writer::recover;
use crate::{Blocks, Error, Kind, OrderReport, OrderStatus};

/// Is shown the entries that stand, oldest first.
pub(super) struct Survey {
    missed: Option<Stamp>,
    /// Whether there are fills that format 1 may have stored.
    has_old_fills: bool,
    /// The block before the first funding rate, which came after any conversion from format 1.
    first_rate: Option<At>,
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
        let (has_old_fills, first_rate, fills, strays) = Default::default();
        Ok(Self { missed, has_old_fills, first_rate, recent, fills, strays, traded })
    }

    pub fn add(&mut self, row: &Row) -> Result<(), Error> {
        match row.label.subject {
            Subject::Orders(_) => self.count(&decode(&row.body)?),
            Subject::Account(account) => {
                let Event::Fill { fill, .. } = decode(&row.body)? else { return Ok(()) };
                // Format 1 held only fills under version 1 of the rules, which numbered no trades.
                let is_old = fill.trade.is_none();
                self.has_old_fills |= is_old && self.first_rate.is_none();
                let Some(order) = fill.order else { return Ok(()) };
                let may_be_stray = is_old || Some(row.label.stamp) <= self.missed;
                if may_be_stray || self.fills.contains_key(&order) {
                    self.fills.entry(order).or_default().push((row.id, Size(fill.size.0.abs())));
                }
                if let Some(newest) =
                    fill.client_id.and_then(|id| self.traded.get_mut(&(account, id)))
                {
                    *newest = Some(order).max(*newest);
                }
            }
            Subject::Funding(_) => {
                self.first_rate.get_or_insert((row.label.block.saturating_sub(1), row.label.stamp));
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
        let is_reuse = |kept: &&Kept| {
            let traded = kept.name().and_then(|name| *self.traded.get(&name)?);
            is_unfilled(&kept.order) && traded.is_some_and(|id| id < kept.order.id)
        };
        let mut orders =
            Vec::from_iter(recent.iter().filter(is_reuse).map(|it| (it.account, it.order)));
        orders.sort_unstable_by_key(|(_, order)| order.updated);

        let (mut index, _) = recover(batch)?;
        let mut filer = Filer::new(batch, &index.heads, 0);
        let venue = &mut index.ledgers[LedgerId::VENUE.index()];
        // Nothing but the strays shows which blocks came as summaries.
        let mut orderless = None;
        for entry in self.strays {
            let Row { label: Label { block, stamp, .. }, body, .. } = Row::get(batch, entry)?;
            let Event::Fill { account, fill } = decode(&body)? else { continue };
            let stray = [Stray { account, fill, block, stamp }];
            file_orders(&mut filer, &mut TradedIds::any(), &Changes::default(), &stray)?;
            let after = orderless.map_or(block - 1, |(run, _): (Blocks, _)| run.after);
            orderless = Some((Blocks { after, through: block }, stamp));
        }
        let changes = Changes { orders, ..Changes::default() };
        file_orders(&mut filer, &mut TradedIds::any(), &changes, &[])?;
        if self.has_old_fills {
            let (block, stamp) = self.first_rate.unwrap_or((venue.through, venue.stamp));
            let (subject, kind) = (Subject::RatesMissed, Kind::Funding as u8);
            let ledger = LedgerId::VENUE;
            filer.file(Label { subject, kind, ledger, block, stamp, market: None }, vec![])?;
            let (through, stamp) = orderless
                .map_or((block, stamp), |(run, end)| (run.through, end).max((block, stamp)));
            orderless = Some((Blocks { after: 0, through }, stamp));
        }
        venue.summarised.extend(orderless);
        venue.save(batch, LedgerId::VENUE)?;
        index.extent.add(filer.finish()?.1);
        index.extent.save(batch)
    }
}
