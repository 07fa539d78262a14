//! Finds and lists orders, among the recent ones and the entries.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use wire::*;

use super::index::rows_named;
use super::{OrderReport, OrderStatus};
use crate::entry::Subject;
use crate::list::{List, SCANNED_MAX, Scanned};
use crate::progress::Progress;
use crate::row::Row;
use crate::store::Store;
use crate::{Error, Filter, History, Page, Paging, Period};

/// Which of an account's finished orders to list.
#[derive(Clone, Default)]
pub struct Finished {
    pub market: Option<MarketId>,
    pub period: Period,
    pub only_traded: bool,
    /// Those of its [unsettled](History::unsettled_orders) orders that the venue no longer has.
    pub ended_unseen: Vec<OrderReport>,
    /// The orders that the venue has. Without them, none that is known only by its
    /// [fills](History::has_stray_fills) is listed.
    pub still_open: Option<BTreeSet<OrderId>>,
}

impl History {
    /// The newest of an account's orders that has this id or client id, if it is still kept.
    pub fn order(&self, account: Key, name: OrderRef) -> Result<Option<OrderReport>, Error> {
        let (recent, venue) = {
            let index = self.index().read();
            (index.orders.find(account, name), index.ledgers[LedgerId::VENUE.index()].clone())
        };
        let mut found = recent.map(|order| order.given(venue.orders_missed));
        // An order that is still open, or that has this id, is the only one that can be meant.
        let is_sure =
            found.is_some_and(|it| it.status == OrderStatus::Open || name == OrderRef::Id(it.id));
        self.read(|store| {
            if !is_sure {
                found = self.newest_order(store, &venue, account, name, found)?;
            }
            // A newer order may have taken its client id in blocks that were missed or whose segment
            // is absent, or have been forgotten by an earlier format.
            let may_be_older = |order: &OrderReport| {
                let forgotten = venue.converted.filter(|_| recent.is_none());
                let absent = store.absent.named().map(|it| it.end).max().filter(|_| !is_sure);
                name != OrderRef::Id(order.id)
                    && Some(order.updated) <= venue.orders_missed.max(forgotten).max(absent)
            };
            let found = found.map(|it| self.with_strays(store, &venue, account, it));
            Ok(found
                .transpose()?
                .map(|it| OrderReport { partial: it.partial || may_be_older(&it), ..it }))
        })
    }

    /// An account's orders that have traded, and may have ended in blocks that were missed.
    pub fn unsettled_orders(&self, account: Key) -> Vec<OrderReport> {
        let index = self.index().read();
        let missed = index.ledgers[LedgerId::VENUE.index()].orders_missed;
        let traded = index.orders.traded(account).map(|order| order.given(missed));
        traded.filter(|order| order.status == OrderStatus::Unknown).collect()
    }

    /// Whether the account has had a fill of an order whose placing was missed.
    pub fn has_stray_fills(&self, account: Key) -> Result<bool, Error> {
        let list = List::whole(Subject::StrayFills(account));
        self.read(|store| Ok(self.head(store, list)? != 0))
    }

    /// The orders that ended within a period, last first. `before` and `next` are stamps.
    pub fn finished_orders(
        &self,
        account: Key,
        Finished { market, period, only_traded, ended_unseen, still_open }: Finished,
        paging: Paging,
    ) -> Result<Page<OrderReport>, Error> {
        let to = period.to.into_iter().chain(paging.before.map(Stamp)).min();
        let (period, size) = (Period { to, ..period }, paging.size());
        let list = List {
            subject: Subject::Orders(account),
            filter: Filter { kind: None, market, period },
        };
        let is_wanted = |it: &OrderReport| {
            (!only_traded || it.has_traded() || it.partial)
                && period.contains(it.updated)
                && market.is_none_or(|market| market == it.order.market)
        };
        self.read(|store| {
            let index = self.index().read();
            let venue = index.ledgers[LedgerId::VENUE.index()].clone();
            let venue = store.absent.applied_to(LedgerId::VENUE, venue);
            let head = index.heads.get(store, list.subject)?.newest(None);
            let unfiled = index.orders.unfilled(account).chain(ended_unseen);
            let mut items: Vec<_> = unfiled.filter(is_wanted).collect();
            drop(index);

            let Scanned { rows, stopped_at } = list.scan(store, head, 0, size)?;
            let mut next = stopped_at.map(|row| row.label.stamp);
            for row in rows.iter().filter(|row| !venue.is_undone(row)) {
                items.push(decode(&row.body)?);
            }
            if let Some(open) = still_open {
                let (strays, since) =
                    self.stray_orders(store, &venue, account, list.filter, open, size)?;
                items.extend(strays);
                next = next.max(since);
            }
            items.retain(|order| Some(order.updated) >= next);
            items.sort_unstable_by_key(|order| Reverse((order.updated, order.id)));
            // Orders that ended unseen may share a stamp, and a page cannot end between them.
            if let Some(last) = items.get(size as usize - 1).map(|order| order.updated)
                && items.last().is_some_and(|order| order.updated < last)
            {
                items.retain(|order| order.updated >= last);
                next = Some(last);
            }
            let items = items.into_iter().map(|it| self.with_strays(store, &venue, account, it));
            let mut items: Vec<_> = items.collect::<Result<_, _>>()?;
            items.retain(|order| !only_traded || order.has_traded());
            let coverage = vec![store.absent.coverage_of_orders(venue, period)];
            Ok(Page { items, next: next.map(|stamp| stamp.0), coverage })
        })
    }

