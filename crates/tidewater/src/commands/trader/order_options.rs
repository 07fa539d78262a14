//! An order's bracket, trail, expiry and group, and the `protect` command.

use client::Trader;
use serde_json::json;
use wire::*;

use super::orders::Dealer;
use super::show::{percent, table_of, time};
use crate::failure::Outcome;
use crate::output::{Output, or_dash};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("bracket").multiple(true).conflicts_with("reduce_only"))]
pub struct OptionArgs {
    /// Close what this order opens at a profit, when the mark reaches this price
    #[arg(long, value_name = "MARK", group = "bracket")]
    bracket_profit: Option<Price>,
    /// Close what this order opens at a loss, when the mark reaches this price
    #[arg(long, value_name = "MARK", group = "bracket")]
    bracket_stop: Option<Price>,
    /// How much worse than the mark those closes may fill, within the market's band
    #[arg(long, value_name = "SHARE", default_value_t = STOP_SLIPPAGE, requires = "bracket")]
    bracket_slippage: Rate,
    /// Hold this market order as a stop that follows the best mark, at this share of it
    #[arg(long, value_name = "SHARE", conflicts_with_all = ["price", "take_profit"])]
    trail: Option<Rate>,
    /// Cancel what has not filled after this long
    #[arg(long, value_name = "DURATION")]
    expires_in: Option<Span>,
    /// Put the order in this group, from 0 to 255
    #[arg(long, value_name = "NUMBER")]
    group: Option<u8>,
}

impl OptionArgs {
    pub fn trails(&self) -> bool {
        self.trail.is_some()
    }

    /// An expiry counts from the venue's clock, which may differ from this machine's.
    pub async fn read(&self, trader: &Trader) -> Outcome<OrderOptions> {
        let bracket = Bracket {
            take_profit: self.bracket_profit,
            stop_loss: self.bracket_stop,
            slippage: self.bracket_slippage,
        };
        let expires_at = match self.expires_in {
            Some(life) => Some(trader.client().venue().now().await?.after(life)),
            None => None,
        };
        Ok(OrderOptions {
            bracket: bracket.triggers().next().map(|_| bracket),
            trail: self.trail,
            expires_at,
            group: self.group.map(GroupId),
        })
    }
}

/// Have a group's quotes cancelled once they trade too much. Repeat it to end a freeze
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  tidewater protect 1 --gross-max 50000 --window 2s --freeze 10s
  tidewater protect 1 --off")]
pub struct Protect {
    /// The group's number, from 0 to 255
    group: u8,
    /// The limit on the dollars that its resting orders buy plus those that they sell, in all markets
    #[arg(long, value_name = "DOLLARS", required_unless_present = "off")]
    gross_max: Option<Usd>,
    /// The limit on the difference between the two
    #[arg(long, value_name = "DOLLARS")]
    net_max: Option<Usd>,
    /// How long fills are added up, from the first
    #[arg(long, value_name = "DURATION", default_value = "1s")]
    window: Span,
    /// How long the group then refuses orders. Without this, it does until you repeat the command
    #[arg(long, value_name = "DURATION")]
    freeze: Option<Span>,
    /// Remove the protection
    #[arg(long, conflicts_with_all = ["gross_max", "net_max", "window", "freeze"])]
    off: bool,
    #[command(flatten)]
    dealer: Dealer,
}

impl Protect {
    pub async fn run(self, output: Output) -> Outcome {
        let Self { group, gross_max, net_max, window, freeze, .. } = self;
        let protection =
            gross_max.map(|gross_max| Protection { window, gross_max, net_max, freeze });
        self.dealer.trader()?.protect_group(GroupId(group), protection).await?;
        let text = match &protection {
            Some(it) => format!("Group {group} will be cancelled at {}.", limits(it)),
            None => format!("Group {group} has no protection."),
        };
        output.show(&json!({ "group": group, "protection": protection }), text)
    }
}

fn limits(&Protection { window, gross_max, net_max, .. }: &Protection) -> String {
    let net = net_max.map(|most| format!(" or ${most} net")).unwrap_or_default();
    format!("${gross_max} gross{net} in {window}")
}

/// The tables of an account's options and groups, if it has any.
pub fn tables(account: &Account) -> impl Iterator<Item = String> {
    let orders = account.order_options.iter().map(|&OpenOptions { order, options, entry }| {
        let OrderOptions { bracket, trail, expires_at, group } = options;
        let words = [
            entry.map(|entry| format!("closes what order {entry} opened")),
            bracket.and_then(|it| it.take_profit).map(|mark| format!("bracket profit at {mark}")),
            bracket.and_then(|it| it.stop_loss).map(|mark| format!("bracket stop at {mark}")),
            trail.map(|trail| format!("trails by {}", percent(trail))),
            expires_at.map(|at| format!("expires at {}", time(at))),
            group.map(|group| format!("group {group}")),
        ];
        [order.to_string(), Vec::from_iter(words.into_iter().flatten()).join(", ")]
    });
    let groups = account.groups.iter().map(|it| {
        let (switch, protection) = (it.cancel_at.map(time), it.protection.as_ref().map(limits));
        let state = if it.frozen { "frozen" } else { "open" };
        [it.id.to_string(), state.to_owned(), or_dash(switch), or_dash(protection)]
    });
    let groups = table_of(["GROUP", "STATE", "CANCELLED AT", "PROTECTION"], groups);
    table_of(["ORDER", "OPTIONS"], orders).into_iter().chain(groups)
}
