//! Moves that are accepted only after others, which a fuzzer would take long to line up.

use wire::*;

use crate::ledgers::{Move, Step};
use crate::pair::*;

const GROUP: GroupId = GroupId(1);
const SLIPPAGE: Rate = Rate(50_000);

pub(crate) fn stories() -> [Vec<Step>; 6] {
    let isolated = SubAccount::isolated(MARKET).key(&signer(LONG).public());
    let overtaken = vec![Step::Venue(Move::Overtaken(SHORT, trade(Side::Sell, 1)))];
    [
        sub_account(*SUB_ACCOUNT),
        sub_account(isolated),
        exits(),
        protected_quotes(),
        two_markets(),
        overtaken,
    ]
}

/// All that the stories do in blocks of one command.
pub(crate) fn actions() -> impl Iterator<Item = Action> {
    stories().into_iter().flatten().filter_map(|step| match step {
        Step::Venue(Move::Act(_, action)) | Step::Home(Move::Act(_, action)) => Some(action),
        _ => None,
    })
}

fn at_venue(by: u8, action: Action) -> Step {
    Step::Venue(Move::Act(by, action))
}

fn batch(instructions: impl Into<Vec<Instruction>>) -> Action {
    Action::Trade { account: None, instructions: instructions.into() }
}

/// A sub-account gets collateral in both ways, trades, and gives some back.
fn sub_account(account: Key) -> Vec<Step> {
    let (amount, life) = (Amount::whole(100), Span::hours(2));
    let (upkeep, some) = (Upkeep::Lock { asset: ASSET, amount, life }, Some(Amount::whole(20)));
    let moved = Action::MoveCollateral {
        lien: LIEN,
        to: account,
        amount: some,
        life: None,
        seize_max: None,
    };
    let release = Action::Release { lien: LienId { ledger: HOME, serial: 3 }, amount: some };
    vec![
        Step::Home(Move::Act(LONG, Action::FundSubAccount { account, upkeep })),
        Step::Home(Move::Act(LONG, moved)),
        Step::Relay,
        Step::Relay,
        Step::Relay,
        at_venue(LONG, batch([Instruction::CancelAll { market: None }])),
        at_venue(SHORT, trade(Side::Sell, 2)),
        at_venue(LONG, trade(Side::Buy, 2).on_behalf_of(account)),
        at_venue(SHORT, at_price(Side::Buy, 102)),
        at_venue(LONG, at_price(Side::Sell, 102).on_behalf_of(account)),
        at_venue(
            LONG,
            Action::TransferCash { from: account, to: signer(LONG).public(), value: Usd::whole(1) },
        ),
        at_venue(LONG, release.on_behalf_of(account)),
    ]
}

fn at_price(side: Side, dollars: u64) -> Action {
    let kind = OrderKind::Limit { price: Price::whole(dollars) };
    batch([Instruction::Place { order: NewOrder { kind, ..order(side, 2) } }])
}

/// A bracket whose entry fills in part, a trailing stop, and an order that expires.
fn exits() -> Vec<Step> {
    let [take_profit, stop_loss] = [95, 105].map(|it| Some(Price::whole(it)));
    let bracket = Some(Bracket { take_profit, stop_loss, slippage: SLIPPAGE });
    let kind = OrderKind::Market { slippage: SLIPPAGE };
    let close = NewOrder { kind, reduce_only: true, ..order(Side::Sell, 5) };
    let expires_at = Some(Pair::trading().venue.now.stamp.after(Span::seconds(60)));
    let none = OrderOptions::default();
    let place = |by, order, options| at_venue(by, batch([Instruction::place(order, options)]));
    vec![
        place(SHORT, order(Side::Sell, 25), OrderOptions { bracket, expires_at, ..none }),
        place(LONG, close, OrderOptions { trail: Some(Rate(20_000)), ..none }),
        at_venue(SHORT, at_price(Side::Buy, 97)),
        at_venue(REPORTER, report(102)),
        Step::Relay,
        at_venue(REPORTER, report(98)),
    ]
}

/// A group with a switch and a protection, which a fill trips.
fn protected_quotes() -> Vec<Step> {
    let (window, gross_max) = (Span::seconds(5), Usd::whole(200));
    let protection =
        Some(Protection { window, gross_max, net_max: Some(gross_max), freeze: Some(window) });
    let options = OrderOptions { group: Some(GROUP), ..OrderOptions::default() };
    let quotes = [
        Instruction::CancelAll { market: None },
        Instruction::ProtectGroup { group: GROUP, protection },
        Instruction::GroupSwitch { group: GROUP, after: Some(Span::seconds(10)) },
        Instruction::place(order(Side::Buy, 3), options),
        Instruction::place(order(Side::Buy, 3), options),
    ];
    vec![at_venue(LONG, batch(quotes)), at_venue(SHORT, trade(Side::Sell, 5))]
}

/// Both traders fill in two markets in one block, so that the markets share their margin.
fn two_markets() -> Vec<Step> {
    let (ids, price) = ([MARKET, MarketId(1)], Price::whole(100));
    let operation = Box::new(Operation::SetMarket { market: Market::standard(ids[1], "ETH") });
    let markets = ids.map(|market| MarketPrice { market, price }).into();
    let in_both = |side| {
        batch(ids.map(|market| Instruction::Place { order: NewOrder { market, ..order(side, 5) } }))
    };
    vec![
        at_venue(LONG, Action::Operate { operation }),
        Step::Relay,
        at_venue(REPORTER, Action::Report { markets, assets: vec![] }),
        Step::Venue(Move::Together(vec![(LONG, in_both(Side::Buy)), (SHORT, in_both(Side::Sell))])),
    ]
}

/// Otherwise a change of rules could leave a story reaching nothing.
pub(crate) fn assert_all_accepted() {
    for (story, steps) in stories().into_iter().enumerate() {
        let mut pair = Pair::trading();
        for (number, step) in steps.into_iter().enumerate() {
            for Receipt { outcome, .. } in crate::ledgers::take(&mut pair, step) {
                let is_refused = |it: &_| matches!(it, InstructionResult::Refused { .. });
                let is_accepted = match &outcome {
                    Ok(Done::Traded { results }) => !results.iter().any(is_refused),
                    other => other.is_ok(),
                };
                assert!(is_accepted, "step {number} of story {story}: {outcome:?}");
            }
        }
    }
}
