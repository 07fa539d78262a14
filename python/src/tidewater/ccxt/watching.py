"""The `watch_` calls of `ccxt.pro`. They share the client's one WebSocket with its commands."""

from collections.abc import Callable, Sequence
from functools import partial
from itertools import count, product
from typing import Any

import ccxt

from .. import events, models
from ..feeds import DEPTH_LEVELS, Snapshot, Update
from ..loops import on_new_thread
from ..values import Json
from . import account_feeds, sources, structures
from . import params as given
from .async_support import AsyncCalls, BlockingCopy
from .base import TIMEFRAMES, Item
from .connection import settings_of
from .errors import translated
from .streams import Changes, Source, Stream

_WATCHED = (
    *("OrderBook", "OrderBookForSymbols", "Trades", "TradesForSymbols", "OHLCV", "Ticker"),
    *("Tickers", "MarkPrice", "Positions", "Orders", "MyTrades"),
)
Topic = tuple[Any, ...]
"""A function that makes a source, and what it takes after the exchange."""


class AsyncTidewater(AsyncCalls):
    """Takes the same configuration as `Tidewater`. Call `close` when done."""

    def __init__(self, config: Json | None = None) -> None:
        self._streams: dict[Topic, Stream] = {}
        self._watched_settings: object = None
        super().__init__(config)

    def describe(self) -> Json:
        names = ["ws", "watchBalance", *(it + of for it in ("watch", "unWatch") for of in _WATCHED)]
        usual = super().describe()
        return {**usual, "pro": True, "has": usual["has"] | dict.fromkeys(names, True)}

    async def close(self, *args: Any, **kwargs: Any) -> None:
        self._stop(list(self._streams))
        await super().close(*args, **kwargs)

    async def watch_order_book(
        self, symbol: str, limit: int | None = None, params: Json | None = None
    ) -> Json:
        return await self.watch_order_book_for_symbols([symbol], limit, params)

    async def watch_order_book_for_symbols(
        self, symbols: list[str], limit: int | None = None, params: Json | None = None
    ) -> Json:
        levels = next((it for it in DEPTH_LEVELS if limit and limit <= it), None)
        book: sources.Book = (await self._next([(_book, it, levels) for it in symbols], params))[0]
        return book.top(limit)

    async def watch_trades(
        self,
        symbol: str,
        since: int | None = None,
        limit: int | None = None,
        params: Json | None = None,
    ) -> list[Json]:
        return await self.watch_trades_for_symbols([symbol], since, limit, params)

    async def watch_trades_for_symbols(
        self,
        symbols: list[str],
        since: int | None = None,
        limit: int | None = None,
        params: Json | None = None,
    ) -> list[Json]:
        return _last(await self._next([(_trades, it) for it in symbols], params), since, limit)

    async def watch_ohlcv(
        self,
        symbol: str,
        timeframe: str = "1m",
        since: int | None = None,
        limit: int | None = None,
        params: Json | None = None,
    ) -> list[list[Any]]:
        while not (candles := await self._next([(_candles, symbol, timeframe)], params)):
            pass
        return _last(candles, since, limit, time=0)

    async def watch_ticker(self, symbol: str, params: Json | None = None) -> Json:
        [ticker] = (await self.watch_tickers([symbol], params)).values()
        return ticker

    async def watch_tickers(
        self, symbols: list[str] | None = None, params: Json | None = None
    ) -> dict[str, Json]:
        return {it["symbol"]: it for it in await self._next([(_tickers, *(symbols or ()))], params)}

    async def watch_mark_price(self, symbol: str, params: Json | None = None) -> Json:
        ticker: Json = (await self._next([(_mark, symbol)], params))[0]
        return ticker

    async def watch_balance(self, params: Json | None = None) -> Json:
        balance: Json = (await self._next([(_balance,)], params))[0]
        return balance

    async def watch_positions(
        self,
        symbols: list[str] | None = None,
        since: int | None = None,
        limit: int | None = None,
        params: Json | None = None,
    ) -> list[Json]:
        given.refuse({"since": since})
        return _last(await self._next([(_positions, *(symbols or ()))], params), None, limit)

    async def watch_orders(
        self,
        symbol: str | None = None,
        since: int | None = None,
        limit: int | None = None,
        params: Json | None = None,
    ) -> list[Json]:
        return _last(await self._next([(_orders, symbol)], params), since, limit)

    async def watch_my_trades(
        self,
        symbol: str | None = None,
        since: int | None = None,
        limit: int | None = None,
        params: Json | None = None,
    ) -> list[Json]:
        return _last(await self._next([(_fills, symbol)], params), since, limit)

    async def un_watch_order_book(self, symbol: str, params: Json | None = None) -> None:
        await self.un_watch_order_book_for_symbols([symbol], params)

    async def un_watch_order_book_for_symbols(
        self, symbols: list[str], params: Json | None = None
    ) -> None:
        self._stop(list(product([_book], symbols, [None, *DEPTH_LEVELS])), params)

    async def un_watch_trades(self, symbol: str, params: Json | None = None) -> None:
        self._stop([(_trades, symbol)], params)

    async def un_watch_trades_for_symbols(
        self, symbols: list[str], params: Json | None = None
    ) -> None:
        self._stop([(_trades, it) for it in symbols], params)

    async def un_watch_ohlcv(
        self, symbol: str, timeframe: str = "1m", params: Json | None = None
    ) -> None:
        self._stop([(_candles, symbol, timeframe)], params)

    async def un_watch_ticker(self, symbol: str, params: Json | None = None) -> None:
        self._stop([(_tickers, symbol)], params)

    async def un_watch_tickers(
        self, symbols: list[str] | None = None, params: Json | None = None
    ) -> None:
        self._stop([(_tickers, *(symbols or ()))], params)

    async def un_watch_mark_price(self, symbol: str, params: Json | None = None) -> None:
        self._stop([(_mark, symbol)], params)

    async def un_watch_positions(
        self, symbols: list[str] | None = None, params: Json | None = None
    ) -> None:
        self._stop([(_positions, *(symbols or ()))], params)

    async def un_watch_orders(self, symbol: str | None = None, params: Json | None = None) -> None:
        self._stop([(_orders, symbol)], params)

    async def un_watch_my_trades(
        self, symbol: str | None = None, params: Json | None = None
    ) -> None:
        self._stop([(_fills, symbol)], params)

    async def _next(self, topics: Sequence[Topic], params: Json | None) -> list[Any]:
        given.refuse(params)
        if not topics:
            raise ccxt.ArgumentsRequired("tidewater needs at least one symbol to watch")
        # New settings may name another account or another gateway.
        if (settings := settings_of(self)) != self._watched_settings:
            self._stop(list(self._streams))
            self._watched_settings = settings

        def check() -> None:
            if settings_of(self) != settings:
                if self._watched_settings == settings:
                    self._stop(list(self._streams))
                raise ccxt.ExchangeClosedByUser("tidewater has new settings, so watch again")

        for topic in topics:
            if topic not in self._streams:
                self._streams[topic] = Stream(partial(self._source_of, topic))
        return await Stream.next_of([self._streams[it] for it in topics], self.newUpdates, check)

    async def _source_of(self, topic: Topic) -> Source:
        await self.load_markets()
        make: Callable[..., Source] = translated(topic[0])
        return await on_new_thread(partial(make, BlockingCopy(self), *topic[1:]))

    def _stop(self, topics: Sequence[Topic], params: Json | None = None) -> None:
        given.refuse(params)
        for topic in topics:
            if stream := self._streams.pop(topic, None):
                stream.close()


