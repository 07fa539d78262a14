//! Orders, as traders send them and as the venue reports them.

use crate::derives::*;
use crate::*;

/// One item of a batch. Each succeeds or fails by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum Instruction {
    Place {
        order: NewOrder,
    },
    /// Sets the price and the size left, but never so that the order trades more in all than both
    /// `size` and what it was for. Only a smaller size at the same price keeps its place.
    Amend {
        order: OrderRef,
        price: Price,
        size: Size,
    },
    Cancel {
        order: OrderRef,
    },
    /// Cancels every order in one market, or in all.
    CancelAll {
        market: Option<MarketId>,
    },
    /// Changes what is given, and keeps the rest. `total` counts what has filled, so it means the
    /// same whatever fills meanwhile. `trigger` is the mark that a held order waits for.
    Modify {
        order: OrderRef,
        price: Option<Price>,
        total: Option<Size>,
        trigger: Option<Price>,
    },
    /// From version 4: places an order with a bracket, a trail, an expiry time or a group.
    PlaceWith {
        order: NewOrder,
        options: OrderOptions,
    },
    /// From version 4: cancels every order of one group.
    CancelGroup {
        group: GroupId,
    },
    /// From version 4: cancels the group's orders unless this is sent again within `after`. `None` disarms.
    GroupSwitch {
        group: GroupId,
        after: Option<Span>,
    },
    /// From version 4: replaces the group's protection, or with `None` removes it. Either ends a freeze.
    ProtectGroup {
        group: GroupId,
        protection: Option<Protection>,
    },
}

/// An order to place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewOrder {
    pub market: MarketId,
    pub side: Side,
    pub size: Size,
    pub kind: OrderKind,
    /// Never let this order grow or flip the position.
    #[serde(default)]
    pub reduce_only: bool,
    /// Hold the order back until the mark reaches a level.
    pub trigger: Option<Trigger>,
    pub client_id: Option<ClientOrderId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Side {
    Buy,
    Sell,
}

/// How an order meets the book.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum OrderKind {
    /// Fills what it can, and the rest waits on the book.
    Limit { price: Price },
    /// Fills what it can, and the rest is cancelled.
    ImmediateOrCancel { price: Price },
    /// Waits on the book, and is refused if it would fill at once.
    PostOnly { price: Price },
    /// Immediate-or-cancel, at most `slippage` worse than the mark.
    Market { slippage: Rate },
}

/// The mark that releases a held order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum Trigger {
    /// A sell fires at or below `mark`, and a buy at or above it.
    Stop { mark: Price },
    /// A sell fires at or above `mark`, and a buy at or below it.
    TakeProfit { mark: Price },
}

/// An open order, by the venue's id or by the trader's own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OrderRef {
    Id(OrderId),
    ClientId(ClientOrderId),
}

/// What one instruction did.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum InstructionResult {
    /// Placed or amended. `filled` traded at once for `notional`, and `open` is still waiting.
    Placed {
        order: OrderId,
        filled: Size,
        notional: Usd,
        open: Size,
    },
    Cancelled {
        orders: u32,
    },
    Refused {
        refusal: Refusal,
    },
}

/// An order on the book, or held for its trigger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct OpenOrder {
    pub id: OrderId,
    /// What was asked for, with `size` being what is left.
    pub order: NewOrder,
}

/// Why an open order changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OrderChange {
    Opened,
    Amended,
    Triggered,
    PartlyFilled,
    Filled,
    Cancelled,
    SelfTrade,
    MarginShort,
    LinkStale,
    NothingToReduce,
    OutsideBand,
    OpenInterestCap,
    DeadMansSwitch,
    Liquidation,
    PricesStale,
    MatchLimit,
    WouldCross,
    Delisted,
    Expired,
    Protection,
    OtherLegFilled,
}

impl Instruction {
    /// Places an order. Without options it takes the form that every version accepts.
    pub fn place(order: NewOrder, options: OrderOptions) -> Self {
        match options == OrderOptions::default() {
            true => Self::Place { order },
            false => Self::PlaceWith { order, options },
        }
    }

    /// The order that it places, if it places one.
    #[inline]
    pub fn new_order(&self) -> Option<&NewOrder> {
        match self {
            Self::Place { order } | Self::PlaceWith { order, .. } => Some(order),
            _ => None,
        }
    }

    /// The order that it names, if it names one.
    pub fn order(&self) -> Option<OrderRef> {
        match *self {
            Self::Place { order } | Self::PlaceWith { order, .. } => {
                order.client_id.map(OrderRef::ClientId)
            }
            Self::Amend { order, .. } | Self::Modify { order, .. } | Self::Cancel { order } => {
                Some(order)
            }
            Self::CancelAll { .. }
            | Self::CancelGroup { .. }
            | Self::GroupSwitch { .. }
            | Self::ProtectGroup { .. } => None,
        }
    }
}

impl Side {
    pub fn opposite(self) -> Side {
        match self {
            Side::Buy => Side::Sell,
            Side::Sell => Side::Buy,
        }
    }

    /// The change in position from trading `size` on this side.
    pub fn signed(self, size: Size) -> Size {
        match self {
            Side::Buy => size,
            Side::Sell => -size,
        }
    }
}

impl NewOrder {
    /// An order with no options.
    pub fn new(market: MarketId, side: Side, size: Size, kind: OrderKind) -> Self {
        Self { market, side, size, kind, reduce_only: false, trigger: None, client_id: None }
    }
}

impl OpenOrder {
    /// Its ids: the venue's, and its owner's if it has one.
    pub fn names(&self) -> impl Iterator<Item = OrderRef> + use<> {
        [OrderRef::Id(self.id)].into_iter().chain(self.order.client_id.map(OrderRef::ClientId))
    }

    pub fn is_named(&self, name: OrderRef) -> bool {
        self.names().any(|own| own == name)
    }
}

impl std::str::FromStr for OrderRef {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let own = text.parse().ok().map(Self::ClientId);
        let numbered = text.parse().ok().map(|id| Self::Id(OrderId(id)));
        let expected = "an order's number, or its client id of 32 hex digits";
        own.or(numbered).ok_or_else(|| ParseError::new(text, expected))
    }
}

impl std::fmt::Display for OrderRef {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Id(id) => id.fmt(f),
            Self::ClientId(id) => id.fmt(f),
        }
    }
}
