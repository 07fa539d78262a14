//! What proven records are worth at a certified state's prices.
//!
//! Three keys can sign any numbers, so each is bounded here before any arithmetic.

use std::collections::BTreeMap;

use wire::{
    Account, Amount, AssetId, FinePrice, Height, LedgerId, MICRO, Margin, Price, Protocol, Rate,
    Stage, Usd,
};

use crate::records::{self, ACCOUNTS, CLAIMS, SEIZURES};
use crate::{AssetCount, Fault, Record, State, VenueTotals};

/// No honest sum of dollars is near this, and 2³⁰ of them add up within 128 bits.
const DOLLARS_MAX: u128 = 1 << 94;

/// The venue's prices and bounds on heights.
pub struct Valuation<'a> {
    state: &'a State,
    pub totals: &'a VenueTotals,
    protocol: Protocol,
}

pub fn bounded(value: Usd) -> Result<Usd, Fault> {
    match value.0.unsigned_abs() <= DOLLARS_MAX {
        true => Ok(value),
        false => Err(Fault::malformed("a sum of dollars is out of range")),
    }
}

/// `a` × `b` ÷ `c`, rounded down.
#[inline]
fn scale(a: i128, b: i128, c: i128) -> Result<Usd, Fault> {
    let in_parts = || {
        let rest = a.checked_mul(b.rem_euclid(c))?.div_euclid(c);
        a.checked_mul(b.div_euclid(c))?.checked_add(rest)
    };
    let product = a.checked_mul(b).map(|product| product.div_euclid(c));
    bounded(Usd(product.or_else(in_parts).unwrap_or(i128::MAX)))
}

impl AssetCount {
    /// What so many millionths are worth, less `discount`.
    pub fn worth(&self, units: i128, discount: Rate) -> Result<Usd, Fault> {
        scale(units, self.price.wide() * (MICRO - discount.wide()), MICRO * MICRO)
    }
}

impl<'a> Valuation<'a> {
    pub fn of(state: &'a State, protocol: Protocol) -> Result<Self, Fault> {
        let totals = state.venue_totals()?;
        let is_share = |rate| (Rate::ZERO..=Rate::ONE).contains(rate);
        let is_sound = totals.assets.len() <= wire::ASSETS_MAX
            && (totals.markets.iter())
                .all(|it| it.mark <= Price::MAX && is_share(&it.maintenance_margin))
            && totals.assets.iter().all(|it| {
                it.price <= Price::MAX && is_share(&it.haircut) && is_share(&it.conversion_fee)
            });
        let why = || Fault::malformed("a price or a rate is out of range");
        is_sound.then_some(Self { state, totals, protocol }).ok_or_else(why)
    }

