//! The funding that each market has charged.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use wire::*;

use crate::entry::Subject;
use crate::list::List;
use crate::row::Row;
use crate::{Error, Filter, History, Page, Paging, Period};

/// One charge of funding in a market.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FundingRate {
    pub block: u64,
    pub stamp: Stamp,
    /// For eight hours. Longs pay when it is positive.
    pub rate: Rate,
    /// What each long contract paid. Version 1 of the rules did not record it.
    pub per_contract: Option<FinePrice>,
    /// How long the market had been open since the charge before. Nor did it record this.
    pub open: Option<Span>,
    /// Whether its block was lost when the venue was restored from a backup.
    pub undone: bool,
}

impl History {
    pub fn funding(
        &self,
        market: MarketId,
        period: Period,
        paging: Paging,
    ) -> Result<Page<FundingRate>, Error> {
        let filter = Filter { period, ..Filter::default() };
        self.page(List { subject: Subject::Funding(market), filter }, paging, funding_rate)
    }
}

fn funding_rate(Row { id, label, body, .. }: Row, undone: bool) -> Result<FundingRate, Error> {
    let Event::Funding { rate, per_contract, open, .. } = decode(&body)? else {
        return Err(Error::Damaged(format!("entry {id} is no charge of funding")));
    };
    Ok(FundingRate { block: label.block, stamp: label.stamp, rate, per_contract, open, undone })
}
