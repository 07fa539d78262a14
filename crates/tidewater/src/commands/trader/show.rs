//! Accounts and liens as text. Numbers are exact: nothing is rounded for display.

use client::{InFlight, LienWhereabouts, Whereabouts};
use wire::*;

use super::Labels;
use super::credit::withheld_credit;
pub use crate::output::word;
use crate::output::{or_dash, table};

pub fn percent(rate: Rate) -> String {
    format!("{}%", Rate(rate.0.saturating_mul(100)))
}

pub fn time(stamp: Stamp) -> String {
    format!("{stamp:.0}")
}

/// A duration's two largest units, which is never more than the whole.
pub fn roughly(span: Span) -> String {
    span.to_string().split(' ').take(2).collect::<Vec<_>>().join(" ")
}

pub const MARGIN: [&str; 7] =
    ["CASH", "BALANCE", "CREDIT", "EQUITY", "MAINTENANCE", "INITIAL", "FREE"];

pub fn margin_cells(margin: &Margin) -> [String; 7] {
    let Margin { cash, balance, credit, equity, maintenance, initial, free } = margin;
    [cash, balance, credit, equity, maintenance, initial, free].map(Usd::to_string)
}

pub fn account(account: &Account, labels: &Labels) -> String {
    let mut sections = vec![table(MARGIN, [margin_cells(&account.margin)])];
    sections.extend(positions(&account.positions, labels));
    if !account.orders.is_empty() {
        let rows = account
            .orders
            .iter()
            .map(|order| order_cells(order, account.fired.contains(&order.id), labels));
        sections.push(table(["ORDER", "MARKET", "SIDE", "SIZE", "PRICE", "TERMS"], rows));
    }
    sections.extend(super::order_options::tables(account));
    if !account.agents.is_empty() {
        let rows = account.agents.iter().map(|agent| [agent.key.to_string(), time(agent.until)]);
        sections.push(table(["AGENT", "UNTIL"], rows));
    }
    sections.extend(account.cancel_at.map(|at| {
        let spared = "reduce-only stops and take-profits";
        format!("All orders but {spared} will be cancelled at {}.", time(at))
    }));
    sections.extend(super::preferences::lines(&account.preferences, labels));
    if let Some(FeeTier { taker_fee, maker_fee, .. }) = account.fee_tier {
        let volume = account.volume.this_period.max(account.volume.last_period);
        let (taker, maker) = (percent(taker_fee), percent(maker_fee));
        sections.push(format!(
            "With ${volume} traded, you pay at most {taker} as taker and {maker} as maker."
        ));
    }
    let short = account.margin.maintenance - account.margin.equity;
    let withheld = withheld_credit(account.claims.iter().copied(), &labels.priced_assets);
    if short > Usd::ZERO && withheld >= short {
        sections.push(
            "Equity is shown below maintenance margin. After a power cut of the venue, a lien \
             shows no credit until its ledger answers, but still holds off liquidation."
                .to_owned(),
        );
    } else if short > Usd::ZERO {
        sections.push("The account is in breach. Add collateral, or it is liquidated.".to_owned());
    }
    if account.written_down > Usd::ZERO {
        let owed = account.written_down;
        sections.push(format!("${owed} has been written down. The fund repays it when it can."));
    }
    sections.extend(account.held.iter().map(|&HeldUnits { asset, amount }| {
        let name = labels.asset_name(asset);
        format!(
            "{amount} {name} is held for you, and comes back unless its fall in price is confirmed."
        )
    }));
    if account.claims.iter().any(|claim| claim.stage >= Stage::Expiring) {
        sections.push("A lien is about to stop counting. See `tidewater collateral`.".to_owned());
    }
    sections.join("\n\n")
}

pub fn positions(positions: &[Position], labels: &Labels) -> Option<String> {
    let row = |position: &Position| {
        let Position { market, size, cost, unrealised, funding, liquidation_price } = *position;
        let [cost, unrealised, funding] = [cost, unrealised, funding].map(|it| it.to_string());
        [
            labels.market_name(market),
            size.to_string(),
            cost,
            unrealised,
            funding,
            or_dash(liquidation_price),
        ]
    };
    let headings = ["POSITION", "SIZE", "COST", "UNREALISED", "FUNDING", "IN BREACH AT"];
    table_of(headings, positions.iter().map(row))
}

pub fn order_cells(
    OpenOrder { id, order }: &OpenOrder,
    fired: bool,
    labels: &Labels,
) -> [String; 6] {
    let (price, kind) = match order.kind {
        OrderKind::Limit { price } => (Some(price), "limit".to_owned()),
        OrderKind::ImmediateOrCancel { price } => (Some(price), "ioc".to_owned()),
        OrderKind::PostOnly { price } => (Some(price), "post-only".to_owned()),
        OrderKind::Market { slippage: Rate::ONE } => (None, "market within the band".to_owned()),
        OrderKind::Market { slippage } => (None, format!("market within {}", percent(slippage))),
    };
    let trigger = order.trigger.map(|trigger| match trigger {
        Trigger::Stop { mark } => format!("stop at {mark}"),
        Trigger::TakeProfit { mark } => format!("take profit at {mark}"),
    });
    let client_id = order.client_id.map(|id| format!("client id {id}"));
    let terms = [
        Some(kind),
        trigger,
        fired.then(|| "fired".to_owned()),
        order.reduce_only.then(|| "reduce-only".to_owned()),
        client_id,
    ];
    let terms = terms.into_iter().flatten().collect::<Vec<_>>().join(", ");
    let market = labels.market_name(order.market);
    [id.to_string(), market, word(&order.side), order.size.to_string(), or_dash(price), terms]
}

