//! Whether execution has time to spare. Times are boot-time microseconds.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

const JUDGED_OVER: u64 = 1_000_000;

pub struct Strain {
    /// Set if executing took more than half of the last period.
    is_high: Arc<AtomicBool>,
    began: u64,
    worked: u64,
}

impl Strain {
    pub fn new(is_high: Arc<AtomicBool>, now: u64) -> Self {
        Self { is_high, began: now, worked: 0 }
    }

    pub fn executed(&mut self, took: u64, now: u64) {
        self.worked += took;
        let elapsed = now - self.began;
        if elapsed >= JUDGED_OVER {
            self.is_high.store(2 * self.worked > elapsed, Relaxed);
            (self.began, self.worked) = (now, 0);
        }
    }
}

#[test]
fn strain_is_judged_by_whole_seconds() {
    let mut strain = Strain::new(Arc::default(), 0);
    let verdicts = [400, 200, 0, 100, 450, 40].into_iter().zip(1..).map(|(took_ms, half)| {
        strain.executed(1_000 * took_ms, 500_000 * half);
        strain.is_high.load(Relaxed)
    });
    assert_eq!(Vec::from_iter(verdicts), [false, true, true, false, false, false]);
}
