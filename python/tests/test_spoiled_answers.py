"""Whatever is wrong with an answer, a call gives a value or one of the documented errors."""

import copy
import gc
import json
import random
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice

import aiohttp
import ccxt
import pytest

from conftest import patiently, running_cluster
from tidewater import TidewaterError, orders
from tidewater.ccxt import Tidewater

ETH = "ETH/USD:USD"
GONE = object()
WRONG = (GONE, None, True, -1, 0, 10**30, 0.5, "", "0", "NaN", "1e999999", [], [None], {})
TRIES = 60
CALLS = {
    "listings": lambda it: it.client.listings(),
    "account": lambda it: it.client.account(),
    "collateral": lambda it: it.client.collateral(),
    "sub_accounts": lambda it: it.client.sub_accounts(),
    "history": lambda it: it.client.history(),
    "caps": lambda it: it.client.caps(),
    "preview": lambda it: it.client.preview(orders.cancel_all()),
    "extend_all": lambda it: it.client.extend_all("1h"),
    "fetch_markets": lambda it: it.fetch_markets(),
    "fetch_ticker": lambda it: it.fetch_ticker(ETH),
    "fetch_trades": lambda it: it.fetch_trades(ETH),
    "fetch_funding_rate": lambda it: it.fetch_funding_rate(ETH),
    "fetch_balance": lambda it: it.fetch_balance(),
    "fetch_positions": lambda it: it.fetch_positions(),
    "fetch_orders": lambda it: it.fetch_orders(),
    "fetch_my_trades": lambda it: it.fetch_my_trades(),
    "cancel_all_orders": lambda it: it.cancel_all_orders(),
}


def places_in(value):
    """Each container in it, with one of its keys. Two items stand for a whole list."""
    keys = value if isinstance(value, dict) else range(min(len(value), 2))
    for key in keys:
        yield value, key
        if isinstance(value[key], dict | list):
            yield from places_in(value[key])


def spoiled(content, chance):
    if chance.random() < 0.05:
        return b"[" * 100_000
    container, key = chance.choice(list(places_in(answer := json.loads(content))))
    if (wrong := chance.choice(WRONG)) is GONE:
        del container[key]
    else:
        container[key] = copy.copy(wrong)
    return json.dumps(answer).encode()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(tmp_path_factory) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def settings(cluster, tmp_path_factory):
    (key, trader), (_, maker) = cluster.trader(locked=1_000), cluster.trader(locked=1_000)
    patiently(maker.order, orders.place(maker.market("ETH"), "sell", 1, 100))
    patiently(trader.order, orders.place(maker.market("ETH"), "buy", 1))
    key.write(path := tmp_path_factory.mktemp("spoiled") / "key")
    # By this name, its answers are told from those of the cluster's own clients.
    url = cluster.url.replace("127.0.0.1", "localhost")
    options = {"client": {"patience": 0, "trusts_gateway": True}}
    return {"urls": {"api": url}, "privateKey": path.read_text(), "options": options}


@pytest.fixture
def no_collection():
    """Deep nesting takes the parser to the recursion limit, where no finalizer could run."""
    gc.disable()
    yield
    gc.enable()


@pytest.mark.usefixtures("no_collection")
@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("name", CALLS)
def test_one_wrong_field_crashes_no_call(name, settings, monkeypatch):
    real, chance = aiohttp.ClientResponse.read, random.Random(name)
    seen, target = [], None

    async def read(response):
        content = await real(response)
        if response.url.host != "localhost":
            return content
        seen.append(response.url)
        return spoiled(content, chance) if len(seen) == target else content

    def call():
        seen.clear()
        exchange = Tidewater(settings)
        with suppress(TidewaterError, ccxt.BaseError):
            if isinstance(value := CALLS[name](exchange), Iterator):
                list(islice(value, 100))
        exchange.close()

    monkeypatch.setattr(aiohttp.ClientResponse, "read", read)
    # CCXT would wait out the deadline of each unknown outcome.
    monkeypatch.setattr(
        "tidewater.errors.OutcomeUnknown.runs_until", property(lambda _: 0, lambda *_: None)
    )
    call()
    assert (answers := len(seen))
    for _ in range(TRIES):
        target = chance.randint(1, answers)
        call()
