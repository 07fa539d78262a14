//! A ledger's state as the answers to queries, for a reader that knows only `wire`.

use wire::{LedgerId, Query, View, encode};

use crate::{Ledger, Rules};

/// A page ends with the answer that takes it past this size.
const PAGE_BYTES: usize = 256 << 10;

/// Encoded pages, each a run of queries with their answers. Equal states give equal pages.
pub struct Export<R> {
    ledger: Ledger<R>,
    queries: Option<Box<dyn Iterator<Item = Query> + Send>>,
    /// The rest of an answer that comes in pages of its own.
    next_page: Option<Query>,
}

impl<R: Rules> Export<R> {
    pub fn of(ledger: Ledger<R>) -> Self {
        Self { ledger, queries: None, next_page: None }
    }
}

/// What concerns the whole ledger comes first, and then each holder's part.
fn queries<R: Rules>(ledger: &Ledger<R>) -> Box<dyn Iterator<Item = Query> + Send> {
    let mut holders = ledger.rules().holders();
    holders.sort_unstable();
    holders.dedup();
    let holders = holders.into_iter();
    let peers: Vec<_> = ledger.links().iter().map(|link| link.peer()).collect();
    let totals = peers.clone().into_iter().map(|peer| Query::Totals { peer, after: None });
    // Earlier versions of the rules refuse these queries, and their audits could not read them.
    let is_answered = |query: &Query| ledger.query(query).is_ok();
    let homes = peers.iter().copied().chain([ledger.gate().ledger]);
    let overtimes =
        Vec::from_iter(homes.map(|ledger| Query::Overtime { ledger }).filter(is_answered));
    if ledger.gate().ledger == LedgerId::VENUE {
        let statements = peers.into_iter().map(|ledger| Query::Statement { ledger, skip: 0 });
        let accounts = holders.map(|account| Query::Account { account });
        let held = Some(Query::HeldSeizures { after: None }).filter(is_answered);
        let reserves = Some(Query::ShortReserves).filter(is_answered);
        Box::new(
            [Query::Ledger, Query::Listings, Query::Risk]
                .into_iter()
                .chain(overtimes)
                .chain(reserves)
                .chain(totals)
                .chain(statements)
                .chain(accounts)
                .chain(held),
        )
    } else {
        let holdings = holders.map(|owner| Query::Holdings { owner });
        let has_gate = matches!(ledger.query(&Query::Gate), Ok(View::Gate(Some(_))));
        let gate = has_gate.then_some([Query::Gate, Query::GateBacklog { owner: None }]);
        Box::new(
            [Query::Ledger, Query::Supply]
                .into_iter()
                .chain(overtimes)
                .chain(totals)
                .chain(gate.into_iter().flatten())
                .chain(holdings),
        )
    }
}

fn next_page(query: &Query, view: &View) -> Option<Query> {
    match (query, view) {
        (&Query::Totals { peer, .. }, View::Totals(page)) => {
            Some(Query::Totals { peer, after: Some(*page.last()?) })
        }
        (&Query::Statement { ledger, skip }, View::Statement(page)) => {
            let count = page.differences.len() as u64;
            (count > 0).then_some(Query::Statement { ledger, skip: skip + count })
        }
        (_, View::HeldSeizures(page)) => Some(Query::HeldSeizures { after: Some(page.last()?.id) }),
        // An account's stored layout has no room for these.
        (&Query::Account { account }, View::Account(view)) => {
            (view.preferences != wire::Preferences::NONE).then_some(Query::Preferences { account })
        }
        _ => None,
    }
}

impl<R: Rules> Iterator for Export<R> {
    type Item = Result<Vec<u8>, wire::Refusal>;

    fn next(&mut self) -> Option<Self::Item> {
        let queries = self.queries.get_or_insert_with(|| queries(&self.ledger));
        let mut page = vec![];
        while page.len() < PAGE_BYTES
            && let Some(query) = self.next_page.take().or_else(|| queries.next())
        {
            let view = match self.ledger.query(&query) {
                Ok(view) => view,
                Err(refusal) => return Some(Err(refusal)),
            };
            self.next_page = next_page(&query, &view);
            page.extend(encode(&(query, view)));
        }
        (!page.is_empty()).then_some(Ok(page))
    }
}
