"""Commands, lists and feeds at gateways that stall, lag or die."""

import asyncio
import json
import socket
import threading
import time
from contextlib import AsyncExitStack, aclosing

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from stand_in import ACCOUNT, BOB, KEY, clock, collateral, lien, page, with_a_market
from tidewater import AsyncClient, Client, OutcomeUnknown, Refused, orders

BID, CANCEL = orders.place(0, "buy", 1, 1), orders.cancel_all()
LONG = {"deadline": "1h", "order_deadline": "1h"}
BAD_GATEWAY = 502, {}, b""


def refused(code):
    return 422, {}, json.dumps({"error": {"code": code}, "retry": "no", "block": 1}).encode()


def kinds(gateway):
    actions = (it["action"] for it in gateway.commands)
    return [it["instructions"][0]["type"] if "instructions" in it else it["type"] for it in actions]


@pytest.fixture
def sleep(monkeypatch):
    """Has the machine sleep, the first time only. On Linux `time.monotonic` does not count it."""
    real, slept = time.clock_gettime, []
    monkeypatch.setattr(time, "clock_gettime", lambda id: real(id) + sum(slept[:1]))
    return slept.append


def test_a_cancelled_call_is_settled_before_the_next_one_runs(start_gateway, file):
    first, second, is_abandoned = start_gateway(), start_gateway(), threading.Event()
    with_a_market(second)
    first.answers["/v1/commands"] = lambda: is_abandoned.wait() and BAD_GATEWAY

    async def story():
        async with AsyncClient([first.url, second.url], KEY, deployment=file, **LONG) as client:
            order = asyncio.create_task(client.trade(BID))
            while not first.commands:
                await asyncio.sleep(0.01)
            order.cancel()
            is_abandoned.set()
            await client.trade(CANCEL)

    asyncio.run(story())
    assert kinds(second) == ["place", "cancel_all"]


@pytest.mark.parametrize(("waits", "resent"), [(0, ["place"]), (3_601, [])])
def test_so_is_one_whose_patience_ran_out_unless_it_has_expired(gateway, sleep, waits, resent):
    with_a_market(gateway)
    rests, gateway.answers["/v1/commands"] = gateway.answers["/v1/commands"], BAD_GATEWAY
    with Client(gateway.url, KEY, patience=0, **LONG) as client:
        with pytest.raises(OutcomeUnknown):
            client.trade(BID)
        sleep(waits)
        gateway.answers["/v1/commands"] = rests
        client.trade(CANCEL)
    assert kinds(gateway) == ["place", *resent, "cancel_all"]


@pytest.mark.parametrize(
    ("call", "sent"),
    [
        (lambda client: client.set_leverage("BTC", 1), ["prefer"]),
        (lambda client: client.seize_first("SALT"), ["prefer"]),
        (lambda client: client.release_all(), ["release_with_limits"] * 2),
    ],
)
def test_no_order_overtakes_a_call_that_reads_first(gateway, call, sent):
    with_a_market(gateway)
    gateway.answers["/v1/commands"]["done"]["amount"] = "1"
    gateway.answers[f"{ACCOUNT}/collateral"] = collateral(liens=[lien("1-1", 1), lien("1-2", 2)])

    async def story():
        async with AsyncClient(gateway.url, KEY, **LONG) as client:
            await asyncio.gather(call(client), client.trade(BID))

    asyncio.run(story())
    assert kinds(gateway) == [*sent, "place"]


def test_request_ids_count_trades_in_the_order_of_their_calls(gateway):
    with_a_market(gateway)

    async def story():
        async with AsyncClient(gateway.url, KEY, **LONG) as client:
            await asyncio.gather(*map(client.trade, [BID, CANCEL, BID]))

    asyncio.run(story())
    numbers = [int(it["request"][:16], 16) for it in gateway.commands]
    assert [it - numbers[0] for it in numbers] == [0, 1, 2]


def test_an_order_does_not_wait_out_a_sleep(gateway, sleep):
    with_a_market(gateway)
    gateway.answers["/v1/ledgers/0/clock"] = lambda: sleep(30) or clock(30)()
    with Client(gateway.url, KEY) as client, pytest.raises(Refused, match="deadline_passed"):
        client.order(BID)
    assert gateway.commands == []


