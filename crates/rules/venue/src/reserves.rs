//! Assets whose gates hold less than they owe.
//!
//! Such an asset is in doubt, and its worse value is the backed share of its price. The price itself
//! still moves, and the doubt gives no benefit, since the units cannot be worth more than that price.
//! Nobody is liquidated for the missing share, which the signers may have misreported and anyone can cover.
//! So liquidation counts earlier locks at the whole price, and an account whose locks it would count
//! for more than the reserve holds may add no risk.
//!
//! A withdrawal from behind a position adds risk too. So the account's other collateral must cover what is
//! left, and those locks then count as [added](crate::collateral::falls), as if it had released and locked them.
//! So if it comes to rest on them later, a further fall in the backed share can liquidate it.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use wire::{ASSETS_MAX, Amount, Asset, AssetId, LedgerId, Message, Rate, ShortReserve, Usd};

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
        if self.shared.reserves.0.is_empty() { None } else { self.find_unbacked_asset() }
    }

    #[cold]
    fn find_unbacked_asset(&self) -> Option<AssetId> {
        let held = self.account.holdings.iter().filter(|it| self.is_unbacked(it));
        let sold = (self.provisional_sales())
            .filter(|(asset, it)| self.shared.listings[*asset].lacks_backing(it.raised, it.units));
        held.map(|it| it.asset).chain(sold.map(|(asset, _)| asset)).next()
    }

    fn is_unbacked(&self, holding: &Holding) -> bool {
        let Ok(asset) = self.shared.listings.asset(holding.asset) else { return false };
        let units = self.vouched_for(asset, holding.live() + holding.lapsed());
        asset.lacks_backing(asset.credit(units), units)
    }

    /// Whether a withdrawal that leaves `holding` makes its units count as added.
    pub(crate) fn loses_whole_price(&self, holding: &Holding) -> bool {
        !self.shared.reserves.0.is_empty()
            && !self.account.positions().is_empty()
            && self.is_unbacked(holding)
    }
}

impl Changing<'_> {
    /// Must follow each release, and come with each payout or transfer.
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
