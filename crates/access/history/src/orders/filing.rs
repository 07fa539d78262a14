//! Files what must outlast the [recent](super::recent) orders.
//!
//! That is each order that traded, each fill whose order was not seen, and each client id that has
//! passed from such an order to one that ended unfilled. The newer order is soon forgotten, and
//! without that note its client id would name the older one again.

use foldhash::HashSet;
use wire::*;

use super::index::{Name, digest, digests_of};
use super::log::Changes;
use super::tracker::Stray;
use super::{OrderReport, OrderStatus};
use crate::entry::Subject;
use crate::filer::Filer;
use crate::reader::Index;
use crate::row::Label;
use crate::segments::file::scan;
use crate::segments::item::{Item, Section};
use crate::store::Store;
use crate::{Error, Kind};

/// This many take about 75 MB.
const TRADED_IDS_MAX: usize = 7_000_000;

/// The digests of the client ids that may name an order that traded. Once there are too many it is
/// `None`, and any client id may.
pub(crate) struct TradedIds(Option<HashSet<u64>>);

/// The digests of the client ids that one batch has noted as reused.
pub(crate) type Retired = HashSet<u64>;

impl TradedIds {
    pub fn any() -> Self {
        Self(None)
    }

    pub fn recover(store: &Store, index: &Index) -> Result<Self, Error> {
        let catalog = store.segments.catalog.read().clone();
        if catalog.iter().map(|it| it.names).sum::<u64>() >= TRADED_IDS_MAX as u64 {
            return Ok(Self::any());
        }
        let mut ids = Self(Some(HashSet::default()));
        let traded = index.orders.slots().iter().flatten().filter(|kept| kept.order.has_traded());
        traded
            .filter_map(|kept| client_digest(kept.account, &kept.order))
            .for_each(|it| ids.insert(it));
        let mut buckets = index.order_names.buckets(store)?;
        while ids.0.is_some()
            && let Some(names) = buckets.next()
        {
            names?.into_iter().for_each(|(digest, _)| ids.insert(digest));
        }
        for segment in catalog.iter().filter(|it| it.names > 0) {
            let path = segment.path(&store.segments.folder);
            let read = scan(
                segment,
                &path,
                |it| it == Section::Names,
                |group| {
                    for row in 0..group.places.len() {
                        if let Item::Name { digest, .. } = group.item(row) {
                            ids.insert(digest);
                        }
                    }
                    Ok(())
                },
            );
            // A segment that is absent or damaged may be put back, with any names.
            if read.is_err() {
                return Ok(Self::any());
            }
        }
        Ok(ids)
    }

    /// Call this once the batch has committed.
    pub fn retire(&mut self, retired: Retired) {
        if let Some(ids) = &mut self.0 {
            retired.iter().for_each(|digest| _ = ids.remove(digest));
        }
    }

    fn insert(&mut self, digest: u64) {
        self.0.take_if(|ids| ids.insert(digest) && ids.len() >= TRADED_IDS_MAX);
    }

    fn may_have(&self, digest: u64) -> bool {
        self.0.as_ref().is_none_or(|ids| ids.contains(&digest))
    }
}

fn client_digest(account: Key, order: &OrderReport) -> Option<u64> {
    Some(digest(account, OrderRef::ClientId(order.order.client_id?)))
}

fn label(subject: Subject, order: &OrderReport) -> Label {
    let (block, stamp, market) = (order.block, order.updated, Some(order.order.market));
    Label { subject, kind: Kind::Fill as u8, ledger: LedgerId::VENUE, block, stamp, market }
}

/// Files what one batch did to orders, and returns the names to find it by.
pub(crate) fn file_orders(
    filer: &mut Filer,
    traded_ids: &mut TradedIds,
    changes: &Changes,
    strays: &[Stray],
) -> Result<(Vec<Name>, Retired), Error> {
    let (mut names, mut retired) = (vec![], Retired::default());
    for &Stray { account, ref fill, block, stamp } in strays {
        let order = OrderReport::of_stray(fill, block, stamp);
        let entry = filer.file(label(Subject::StrayFills(account), &order), encode(fill))?;
        names.extend(digests_of(account, &order).map(|digest| (digest, entry)));
        client_digest(account, &order).into_iter().for_each(|it| traded_ids.insert(it));
    }
    for of_block in changes.orders.chunk_by(|(_, one), (_, next)| one.block == next.block) {
        let mut reused = vec![];
        for &(account, ref order) in of_block {
            let has_ended = order.status != OrderStatus::Open;
            if order.has_traded() {
                if let Some(digest) = client_digest(account, order) {
                    traded_ids.insert(digest);
                    if retired.remove(&digest) {
                        reused.retain(|it| *it != digest);
                    }
                }
                if has_ended {
                    let entry =
                        filer.file(label(Subject::Orders(account), order), encode(order))?;
                    names.extend(digests_of(account, order).map(|digest| (digest, entry)));
                }
            } else if has_ended {
                let digest = client_digest(account, order).filter(|it| traded_ids.may_have(*it));
                reused.extend(digest.filter(|it| retired.insert(*it)));
            }
        }
        if !reused.is_empty() {
            let entry = filer.file(label(Subject::ReusedIds, &of_block[0].1), encode(&reused))?;
            names.extend(reused.into_iter().map(|digest| (digest, entry)));
        }
    }
    Ok((names, retired))
}
