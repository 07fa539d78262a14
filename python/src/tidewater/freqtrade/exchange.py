"""Tidewater as one of Freqtrade's exchanges."""

import sys
from collections import defaultdict
from datetime import datetime
from decimal import Decimal
from typing import Any, ClassVar

import ccxt
import freqtrade.exchange
from freqtrade.enums import MarginMode, TradingMode
from freqtrade.exceptions import InvalidOrderException, PricingError, TemporaryError

from ..ccxt import structures
from ..ccxt.errors import translated
from ..models import PastFill
from ..values import Json, stamp

FORCED = "forced-"
"""Begins the id of the order that stands for one block's forced fills. Its stamp follows."""


def order_id(fill: PastFill) -> str:
    return f"{FORCED}{fill.stamp}" if fill.order is None else str(fill.order)


class Tidewater(freqtrade.exchange.Exchange):  # type: ignore[misc]
    _ft_has: ClassVar[Json] = {
        "stoploss_on_exchange": True,
        "stoploss_order_types": {"limit": "limit", "market": "market"},
        "stoploss_blocks_assets": False,
        "order_time_in_force": ["GTC", "IOC", "PO"],
        "ohlcv_candle_limit": 1_000,
        # Freqtrade takes a pair with no recent candle to be out of date, and ignores its signals.
        "ohlcv_params": {"fillFromMark": True},
        "balance_includes_unrealized_pnl": True,
    }
    _supported_trading_mode_margin_pairs: ClassVar[list[Any]] = [
        (TradingMode.FUTURES, MarginMode.CROSS)
    ]
    entry_id: str | None = None
    """The client id for the entry that the bot has saved last."""
    found_entry: Json | None = None
    """An entry that has already run, which `create_order` then returns in place of a new one."""

    def dry_run_liquidation_price(
        self,
        pair: str,
        open_rate: float,
        is_short: bool,
        amount: float,
        stake_amount: float,
        leverage: float,
        wallet_balance: float,
        open_trades: list[Any],
    ) -> float | None:
        """The mark at which equity falls to maintenance, with other trades at their open rates."""
        others = (it for it in open_trades if it.pair != pair)
        spare = wallet_balance - sum(
            it.amount * it.open_rate * self._maintenance(it.pair) for it in others
        )
        size = -amount if is_short else amount
        mark: float = (size * open_rate - spare) / (size - amount * self._maintenance(pair))
        return max(mark, 0.0)

    def get_rate(self, pair: str, refresh: bool, *args: Any, **kwargs: Any) -> float:
        """Freqtrade refreshes each rate that it trades on. For its reports the mark will do."""
        try:
            return float(super().get_rate(pair, refresh, *args, **kwargs))
        except PricingError:
            if refresh or not (mark := self.fetch_ticker(pair)["markPrice"]):
                raise
            return float(mark)

    def create_order(self, **terms: Any) -> Json:
        """Freqtrade counts an exit that ends at once with a part unfilled only if it `expired`."""
        order = dict(self.found_entry or super().create_order(**terms))
        if terms.get("reduceOnly") and order["status"] == "canceled":
            order["status"] = "expired"
        return order

    def entry_order(self, pair: str, client_id: str) -> Json | None:
        try:
            return dict(self._api.fetch_order(None, pair, {"clientOrderId": client_id}))
        except ccxt.OrderNotFound:
            return None

    def fetch_order(self, order_id: str, pair: str, params: Json | None = None) -> Json:
        if not order_id.startswith(FORCED):
            return dict(super().fetch_order(order_id, pair, params))
        try:
            fills = self._forced_at(pair, int(order_id.removeprefix(FORCED)))
        except ccxt.BaseError as error:
            raise TemporaryError(f"Could not get order {order_id}: {error}") from error
        if not fills:
            raise InvalidOrderException(f"The history has no order {order_id}")
        return self.forced_order(pair, fills)

    def forced_order(self, pair: str, fills: list[PastFill]) -> Json:
        size, cost = sum(it.size for it in fills), abs(sum(it.notional for it in fills))
        fields = {
            **structures.when(fills[0].stamp),
            "lastTradeTimestamp": fills[0].stamp // 1_000,
            "id": order_id(fills[0]),
            "symbol": pair,
            "type": "market",
            "side": "buy" if size > 0 else "sell",
            "status": "closed",
            **dict.fromkeys(("amount", "filled"), str(abs(size))),
            "cost": str(cost),
            "fee": {"currency": structures.QUOTE, "cost": float(sum(it.fee for it in fills))},
        }
        return dict(self._api.safe_order(fields))

    @translated
    def fills_back_to(self, pair: str, order: str, filled: Decimal) -> list[PastFill]:
        """The account's fills, newest first, back to the first of an `order` that has `filled`."""
        fills, api = [], self._api
        for fill in api.client.fills(api._market_id(pair), on_gap=api._warn_of):
            fills.append(fill)
            if order_id(fill) == order and (filled := filled - abs(fill.size)) <= 0:
                break
        return fills

    @translated
    def funding_paid(self, pair: str, after: int, through: int | None = None) -> float:
        """What moved to cash between two stamps. Each fill first moves all that has accrued."""
        api, period = self._api, {"since": after + 1, "until": through and through + 1}
        items = api.client.history(
            "funding", market=api._market_id(pair), **period, on_gap=api._warn_of
        )
        return float(sum(it.parsed.change for it in items))

    def _get_stop_limit_rate(self, stop_price: float, order_types: Json, side: str) -> float:
        """Freqtrade's own default of 1% would leave a stop unfilled where a liquidation fills.

        The venue trims a limit that is this far off to the market's band.
        """
        usual = {"stoploss_on_exchange_limit_ratio": 0.5}
        return float(super()._get_stop_limit_rate(stop_price, usual | order_types, side))

    def _get_params(
        self, side: str, ordertype: str, leverage: float, reduceOnly: bool, *rest: Any, **named: Any
    ) -> Json:
        params = dict(super()._get_params(side, ordertype, leverage, reduceOnly, *rest, **named))
        if self.entry_id and not reduceOnly:
            params["clientOrderId"] = self.entry_id
        return params

    async def _fetch_funding_rate_history(
        self, pair: str, timeframe: str, limit: int, since_ms: int | None = None
    ) -> list[list[float]]:
        """The sum of the rates that were paid in each of `limit` candles, dated at its start.

        Freqtrade drops a payment that is not at the start of a mark candle, and the venue pays at
        any minute.
        """
        api = self._api_async
        span = api.parse_timeframe(timeframe) * 1_000
        if since_ms is None:
            since_ms = api.milliseconds() - (limit - 1) * span
        start, sums = since_ms - since_ms % span, defaultdict[int, float](float)
        period = {"until": start + limit * span - 1}
        for it in await api.fetch_funding_rate_history(pair, start, sys.maxsize, period):
            sums[it["timestamp"] - it["timestamp"] % span] += it["fundingRate"]
        return [[at, rate] for at, rate in sums.items()]

    def _get_funding_fees_from_exchange(self, pair: str, since: datetime) -> float:
        """With what has not yet moved to cash, and without what the fill at `since` moved."""
        try:
            paid = self.funding_paid(pair, after=stamp(since) // 1_000 * 1_000 + 999)
        except ccxt.BaseError as error:
            raise TemporaryError(f"Could not get funding: {error}") from error
        return paid + sum(float(it["info"]["funding"]) for it in self.fetch_positions(pair))

    @translated
    def _forced_at(self, pair: str, at: int) -> list[PastFill]:
        api = self._api
        fills = api.client.fills(api._market_id(pair), since=at, until=at + 1, on_gap=api._warn_of)
        return [it for it in fills if it.order is None]

    def _maintenance(self, pair: str) -> float:
        return float(self.get_maintenance_ratio_and_amt(pair, 0)[0])
