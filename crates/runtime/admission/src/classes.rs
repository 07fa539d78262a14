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

/// Background work that a block has left undone.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Arrears {
    None,
    Liquidation,
    /// Nothing fills until it is done.
    Pause,
}

pub const CLASSES: usize = Class::VARIANTS.len();

/// New proofs wait behind their link's backlog, and are promised to land in two seconds. So from when this
/// many steps wait until none does, orders have their weight divided by `GIVE_WAY`.
const LARGE_BACKLOG_STEPS: usize = 1 << 15;
const GIVE_WAY: f64 = 12.0;
/// They give way to this many microseconds of the backlog's work at most. That allowance comes back
/// at `REFILL` of the time without a backlog, so no ledger can starve orders.
const GIVEN_MAX: f64 = 3_000_000.0;
const REFILL: f64 = 0.1;

/// Background work counts this many times its weight in a pause, or while liquidation is losing ground.
/// It then has three quarters of the thread beside traders. See journal/losses-by-market.md.
const CATCH_UP: f64 = 9.0;
/// Backlogs then count this many times theirs, which keeps their share as it was, so only traders give way.
/// The results of all those seizures make a backlog themselves, and top-ups wait behind them.
const BACKLOG_CATCH_UP: f64 = 3.0;
/// How many microseconds liquidation may be in arrears first. A burst of breaches is cleared sooner, and
/// a steep slide takes several times as long to turn a breach into a bankruptcy.
const ARREARS_MAX: u64 = 1_000_000;

