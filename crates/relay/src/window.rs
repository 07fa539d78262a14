//! How many calls a lane may have sent and not had answered.
//!
//! A small window keeps a thin path clear of certificates that could have been joined. But after a
//! lag, thousands of short proofs are on their way, and a small window would let the receiver join
//! only that many, once a round trip. So it widens for as long as answers are prompt.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// There is always room for this many calls.
const CALLS_ASSURED: usize = 32;
/// There is room for more while none has waited this long...
const PROMPT: Duration = Duration::from_millis(25);
/// ...up to this [weight](crate::recent::weight): about 500 short proofs, or 30 full runs.
const WEIGHT_MAX: usize = 128_000;

#[derive(Default)]
pub(crate) struct Window {
    /// When each call was sent, oldest first, and its weight.
    calls: VecDeque<(Instant, usize)>,
    weight: usize,
}

impl Window {
    pub fn has_room(&self) -> bool {
        self.calls.len() < CALLS_ASSURED
            || (self.weight < WEIGHT_MAX && self.calls[0].0.elapsed() < PROMPT)
    }

    pub fn sent(&mut self, weight: usize) {
        self.calls.push_back((Instant::now(), weight));
        self.weight += weight;
    }

    /// The oldest call has its answer.
    pub fn answered(&mut self) {
        self.weight -= self.calls.pop_front().map_or(0, |(_, weight)| weight);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill(window: &mut Window, weight: usize) -> usize {
        std::iter::from_fn(|| window.has_room().then(|| window.sent(weight))).count()
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_of_short_proofs_widens_it_and_full_runs_do_not() {
        assert_eq!(fill(&mut Window::default(), 256), 500);
        assert_eq!(fill(&mut Window::default(), 256 + 4_096), CALLS_ASSURED);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_answer_narrows_it_until_the_path_has_cleared() {
        let mut window = Window::default();
        (0..100).for_each(|_| window.sent(256));
        tokio::time::advance(PROMPT).await;
        (0..60).for_each(|_| window.answered());
        assert_eq!(fill(&mut window, 256), 0);
        (0..30).for_each(|_| window.answered());
        assert_eq!(fill(&mut window, 256), 22);
        (0..10).for_each(|_| window.answered());
        assert_eq!(fill(&mut window, 256), 478);
    }
}
