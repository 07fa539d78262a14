//! Commands on orders: `order`, `amend`, `cancel` and `dead-mans-switch`.

use client::{Placed, Trader};
use serde_json::json;
use wire::*;

use super::order_options::OptionArgs;
use super::preview::preview;
use super::triggers::{self, TriggerState};
use super::{Signer, names};
use crate::failure::Outcome;
use crate::output::Output;

/// A signer that may be another account's agent.
#[derive(clap::Args)]
pub(super) struct Dealer {
    /// Act as this account's agent
    #[arg(long, value_name = "KEY", display_order = 701)]
    account: Option<Key>,
    #[command(flatten)]
    signer: Signer,
}

impl Dealer {
    pub(super) fn trader(&self) -> Outcome<Trader> {
        Ok(self.signer.trader_for(self.account)?.starting_now())
    }
}

/// Place an order. Without --price it is a market order
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  tidewater order buy BTC 0.05 --preview
  tidewater order sell ETH 2 --price 4100 --post-only
  tidewater order buy BTC 0.05 --bracket-profit 105000 --bracket-stop 97000
  tidewater order sell BTC 0.05 --stop 95000 --reduce-only")]
pub struct Order {
    side: Direction,
    /// The market's name
    market: String,
    /// How many contracts
    size: Size,
    /// The worst price to accept. What does not fill waits on the book
    #[arg(long)]
    price: Option<Price>,
    /// Cancel what does not fill at once
    #[arg(long, requires = "price")]
    ioc: bool,
    /// Refuse the order if it would fill at once
    #[arg(long, requires = "price", conflicts_with = "ioc")]
    post_only: bool,
    /// For a market order: how much worse than the mark it may fill [default: the market's band with --stop or --trail, otherwise 0.01]
    #[arg(long, value_name = "SHARE", conflicts_with = "price")]
    slippage: Option<Rate>,
    /// Never grow or flip the position, and end with it
    #[arg(long)]
    reduce_only: bool,
    /// Hold a sell until the mark is at or below this price, or a buy until it is at or above
    #[arg(long, value_name = "MARK")]
    stop: Option<Price>,
    /// Hold a sell until the mark is at or above this price, or a buy until it is at or below
    #[arg(long, value_name = "MARK", conflicts_with = "stop")]
    take_profit: Option<Price>,
    /// Your own name for the order: 32 hex digits
    #[arg(long, value_name = "ID")]
    client_id: Option<ClientOrderId>,
    #[command(flatten)]
    options: OptionArgs,
    /// Only show what it would do to your margin and liquidation price
    #[arg(long)]
    preview: bool,
    #[command(flatten)]
    dealer: Dealer,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Direction {
    Buy,
    Sell,
}

impl Order {
    pub async fn run(self, output: Output) -> Outcome {
        let trader = self.dealer.trader()?;
        let order = self.in_market(names::market(trader.client(), &self.market).await?);
        let options = self.options.read(&trader).await?;
        if self.preview {
            let action = Action::Trade {
                account: None,
                instructions: vec![Instruction::place(order, options)],
            };
            return preview(&trader, action, output).await;
        }
        let placed = trader.place_with(order, options).await?;
        let trigger = match order.trigger {
            Some(_) => triggers::look_up(&trader, placed.order).await,
            None => TriggerState::Waiting,
        };
        if trigger == TriggerState::Reached
            && self.stop.is_some()
            && !self.reduce_only
            && options.bracket.is_none()
        {
            eprintln!(
                "warning: --stop holds back this order, and sets no stop-loss for the position that it opens"
            );
        }
        report(placed, order.size, trigger, output)
    }

