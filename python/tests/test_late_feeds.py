"""A feed leaves a gateway that cannot send as fast as it grows, or says that it is late."""

import asyncio
import itertools

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from tidewater import AsyncClient, Unreachable, sockets

UPDATES = 300


@pytest.fixture(autouse=True)
def impatient(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(sockets, "PROBE_SECONDS", 0.01)
    monkeypatch.setattr(sockets, "WAIT_SECONDS_COUNTED", 0.002)
    monkeypatch.setattr(sockets, "BACKLOG_SECONDS_MAX", 0.04)


async def read_from(gateways: list[str], visited: list[str]) -> list[int]:
    """Reads a busy feed. At a gateway named "slow", updates keep coming ahead of any mark."""

    async def publish(socket: web.WebSocketResponse, id: int, first: int) -> None:
        for number in itertools.count(first):
            at = {"number": number, "term": 1, "stamp": number, "height": 1}
            item = {"type": "update", "events": []} if number else {"type": "snapshot", "view": {}}
            await socket.send_json({"id": id, "sequence": number, "at": at, **item})
            await asyncio.sleep(0.002)

    async def serve(request: web.Request) -> web.WebSocketResponse:
        await (socket := web.WebSocketResponse()).prepare(request)
        visited.append(name := request.match_info["gateway"])
        asked = await socket.receive_json()
        first = asked["resume"]["sequence"] + 1 if asked["resume"] else 0
        publishing = asyncio.create_task(publish(socket, asked["id"], first))
        try:
            async for _ in socket:
                if name != "slow":
                    await socket.send_json({"type": "mark", "ledger": 0, "block": 0, "stamp": 0})
        finally:
            publishing.cancel()
        return socket

    (application := web.Application()).router.add_get("/{gateway}/v1/feeds", serve)
    async with TestServer(application) as server, asyncio.timeout(60):
        urls = [f"http://127.0.0.1:{server.port}/{it}" for it in gateways]
        async with AsyncClient(urls) as client:
            feed = client.feed("prices")
            return [(await anext(feed)).sequence for _ in range(UPDATES)]


def test_a_late_feed_moves_to_another_gateway_with_no_gap_and_stays_there() -> None:
    visited: list[str] = []
    assert asyncio.run(read_from(["slow", "fast"], visited)) == list(range(UPDATES))
    assert visited == ["slow", "fast"]


def test_a_feed_that_is_late_everywhere_says_so() -> None:
    visited: list[str] = []
    with pytest.raises(Unreachable, match="its feeds run late"):
        asyncio.run(read_from(["slow"], visited))
    assert visited == ["slow", "slow"]
