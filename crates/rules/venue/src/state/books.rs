//! Every market's book.

use borsh::{BorshDeserialize, BorshSerialize};
use table::in_parallel;
use wire::MarketId;

use super::account::{AccountId, Accounts};
use super::book::Book;
use super::collections::Sorted;
use super::holders::{Holders, Payers};

/// How many threads rebuild the holders, which is the slowest part of indexing a loaded state.
const INDEXING_THREADS: u32 = 6;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Books {
    pub markets: Vec<Book>,
    /// The market whose stops are next served first.
    pub next_to_fire: u16,
    /// For each market that has deleveraged since the last sweep ended.
    pub payers: Sorted<MarketId, Payers>,
}

impl Books {
    /// Lists the holders of each market afresh.
    pub fn index_holders(&mut self, accounts: &Accounts) -> std::io::Result<()> {
        let (count, share) = (self.markets.len(), accounts.len().div_ceil(INDEXING_THREADS));
        let shares = in_parallel(0..INDEXING_THREADS, |thread| {
            let ids = (thread * share..accounts.len().min((thread + 1) * share)).map(AccountId);
            let positions = |id| accounts[id].positions().iter().map(move |it| (id, it));
            Holders::of(count, ids.flat_map(positions))
        });
        let shares = shares.into_iter().collect::<std::io::Result<Vec<_>>>()?;
        // Neighbouring markets are about as busy, so they are dealt out in turn.
        let mut hands = Vec::from_iter((0..INDEXING_THREADS).map(|_| vec![]));
        for (index, market) in self.markets.iter_mut().enumerate() {
            hands[index % INDEXING_THREADS as usize].push((index, &mut market.holders));
        }
        in_parallel(hands, |hand| {
            for (index, holders) in hand {
                *holders = Holders::join(shares.iter().map(|share| &share[index]));
            }
        });
        Ok(())
    }
}

indexed_by!(Books, MarketId, markets, Book);