@pytest.mark.parametrize("slow", ["/v1/ledgers/0/clock", "/v1/commands"])
def test_a_gateway_that_is_too_slow_for_an_order_is_left(start_gateway, sleep, slow):
    first, second = start_gateway(), start_gateway()
    with_a_market(first), with_a_market(second)
    first.answers["/v1/commands"] = lambda: refused("deadline_passed")
    prompt = first.answers[slow]
    first.answers[slow] = lambda: sleep(3_601) or prompt()
    with Client([first.url, second.url], KEY, trusts_gateway=True, **LONG) as client:
        with pytest.raises(Refused, match="deadline_passed"):
            client.order(BID)
        assert client.order(BID).open


def test_a_payment_that_found_no_connection_is_refused(gateway, file):
    with Client(gateway.url, KEY, deployment=file, patience=0) as client, socket.socket() as shut:
        shut.bind(("127.0.0.1", 0))

        def tell_time_and_die():
            client._client._transport._urls[:] = [f"http://127.0.0.1:{shut.getsockname()[1]}"]
            return clock(0)()

        gateway.answers["/v1/ledgers/1/clock"] = tell_time_and_die
        with pytest.raises(Refused, match="it was not sent"):
            client.transfer("SALT", BOB, 1)


def test_release_all_names_a_lock_that_the_venue_has_not_heard_of(gateway):
    crossing = {"locking": "1", "seizing": "0", "releasing": "0", "extension": False}
    liens = [lien("1-1", 1), lien("1-2", 2) | {"in_flight": crossing}]
    gateway.answers[f"{ACCOUNT}/collateral"] = collateral(liens=liens)
    gateway.answers["/v1/commands"] = refused("unknown_lien")
    with Client(gateway.url, KEY, trusts_gateway=True, **LONG) as client:
        failed = client.release_all().failed
    assert {id: it.retryable for id, it in failed.items()} == {"1-2": True}


def entries(*blocks, **fields):
    """A page whose stamps are its blocks, with each entry named by its place in its block."""
    listed = page(*blocks, **fields)
    for place, it in enumerate(listed["items"]):
        it |= {"stamp": it["block"], "kind": f"{it['block']}.{blocks[:place].count(it['block'])}"}
    return listed


@pytest.mark.parametrize("is_balanced", [False, True])
def test_a_list_goes_on_at_another_gateway_with_no_gap_or_repeat(start_gateway, is_balanced):
    first, path = start_gateway(), f"{ACCOUNT}/history?limit=1000"
    second = first if is_balanced else start_gateway()

    def hand_over():
        second.answers[path] = entries(20, 9, 5, 5, 5, 1, gaps=[(2, 3), (6, 7)])
        return refused("invalid") if is_balanced else BAD_GATEWAY

    first.answers |= {path: entries(9, 5, 5, next=77), f"{path}&before=77": hand_over}
    seen = []
    with Client([first.url, second.url], KEY, patience=1) as client:
        for it in client.history(on_gap=lambda gap: seen.append(gap.through)):
            seen.append(it.kind)
    assert seen == ["9.0", "5.0", "5.1", "5.2", 3, "1.0"]


async def stamps_from(count, *gateways, **options):
    """A feed's first stamps. Each gateway sends snapshots at its terms and stamps, and hangs up."""

    def server_of(snapshots):
        async def serve(request):
            await (socket := web.WebSocketResponse()).prepare(request)
            head = {"type": "snapshot", "id": (await socket.receive_json())["id"], "sequence": 0}
            for term, stamp in snapshots:
                at = {"number": stamp, "term": term, "stamp": stamp, "height": 1}
                await socket.send_json({**head, "at": at, "view": {}})
            return socket

        (application := web.Application()).add_routes([web.get("/v1/feeds", serve)])
        return TestServer(application)

    async with AsyncExitStack() as stack:
        servers = [await stack.enter_async_context(server_of(it)) for it in gateways]
        client = AsyncClient([f"http://127.0.0.1:{it.port}" for it in servers], KEY, **options)
        async with client, aclosing(client.feed("margin")) as feed:
            return [(await anext(feed)).at.stamp for _ in range(count)]


def test_a_feed_goes_back_in_time_only_with_a_restore():
    gateways = [(1, 50)], [(1, 40)], [(1, 60)], [(1_000_001, 30)]
    assert asyncio.run(stamps_from(3, *gateways)) == [50, 60, 30]


def test_a_feed_tries_every_gateway_however_short_its_patience():
    assert asyncio.run(stamps_from(1, [], [], [(1, 50)], patience=0)) == [50]


def test_a_feed_leaves_a_gateway_whose_messages_cannot_be_read():
    assert asyncio.run(stamps_from(1, [(1, "soon")], [(1, 50)])) == [50]
