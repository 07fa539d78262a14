"""One client's commands run in the order of their calls, and share a socket with its feeds."""

import asyncio
import time
from contextlib import aclosing, asynccontextmanager
from uuid import uuid4

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

import signer
from stand_in import ID, KEY, after, clock, with_a_market
from tidewater import AsyncClient, OutcomeUnknown, Refused, feeds, orders
from tidewater.barriers import Barriers
from tidewater.ccxt import AsyncTidewater
from tidewater.transport import Transport

AT = {"number": 5, "term": 1, "stamp": 50, "height": 1}
RESTS = 200, {"done": {"results": [{"type": "placed", "order": 7, "open": "1"}]}}
SHED = 429, {"error": {"code": "overloaded"}, "retry": "resend"}


def bid(price, reduce_only=False):
    return orders.place(0, "buy", 1, price, reduce_only=reduce_only)


def price_in(request):
    return int(request["signed"]["command"]["action"]["instructions"][0]["order"]["kind"]["price"])


async def answer(socket, request, result=RESTS):
    status, body = result
    if status == 200 and request.get("signed_result"):
        body = signer.result(request["signed"]["command"], body)
    await socket.send_json({"type": "result", "id": request["id"], "status": status, "body": body})


@asynccontextmanager
async def client_of(file, *scripts, **options):
    """A client whose gateway has no HTTP commands, and serves each socket with the next script."""
    scripts = list(scripts)

    async def serve(request):
        await (socket := web.WebSocketResponse(protocols=["tidewater.commands"])).prepare(request)
        await scripts.pop(0)(socket)
        return socket

    async def tell_time(_):
        return web.json_response(clock(0)())

    async def name_replicas(request):
        return web.json_response(signer.evidence(0, await request.json()))

    async def read(request):
        versions = {"at": {"term": 1, "stamp": 1}, "value": {"active": 7}}
        is_signed = request.method == "POST"
        return web.json_response(
            signer.read(0, await request.json(), versions) if is_signed else versions
        )

    application = web.Application()
    application.add_routes(
        [web.get("/v1/ledgers/0/versions", read), web.post("/v1/ledgers/0/read", read)]
    )
    application.router.add_post("/v1/ledgers/0/replicas", name_replicas)
    application.add_routes([web.get("/v1/feeds", serve), web.get("/v1/ledgers/0/clock", tell_time)])
    async with TestServer(application) as server, asyncio.timeout(120):
        url = f"http://127.0.0.1:{server.port}"
        async with AsyncClient(url, KEY, deployment=file, deadline="60s", **options) as client:
            yield client


def test_commands_wait_for_no_answer_and_keep_their_order_across_a_broken_socket(file):
    seen = []

    async def break_after_one(socket):
        requests = [await socket.receive_json() for _ in range(50)]
        seen.append(list(map(price_in, requests)))
        await answer(socket, requests[0])

    async def answer_all(socket):
        seen.append([])
        async for frame in socket:
            seen[1].append(price_in(frame.json()))
            await answer(socket, frame.json())

    async def story():
        async with client_of(file, break_after_one, answer_all) as client:
            await asyncio.gather(*(client.order(bid(price)) for price in range(1, 51)))

    asyncio.run(story())
    assert seen == [list(range(1, 51)), list(range(2, 51))]


@pytest.mark.parametrize(("trusts", "error"), [(True, Refused), (False, OutcomeUnknown)])
def test_a_shed_command_is_sent_again_only_if_no_later_one_has_run(file, trusts, error):
    seen, results = [], iter([SHED, RESTS, SHED, RESTS])

    async def shed_two(socket):
        for count in (3, 1):
            for request in [await socket.receive_json() for _ in range(count)]:
                seen.append(price_in(request))
                await answer(socket, request, next(results))
        await socket.receive()

    async def story():
        async with client_of(file, shed_two, trusts_gateway=trusts, patience=5) as client:
            calls = (client.order(bid(price, reduce_only=True)) for price in (1, 2, 3))
            return await asyncio.gather(*calls, return_exceptions=True)

    first, *others = asyncio.run(story())
    assert (type(first), [it.open for it in others], seen) == (error, [1, 1], [1, 2, 3, 3])


def test_a_shed_order_is_refused_at_once_and_only_such_an_order_has_a_short_deadline(file):
    lives = []

    async def shed_the_first(socket):
        for result in (SHED, RESTS):
            request = await socket.receive_json()
            life = (request["signed"]["command"]["deadline"] - clock(0)()["now"]) / 1e6
            lives.append((price_in(request), life > 3))
            await answer(socket, request, result)
        await socket.receive()

    async def story():
        async with client_of(file, shed_the_first, trusts_gateway=True) as client:
            with pytest.raises(Refused) as shed:
                await client.order(bid(1))
            assert (shed.value.code, shed.value.retryable) == ("overloaded", True)
            await client.order(bid(2, reduce_only=True))

    asyncio.run(story())
    assert lives == [(1, False), (2, True)]


