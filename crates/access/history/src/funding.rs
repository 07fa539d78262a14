//! The funding that each market has charged.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use wire::*;

use crate::entry::Subject;
use crate::list::List;
use crate::row::{Label, Row};
use crate::{Blocks, Error, Filter, History, Page, Paging, Period};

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
        let list = List { subject: Subject::Funding(market), filter };
        let mut page = self.page(list, paging, funding_rate)?;
        if let Some(missed) = self.rates_missed()?.filter(|it| !period.starts_after(it.stamp)) {
            let gaps = &mut page.coverage[LedgerId::VENUE.index()].gaps;
            gaps.retain(|gap| gap.through > missed.block);
            gaps.insert(0, Blocks { after: 0, through: missed.block });
        }
        Ok(page)
    }

    fn rates_missed(&self) -> Result<Option<Label>, Error> {
        let list = List::whole(Subject::RatesMissed);
        Ok(self.read(|database| self.newest_row(database, list))?.map(|row| row.label))
    }
}

fn funding_rate(Row { id, label, body, .. }: Row, undone: bool) -> Result<FundingRate, Error> {
    let Event::Funding { rate, per_contract, open, .. } = decode(&body)? else {
        return Err(Error::Damaged(format!("entry {id} is no charge of funding")));
    };
    Ok(FundingRate { block: label.block, stamp: label.stamp, rate, per_contract, open, undone })
}
