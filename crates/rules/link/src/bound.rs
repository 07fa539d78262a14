//! Knowing a height that cannot be seen.
//!
//! A proven height is only a lower bound: while relays are silent, liens keep ageing. But a
//! checkpoint at height `h` echoes one of this ledger's own stamps, the raise to `h + 1` was
//! proposed after that stamp was made, and raises are at least `pace` apart. That bounds the
//! height from above by this ledger's clock alone.
//!
//! That clock may miss time for which this ledger's machines were off. Until a new echo comes, the
//! bound is then past every expiry. It also holds the wall clocks' estimate, to which is added the time
//! that the reporters' clocks show to have gone uncounted. Lapses go by that for a while, and liens' ends always.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{
    BlockInfo, Bound, Change, Checkpoint, Downtime, Echo, Height, LIEN_LIFE_MAX, Protocol, Span,
    Version,
};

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

/// The newest height and echo that arrived fresh, or that lowered the bound.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
enum Pair {
    #[default]
    None,
    Measured(Height, Echo),
    /// Time may have gone uncounted since.
    InDoubt(Height, Echo, Doubt),
    /// The same, and the reporters' clocks show that this much did.
    Timed(Height, Echo, Doubt, Span),
    /// Either, from version 7, once the doubt has no time left.
    Unanswered(Height, Echo, Doubt, Span),
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct Doubt {
    /// The term that followed the last such outage.
    term: u64,
    /// For how much more running time the pair serves as an estimate.
    left: Span,
}

impl Doubt {
    fn ends_with(self, checkpoint: &Checkpoint) -> bool {
        checkpoint.echo.is_some_and(|echo| echo.term >= self.term)
    }
}

impl Pair {
    fn get(self) -> Option<(Height, Echo)> {
        match self {
            Self::None => None,
            Self::Measured(height, echo)
            | Self::InDoubt(height, echo, _)
            | Self::Timed(height, echo, ..)
            | Self::Unanswered(height, echo, ..) => Some((height, echo)),
        }
    }

    fn doubt(self) -> Option<Doubt> {
        match self {
            Self::None | Self::Measured(..) => None,
            Self::InDoubt(_, _, doubt)
            | Self::Timed(_, _, doubt, _)
            | Self::Unanswered(_, _, doubt, _) => Some(doubt),
        }
    }

    fn uncounted(self) -> Span {
        match self {
            Self::Timed(.., uncounted) | Self::Unanswered(.., uncounted) => uncounted,
            _ => Span(0),
        }
    }

    fn is_unanswered(self) -> bool {
        matches!(self, Self::Unanswered(..))
    }

    fn in_doubt(self, (height, echo): (Height, Echo), doubt: Doubt, uncounted: Span) -> Self {
        match uncounted {
            _ if self.is_unanswered() => Self::Unanswered(height, echo, doubt, uncounted),
            Span(0) => Self::InDoubt(height, echo, doubt),
            _ => Self::Timed(height, echo, doubt, uncounted),
        }
    }
}

impl HeightBound {
    /// Begins a block of `term` that is stamped `elapsed` after the last. The wall clocks' estimate is kept
    /// for as long as the grace that follows an outage, which a further outage neither renews nor uses up.
    pub fn pass(
        &mut self,
        term: u64,
        elapsed: Span,
        downtime: Downtime,
        protocol: &Protocol,
        version: Version,
    ) {
        let ran = if elapsed > protocol.stale_after { 0 } else { elapsed.0 };
        let doubt =
            self.pair.doubt().map(|it| Doubt { left: Span(it.left.0.saturating_sub(ran)), ..it });
        let grace = doubt.map_or(Span(protocol.seizure_window.0 / 2), |it| it.left);
        let doubt = match downtime {
            Downtime::Measured => doubt,
            Downtime::Estimated => Some(Doubt { term, left: grace }),
            Downtime::Unknown => Some(Doubt { term, left: Span(0) }),
        };
        if let Some(((height, echo), doubt)) = self.pair.get().zip(doubt) {
            let uncounted = self.pair.uncounted();
            self.pair = match doubt.left {
                Span(0) if version.has(Change::UnansweredLiensKeepTheirEnds) => {
                    Pair::Unanswered(height, echo, doubt, uncounted)
                }
                _ => self.pair.in_doubt((height, echo), doubt, uncounted),
            };
        }
    }

    pub fn correct(&mut self, before: Span, after: Span) {
        if let Some((pair, doubt)) = self.pair.get().zip(self.pair.doubt()) {
            let of_earlier_outages = self.pair.uncounted().0.saturating_sub(before.0);
            self.pair =
                self.pair.in_doubt(pair, doubt, Span(of_earlier_outages.saturating_add(after.0)));
        }
    }

