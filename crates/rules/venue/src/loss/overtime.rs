//! How much of a lapsed claim stays past its owner's expiry.
//!
//! While a price is in doubt, a seizure is unconfirmed or a link is dark, lapsed claims wait in their liens' overtime, and
//! none is sold. But a small doubt must not keep a large lien. So as a lien nears its expiry, the venue keeps
//! what would cover the worst outcome, and drops the rest.

use std::ops::Range;

use wire::{Amount, Change, Height, Usd};

use crate::CLAIM_VALUE_MIN;
use crate::math::amount_ceil;
use crate::scopes::AccountRef;
use crate::standing::Standing;
use crate::state::claims::Place;
use crate::state::holding::Holding;

/// A part is dropped only if it is at least the whole divided by this. Otherwise each price would cause a drop.
const DROP_DIVISOR: u64 = 10;

impl AccountRef<'_> {
    /// The parts of lapsed claims to drop next, earliest first, from an account that cannot spare them all.
    pub(super) fn spare_in_overtime(
        &self,
        standing: &Standing,
    ) -> Option<impl Iterator<Item = (Place, Amount)>> {
        let holdings = || self.account.holdings.iter().filter(|it| self.can_wait(it));
        holdings().next()?;
        let unconfirmed: Usd = self.account.holdings.iter().map(|it| self.doubtful_cash(it)).sum();
        let owed = standing.provisional - standing.balance;
        let gap = standing.worst_gap() + self.credit_in_the_dark();
        let needed = gap.max(owed).max(CLAIM_VALUE_MIN) + unconfirmed;
        let spare = holdings().map(|it| self.cover_in_overtime(it)).sum::<Usd>() - needed;
        if spare < Usd::ZERO {
            return None;
        }
        holdings().filter(|it| self.may_send_home(it)).find_map(|it| self.spare_of(it, spare))
    }

    /// Whether its positions would rest on a dark link without lapsed claims that have overtime left.
    pub(super) fn keeps_lapsed_for_dark_links(&self, standing: &Standing) -> bool {
        let has_time = |it: &Holding| self.can_wait(it) && it.lapsed() > self.ending_claims(it);
        let dark = self.credit_in_the_dark();
        dark > Usd::ZERO
            && standing.worse_gap() + dark > Usd::ZERO
            && self.account.holdings.iter().any(has_time)
    }

    /// The credit behind its positions that no seizure can reach for now. Like a release, a drop counts none.
    fn credit_in_the_dark(&self) -> Usd {
        let dark = self.account.holdings.iter().filter(|it| self.link(it).is_dark());
        let credit = dark.map(|it| self.credit_of(it).worst).sum();
        let counts = credit > Usd::ZERO
            && !self.account.positions().is_empty()
            && self.shared.version.has(Change::DarkClaimsFreeNoLien);
        if counts { credit } else { Usd::ZERO }
    }

    /// Whether `holding` may have lapsed claims in overtime, on a link that could collect them.
    fn can_wait(&self, holding: &Holding) -> bool {
        holding.lapsed() > Amount::ZERO
            && holding.staging().overtime.heights > 0
            && !self.link(holding).is_dark()
    }

    /// The credit of its lapsed claims that are not ending. A price in doubt may yet fall to nothing.
    fn cover_in_overtime(&self, holding: &Holding) -> Usd {
        match self.asset(holding) {
            asset if asset.pricing.in_doubt() => Usd::ZERO,
            asset => asset.credit(holding.lapsed() - self.ending_claims(holding)),
        }
    }

    /// The expiries that are under half a window away, of liens that are not ending. So a short doubt ends
    /// in one drop of the whole claim, and the drop of a part has time to land by the expiry.
    fn expiring_now(&self, holding: &Holding) -> Range<Height> {
        let (staging, links) = (holding.staging(), &self.shared.links);
        let due = staging.estimate().unwrap_or_default().plus(links.protocol.window() / 2 + 1);
        links.ending_below(staging).min(due)..due
    }

    /// The expiries of the claims that pay after all others with time left. A lien is seized in its
    /// overtime only if its account needs it.
    pub(crate) fn spared_expiries(&self, holding: &Holding) -> Range<Height> {
        let none = Height(0)..Height(0);
        if !self.can_wait(holding) {
            return none;
        }
        let expiries = self.expiring_now(holding);
        let is_spared = self.claims.of(self.id, holding.asset, expiries.clone()).next().is_some()
            && self.last_standing().worst_gap() <= Usd::ZERO
            && self.shared.version.has(Change::SpareLiensPayLast);
        if is_spared { expiries } else { none }
    }

    /// The parts of its claims that are due to go home, and take at most `spare` off the cover.
    fn spare_of(
        &self,
        holding: &Holding,
        spare: Usd,
    ) -> Option<impl Iterator<Item = (Place, Amount)>> {
        let (asset, expiries) = (self.asset(holding), self.expiring_now(holding));
        let kept = match self.cover_in_overtime(holding) - spare {
            cover if cover > Usd::ZERO => amount_ceil(cover, asset.pricing.price, asset.haircut()),
            _ => Amount::ZERO,
        };
        let waiting = holding.lapsed() - self.ending_claims(holding);
        let due = self.claims.tally(self.id, holding.asset, expiries.clone()).0.claimed;
        let mut left = due.min(waiting - kept.min(waiting));
        let is_worth_a_drop = left.0 > due.0 / DROP_DIVISOR;
        let claims = self.claims.of(self.id, holding.asset, expiries);
        is_worth_a_drop.then(|| {
            claims.map_while(move |(place, claimed)| {
                let amount = claimed.min(left);
                left -= amount;
                (amount > Amount::ZERO).then_some((place, amount))
            })
        })
    }
}
