//! Keeps each asset's default minimum balance worth at most a dollar. Its own ledger has no prices.

use ledger::Context;
use wire::{Amount, LedgerId, MINIMUM_BALANCE_USUAL, Message, Usd};

use crate::math::amount_floor;
use crate::parts::{Shared, Treasury};
use crate::state::totals::AssetTotals;

const MINIMUM_WORTH_MAX: Usd = Usd::whole(1);

impl Treasury {
    /// Minimums are powers of ten and only fall, so an asset needs three messages at most.
    pub(crate) fn lower_minimums(&mut self, context: &mut Context, shared: &Shared) {
        for (listed, AssetTotals { supply, .. }) in
            shared.listings.assets.iter().zip(&mut self.assets)
        {
            let Some(price) = listed.pricing.known_price() else { continue };
            let most = amount_floor(MINIMUM_WORTH_MAX, price).max(Amount(1));
            if most < supply.minimum_sent.unwrap_or(MINIMUM_BALANCE_USUAL) {
                let (asset, amount) = (listed.terms.id, Amount(10u64.pow(most.0.ilog10())));
                supply.minimum_sent = Some(amount);
                context.send(listed.terms.ledger, Message::LowerMinimum { asset, amount });
            }
        }
    }

    /// A freeze or a restore may have lost what was sent to `ledger`.
    pub(crate) fn forget_minimums(&mut self, shared: &Shared, ledger: LedgerId) {
        let assets = shared.listings.assets.iter().filter(|it| it.terms.ledger == ledger);
        assets.for_each(|listed| self[listed.terms.id].supply.minimum_sent = None);
    }
}
