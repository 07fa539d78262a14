//! Which follower the leader asks to attest the next batch.
//!
//! This is credit-based flow control. A follower says how much room it has once a `pace`, and each
//! attestation asks for one batch more. So one that is gone runs out of credit, and nobody has to
//! decide that it has failed.
//!
//! Load makes every answer late, and must not be taken for distance or for a fault: a batch that goes
//! unattested adds four checks to that load. So distance is judged by the least recent round trip, as
//! in BBR, and slowness by comparison with the other followers.
//!
//! There is no I/O here. Times are boot-time microseconds.

use std::collections::BTreeMap;

use consensus::Seat;
use tokio::sync::oneshot;
use wire::{KEYS, Signature};

/// The most batches that one follower has at a time.
pub const BATCHES_MAX: u8 = 6;
/// A longer round trip would add too much to an order's time. Zones of one region are within it.
const ROUND_TRIP_MAX: u64 = 3_000;
/// A follower counts as near for this long after such a round trip. That is a hundred tries by default.
const NEAR_MEMORY: u64 = 10_000_000;
/// A follower is passed over while it takes this much longer than twice the time of the quickest.
const DELAY_SLACK: u64 = 2_000;
/// The newest answer is one part in this many of a follower's delay. An offer takes off as much, so
/// that one which was passed over is tried again.
const SMOOTHING: u64 = 8;
/// No answer counts as later than this, so that a follower which was away is soon asked again.
const DELAY_MAX: u64 = 20_000;

pub type Answer = oneshot::Receiver<Signature>;

#[derive(Default)]
pub struct Pulls {
    /// By seat.
    followers: [Follower; KEYS],
    last_seat: usize,
    last_batch: u64,
}

#[derive(Default)]
struct Follower {
    credit: u8,
    near_until: u64,
    /// How long its attestations have been taking.
    delay: u64,
    /// By number, with the time at which each was sent.
    unanswered: BTreeMap<u64, (u64, oneshot::Sender<Signature>)>,
}

impl Follower {
    fn note_round_trip(&mut self, began: u64, now: u64) {
        if now.saturating_sub(began) <= ROUND_TRIP_MAX {
            self.near_until = now + NEAR_MEMORY;
        }
    }

    fn note_delay(&mut self, sent_at: u64, now: u64) {
        self.delay = (self.delay * (SMOOTHING - 1) + DELAY_MAX.min(now - sent_at)) / SMOOTHING;
    }

    /// How long the next batch would take, if it may have one.
    fn expected_delay(&self, now: u64) -> Option<u64> {
        let oldest = self.unanswered.values().next().map_or(now, |(sent_at, _)| *sent_at);
        (self.credit > 0 && now < self.near_until).then(|| self.delay.max(now - oldest))
    }
}

impl Pulls {
    /// `seat` has room for so many `batches`, in answer to a question that was `asked_at`.
    pub fn hear(&mut self, seat: Seat, batches: u8, asked_at: u64, now: u64) {
        let follower = &mut self.followers[usize::from(seat)];
        follower.note_round_trip(asked_at, now);
        follower.credit = batches.min(BATCHES_MAX);
        follower.delay -= follower.delay / SMOOTHING;
        let given_up = Vec::from_iter(follower.unanswered.extract_if(.., |_, it| it.1.is_closed()));
        given_up.into_iter().for_each(|(_, (sent_at, _))| follower.note_delay(sent_at, now));
    }

    /// Gives the next batch a number, and the prompt follower with the most credit. Equals take turns.
    pub fn take(&mut self, now: u64) -> Option<(Seat, u64, Answer)> {
        let delays = self.followers.each_ref().map(|it| it.expected_delay(now));
        let delay_max = 2 * delays.iter().flatten().min()? + DELAY_SLACK;
        let turns = (1..=KEYS).rev().map(|ahead| (self.last_seat + ahead) % KEYS);
        let prompt = turns.filter(|seat| delays[*seat].is_some_and(|it| it <= delay_max));
        let seat = prompt.max_by_key(|seat| self.followers[*seat].credit)?;
        (self.last_seat, self.last_batch) = (seat, self.last_batch + 1);
        let (follower, (sender, answer)) = (&mut self.followers[seat], oneshot::channel());
        follower.credit -= 1;
        follower.unanswered.insert(self.last_batch, (now, sender));
        Some((seat as Seat, self.last_batch, answer))
    }

