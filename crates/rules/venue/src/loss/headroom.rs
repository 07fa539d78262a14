//! A quick test that an account is sound, which most of those that are searched or reviewed pass.
//!
//! It only saves time. It gives lower bounds for the slack that a [`Standing`](crate::standing::Standing) would
//! show, and any account that it cannot vouch for is valued in full.

use wire::Usd;

use super::margin_calls::call_level;
use crate::scopes::AccountRef;
use crate::state::account::{BadDebt, FUND};

/// More than rounding can move the slack of one position or holding by, in micro-dollars.
pub(super) const ROUNDING_ALLOWANCE: i128 = 8;
/// With no more positions than this, the sums of an estimate stay within 64 bits.
const POSITIONS_MAX: usize = 32;
/// An estimate shifts by this many bits where a valuation divides by a million, and scales its sums back.
const SHIFT: u32 = 20;

/// How far an account is at least above each [`Threshold`](super::watch::Threshold), in micro-dollars.
#[derive(Clone, Copy)]
pub(super) struct Headroom {
    pub breach: u64,
    pub bankruptcy: u64,
    /// At least the value that follows prices.
    pub gross: u64,
}

/// Sums over an account's positions, each within a few micro-dollars a position.
struct Estimate {
    /// The unrealised result, and funding.
    result: Usd,
    notional: Usd,
    maintenance: Usd,
}

impl AccountRef<'_> {
    /// There is some if the account was sound when it was last reviewed, has positions and only sure
    /// collateral, and is clear of both lines.
    #[inline]
    pub(super) fn headroom(&self) -> Option<Headroom> {
        let account = self.account;
        if account.breached | account.bankrupt
            || account.bad_debt != BadDebt::default()
            || account.positions().is_empty()
            || call_level(account).is_some()
            || self.id == FUND
        {
            return None;
        }
        let (credit, fetch) = self.plain_collateral()?;
        let Estimate { result, notional, maintenance } = self.estimate()?;
        // Once for the estimate, and once for the valuations that follow.
        let parts = account.positions().len() + account.holdings.len();
        let rounding = Usd(2 * ROUNDING_ALLOWANCE * parts as i128);
        let balance = account.cash + result - rounding;
        let narrow = |value: Usd| (value.0 >> 63 == 0).then_some(value.0 as u64);
        let headroom = Headroom {
            breach: narrow(credit + balance - maintenance)?,
            bankruptcy: narrow(fetch + balance)?,
            gross: narrow(notional + maintenance + fetch + rounding)?,
        };
        debug_assert!(self.has_at_least(headroom, Usd(rounding.0 / 2)));
        Some(headroom)
    }

    /// There is none if a mark is in doubt, or a position is worth over $9 million.
    #[inline(always)]
    fn estimate(&self) -> Option<Estimate> {
        let (listings, positions) = (&self.shared.listings, self.account.positions());
        if self.account.remembers_exposure(listings) {
            let it = self.account.position_exposure(listings);
            let (notional, maintenance) = (it.notional, it.maintenance);
            return Some(Estimate { result: it.unrealised + it.funding, notional, maintenance });
        }
        if positions.len() > POSITIONS_MAX {
            return None;
        }
        let (marks, [mut value, mut notional, mut maintenance]) = (listings.marks(), [0_i64; 3]);
        for position in positions.nets() {
            let mark = marks.get(position.market.index()).filter(|it| it.price != 0)?;
            // This is at most 2⁴³ either way, and a margin is under 2²⁰.
            let own = position.size.0.checked_mul(mark.price.cast_signed())? >> SHIFT;
            let held = own.wrapping_abs();
            value = value.wrapping_add(own);
            notional = notional.wrapping_add(held);
            maintenance =
                maintenance.wrapping_add(held.wrapping_mul(mark.maintenance.into()) >> SHIFT);
        }
        // 2²⁰ ÷ 10⁶ is 2¹⁴ ÷ 5⁶.
        let unshift = |sum: i64| (sum << 14) / const { 5_i64.pow(6) };
        Some(Estimate {
            result: Usd(unshift(value).into()) - positions.cost()
                + self.account.accrued_funding(listings),
            notional: Usd(unshift(notional).into()),
            maintenance: Usd(unshift(unshift(maintenance)).into()),
        })
    }

    fn has_at_least(&self, Headroom { breach, bankruptcy, gross }: Headroom, spare: Usd) -> bool {
        let standing = self.last_standing();
        let (notional, maintenance) = (standing.exposure.notional, standing.exposure.maintenance);
        Usd(breach.into()) + spare <= standing.equity() - maintenance
            && Usd(bankruptcy.into()) + spare <= standing.solvency()
            && Usd(gross.into()) - spare >= notional + maintenance + standing.fetch
    }
}
