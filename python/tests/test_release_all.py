"""Commands that are called while `release_all` is under way."""

import asyncio
import json
import threading

import pytest

from stand_in import ACCOUNT, KEY, collateral, lien, with_a_market
from tidewater import AsyncClient, Client, Refused, calls, orders

BID, CANCEL = orders.place(0, "buy", 1, 1), orders.cancel_all()
RELEASES = ["release_with_limits"] * 2


def sent_around(gateway, slow, story, order_deadline="1h", failures=0):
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
            assert len((await releasing).failed) == failures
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


@pytest.mark.parametrize("slow", [f"{ACCOUNT}/collateral", "/v1/commands"])
def test_no_order_cuts_off_release_all_while_it_reads_or_sends(gateway, slow):
    async def story(client):
        with pytest.raises(Refused, match="deadline_passed"):
            await client.trade(BID)

    assert sent_around(gateway, slow, story, order_deadline="200ms") == RELEASES


def test_an_order_behind_release_all_makes_way_for_a_cancel(gateway, monkeypatch):
    async def story(client):
        bidding = asyncio.create_task(client.trade(BID))
        await asyncio.create_task(client.trade(CANCEL))
        with pytest.raises(Refused, match="unavailable"):
            await bidding

    monkeypatch.setattr(calls, "CANCELS_SHARE", 0, raising=False)
    assert sent_around(gateway, f"{ACCOUNT}/collateral", story) == ["cancel_all", *RELEASES]


def test_release_all_makes_way_for_an_exit_that_holds_up_a_switch(gateway, monkeypatch):
    async def story(client):
        exit = orders.place(0, "sell", 1, 1, reduce_only=True)
        await asyncio.gather(client.trade(exit), client.dead_mans_switch("5s"))

    monkeypatch.setattr(calls, "CANCELS_SHARE", 0, raising=False)
    sent = sent_around(gateway, f"{ACCOUNT}/collateral", story, failures=2)
    assert sent == ["place", "dead_mans_switch"]


def release_during_a_top_up(gateway, answer):
    """The liens that are done, and those that failed."""
    claim = {
        "lien": "1-1",
        "asset": 0,
        "amount": "1",
        "expiry": 1,
        "stage": "backing",
        "credit": "1",
    }
    in_flight = {"seizing": "0", "locking": "9", "releasing": "0", "extension": False}
    topped_up = lien("1-1", 1) | {"claim": claim, "in_flight": in_flight}
    gateway.answers[f"{ACCOUNT}/collateral"] = collateral(None, liens=[topped_up])
    gateway.answers["/v1/commands"] = answer
    with Client(gateway.url, KEY, deadline="1h", trusts_gateway=True) as client:
        outcomes = client.release_all()
    return list(outcomes.done), list(outcomes.failed)


@pytest.mark.parametrize(("released", "failed"), [("1", ["1-1"]), ("10", [])])
def test_a_top_up_that_a_release_missed_is_reported(gateway, released, failed):
    assert release_during_a_top_up(gateway, {"done": {"amount": released}}) == (["1-1"], failed)


@pytest.mark.parametrize("code", ["margin_short", "below_minimum"])
def test_so_is_one_whose_lien_could_spare_nothing_without_it(gateway, code):
    refusal = {"block": 7, "stamp": 1, "error": {"code": code}, "retry": "no"}
    assert release_during_a_top_up(gateway, (409, {}, json.dumps(refusal).encode())) == (
        [],
        ["1-1"],
    )
