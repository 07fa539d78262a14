"""The table of what every client does when its gateways fail, through each interface."""

import asyncio
import inspect
import time
from contextlib import AsyncExitStack
from types import SimpleNamespace

import ccxt
import pytest

from scripted_gateway import ACTIONS, CASES, ScriptedGateway
from stand_in import KEY, with_a_market
from tidewater import AsyncClient, Client, OutcomeUnknown, Refused, Snapshot
from tidewater.ccxt import AsyncTidewater, Tidewater, errors

BTC = "BTC/USD:USD"


async def run(method, *arguments):
    if inspect.iscoroutinefunction(method):
        return await method(*arguments)
    return await asyncio.to_thread(method, *arguments)


class ThroughClient:
    def __init__(self, kind, urls, options):
        self.api = kind(urls, KEY, **options)

    async def call(self, name):
        if name == "leverage":
            await run(self.api.set_leverage, "BTC", 1)
        else:
            await run(self.api.execute, 0, ACTIONS[name])

    async def read(self, name):
        return (await run(getattr(self.api, name))).model_extra["from"]

    async def follow(self, shown, count):
        feed = self.api.feed("book", "BTC")
        while len(shown) < count:
            item = await (anext(feed) if inspect.isasyncgen(feed) else run(next, feed))
            shown += [item.at.number] if isinstance(item, Snapshot) else []


class ThroughCcxt:
    def __init__(self, kind, urls, options):
        self.api = kind(
            {"urls": {"api": urls}, "privateKey": "00" * 32, "options": {"client": options}}
        )

    async def call(self, name):
        if name == "leverage":
            await run(self.api.set_leverage, 1, BTC)
        elif name == "cancel":
            await run(self.api.cancel_all_orders)
        else:
            await run(
                self.api.create_order, BTC, "limit", "buy", 1, 100, {"reduceOnly": name == "exit"}
            )

    async def read(self, name):
        if name == "account":
            return (await run(self.api.fetch_balance))["info"]["from"]
        return (await run(self.api.client.collateral)).model_extra["from"]

    async def follow(self, shown, count):
        while len(shown) < count:
            # A snapshot's only bid is at its block, which no update changes.
            [[block, _]] = (await self.api.watch_order_book(BTC))["bids"]
            shown += [block] if [block] != shown[-1:] else []


INTERFACES = {
    Client: ThroughClient,
    AsyncClient: ThroughClient,
    Tidewater: ThroughCcxt,
    AsyncTidewater: ThroughCcxt,
}
RUNS = [
    pytest.param(case, kind, id=f"{kind.__name__}: {case['name']}")
    for case in CASES["cases"]
    for kind in INTERFACES
    # The blocking exchange has no feeds.
    if kind is not Tidewater or not any("feed" in it for it in case["steps"])
]


async def outcome_of(work):
    try:
        try:
            await work
        except ccxt.BaseError as error:
            raise error.__cause__ or error from None
    except Refused as refusal:
        return refusal.code
    except OutcomeUnknown:
        return "unknown"
    return "done"


@pytest.fixture
def machine(monkeypatch):
    wall, since_boot = time.time_ns, time.clock_gettime
    it = SimpleNamespace(slept=0, shown=[], time_ns=lambda: wall() + it.slept * 10**9)
    monkeypatch.setattr(time, "time_ns", it.time_ns)
    monkeypatch.setattr(time, "clock_gettime", lambda id: since_boot(id) + it.slept)
    # CCXT would wait out an unknown command's deadline, which another thread's call does not.
    monkeypatch.setattr(errors, "time", SimpleNamespace(monotonic=time.monotonic, sleep=bool))
    return it


async def check(through, step, shown):
    if "read" in step:
        assert await through.read(step["read"]) == step["from"]
    elif "feed" in step:
        end = await outcome_of(through.follow(shown, len(step["feed"]) + ("ends" in step)))
        assert (shown, end) == (step["feed"], step.get("ends", "done"))
    else:
        calls = [outcome_of(through.call(it)) for it in step["call"]]
        is_blocking = isinstance(through.api, Client | Tidewater)
        outcomes = [await it for it in calls] if is_blocking else await asyncio.gather(*calls)
        assert outcomes == step["outcomes"]


@pytest.mark.parametrize(("case", "kind"), RUNS)
def test_failover(case, kind, machine, gateway, file):
    with_a_market(gateway)
    listings = gateway.answers["/v1/listings"]
    listings["value"]["assets"] = []
    options = {
        "deployment": file,
        "trusts_gateway": True,
        "deadline": "1h",
        "patience": case.get("patience", 60),
    }

    async def story():
        gateways = [ScriptedGateway(*it, machine, listings) for it in enumerate(case["gateways"])]
        async with AsyncExitStack() as stack, asyncio.timeout(120):
            servers = [await stack.enter_async_context(it.server) for it in gateways]
            through = INTERFACES[kind](
                kind, [f"http://127.0.0.1:{it.port}" for it in servers], options
            )
            stack.push_async_callback(run, through.api.close)
            for step in case["steps"]:
                await check(through, step, machine.shown)
        return [it.heard for it in gateways]

    assert asyncio.run(story()) == case.get("heard", [[]] * len(case["gateways"]))
