//! What each side of a fill on the book pays. A maker's rebate comes out of the taker's fee, so no
//! fill costs the fund anything, and two accounts gain nothing by trading with each other.

use wire::{FeeTier, FillKind, Market, Price, Rate, Size, Usd, Volume};

use super::matcher::Matcher;
use super::matching::Taker;
use crate::math::{share_ceil, value_floor};
use crate::scopes::AccountRef;
use crate::state::account::{AccountId, FUND};

pub(crate) struct Rates {
    pub taker: Rate,
    pub maker: Rate,
}

impl Rates {
    pub fn of(market: &Market, tier: Option<&FeeTier>) -> Self {
        let (taker, maker) = (market.taker_fee, market.maker_fee);
        match tier {
            Some(tier) => {
                Self { taker: taker.min(tier.taker_fee), maker: maker.min(tier.maker_fee) }
            }
            None => Self { taker, maker },
        }
    }
}

impl<'a> AccountRef<'a> {
    pub(crate) fn fee_tier(&self) -> Option<&'a FeeTier> {
        self.fee_tier_after(|| Usd::ZERO)
    }

    /// Its tier once it has `traded` so much more.
    #[inline]
    fn fee_tier_after(&self, traded: impl FnOnce() -> Usd) -> Option<&'a FeeTier> {
        let tiers = Some(&self.shared.listings.fee_tiers).filter(|it| !it.is_empty())?;
        let Volume { this_period, last_period } = self.account.volume.at(self.shared.now);
        let volume = last_period.max(this_period + traded());
        tiers.iter().rfind(|tier| tier.volume <= volume)
    }
}

impl Matcher<'_> {
    /// The taker's fee and the maker's.
    #[inline]
    pub(super) fn fees(
        &self,
        taker: &Taker,
        maker: AccountId,
        size: Size,
        price: Price,
    ) -> (Usd, Usd) {
        let notional = value_floor(size, price);
        let rates = |id| {
            let traded = || self.participant(id).map_or(Usd::ZERO, |it| it.traded);
            Rates::of(&self.market.terms, self.account(id).fee_tier_after(traded))
        };
        let maker_fee = share_ceil(notional, rates(maker).maker);
        let Taker { id, kind, market, side, .. } = *taker;
        let taker_fee = match kind {
            FillKind::Order if id != FUND => share_ceil(notional, rates(id).taker),
            FillKind::Liquidation | FillKind::Lapse => self.account(id).closing_fee(
                &self.standing(id),
                kind,
                market,
                side.signed(size),
                price,
            ),
            _ => Usd::ZERO,
        };
        // Any other fill needs margin for its fee, or is charged only what its account has.
        let may_not_pay = maker_fee < Usd::ZERO
            && kind == FillKind::Order
            && self.net(id).reducible(side) > Size::ZERO;
        let payable = match may_not_pay {
            true => self.solvency_after(id, side.signed(size), price).clamp(Usd::ZERO, taker_fee),
            false => taker_fee,
        };
        (taker_fee, maker_fee.max(-payable))
    }

    /// What an account has left for the fee on a trade of a signed `size`.
    fn solvency_after(&self, id: AccountId, size: Size, price: Price) -> Usd {
        self.standing(id).accepted_solvency() + value_floor(size, self.market.mark())
            - value_floor(size, price)
    }
}
