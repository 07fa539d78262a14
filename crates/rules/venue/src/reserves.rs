//! Assets whose gates hold less than they owe.
//!
//! Such an asset is in doubt, and its worse value is the backed share of its price. The price itself
//! still moves, and the doubt gives no benefit, since the units cannot be worth more than that price.
//! Nobody is liquidated for the missing share, which the signers may have misreported and anyone can cover.
//! So liquidation counts earlier locks at the whole price, and an account whose locks it would count
//! for more than the reserve holds may add no risk.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use wire::{ASSETS_MAX, Asset, AssetId, LedgerId, Message, Rate, ShortReserve, Usd};

use crate::math::worth_floor;
use crate::parts::Shared;
use crate::scopes::AccountRef;
use crate::state::collections::Sorted;
use crate::state::holding::Holding;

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

impl AccountRef<'_> {
    /// An asset whose earlier locks give it more credit against a breach than their backed share would fetch.
    #[inline(always)]
    pub(crate) fn unbacked_asset(&self) -> Option<AssetId> {
        if self.shared.reserves.0.is_empty() {
            return None;
        }
        self.account.holdings.iter().find(|it| self.is_unbacked(it)).map(|it| it.asset)
    }

    #[cold]
    fn is_unbacked(&self, holding: &Holding) -> bool {
        let Ok(asset) = self.shared.listings.asset(holding.asset) else { return false };
        let units = self.vouched_for(asset, holding.live() + holding.lapsed());
        let backed = asset.pricing.backed_part(asset.pricing.price);
        asset.credit(units) - worth_floor(units, backed, asset.terms.conversion_fee) > UNBACKED_MAX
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
