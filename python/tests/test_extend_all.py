"""Commands that are called while `extend_all` is under way."""

import asyncio
import threading

import pytest

from stand_in import ACCOUNT, KEY, collateral, lien
from tidewater import AsyncClient, treasury


def tell(gateway, liens, story):
    """Runs `story`, and gives the type and the lien of each command that was sent."""
    gateway.answers["/v1/commands"] = {"done": {"lien": lien("1-1", 9)["lien"]}}
    gateway.answers[f"{ACCOUNT}/collateral"] = collateral(
        None, None, liens=[lien(it, 1) for it in liens]
    )

    async def run():
        async with AsyncClient(gateway.url, KEY, deadline="1h") as client, asyncio.timeout(120):
            await story(client)

    asyncio.run(run())
    return [(it["action"]["type"], it["action"]["lien"]) for it in gateway.commands]


def test_a_later_call_follows_every_extension(gateway):
    liens = [f"1-{it}" for it in range(treasury.IN_FLIGHT_MAX + 2)]

    async def story(client):
        await asyncio.gather(client.extend_all("9h"), client.top_up("1-1", 5))

    *extensions, last = tell(gateway, liens, story)
    assert (set(extensions), last) == ({("extend", it) for it in liens}, ("top_up", "1-1"))


def test_extensions_on_a_slow_ledger_hold_up_no_call_on_another(gateway):
    may_answer, clock = threading.Event(), gateway.answers["/v1/ledgers/1/clock"]
    gateway.answers["/v1/ledgers/2/versions"] = gateway.answers["/v1/ledgers/1/versions"]
    gateway.answers["/v1/ledgers/2/clock"] = lambda: may_answer.wait() and clock()

    async def story(client):
        extending = asyncio.create_task(client.extend_all("9h"))
        try:
            await asyncio.create_task(client.top_up("1-1", 5))
        finally:
            may_answer.set()
        await extending

    sent = tell(gateway, ["2-1", "1-1"], story)
    assert sent == [("extend", "1-1"), ("top_up", "1-1"), ("extend", "2-1")]


@pytest.mark.parametrize("asset", [None, "SALT", "GOLD"])
def test_asking_other_gateways_for_a_silent_ledger_holds_up_no_other(start_gateway, asset):
    first, second = start_gateway(), start_gateway()
    path, topped_up = f"{ACCOUNT}/collateral", threading.Event()
    partial = collateral(None, "dark", liens=[lien("1-1", 1)])
    for it in (first, second):
        it.answers["/v1/commands"] = {"done": {"lien": lien("1-1", 9)["lien"]}}
        it.answers["/v1/deployment"]["asset"][1]["ledger"] = 2
    first.answers[path] = partial
    second.answers[path] = lambda: topped_up.wait() and collateral(None, None)

    async def run():
        client = AsyncClient([first.url, second.url], KEY, deadline="1h", patience=600)
        async with client, asyncio.timeout(120):
            extending = asyncio.create_task(client.extend_all("9h", asset))
            try:
                await asyncio.create_task(client.top_up("1-1", 5))
            finally:
                topped_up.set()
            return list((await extending).done)

    assert asyncio.run(run()) == ([] if asset == "SALT" else ["1-1"])
    assert (path in second.asked) == (asset != "GOLD")
