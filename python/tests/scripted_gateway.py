"""A gateway with a socket, which follows a script from docs/failover-cases.json."""

import asyncio
import itertools
import json
from contextlib import suppress

from aiohttp import web
from aiohttp.test_utils import TestServer

from conftest import ROOT
from stand_in import collateral

CASES, OUTCOMES = (
    json.loads((ROOT / f"docs/{it}-cases.json").read_text()) for it in ("failover", "outcome")
)
ACTIONS, ANSWERS = (OUTCOMES[it] | CASES[it] for it in ("actions", "answers"))
MARGIN = dict.fromkeys(
    ("cash", "balance", "credit", "equity", "maintenance", "initial", "free"), "0"
)
ACCOUNT = {it: [] for it in ("positions", "orders", "claims", "seizures", "agents")}


def name_of(action):
    if action["type"] == "prefer":
        return "leverage"
    order = action["instructions"][0].get("order")
    return "cancel" if order is None else "exit" if order.get("reduce_only") else "order"


def last_repeating(items):
    return itertools.chain(items, itertools.repeat(items[-1]))


class ScriptedGateway:
    """`machine` is the client's, with its clock and the blocks that its feed has `shown`."""

    def __init__(self, number, script, machine, listings):
        self.number, self.script, self.machine, self.listings = number, script, machine, listings
        self.commands = last_repeating(script.get("commands", ["done"]))
        self.feeds = last_repeating(script.get("feeds", [[]]))
        self.heard = []
        application = web.Application()
        application.router.add_get("/v1/listings", self.list_markets)
        application.router.add_get("/v1/ledgers/0/clock", self.tell_time)
        application.router.add_get("/v1/ledgers/0/versions", self.tell_version)
        application.router.add_get("/v1/accounts/{rest:.*}", self.read)
        application.router.add_get("/v1/feeds", self.serve_socket)
        self.server = TestServer(application)

    async def list_markets(self, _):
        return web.json_response(self.listings)

    async def tell_version(self, _):
        return web.json_response({"at": {"term": 1, "stamp": 1}, "value": {"active": 7}})

    async def tell_time(self, _):
        if self.script.get("clock") == "slow":
            await asyncio.sleep(3.1)
        elif self.script.get("clock") == "sleeps":
            self.machine.slept = 30
        return web.json_response({"now": self.machine.time_ns() // 1_000})

    async def read(self, request):
        how, signature = self.script.get("reads"), {"from": self.number}
        value = {**ACCOUNT, **MARGIN, "margin": MARGIN, "cancel_at": None, **signature}
        answer = {**collateral("silent" if how == "partial" else None), **signature, "value": value}
        if how not in ("cut", "stalled"):
            return web.json_response(answer)
        await (response := web.StreamResponse()).prepare(request)
        await response.write(b'{"val')
        if how == "cut":
            request.transport.close()
        await asyncio.Future()

    async def serve_socket(self, request):
        await (socket := web.WebSocketResponse(protocols=["tidewater.commands"])).prepare(request)
        with suppress(ConnectionError):
            async for frame in socket:
                if (message := frame.json())["type"] == "command":
                    await self.answer(socket, message)
                elif message["type"] == "subscribe":
                    await self.feed(socket, message)
        return socket

    async def answer(self, socket, request):
        self.heard.append(name := name_of(request["signed"]["command"]["action"]))
        if (answer := next(self.commands)) == "lost":
            await socket.close()
        else:
            result = ANSWERS[CASES["done"][name] if answer == "done" else answer]
            await socket.send_json({"type": "result", "id": request["id"], **result})

    async def feed(self, socket, request):
        sequences, block = (
            itertools.count((request["resume"] or {"sequence": -1})["sequence"] + 1),
            0,
        )

        async def send(kind, step, **fields):
            at = {
                "number": block,
                "term": step.get("term", 1),
                "stamp": step.get("stamp", block),
                "height": 1,
            }
            await socket.send_json(
                {"type": kind, "id": request["id"], "sequence": next(sequences), "at": at, **fields}
            )

        for step in next(self.feeds):
            # CCXT gives only the latest book, so the next must wait until this one has been seen.
            while step in ("lost", "late") and block and block not in self.machine.shown:
                await asyncio.sleep(0.01)
            if step == "lost":
                await socket.close()
            elif step == "late":
                while True:
                    block += 1
                    await send("update", {}, events=[])
                    await asyncio.sleep(0.05)
            elif "error" in step:
                await send("error", step, error={"code": step["error"]})
            else:
                block = step["snapshot"]
                book = {"market": 0, "bids": [{"price": block, "size": 1}], "asks": []}
                await send("snapshot", step, view={"type": "book", "value": book})
