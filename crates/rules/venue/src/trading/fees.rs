//! What each side of a fill on the book pays. A maker's rebate comes out of the taker's fee, so no
//! fill costs the fund anything, and two accounts gain nothing by trading with each other.

use wire::{FeeTier, FillKind, Market, Price, Rate, Size, Usd, Volume};

use super::matching::Taker;
use crate::math::{share_ceil, value_floor};
use crate::scopes::{AccountRef, Exchange};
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
        self.shared.listings.fee_tiers.iter().rfind(|tier| {
            let Volume { this_period, last_period } = self.account.volume.at(self.shared.now);
            tier.volume <= this_period.max(last_period)
        })
    }
}

impl Exchange<'_> {
    /// The taker's fee and the maker's.
    pub(super) fn fees(
        &mut self,
        taker: &Taker,
        maker: AccountId,
        size: Size,
        price: Price,
    ) -> (Usd, Usd) {
        let notional = value_floor(size, price);
        let rates =
            |id| Rates::of(&self.shared.listings[taker.market].terms, self.account(id).fee_tier());
        let maker_fee = share_ceil(notional, rates(maker).maker);
        let taker_fee = match taker.kind {
            FillKind::Order if taker.id != FUND => share_ceil(notional, rates(taker.id).taker),
            FillKind::Liquidation | FillKind::Lapse => {
                self.closing_fee(taker.id, taker.kind, taker.market, taker.side.signed(size), price)
            }
            _ => Usd::ZERO,
        };
        (taker_fee, maker_fee.max(-taker_fee))
    }
}
