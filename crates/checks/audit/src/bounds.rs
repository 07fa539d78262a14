//! The venue's bound on each collateral ledger's height, checked in two independent ways.
//!
//! From records alone: the bound must follow from the proofs in the venue's blocks. And against
//! the real height: a block is stamped after its commands were sent, so a height that was seen
//! final before one of them was sent had been reached at that stamp. Only the observer's clock is
//! used for that, so it holds however wrong the ledgers' clocks are.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use crate::report::{Findings, require};

/// How many changes of a bound are kept for acknowledgements that come after their block.
const HISTORY_MAX: usize = 4_096;

/// A height, and the venue's stamp that its checkpoint echoed.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Pair {
    height: Height,
    echo: Stamp,
}

impl Pair {
    /// The ledger cannot be above this at the venue's stamp `now`.
    fn upper(self, now: Stamp, pace: Span) -> Height {
        let passed =
            (u128::from(now.since(self.echo).0) * 1_001).div_ceil(u128::from(pace.0) * 1_000);
        self.height.plus(2).plus(passed.try_into().unwrap_or(u64::MAX))
    }

    /// Orders pairs by the bound that they give at any later stamp.
    fn looseness(&self, pace: Span) -> i128 {
        i128::from(self.height.0) * i128::from(pace.0) * 1_000 - i128::from(self.echo.0) * 1_001
    }
}

/// The venue's upper bound from one block on.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
struct Upper {
    height: Option<Height>,
    /// Whether its echo is from the same term, and so from the same clock.
    same_clock: bool,
}

/// What the venue may know, and says that it knows, of one collateral ledger.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Knowledge {
    declared: Bound,
    proven: Height,
    term: u64,
    fresh_in_term: bool,
    /// The newest echo of this term.
    echo: Option<Stamp>,
    /// The tightest pairs of this term and, until the link is fresh in it, of those before.
    tightest: Option<Pair>,
    inherited: Option<Pair>,
    history: VecDeque<(u64, Upper)>,
}

impl Knowledge {
    /// Takes what the venue's exported state says after block `at`. The echo behind its bound is
    /// not given, so this assumes the one that allows the most.
    pub fn import(link: &LinkView, at: BlockInfo) -> Self {
        let declared = link.bound.unwrap_or_default();
        let echo = link.lag.map(|lag| Stamp(at.stamp.0.saturating_sub(lag.0)));
        let pair = |upper: Height| {
            // An estimate can fall, as more reporters are heard.
            let height = if upper != upper.for_ends() { 0 } else { upper.0.saturating_sub(3) };
            match declared.is_retired() {
                true => Pair { height: declared.proven, echo: echo.unwrap_or(at.stamp) },
                false => Pair { height: Height(height), echo: at.stamp },
            }
        };
        Self {
            declared,
            proven: declared.proven,
            term: at.term,
            echo,
            tightest: declared.upper.map(pair),
            ..Self::default()
        }
    }

    pub fn declared(&self) -> Bound {
        self.declared
    }

    pub fn declare(&mut self, bound: Bound) {
        self.declared = bound;
    }

    /// Starts a block of the venue.
    pub fn enter(&mut self, term: u64, pace: Span) {
        if term != self.term {
            self.inherited = self.pairs().min_by_key(|pair| pair.looseness(pace));
            (self.term, self.fresh_in_term, self.echo, self.tightest) = (term, false, None, None);
        }
    }

    /// Learns from a checkpoint whose lane the venue has applied in full in `block`.
    pub fn learn(&mut self, checkpoint: &Checkpoint, block: &Block, protocol: &Protocol) {
        self.proven = self.proven.max(checkpoint.height);
        if let Some(echo) = checkpoint.echo.filter(|echo| echo.term == self.term)
            && (block.version >= Version::V5
                || block.stamp.since(echo.stamp) <= protocol.stale_after)
        {
            let pairs = self
                .tightest
                .into_iter()
                .chain([Pair { height: checkpoint.height, echo: echo.stamp }]);
            self.tightest = pairs.min_by_key(|pair| pair.looseness(protocol.pace));
            self.echo = self.echo.max(Some(echo.stamp));
        }
    }

