//! What a breach or a seizure records. It only copies what the standing has just read.

use wire::{
    Amount, AssetFigures, AssetId, FIGURES_ASSETS_MAX, FIGURES_MARKETS_MAX, Figures, MarketFigures,
};

use crate::scopes::AccountRef;
use crate::standing::Standing;
use crate::state::holding::Holding;
use crate::state::stake::NetPosition;

impl AccountRef<'_> {
    /// The asset that is being `seized` is listed however many the account has.
    pub(crate) fn figures(&self, standing: &Standing, seized: Option<AssetId>) -> Box<Figures> {
        let (positions, exposure) = (self.account.positions(), &standing.exposure);
        let holdings = self.account.holdings.iter().enumerate();
        let listed = holdings.filter(|(i, it)| *i < FIGURES_ASSETS_MAX || Some(it.asset) == seized);
        Box::new(Figures {
            equity: standing.equity(),
            requirement: exposure.maintenance,
            debt: standing.owes(),
            credit: standing.credit.accepted,
            cash: self.account.cash,
            cost: positions.cost(),
            unrealised: exposure.unrealised,
            funding: exposure.funding,
            markets: (positions.nets().take(FIGURES_MARKETS_MAX))
                .map(|position| self.market_figures(position))
                .collect(),
            assets: listed.map(|(_, it)| self.asset_figures(it)).collect(),
        })
    }

    fn market_figures(&self, NetPosition { market, size }: NetPosition) -> MarketFigures {
        let listed = &self.shared.listings[market];
        let (price, maintenance_margin) = (listed.mark(), listed.terms.maintenance_margin);
        MarketFigures { market, price, size, maintenance_margin }
    }

    fn asset_figures(&self, holding: &Holding) -> AssetFigures {
        let listed = self.asset(holding);
        AssetFigures {
            asset: holding.asset,
            price: listed.pricing.price,
            claimed: if holding.is_pending() { Amount::ZERO } else { holding.live() },
            haircut: listed.haircut(),
            conversion_fee: listed.terms.conversion_fee,
        }
    }
}