    fn in_market(&self, market: MarketId) -> NewOrder {
        let side = match self.side {
            Direction::Buy => Side::Buy,
            Direction::Sell => Side::Sell,
        };
        let is_stop = self.stop.is_some() || self.options.trails();
        let slippage =
            self.slippage.unwrap_or(if is_stop { STOP_SLIPPAGE } else { MARKET_SLIPPAGE });
        let kind = match self.price {
            None => OrderKind::Market { slippage },
            Some(price) if self.ioc => OrderKind::ImmediateOrCancel { price },
            Some(price) if self.post_only => OrderKind::PostOnly { price },
            Some(price) => OrderKind::Limit { price },
        };
        let stop = self.stop.map(|mark| Trigger::Stop { mark });
        let trigger = stop.or(self.take_profit.map(|mark| Trigger::TakeProfit { mark }));
        let Self { size, reduce_only, client_id, .. } = *self;
        NewOrder { market, side, size, kind, reduce_only, trigger, client_id }
    }
}

fn report(placed: Placed, asked: Size, trigger: TriggerState, output: Output) -> Outcome {
    let Placed { order, filled, notional, open } = placed;
    let parts = [
        (filled, format!("{filled} filled for ${}", Usd(notional.0.abs()))),
        (open, format!("{open} {}", trigger.in_words())),
        (asked - filled - open, format!("{} cancelled", asked - filled - open)),
    ];
    let parts: Vec<_> = parts.into_iter().filter(|it| it.0 > Size::ZERO).map(|it| it.1).collect();
    let mut data = json!({ "order": order, "filled": filled, "notional": notional, "open": open });
    if trigger != TriggerState::Waiting {
        data["trigger"] = json!(trigger);
    }
    let text = if parts.is_empty() { "nothing is left".to_owned() } else { parts.join(", ") };
    output.show(&data, format!("Order {order}: {text}."))
}

/// Change an open order's price, size or trigger
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  tidewater amend 17 --price 99500
  tidewater amend 17 --total 0.02
  tidewater amend 18 --trigger 97000")]
#[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
pub struct Amend {
    /// The order's number or client id
    order: OrderRef,
    /// The new price. Changing it loses the order's place in the queue
    #[arg(long, group = "change")]
    price: Option<Price>,
    /// The new size of the whole order, counting what has filled
    #[arg(long, group = "change", value_name = "SIZE")]
    total: Option<Size>,
    /// The mark that a stop or take-profit is to wait for
    #[arg(long, group = "change", value_name = "MARK")]
    trigger: Option<Price>,
    /// The size to leave, at most. The order never trades more in all than this or its present total
    #[arg(long, requires = "price", conflicts_with_all = ["total", "trigger"])]
    size: Option<Size>,
    #[command(flatten)]
    dealer: Dealer,
}

impl Amend {
    pub async fn run(self, output: Output) -> Outcome {
        let trader = self.dealer.trader()?;
        let Self { order, price, total, trigger, size, .. } = self;
        let placed = match price.zip(size) {
            Some((price, size)) => trader.amend(order, price, size).await,
            None => trader.modify(order, price, total, trigger).await,
        }?;
        let trigger = match trigger {
            Some(_) if placed.open > Size::ZERO => triggers::look_up(&trader, placed.order).await,
            _ => TriggerState::Waiting,
        };
        report(placed, placed.filled + placed.open, trigger, output)
    }
}

/// Cancel one order, or all of them
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater cancel 17\n  tidewater cancel --all --market BTC")]
pub struct Cancel {
    /// The order's number or client id
    #[arg(required_unless_present_any = ["all", "group"], conflicts_with_all = ["all", "market", "group"])]
    order: Option<OrderRef>,
    /// Cancel every open order
    #[arg(long)]
    all: bool,
    /// With --all: only in this market
    #[arg(long, value_name = "NAME")]
    market: Option<String>,
    /// Cancel every order of this group
    #[arg(long, value_name = "NUMBER", conflicts_with = "market")]
    group: Option<u8>,
    #[command(flatten)]
    dealer: Dealer,
}

impl Cancel {
    pub async fn run(self, output: Output) -> Outcome {
        let trader = self.dealer.trader()?;
        let market = match &self.market {
            Some(name) => Some(names::market(trader.client(), name).await?),
            None => None,
        };
        let cancelled = match self.order {
            Some(order) => trader.cancel(order).await.map(|()| 1)?,
            None if let Some(group) = self.group => trader.cancel_group(GroupId(group)).await?,
            None => trader.cancel_all(market).await?,
        };
        let orders = if cancelled == 1 { "order" } else { "orders" };
        output.show(&json!({ "cancelled": cancelled }), format!("Cancelled {cancelled} {orders}."))
    }
}

/// Have your orders cancelled unless you repeat this in time. Reduce-only stops stay
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tidewater dead-mans-switch 30s\n  tidewater dead-mans-switch --off"
)]
pub struct DeadMansSwitch {
    /// How long from now
    #[arg(value_name = "DURATION", required_unless_present = "off")]
    after: Option<Span>,
    /// Disarm it
    #[arg(long, conflicts_with = "after")]
    off: bool,
    /// Set the switch of this group, which cancels only its orders
    #[arg(long, value_name = "NUMBER")]
    group: Option<u8>,
    #[command(flatten)]
    dealer: Dealer,
}

impl DeadMansSwitch {
    pub async fn run(self, output: Output) -> Outcome {
        let trader = self.dealer.trader()?;
        match self.group {
            Some(group) => trader.group_switch(GroupId(group), self.after).await?,
            None => trader.dead_mans_switch(self.after).await?,
        }
        let scope = self.group.map(|group| format!(" in group {group}")).unwrap_or_default();
        let text = match self.after {
            Some(after) => {
                format!("Your orders{scope} will be cancelled in {after}, unless you repeat this.")
            }
            None => "The switch is off.".to_owned(),
        };
        output.show(&json!({ "after": self.after }), text)
    }
}

#[test]
fn a_stop_may_slip_as_far_as_a_liquidation_by_default() {
    use clap::{Args, FromArgMatches};

    for (flags, slippage) in [
        ("--stop 90", Rate::ONE),
        ("--trail 0.02", Rate::ONE),
        ("--stop 90 --slippage 0.002", Rate(2_000)),
        ("--take-profit 110", Rate(10_000)),
        ("--reduce-only", Rate(10_000)),
    ] {
        let line = format!("order sell BTC 1 --key unused {flags}");
        let matches =
            Order::augment_args(clap::Command::new("order")).get_matches_from(line.split(' '));
        let order = Order::from_arg_matches(&matches).unwrap().in_market(MarketId(0));
        assert_eq!(order.kind, OrderKind::Market { slippage }, "{flags}");
    }
}