    /// Learns a bound from a checkpoint of a repaired link. Any echo gives one, though not a fresh link.
    pub fn learn_after_repair(&mut self, checkpoint: &Checkpoint, pace: Span) {
        let pair = checkpoint.echo.map(|echo| Pair { height: checkpoint.height, echo: echo.stamp });
        self.inherited = self.inherited.into_iter().chain(pair).min_by_key(|it| it.looseness(pace));
    }

    fn pairs(&self) -> impl Iterator<Item = Pair> + use<> {
        self.tightest.into_iter().chain(self.inherited)
    }

    /// The least upper bound that the echoes allow at the stamp `now`.
    fn least_upper(&self, now: Stamp, pace: Span) -> Option<Height> {
        self.pairs().map(|pair| pair.upper(now, pace).max(self.declared.proven)).min()
    }

    /// The same for a retired ledger, whose upper bound no record gives.
    pub fn retired_upper(&self, now: Stamp, pace: Span) -> Option<Height> {
        self.declared.is_retired().then(|| self.least_upper(now, pace)).flatten()
    }

    /// Checks that the declared bound claims no more than the proofs so far allow. Until the link
    /// answers after an outage, that includes the time that the stamps `missed` in it.
    pub fn check(
        &self,
        ledger: LedgerId,
        now: Stamp,
        missed: Span,
        protocol: &Protocol,
        out: &mut Findings,
    ) {
        let Bound { proven, upper, fresh } = self.declared;
        let reached = self.proven;
        require!(
            out,
            proven <= reached,
            BoundUnproven,
            "{} is proven to reach {reached}, not {proven}",
            out.name(ledger)
        );
        let age = self.echo.map(|echo| now.since(echo));
        require!(
            out,
            !fresh || age.is_some_and(|age| age <= protocol.stale_after),
            StaleLink,
            "the link to {} counts as fresh, and the age of this term's newest echo is {}",
            out.name(ledger),
            age.map_or("unknown".to_owned(), |age| age.to_string())
        );
        let now = if upper.is_some_and(Height::is_unmeasured) { now.after(missed) } else { now };
        let upper = upper.map(Height::for_ends);
        let Some(upper) = upper.filter(|_| !self.declared.is_retired()) else { return };
        let least = self.least_upper(now, protocol.pace);
        require!(
            out,
            least.is_some_and(|least| upper >= least),
            BoundUnproven,
            "the upper bound on {} is {upper}, and its echoes allow {}",
            out.name(ledger),
            least.map_or("none".to_owned(), |least| format!("no less than {least}"))
        );
    }

    /// Ends block `number` of the venue. While it `awaits_reporters` no price counts, so nothing
    /// rests on an estimate.
    pub fn leave(&mut self, number: u64, awaits_reporters: bool) {
        if self.declared.fresh {
            (self.fresh_in_term, self.inherited) = (true, None);
        }
        // After an outage that nothing measured, credit goes by the estimate.
        let is_relied_on = |upper: &Height| !(awaits_reporters && upper.is_unmeasured());
        let height = self.declared.upper.filter(is_relied_on).map(Height::estimate);
        let upper = Upper { height, same_clock: self.fresh_in_term };
        if self.history.back().is_none_or(|(_, last)| *last != upper) {
            if self.history.len() == HISTORY_MAX {
                self.history.pop_front();
            }
            self.history.push_back((number, upper));
        }
    }

    /// Checks the bound of the venue's `block` against a height that was final before its stamp.
    ///
    /// An echo from an earlier term is as wrong as two leaders' clocks differ. The promise allows
    /// for that up to the seizure window, past which a claim with credit could really have expired.
    pub fn check_real(
        &self,
        ledger: LedgerId,
        block: u64,
        real: Height,
        window: u64,
        out: &mut Findings,
    ) {
        let place = self.history.partition_point(|(since, _)| *since <= block).checked_sub(1);
        let Some((_, Upper { height: Some(upper), same_clock })) = place.map(|it| self.history[it])
        else {
            return;
        };
        out.count().real_heights += 1;
        require!(
            out,
            real <= upper.plus(if same_clock { 0 } else { window }),
            BoundBelowRealHeight,
            "credit was judged as if {} were at most at height {upper}, and {real} was already final",
            out.name(ledger)
        );
    }
}
