//! Checking, before it is signed, that a number still names what the program means by it.

use std::time::Duration;

use futures::FutureExt;
use tokio::task::coop::unconstrained;
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;
use wire::stream::Consistency;
use wire::{Action, LedgerId, Query};

use super::Ledger;
use crate::Result;
use crate::meanings::{Named, Number, named_in};

/// How long a ledger's names are believed. A restore and a new listing take longer.
const NAMES_KEPT: Duration = Duration::from_secs(1);
/// Names that are used at this age are read again in the background. Otherwise a busy client's
/// commands would all wait for a read once a second, and then leave in a burst.
const RENEWAL_AGE: Duration = Duration::from_millis(500);

pub(super) struct Reading {
    names: Named,
    read_at: Instant,
    renewal: Option<AbortOnDropHandle<Result<Reading>>>,
}

impl Ledger {
    /// While one command waits for the names, later ones wait behind it, so that none overtakes it.
    pub(super) async fn check_numbers(&self, action: &Action) -> Result<()> {
        let numbers = self.meanings().later_numbers(action);
        if self.0.names.try_lock().is_ok_and(|mut kept| self.confirms(&mut kept, &numbers)) {
            return Ok(());
        }
        let checked = timeout(self.patience(), self.check_in_turn(numbers)).boxed().await;
        checked.unwrap_or_else(|_| Err(self.unreachable(None)))
    }

    async fn check_in_turn(&self, numbers: Vec<Number>) -> Result<()> {
        let mut kept = self.0.names.lock().await;
        if self.confirms(&mut kept, &numbers) {
            return Ok(());
        }
        if let Some(renewal) = kept.take().and_then(|it| it.renewal) {
            *kept = renewal.await.ok().and_then(Result::ok);
            if self.confirms(&mut kept, &numbers) {
                return Ok(());
            }
        }
        let names = &kept.insert(self.clone().read_names().await?).names;
        // The ledger itself refuses a number that it does not list.
        let mut listed = numbers.iter().filter_map(|number| Some((*number, names.get(number)?)));
        Ok(listed.try_for_each(|(number, name)| self.meanings().check(number, name))?)
    }

    /// Whether the `kept` names are recent, and give each of `numbers` its meaning. Renews them when due.
    fn confirms(&self, kept: &mut Option<Reading>, numbers: &[Number]) -> bool {
        let Some(reading) = kept.as_mut().filter(|_| !numbers.is_empty()) else {
            return numbers.is_empty();
        };
        if let Some(renewal) = reading.renewal.take_if(|it| it.is_finished())
            && let Some(Ok(Ok(renewed))) = unconstrained(renewal).now_or_never()
        {
            *reading = renewed;
        }
        let age = reading.read_at.elapsed();
        if (RENEWAL_AGE..NAMES_KEPT).contains(&age) && reading.renewal.is_none() {
            reading.renewal = Some(AbortOnDropHandle::new(tokio::spawn(self.clone().read_names())));
        }
        let is_as_meant = |number: &Number| {
            reading.names.get(number).is_some_and(|it| self.meanings().check(*number, it).is_ok())
        };
        age < NAMES_KEPT && numbers.iter().all(is_as_meant)
    }

    async fn read_names(self) -> Result<Reading> {
        let query = if self.id() == LedgerId::VENUE { Query::Listings } else { Query::Supply };
        let view = self.query(query, Consistency::Linearizable).await?.value;
        Ok(Reading { names: named_in(&view), read_at: Instant::now(), renewal: None })
    }
}
