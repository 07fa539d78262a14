//! What an order may carry from version 4: a bracket, a trail, an expiry time and a group.

use crate::derives::*;
use crate::*;

/// The slippage of a stop, a trailing stop or a bracket's leg, unless its owner chooses one. Only the
/// market's band then limits it, so a stop accepts every price that a liquidation would.
pub const STOP_SLIPPAGE: Rate = Rate::ONE;
/// The same for any other market order.
pub const MARKET_SLIPPAGE: Rate = Rate(10_000);

/// The options of an order, beyond those that every version has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OrderOptions {
    pub bracket: Option<Bracket>,
    /// Makes a market order a stop that follows the best mark since it was placed, at this share of it.
    pub trail: Option<Rate>,
    /// From this time by the venue's clock, the order cannot fill.
    pub expires_at: Option<Stamp>,
    pub group: Option<GroupId>,
}

/// The marks at which to close what an entry opens. Each makes a leg: a held, reduce-only market order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Bracket {
    pub take_profit: Option<Price>,
    pub stop_loss: Option<Price>,
    /// How much worse than the mark a leg may fill.
    pub slippage: Rate,
}

/// Market maker protection. A group is cancelled and frozen by the fill that reaches a limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Protection {
    /// How long its resting orders' fills are added up, from the first.
    pub window: Span,
    /// The limit on the value bought plus the value sold, in all markets.
    pub gross_max: Usd,
    /// The limit on the difference between the two.
    pub net_max: Option<Usd>,
    /// How long the group then refuses orders. Without this, it does until it is protected again.
    pub freeze: Option<Span>,
}

/// The options of one open order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct OpenOptions {
    pub order: OrderId,
    pub options: OrderOptions,
    /// If it is a leg of a bracket: the order whose fills it closes.
    pub entry: Option<OrderId>,
}

/// One of an account's groups of orders.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct OrderGroup {
    pub id: GroupId,
    /// When its dead-man's switch fires.
    pub cancel_at: Option<Stamp>,
    pub protection: Option<Protection>,
    /// Whether its protection has tripped, and it still refuses orders.
    pub frozen: bool,
}

impl Bracket {
    /// The triggers of its legs.
    pub fn triggers(&self) -> impl Iterator<Item = Trigger> + use<> {
        let take_profit = self.take_profit.map(|mark| Trigger::TakeProfit { mark });
        take_profit.into_iter().chain(self.stop_loss.map(|mark| Trigger::Stop { mark }))
    }
}
