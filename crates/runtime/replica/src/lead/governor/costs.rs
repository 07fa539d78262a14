//! What a step of each kind takes to execute on this replica, learned from the blocks that it runs.

use ledger::Work;

use super::{CLASSES, Class};

/// Bounds on a step's cost, in microseconds. They are wide of any real one, and only keep a spell of
/// odd blocks from being remembered for long.
const COST_MIN: f64 = 0.1;
const COST_MAX: f64 = 25.0;
/// Commands that are refused take almost no time, but the next ones may each meet ten makers.
const COMMAND_COST_MIN: f64 = 0.4;
/// A block's own cost is learned as that of this many steps.
const STEPS_OF_BLOCK: u32 = 16;
/// What a new leader assumes, in microseconds. It suits a slow machine.
const FIRST_GUESS: f64 = 4.0;
/// That guess counts as this many steps seen, so one large block corrects it if it is too low.
const FIRST_GUESS_STEPS: f64 = 64.0;
/// The weight of the newest block. A change of workload is learned in about ten.
const GAIN: f64 = 0.25;
/// A block counts as at most this many times slower than expected. The thread may have been preempted.
const SURPRISE_MAX: f64 = 4.0;
/// A kind of background work that is alone may use at least this part of an allowance.
const ALLOWANCE_USED_MIN: f64 = 1.0 / 3.0;
/// A block's own cost is a small part of most blocks, so it takes about this many to learn.
const BLOCKS_TO_LEARN: u32 = 512;

pub struct Costs {
    /// Microseconds for a command's step, a proven message, a step of background work, a block
    /// itself, and a step of matching.
    steps: [f64; 5],
    /// How many steps of each kind those rest on.
    seen: [f64; 5],
    /// Each class's commands in recent blocks.
    recent: [Commands; CLASSES],
    /// The part of an allowance that is used while background work is left. The rules keep some
    /// back for each kind of it.
    allowance_used: f64,
}

/// A class's commands, their steps, and those of the matching that they turned out to cause.
#[derive(Clone, Copy, Default)]
pub struct Commands {
    pub count: f64,
    pub steps: f64,
    pub matching: f64,
}

impl Default for Costs {
    fn default() -> Self {
        Self {
            steps: [FIRST_GUESS; 5],
            seen: [FIRST_GUESS_STEPS; 5],
            recent: Default::default(),
            allowance_used: 1.0,
        }
    }
}

impl Costs {
    /// What an average step takes, with the matching that it causes.
    pub fn of_step(&self, class: Class) -> f64 {
        self.without_matching(class)
            + self.recent_matching(class) / self.recent[class as usize].steps.max(1.0)
    }

    fn without_matching(&self, class: Class) -> f64 {
        let [command, message, background, ..] = self.steps;
        match class {
            Class::Prices | Class::Cancels | Class::Orders => command.max(COMMAND_COST_MIN),
            Class::Proofs | Class::Backlog => message,
            // A search for breaches has very quick steps, and turns without warning into seizures,
            // which each take about as long as a message.
            Class::Background => background.max(message / 2.0) * self.allowance_used,
        }
    }

    /// What one command or proof of so many `steps` takes. A single order may meet as many makers as a
    /// batch, so each command is expected to cause the same matching.
    pub fn of_item(&self, class: Class, steps: usize) -> f64 {
        steps as f64 * self.without_matching(class)
            + self.recent_matching(class) / self.recent[class as usize].count.max(1.0)
    }

    fn recent_matching(&self, class: Class) -> f64 {
        self.steps[4] * self.recent[class as usize].matching
    }

    /// What a block takes whatever it holds.
    pub fn of_block(&self) -> f64 {
        self.steps[3] * f64::from(STEPS_OF_BLOCK)
    }

    /// The same, but nothing while it is still mostly a guess.
    pub fn overhead_seen(&self) -> f64 {
        if self.seen[3] < f64::from(BLOCKS_TO_LEARN * STEPS_OF_BLOCK) {
            0.0
        } else {
            self.of_block()
        }
    }

    /// A block left background work undone, and `used` that much of its `allowance`.
    pub fn learn_allowance(&mut self, used: u32, allowance: u32) {
        let part = (f64::from(used) / f64::from(allowance.max(1))).clamp(ALLOWANCE_USED_MIN, 1.0);
        self.allowance_used += (part - self.allowance_used) * GAIN;
    }

    /// Blames each kind of step for the error, in proportion to its part in the block.
    pub fn learn(&mut self, work: &Work, commands: &[Commands; CLASSES], took: u64) {
        for (recent, new) in self.recent.iter_mut().zip(commands).filter(|(_, it)| it.steps > 0.0) {
            recent.count += (new.count - recent.count) * GAIN;
            recent.steps += (new.steps - recent.steps) * GAIN;
            recent.matching += (new.matching - recent.matching) * GAIN;
        }
        let matching = commands.iter().map(|it| it.matching).sum::<f64>() as u32;
        let steps = [work.commands, work.messages, work.background, STEPS_OF_BLOCK, matching]
            .map(f64::from);
        let expected: f64 = steps.iter().zip(self.steps).map(|(steps, cost)| steps * cost).sum();
        let error = (took as f64 / expected).min(SURPRISE_MAX) - 1.0;
        for ((cost, seen), steps) in self.steps.iter_mut().zip(&mut self.seen).zip(steps) {
            *seen += steps;
            let gain = if error > 0.0 { GAIN.max(steps / *seen) } else { GAIN };
            let learned = *cost * (1.0 + gain * error * steps * *cost / expected);
            *cost = learned.clamp(COST_MIN, COST_MAX);
        }
    }
}
