"""The calls that read or change an account."""

import heapq
import sys
from collections.abc import Callable, Iterable, Iterator
from decimal import Decimal
from functools import cache
from itertools import chain
from operator import attrgetter
from typing import Any

import ccxt

from .. import events, models, orders
from ..blocking import Client
from ..calls import Call
from ..values import Json
from . import params as given
from . import prices, structures
from .base import LIMIT_DEFAULT, MarketData, oldest, select
from .errors import translated


class Tidewater(MarketData):
    """A blocking CCXT exchange.

    `urls["api"]` is a gateway, or a list of them. `privateKey` is the text of a key file.
    `walletAddress` is the account, if the key is an agent's or there is none.
    `options["client"]` holds further options of `Client`.
    """

    @translated
    def fetch_balance(self, params: Json | None = None) -> Json:
        given.refuse(params)
        balance: Json = self.safe_balance(structures.balance(self.client.margin()))
        return balance

    @translated
    def fetch_positions(
        self, symbols: list[str] | None = None, params: Json | None = None
    ) -> list[Json]:
        given.refuse(params)
        wanted = {self._market_id(symbol) for symbol in symbols or []}
        account = self.client.account_part()
        held = [it for it in account.positions if not wanted or it.market in wanted]
        tickers = self.client.tickers([it.market for it in held]) if held else []
        terms = {it.listed.market.id: it.listed.market for it in tickers}
        fields = (
            self._in(it.market, structures.position(it, terms[it.market], account.preferences))
            for it in held
        )
        return [self.safe_position(it) for it in fields]

    @translated
    def set_leverage(
        self, leverage: float, symbol: str | None = None, params: Json | None = None
    ) -> Json:
        given.refuse(params)
        if symbol is None:
            raise ccxt.ArgumentsRequired("set_leverage needs a symbol")
        call, client = self._call(), self._signer()
        client.set_leverage(self._market_id(symbol), given.leverage(leverage), call=call)
        return {}

    @translated
    def fetch_leverage(self, symbol: str, params: Json | None = None) -> Json:
        given.refuse(params)
        terms = self._listed_market(symbol).market
        rate = self.client.account_part().preferences.initial_margin(terms)
        sides = dict.fromkeys(("longLeverage", "shortLeverage"), structures.leverage(rate))
        return {**structures.info(terms), "symbol": symbol, "marginMode": "cross", **sides}

    def fetch_position(self, symbol: str, params: Json | None = None) -> Json:
        """With no position, it has no `side` and 0 `contracts`."""
        held = self.fetch_positions([symbol], params)
        return held[0] if held else structures.no_position(self.symbol(symbol))

    @translated
    def fetch_trading_fee(self, symbol: str, params: Json | None = None) -> Json:
        given.refuse(params)
        market, tier = self._listed_market(symbol).market, self.client.account_part().fee_tier
        offers = [market, tier or market]
        return self._in(market.id, structures.info(tier or market)) | {
            "taker": float(min(it.taker_fee for it in offers)),
            "maker": float(min(it.maker_fee for it in offers)),
            "percentage": True,
            "tierBased": True,
        }

    @translated
    def create_order(
        self,
        symbol: str,
        type: str,
        side: models.Side,
        amount: float,
        price: float | None = None,
        params: Json | None = None,
    ) -> Json:
        call, client = self._call(), self._signer()
        instruction = self._placing(self._market_id, symbol, type, side, amount, price, params)
        return self._placed(symbol, instruction, client.order(instruction, call=call))

    @translated
    def create_orders(self, orders: list[Json], params: Json | None = None) -> list[Json]:
        """Up to 100 in one command. One that is refused has the status `rejected`."""
        given.refuse(params)
        call, client = self._call(), self._signer()
        id_of, symbols = cache(self._market_id), [order["symbol"] for order in orders]
        instructions = [self._placing(id_of, **order) for order in orders]
        return list(
            map(self._placed, symbols, instructions, client.trade(*instructions, call=call))
        )

    @translated
    def edit_order(
        self,
        id: str | None,
        symbol: str,
        type: str,
        side: models.Side,
        amount: float | None = None,
        price: float | None = None,
        params: Json | None = None,
    ) -> Json:
        """Changes the order in place. `amount` counts what has filled."""
        call, client, params = self._call(), self._signer(), dict(params or {})
        market, trigger = self._market_id(symbol), params.pop("triggerPrice", None)
        # The report is the gateway's word, so it does not choose which order is changed.
        old = client.order_status(**(name := given.order_name(id, params)))
        if (old.order.market, old.order.side) != (market, side):
            raise ccxt.InvalidOrder("tidewater cannot change an order's symbol or side")
        if type not in (None, structures.order_type(old.order)):
            raise ccxt.InvalidOrder("tidewater cannot change an order's type; place a new one")
        instruction = orders.amend(
            **name,
            trigger=None if trigger is None else prices.exact(trigger),
            total=None if amount is None else self.amount_to_precision(symbol, amount),
            price=self._limit(symbol, side, price),
        )
        result = client.order(instruction, call=call)
        edited = result.order or name.get("order") or old.id
        fields = structures.edited_order(old, instruction, result)
        return self._order(fields | {"id": str(edited), "symbol": self.symbol(symbol)})

    @translated
    def cancel_order(
        self, id: str | None, symbol: str | None = None, params: Json | None = None
    ) -> Json:
        call, client = self._call(), self._signer()
        instruction = orders.cancel(**given.order_name(id, params))
        [(field, name)] = instruction["order"].items()
        if symbol is not None and not self._connection.has_seen(self._market_id(symbol), name):
            for it in client.account_part(orders=[instruction["order"]]).orders:
                if name in (it.id, it.order.client_id):
                    self._require_market(it.order, symbol)
        result = client.order(instruction, call=call)
        names = {"id" if field == "id" else "clientOrderId": str(name), "symbol": symbol}
        return self._order({**structures.info(result), **names, "status": "canceled"})

    @translated
    def cancel_all_orders(
        self, symbol: str | None = None, params: Json | None = None
    ) -> list[Json]:
        """The venue says only how many there were, which is `orders` in the one result's `info`."""
        with given.reading(params) as left:
            group = given.group(left)
        if group is not None and symbol is not None:
            raise ccxt.NotSupported("tidewater cancels a group in all markets; give no symbol")
        call, client, market = self._call(), self._signer(), self._optional_id(symbol)
        instruction = orders.cancel_all(market) if group is None else orders.cancel_group(group)
        result = client.order(instruction, call=call)
        return [self._order({**structures.info(result), "symbol": symbol, "status": "canceled"})]

    @translated
    def cancel_all_orders_after(self, timeout: float | None, params: Json | None = None) -> Json:
        with given.reading(params) as left:
            group, after = given.group(left), given.countdown(timeout)
        if group is None:
            self._signer().dead_mans_switch(after, call=self._call())
        else:
            self._signer().order(orders.group_switch(group, after), call=self._call())
        return {}

    @translated
    def fetch_order(
        self, id: str | None, symbol: str | None = None, params: Json | None = None
    ) -> Json:
        return self._reported(self._status(id, symbol, params))

    @translated
    def fetch_open_orders(
        self,
        symbol: str | None = None,
        since: int | None = None,
        limit: int | None = None,
        params: Json | None = None,
    ) -> list[Json]:
        period = given.period(since, params)
        reports = self.client.open_orders(self._optional_id(symbol))
        return self._listed(reports, period, limit or sys.maxsize)

    @translated
    def fetch_orders(
        self,
        symbol: str | None = None,
        since: int | None = None,
        limit: int | None = None,
        params: Json | None = None,
    ) -> list[Json]:
        market, period = self._optional_id(symbol), given.period(since, params)
        # Open ones are read first, so that one which ends meanwhile is not missed.
        found = chain(self.client.open_orders(market), self._ended(None, market, period, limit))
        return self._listed({it.id: it for it in found}.values(), period, limit)

    def fetch_closed_orders(
        self,
        symbol: str | None = None,
        since: int | None = None,
        limit: int | None = None,
        params: Json | None = None,
    ) -> list[Json]:
        return self._finished("filled", symbol, since, limit, params)

    def fetch_canceled_orders(
        self,
        symbol: str | None = None,
        since: int | None = None,
        limit: int | None = None,
        params: Json | None = None,
    ) -> list[Json]:
        return self._finished("cancelled", symbol, since, limit, params)

    @translated
    def fetch_my_trades(
        self,
        symbol: str | None = None,
        since: int | None = None,
        limit: int | None = None,
        params: Json | None = None,
    ) -> list[Json]:
        market, period = self._optional_id(symbol), given.period(since, params)
        fills = self.client.fills(
            market, **period, oldest=oldest(since, limit), on_gap=self._warn_of
        )
        return self._trades(select(fills, since, limit))

    @translated
    def fetch_order_trades(
        self,
        id: str | None,
        symbol: str | None = None,
        since: int | None = None,
        limit: int | None = None,
        params: Json | None = None,
    ) -> list[Json]:
        it = self._status(id, symbol, params)
        start, end = None if it.partial else it.placed, it.updated + 1
        fills = self.client.fills(it.order.market, since=start, until=end, on_gap=self._warn_of)
        own = (fill for fill in fills if fill.order == it.id and fill.stamp >= (since or 0) * 1_000)
        return self._trades(select(own, since, limit))

    @translated
    def fetch_funding_history(
        self,
        symbol: str | None = None,
        since: int | None = None,
        limit: int | None = None,
        params: Json | None = None,
    ) -> list[Json]:
        market, period = self._optional_id(symbol), given.period(since, params)
        items = self.client.history(
            "funding", market=market, **period, oldest=oldest(since, limit), on_gap=self._warn_of
        )
        return [
            self._in(cash.reason.market, structures.info(it) | structures.when(it.stamp))
            | {"id": str(it.id), "code": structures.QUOTE, "amount": float(cash.change)}
            for it in select(items, since, limit)
            if isinstance(cash := it.parsed, events.Cash) and cash.reason.market is not None
        ]

    def _signer(self) -> Client:
        self.check_required_credentials()
        return self.client

    def _call(self) -> Call:
        return Call()

    def _limit(self, symbol: str, side: models.Side, price: float | None) -> Decimal | None:
        if price is None:
            return None
        limit = prices.exact(price)
        terms = self.market(symbol)["info"]["market"]
        if not limit % (tick := Decimal(terms["tick"])):
            return limit
        if limit * Decimal(terms["band"]) >= prices.TICKS_IN_BAND_MIN * tick:
            return prices.no_worse(limit, side, tick)
        id = self._market_id(symbol)
        listed = self._connection.listings(self.client).markets[id]
        return prices.no_worse(limit, side, prices.step(listed))

    def _placing(
        self,
        id_of: Callable[[str], int],
        symbol: str,
        type: str,
        side: models.Side,
        amount: float,
        price: float | None = None,
        params: Json | None = None,
    ) -> Json:
        market = id_of(symbol)
        if type not in ("limit", "market") or side not in ("buy", "sell"):
            raise ccxt.InvalidOrder("tidewater takes limit and market orders, to buy or to sell")
        if type == "limit" and price is None:
            raise ccxt.ArgumentsRequired("tidewater needs a price for a limit order")
        left = given.to_read(params)
        options: dict[str, Any] = {"kind": given.kind(left)}
        if left:
            options |= {
                **given.order_options(left),
                "client_id": given.client_id(left),
                "slippage": self.number_to_string(left.pop("slippage", None)),
                **self._trigger(symbol, side, left),
            }
            given.refuse(left)
        if "expires_at" in options:
            options["expires_at"] = self.client.venue_stamp(options["expires_at"])
        limit = self._limit(symbol, side, price) if type == "limit" else None
        return orders.place(market, side, self._size(symbol, amount), limit, **options)

    def _size(self, symbol: str, amount: float) -> Decimal | str:
        """CCXT's rounding is slow, and most amounts need none."""
        if type(amount) in (int, float) and 0 < amount < 1e12:
            size = Decimal(str(amount))
            if not size % Decimal(str(self.market(symbol)["precision"]["amount"])):
                return size
        rounded: str = self.amount_to_precision(symbol, amount)
        return rounded

    def _trigger(self, symbol: str, side: models.Side, params: Json) -> Json:
        """The options that make an order a stop or a take-profit, and reduce-only."""
        reduce_only = given.flag(params, "reduceOnly")
        for name, kind in (("stopLossPrice", "stop"), ("takeProfitPrice", "take_profit")):
            if name in params:
                if reduce_only is False:
                    raise ccxt.InvalidOrder(f"tidewater's {name} is reduce-only; use triggerPrice")
                return {kind: prices.exact(params.pop(name)), "reduce_only": True}
        options: Json = {"reduce_only": bool(reduce_only)}
        if name := next((it for it in ("triggerPrice", "stopPrice") if it in params), ""):
            level = prices.exact(params.pop(name))
            if params.get("triggerDirection") in ("ascending", "descending"):
                rises = params.pop("triggerDirection") == "ascending"
            elif name == "stopPrice":
                rises = side == "buy"
            elif mark := self._listed_market(symbol).mark:
                rises = level > mark
            else:
                raise ccxt.ArgumentsRequired(
                    f"tidewater needs triggerDirection: {symbol} has no mark"
                )
            options["stop" if rises == (side == "buy") else "take_profit"] = level
        return options

    def _status(
        self, id: str | None, symbol: str | None, params: Json | None
    ) -> models.OrderReport:
        report = self.client.order_status(**given.order_name(id, params))
        self._require_market(report.order, symbol)
        return report

    def _require_market(self, order: models.Order, symbol: str | None) -> None:
        # `OrderNotFound` would tell the caller that the order is not there.
        if self._optional_id(symbol) not in (None, order.market):
            raise ccxt.BadRequest(f"tidewater has that order in another market than {symbol}")

    def _placed(self, symbol: str, instruction: Json, result: models.Result) -> Json:
        """The order has run, so nothing is read: any error would say that it had not."""
        sent = instruction["order"]
        if result.open:
            self._connection.note(sent["market"], result.order, sent["client_id"])
        return structures.placed_order(sent, result) | {"symbol": self.symbol(symbol)}

    def _reported(self, report: models.OrderReport) -> Json:
        return self._in(report.order.market, structures.order(report))

    def _order(self, fields: Json) -> Json:
        order: Json = self.safe_order(fields)
        return order

    def _trades(self, fills: Iterable[models.PastFill]) -> list[Json]:
        return [self.safe_trade(self._in(it.market, structures.own_trade(it))) for it in fills]

    @translated
    def _finished(
        self,
        status: str | None,
        symbol: str | None,
        since: int | None,
        limit: int | None,
        params: Json | None,
    ) -> list[Json]:
        market, period = self._optional_id(symbol), given.period(since, params)
        return self._listed(self._ended(status, market, period, limit), period, limit)

    def _ended(
        self, status: str | None, market: int | None, period: Json, limit: int | None
    ) -> Iterator[models.OrderReport]:
        """Finished orders, among which are all that `_listed` would choose.

        The history lists them by when they ended, which is never before they were placed.
        """
        reports = self.client.finished_orders(
            market, since=period["since"], traded=status == "filled", on_gap=self._warn_of
        )
        wanted = (limit or LIMIT_DEFAULT) if period["since"] is None else sys.maxsize
        latest: list[int] = []
        for it in reports:
            if len(latest) == wanted and it.updated < latest[0]:
                return
            if status in (None, it.status) and given.is_within(it.placed, period):
                (heapq.heappushpop if len(latest) == wanted else heapq.heappush)(latest, it.placed)
                yield it

    def _listed(
        self, reports: Iterable[models.OrderReport], period: Json, limit: int | None
    ) -> list[Json]:
        """Filters, sorts and cuts by when they were placed, which is CCXT's `timestamp`."""
        wanted = (it for it in reports if given.is_within(it.placed, period))
        newest_first = sorted(wanted, key=attrgetter("placed", "id"), reverse=True)
        chosen = select(newest_first, period["since"], limit, attrgetter("placed"))
        return [self._reported(it) for it in chosen]
