//! Checking, before it is signed, that a number still names what the program means by it.

use std::time::Duration;

use tokio::time::{Instant, timeout};
use wire::stream::Consistency;
use wire::{Action, LedgerId, Query};

use super::Ledger;
use crate::Result;
use crate::meanings::{Named, Number, named_in};

/// How long a ledger's names are believed. A restore and a new listing take longer.
const NAMES_KEPT: Duration = Duration::from_secs(1);

pub(super) struct Reading {
    names: Named,
    read_at: Instant,
}

impl Ledger {
    /// While one command waits for the names, later ones wait behind it, so that none overtakes it.
    pub(super) async fn check_numbers(&self, action: &Action) -> Result<()> {
        let numbers = self.meanings().later_numbers(action);
        if numbers.is_empty() && self.0.names.try_lock().is_ok() {
            return Ok(());
        }
        let checked = Box::pin(timeout(self.patience(), self.check_in_turn(numbers))).await;
        checked.unwrap_or_else(|_| Err(self.unreachable(None)))
    }

    async fn check_in_turn(&self, numbers: Vec<Number>) -> Result<()> {
        let mut kept = self.0.names.lock().await;
        if numbers.is_empty() {
            return Ok(());
        }
        let is_current = |it: &mut Reading| {
            it.read_at.elapsed() < NAMES_KEPT
                && numbers.iter().all(|number| {
                    it.names
                        .get(number)
                        .is_some_and(|it| self.meanings().check(*number, it).is_ok())
                })
        };
        let reading = match kept.take_if(is_current) {
            Some(reading) => reading,
            None => {
                let query =
                    if self.id() == LedgerId::VENUE { Query::Listings } else { Query::Supply };
                let view = self.query(query, Consistency::Linearizable).await?.value;
                Reading { names: named_in(&view), read_at: Instant::now() }
            }
        };
        let names = &kept.insert(reading).names;
        // The ledger itself refuses a number that it does not list.
        let mut listed = numbers.iter().filter_map(|number| Some((*number, names.get(number)?)));
        Ok(listed.try_for_each(|(number, name)| self.meanings().check(number, name))?)
    }
}