impl Class {
    /// Its share while every class has work. Margin depends on prices and proofs, which come in bursts.
    /// Traders keep three quarters of the thread beside liquidation, and two thirds beside a lasting backlog.
    pub fn weight(self) -> f64 {
        match self {
            Self::Prices | Self::Proofs => 12.0,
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
    has_large_backlog: bool,
    /// The backlogs' work to which orders have lately given way.
    given: f64,
    /// Since when background work has been in arrears, and whether that is too long.
    arrears_since: Option<u64>,
    is_catching_up: bool,
}

impl Shares {
    /// Which of the classes that are `waiting` goes next.
    pub fn next(&self, waiting: impl Fn(Class) -> bool) -> Option<Class> {
        let waiting = Class::VARIANTS.iter().copied().filter(|class| waiting(*class));
        waiting.min_by(|a, b| self.start_of(*a).total_cmp(&self.start_of(*b)))
    }

    /// The work that `class` has had ahead of its share.
    pub fn lead(&self, class: Class) -> f64 {
        (self.start_of(class) - self.virtual_now) * class.weight()
    }

    /// Whether background work has been in arrears for too long.
    pub fn is_catching_up(&self) -> bool {
        self.is_catching_up
    }

    pub fn take_turn(&mut self, class: Class, work: f64) {
        self.virtual_now = self.start_of(class);
        self.borrow(class, work);
    }

    /// Counts work out of turn, for which the class will sit out later turns.
    pub fn borrow(&mut self, class: Class, work: f64) {
        let mut weight = class.weight();
        match class {
            Class::Background if self.is_catching_up => weight *= CATCH_UP,
            Class::Backlog if self.is_catching_up => weight *= BACKLOG_CATCH_UP,
            _ => {}
        }
        if self.has_large_backlog && self.given < GIVEN_MAX {
            match class {
                Class::Backlog => self.given += work,
                Class::Orders => weight /= GIVE_WAY,
                _ => {}
            }
        }
        self.served[class as usize] = self.start_of(class) + work / weight;
    }

    /// Backlogs hold this many `steps`, at that `time` since the last block.
    pub fn note_backlog(&mut self, steps: usize, time: f64) {
        self.has_large_backlog =
            steps >= LARGE_BACKLOG_STEPS || self.has_large_backlog && steps > 0;
        if steps == 0 {
            self.given = (self.given - time * REFILL).max(0.0);
        }
    }

    /// The block that has just been executed left these `arrears`.
    pub fn note_arrears(&mut self, arrears: Arrears, now: u64) {
        let since = *self.arrears_since.get_or_insert(now);
        self.is_catching_up = match arrears {
            Arrears::None => false,
            Arrears::Liquidation => self.is_catching_up || now - since >= ARREARS_MAX,
            Arrears::Pause => true,
        };
        self.arrears_since.take_if(|_| arrears == Arrears::None);
    }

    /// Where a class's next turn begins. One that was idle has saved nothing up.
    fn start_of(&self, class: Class) -> f64 {
        self.served[class as usize].max(self.virtual_now)
    }
}

#[test]
fn orders_alone_give_way_to_a_large_backlog_and_only_for_a_while() {
    use Class::{Backlog, Cancels, Orders};
    // The percentage that each has of the next 2 s, in turns of 1 ms.
    let percentages = |shares: &mut Shares| {
        let mut turns = [0; CLASSES];
        for _ in 0..2_000 {
            let class = shares.next(|it| [Backlog, Cancels, Orders].contains(&it)).unwrap();
            shares.take_turn(class, 1_000.0);
            turns[class as usize] += 1;
        }
        [Backlog, Cancels, Orders].map(|class| (turns[class as usize] + 10) / 20)
    };
    let mut shares = Shares::default();
    shares.note_backlog(LARGE_BACKLOG_STEPS - 1, 0.0);
    assert_eq!(percentages(&mut shares), [33, 33, 33]);
    shares.note_backlog(LARGE_BACKLOG_STEPS, 0.0);
    shares.note_backlog(1, 0.0);
    let [first, .., fifth] = [(); 5].map(|()| percentages(&mut shares));
    assert_eq!([first, fifth], [[48, 48, 4], [33, 33, 33]]);
    shares.note_backlog(0, 30_000_000.0);
    shares.note_backlog(LARGE_BACKLOG_STEPS, 0.0);
    assert_eq!(percentages(&mut shares), [48, 48, 4]);
}

#[test]
fn traders_give_way_to_a_pause_at_once_and_to_liquidation_that_stays_behind() {
    use Class::{Background, Cancels, Orders};
    let mut shares = Shares::default();
    let mut percentage_after = |arrears, millis: u64| {
        shares.note_arrears(arrears, 1_000 * millis);
        let turns = (0..2_000).filter(|_| {
            let class = shares.next(|it| [Background, Cancels, Orders].contains(&it)).unwrap();
            shares.take_turn(class, 1_000.0);
            class == Background
        });
        (turns.count() + 10) / 20
    };
    let blocks = [
        (Arrears::Liquidation, 0, 25),
        (Arrears::None, 900, 25),
        (Arrears::Liquidation, 1_000, 25),
        (Arrears::Liquidation, 1_999, 25),
        (Arrears::Liquidation, 2_000, 75),
        (Arrears::None, 2_001, 25),
        (Arrears::Pause, 2_002, 75),
        (Arrears::Liquidation, 2_003, 75),
    ];
    for (arrears, millis, expected) in blocks {
        assert_eq!(percentage_after(arrears, millis), expected, "at {millis} ms");
    }
}

#[test]
fn liquidation_that_catches_up_takes_nothing_from_a_backlog() {
    use Class::{Background, Backlog, Cancels, Orders};
    let percentages = |arrears| {
        let (mut shares, mut turns) = (Shares::default(), [0; CLASSES]);
        shares.note_arrears(arrears, 0);
        for _ in 0..2_000 {
            let class = shares.next(|it| [Backlog, Background, Cancels, Orders].contains(&it));
            shares.take_turn(class.unwrap(), 1_000.0);
            turns[class.unwrap() as usize] += 1;
        }
        [Backlog, Background].map(|class| (turns[class as usize] + 10) / 20)
    };
    assert_eq!([Arrears::None, Arrears::Pause].map(percentages), [[27, 18], [27, 55]]);
}
