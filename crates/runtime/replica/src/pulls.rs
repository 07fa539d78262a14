//! The leader's count of the batches that each follower has asked to attest.
//!
//! This is credit-based flow control. A follower says how much room it has once a `pace`, and each
//! attestation asks for one batch more. Either counts only if it comes in time. So a follower that
//! is far, slow or gone runs out of credit, and nobody has to decide that it has failed.
//!
//! There is no I/O here. Times are boot-time microseconds.

use std::collections::BTreeMap;

use consensus::Seat;
use tokio::sync::oneshot;
use wire::{KEYS, Signature};

/// The most batches that one follower has at a time.
pub const BATCHES_MAX: u8 = 4;
/// A longer round trip would add too much to an order's time. Zones of one region are within it.
const ROUND_TRIP_MAX: u64 = 3_000;

pub type Answer = oneshot::Receiver<Signature>;

#[derive(Default)]
pub struct Pulls {
    /// By seat.
    credit: [u8; KEYS],
    last_seat: usize,
    last_batch: u64,
    unanswered: BTreeMap<(Seat, u64), oneshot::Sender<Signature>>,
}

impl Pulls {
    /// `seat` has said, after that `round_trip`, that it has room for so many `batches`.
    pub fn hear(&mut self, seat: Seat, batches: u8, round_trip: u64) {
        if round_trip <= ROUND_TRIP_MAX {
            self.credit[usize::from(seat)] = batches.min(BATCHES_MAX);
        }
    }

    /// Gives the next batch a number, and the follower with the most credit. Equals take turns.
    pub fn take(&mut self) -> Option<(Seat, u64, Answer)> {
        let turns = (1..=KEYS).rev().map(|ahead| (self.last_seat + ahead) % KEYS);
        let seat = turns.max_by_key(|seat| self.credit[*seat])?;
        self.credit[seat] = self.credit[seat].checked_sub(1)?;
        (self.last_seat, self.last_batch) = (seat, self.last_batch + 1);
        let (sender, answer) = oneshot::channel();
        self.unanswered.retain(|_, sender| !sender.is_closed());
        self.unanswered.insert((seat as Seat, self.last_batch), sender);
        Some((seat as Seat, self.last_batch, answer))
    }

    /// Passes on an attestation, if its batch went to `seat` and still waits for it.
    pub fn answer(&mut self, seat: Seat, batch: u64, signature: Signature) {
        if self.unanswered.remove(&(seat, batch)).is_some_and(|it| it.send(signature).is_ok()) {
            let credit = &mut self.credit[usize::from(seat)];
            *credit = BATCHES_MAX.min(*credit + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIGNATURE: Signature = Signature([0; 64]);

    fn seats_until_spent(pulls: &mut Pulls) -> Vec<Seat> {
        std::iter::from_fn(|| pulls.take()).map(|(seat, ..)| seat).collect()
    }

    #[test]
    fn near_followers_take_turns_and_none_gets_more_than_the_limit() {
        let mut pulls = Pulls::default();
        pulls.hear(1, u8::MAX, 0);
        pulls.hear(2, BATCHES_MAX, ROUND_TRIP_MAX + 1);
        pulls.hear(3, BATCHES_MAX, ROUND_TRIP_MAX);
        assert_eq!(seats_until_spent(&mut pulls), [1, 3].repeat(BATCHES_MAX.into()));
    }

    #[test]
    fn only_a_timely_answer_from_the_follower_that_was_asked_pulls_another_batch() {
        let mut pulls = Pulls::default();
        pulls.hear(1, 2, 0);
        let ((_, timely, mut answer), (_, late, given_up)) =
            (pulls.take().unwrap(), pulls.take().unwrap());
        drop(given_up);
        pulls.answer(2, timely, SIGNATURE);
        pulls.answer(1, late, SIGNATURE);
        assert!(answer.try_recv().is_err() && pulls.take().is_none());
        pulls.answer(1, timely, SIGNATURE);
        pulls.answer(1, timely, SIGNATURE);
        assert_eq!((answer.try_recv(), seats_until_spent(&mut pulls)), (Ok(SIGNATURE), vec![1]));
    }
}
