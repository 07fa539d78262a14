//! Keeps each asset's default minimum balance worth at most a dollar. Its own ledger has no prices.

use ledger::Context;
use wire::{Amount, LedgerId, MINIMUM_BALANCE_USUAL, Message, Usd};

use crate::Venue;
use crate::math::amount_floor;

const MINIMUM_WORTH_MAX: Usd = Usd::whole(1);

impl Venue {
    /// Minimums are powers of ten and only fall, so an asset needs three messages at most.
    pub(crate) fn lower_minimums(&mut self, context: &mut Context) {
        for listed in &mut self.listings.assets {
            let Some(price) = listed.pricing.known_price() else { continue };
            let most = amount_floor(MINIMUM_WORTH_MAX, price).max(Amount(1));
            if most < listed.supply.minimum_sent.unwrap_or(MINIMUM_BALANCE_USUAL) {
                let (asset, amount) = (listed.terms.id, Amount(10u64.pow(most.0.ilog10())));
                listed.supply.minimum_sent = Some(amount);
                context.send(listed.terms.ledger, Message::LowerMinimum { asset, amount });
            }
        }
    }

    /// A freeze or a restore may have lost what was sent to `ledger`.
    pub(super) fn forget_minimums(&mut self, ledger: LedgerId) {
        let assets = self.listings.assets.iter_mut().filter(|it| it.terms.ledger == ledger);
        assets.for_each(|listed| listed.supply.minimum_sent = None);
    }
}
