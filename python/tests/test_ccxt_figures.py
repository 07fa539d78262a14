"""Numbers and times that pass between CCXT's floats and the venue's exact ones."""

import asyncio
import time
from decimal import Decimal

import ccxt
import pytest

from stand_in import clock, page, with_a_market
from tidewater import models
from tidewater.ccxt import AsyncTidewater, Tidewater, structures
from tidewater.ccxt.base import CALLS
from tidewater.values import microseconds

BTC = "BTC/USD:USD"


@pytest.fixture(params=[Tidewater, AsyncTidewater])
def action_of(request, gateway):
    """Makes one call, and gives the action that it sent."""

    async def call(name, *arguments):
        exchange = request.param(with_a_market(gateway))
        for step in (lambda: getattr(exchange, name)(*arguments), exchange.close):
            if asyncio.iscoroutine(result := step()):
                await result
        return gateway.commands[-1]["action"]

    return lambda *arguments: asyncio.run(call(*arguments))


@pytest.mark.parametrize("rate", ["0.15", "0.3", "0.07", "0.06", "0.1"])
def test_a_leverage_that_was_reported_can_be_set(action_of, rate):
    for reported in (float(1 / Decimal(rate)), structures.leverage(Decimal(rate))):
        sent = Decimal(action_of("set_leverage", reported, BTC)["preference"]["rate"])
        assert 0 <= sent - Decimal(rate) < Decimal("0.001")


def test_a_countdown_may_be_a_float_and_is_never_rounded_to_none(action_of):
    for given, sent in ((60_000.0, 60_000_000), (0.2, 1_000)):
        assert microseconds(action_of("cancel_all_orders_after", given)["after"]) == sent
    assert action_of("cancel_all_orders_after", 0.0)["after"] is None
    for wrong in (-0.5, float("nan"), float("inf"), "soon"):
        with pytest.raises(ccxt.BadRequest, match="timeout"):
            action_of("cancel_all_orders_after", wrong)


def test_an_expiry_allows_for_a_venue_whose_clock_is_ahead(action_of, gateway):
    gateway.answers["/v1/ledgers/0/clock"], began = clock(3_600), time.time()
    until = int(began) + 600
    action = action_of("create_order", BTC, "limit", "buy", 1, 1, {"goodTillDate": until * 1_000})
    lead = action["instructions"][0]["options"]["expires_at"] / 1e6 - until
    assert abs(lead - 3_600) <= time.time() - began


@pytest.mark.parametrize("kind", [Tidewater, AsyncTidewater])
def test_every_call_that_is_written_is_advertised(kind):
    has = {name.lower() for name, it in kind().has.items() if it}
    assert {it.replace("_", "") for it in CALLS} <= has
    assert kind().has["cancelAllOrdersAfter"] and kind().has["fetchOHLCV"]


@pytest.mark.parametrize("is_fresh", [True, False])
def test_a_mark_in_doubt_is_not_dated_now(gateway, is_fresh):
    class NoCandles(dict):
        def __missing__(self, _):
            return page()

    exchange = Tidewater(with_a_market(gateway))
    gateway.answers = NoCandles(gateway.answers)
    gateway.answers["/v1/markets/0/book?depth=1"] = {"value": {"bids": [], "asks": []}}
    gateway.answers["/v1/listings"]["value"]["markets"][0]["fresh"] = is_fresh
    for it in (exchange.fetch_ticker(BTC), exchange.fetch_funding_rate(BTC)):
        assert (it["markPrice"], it["info"]["mark"]) == (100 if is_fresh else None, "100")
    exchange.close()


@pytest.mark.parametrize(
    ("params", "slippage"),
    [
        ({}, "0.01"),
        ({"takeProfitPrice": 110}, "0.01"),
        ({"triggerPrice": 110}, "0.01"),
        ({"triggerPrice": 90}, "1"),
        ({"stopLossPrice": 90}, "1"),
        ({"stopPrice": 90}, "1"),
        ({"trailingPercent": 2}, "1"),
        ({"stopLossPrice": 90, "slippage": 0}, "0"),
    ],
)
def test_a_stop_may_slip_as_far_as_a_liquidation(action_of, params, slippage):
    action = action_of("create_order", BTC, "market", "sell", 1, None, params)
    assert action["instructions"][0]["order"]["kind"]["slippage"] == slippage


KINDS = [{"type": "market", "slippage": "0.01"}, {"type": "post_only", "price": "99.5"}]
TRIGGERS = [None, {"type": "stop", "mark": "90"}, {"type": "take_profit", "mark": "110"}]
DERIVED = ("average", "remaining", "stopPrice", "trades", "fees", "lastTradeTimestamp")


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("trigger", TRIGGERS)
@pytest.mark.parametrize("filled", [0, 1, 3])
def test_an_order_is_as_ccxt_would_complete_it(kind, trigger, filled):
    terms = {"market": 0, "side": "buy", "size": "3", "kind": kind, "trigger": trigger}
    terms |= {"reduce_only": False, "client_id": None}
    sums = {"filled": filled, "notional": filled * Decimal("99.25")}
    times = {"placed": 10**15, "updated": 10**15, "partial": False}
    results = [
        models.Result(type="placed", order=7, open=3 - filled, **sums),
        models.Result(type="refused", refusal={"code": "margin_short"}),
    ]
    report = models.OrderReport(id=7, order=terms, status="open", fee="0.5", **sums, **times)
    for made in [structures.order(report), *(structures.placed_order(terms, it) for it in results)]:
        given = {name: it for name, it in made.items() if name not in DERIVED and it is not None}
        given["price"] = kind.get("price")
        assert Tidewater().safe_order(given) == made | {"symbol": None}