    /// Passes on an attestation, if its batch went to `seat`. One that comes too late pulls no more.
    pub fn answer(&mut self, seat: Seat, batch: u64, signature: Signature, now: u64) {
        let follower = &mut self.followers[usize::from(seat)];
        let Some((sent_at, sender)) = follower.unanswered.remove(&batch) else { return };
        follower.note_round_trip(sent_at, now);
        follower.note_delay(sent_at, now);
        if sender.send(signature).is_ok() {
            follower.credit = BATCHES_MAX.min(follower.credit + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIGNATURE: Signature = Signature([0; 64]);
    const PACE: u64 = 100_000;

    fn seats_until_spent(pulls: &mut Pulls, now: u64) -> Vec<Seat> {
        std::iter::from_fn(|| pulls.take(now)).map(|(seat, ..)| seat).collect()
    }

    /// Sends a batch each millisecond of these `paces`, to followers that take the `delays` over every
    /// answer. Returns how many each seat got. The leader's own counts those that nobody took.
    fn shares(pulls: &mut Pulls, paces: std::ops::Range<u64>, delays: [u64; KEYS]) -> [u64; KEYS] {
        let (mut shares, mut flying) = ([0; KEYS], vec![]);
        for now in (paces.start * PACE..paces.end * PACE).step_by(1_000) {
            for seat in (1..KEYS).filter(|seat| now % PACE == delays[*seat]) {
                pulls.hear(seat as Seat, BATCHES_MAX, now - delays[seat], now);
            }
            for (_, (seat, batch, _waiting)) in flying.extract_if(.., |(due, _)| *due <= now) {
                pulls.answer(seat, batch, SIGNATURE, now);
            }
            let taken = pulls.take(now);
            let seat = taken.as_ref().map_or(0, |it| usize::from(it.0));
            shares[seat] += 1;
            flying.extend(taken.map(|it| (now + delays[seat], it)));
        }
        for (due, (seat, batch, _waiting)) in flying {
            pulls.answer(seat, batch, SIGNATURE, due);
        }
        shares
    }

    fn near_followers() -> Pulls {
        let mut pulls = Pulls::default();
        shares(&mut pulls, 0..2, [1_000; KEYS]);
        pulls
    }

    #[test]
    fn near_followers_take_turns_and_none_gets_more_than_the_limit() {
        let (mut pulls, now) = (Pulls::default(), PACE);
        pulls.hear(1, u8::MAX, now, now);
        pulls.hear(2, BATCHES_MAX, now - ROUND_TRIP_MAX - 1, now);
        pulls.hear(3, BATCHES_MAX, now - ROUND_TRIP_MAX, now);
        assert_eq!(seats_until_spent(&mut pulls, now), [1, 3].repeat(BATCHES_MAX.into()));
    }

    #[test]
    fn only_a_timely_answer_from_the_follower_that_was_asked_pulls_another_batch() {
        let mut pulls = Pulls::default();
        pulls.hear(1, 2, 0, 0);
        let ((_, timely, mut answer), (_, late, given_up)) =
            (pulls.take(0).unwrap(), pulls.take(0).unwrap());
        drop(given_up);
        pulls.answer(2, timely, SIGNATURE, 0);
        pulls.answer(1, late, SIGNATURE, 0);
        assert!(answer.try_recv().is_err() && pulls.take(0).is_none());
        pulls.answer(1, timely, SIGNATURE, 0);
        pulls.answer(1, timely, SIGNATURE, 0);
        assert_eq!((answer.try_recv(), seats_until_spent(&mut pulls, 0)), (Ok(SIGNATURE), vec![1]));
    }

    #[test]
    fn followers_that_are_all_busy_take_every_batch_until_they_have_long_seemed_far() {
        let mut pulls = near_followers();
        assert_eq!(shares(&mut pulls, 2..100, [12_000; KEYS])[0], 0);
        assert_eq!(shares(&mut pulls, 102..104, [12_000; KEYS]), [200, 0, 0, 0, 0]);
    }

    #[test]
    fn a_follower_that_is_much_slower_than_the_others_is_passed_over_until_it_recovers() {
        let mut pulls = near_followers();
        let [missed, slow, ..] = shares(&mut pulls, 2..52, [0, 12_000, 1_000, 1_000, 1_000]);
        assert!(missed == 0 && slow < 50, "{missed} missed, and {slow} of 5,000 were slow");
        shares(&mut pulls, 53..73, [1_000; KEYS]);
        assert_eq!(shares(&mut pulls, 73..74, [1_000; KEYS]), [0, 25, 25, 25, 25]);
    }
}
