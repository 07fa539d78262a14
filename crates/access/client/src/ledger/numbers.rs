//! Checking, before it is signed, that a number still names what the program means by it.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use wire::stream::Consistency;
use wire::{Action, Key, LedgerId, Query};

use super::Ledger;
use crate::Result;
use crate::meanings::{Named, Number, named_in};
use crate::shared_read::SharedRead;

/// How long a ledger's names are believed. A restore and a new listing take longer.
const NAMES_KEPT: Duration = Duration::from_secs(1);
/// Names that are used at this age are read again in the background. Otherwise a busy client's
/// commands would all wait for a read once a second, and then leave in a burst.
const RENEWAL_AGE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Reading {
    kept: Mutex<Option<Kept>>,
    read: SharedRead,
}

struct Kept {
    names: Named,
    /// When they were asked for, and the term of the block that had them.
    asked_at: Instant,
    term: u64,
    /// When they were last known to hold.
    confirmed_at: Instant,
}

impl Ledger {
    pub(super) async fn check_numbers(&self, action: &Action) -> Result<()> {
        if self.are_numbers_kept(action) {
            return Ok(());
        }
        let numbers = self.meanings().later_numbers(action);
        self.within_patience(self.check_afresh(&numbers)).await
    }

    /// Whether that check passes with no wait.
    pub(super) fn are_numbers_kept(&self, action: &Action) -> bool {
        let numbers = self.meanings().later_numbers(action);
        if numbers.is_empty() {
            return true;
        }
        let age = self.age_of_names(&numbers).filter(|age| *age < NAMES_KEPT);
        if age >= Some(RENEWAL_AGE) {
            self.0.names.read.begin(|| self.clone().renew_names(false));
        }
        age.is_some()
    }

    async fn check_afresh(&self, numbers: &[Number]) -> Result<()> {
        let (Reading { kept, read }, began) = (&self.0.names, Instant::now());
        loop {
            let are_in_doubt = self.age_of_names(numbers).is_none();
            read.finish(|| self.clone().renew_names(are_in_doubt)).await?;
            if self.age_of_names(numbers).is_some() {
                return Ok(());
            }
            if let Some(Kept { names, .. }) = kept.lock().as_ref().filter(|it| it.asked_at >= began)
            {
                // The ledger itself refuses a number that it does not list.
                let mut listed = numbers.iter().filter_map(|it| Some((*it, names.get(it)?)));
                return Ok(listed.try_for_each(|(it, name)| self.meanings().check(it, name))?);
            }
        }
    }

    /// The time since the kept names were confirmed, if they give each of `numbers` its meaning.
    fn age_of_names(&self, numbers: &[Number]) -> Option<Duration> {
        let kept = self.0.names.kept.lock();
        let Kept { names, confirmed_at, .. } = kept.as_ref()?;
        let is_as_meant = |number: &Number| {
            names.get(number).is_some_and(|it| self.meanings().check(*number, it).is_ok())
        };
        numbers.iter().all(is_as_meant).then(|| confirmed_at.elapsed())
    }

    /// The listings of 500 markets take 60 kB. Only a restore changes what a number names, and it
    /// changes the term, so a small question is enough unless the names `are_in_doubt`.
    async fn renew_names(self, are_in_doubt: bool) -> Result<()> {
        let (kept, is_venue) = (&self.0.names.kept, self.id() == LedgerId::VENUE);
        if is_venue && !are_in_doubt {
            let term = self.margin(Key([0; 32])).await?.at.term;
            if let Some(kept) = kept.lock().as_mut().filter(|it| it.term == term) {
                kept.confirmed_at = Instant::now();
                return Ok(());
            }
        }
        let (query, asked_at) =
            (if is_venue { Query::Listings } else { Query::Supply }, Instant::now());
        let read = self.query(query, Consistency::Linearizable).await?;
        let (names, term) = (named_in(&read.value), read.at.term);
        *kept.lock() = Some(Kept { names, asked_at, term, confirmed_at: Instant::now() });
        Ok(())
    }
}
