//! The funding that each market has charged.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use wire::*;

use crate::entry::Subject;
use crate::list::List;
use crate::row::{Label, Row};
use crate::{Blocks, Entry, Error, Filter, History, PAGE_MAX, Page, Paging, Period};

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

    /// What one long contract was charged after the entry `paid` and before `time`, up to block `end`.
    /// `None` if the first release may have charged any of it, since that recorded too little.
    pub(crate) fn funding_since(
        &self,
        market: MarketId,
        paid: &Entry,
        time: Stamp,
        end: u64,
    ) -> Result<Option<FinePrice>, Error> {
        if self.rates_missed()?.is_some_and(|missed| paid.block <= missed.block) {
            return Ok(None);
        }
        let filter = Filter { period: Period::before(time), ..Filter::default() };
        let list = List { subject: Subject::Funding(market), filter };
        let venue = self.progress(LedgerId::VENUE);
        let (mut sum, mut next) = (0, self.read(|database| self.head(database, list))?);
        while next > paid.id {
            let rows = self.read(|database| {
                let scanned = list.scan(database, next, paid.id, PAGE_MAX)?;
                next = scanned.stopped_at.map_or(Ok(0), |row| list.after(database, &row))?;
                Ok(scanned.rows)
            })?;
            for row in rows.into_iter().filter(|it| it.label.block <= end && !venue.is_undone(it)) {
                let Some(charge) = funding_rate(row, false)?.per_contract else { return Ok(None) };
                sum += charge.0;
            }
        }
        Ok(Some(FinePrice(sum)))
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
