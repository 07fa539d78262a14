//! Many markets' best prices in one answer, joined from what every version of the venue gives.

use wire::{ListedMarket, MarketId, Query, Refusal, Ticker, View};

/// Those of `markets`, or else of all, in order of id. An id that is not listed is left out.
pub(crate) fn tickers(
    markets: Option<&[MarketId]>,
    ask: impl Fn(&Query) -> Result<View, Refusal>,
) -> Result<View, Refusal> {
    let View::Listings(listings) = ask(&Query::Listings)? else {
        unreachable!("it asked for them")
    };
    let mut is_wanted = vec![markets.is_none(); listings.markets.len()];
    for market in markets.into_iter().flatten() {
        is_wanted.get_mut(market.index()).into_iter().for_each(|it| *it = true);
    }
    let ticker = |listed: ListedMarket| {
        let View::Book(book) = ask(&Query::Book { market: listed.market.id, depth: 1 })? else {
            unreachable!("it asked for a book")
        };
        Ok(Ticker { listed, bid: book.bids.first().copied(), ask: book.asks.first().copied() })
    };
    let wanted = listings.markets.into_iter().filter(|it| is_wanted[it.market.id.index()]);
    wanted.map(ticker).collect::<Result<_, _>>().map(View::Tickers)
}
