"""What CCXT's callers rely on, shown with a gateway whose answers and delays are set."""

import asyncio
import threading
import time
from functools import partial

import ccxt
import pytest

from stand_in import ACCOUNT, BOB, after, clock, with_a_market
from tidewater import SecretKey
from tidewater.ccxt import AsyncTidewater, Tidewater

BTC, START = "BTC/USD:USD", 1_800_000_000_000


@pytest.fixture(params=[Tidewater, AsyncTidewater])
def make(request, gateway):
    """Makes an exchange of either class, and a function that calls it by name and waits."""
    made = []

    def call(exchange, name, *arguments):
        result = getattr(exchange, name)(*arguments)
        return runner.run(result) if asyncio.iscoroutine(result) else result

    def make(mark="100", **config):
        made.append(request.param(with_a_market(gateway, mark) | config))
        return made[-1], partial(call, made[-1])

    with asyncio.Runner() as runner:
        yield make
        for exchange in made:
            call(exchange, "close")


def sent(gateway):
    return [it["action"]["instructions"][0] for it in gateway.commands]


def report(id, placed, ended=None, market=0):
    """A bid, with times in microseconds after `START`."""
    limit = {"type": "limit", "price": "99"}
    terms = {"side": "buy", "size": "1", "kind": limit, "reduce_only": False, "client_id": None}
    return {
        "id": id,
        "order": {"market": market, **terms},
        "status": "filled" if ended else "open",
        "placed": START * 1_000 + placed,
        "updated": START * 1_000 + (ended or placed),
        "change": None,
        "partial": False,
        **dict.fromkeys(("filled", "notional", "fee"), "0"),
    }


def test_each_call_uses_the_settings_that_the_exchange_then_has(make, gateway, start_gateway):
    (exchange, call), other = make(), start_gateway()
    with_a_market(other)
    call("cancel_all_orders")
    exchange.walletAddress = BOB
    call("cancel_all_orders")
    exchange.privateKey, exchange.urls["api"] = "01" * 32, other.url
    call("cancel_all_orders")
    assert [it["action"]["account"] for it in gateway.commands] == [None, BOB]
    assert [it["signer"] for it in other.commands] == [SecretKey(b"\1" * 32).public]
    assert exchange.client.market("BTC").id == 0
    exchange.httpProxy = other.url
    with pytest.raises(ccxt.NotSupported, match="httpProxy"):
        call("cancel_all_orders")


def test_orders_follow_markets_that_were_loaded_again(make, gateway):
    _, call = make()
    call("create_order", BTC, "limit", "buy", 1, 99.25)
    gateway.answers["/v1/listings"]["value"]["markets"][0]["market"]["tick"] = "0.25"
    call("load_markets", True)
    call("create_order", BTC, "limit", "buy", 1, 99.25)
    assert [it["order"]["kind"]["price"] for it in sent(gateway)] == ["99", "99.25"]


def test_a_stop_is_a_stop_wherever_the_mark_is(make, gateway):
    _, call = make()
    for side, level in [("sell", 101), ("buy", 99), ("sell", 99)]:
        order = call("create_stop_market_order", BTC, side, 1, level)
        assert (order["stopLossPrice"], order["takeProfitPrice"]) == (level, None)
    assert [it["order"]["trigger"]["type"] for it in sent(gateway)] == ["stop"] * 3


def test_an_order_that_cannot_be_placed_as_asked_is_refused(make, gateway):
    _, call = make(mark=None)
    for error, params in [
        (ccxt.ArgumentsRequired, {"triggerPrice": 90}),
        (ccxt.InvalidOrder, {"stopLossPrice": 90, "reduceOnly": False}),
        (ccxt.BadRequest, {"reduceOnly": "false"}),
    ]:
        with pytest.raises(error):
            call("create_order", BTC, "market", "sell", 1, None, params)
    assert gateway.commands == []


def test_a_reduce_only_order_is_reported_as_the_venue_cut_it(make):
    _, call = make(options={"client": {"trusts_gateway": True}})
    order = call("create_order", BTC, "limit", "sell", 5, 101, {"reduceOnly": True})
    assert (order["amount"], order["remaining"]) == (1, 1)


