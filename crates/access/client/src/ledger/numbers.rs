//! Checking, before it is signed, that a number still names what the program means by it.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tokio::task::coop::unconstrained;
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;
use wire::stream::Consistency;
use wire::{Action, Key, LedgerId, Query};

use super::Ledger;
use crate::Result;
use crate::meanings::{Named, Number, named_in};

/// How long a ledger's names are believed. A restore and a new listing take longer.
const NAMES_KEPT: Duration = Duration::from_secs(1);
/// Names that are used at this age are read again in the background. Otherwise a busy client's
/// commands would all wait for a read once a second, and then leave in a burst.
const RENEWAL_AGE: Duration = Duration::from_millis(500);
/// Only a restore changes what a number names, and it skips a thousand times as many terms as this.
const ELECTIONS_MAX: u64 = 1_000;

pub(super) struct Reading {
    names: Arc<Named>,
    /// Of the block at which they were last known to hold.
    term: u64,
    read_at: Instant,
    renewal: Option<AbortOnDropHandle<Result<Reading>>>,
}

impl Ledger {
    /// While one command waits for the names, later ones wait behind it, so that none overtakes it.
    pub(super) async fn check_numbers(&self, action: &Action) -> Result<()> {
        let numbers = self.meanings().later_numbers(action);
        if self.0.names.if_free(|kept| self.confirms(kept, &numbers)) == Some(true) {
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
        kept.prolong();
        if let Some(renewal) = kept.as_mut().and_then(|it| it.renewal.as_mut()) {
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
        if age >= RENEWAL_AGE && reading.renewal.is_none() {
            let renewal = self.clone().renew(reading.names.clone(), reading.term);
            reading.renewal = Some(AbortOnDropHandle::new(tokio::spawn(renewal)));
        }
        let is_as_meant = |number: &Number| {
            reading.names.get(number).is_some_and(|it| self.meanings().check(*number, it).is_ok())
        };
        age < NAMES_KEPT && numbers.iter().all(is_as_meant)
    }

    /// The listings of 500 markets take 60 kB, so it first asks a small question, for its block's term.
    async fn renew(self, names: Arc<Named>, known_in: u64) -> Result<Reading> {
        if self.id() == LedgerId::VENUE {
            let term = self.margin(Key([0; 32])).await?.at.term;
            if term.checked_sub(known_in).is_some_and(|elections| elections < ELECTIONS_MAX) {
                return Ok(Reading { names, term, read_at: Instant::now(), renewal: None });
            }
        }
        self.read_names().await
    }

    async fn read_names(self) -> Result<Reading> {
        let query = if self.id() == LedgerId::VENUE { Query::Listings } else { Query::Supply };
        let read = self.query(query, Consistency::Linearizable).await?;
        let (names, term) = (named_in(&read.value).into(), read.at.term);
        Ok(Reading { names, term, read_at: Instant::now(), renewal: None })
    }
}
