//! How many calls a lane may have sent and not had answered.
//!
//! A small window keeps a thin path clear of certificates that could have been joined. But after a
//! lag, thousands of short proofs are on their way, and a small window would let the receiver join
//! only that many, once a round trip. So it is as wide as the path has just shown that it can take.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// There is always room for this many calls.
const CALLS_ASSURED: usize = 32;
/// There is room for as many as were answered in this long...
const LATELY: Duration = Duration::from_millis(50);
/// ...up to this [weight](crate::recent::weight), which is about 250 short proofs.
const WEIGHT_MAX: usize = 64_000;

#[derive(Default)]
pub(crate) struct Window {
    /// The weight of each unanswered call, oldest first.
    calls: VecDeque<usize>,
    weight: usize,
    answered_at: VecDeque<Instant>,
}

impl Window {
    pub fn has_room(&mut self) -> bool {
        while self.answered_at.pop_front_if(|at| at.elapsed() > LATELY).is_some() {}
        self.calls.len() < CALLS_ASSURED
            || (self.calls.len() < self.answered_at.len() && self.weight < WEIGHT_MAX)
    }

    /// Whether more calls are unanswered than there is always room for.
    pub fn is_wide(&self) -> bool {
        self.calls.len() > CALLS_ASSURED
    }

    /// Whether the oldest unanswered call is a delivery, and not a question, which weighs nothing.
    pub fn awaits_proof(&self) -> bool {
        self.calls.front().is_some_and(|weight| *weight > 0)
    }

    pub fn sent(&mut self, weight: usize) {
        self.calls.push_back(weight);
        self.weight += weight;
    }

    /// The oldest call has its answer.
    pub fn answered(&mut self) {
        self.weight -= self.calls.pop_front().expect("only a call is answered");
        self.answered_at.push_back(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unanswered_question_is_no_stalled_delivery() {
        let mut window = Window::default();
        [0, 7].into_iter().for_each(|weight| window.sent(weight));
        assert!(!window.awaits_proof());
        window.answered();
        assert!(window.awaits_proof());
    }

    /// How many calls each round trip takes, when all are answered at its end.
    async fn rounds(weight: usize, trips_ms: &[u64]) -> Vec<usize> {
        let (mut window, mut rounds) = (Window::default(), vec![]);
        for trip in trips_ms {
            let sent =
                std::iter::from_fn(|| window.has_room().then(|| window.sent(weight))).count();
            tokio::time::advance(Duration::from_millis(*trip)).await;
            (0..sent).for_each(|_| window.answered());
            rounds.push(sent);
        }
        rounds
    }

    #[tokio::test(start_paused = true)]
    async fn quick_answers_widen_it_for_short_proofs_and_not_for_full_runs() {
        assert_eq!(rounds(256, &[5; 6]).await, [32, 32, 64, 128, 250, 250]);
        assert_eq!(rounds(256 + 4_096, &[5; 6]).await, [CALLS_ASSURED; 6]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_path_never_widens_it_and_a_lull_narrows_it_again() {
        assert_eq!(rounds(256, &[60; 6]).await, [CALLS_ASSURED; 6]);
        let mut window = Window::default();
        (0..200).for_each(|_| window.sent(256));
        (0..160).for_each(|_| window.answered());
        assert!(window.has_room() && window.is_wide());
        tokio::time::advance(2 * LATELY).await;
        assert!(!window.has_room());
    }
}
