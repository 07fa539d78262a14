//! Changes to markets' terms and statuses, alone or many in one proposal.

use std::io::Read;
use std::path::Path;

use client::Client;
use wire::stream::CALL_BYTES_MAX;
use wire::*;

use super::catalog::Catalog;
use super::changes::require;
use super::names::require_old_order;
use super::terms::{amend, require_new};
use crate::failure::{Failure, Outcome};

/// The venue's markets as the changes so far would leave them.
pub struct Draft<'a> {
    pub client: &'a Client,
    pub catalog: Catalog,
}

impl Draft<'_> {
    pub fn list(&mut self, name: &str, terms: &[String]) -> Outcome<MarketChange> {
        require_new(self.catalog.market(name).is_err(), name, "market")?;
        let id = MarketId(self.catalog.markets.len() as u16);
        self.catalog.markets.push(Market::standard(id, name));
        let markets = self.catalog.markets.iter().map(Into::into).collect();
        require_old_order(self.client, &Names { markets, assets: vec![] })?;
        self.amend(name, terms)
    }

    pub fn amend(&mut self, name: &str, terms: &[String]) -> Outcome<MarketChange> {
        let market = amend(self.catalog.market(name)?.clone(), terms)?;
        require(market.check())?;
        self.catalog.markets[market.id.index()].clone_from(&market);
        Ok(MarketChange::Terms { market })
    }

    pub fn set_status(&self, name: &str, status: MarketStatus) -> Outcome<MarketChange> {
        Ok(MarketChange::Status { market: self.catalog.market(name)?.id, status })
    }

    /// Each line has the words of one proposal. Blank lines and whatever follows a `#` are left out.
    pub fn read(mut self, path: &Path) -> Outcome<Operation> {
        let (mut text, most) = (String::new(), CALL_BYTES_MAX);
        let read = std::fs::File::open(path)
            .and_then(|file| file.take(most as u64 + 1).read_to_string(&mut text));
        let length = read.map_err(|it| Failure::bad_input("invalid", it).of(path.display()))?;
        require(Refusal::unless_within("bytes in the file", length, most))?;
        let mut changes = vec![];
        for (number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
            let words = line.split('#').take(1).flat_map(str::split_whitespace);
            if let [verb, rest @ ..] = &Vec::from_iter(words.map(str::to_owned))[..] {
                let at_line = |it: Failure| it.of(format_args!("{}:{number}", path.display()));
                changes.push(self.change(verb, rest).map_err(at_line)?);
                require(check_market_changes(&changes))?;
            }
        }
        require(check_market_changes(&changes)).map(|()| Operation::SetMarkets { changes })
    }

    fn change(&mut self, verb: &str, words: &[String]) -> Outcome<MarketChange> {
        match (verb, words) {
            ("list-market", [name, terms @ ..]) => self.list(name, terms),
            ("market", [name, terms @ ..]) if !terms.is_empty() => self.amend(name, terms),
            ("halt", [name]) => self.set_status(name, MarketStatus::Halted),
            ("reduce-only", [name]) => self.set_status(name, MarketStatus::ReduceOnly),
            ("reopen", [name]) => self.set_status(name, MarketStatus::Open),
            _ => Err(Failure::bad_input(
                "invalid",
                "write `list-market` or `market` with a name and terms, or `halt`, `reduce-only` or \
                 `reopen` with a name",
            )),
        }
    }
}
