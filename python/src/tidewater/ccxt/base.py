"""The exchange's description, its connection, and the calls that need no account."""

import warnings
from collections.abc import Callable, Iterable
from contextlib import suppress
from datetime import timedelta
from functools import partial
from itertools import islice, takewhile
from operator import attrgetter
from typing import Any, TypeVar

import ccxt

from .. import models
from ..blocking import Client
from ..errors import Refused
from ..values import Json, named_id
from . import params as given
from . import structures
from .connection import Connection
from .errors import translated

Item = TypeVar("Item")

LIMIT_DEFAULT = 1_000
TIMEFRAMES = ("1m", "3m", "5m", "15m", "30m", "1h", "2h", "4h", "6h", "8h", "12h", "1d")
COMMANDS = (
    "create_order",
    "create_orders",
    "edit_order",
    "cancel_order",
    "cancel_all_orders",
    "cancel_all_orders_after",
    "set_leverage",
)
CALLS = (
    "fetch_markets",
    "fetch_ticker",
    "fetch_tickers",
    "fetch_order_book",
    "fetch_trades",
    "fetch_ohlcv",
    "fetch_funding_rate",
    "fetch_funding_rate_history",
    "fetch_leverage_tiers",
    "fetch_market_leverage_tiers",
    "fetch_leverage",
    "fetch_balance",
    "fetch_positions",
    "fetch_position",
    "fetch_trading_fee",
    "fetch_funding_history",
    *COMMANDS,
    "fetch_order",
    "fetch_orders",
    "fetch_open_orders",
    "fetch_closed_orders",
    "fetch_canceled_orders",
    "fetch_my_trades",
    "fetch_order_trades",
)
"""The unified calls that are written here."""
_INHERITED = (
    "createLimitOrder",
    "createMarketOrder",
    "createOrderWithTakeProfitAndStopLoss",
    "createPostOnlyOrder",
    "createReduceOnlyOrder",
    "createStopLimitOrder",
    "createStopLossOrder",
    "createStopMarketOrder",
    "createStopOrder",
    "createTakeProfitOrder",
    "createTrailingPercentOrder",
    "createTriggerOrder",
    "fetchL2OrderBook",
    "fetchMarkOHLCV",
)


def _camel_case(name: str) -> str:
    first, *rest = name.split("_")
    return first + "".join("OHLCV" if it == "ohlcv" else it.title() for it in rest)


def description(usual: Json) -> Json:
    """CCXT's `usual` description of an exchange, as it is for this one."""
    offered = [*map(_camel_case, CALLS), *_INHERITED]
    has = dict.fromkeys(usual["has"], False) | dict.fromkeys(offered, True)
    return {
        **usual,
        "id": "tidewater",
        "name": "Tidewater",
        "dex": True,
        "has": {**has, "publicAPI": True, "privateAPI": True, "swap": True},
        "timeframes": {it: it for it in TIMEFRAMES},
        "urls": {"api": "http://127.0.0.1:8080"},
        "precisionMode": ccxt.TICK_SIZE,
        "timeout": 30_000,
        "requiredCredentials": {"apiKey": False, "secret": False, "privateKey": True},
    }


