//! Cancels that remove nothing.
//!
//! Cancels go first, and only execution can tell whether one names an order. So void ones are paid for
//! afterwards. Their sender waits longer among cancellers, and while most cancels are void, the whole
//! kind has fewer turns. The two are in proportion, so a real cancel has no smaller a share for it.

use wire::{Done, InstructionResult, Outcome};

use crate::senders::Kind;

/// What a void step costs in turns. A flood of them gets a quarter of the steps that orders get.
pub const VOID_COST: u64 = 4 * Kind::Order.cost();
/// The same for an account while orders are being shed, since it may be cancelling those. It is what they
/// would have cost, so that getting orders shed buys no more turns than sending them.
pub const SHED_COST: u64 = Kind::Order.cost();
/// About this many steps of cancels are remembered: a few of the largest batches.
const MEMORY_STEPS: f64 = 512.0;

#[derive(Default)]
pub struct Voids {
    /// Of recent cancels' steps.
    part: f64,
}

impl Voids {
    /// Notes the `outcome` of a cancel of so many `steps`, and returns how many of them were void.
    /// If all were like those, a step of any cancel would have this `cost`.
    pub fn note(&mut self, steps: usize, outcome: &Outcome, cost: u64) -> usize {
        let is_real = |it: &&_| matches!(it, InstructionResult::Cancelled { orders: 1.. });
        let void = match outcome {
            Ok(Done::Traded { results }) => {
                steps.saturating_sub(results.iter().filter(is_real).count())
            }
            _ => steps,
        };
        let weight = (1.0 + cost as f64 / VOID_COST as f64) / 2.0;
        self.part +=
            (weight * void as f64 - self.part * steps as f64) / MEMORY_STEPS.max(steps as f64);
        void
    }

    /// What a step of any cancel now costs in turns. Honest cancels often lose a race with a fill, so
    /// it rises only once half are void.
    pub fn cancel_cost(&self) -> u64 {
        let excess = 2.0 * self.part - 1.0;
        Kind::Cancel.cost().max((excess * VOID_COST as f64).round() as u64)
    }
}

#[test]
fn cancels_cost_more_only_while_most_are_void() {
    let mut voids = Voids::default();
    let cost_after = |real: usize| {
        let result = |place| InstructionResult::Cancelled { orders: u32::from(place < real) };
        let outcome = Ok(Done::Traded { results: (0..100).map(result).collect() });
        (0..50).for_each(|_| assert_eq!(voids.note(100, &outcome, VOID_COST), 100 - real));
        voids.cancel_cost()
    };
    assert_eq!([100, 50, 25, 0, 90].map(cost_after), [1, 1, 8, 16, 1]);
}
