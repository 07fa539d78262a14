//! Knowing a height that cannot be seen.
//!
//! A proven height is only a lower bound: while relays are silent, liens keep ageing. But a
//! checkpoint at height `h` echoes one of this ledger's own stamps, the raise to `h + 1` was
//! proposed after that stamp was made, and raises are at least `pace` apart. That bounds the
//! height from above by this ledger's clock alone.
//!
//! That clock may miss time for which this ledger's machines were off. Unless a new echo comes soon,
//! such an outage counts as longer than any lien's life.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{BlockInfo, Bound, Checkpoint, Downtime, Echo, Height, LIEN_LIFE_MAX, Protocol, Span};

/// Thousandths by which the peer's clock may run faster than this ledger's.
const DRIFT_PER_MILLE: u128 = 1;
/// One for the raise that may follow the echo at once, and one of slack.
const HEIGHTS_AHEAD: u64 = 2;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct HeightBound {
    pair: Pair,
    /// The height of the newest checkpoint that is applied in full.
    pub proven: Height,
    /// The greatest height in any final checkpoint.
    pub seen: Height,
}

/// The newest height and echo that arrived fresh.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
enum Pair {
    #[default]
    None,
    Measured(Height, Echo),
    /// Time may have gone uncounted since. The pair is trusted for this much more running time.
    InDoubt(Height, Echo, Span),
}

impl Pair {
    fn get(self) -> Option<(Height, Echo)> {
        match self {
            Self::None => None,
            Self::Measured(height, echo) | Self::InDoubt(height, echo, _) => Some((height, echo)),
        }
    }

    fn trusted_for(self) -> Option<Span> {
        if let Self::InDoubt(.., left) = self { Some(left) } else { None }
    }
}

impl HeightBound {
    /// Notes that the clock has moved on by `elapsed`. Wall clocks are trusted for as long as the
    /// grace that follows an outage, which a further outage neither renews nor uses up.
    pub fn pass(&mut self, elapsed: Span, downtime: Downtime, protocol: &Protocol) {
        let ran = if elapsed > protocol.stale_after { 0 } else { elapsed.0 };
        let left = self.pair.trusted_for().map(|left| Span(left.0.saturating_sub(ran)));
        let left = match downtime {
            Downtime::Measured => left,
            Downtime::Estimated => left.or(Some(Span(protocol.seizure_window.0 / 2))),
            Downtime::Unknown => Some(Span(0)),
        };
        if let Some(((height, echo), left)) = self.pair.get().zip(left) {
            self.pair = Pair::InDoubt(height, echo, left);
        }
    }

    pub fn see(&mut self, checkpoint: &Checkpoint) {
        self.seen = self.seen.max(checkpoint.height);
    }

    /// Takes in the newest checkpoint whose lane is applied in full.
    pub fn complete(&mut self, checkpoint: &Checkpoint, now: &BlockInfo, protocol: &Protocol) {
        self.proven = self.proven.max(checkpoint.height);
        if let Some(echo) = checkpoint.echo.filter(|echo| is_fresh(echo, now, protocol)) {
            self.pair = Pair::Measured(checkpoint.height, echo);
        }
    }

    /// Forgets the heights that a repaired peer proved, since it may have gone back. The pair
    /// stays until a new one arrives, so the upper bound keeps rising meanwhile.
    pub fn forget_proven(&mut self) {
        (self.proven, self.seen) = Default::default();
    }

    /// Takes the bound that a repaired peer's checkpoint gives, if it is lower than the one from
    /// before the repair, which may be of heights that were lost. Any echo gives a true bound, but
    /// this one is kept with no term, so that it never makes the link fresh.
    pub fn lower(&mut self, checkpoint: &Checkpoint, now: &BlockInfo, protocol: &Protocol) {
        let Some(echo) = checkpoint.echo.filter(|echo| echo.stamp <= now.stamp) else { return };
        let (height, echo) = (checkpoint.height, Echo { term: 0, ..echo });
        let pair = match self.pair.trusted_for() {
            // This echo may be from before the outage too.
            Some(left) => Pair::InDoubt(height, echo, left),
            None => Pair::Measured(height, echo),
        };
        let lower = Self { pair, ..*self };
        if lower.at(now, protocol).upper < self.at(now, protocol).upper {
            *self = lower;
        }
    }

    /// The age of the newest echo.
    pub fn lag(&self, now: &BlockInfo) -> Option<Span> {
        self.pair.get().map(|(_, echo)| now.stamp.since(echo.stamp))
    }

    pub fn at(&self, now: &BlockInfo, protocol: &Protocol) -> Bound {
        let uncounted = match self.pair.trusted_for() {
            Some(Span(0)) => protocol.heights_ceil(LIEN_LIFE_MAX),
            _ => 0,
        };
        let upper = self.pair.get().map(|(height, echo)| {
            let elapsed = u128::from(now.stamp.since(echo.stamp).0) * (1_000 + DRIFT_PER_MILLE);
            let raises = elapsed.div_ceil(u128::from(protocol.pace.0) * 1_000);
            let counted = height.plus(HEIGHTS_AHEAD).plus(raises.try_into().unwrap_or(u64::MAX));
            counted.max(self.seen).plus(uncounted)
        });
        let fresh = self.pair.get().is_some_and(|(_, echo)| is_fresh(&echo, now, protocol));
        Bound { proven: self.proven, upper, fresh }
    }
}

/// Only within one term do stamps follow a single steady clock, so only there is an age exact.
fn is_fresh(echo: &Echo, now: &BlockInfo, protocol: &Protocol) -> bool {
    echo.term == now.term
        && echo.stamp <= now.stamp
        && now.stamp.since(echo.stamp) <= protocol.stale_after
}
