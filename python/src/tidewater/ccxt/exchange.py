"""The calls that read or change an account."""

import sys
from collections.abc import Iterable
from decimal import Decimal
from typing import Any

import ccxt

from .. import events, models, orders
from ..blocking import Client
from ..values import Json
from . import params as given
from . import structures
from .base import MarketData, select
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
        margin = self.client.margin()
        dollars = {"total": str(margin.equity), "free": str(max(margin.free, Decimal(0)))}
        balance: Json = self.safe_balance({**structures.info(margin), structures.QUOTE: dollars})
        return balance

    @translated
    def fetch_positions(
        self, symbols: list[str] | None = None, params: Json | None = None
    ) -> list[Json]:
        given.refuse(params)
        wanted = {self._market_id(symbol) for symbol in symbols or []}
        held = [it for it in self.client.account().positions if not wanted or it.market in wanted]
        terms = [it.market for it in self.client.listings().markets]
        fields = (self._in(it.market, structures.position(it, terms[it.market])) for it in held)
        return [self.safe_position(it) for it in fields]

    def fetch_position(self, symbol: str, params: Json | None = None) -> Json:
        """With no position, it has no `side` and 0 `contracts`."""
        held = self.fetch_positions([symbol], params)
        none = {"symbol": self.market(symbol)["symbol"], "side": None, "contracts": 0.0}
        return held[0] if held else none

    @translated
    def fetch_trading_fee(self, symbol: str, params: Json | None = None) -> Json:
        given.refuse(params)
        id = self._market_id(symbol)
        market, tier = self.client.listings().markets[id].market, self.client.account().fee_tier
        offers = [market, tier or market]
        return self._in(id, structures.info(tier or market)) | {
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
        instruction = self._placing(symbol, type, side, amount, price, params)
        return self._placed(instruction, self._signer().order(instruction))

    @translated
    def create_orders(self, orders: list[Json], params: Json | None = None) -> list[Json]:
        """Up to 100 in one command. One that is refused has the status `rejected`."""
        given.refuse(params)
        instructions = [self._placing(**order) for order in orders]
        return list(map(self._placed, instructions, self._signer().trade(*instructions)))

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
        """Changes the order in place. `amount` counts what has filled. Its side cannot change."""
        market, params = self._market_id(symbol), dict(params or {})
        trigger, name = params.pop("triggerPrice", None), given.order_name(id, params)
        old = self.client.order_status(**name)
        if (old.order.market, old.order.side) != (market, side):
            raise ccxt.InvalidOrder("tidewater cannot change an order's symbol or side")
        instruction = orders.amend(
            old.id,
            trigger=self._price(symbol, trigger),
            total=None if amount is None else self.amount_to_precision(symbol, amount),
            price=self._price(symbol, price),
        )
        return self.fetch_order(str(self._signer().order(instruction).order))

    @translated
    def cancel_order(
        self, id: str | None, symbol: str | None = None, params: Json | None = None
    ) -> Json:
        result = self._signer().order(orders.cancel(**given.order_name(id, params)))
        names = {"id": id, "clientOrderId": (params or {}).get("clientOrderId"), "symbol": symbol}
        return self._order({**structures.info(result), **names, "status": "canceled"})

    @translated
    def cancel_all_orders(
        self, symbol: str | None = None, params: Json | None = None
    ) -> list[Json]:
        """The venue says only how many there were, which is `orders` in the one result's `info`."""
        given.refuse(params)
        result = self._signer().order(orders.cancel_all(self._optional_id(symbol)))
        return [self._order({**structures.info(result), "symbol": symbol, "status": "canceled"})]

    @translated
    def cancel_all_orders_after(self, timeout: int | None, params: Json | None = None) -> Json:
        given.refuse(params)
        self._signer().dead_mans_switch(f"{timeout}ms" if timeout else None)
        return {}

    @translated
    def fetch_order(
        self, id: str | None, symbol: str | None = None, params: Json | None = None
    ) -> Json:
        return self._reported(self.client.order_status(**given.order_name(id, params)))

    @translated
    def fetch_open_orders(
        self,
        symbol: str | None = None,
        since: int | None = None,
        limit: int | None = None,
        params: Json | None = None,
    ) -> list[Json]:
        given.refuse(params)
        reports = self.client.open_orders(self._optional_id(symbol))
        wanted = (it for it in reports if it.placed >= (since or 0) * 1_000)
        return [self._reported(it) for it in select(wanted, since, limit or sys.maxsize)]

    def fetch_orders(
        self,
        symbol: str | None = None,
        since: int | None = None,
        limit: int | None = None,
        params: Json | None = None,
    ) -> list[Json]:
        # Open ones are read first, so that one which ends meanwhile is not missed.
        found = self.fetch_open_orders(symbol, since, limit)
        found += self._finished(None, symbol, since, limit, params)
        by_id = {int(it["id"]): it for it in found}
        return select((by_id[id] for id in sorted(by_id, reverse=True)), since, limit)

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
        fills = self.client.fills(market, **period, on_gap=self._warn_of)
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
        it = self.client.order_status(**given.order_name(id, params))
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
        items = self.client.history("funding", market=market, **period, on_gap=self._warn_of)
        return [
            self._in(cash.reason.market, structures.info(it) | structures.when(it.stamp))
            | {"id": str(it.id), "code": structures.QUOTE, "amount": float(cash.change)}
            for it in select(items, since, limit)
            if isinstance(cash := it.parsed, events.Cash) and cash.reason.market is not None
        ]

    def _signer(self) -> Client:
        self.check_required_credentials()
        return self.client

    def _price(self, symbol: str, price: float | None) -> str | None:
        return None if price is None else self.price_to_precision(symbol, price)

    def _placing(
        self,
        symbol: str,
        type: str,
        side: models.Side,
        amount: float,
        price: float | None = None,
        params: Json | None = None,
    ) -> Json:
        market = self._market_id(symbol)
        if type not in ("limit", "market") or side not in ("buy", "sell"):
            raise ccxt.InvalidOrder("tidewater takes limit and market orders, to buy or to sell")
        if type == "limit" and price is None:
            raise ccxt.ArgumentsRequired("tidewater needs a price for a limit order")
        with given.reading(params) as left:
            options: dict[str, Any] = {
                "kind": given.kind(left),
                "client_id": given.client_id(left),
                "reduce_only": bool(left.pop("reduceOnly", False)),
                "slippage": self.number_to_string(left.pop("slippage", 0.01)),
            }
            for name, trigger in (("stopLossPrice", "stop"), ("takeProfitPrice", "take_profit")):
                if name in left:
                    options |= {trigger: self._price(symbol, left.pop(name)), "reduce_only": True}
            for name in ("triggerPrice", "stopPrice"):
                if name in left and not options.keys() & {"stop", "take_profit"}:
                    mark = self.price_to_precision(symbol, left.pop(name))
                    is_stop = self._is_above_mark(market, mark, left) == (side == "buy")
                    options["stop" if is_stop else "take_profit"] = mark
        limit = self._price(symbol, price) if type == "limit" else None
        size = self.amount_to_precision(symbol, amount)
        return orders.place(market, side, size, limit, **options)

    def _is_above_mark(self, market: int, level: str, params: Json) -> bool:
        """Whether a trigger waits for the mark to rise."""
        if params.get("triggerDirection") in ("ascending", "descending"):
            return bool(params.pop("triggerDirection") == "ascending")
        return Decimal(level) > (self.client.listings().markets[market].mark or 0)

    def _placed(self, instruction: Json, result: models.Result) -> Json:
        sent = models.Order.model_validate(instruction["order"])
        return self._order(self._in(sent.market, structures.placed_order(sent, result)))

    def _reported(self, report: models.OrderReport) -> Json:
        return self._order(self._in(report.order.market, structures.order(report)))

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
        reports = self.client.finished_orders(
            market, **period, traded=status == "filled", on_gap=self._warn_of
        )
        wanted = (it for it in reports if status in (None, it.status))
        return [self._reported(it) for it in select(wanted, since, limit)]