    /// Whether any lien would count as expired, even after `checkpoint`.
    pub fn stays_unknown_with(&self, checkpoint: &Checkpoint) -> bool {
        let is_past_every_life =
            |it: Doubt| it.left == Span(0) || self.pair.uncounted() >= LIEN_LIFE_MAX;
        self.pair.doubt().is_some_and(|it| is_past_every_life(it) && !it.ends_with(checkpoint))
    }

    /// Ends a doubt if `checkpoint` echoes a later time, however late it comes. That gives a true
    /// bound, so the higher of the two is true as well. Only an echo of this term may lower it.
    pub fn end_doubt(&mut self, checkpoint: &Checkpoint, now: &BlockInfo, protocol: &Protocol) {
        if let Some(((height, old), doubt)) = self.pair.get().zip(self.pair.doubt())
            && let Some(echo) = checkpoint.echo.filter(|_| doubt.ends_with(checkpoint))
        {
            let pairs = [(height, old), (checkpoint.height, Echo { term: 0, ..echo })];
            let highest = pairs.into_iter().max_by_key(|pair| unrounded(*pair, now, protocol));
            self.pair = highest.map_or(self.pair, |(height, echo)| Pair::Measured(height, echo));
        }
    }

    pub fn see(&mut self, checkpoint: &Checkpoint) {
        self.seen = self.seen.max(checkpoint.height);
    }

    /// Takes in the newest checkpoint whose lane is applied in full. A stale echo of this term gives a
    /// true bound too. Without it, every height that the peer misses would stay in a lagging link's bound.
    pub fn complete(
        &mut self,
        checkpoint: &Checkpoint,
        now: &BlockInfo,
        protocol: &Protocol,
        version: Version,
    ) {
        self.proven = self.proven.max(checkpoint.height);
        let Some(echo) = checkpoint.echo.filter(|echo| has_exact_age(echo, now)) else { return };
        let bound = |pair| unrounded(pair, now, protocol);
        let lowers =
            self.pair.get().is_some_and(|old| bound((checkpoint.height, echo)) < bound(old));
        if is_fresh(&echo, now, protocol) || lowers && version.has(Change::EveryEchoBounds) {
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
        let pair = match self.pair.doubt() {
            // This echo may be from before the outage too.
            Some(doubt) => self.pair.in_doubt((height, echo), doubt, self.pair.uncounted()),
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
        let corrected = BlockInfo { stamp: now.stamp.after(self.pair.uncounted()), ..*now };
        let counted = self.pair.get().map(|it| run_on(it, &corrected, protocol).max(self.seen));
        let upper = counted.map(|height| match self.pair.doubt().map(|it| it.left) {
            None => height,
            Some(_) if self.pair.is_unanswered() => height.unanswered(),
            Some(Span(0)) => height.plus(protocol.heights_ceil(LIEN_LIFE_MAX)),
            Some(_) => height.unmeasured(),
        });
        let fresh = self.pair.get().is_some_and(|(_, echo)| is_fresh(&echo, now, protocol));
        Bound { proven: self.proven, upper, fresh }
    }
}

/// The upper bound that a pair gives at `now`, if no time has gone uncounted.
fn run_on((height, echo): (Height, Echo), now: &BlockInfo, protocol: &Protocol) -> Height {
    let raises = peers_time(echo, now).div_ceil(u128::from(protocol.pace.0) * 1_000);
    height.plus(HEIGHTS_AHEAD).plus(raises.try_into().unwrap_or(u64::MAX))
}

/// Orders pairs by their bounds at every later time too, which whole heights would not.
fn unrounded((height, echo): (Height, Echo), now: &BlockInfo, protocol: &Protocol) -> u128 {
    u128::from(height.0) * u128::from(protocol.pace.0) * 1_000 + peers_time(echo, now)
}

/// The most that the peer's clock can have run since `echo`, in nanoseconds.
fn peers_time(echo: Echo, now: &BlockInfo) -> u128 {
    u128::from(now.stamp.since(echo.stamp).0) * (1_000 + DRIFT_PER_MILLE)
}

/// Only within one term do stamps follow a single steady clock, so only there is an age exact.
fn has_exact_age(echo: &Echo, now: &BlockInfo) -> bool {
    echo.term == now.term && echo.stamp <= now.stamp
}

fn is_fresh(echo: &Echo, now: &BlockInfo, protocol: &Protocol) -> bool {
    has_exact_age(echo, now) && now.stamp.since(echo.stamp) <= protocol.stale_after
}
