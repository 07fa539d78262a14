//! What three operators may change while the venue runs: markets, assets, prices, terms, and the fund.

use ledger::Context;
use wire::{
    Asset, Basis, Command, Done, Event, Market, MarketChange, MarketId, MarketStatus, Operation,
    Outcome, Price, Priced, Rate, Refusal, VenueTerms,
};

use crate::Venue;
use crate::oracle::check_price;
use crate::state::account::FUND;
use crate::state::listings::{AssetState, MarketState};

impl Venue {
    /// Refuses a proposal that another change has overtaken, in this block or before it.
    pub(crate) fn require_current(
        &self,
        context: &Context,
        command: &Command,
    ) -> Result<(), Refusal> {
        let Some(operation) = command.action.operation() else { return Ok(()) };
        let (markets, assets) = (&self.shared.listings.markets, &self.shared.listings.assets);
        let basis = match operation {
            Operation::SetMarket { market } => {
                Basis::of_market(markets.get(market.id.index()).map(|it| &it.terms), market)
            }
            Operation::SetAsset { asset } => {
                Basis::of_asset(assets.get(asset.id.index()).map(|it| &it.terms), asset)
            }
            Operation::SetTerms { terms } => Basis::of(&self.shared.terms, terms),
            Operation::SetMarketStatus { market, status } => {
                Basis::of(&self.shared.listings.market(*market)?.status, status)
            }
            Operation::SetFundCap { total } => Basis::of(&self.treasury.fund.total_cap, total),
            Operation::SetFeeTiers { tiers } => Basis::of(&self.shared.listings.fee_tiers, tiers),
            Operation::SetSupplyCap { asset, cap } => {
                self.shared.listings.asset(*asset)?;
                Basis::of(&self.treasury[*asset].supply.cap.unwrap_or_default(), cap)
            }
            _ => return Ok(()),
        };
        basis.require_unchanged(command, context.version)
    }

    pub(crate) fn operate(&mut self, context: &mut Context, operation: &Operation) -> Outcome {
        self.shared.listings.stir();
        let operated = Event::Operated { operation: Box::new(operation.clone()) };
        match operation {
            Operation::SetMarket { market } => {
                self.change_markets(&[MarketChange::Terms { market: market.clone() }])?
            }
            Operation::SetMarkets { changes } => self.change_markets(changes)?,
            Operation::HaltAll => self.halt_all(),
            Operation::SetAsset { asset } => self.set_asset(asset)?,
            Operation::SetTerms { terms } => self.set_terms(terms)?,
            Operation::ConfirmPrice { of, price } => self.confirm_price(*of, *price)?,
            &Operation::SetMarketStatus { market, status } => {
                self.change_markets(&[MarketChange::Status { market, status }])?
            }
            Operation::Delist { market, price } => self.delist(*market, *price)?,
            Operation::SetFundCap { total } => self.set_fund_cap(*total)?,
            Operation::SetFeeTiers { tiers } => {
                wire::check_fee_tiers(tiers)?;
                self.shared.listings.fee_tiers.clone_from(tiers);
            }
            Operation::DrawFund { asset, value, to } => {
                let payout = self.custody().plan_draw(context, *asset, *value, *to)?;
                context.emit(operated);
                return Ok(self.custody().issue_payout(context, FUND, payout));
            }
            Operation::SetSupplyCap { asset, cap } => self.custody().check_cap(*asset, *cap)?,
            Operation::EndGrace => self.shared.links.require_grace()?,
            Operation::ChargeShortfalls { charges } => {
                self.custody().check_charges(context, charges)?
            }
            Operation::AcceptShortfalls { total_max } => {
                self.accept_shortfalls(context, *total_max)?
            }
            _ => return Err(Refusal::WrongLedger),
        }
        match operation {
            Operation::SetMarkets { changes } => context.events.extend(
                changes.iter().map(|it| Event::Operated { operation: Box::new(it.operation()) }),
            ),
            _ => context.emit(operated),
        }
        match operation {
            Operation::SetAsset { asset } => self.custody().fund_pool_late(context, asset),
            Operation::SetSupplyCap { asset, cap } => self.custody().set_cap(context, *asset, *cap),
            Operation::EndGrace => self.shared.links.end_grace(context),
            Operation::ChargeShortfalls { charges } => self.custody().charge(context, charges),
            _ => {}
        }
        self.rederive_after_operation(context);
        self.shared.listings.epoch += 1;
        // The watch is right only about accounts that have been reviewed since they changed.
        self.review_touched(context);
        self.recheck(context, true);
        self.review_touched(context);
        self.custody().reckon();
        Ok(Done::Accepted)
    }

    fn change_markets(&mut self, changes: &[MarketChange]) -> Result<(), Refusal> {
        self.check_market_changes(changes)?;
        for change in changes {
            match *change {
                MarketChange::Terms { ref market } => self.set_market(market),
                MarketChange::Status { market, status } => {
                    self.shared.listings[market].status = status
                }
            }
        }
        Ok(())
    }

