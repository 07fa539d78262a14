"""Commands that are called while `release_all` is under way."""

import asyncio
import threading

import pytest

from stand_in import ACCOUNT, KEY, collateral, lien, with_a_market
from tidewater import AsyncClient, Refused, orders

BID, CANCEL = orders.place(0, "buy", 1, 1), orders.cancel_all()
RELEASES = ["release_with_limits"] * 2


def sent_around(gateway, slow, story, order_deadline="1h"):
    """Runs `story` while `release_all` waits at the `slow` route, then the tasks it returns."""
    with_a_market(gateway)
    gateway.answers["/v1/commands"]["done"]["amount"] = "1"
    gateway.answers[f"{ACCOUNT}/collateral"] = collateral(liens=[lien("1-1", 1), lien("1-2", 2)])
    answer, is_asked, may_answer = gateway.answers[slow], threading.Event(), threading.Event()
    gateway.answers[slow] = lambda: is_asked.set() or (may_answer.wait() and answer)

    async def run():
        client = AsyncClient(gateway.url, KEY, deadline="1h", order_deadline=order_deadline)
        async with client, asyncio.timeout(60):
            releasing = asyncio.create_task(client.release_all())
            try:
                await asyncio.to_thread(is_asked.wait, 60)
                tasks = await story(client) or []
            finally:
                may_answer.set()
            assert not (await releasing).failed
            await asyncio.gather(*tasks)

    asyncio.run(run())
    actions = (it["action"] for it in gateway.commands)
    return [it.get("instructions", [it])[0]["type"] for it in actions]


def test_a_cancel_passes_release_all_but_not_an_order_behind_it(gateway):
    async def story(client):
        first, *rest = (asyncio.create_task(client.trade(it)) for it in (CANCEL, BID, CANCEL))
        await first
        return rest

    sent = sent_around(gateway, f"{ACCOUNT}/collateral", story)
    assert sent == ["cancel_all", *RELEASES, "place", "cancel_all"]


def test_an_order_does_not_cut_off_release_all(gateway):
    async def story(client):
        with pytest.raises(Refused, match="deadline_passed"):
            await client.trade(BID)

    assert sent_around(gateway, "/v1/commands", story, order_deadline="200ms") == RELEASES