def test_an_edit_that_ran_returns_though_the_order_cannot_be_read_again(make, gateway):
    _, call = make(timeout=0)
    reads = iter([report(7, 0), report(7, 0)])
    gateway.answers[ACCOUNT + "/orders/7"] = lambda: next(reads, (503, {}, b""))
    with pytest.raises(ccxt.InvalidOrder, match="type"):
        call("edit_order", "7", BTC, "market", "buy", 1)
    order = call("edit_order", "7", BTC, "limit", "buy", 1, 98)
    assert (order["id"], order["status"], len(gateway.commands)) == ("7", "open", 1)


@pytest.mark.parametrize(
    "lie",
    [
        {},
        {"id": 8},
        {"status": "cancelled"},
        {"status": "filled", "filled": "1"},
        {"filled": "0.5"},
        {"order": report(7, 0)["order"] | {"kind": {"type": "limit", "price": "50"}}},
        {"order": report(7, 0)["order"] | {"size": "3"}, "filled": "2"},
    ],
)
def test_a_gateways_report_cannot_change_the_result_of_an_edit(make, gateway, file, lie):
    _, call = make(options={"client": {"deployment": file}})
    gateway.answers["/v1/listings"]["value"]["assets"] = []
    gateway.answers[ACCOUNT + "/orders/7"] = report(7, 0) | lie
    order = call("edit_order", "7", BTC, "limit", "buy", 1, 99)
    assert [order[it] for it in ("id", "status", "price", "remaining")] == ["7", "open", 99, 1]
    assert order["filled"] == 0


@pytest.mark.parametrize(
    ("reduce_only", "left", "filled"), [(False, "2", 3), (True, "2", None), (False, "0", None)]
)
def test_an_edit_counts_fills_only_where_its_answer_shows_them(
    make, gateway, reduce_only, left, filled
):
    _, call = make()
    gateway.answers[ACCOUNT + "/orders/7"] = old = report(7, 0)
    old["order"] = old["order"] | {"reduce_only": reduce_only}
    result = {"type": "placed", "order": 7, "filled": "1", "notional": "99", "open": left}
    gateway.answers["/v1/commands"] = {"done": {"results": [result]}}
    assert call("edit_order", "7", BTC, "limit", "buy", 5, 99)["filled"] == filled


def test_an_order_of_another_symbol_is_neither_cancelled_nor_fetched(make, gateway):
    _, call = make()
    figures = ("cash", "balance", "credit", "equity", "maintenance", "initial", "free")
    account = {"margin": dict.fromkeys(figures, "0"), "positions": [], "claims": []}
    other = gateway.answers[ACCOUNT + "/orders/8"] = report(8, 0, market=1)
    gateway.answers[ACCOUNT] = {"value": {**account, "orders": [other], "cancel_at": None}}
    for name in ("cancel_order", "fetch_order", "fetch_order_trades"):
        with pytest.raises(ccxt.BadRequest, match="another market"):
            call(name, "8", BTC)
    assert gateway.commands == []

    gateway.answers[ACCOUNT] = 503, {}, b""
    own = call("create_order", BTC, "limit", "buy", 1, 99)
    assert call("cancel_order", own["id"], BTC)["status"] == "canceled"


def test_loading_markets_uses_up_an_orders_deadline(make, gateway):
    _, call = make(options={"client": {"deadline": "250ms"}})
    gateway.answers["/v1/listings"] = after(0.3, gateway.answers["/v1/listings"])
    with pytest.raises(ccxt.ExchangeNotAvailable, match="deadline_passed"):
        call("create_order", BTC, "limit", "buy", 1, 99)
    assert gateway.commands == []


def test_a_cancel_never_waits_behind_reads(gateway):
    exchange, cancelled = AsyncTidewater(with_a_market(gateway)), threading.Event()
    book = {"value": {"bids": [], "asks": []}}
    gateway.answers["/v1/markets/0/book?depth=50"] = lambda: cancelled.wait(120) and book

    async def story():
        await exchange.load_markets()
        reads = asyncio.gather(*(exchange.fetch_order_book(BTC) for _ in range(40)))
        await asyncio.sleep(0)
        await exchange.cancel_all_orders()
        cancelled.set()
        assert len(await reads) == 40
        await exchange.close()

    asyncio.run(story())


