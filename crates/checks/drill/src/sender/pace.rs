//! When operations are due, who sends them, and of what kind. None of it waits for an answer.

use std::time::Duration;

use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;

/// How far a kind may run behind or ahead of its share before the rest is forgiven.
const ARREARS_MAX: f64 = 200.0;
/// From about this many commands a second, the client writes only once a millisecond.
const BUSY_PER_S: f64 = 4_000.0;

/// The share of the whole that each of `ranks` has, among `count` ranked by Zipf's law.
pub fn zipf(ranks: impl Iterator<Item = u64>, count: u64, skew: f64) -> Vec<f64> {
    let weight = |rank: u64| (rank as f64 + 1.0).powf(-skew);
    let total: f64 = (0..count).map(weight).sum();
    ranks.map(|rank| weight(rank) / total).collect()
}

/// Draws places in a list by their weights.
pub struct Popularity {
    /// The sum of the weights.
    pub share: f64,
    places: WeightedIndex<f64>,
}

impl Popularity {
    pub fn new(shares: Vec<f64>) -> Self {
        let places = WeightedIndex::new(shares).expect("every sender has a trader");
        Self { share: places.total_weight(), places }
    }

    pub fn draw(&self, random: &mut SmallRng) -> usize {
        random.sample(&self.places)
    }
}

/// Evenly spaced moments.
#[derive(Clone, Copy, Debug, Default)]
pub struct Metronome {
    from: Duration,
    until: Duration,
    per_s: f64,
    /// The next beat's number, with a fraction that keeps senders out of step with each other.
    beat: f64,
}

impl Metronome {
    pub fn new(from: Duration, until: Duration, per_s: f64, phase: f64) -> Self {
        Self { from, until, per_s, beat: phase }
    }

    pub fn next(&self) -> Option<Duration> {
        let offset = Duration::try_from_secs_f64(self.beat / self.per_s).ok()?;
        self.from.checked_add(offset).filter(|due| *due < self.until)
    }

    /// When to wake for the next moment. At a busy rate that is the next whole millisecond, since
    /// wake-ups cost more than commands. No moment moves, so any delay counts in what is measured.
    pub fn next_wake(&self, now: Duration) -> Option<Duration> {
        self.next().map(|due| match due > now && self.per_s >= BUSY_PER_S {
            true => Duration::from_millis(due.as_nanos().div_ceil(1_000_000) as u64),
            false => due,
        })
    }

    /// The next moment, if it has come.
    pub fn take(&mut self, now: Duration) -> Option<Duration> {
        self.next().filter(|due| *due <= now).inspect(|_| self.beat += 1.0)
    }
}

/// Keeps four kinds of operation to their weights, though not every trader can send every kind.
#[derive(Debug, Default)]
pub struct Mix {
    shares: [f64; 4],
    arrears: [f64; 4],
}

impl Mix {
    pub fn new(weights: [f64; 4]) -> Self {
        let shares = weights.map(|weight| weight / weights.iter().sum::<f64>());
        Self { shares, arrears: shares }
    }

    /// The kinds that have a weight, the one furthest behind its share first.
    pub fn wanted(&self) -> impl Iterator<Item = usize> + use<> {
        let (mut kinds, shares) = ([0, 1, 2, 3], self.shares);
        kinds.sort_by(|a, b| self.arrears[*b].total_cmp(&self.arrears[*a]));
        kinds.into_iter().filter(move |kind| shares[*kind] > 0.0)
    }

    pub fn sent(&mut self, kind: usize) {
        self.arrears[kind] -= 1.0;
        for (arrears, share) in self.arrears.iter_mut().zip(self.shares) {
            *arrears = (*arrears + share).clamp(-ARREARS_MAX, ARREARS_MAX);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_kind_that_could_not_be_sent_for_a_while_is_made_up_for() {
        let (mut mix, mut sent) = (Mix::new([48.0, 38.0, 10.0, 4.0]), [0; 4]);
        for turn in 0..1_000 {
            let kind = mix.wanted().find(|kind| *kind != 1 || turn >= 100).unwrap();
            mix.sent(kind);
            sent[kind] += 1;
        }
        assert_eq!(sent, [480, 380, 100, 40]);
    }

    #[test]
    fn a_busy_sender_wakes_once_a_millisecond_and_sends_every_beat() {
        for (per_s, wakes) in [(12_000, 1_000), (3_000, 3_000)] {
            let mut beats =
                Metronome::new(Duration::ZERO, Duration::from_secs(1), per_s as f64, 0.5);
            let (mut now, mut woken, mut sent) = (Duration::ZERO, 0, 0);
            while let Some(wake) = beats.next_wake(now) {
                (now, woken) = (wake, woken + 1);
                sent += std::iter::from_fn(|| beats.take(now)).count();
            }
            assert_eq!((sent, woken), (per_s, wakes));
        }
    }

    #[test]
    fn a_late_sender_owes_every_beat_at_its_own_time() {
        let ms = Duration::from_millis;
        let mut beats = Metronome::new(ms(1_000), ms(2_000), 4.0, 0.5);
        assert_eq!(beats.take(ms(1_100)), None);
        let owed: Vec<_> = std::iter::from_fn(|| beats.take(ms(9_000))).collect();
        assert_eq!(owed, [1_125, 1_375, 1_625, 1_875].map(ms));
        assert_eq!(Metronome::new(ms(0), ms(1_000), 0.0, 0.0).next(), None);
    }
}
