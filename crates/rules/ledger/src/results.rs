//! Confirming seizures together. The rules send and receive results one by one, and the frame joins
//! them in between, so that fewer messages are hashed, carried and logged.

use wire::{JOINED_RESULTS_MAX, LedgerId, Message, SeizureId};

/// Joins each run of executed results, for the peers that `can_read` that. The order is kept.
pub(crate) fn join(sent: &mut Vec<(LedgerId, Message)>, can_read: impl Fn(LedgerId) -> bool) {
    sent.dedup_by(|(to, next), (last_to, last)| match *next {
        Message::SeizureResult { seizure, executed: true } => {
            to == last_to && can_read(*to) && append(last, seizure)
        }
        _ => false,
    });
}

/// Returns whether `message` could take one more executed result.
fn append(message: &mut Message, next: SeizureId) -> bool {
    match message {
        &mut Message::SeizureResult { seizure, executed: true } => {
            *message = Message::SeizuresExecuted { seizures: vec![seizure, next] };
        }
        Message::SeizuresExecuted { seizures } if seizures.len() < JOINED_RESULTS_MAX => {
            seizures.push(next)
        }
        _ => return false,
    }
    true
}