def _last(
    items: list[Any], since: int | None, limit: int | None, time: str | int = "timestamp"
) -> list[Any]:
    recent = [it for it in items if since is None or it[time] >= since]
    return recent[-limit:] if limit else recent


def _book(exchange: BlockingCopy, symbol: str, levels: int | None) -> Source:
    topic = "depth" if levels else "book"
    feed = partial(exchange.client.async_feed, topic, exchange._market_id(symbol), levels)
    return partial(sources.folded, feed, sources.Book(exchange.symbol(symbol)).fold)


def _trades(exchange: BlockingCopy, symbol: str) -> Source:
    feed = partial(exchange.client.async_feed, "trades", exchange._market_id(symbol))
    named = {"symbol": exchange.symbol(symbol)}
    trades = sources.Trades(lambda it: exchange.safe_trade(structures.public_trade(it) | named))
    return partial(sources.folded, feed, trades.fold)


def _mark(exchange: BlockingCopy, symbol: str) -> Source:
    id, market = exchange._market_id(symbol), exchange.market(symbol)

    async def fold(item: Snapshot | Update) -> Changes:
        if isinstance(item, Snapshot):
            listed = models.ListedMarket.model_validate(item.value["markets"][id])
            marks = [structures.live_mark(listed)]
        else:
            reports = (it.markets for it in item.parsed if isinstance(it, events.Prices))
            marks = [it.price for prices in reports for it in prices if it.market == id]
        if not any(marks):
            return {}
        fields = {"markPrice": str(marks[-1]), "info": {"mark": str(marks[-1])}}
        fields |= {**structures.when(item.at.stamp), "symbol": market["symbol"]}
        return {symbol: exchange.safe_ticker(fields, market)}

    return partial(sources.folded, partial(exchange.client.async_feed, "prices"), fold)


