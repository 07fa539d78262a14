//! Assets whose gates hold less than they owe.
//!
//! Such an asset is in doubt, and its worse value is the backed share of its price. The price itself
//! still moves, and the doubt gives no benefit, since the units cannot be worth more than that price.
//! Nobody is liquidated for the missing share, which the signers may have misreported and anyone can cover.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use wire::{ASSETS_MAX, Asset, AssetId, LedgerId, Message, Rate, ShortReserve};

use crate::parts::Shared;
use crate::state::collections::Sorted;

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