def select(
    newest_first: Iterable[Item],
    since: int | None,
    limit: int | None,
    stamp: Callable[[Item], int] = attrgetter("stamp"),
) -> list[Item]:
    """As CCXT lists things: oldest first, and the first `limit` after `since` or else the last.

    The next page starts a millisecond after this one's last item, so this has all of that one.
    """
    if since is None:
        return list(islice(newest_first, limit or LIMIT_DEFAULT))[::-1]
    items = list(newest_first)[::-1]
    if len(items) <= (limit := limit or LIMIT_DEFAULT):
        return items
    last = stamp(items[limit - 1]) // 1_000
    return list(takewhile(lambda it: stamp(it) // 1_000 <= last, items))


def oldest(since: int | None, limit: int | None) -> int | None:
    """How many of a period's oldest items `select` needs, if it needs those."""
    return None if since is None else limit or LIMIT_DEFAULT


class MarketData(ccxt.Exchange):  # type: ignore[misc]
    def __init__(self, config: Json | None = None) -> None:
        self._connection = Connection()
        super().__init__(config or {})

    def describe(self) -> Json:
        return description(super().describe())

    @property
    def client(self) -> Client:
        """The client underneath, which can also lock and release collateral."""
        return self._connection.client_for(self)

    def close(self, *args: Any, **kwargs: Any) -> None:
        self._connection.close()
        super().close(*args, **kwargs)

    @translated
    def fetch_markets(self, params: Json | None = None) -> list[Json]:
        given.refuse(params)
        listings = self._connection.listings(self.client, age_max=0)
        markets = (structures.market(it, listings.venue_terms) for it in listings.markets)
        return [self.safe_market_structure(it) for it in markets]

    @translated
    def fetch_order_book(
        self, symbol: str, limit: int | None = None, params: Json | None = None
    ) -> Json:
        given.refuse(params)
        book = self.client.book(self._market_id(symbol), limit or 50)
        sides = {"bids": structures.levels(book.bids), "asks": structures.levels(book.asks)}
        return {**sides, **self._now(symbol), "nonce": None}

    def fetch_ticker(self, symbol: str, params: Json | None = None) -> Json:
        [ticker] = self.fetch_tickers([symbol], params).values()
        return ticker

    @translated
    def fetch_tickers(
        self, symbols: list[str] | None = None, params: Json | None = None
    ) -> dict[str, Json]:
        given.refuse(params)
        self.load_markets()
        ids = {it: self._market_id(it) for it in map(self.symbol, symbols or self.symbols)}
        wanted = list(ids.values()) if symbols else None
        found = {it.listed.market.id: it for it in self.client.tickers(wanted)}
        days = {it.market: it for it in self.client.days(wanted, on_gap=self._warn_of)}
        now, tickers = structures.when(self.microseconds()), {}
        for symbol, id in ids.items():
            if id not in found or structures.symbol(found[id].listed.market) != symbol:
                cause = f"a ticker is left out: {symbol} is no longer listed"
                warnings.warn(cause, RuntimeWarning, stacklevel=1)
                continue
            fields = structures.ticker(found[id], days.get(id)) | now | {"symbol": symbol}
            tickers[symbol] = self.safe_ticker(fields, self.market(symbol))
        return tickers

    @translated
    def fetch_trades(
        self,
        symbol: str,
        since: int | None = None,
        limit: int | None = None,
        params: Json | None = None,
    ) -> list[Json]:
        given.refuse(params)
        id = self._market_id(symbol)
        trades = [it for it in self.client.trades(id) if it.stamp >= (since or 0) * 1_000]
        chosen = select(reversed(trades), since, limit)
        return [self.safe_trade(self._in(id, structures.public_trade(it))) for it in chosen]

    @translated
    def fetch_ohlcv(
        self,
        symbol: str,
        timeframe: str = "1m",
        since: int | None = None,
        limit: int | None = None,
        params: Json | None = None,
    ) -> list[list[Any]]:
        params = dict(params or {})
        price, fills = params.pop("price", None), given.flag(params, "fillFromMark")
        if price not in (None, "mark"):
            raise ccxt.NotSupported("tidewater has candles of its trades and its marks only")
        read = partial(self._candles, symbol, timeframe, given.period(since, params), limit)
        candles = read(mark=price == "mark")
        if fills and price is None:
            by_start = {it.start: it for it in read(mark=True) + candles}
            newest_first = (by_start[it] for it in sorted(by_start, reverse=True))
            candles = select(newest_first, since, limit or LIMIT_DEFAULT, attrgetter("start"))
        return [structures.candle(it) for it in candles]

    @translated
    def fetch_funding_rate(self, symbol: str, params: Json | None = None) -> Json:
        given.refuse(params)
        id, listings = self._market_id(symbol), self.client.listings()
        listed, interval = listings.markets[id], listings.venue_terms.settlement_interval
        return {
            **structures.info(listed),
            **self._now(symbol),
            "markPrice": structures.number(structures.live_mark(listed)),
            "fundingRate": structures.rate_for(listed.funding_rate, interval),
            "fundingTimestamp": listings.next_settlement and listings.next_settlement // 1_000,
            "interval": f"{interval / timedelta(hours=1):g}h",
        }

    @translated
    def fetch_funding_rate_history(
        self,
        symbol: str | None = None,
        since: int | None = None,
        limit: int | None = None,
        params: Json | None = None,
    ) -> list[Json]:
        if symbol is None:
            raise ccxt.ArgumentsRequired("tidewater lists funding for one symbol at a time")
        id, usual = self._market_id(symbol), self.client.listings().venue_terms.settlement_interval
        rates = self.client.funding(id, **given.period(since, params), on_gap=self._warn_of)
        return [
            self._in(id, structures.info(it) | structures.when(it.stamp))
            | {"fundingRate": structures.rate_for(it.rate, usual if it.open is None else it.open)}
            for it in select(rates, since, limit)
        ]

    @translated
    def fetch_leverage_tiers(
        self, symbols: list[str] | None = None, params: Json | None = None
    ) -> dict[str, list[Json]]:
        """Each market has one tier, since its margin does not depend on a position's size."""
        given.refuse(params)
        self.load_markets()
        wanted = {self.symbol(it) for it in symbols or []}
        tiers = map(structures.leverage_tier, self.client.listings().markets)
        return {it["symbol"]: [it] for it in tiers if not wanted or it["symbol"] in wanted}

    @translated
    def fetch_market_leverage_tiers(self, symbol: str, params: Json | None = None) -> list[Json]:
        given.refuse(params)
        return [structures.leverage_tier(self._listed_market(symbol))]

    def _candles(
        self, symbol: str, timeframe: str, period: Json, limit: int | None, mark: bool
    ) -> list[models.Candle]:
        id, start, until = self._market_id(symbol), period["since"], period["until"]
        read = partial(self.client.candles, id, timeframe, mark=mark, on_gap=self._warn_of)
        if start is None:
            return select(read(until=until), None, limit)
        # An interval with no trade has no candle, so look twice as far each time there are too few.
        limit = limit or LIMIT_DEFAULT
        span = limit * self.parse_timeframe(timeframe) * 1_000_000
        found: list[models.Candle] = []
        is_last = False
        while len(found) < limit and not is_last:
            is_last = start + span >= (until or self.microseconds())
            found += reversed(list(read(since=start, until=until if is_last else start + span)))
            start, span = start + span, span * 2
        return found[:limit]

    def _market_id(self, symbol: str) -> int:
        """It goes by the name, since a restore can change the id that was loaded."""
        self.load_markets()
        name = self.market(symbol)["base"]
        with suppress(Refused):  # A restore has undone its listing.
            return self.client.market(name).id
        self.load_markets(reload=True)
        return named_id(int(self.market(symbol)["id"]), name)

    def _listed_market(self, symbol: str) -> models.ListedMarket:
        [ticker] = self.client.tickers([self._market_id(symbol)])
        return ticker.listed

    def _optional_id(self, symbol: str | None) -> int | None:
        return None if symbol is None else self._market_id(symbol)

    def _in(self, market: int, fields: Json) -> Json:
        return {**fields, "symbol": self._symbol_of(market)}

    def _symbol_of(self, market: int) -> str:
        """Markets are loaded again if this one was listed or renumbered since."""
        [loaded, *_] = (self.markets_by_id or {}).get(str(market)) or [None]
        is_current = loaded is not None
        try:
            is_current = is_current and self.client.market(loaded["base"]).id == market
        except Refused:  # A restore has undone its listing.
            listed = {it.market.id: it.market.name for it in self.client.listings().markets}
            is_current = listed.get(market) == loaded["base"]
        if is_current:
            return str(loaded["symbol"])
        self.load_markets(reload=True)
        return str(self.safe_symbol(str(market)))

    def _now(self, symbol: str) -> Json:
        return {**structures.when(self.microseconds()), "symbol": self.market(symbol)["symbol"]}

    def _warn_of(self, gap: models.Gap) -> None:
        self.logger.warning("the history lacks blocks %d to %d", gap.after + 1, gap.through)
