//! Knowing a height that cannot be seen.
//!
//! A proven height is only a lower bound: while relays are silent, liens keep ageing. But a
//! checkpoint at height `h` echoes one of this ledger's own stamps, the raise to `h + 1` was
//! proposed after that stamp was made, and raises are at least `pace` apart. That bounds the
//! height from above by this ledger's clock alone.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{BlockInfo, Bound, Checkpoint, Echo, Height, Protocol, Span};

/// Thousandths by which the peer's clock may run faster than this ledger's.
const DRIFT_PER_MILLE: u128 = 1;
/// One for the raise that may follow the echo at once, and one of slack.
const HEIGHTS_AHEAD: u64 = 2;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct HeightBound {
    /// The newest height and echo that arrived fresh.
    pair: Option<(Height, Echo)>,
    /// The height of the newest checkpoint that is applied in full.
    pub proven: Height,
    /// The greatest height in any final checkpoint.
    pub seen: Height,
}

impl HeightBound {
    pub fn see(&mut self, checkpoint: &Checkpoint) {
        self.seen = self.seen.max(checkpoint.height);
    }

    /// Takes in the newest checkpoint whose lane is applied in full.
    pub fn complete(&mut self, checkpoint: &Checkpoint, now: &BlockInfo, protocol: &Protocol) {
        self.proven = self.proven.max(checkpoint.height);
        if let Some(echo) = checkpoint.echo.filter(|echo| is_fresh(echo, now, protocol)) {
            self.pair = Some((checkpoint.height, echo));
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
        let lower = Self { pair: Some((checkpoint.height, Echo { term: 0, ..echo })), ..*self };
        if lower.at(now, protocol).upper < self.at(now, protocol).upper {
            *self = lower;
        }
    }

    /// The age of the newest echo.
    pub fn lag(&self, now: &BlockInfo) -> Option<Span> {
        self.pair.map(|(_, echo)| now.stamp.since(echo.stamp))
    }

    pub fn at(&self, now: &BlockInfo, protocol: &Protocol) -> Bound {
        let upper = self.pair.map(|(height, echo)| {
            let elapsed = u128::from(now.stamp.since(echo.stamp).0) * (1_000 + DRIFT_PER_MILLE);
            let raises = elapsed.div_ceil(u128::from(protocol.pace.0) * 1_000);
            height.plus(HEIGHTS_AHEAD).plus(raises.try_into().unwrap_or(u64::MAX)).max(self.seen)
        });
        let fresh = self.pair.is_some_and(|(_, echo)| is_fresh(&echo, now, protocol));
        Bound { proven: self.proven, upper, fresh }
    }
}

/// Only within one term do stamps follow a single steady clock, so only there is an age exact.
fn is_fresh(echo: &Echo, now: &BlockInfo, protocol: &Protocol) -> bool {
    echo.term == now.term
        && echo.stamp <= now.stamp
        && now.stamp.since(echo.stamp) <= protocol.stale_after
}