    /// About `count` of the orders that have fills and no report, but for those to `skip`. Each is dated
    /// by its last fill. If there may be more, it also gives the stamp that these go back to.
    fn stray_orders(
        &self,
        store: &Store,
        venue: &Progress,
        account: Key,
        filter: Filter,
        mut skip: BTreeSet<OrderId>,
        count: u32,
    ) -> Result<(Vec<OrderReport>, Option<Stamp>), Error> {
        let list = List { subject: Subject::StrayFills(account), filter };
        let (mut id, mut orders) = (self.head(store, list)?, vec![]);
        let (mut reached, mut looked_at) = (None, 0);
        while let Some(row) = list.row(store, id, 0)? {
            id = list.after(store, &row)?;
            if !filter.admits(&row.label) || venue.is_undone(&row) {
                continue;
            }
            // A page cannot end within a block.
            let is_full = orders.len() >= count as usize || looked_at >= SCANNED_MAX;
            if is_full && Some(row.label.stamp) < reached {
                return Ok((orders, reached));
            }
            (reached, looked_at) = (Some(row.label.stamp), looked_at + 1);
            let order =
                OrderReport::of_stray(&decode(&row.body)?, row.label.block, row.label.stamp);
            if !skip.insert(order.id) {
                continue;
            }
            let name = OrderRef::Id(order.id);
            let recent = self.index().read().orders.find(account, name);
            let is_listed =
                recent.is_some_and(|it| it.has_traded() || it.status != OrderStatus::Open);
            if !is_listed && self.newest_order(store, venue, account, name, None)? == Some(order) {
                orders.push(order);
            }
        }
        Ok((orders, None))
    }

    /// The newer of `recent` and the last order that was filed under `name`.
    fn newest_order(
        &self,
        store: &Store,
        venue: &Progress,
        account: Key,
        name: OrderRef,
        recent: Option<OrderReport>,
    ) -> Result<Option<OrderReport>, Error> {
        let mut newest = recent;
        // A newer order was filed after this one was placed.
        let since = recent.filter(|it| !it.partial).map_or(Stamp(0), |it| it.placed);
        for row in self.filed_under(store, venue, account, name, since) {
            let Row { label, body, .. } = row?;
            let filed: OrderReport = match label.subject {
                Subject::ReusedIds => {
                    let is_older = |it: &OrderReport| {
                        it.status == OrderStatus::Unknown && it.block < label.block
                    };
                    return Ok(newest.filter(|order| !is_older(order)));
                }
                Subject::Orders(owner) if owner == account => decode(&body)?,
                Subject::StrayFills(owner) if owner == account => {
                    OrderReport::of_stray(&decode(&body)?, label.block, label.stamp)
                }
                _ => continue,
            };
            if !filed.terms().is_named(name) {
                continue;
            }
            // An upgrade files stray fills after the reports of their own and of later orders.
            let is_report = label.subject == Subject::Orders(account);
            let is_newer = |it: OrderReport| {
                it.id < filed.id || (it.id == filed.id && is_report && it.block < filed.block)
            };
            if newest.is_none_or(is_newer) {
                newest = Some(filed);
            }
            if is_report {
                break;
            }
        }
        Ok(newest)
    }

    /// Counts the fills that an order had before the history saw its terms.
    fn with_strays(
        &self,
        store: &Store,
        venue: &Progress,
        account: Key,
        mut order: OrderReport,
    ) -> Result<OrderReport, Error> {
        if !order.partial {
            return Ok(order);
        }
        for row in self.filed_under(store, venue, account, OrderRef::Id(order.id), Stamp(0)) {
            let Row { label, body, .. } = row?;
            if label.subject == Subject::StrayFills(account)
                && let Some(fill) =
                    Some(decode::<Fill>(&body)?).filter(|it| it.order == Some(order.id))
            {
                order.count(&fill, 1);
                order.order.size += Size(fill.size.0.abs());
                order.placed = order.placed.min(label.stamp);
            }
        }
        Ok(order)
    }

    /// The entries that may have this name and that no restore undid, newest first.
    fn filed_under(
        &self,
        store: &Store,
        venue: &Progress,
        account: Key,
        name: OrderRef,
        since: Stamp,
    ) -> impl Iterator<Item = Result<Row, Error>> {
        let unsaved = self.index().read().order_names.get(account, name);
        let rows = rows_named(store, account, name, unsaved, since);
        rows.filter(|row| !row.as_ref().is_ok_and(|row| venue.is_undone(row)))
    }
}
