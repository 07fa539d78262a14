//! Whose turn it is in a block: start-time fair queueing (Goyal, Vin and Cheng, 1996).

use strum::VariantArray;

/// A kind of work. Each has its own share of the thread, and what one leaves goes to the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
pub enum Class {
    /// Reporters' and operators' commands.
    Prices,
    /// Proofs on links that are keeping up.
    Proofs,
    /// Proofs on the other links, which thus never delay those.
    Backlog,
    /// What nobody sent a command for, such as liquidation.
    Background,
    /// Traders' commands that [reduce risk](wire::Action::reduces_risk).
    Cancels,
    /// Traders' other commands.
    Orders,
}

pub const CLASSES: usize = Class::VARIANTS.len();

/// New proofs wait behind their link's backlog, and are promised to land in two seconds. So a backlog has
/// this many times its weight, for a burst of this many microseconds of work.
const BURST_FACTOR: f64 = 12.0;
const BURST_MAX: f64 = 3_000_000.0;
/// The part of the time without a backlog that is saved for the next burst. So no ledger can starve orders.
const BURST_REFILL: f64 = 0.1;

impl Class {
    /// Its share while every class has work. Margin depends on prices and proofs, which need little.
    /// Traders keep three quarters of the thread beside liquidation, and two thirds beside a lasting backlog.
    pub(super) fn weight(self) -> f64 {
        match self {
            Self::Prices | Self::Proofs => 4.0,
            Self::Backlog | Self::Cancels | Self::Orders => 3.0,
            Self::Background => 2.0,
        }
    }
}

#[derive(Default)]
pub struct Shares {
    /// The work that each class has had, divided by its weight.
    served: [f64; CLASSES],
    /// Where the newest turn began on that scale.
    virtual_now: f64,
    /// How much of a burst is used up.
    burst: f64,
}

impl Shares {
    #[cfg(test)]
    pub fn after_burst() -> Self {
        Self { burst: BURST_MAX, ..Self::default() }
    }

    /// Which of the classes that are `waiting` goes next.
    pub fn next(&self, waiting: impl Fn(Class) -> bool) -> Option<Class> {
        let waiting = Class::VARIANTS.iter().copied().filter(|class| waiting(*class));
        waiting.min_by(|a, b| self.start_of(*a).total_cmp(&self.start_of(*b)))
    }

    /// The work that `class` has had ahead of its share.
    pub fn lead(&self, class: Class) -> f64 {
        (self.start_of(class) - self.virtual_now) * class.weight()
    }

    pub fn take_turn(&mut self, class: Class, work: f64) {
        self.virtual_now = self.start_of(class);
        self.borrow(class, work);
    }

    /// Counts work out of turn, for which the class will sit out later turns.
    pub fn borrow(&mut self, class: Class, work: f64) {
        let mut weight = class.weight();
        if class == Class::Backlog && self.burst < BURST_MAX {
            self.burst += work;
            weight *= BURST_FACTOR;
        }
        self.served[class as usize] = self.start_of(class) + work / weight;
    }

    /// No link has had a backlog for this `time`.
    pub fn rest(&mut self, time: f64) {
        self.burst = (self.burst - time * BURST_REFILL).max(0.0);
    }

    /// Where a class's next turn begins. One that was idle has saved nothing up.
    fn start_of(&self, class: Class) -> f64 {
        self.served[class as usize].max(self.virtual_now)
    }
}

#[test]
fn a_backlog_has_most_turns_until_its_burst_is_spent_and_again_after_a_rest() {
    // Of the next 130 turns of 10 ms, beside orders.
    let turns = |shares: &mut Shares| {
        let classes = std::iter::repeat_with(|| {
            let class = shares.next(|it| matches!(it, Class::Backlog | Class::Orders)).unwrap();
            shares.take_turn(class, 10_000.0);
            class
        });
        classes.take(130).filter(|class| *class == Class::Backlog).count()
    };
    let mut shares = Shares::default();
    let [first, second, _, fourth] = [(); 4].map(|()| turns(&mut shares));
    assert_eq!([first, second, fourth], [120, 120, 65]);
    shares.rest(60_000_000.0);
    assert!(turns(&mut shares) >= 120);
}