    pub fn asset(&self, asset: AssetId) -> Result<&'a AssetCount, Fault> {
        let unlisted = || Fault::malformed("a record names an asset that is not listed");
        self.totals.assets.get(asset.index()).ok_or_else(unlisted)
    }

    /// A height that `ledger` cannot have passed, as far as the venue knows.
    pub fn upper(&self, ledger: LedgerId) -> Option<Height> {
        self.state.link(ledger)?.upper
    }

    /// A lien on `ledger` gives credit only if it expires after this height.
    pub fn last_lapsed(&self, ledger: LedgerId) -> Option<Height> {
        Some(self.upper(ledger)?.estimate().plus(self.protocol.window()))
    }

    pub fn stage(&self, claim: &records::Claim) -> Stage {
        let ledger = claim.lien.ledger;
        match self.upper(ledger).zip(self.last_lapsed(ledger)) {
            None => Stage::Pending,
            Some((_, lapsed)) if claim.expiry <= lapsed => Stage::Lapsed,
            Some((upper, _)) if claim.expiry <= upper.plus(self.protocol.backing_window()) => {
                Stage::Expiring
            }
            Some(_) => Stage::Backing,
        }
    }

    pub fn gives_credit(&self, claim: &records::Claim) -> bool {
        matches!(self.stage(claim), Stage::Backing | Stage::Expiring)
    }

    #[inline]
    fn position(&self, held: records::Position) -> Result<wire::Position, Fault> {
        let records::Position { market, size, cost, funded_to } = held;
        let unlisted = || Fault::malformed("a record names a market that is not listed");
        let listed = self.totals.markets.get(market.index()).ok_or_else(unlisted)?;
        let unrealised = scale(size.wide(), listed.mark.wide(), MICRO)? - bounded(cost)?;
        let funding = match funded_to.0.saturating_sub(listed.funding_index.0) {
            0 => Usd::ZERO,
            paid => scale(size.wide(), paid, MICRO * FinePrice::PER_MICRO)?,
        };
        Ok(wire::Position { market, size, cost, unrealised, funding, liquidation_price: None })
    }

    /// An account's cash, unrealised result and funding.
    pub fn balance(&self, account: &Record) -> Result<Usd, Fault> {
        let (cash, mut positions) = account.account()?;
        positions.try_fold(bounded(cash)?, |sum, held| {
            self.position(held?).and_then(|it| bounded(sum + it.unrealised + it.funding))
        })
    }

    /// The part of an account's credit that rests on prices in doubt. The venue may give less for units
    /// that were locked during a doubt, and the records do not say which those are.
    pub fn credit_in_doubt(&self, account: &Account) -> Result<Usd, Fault> {
        let mut credited = BTreeMap::<AssetId, i128>::new();
        for claim in account.claims.iter().filter(|it| it.credit > Usd::ZERO) {
            if self.asset(claim.asset)?.in_doubt {
                *credited.entry(claim.asset).or_default() += claim.amount.wide();
            }
        }
        self.credit(credited)
    }

    fn credit(&self, units: BTreeMap<AssetId, i128>) -> Result<Usd, Fault> {
        let worth = |(asset, units)| self.asset(asset).and_then(|it| it.worth(units, it.haircut));
        units.into_iter().map(worth).sum()
    }

    /// All of an account that its records prove. Its orders, and the margin that depends on them, are left empty.
    /// The venue's credit and equity may be lower by up to [`credit_in_doubt`](Self::credit_in_doubt).
    pub fn account(&self, records: &[Vec<Record>]) -> Result<Account, Fault> {
        let mut account = Account::default();
        let Account { margin, positions, claims, seizures, .. } = &mut account;
        let Margin { cash, balance, credit, equity, maintenance, .. } = margin;
        for record in records[ACCOUNTS].iter().take(1) {
            let (own, held) = record.account()?;
            (*cash, *balance) = (own, self.balance(record)?);
            *positions = held.map(|it| self.position(it?)).collect::<Result<_, _>>()?;
        }
        for position in &*positions {
            let market = &self.totals.markets[position.market.index()];
            let notional = -scale(-position.size.wide().abs(), market.mark.wide(), MICRO)?;
            *maintenance -= scale(-notional.0, market.maintenance_margin.wide(), MICRO)?;
        }
        let mut credited = BTreeMap::<AssetId, i128>::new();
        for claim in records[CLAIMS].iter().flat_map(Record::claims) {
            let claim @ records::Claim { lien, asset, amount, expiry } = claim?;
            // As in the venue's own answers, no credit is shown on the word of wall clocks. Before
            // version 5 it is, as the asset's total then shows.
            let (listed, stage) = (self.asset(asset)?, self.stage(&claim));
            let is_unmeasured = self.upper(lien.ledger).is_some_and(Height::is_unmeasured);
            let is_withheld = is_unmeasured && listed.credit == Usd::ZERO;
            let is_shown = self.gives_credit(&claim) && !is_withheld;
            let units = if is_shown { amount } else { Amount::ZERO }.wide();
            let credit = listed.worth(units, listed.haircut)?;
            claims.push(wire::Claim { lien, asset, amount, expiry, stage, credit });
            *credited.entry(asset).or_default() += units;
        }
        *credit = self.credit(credited)?;
        *equity = *credit + *balance;
        for unconfirmed in records[SEIZURES].iter().flat_map(Record::seizures) {
            let (seizure, expiry) = unconfirmed?;
            let value = bounded(seizure.value)?;
            if self.upper(seizure.lien.ledger).is_some_and(|upper| expiry <= upper.estimate()) {
                *equity -= value;
            }
            seizures.push(seizure);
        }
        Ok(account)
    }
}

#[cfg(test)]
mod tests;
