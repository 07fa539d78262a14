//! What three operators may change while the venue runs: markets, assets, terms, and the fund.

use crate::Context;
use wire::v1::Event;
use wire::{Asset, Basis, Command, Done, Market, Operation, Outcome, Refusal, Size, VenueTerms};

use crate::Venue;
use crate::account::FUND;
use crate::listings::{AssetState, MarketState};
use crate::oracle::Feed;

impl Venue {
    /// Refuses a proposal that another change has overtaken, in this block or before it.
    pub(crate) fn require_current(&self, command: &Command) -> Result<(), Refusal> {
        let Some(operation) = command.action.operation() else { return Ok(()) };
        let (markets, assets) = (&self.listings.markets, &self.listings.assets);
        let basis = match operation {
            Operation::SetMarket { market } => {
                Basis::of_market(markets.get(market.id.index()).map(|it| &it.terms), market)
            }
            Operation::SetAsset { asset } => {
                Basis::of_asset(assets.get(asset.id.index()).map(|it| &it.terms), asset)
            }
            Operation::SetTerms { terms } => Basis::of(&self.terms, terms),
            _ => return Ok(()),
        };
        basis.require_unchanged(command, wire::Version::V1)
    }

    pub(crate) fn operate(&mut self, context: &mut Context, operation: &Operation) -> Outcome {
        let operated = Event::Operated { operation: Box::new(operation.clone()) };
        match operation {
            Operation::SetMarket { market } => self.set_market(market)?,
            Operation::SetAsset { asset } => self.set_asset(asset)?,
            Operation::SetTerms { terms } => self.set_terms(terms)?,
            Operation::DrawFund { asset, value, to } => {
                let payout = self.plan_draw(context, *asset, *value, *to)?;
                context.emit(operated);
                return Ok(self.issue_payout(context, FUND, payout));
            }
            _ => return Err(Refusal::WrongLedger),
        }
        context.emit(operated);
        if let Operation::SetAsset { asset } = operation {
            self.fund_pool_late(context, asset);
        }
        self.listings.epoch += 1;
        // The watch is right only about accounts that have been reviewed since they changed.
        self.review_touched(context);
        self.recheck(true);
        self.review_touched(context);
        self.reckon();
        Ok(Done::Accepted)
    }

    fn set_market(&mut self, terms: &Market) -> Result<(), Refusal> {
        wire::v1::check_market(terms)?;
        let markets = &mut self.listings.markets;
        check_place(terms.id.index(), &terms.name, markets.iter().map(|it| &it.terms.name))?;
        let Some(market) = markets.get_mut(terms.id.index()) else {
            markets.push(MarketState::new(terms));
            return Ok(());
        };
        let unused = market.open_interest == Size::ZERO && market.book.is_empty();
        Refusal::unless(
            unused || terms.lot == market.terms.lot,
            "the lot can change only while the market has no positions or orders",
        )?;
        if terms.maintenance_margin != market.terms.maintenance_margin {
            self.watch.suspect_holders(&market.holders);
        }
        market.terms = terms.clone();
        Ok(())
    }

    fn set_asset(&mut self, terms: &Asset) -> Result<(), Refusal> {
        wire::v1::check_asset(terms)?;
        if !self.links.ledgers().any(|ledger| ledger == terms.ledger) {
            return Err(Refusal::UnknownLedger { ledger: terms.ledger });
        }
        let assets = &mut self.listings.assets;
        check_place(terms.id.index(), &terms.name, assets.iter().map(|it| &it.terms.name))?;
        let Some(asset) = assets.get_mut(terms.id.index()) else {
            assets.push(AssetState::new(terms));
            return Ok(());
        };
        Refusal::unless(terms.ledger == asset.terms.ledger, "an asset cannot change its ledger")?;
        asset.terms = terms.clone();
        self.watch.suspect_all();
        self.fund.survey.restart();
        Ok(())
    }

    fn set_terms(&mut self, terms: &VenueTerms) -> Result<(), Refusal> {
        wire::v1::check_terms(terms)?;
        if terms.reporters != self.terms.reporters {
            self.listings.feeds().for_each(Feed::forget);
        }
        self.terms = terms.clone();
        Ok(())
    }
}

/// Refuses a listing that would leave a gap in the ids, or take another's name.
fn check_place<'a>(
    id: usize,
    name: &str,
    names: impl ExactSizeIterator<Item = &'a String>,
) -> Result<(), Refusal> {
    let next = names.len();
    Refusal::unless(id <= next, format_args!("a new listing must have the id {next}"))?;
    let taken = names.enumerate().any(|(other, it)| other != id && it.eq_ignore_ascii_case(name));
    Refusal::unless(!taken, format_args!("the name {name} is in use"))
}
