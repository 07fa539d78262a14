//! What a caller of version 2, such as Tidewater 0.2.0, gets in place of a variant that it lacks.
//!
//! Refusals, views and responses have a general rule here, so a new one needs no change. Any other
//! new variant needs its own: the old variant that is nearest in meaning. An event may be left out
//! only if the caller's picture of its account stays right without it.

#[cfg(test)]
mod layouts;
#[cfg(test)]
mod tests;

use borsh::BorshSerialize;

use super::Response;
use crate::*;

/// How many variants each of these enums has in version 2.
const RESPONSES: u8 = 17;
const VIEWS: u8 = 23;
const REFUSALS: u8 = 59;
const ORDER_CHANGES: u8 = 18;

pub(super) fn response(response: &mut Response) {
    let is_known = match response {
        Response::View { view, .. } | Response::Snapshot { view, .. } => number_of(view) < VIEWS,
        _ => number_of(response) < RESPONSES,
    };
    match response {
        // Only a call that version 2 does not have gets such an answer.
        _ if !is_known => {
            let cause = "this call needs version 3 of the stream; greet with that version";
            *response = Response::Refused(Refusal::invalid(cause));
        }
        Response::Refused(it) => refusal(it),
        Response::Receipt(it) => receipt(it),
        Response::View { view: it, .. } | Response::Snapshot { view: it, .. } => view(it),
        // An update that is left empty is still sent, because its reader counts them.
        Response::Update { events, .. } => events.retain_mut(event),
        _ => {}
    }
}

pub(super) fn receipt(receipt: &mut Receipt) {
    match &mut receipt.outcome {
        Ok(it) => done(it),
        Err(it) => refusal(it),
    }
}

fn done(done: &mut Done) {
    if let Done::PartlyReported { .. } = done {
        *done = Done::Accepted;
    }
    match done {
        Done::Traded { results } => {
            for result in results {
                if let InstructionResult::Refused { refusal: it } = result {
                    refusal(it);
                }
            }
        }
        Done::Released { seizures, .. } => seizures.iter_mut().for_each(seizure),
        Done::DebtPaid { seizure: it, .. } => seizure(it),
        _ => {}
    }
}

fn view(view: &mut View) {
    match view {
        View::Outcome(Some(it)) => receipt(it),
        View::Account(it) => account(it),
        View::Preview(preview) => {
            account(&mut preview.before);
            account(&mut preview.after);
            preview.done.iter_mut().for_each(done);
            preview.refusal.iter_mut().for_each(refusal);
        }
        _ => {}
    }
}

fn account(account: &mut Account) {
    account.seizures.iter_mut().for_each(seizure);
}

/// Returns whether the event is sent at all.
fn event(event: &mut Event) -> bool {
    match event {
        Event::ReleaseRefused { refusal: it, .. } => refusal(it),
        Event::Seizure { seizure: it, .. } | Event::SeizureSettled { seizure: it, .. } => {
            seizure(it)
        }
        // No real payout has this id.
        Event::Cash { reason: reason @ CashReason::Transfer { .. }, .. } => {
            *reason = CashReason::Payout { payout: PayoutId(0) }
        }
        // A payout shows whatever goes back.
        Event::HeldSettled { .. } => return false,
        Event::Preferred { .. } | Event::MarginCall { .. } => return false,
        // Each order that these concern has events of its own.
        Event::BracketLeg { .. } | Event::GroupCancelled { .. } | Event::GroupProtected { .. } => {
            return false;
        }
        Event::Order { order, change, .. } if number_of(change) >= ORDER_CHANGES => {
            let is_gone = order.order.size == Size::ZERO;
            *change = if is_gone { OrderChange::Cancelled } else { OrderChange::Amended };
        }
        Event::OrdersVoided { change, .. } if number_of(change) >= ORDER_CHANGES => {
            *change = OrderChange::Cancelled;
        }
        _ => {}
    }
    true
}

fn seizure(seizure: &mut Seizure) {
    if seizure.reason == SeizureReason::Held {
        seizure.reason = SeizureReason::Lapse;
    }
}

/// A new refusal keeps its message, and whether it is worth trying again.
pub(super) fn refusal(refusal: &mut Refusal) {
    if number_of(refusal) >= REFUSALS {
        *refusal = match refusal.is_retryable() {
            true => Refusal::unavailable(&refusal),
            false => Refusal::invalid(&refusal),
        };
    }
}

/// The number of an enum's variant, which is the first byte of its encoding.
fn number_of(value: &impl BorshSerialize) -> u8 {
    let mut first = [0];
    // The encoder stops with an error once that byte is full.
    _ = value.serialize(&mut &mut first[..]);
    first[0]
}