def test_an_unread_feed_holds_up_no_command_and_loses_nothing(file, monkeypatch):
    monkeypatch.setattr(feeds, "UNREAD_BYTES_MAX", 1_000)
    kinds = []

    async def flood(socket):
        async for frame in socket:
            kinds.append((request := frame.json())["type"])
            if request["type"] == "command":
                await answer(socket, request)
            elif request["type"] == "subscribe":
                for sequence in range((request["resume"] or {"sequence": -1})["sequence"] + 1, 100):
                    step = {"id": request["id"], "sequence": sequence, "at": AT}
                    kind = "update" if sequence else "snapshot"
                    await socket.send_json({"type": kind, **step, "view": {}, "events": []})

    async def story():
        async with client_of(file, flood) as client, aclosing(client.feed("prices")) as feed:
            await anext(feed)
            await client.order(bid(1))
            return [(await anext(feed)).sequence for _ in range(99)]

    assert asyncio.run(story()) == list(range(1, 100))
    assert "unsubscribe" in kinds


def test_a_call_that_must_read_first_keeps_its_place_also_without_a_socket(gateway):
    with_a_market(gateway)
    gateway.answers["/v1/listings"] = after(0.3, gateway.answers["/v1/listings"])

    async def story():
        async with AsyncClient(gateway.url, KEY, deadline="60s") as client:
            await asyncio.gather(client.report({"BTC": 1}), client.order(bid(1)))

    asyncio.run(story())
    assert ["instructions" in it["action"] for it in gateway.commands] == [False, True]


def test_a_call_whose_read_hangs_gives_way_to_a_cancel_and_is_never_sent(gateway):
    def once_cancelled():
        while not gateway.commands:
            time.sleep(0.01)
        return listings

    with_a_market(gateway)
    listings, gateway.answers["/v1/listings"] = gateway.answers["/v1/listings"], once_cancelled

    async def story():
        async with AsyncClient(gateway.url, KEY, deadline="6s") as client:
            calls = client.payout("SALT", 1), client.trade(orders.cancel_all())
            return await asyncio.gather(*calls, return_exceptions=True)

    payout, _ = asyncio.run(story())
    assert (payout.code, payout.retryable) == ("unavailable", True)
    assert [it["action"]["type"] for it in gateway.commands] == ["trade"]


def test_no_cancel_overtakes_its_order_on_a_real_cluster(cluster, tmp_path):
    key, owner = cluster.trader(locked=100_000)
    key.write(path := tmp_path / "trader.key")

    async def with_the_client():
        patient = {"deadline": "60s", "order_deadline": "60s", "patience": 120}
        async with AsyncClient(cluster.url, key, **patient) as client:
            calls = []
            for id in range(1, 501):
                calls.append(client.trade(orders.place(0, "buy", 1, 96, client_id=id)))
                calls.append(client.trade(orders.cancel(client_id=id)))
            return [result for [result] in await asyncio.gather(*calls)]

    async def with_ccxt():
        exchange = AsyncTidewater({"urls": {"api": cluster.url}, "privateKey": path.read_text()})
        await exchange.load_markets()
        calls = []
        for name in ({"clientOrderId": uuid4().hex} for _ in range(50)):
            calls.append(exchange.create_order("BTC/USD:USD", "limit", "buy", 1, 96, name))
            calls.append(exchange.cancel_order(None, None, name))
        results = await asyncio.gather(*calls, return_exceptions=True)
        await exchange.close()
        return results

    # On a busy machine a link can go stale, and some orders are then refused.
    assert any(it.open for it in asyncio.run(with_the_client()))
    assert any(isinstance(it, dict) for it in asyncio.run(with_ccxt()))
    assert owner.account().orders == []


def test_one_barrier_bars_the_shed_orders_once_the_calls_before_them_are_answered(gateway):
    async def story():
        transport = Transport([gateway.url], 5, None)
        barriers, action = Barriers(transport), {"type": "trade", "instructions": [bid(1)]}
        order = {"deployment": ID, "ledger": 0, "signer": KEY.public, "deadline": 1}
        with barriers.sparing(action, 5), barriers.sparing(action, 9):
            with barriers.sparing(action, 6):
                shed = (barriers.bar(order | {"action": action}, it, KEY) for it in (4, 3, 2))
                await asyncio.gather(*shed)
                waiting = asyncio.create_task(barriers.bar(order | {"action": action}, 7, KEY))
            await asyncio.sleep(0.1)
            assert len(gateway.barriers) == 1
        await waiting
        await transport.close()

    asyncio.run(story())
    assert [int(it["request"][:16], 16) for it in gateway.barriers] == [5, 8]