    /// Judges each as if those before it had run.
    fn check_market_changes(&self, changes: &[MarketChange]) -> Result<(), Refusal> {
        let markets = &self.shared.listings.markets;
        let mut names = Vec::from_iter(markets.iter().map(|it| &it.terms.name));
        for change in changes {
            match *change {
                MarketChange::Terms { market: ref terms } => {
                    terms.check()?;
                    check_place(terms.id.index(), &terms.name, names.iter().copied())?;
                    names.extend((terms.id.index() == names.len()).then_some(&terms.name));
                    let listed = markets.get(terms.id.index());
                    Refusal::unless(
                        listed.is_none_or(|it| {
                            terms.lot == it.terms.lot || self.books[terms.id].is_empty()
                        }),
                        "the lot can change only while the market has no positions or orders",
                    )?;
                }
                MarketChange::Status { market, status } => {
                    Refusal::unless(
                        status != MarketStatus::Delisted,
                        "delisting needs a final price",
                    )?;
                    if market.index() >= names.len() {
                        return Err(Refusal::UnknownMarket { market });
                    }
                    if markets
                        .get(market.index())
                        .is_some_and(|it| it.status == MarketStatus::Delisted)
                    {
                        return Err(Refusal::MarketDelisted);
                    }
                }
            }
        }
        Ok(())
    }

    fn halt_all(&mut self) {
        let markets = self.shared.listings.markets.iter_mut();
        markets
            .filter(|it| it.status != MarketStatus::Delisted)
            .for_each(|it| it.status = MarketStatus::Halted);
    }

    fn set_market(&mut self, terms: &Market) {
        let markets = &mut self.shared.listings.markets;
        let Some(market) = markets.get_mut(terms.id.index()) else {
            markets.push(MarketState::new(terms));
            return self.grow();
        };
        let book = &mut self.books[terms.id];
        if terms.maintenance_margin != market.terms.maintenance_margin {
            self.traders.queues.watch.suspect_holders(&mut book.holders);
        }
        let old = std::mem::replace(&mut market.terms, terms.clone());
        if terms.maintenance_margin > old.maintenance_margin {
            self.shared.waive_liquidation_fees();
        }
    }

    fn set_asset(&mut self, terms: &Asset) -> Result<(), Refusal> {
        terms.check()?;
        if !self.shared.links.ledgers().any(|ledger| ledger == terms.ledger) {
            return Err(Refusal::UnknownLedger { ledger: terms.ledger });
        }
        let assets = &mut self.shared.listings.assets;
        check_place(terms.id.index(), &terms.name, assets.iter().map(|it| &it.terms.name))?;
        let Some(asset) = assets.get_mut(terms.id.index()) else {
            assets.push(AssetState::new(terms));
            self.grow();
            return Ok(());
        };
        Refusal::unless(terms.ledger == asset.terms.ledger, "an asset cannot change its ledger")?;
        let old = std::mem::replace(&mut asset.terms, terms.clone());
        if terms.haircut > old.haircut {
            self.shared.waive_liquidation_fees();
        }
        self.traders.queues.watch.suspect_all();
        self.treasury.fund.survey.restart();
        Ok(())
    }

    fn set_terms(&mut self, terms: &VenueTerms) -> Result<(), Refusal> {
        terms.check_for(self.shared.version)?;
        let old = std::mem::replace(&mut self.shared.terms, terms.clone());
        if terms.reporters != old.reporters {
            self.shared.forget_prices();
            self.reporting.keep_only(&terms.reporters);
        }
        Ok(())
    }

    /// The operators vouch for a step, and the reporters still set the price.
    fn confirm_price(&mut self, of: Priced, price: Price) -> Result<(), Refusal> {
        check_price(price)?;
        let pricing = match of {
            Priced::Market { market } => &mut self.listed_market(market)?.pricing,
            Priced::Asset { .. } => self.shared.pricing_of(of)?,
        };
        let cause = format_args!("no suspect price within a factor of 2 of {price} is being held");
        Refusal::unless(pricing.confirm(price), cause)
    }

    /// The final price becomes the mark in the next block. Until then the market is halted.
    fn delist(&mut self, market: MarketId, price: Price) -> Result<(), Refusal> {
        check_price(price)?;
        let (now, market) = (self.shared.now, self.listed_market(market)?);
        market.status = MarketStatus::Delisted;
        market.pricing.finish_at(price, now);
        Ok(())
    }

    fn listed_market(&mut self, market: MarketId) -> Result<&mut MarketState, Refusal> {
        match self.shared.listings.market(market)?.status {
            MarketStatus::Delisted => Err(Refusal::MarketDelisted),
            _ => Ok(&mut self.shared.listings[market]),
        }
    }

    fn set_fund_cap(&mut self, total: Rate) -> Result<(), Refusal> {
        wire::check_fund_cap(total)?;
        self.treasury.fund.total_cap = total;
        Ok(())
    }
}

/// Refuses a listing that would leave a gap in the ids, change its name, or take another's.
fn check_place<'a>(
    id: usize,
    name: &str,
    names: impl ExactSizeIterator<Item = &'a String>,
) -> Result<(), Refusal> {
    let next = names.len();
    Refusal::unless(id <= next, format_args!("a new listing must have the id {next}"))?;
    names.enumerate().try_for_each(|(other, it)| match other == id {
        true => Refusal::unless(it == name, format_args!("{it} cannot change its name")),
        false => Refusal::unless(
            !it.eq_ignore_ascii_case(name),
            format_args!("the name {name} is in use"),
        ),
    })
}
