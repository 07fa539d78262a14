//! What the venue knows of each collateral ledger's height, and what that makes of a claim.

use crate::Peer;
use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Bound, Height, LedgerId, Protocol, Span, Stage};

/// How near a lien is to expiry. `Overdue` is the end of `Lapsed`: the lien may have expired.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    Backing,
    Expiring,
    Lapsed,
    Overdue,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Links {
    pub protocol: Protocol,
    /// How far before expiry each phase but the last ends, in heights.
    pub leads: [u64; 3],
    /// One for each collateral ledger.
    pub bounds: Vec<Bound>,
    /// What is left of the grace that follows a jump of the venue's clock.
    pub grace: Option<Span>,
}

impl Links {
    pub fn new(protocol: Protocol, collateral_ledgers: usize) -> Self {
        Self {
            protocol,
            leads: [protocol.backing_window(), protocol.window(), 0],
            bounds: vec![Bound::default(); collateral_ledgers],
            grace: None,
        }
    }

    /// Takes the bounds of a block that comes `elapsed` after the last.
    pub fn advance(&mut self, peers: &[Peer], elapsed: Span) {
        for peer in peers {
            self.bounds[peer.ledger.index() - 1] = peer.bound;
        }
        let grace = if self.is_jump(elapsed) {
            self.grace.or(Some(Span(self.protocol.seizure_window.0 / 10)))
        } else {
            self.grace.map(|left| Span(left.0.saturating_sub(elapsed.0)))
        };
        self.grace = grace.filter(|left| left.0 > 0 && !self.all_fresh());
    }

    /// Whether so long a gap between two blocks means that the venue was down.
    pub fn is_jump(&self, elapsed: Span) -> bool {
        elapsed > self.protocol.stale_after
    }

    pub fn in_grace(&self) -> bool {
        self.grace.is_some()
    }

    pub fn all_fresh(&self) -> bool {
        self.bounds.iter().all(|bound| bound.fresh)
    }

    pub fn ledgers(&self) -> impl Iterator<Item = LedgerId> + use<> {
        (1..=self.bounds.len() as u16).map(LedgerId)
    }

    pub fn first_stale(&self) -> Option<LedgerId> {
        self.ledgers().find(|ledger| !self.bound(*ledger).fresh)
    }

    #[inline]
    pub fn bound(&self, ledger: LedgerId) -> &Bound {
        &self.bounds[ledger.index() - 1]
    }

    /// Whether claims on `ledger` may back new risk.
    pub fn backs_new_risk(&self, ledger: LedgerId) -> bool {
        self.bound(ledger).fresh
    }

    /// For each phase but the last, the least expiry that is still in it or an earlier one.
    #[inline]
    pub fn thresholds(&self, upper: Option<Height>) -> [Height; 3] {
        self.leads.map(|lead| upper.map_or(Height(0), |upper| upper.plus(lead + 1)))
    }

    /// The phase of a lien at `upper`. Without a bound it is `Backing`, though it counts nothing.
    pub fn phase(&self, expiry: Height, upper: Option<Height>) -> Phase {
        let passed = self.thresholds(upper).iter().filter(|least| expiry < **least).count();
        [Phase::Backing, Phase::Expiring, Phase::Lapsed, Phase::Overdue][passed]
    }

    pub fn stage(&self, ledger: LedgerId, expiry: Height) -> Stage {
        let upper = self.bound(ledger).upper;
        match self.phase(expiry, upper) {
            _ if upper.is_none() => Stage::Pending,
            Phase::Backing => Stage::Backing,
            Phase::Expiring => Stage::Expiring,
            Phase::Lapsed | Phase::Overdue => Stage::Lapsed,
        }
    }
}
