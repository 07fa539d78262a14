//! The queries whose answers may be long, read so that they do not hold up a block.

use ledger::{Context, Reading, Rules};
use wire::{Key, Query, View};

use crate::Venue;
use crate::state::account::AccountId;
use crate::views::{book_view, list_orders};

/// An answer with no more entries than this is made at once, in about a tenth of a millisecond.
const AT_ONCE_MAX: usize = 256;

impl Venue {
    pub(crate) fn begin_reading(&mut self, context: Context, query: &Query) -> Reading<Self> {
        match *query {
            Query::Account { account } if let Some(id) = self.find_large(&account) => {
                let account = self.later_view_of(id);
                Reading::later(move || Ok(View::Account(Box::new(account()))))
            }
            Query::Book { market, depth } => {
                let book = self.shared.listings.market(market).map(|_| self.books[market].clone());
                Reading::later(move || Ok(book_view(&book?, depth as usize)))
            }
            Query::Claims { from } => {
                let owners = self.owners_from(from);
                let claims =
                    self.with_claims_of(&Vec::from_iter(owners.accounts.iter().map(|it| it.0)));
                Reading::later(move || Ok(View::Claims(claims().claim_page(&owners))))
            }
            Query::Totals { peer, after } => self
                .treasury
                .repairs
                .read_totals(peer, after)
                .within(|it| &mut *it.treasury.repairs),
            Query::Preview { ref account, ref action } => {
                match self.find_large(action.account(account)) {
                    Some(id) => self
                        .read_large_preview(context, id, account, action)
                        .unwrap_or_else(|refusal| Reading::now(Err(refusal))),
                    None => Reading::now(self.preview(context, account, action)),
                }
            }
            _ => Reading::now(self.view(context, query)),
        }
    }

    /// A part with no orders need not go through them, nor one with no claims through those.
    pub(crate) fn read_without_orders(&mut self, query: &Query) -> Option<Reading<Self>> {
        let Query::AccountPart { account, orders, claims } = query else { return None };
        let id = self.find_large(account).filter(|_| orders.limit == 0)?;
        let mut view = Box::new(self.account_summary(id));
        if claims.limit == 0 {
            return Some(Reading::now(Ok(View::Account(view))));
        }
        let (account, venue) = (self.traders.accounts[id].clone(), self.with_claims_of(&[id]));
        Some(Reading::later(move || {
            venue().list_claims(&mut view, id, &account);
            Ok(View::Account(view))
        }))
    }

    fn find_large(&self, key: &Key) -> Option<AccountId> {
        self.traders.accounts.find(key).filter(|id| self.has_more_than(*id, AT_ONCE_MAX))
    }

    /// What makes, on another thread, the view of an account as it is now.
    pub(crate) fn later_view_of(
        &mut self,
        id: AccountId,
    ) -> impl FnOnce() -> wire::Account + use<> {
        let (account, mut view) = (self.traders.accounts[id].clone(), self.account_summary(id));
        let claims = self.with_claims_of(&[id]);
        move || {
            claims().list_claims(&mut view, id, &account);
            list_orders(&mut view, &account);
            view
        }
    }

    /// What makes, on another thread, the venue as it is now, with no rows but these accounts' claims.
    fn with_claims_of(&mut self, accounts: &[AccountId]) -> impl FnOnce() -> Self + use<> {
        let (excerpt, mut shell) =
            (self.traders.claims.excerpt(accounts), table::shell(self, Self::tables));
        move || {
            shell.traders.claims.adopt(excerpt);
            shell
        }
    }
}