/// With more than `liens_max` liens, it lists only those that expire first.
pub fn whereabouts(all: &Whereabouts, labels: &Labels, liens_max: usize) -> String {
    let totals = all.totals.iter().map(|it| {
        let [free, locked, claimed] = [it.free, it.locked, it.claimed].map(or_dash);
        [
            labels.asset_name(it.asset),
            free,
            it.liens.to_string(),
            locked,
            claimed,
            or_dash(it.credit),
        ]
    });
    let totals = table_of(["ASSET", "FREE", "LIENS", "LOCKED", "CLAIM", "CREDIT"], totals);
    let headings = [
        "LIEN",
        "ASSET",
        "LOCKED",
        "CLAIM",
        "CREDIT",
        "STAGE",
        "RENEW WITHIN",
        "EXPIRES IN",
        "ENDS IN",
        "IN FLIGHT",
    ];
    let (mut liens, count) = (Vec::from_iter(&all.liens), all.liens.len());
    let cut = (count > liens_max).then(|| {
        liens.sort_by_key(|it| it.time_left);
        liens.truncate(liens_max);
        format!(
            "These are the {liens_max} of {count} liens that expire first. --all lists every one."
        )
    });
    let liens = table_of(headings, liens.into_iter().map(|lien| lien_cells(lien, labels)));
    let payouts = all
        .payouts
        .iter()
        .map(|it| [it.id.to_string(), labels.asset_name(it.asset), it.amount.to_string()]);
    let payouts = table_of(["PAYOUT", "ASSET", "IN FLIGHT"], payouts);
    let keepers = all.keepers.iter().map(|&Keeper { asset, key, until, lien_life_max, budget }| {
        [
            key.to_string(),
            labels.asset_name(asset),
            budget.to_string(),
            lien_life_max.to_string(),
            time(until),
        ]
    });
    let keepers = table_of(["KEEPER", "ASSET", "MAY STILL LOCK", "RENEWS TO", "UNTIL"], keepers);
    let sections = Vec::from_iter([totals, liens, cut, payouts, keepers].into_iter().flatten());
    if !sections.is_empty() {
        sections.join("\n\n")
    } else if all.ledgers.iter().all(|it| it.at.is_some()) {
        "No funds or liens were found.".to_owned()
    } else {
        "The ledgers that answered have no funds or liens of this account's.".to_owned()
    }
}

/// A table, if it has any rows.
pub fn table_of<const N: usize>(
    headings: [&str; N],
    rows: impl ExactSizeIterator<Item = [String; N]>,
) -> Option<String> {
    (rows.len() > 0).then(|| table(headings, rows))
}

fn lien_cells(lien: &LienWhereabouts, labels: &Labels) -> [String; 10] {
    let stale = if lien.link_fresh == Some(false) { " (link stale)" } else { "" };
    [
        lien.id.to_string(),
        labels.asset_name(lien.asset),
        or_dash(lien.lien.map(|it| it.remaining)),
        or_dash(lien.claim.map(|it| it.amount)),
        or_dash(lien.claim.map(|it| it.credit)),
        or_dash(lien.claim.map(|it| word(&it.stage))) + stale,
        or_dash(lien.renew_within.map(roughly)),
        or_dash(lien.time_left.map(roughly)),
        or_dash(lien.time_to_end.map(roughly)),
        lien.in_flight.map_or("unknown".to_owned(), in_flight),
    ]
}

fn in_flight(InFlight { seizing, locking, releasing, extension }: InFlight) -> String {
    let parts = [
        (seizing > Amount::ZERO).then(|| format!("{seizing} being seized")),
        (locking > Amount::ZERO).then(|| format!("{locking} being locked")),
        (releasing > Amount::ZERO).then(|| format!("{releasing} being released")),
        extension.then(|| "an extension".to_owned()),
    ];
    or_dash(parts.into_iter().flatten().reduce(|all, part| format!("{all}, {part}")))
}

/// A table of `seizures` under `heading`, if there are any.
pub fn seizures(heading: &str, seizures: &[Seizure], labels: &Labels) -> Option<String> {
    let rows = seizures.iter().map(|&Seizure { lien, asset, amount, value, .. }| {
        [lien.to_string(), labels.asset_name(asset), amount.to_string(), value.to_string()]
    });
    let columns = ["LIEN", "ASSET", "SEIZED", "DOLLARS AFTER THE CONVERSION FEE"];
    (!seizures.is_empty()).then(|| format!("{heading}\n{}", table(columns, rows)))
}

pub fn seized_first(taken: &[Seizure], labels: &Labels) -> Option<String> {
    seizures("This was seized first, for what you owed:", taken, labels)
}

pub fn liens(count: usize) -> String {
    format!("{count} lien{}", if count == 1 { "" } else { "s" })
}
