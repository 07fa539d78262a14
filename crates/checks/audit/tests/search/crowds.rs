//! What must hold however many markets fill an account in one block.

use wire::*;

use crate::books::{Books, real};
use crate::bounds::{CENT, Change};

/// An account that added risk ends its block with that covered. It may then have closed at a loss, and
/// kept only its ratio of equity to maintenance margin.
pub fn risk_is_covered(change: &Change, key: Key, account: &Account) -> Result<(), String> {
    let own = || change.fills(key).filter(|it| it.order.is_some());
    let adds = |it: &Fill| it.position.0.signum() == it.size.0.signum();
    if change.has_operation() || !own().any(adds) || change.fills(key).any(|it| it.order.is_none())
    {
        return Ok(());
    }
    let terms = |market| {
        let it = change.after.market(market);
        [it.initial_margin, it.maintenance_margin].map(|it| real(it.wide()))
    };
    let initial = |it: &Position| {
        real(it.size.wide().abs()) * change.after.mark(it.market) * terms(it.market)[0]
    };
    let needed = if own().all(adds) {
        account.positions.iter().map(initial).sum()
    } else {
        let markets = account.positions.iter().map(|it| it.market).chain(own().map(|it| it.market));
        let ratios = markets.map(terms).map(|[initial, maintenance]| initial / maintenance);
        real(account.margin.maintenance.0) * ratios.fold(f64::INFINITY, f64::min)
    };
    let equity = real(account.margin.equity.0);
    match equity + CENT >= needed {
        true => Ok(()),
        false => Err(format!("uncovered: {key} added risk, and has {equity} for {needed}")),
    }
}

/// An account that could pay for all its orders many times over is never told that it lacks margin.
pub fn ample_margin_is_never_short(
    change: &Change,
    record: &Record,
    key: Key,
    old: &Account,
) -> Result<(), String> {
    let Change { before, after, .. } = change;
    let commands = record.block.commands.iter().zip(&record.effects.receipts);
    let (mut orders, mut is_short) = (Vec::from_iter(old.orders.iter().map(|it| it.order)), false);
    for (signed, receipt) in
        commands.filter(|it| *it.0.command.action.account(&it.0.command.signer) == key)
    {
        let (Action::Trade { instructions, .. }, Ok(Done::Traded { results })) =
            (&signed.command.action, &receipt.outcome)
        else {
            return Ok(());
        };
        for (instruction, result) in instructions.iter().zip(results) {
            match *instruction {
                Instruction::Place { order } | Instruction::PlaceWith { order, .. } => {
                    orders.push(order)
                }
                Instruction::Amend { .. } | Instruction::Modify { .. } => return Ok(()),
                _ => {}
            }
            is_short |= matches!(
                result,
                InstructionResult::Refused { refusal: Refusal::MarginShort { .. } }
            );
        }
    }
    is_short |= change.has(|event| match event {
        Event::Order { account, order, change: OrderChange::MarginShort } => {
            *account == key && orders.iter().any(|it| it.client_id == order.order.client_id)
        }
        _ => false,
    });
    let cost = |it: &NewOrder| {
        let Market { initial_margin, band, .. } = after.market(it.market);
        let chosen = old.preferences.initial_margin(it.market).unwrap_or_default();
        real(it.size.wide())
            * after.mark(it.market)
            * 2.0
            * real(initial_margin.wide().max(chosen.wide()) + band.wide())
    };
    let is_undisturbed = before.listings == after.listings
        && change.claims(key).next().is_none()
        && change.taken_back(key) == 0.0
        && old.seizures.is_empty()
        && after.risk.deficit == before.risk.deficit
        && before.links.iter().zip(&after.links).all(|(old, new)| old.bound == new.bound);
    // Once a loss is realised, no other position's gain offsets it. Each open order needs a few cents too.
    let losses: f64 = old.positions.iter().map(|it| real(it.unrealised.0).min(0.0)).sum();
    let spare = real(old.margin.free.0) + losses - orders.len() as f64;
    match is_short && is_undisturbed && spare > orders.iter().map(cost).sum() {
        true => Err(format!("ample: {key} lacked margin, with {} free", old.margin.free)),
        false => Ok(()),
    }
}

/// Compares a block with the same commands run one to a block. Only orders' ids may differ.
pub fn is_as_if_alone(
    [receipts, alone]: [&[Receipt]; 2],
    [books, books_alone]: [&Books; 2],
) -> Result<(), String> {
    let told = |receipt: &Receipt| {
        let mut outcome = receipt.outcome.clone();
        if let Ok(Done::Traded { results }) = &mut outcome {
            for result in results {
                if let InstructionResult::Placed { order, .. } = result {
                    *order = OrderId(0);
                }
            }
        }
        outcome
    };
    let outcomes = receipts.iter().map(told).zip(alone.iter().map(told));
    if let Some((place, (one, other))) = outcomes.enumerate().find(|(_, it)| it.0 != it.1) {
        return Err(format!("crowd: command {place} got {one:?}, and alone {other:?}"));
    }
    let held = |account: &Account| {
        let mut orders = Vec::from_iter(account.orders.iter().map(|it| it.order));
        orders.sort_by_key(|it| it.client_id);
        (account.margin, account.positions.clone(), orders)
    };
    let accounts = books.accounts.iter().zip(books_alone.accounts.values());
    match accounts.map(|((key, one), other)| (key, held(one), held(other))).find(|it| it.1 != it.2)
    {
        Some((key, one, other)) => Err(format!("crowd: {key} has {one:?}, and alone {other:?}")),
        None => Ok(()),
    }
}
