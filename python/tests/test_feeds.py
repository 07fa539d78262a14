"""A feed keeps its place while it is quiet, and leaves a gateway that cannot hear its ledger."""

import asyncio
from contextlib import asynccontextmanager

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from tidewater import AsyncClient, Refused, Unreachable, feeds

AT = {"number": 5, "term": 1, "stamp": 50, "height": 1}
SNAPSHOT = {"type": "snapshot", "sequence": 0, "at": AT, "view": {}}
SILENT = {"type": "error", "error": {"code": "unavailable", "message": "it is silent"}}


@asynccontextmanager
async def feed_from(answer, gateways=1, **options):
    """A feed from gateways that send the messages that `answer` gives for each request."""

    async def serve(request):
        await (socket := web.WebSocketResponse()).prepare(request)
        async for frame in socket:
            if (asked := frame.json())["type"] == "subscribe":
                id = asked["id"]
            for message in [] if asked["type"] == "unsubscribe" else answer(asked):
                await socket.send_json({"id": id, **message})
        return socket

    (application := web.Application()).router.add_get("/{gateway}/v1/feeds", serve)
    async with (
        TestServer(application) as server,
        AsyncClient(
            [f"http://127.0.0.1:{server.port}/{it}" for it in range(gateways)], **options
        ) as client,
    ):
        feed = client.feed("prices")
        yield feed
        await feed.aclose()


def test_a_quiet_feed_resumes_from_its_last_mark(monkeypatch):
    monkeypatch.setattr(feeds, "MARK_SECONDS", 0.01)
    resumes = []

    def answer(request):
        if request["type"] == "mark":
            return [{"type": "mark", "ledger": 0, "block": 90, "stamp": 900}, SILENT]
        resumes.append(request["resume"])
        return [SNAPSHOT]

    async def story():
        async with feed_from(answer) as feed, asyncio.timeout(60):
            await anext(feed), await anext(feed)

    asyncio.run(story())
    assert resumes == [None, {"sequence": 0, "block": 90, "stamp": 900}]


def test_a_socket_that_opens_and_hears_nothing_uses_up_the_patience():
    async def story():
        async with feed_from(lambda _: [SILENT], patience=0.2) as feed, asyncio.timeout(60):
            with pytest.raises(Unreachable, match="it is silent"):
                await anext(feed)

    asyncio.run(story())


def test_a_feed_leaves_a_gateway_whose_file_lacks_its_ledger():
    lacks = {"type": "error", "error": {"code": "unknown_ledger", "message": "none"}}
    script = iter([lacks, SNAPSHOT, lacks, lacks])

    def answer(request):
        return [next(script)] if request["type"] == "subscribe" else []

    async def story():
        async with feed_from(answer, gateways=2) as feed, asyncio.timeout(60):
            assert (await anext(feed)).sequence == 0
        async with feed_from(answer, gateways=2) as feed, asyncio.timeout(60):
            with pytest.raises(Refused, match="unknown_ledger"):
                await anext(feed)

    asyncio.run(story())