def test_lists_of_orders_are_paged_and_cut_by_their_timestamps(make, gateway):
    _, call = make()
    # Orders 3 to 5 share a millisecond, and the oldest ended last.
    placed = {1: 0, 2: 1_000, 3: 2_000, 4: 2_100, 5: 2_200, 6: 3_000}
    ended = [report(id, at, ended=9_000 - id) for id, at in placed.items()]
    page = {"next": None, "coverage": []}
    gateway.answers[ACCOUNT + "/orders/open?limit=1000"] = {"items": [report(7, 4_000)], **page}
    for since in ["", *(f"&from={(START + it) * 1_000}" for it in range(6))]:
        path = f"{ACCOUNT}/orders/finished?limit=1000{since}&traded=false"
        gateway.answers[path] = {"items": ended, **page}

    def ids(*arguments):
        return [int(it["id"]) for it in call("fetch_orders", None, *arguments)]

    assert ids(None, 2) == [6, 7]
    assert ids(None, 2, {"until": START + 1}) == [1, 2]
    assert [ids(START + it, 2) for it in (0, 2, 3, 5)] == [[1, 2], [3, 4, 5], [6, 7], []]


def test_an_order_cannot_run_after_its_call_has_timed_out(make, gateway):
    gateway.answers["/v1/ledgers/0/clock"] = {"now": START * 1_000}
    _, call = make(timeout=8_000)
    call("cancel_all_orders")
    assert gateway.commands[0]["deadline"] <= (START + 8_000) * 1_000


def test_a_timeout_is_not_raised_while_the_order_can_still_run(make, gateway):
    _, call = make(options={"client": {"deadline": "2s"}})
    answers = iter([(503, {}, b"")])
    gateway.answers["/v1/commands"] = lambda: next(
        answers, (400, {}, b'{"error": {"code": "invalid"}, "retry": "no"}')
    )
    call("load_markets")
    began = time.monotonic()
    with pytest.raises(ccxt.RequestTimeout):
        call("create_order", BTC, "limit", "buy", 1, 99)
    assert time.monotonic() - began >= 2


def test_a_gateway_cannot_bring_a_timeout_forward_with_a_false_clock(make, gateway, file):
    _, call = make(options={"client": {"deployment": file, "deadline": "1s"}})
    gateway.answers["/v1/listings"]["value"]["assets"] = []
    gateway.answers["/v1/ledgers/0/clock"] = clock(2)
    gateway.answers["/v1/commands"] = 400, {}, b'{"error": {"code": "invalid"}, "retry": "no"}'
    with pytest.raises(ccxt.RequestTimeout):
        call("create_order", BTC, "limit", "buy", 1, 99)
    assert time.time() * 1e6 >= gateway.commands[0]["deadline"]


def test_a_limit_is_never_rounded_past_itself_nor_to_a_waived_tick(make, gateway):
    for mark, prices in [("100", (99.75, 100.25)), ("0.104", (0.103, 0.1 + 0.004))]:
        _, call = make(mark)
        for side, price in zip(("buy", "sell"), prices, strict=True):
            call("create_order", BTC, "limit", side, 1, price, {"stopLossPrice": price})
    orders = [it["order"] for it in sent(gateway)]
    assert [it["kind"]["price"] for it in orders] == ["99", "101", "0.103", "0.104"]
    assert [it["trigger"]["mark"] for it in orders] == ["99.75", "100.25", "0.103", "0.104"]


def test_a_key_is_read_as_an_editor_saves_it(make, gateway):
    make(privateKey="\N{BYTE ORDER MARK}" + "01" * 32 + "\r\n")[1]("cancel_all_orders")
    assert [it["signer"] for it in gateway.commands] == [SecretKey(b"\1" * 32).public]
    with pytest.raises(ccxt.BadRequest, match="the text of a key file"):
        make(privateKey="trader.key")[1]("cancel_all_orders")


def test_a_bot_learns_how_much_leverage_it_may_use(make, gateway):
    exchange, call = make()
    terms = gateway.answers["/v1/listings"]["value"]["markets"][0]["market"]
    terms |= {"initial_margin": "0.05", "maintenance_margin": "0.025"}
    assert exchange.has["fetchLeverageTiers"]
    [tier] = call("fetch_leverage_tiers")[BTC]
    assert (tier["maxLeverage"], tier["maintenanceMarginRate"]) == (20, 0.025)
    assert call("fetch_market_leverage_tiers", BTC) == [tier]
    with pytest.raises(ccxt.NotSupported, match="leverage"):
        call("create_order", BTC, "limit", "buy", 1, 99, {"leverage": 3})
