//! A ledger's state as the answers to queries, for a reader that knows only `wire`.

use wire::{LedgerId, Query, encode};

use crate::{Ledger, Rules};

/// A page ends with the answer that takes it past this size.
const PAGE_BYTES: usize = 256 << 10;

/// Encoded pages, each a run of queries with their answers. Equal states give equal pages.
pub struct Export<R> {
    ledger: Ledger<R>,
    queries: Option<Box<dyn Iterator<Item = Query> + Send>>,
}

impl<R: Rules> Export<R> {
    /// This only takes a frozen copy. The work is done page by page.
    pub fn of(ledger: &Ledger<R>) -> Self {
        Self { ledger: ledger.clone(), queries: None }
    }
}

/// What concerns the whole ledger comes first, and then each holder's part.
fn queries<R: Rules>(ledger: &Ledger<R>) -> Box<dyn Iterator<Item = Query> + Send> {
    let mut holders = ledger.rules().holders();
    holders.sort_unstable();
    holders.dedup();
    let holders = holders.into_iter();
    if ledger.gate().ledger == LedgerId::VENUE {
        let accounts = holders.map(|account| Query::Account { account });
        Box::new([Query::Ledger, Query::Listings, Query::Risk].into_iter().chain(accounts))
    } else {
        let holdings = holders.map(|owner| Query::Holdings { owner });
        Box::new([Query::Ledger, Query::Supply].into_iter().chain(holdings))
    }
}

impl<R: Rules> Iterator for Export<R> {
    type Item = Result<Vec<u8>, wire::Refusal>;

    fn next(&mut self) -> Option<Self::Item> {
        let queries = self.queries.get_or_insert_with(|| queries(&self.ledger));
        let mut page = vec![];
        while page.len() < PAGE_BYTES
            && let Some(query) = queries.next()
        {
            match self.ledger.query(&query) {
                Ok(view) => page.extend(encode(&(query, view))),
                Err(refusal) => return Some(Err(refusal)),
            }
        }
        (!page.is_empty()).then_some(Ok(page))
    }
}