def _candles(exchange: BlockingCopy, symbol: str, timeframe: str) -> Source:
    if timeframe not in TIMEFRAMES:
        raise ccxt.BadRequest(f"tidewater's timeframe is one of {', '.join(TIMEFRAMES)}")
    since = None

    def read() -> Changes:
        nonlocal since
        candles = exchange.fetch_ohlcv(symbol, timeframe, since, None if since else 1)
        since = candles[-1][0] if candles else since
        return {it[0]: it for it in candles}

    feed = partial(exchange.client.async_feed, "trades", exchange._market_id(symbol))
    return partial(sources.reread, feed, partial(on_new_thread, read))


def _tickers(exchange: BlockingCopy, *symbols: str) -> Source:
    def read() -> Changes:
        return dict(exchange.fetch_tickers(list(symbols)).items())

    feed = partial(exchange.client.async_feed, "prices")
    return partial(sources.reread, feed, partial(on_new_thread, read))


def _balance(exchange: BlockingCopy) -> Source:
    async def fold(item: Snapshot | Update) -> Changes:
        if not isinstance(margin := item.parsed, models.Margin):
            return {}
        return {None: exchange.safe_balance(structures.balance(margin))}

    return partial(sources.folded, partial(exchange.client.async_feed, "margin"), fold)


def _positions(exchange: BlockingCopy, *symbols: str) -> Source:
    closed: Changes = {}

    def read() -> Changes:
        held = {it["symbol"]: it for it in exchange.fetch_positions(list(symbols))}
        closed.update({it: structures.no_position(it) for it in held})
        return closed | held

    feed = partial(exchange.client.async_feed, "margin")
    return partial(sources.reread, feed, partial(on_new_thread, read))


def _orders(exchange: BlockingCopy, symbol: str | None) -> Source:
    orders = account_feeds.Orders(exchange.client, exchange._optional_id(symbol), exchange._warn_of)
    return _of_account(exchange, orders.after, lambda it: (it.id, exchange._reported(it)))


def _fills(exchange: BlockingCopy, symbol: str | None) -> Source:
    fills = account_feeds.Fills(exchange.client, exchange._optional_id(symbol), exchange._warn_of)
    numbers = count()
    return _of_account(exchange, fills.after, lambda it: (next(numbers), exchange._trades([it])[0]))


def _of_account(
    exchange: BlockingCopy,
    after: Callable[..., list[Item]],
    unify: Callable[[Item], tuple[int, Json]],
) -> Source:
    """`unify` may have to read the markets, so its items are kept until it has succeeded."""
    pending: list[Item] = []

    def fold(*items: Snapshot | Update) -> Changes:
        pending.extend(after(*items))
        changes: Changes = dict(map(unify, pending))
        pending.clear()
        return changes

    feed = partial(exchange.client.async_feed, "account", brief=True)
    return partial(sources.folded_in_runs, feed, lambda *it: on_new_thread(partial(fold, *it)))
