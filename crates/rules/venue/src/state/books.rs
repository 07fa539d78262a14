//! Every market's book.

use borsh::{BorshDeserialize, BorshSerialize};
use table::in_parallel;
use wire::{MarketId, NewOrder, Price, Size};

use super::account::{AccountId, Accounts};
use super::book::Book;
use super::depth::Maker;
use super::holders::Holders;
use super::stops::{Due, Soonest};

/// How many threads rebuild the books, which is the slowest part of indexing a loaded state.
const INDEXING_THREADS: u32 = 6;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Books {
    pub markets: Vec<Book>,
    /// The market whose stops are next served first.
    pub next_to_fire: u16,
    /// By market, where it is known: its stops have no turn sooner than this. So most blocks read no book for them.
    #[borsh(skip)]
    pub soonest: Vec<Soonest>,
}

impl Books {
    #[inline]
    pub fn may_have_turns(&self, market: MarketId, due: Due) -> bool {
        self.soonest.get(market.index()).is_none_or(|it| it.is_reached(due))
    }

    /// Must follow whatever may bring a turn of the market's stops nearer.
    pub fn note_stops(&mut self, market: MarketId) {
        self.soonest.resize(self.markets.len(), Soonest::default());
        self.soonest[market.index()] = self[market].stops.soonest();
    }

    /// Follows a market's mark from `old` to `new`, so that no stop that arrived by `arrival` misses `old`.
    pub fn move_mark(&mut self, market: MarketId, old: Due, new: Due, arrival: u64) {
        if self.may_have_turns(market, old) {
            self[market].stops.leave(old, new, arrival);
            self.note_stops(market);
        }
    }

    /// Forgets what [`index`](Self::index) lists.
    pub fn drop_indexes(&mut self) {
        for book in &mut self.markets {
            book.depth.index(vec![]);
            book.holders = Holders::default();
        }
    }

    /// Lists the holders and the resting orders of each market afresh.
    pub fn index(&mut self, accounts: &Accounts) -> std::io::Result<()> {
        let (count, share) = (self.markets.len(), accounts.len().div_ceil(INDEXING_THREADS));
        let shares = in_parallel(0..INDEXING_THREADS, |thread| {
            let ids = (thread * share..accounts.len().min((thread + 1) * share)).map(AccountId);
            let positions = |id| accounts[id].positions().iter().map(move |it| (id, it));
            let mut makers = vec![vec![]; count];
            for id in ids.clone() {
                for order in accounts[id].orders().iter() {
                    let NewOrder { market, size, .. } = order.terms;
                    let is_sound = market.index() < count && (Size(1)..=Size::MAX).contains(&size);
                    table::require(is_sound, "an order is in no market, or has no proper size")?;
                    let is_proper = |price| (Price(1)..=Price::MAX).contains(&price);
                    let is_priced = order.resting_price().is_none_or(is_proper);
                    table::require(is_priced, "an order has no proper price")?;
                    makers[market.index()].extend(Maker::of(id, order));
                }
            }
            Ok((Holders::of(count, ids.flat_map(positions))?, makers))
        });
        let shares = shares.into_iter().collect::<std::io::Result<Vec<_>>>()?;
        // Neighbouring markets are about as busy, so they are dealt out in turn.
        let mut hands = Vec::from_iter((0..INDEXING_THREADS).map(|_| vec![]));
        for (index, market) in self.markets.iter_mut().enumerate() {
            hands[index % INDEXING_THREADS as usize].push((index, market));
        }
        in_parallel(hands, |hand| {
            for (index, book) in hand {
                book.holders = Holders::join(shares.iter().map(|share| &share.0[index]));
                book.depth.index(shares.iter().flat_map(|it| &it.1[index]).copied().collect());
            }
        });
        Ok(())
    }
}

indexed_by!(Books, MarketId, markets, Book);
