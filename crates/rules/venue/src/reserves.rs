//! Assets whose gates hold less than they owe.
//!
//! Such an asset is in doubt, and its worse value is the backed share of its price. The price itself
//! still moves, and the doubt gives no benefit, since the units cannot be worth more than that price.
//!
//! One rule covers the missing share: **the signers' word stops an account, and never liquidates it.** They
//! may have misreported, and anyone can cover. So liquidation counts earlier locks at the whole price, and so
//! the cash from a seizure of them. While that is more than the reserve holds, the account may add no risk,
//! and may withdraw nothing from behind a position. Operators who believe the report raise the haircut.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use wire::{
    ASSETS_MAX, Amount, Asset, AssetId, Change, LedgerId, Message, Priced, Rate, Refusal,
    ShortReserve, Usd,
};

use crate::change::Changing;
use crate::math::worth_floor;
use crate::parts::Shared;
use crate::scopes::AccountRef;
use crate::state::claim_rows::Amendment;
use crate::state::collections::Sorted;
use crate::state::holding::Holding;
use crate::state::listings::AssetState;

/// Credit that lacks backing by no more than this stops no trading, so that dust cannot.
const UNBACKED_MAX: Usd = Usd::whole(1);

/// Only a short reserve has an entry. Its asset may have yet to be listed, so the key has the ledger that spoke.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Reserves(Sorted<(LedgerId, AssetId), Short>);

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Short {
    backed: Rate,
    /// Whether it is from before the link's last repair, so that the statement's end drops it.
    is_old: bool,
}

impl Reserves {
    /// The backed share of an asset whose reserve is short.
    pub fn backed(&self, asset: &Asset) -> Option<Rate> {
        self.0.get(&(asset.ledger, asset.id)).map(|it| it.backed)
    }

    pub fn view(&self) -> Vec<ShortReserve> {
        let short =
            |(&(ledger, asset), it): (_, &Short)| ShortReserve { ledger, asset, backed: it.backed };
        self.0.iter().map(short).collect()
    }

    fn change_all(&mut self, ledger: LedgerId, change: impl Fn(Short) -> Option<Short>) {
        let changed = self.0.iter().filter_map(|(&key, &short)| {
            if key.0 == ledger { Some((key, change(short)?)) } else { Some((key, short)) }
        });
        self.0 = changed.collect();
    }
}

impl AssetState {
    /// Whether `credit` is more than the backed share of so many `units` would fetch.
    fn lacks_backing(&self, credit: Usd, units: Amount) -> bool {
        let backed = self.pricing.backed_part(self.pricing.price);
        self.pricing.backed.is_some()
            && credit - worth_floor(units, backed, self.terms.conversion_fee) > UNBACKED_MAX
    }
}

impl AccountRef<'_> {
    /// An asset that counts for more against a breach than its backed share would fetch. That is in earlier
    /// locks, or in the cash from a seizure that awaits its price.
    #[inline(always)]
    pub(crate) fn unbacked_asset(&self) -> Option<AssetId> {
        if self.shared.reserves.0.is_empty() {
            None
        } else {
            self.find_unbacked_asset(&self.account.holdings)
        }
    }

    /// Refuses a withdrawal that would leave a position with such an asset, if it leaves these `holdings`.
    pub(crate) fn require_backed(&self, holdings: &[Holding]) -> Result<(), Refusal> {
        if self.shared.reserves.0.is_empty() || self.account.positions().is_empty() {
            return Ok(());
        }
        let unbacked = self.find_unbacked_asset(holdings);
        let barring =
            unbacked.filter(|_| self.shared.version.has(Change::ShortReservesBarWithdrawals));
        barring
            .and_then(|asset| self.shared.listings.doubt_about(Priced::Asset { asset }))
            .map_or(Ok(()), Err)
    }

    #[cold]
    fn find_unbacked_asset(&self, holdings: &[Holding]) -> Option<AssetId> {
        let held = holdings.iter().filter(|it| self.is_unbacked(it));
        let sold = (self.provisional_sales())
            .filter(|(asset, it)| self.shared.listings[*asset].lacks_backing(it.raised, it.units));
        held.map(|it| it.asset).chain(sold.map(|(asset, _)| asset)).next()
    }

    fn is_unbacked(&self, holding: &Holding) -> bool {
        let Ok(asset) = self.shared.listings.asset(holding.asset) else { return false };
        let units = self.vouched_for(asset, holding.live() + holding.lapsed());
        asset.lacks_backing(asset.credit(units), units)
    }

    /// Whether the units of `holding` may back no withdrawal.
    pub(crate) fn loses_whole_price(&self, holding: &Holding) -> bool {
        !self.shared.reserves.0.is_empty()
            && !self.account.positions().is_empty()
            && self.is_unbacked(holding)
    }
}

impl Changing<'_> {
    /// Version 6 allowed such a withdrawal, and then counted those locks as [added](crate::collateral::falls).
    /// This must follow each release, and come with each payout or transfer.
    pub(crate) fn give_up_whole_prices(&mut self) {
        let (holdings, owner) = (self.account.holdings.iter(), self.account.key);
        let unbacked = holdings.filter(|it| self.read().loses_whole_price(it));
        for asset in Vec::from_iter(unbacked.map(|it| it.asset)) {
            let units = Amount::ZERO;
            self.claims.amend(Amendment::LockAfterFall { asset, owner, units, may_lower: true });
        }
    }
}

impl Shared {
    /// Takes what the block proves of reserves, wherever that stands among its messages. It must come
    /// before the block's prices, so that the block's own locks already count as added.
    pub(crate) fn follow_reserves(&mut self, context: &Context, inbox: &[(LedgerId, Message)]) {
        let reserves = &mut self.reserves;
        for repair in &context.repairs {
            reserves.change_all(repair.peer, |it| Some(Short { is_old: true, ..it }));
        }
        for &(source, ref message) in inbox {
            match *message {
                Message::Reserve { asset, backed } if asset.index() < ASSETS_MAX => {
                    let short = Short { backed: backed.max(Rate::ZERO), is_old: false };
                    match backed < Rate::ONE {
                        true => reserves.0.insert((source, asset), short),
                        false => reserves.0.remove(&(source, asset)),
                    };
                }
                Message::StatementEnd { .. } if !reserves.0.is_empty() => {
                    reserves.change_all(source, |it| (!it.is_old).then_some(it));
                }
                _ => continue,
            }
            self.listings.stir();
        }
    }

    /// Gives each price its copy of the share, which is not stored.
    pub(crate) fn copy_reserves(&mut self) {
        for asset in &mut self.listings.assets {
            asset.pricing.backed = self.reserves.backed(&asset.terms);
        }
    }
}
