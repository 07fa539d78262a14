//! Reads of a part of an account, and of many markets at once.
//!
//! An account may have 100,000 orders, and 50,000 liens on each ledger. A part has only those that
//! its filters choose. Each part is cut from a whole view, so every version of the rules gives it.

use std::collections::BTreeSet;

use crate::derives::*;
use crate::*;

/// The most orders that a filter may name.
pub const NAMED_ORDERS_MAX: usize = 1_000;

/// Chooses among an account's open orders. The default chooses none.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct OrderFilter {
    /// At most this many, with the highest ids.
    pub limit: u32,
    /// Only those with lower ids.
    pub before: Option<OrderId>,
    pub market: Option<MarketId>,
    /// Only these, of which there may be 1,000.
    pub only: Option<Vec<OrderRef>>,
}

/// Chooses among an owner's liens, or the claims and seizures on them. The default chooses none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct LienFilter {
    /// At most this many, with the highest ids.
    pub limit: u32,
    /// Only those with lower ids.
    pub before: Option<LienId>,
    pub only: Option<LienId>,
}

/// A market, and the best price on each side of its book.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Ticker {
    pub listed: ListedMarket,
    pub bid: Option<Level>,
    pub ask: Option<Level>,
}

impl OrderFilter {
    pub const NONE: Self = Self { limit: 0, before: None, market: None, only: None };
    pub const ALL: Self = Self { limit: u32::MAX, before: None, market: None, only: None };

    pub fn only(orders: Vec<OrderRef>) -> Self {
        Self { only: Some(orders), ..Self::ALL }
    }

    fn apply(&self, account: &mut Account) {
        let (mut ids, mut client_ids) = (BTreeSet::new(), BTreeSet::new());
        for name in self.only.iter().flatten() {
            match *name {
                OrderRef::Id(id) => ids.insert(id),
                OrderRef::ClientId(id) => client_ids.insert(Some(id)),
            };
        }
        account.orders.retain(|OpenOrder { id, order }| {
            self.before.is_none_or(|before| *id < before)
                && self.market.is_none_or(|market| market == order.market)
                && (self.only.is_none()
                    || ids.contains(id)
                    || client_ids.contains(&order.client_id))
        });
        keep_highest(&mut account.orders, self.limit, |it| it.id);
        let kept = BTreeSet::from_iter(account.orders.iter().map(|it| it.id));
        account.fired.retain(|id| kept.contains(id));
        account.order_options.retain(|it| kept.contains(&it.order));
    }
}

impl LienFilter {
    pub const NONE: Self = Self { limit: 0, before: None, only: None };
    pub const ALL: Self = Self { limit: u32::MAX, before: None, only: None };

    pub fn only(lien: LienId) -> Self {
        Self { only: Some(lien), ..Self::ALL }
    }

    fn apply<T>(self, items: &mut Vec<T>, lien: impl Fn(&T) -> LienId) {
        items.retain(|it| {
            self.before.is_none_or(|before| lien(it) < before)
                && self.only.is_none_or(|only| lien(it) == only)
        });
        keep_highest(items, self.limit, lien);
    }
}

/// Keeps the `limit` items with the highest ids, and any that tie with those, in their order.
fn keep_highest<T, Id: Copy + Ord>(items: &mut Vec<T>, limit: u32, id: impl Fn(&T) -> Id) {
    if let Some(last_dropped) = items.len().checked_sub(limit as usize + 1) {
        let mut ids = Vec::from_iter(items.iter().map(&id));
        let lowest = ids.select_nth_unstable(last_dropped).2.iter().min().copied();
        items.retain(|it| lowest.is_some_and(|lowest| id(it) >= lowest));
    }
}

impl Query {
    /// The query that this one asks for a part of, if it is one of those.
    pub fn whole(&self) -> Option<Query> {
        Some(match *self {
            Query::AccountPart { account, .. } => Query::Account { account },
            Query::HoldingsPart { owner, .. } => Query::Holdings { owner },
            Query::PreviewPart { account, ref action } => {
                Query::Preview { account, action: action.clone() }
            }
            _ => return None,
        })
    }

    /// Cuts what this asks for from a `view` that has at least that much.
    pub fn part_of(&self, mut view: View) -> Result<View, Refusal> {
        let cut = |account: &mut Account, orders: &OrderFilter, claims: LienFilter| {
            orders.apply(account);
            claims.apply(&mut account.claims, |it| it.lien);
            claims.apply(&mut account.seizures, |it| it.lien);
        };
        match (self, &mut view) {
            (Query::AccountPart { orders, claims, .. }, View::Account(account)) => {
                let named = orders.only.as_ref().map_or(0, Vec::len);
                Refusal::unless_within("orders", named, NAMED_ORDERS_MAX)?;
                cut(account, orders, *claims);
            }
            (Query::HoldingsPart { liens, .. }, View::Holdings(holdings)) => {
                liens.apply(&mut holdings.liens, |it| it.id);
            }
            (Query::PreviewPart { .. }, View::Preview(preview)) => {
                cut(&mut preview.before, &OrderFilter::NONE, LienFilter::NONE);
                cut(&mut preview.after, &OrderFilter::NONE, LienFilter::NONE);
            }
            _ => {}
        }
        Ok(view)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Orders 3, 1, 4 and 2, of which the odd ones are in market 1 and have fired.
    fn chosen(orders: OrderFilter) -> Result<(Vec<u64>, Vec<u64>), Refusal> {
        let open = |id: u64| OpenOrder {
            id: OrderId(id),
            order: NewOrder {
                market: MarketId(id as u16 % 2),
                side: Side::Buy,
                size: Size(1),
                kind: OrderKind::Limit { price: Price(1) },
                reduce_only: false,
                trigger: None,
                client_id: Some(ClientOrderId([id as u8; 16])),
            },
        };
        let (all, fired) = ([3, 1, 4, 2].map(open).into(), vec![OrderId(3), OrderId(1)]);
        let whole = View::Account(Box::new(Account { orders: all, fired, ..Account::default() }));
        let query = Query::AccountPart { account: Key::FUND, orders, claims: LienFilter::NONE };
        let View::Account(part) = query.part_of(whole)? else { panic!("it is an account") };
        let ids = part.orders.iter().map(|it| it.id.0).collect();
        Ok((ids, part.fired.iter().map(|it| it.0).collect()))
    }

    #[test]
    fn a_part_has_the_newest_orders_that_match_in_the_order_of_the_whole() {
        let newest = |limit| OrderFilter { limit, ..OrderFilter::NONE };
        let names = vec![OrderRef::Id(OrderId(2)), OrderRef::ClientId(ClientOrderId([1; 16]))];
        for (filter, orders, fired) in [
            (OrderFilter::NONE, vec![], vec![]),
            (newest(2), vec![3, 4], vec![3]),
            (newest(4), vec![3, 1, 4, 2], vec![3, 1]),
            (OrderFilter { before: Some(OrderId(3)), ..newest(1) }, vec![2], vec![]),
            (OrderFilter { market: Some(MarketId(1)), ..newest(1) }, vec![3], vec![3]),
            (OrderFilter::only(names), vec![1, 2], vec![1]),
            (OrderFilter::only(vec![]), vec![], vec![]),
        ] {
            assert_eq!(chosen(filter.clone()), Ok((orders, fired)), "{filter:?}");
        }
    }

    #[test]
    fn too_many_names_are_refused() {
        let names = vec![OrderRef::Id(OrderId(1)); NAMED_ORDERS_MAX + 1];
        assert!(matches!(chosen(OrderFilter::only(names)), Err(Refusal::PastLimit { .. })));
    }
}
