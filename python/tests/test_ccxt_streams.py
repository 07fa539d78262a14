"""What `watch_` calls give when their reads run ahead of their feeds, or their settings change."""

import asyncio
from types import SimpleNamespace

import ccxt
import pytest

from stand_in import with_a_market
from tidewater import Client, Snapshot, Update, models
from tidewater.ccxt import AsyncTidewater
from tidewater.ccxt.account_feeds import Fills, Orders

TERMS = {"market": 0, "side": "buy", "size": "1", "kind": {"type": "limit", "price": "1"}}
TERMS |= {"reduce_only": False, "trigger": None, "client_id": None}
SUMS = dict.fromkeys(("size", "price", "notional", "fee", "realised", "position", "cash"), "1")
FILL = {"market": 0, "kind": "order", "order": 7, "maker": True, **SUMS}


def at(block):
    return {"number": block, "term": 1, "stamp": block, "height": 1}


def snapshot(block):
    return Snapshot(sequence=0, at=at(block), view={})


def update(block, *events):
    return Update(sequence=0, at=at(block), events=[{"account": "", **it} for it in events])


def order(change, size, id=7):
    return {"type": "order", "change": change, "order": {"id": id, "order": TERMS | {"size": size}}}


FILLED = {"type": "fill", "fill": FILL}, order("filled", "0")


def once_filled_in(block):
    """Orders whose history has order 7 as filled."""
    times = {"block": block, "placed": 1, "updated": block, "partial": False}
    report = models.OrderReport(
        id=7, order=TERMS, status="filled", change=None, filled=1, notional=1, fee=0, **times
    )
    client = SimpleNamespace(
        open_orders=lambda _: [],
        finished_orders=lambda *_, **__: [report],
        order_reports=lambda _: [report],
    )
    return Orders(client, None, pytest.fail)


@pytest.mark.parametrize(
    "items",
    [
        [snapshot(3), update(4, order("opened", "1")), update(5, *FILLED)],
        [update(5, *FILLED), snapshot(9)],
        [update(4, FILLED[0]), update(5, *FILLED)],
        [update(5, *FILLED), snapshot(3), update(4, order("opened", "1")), update(5, *FILLED)],
    ],
    ids=["read ahead of a snapshot", "before a snapshot", "in two fills", "a feed starts again"],
)
def test_a_filled_order_is_given_once_and_never_reopens(items):
    orders = once_filled_in(5)
    assert [it.status for item in (snapshot(1), *items) for it in orders.after(item)] == ["filled"]


def test_orders_that_ended_in_one_block_are_not_given_again_after_a_snapshot():
    ended = []
    client = SimpleNamespace(open_orders=lambda _: [], finished_orders=lambda *_, **__: ended)
    orders = Orders(client, None, pytest.fail)
    orders.after(update(1, *(order("opened", "1", id) for id in range(3))))
    for it in orders.after(update(5, *(order("cancelled", "0", id) for id in range(3)))):
        ended.append(it.model_copy(update={"updated": 5 + it.id}))
    ended.append(ended[0].model_copy(update={"id": 3, "block": 8, "updated": 8}))
    assert [it.id for it in orders.after(snapshot(9))] == [3]


def test_a_feed_that_starts_again_further_back_repeats_no_fill():
    fills = Fills(None, None, pytest.fail)
    items = snapshot(1), update(5, *FILLED), snapshot(3), update(5, *FILLED), update(6, *FILLED)
    assert [it.block for item in items for it in fills.after(item)] == [5, 6]


@pytest.fixture
def watch(gateway, monkeypatch):
    """Runs a story with an exchange, and a queue of what its feed is to give."""
    queue = asyncio.Queue()

    async def feed(*_, **__):
        while True:
            yield await queue.get()

    async def run(story):
        async with AsyncTidewater(with_a_market(gateway)) as exchange, asyncio.timeout(60):
            await story(exchange, queue.put_nowait)

    monkeypatch.setattr(Client, "async_feed", feed)
    return lambda story: asyncio.run(run(story))


def test_a_limit_hides_no_change_to_an_old_order(watch):
    async def story(exchange, give):
        exchange.newUpdates = False
        give(update(1, *(order("opened", "1", id) for id in range(5))))
        await exchange.watch_orders(limit=2)
        give(update(2, order("cancelled", "0", 0)))
        seen = await exchange.watch_orders(limit=2)
        assert [(it["id"], it["status"]) for it in seen] == [("4", "open"), ("0", "canceled")]

    watch(story)


@pytest.mark.parametrize("has_news", [True, False])
def test_another_key_ends_a_waiting_call(watch, has_news):
    async def story(exchange, give):
        give(update(1, order("opened", "1")))
        await exchange.watch_orders()
        waiting = asyncio.create_task(exchange.watch_orders())
        await asyncio.sleep(0)
        exchange.privateKey = "01" * 32
        if has_news:
            give(update(2, order("cancelled", "0")))
        with pytest.raises(ccxt.ExchangeClosedByUser):
            await waiting

    watch(story)
