//! Whether a stop or take-profit that was just placed or moved fires at once. Its receipt cannot say,
//! since orders fire from the next block on.

use client::Trader;
use serde::Serialize;
use tokio::time::timeout;
use wire::{LienFilter, NewOrder, OrderFilter, OrderId, OrderRef, Price, Side, Trigger};

use super::READ_WAIT;

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum TriggerState {
    Waiting,
    Reached,
    /// The venue took the order, and then did not answer.
    Unknown,
}

impl TriggerState {
    pub fn in_words(self) -> &'static str {
        match self {
            Self::Waiting => "waiting",
            Self::Reached => "triggered at once, since the mark has already reached that level",
            Self::Unknown => "accepted, and triggered if the mark has already reached that level",
        }
    }
}

pub async fn look_up(trader: &Trader, id: OrderId) -> TriggerState {
    match timeout(READ_WAIT, has_triggered(trader, id)).await {
        Ok(Ok(false)) => TriggerState::Waiting,
        Ok(Ok(true)) => TriggerState::Reached,
        _ => TriggerState::Unknown,
    }
}

/// The account is read last, so it shows an order that fired at a mark which has moved on since.
async fn has_triggered(trader: &Trader, id: OrderId) -> client::Result<bool> {
    let markets = trader.client().venue().listings().await?.value.markets;
    let only = OrderFilter::only(vec![OrderRef::Id(id)]);
    let account = trader.account_part(only, LienFilter::NONE).await?;
    let waits = |order: &NewOrder| {
        let mark = markets.get(order.market.index()).and_then(|market| market.mark);
        order.trigger.is_some_and(|it| !mark.is_some_and(|mark| reaches(mark, order.side, it)))
    };
    Ok(account.fired.contains(&id)
        || !account.orders.iter().any(|it| it.id == id && waits(&it.order)))
}

fn reaches(mark: Price, side: Side, trigger: Trigger) -> bool {
    match (trigger, side) {
        (Trigger::Stop { mark: level }, Side::Sell)
        | (Trigger::TakeProfit { mark: level }, Side::Buy) => mark <= level,
        (Trigger::Stop { mark: level } | Trigger::TakeProfit { mark: level }, _) => mark >= level,
    }
}
