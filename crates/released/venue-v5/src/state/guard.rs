//! Holding back a price that jumps, so that a mistake which all reporters share does nothing that
//! cannot be undone.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Price, Span, Stamp};

/// A price is suspect beyond this factor of any that was accepted in this minute or the last.
const SUSPECT_FACTOR: u64 = 2;
/// A step beyond this factor is more likely a wrong unit than a crash, and needs the operators.
const ABSURD_FACTOR: u64 = 10;
/// How long suspect reports must go on before they are believed.
pub const HOLD: Span = Span::seconds(60);
const MINUTE: Span = Span::seconds(60);

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Guard {
    /// Zero until a majority has reported.
    pub accepted: Price,
    pub minute: u64,
    /// The lowest and the highest price accepted in the minute before `minute`, and in it.
    pub ranges: [[Price; 2]; 2],
    pub hold: Option<Hold>,
}

/// A run of suspect prices on one side of the accepted price.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Hold {
    /// When the run began, unless a silence has broken it since.
    pub since: Option<Stamp>,
    /// The price of the run that is nearest the accepted one.
    pub mildest: Price,
    pub latest: Price,
    /// The operators have vouched for prices around this one.
    pub confirmed: Option<Price>,
}

impl Guard {
    /// Accepts `price`, and forgets all earlier ones.
    pub fn starting(price: Price, now: Stamp) -> Self {
        Self { accepted: price, minute: now.0 / MINUTE.0, ranges: [[price; 2]; 2], hold: None }
    }

    /// The latest price, if it is suspect.
    pub fn suspect(&self) -> Option<Price> {
        self.hold.map(|hold| hold.latest)
    }

    pub fn judge(&mut self, price: Price, now: Stamp) {
        self.turn_minute(now);
        let confirmed = self.hold.and_then(|hold| hold.confirmed);
        if self.ranges.as_flattened().iter().all(|edge| is_near(price, *edge)) {
            let [low, high] = self.ranges[1];
            self.ranges[1] = [low.min(price), high.max(price)];
            (self.accepted, self.hold) = (price, None);
        } else if self.accepted == Price::ZERO || confirmed.is_some_and(|it| is_near(price, it)) {
            *self = Self::starting(price, now);
        } else {
            self.hold_back(price, now, confirmed);
        }
    }

    /// Holds `price` back whatever it is, unless it is the accepted one.
    pub fn note(&mut self, price: Price) {
        let confirmed = self.hold.and_then(|hold| hold.confirmed);
        let hold = Hold { since: None, mildest: price, latest: price, confirmed };
        self.hold = (price != self.accepted).then_some(hold);
    }

    fn turn_minute(&mut self, now: Stamp) {
        let (minute, still) = (now.0 / MINUTE.0, [self.accepted; 2]);
        if minute != self.minute {
            self.ranges = [if minute == self.minute + 1 { self.ranges[1] } else { still }, still];
            self.minute = minute;
        }
    }

    fn hold_back(&mut self, price: Price, now: Stamp, confirmed: Option<Price>) {
        let up = price > self.accepted;
        let (since, mildest) = match self.hold {
            Some(Hold { since: Some(since), mildest, .. }) if (mildest > self.accepted) == up => {
                (since, if up { mildest.min(price) } else { mildest.max(price) })
            }
            _ => (now, price),
        };
        if now.since(since) >= HOLD && is_within_factor(mildest, self.accepted, ABSURD_FACTOR) {
            *self = Self::starting(mildest, now);
            self.judge(price, now);
        } else {
            self.hold = Some(Hold { since: Some(since), mildest, latest: price, confirmed });
        }
    }

    /// Makes a run of suspect prices start again. The price stays suspect meanwhile.
    pub fn interrupt(&mut self) {
        if let Some(hold) = &mut self.hold {
            hold.since = None;
        }
    }

    /// Lets the next price around `price` through. Returns whether such a price is being held.
    pub fn confirm(&mut self, price: Price) -> bool {
        let hold = self.hold.as_mut().filter(|hold| is_near(hold.latest, price));
        hold.map(|hold| hold.confirmed = Some(price)).is_some()
    }
}

fn is_near(a: Price, b: Price) -> bool {
    is_within_factor(a, b, SUSPECT_FACTOR)
}

fn is_within_factor(a: Price, b: Price, factor: u64) -> bool {
    a.0 <= b.0 * factor && b.0 <= a.0 * factor
}
