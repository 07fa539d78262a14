"""A client of the HTTP and WebSocket API that records all it does, and resends on purpose."""

import asyncio
import contextlib
import json
import os
import random
import time
from collections.abc import Coroutine

import aiohttp

from checker.record import Command, Exchange, Feed, Read, Record, is_final
from checker.signing import Key, Owner, SubAccount, command_id, id_hash
from checker.units import SECOND, VENUE, Json, now

PATIENCE_S = 4.0
RETRY_S = 0.1
#: Seconds to a command's deadline. Short ones pass while it waits, or while a ledger is down.
DEADLINES_S = (0.02, 0.3, 2, 2, 5, 5, 20, 20, 20, 20)

_PATHS = {
    "holdings": "/v1/ledgers/{ledger}/holdings/{owner}",
    "supply": "/v1/ledgers/{ledger}/supply",
    "links": "/v1/ledgers/{ledger}",
    "account": "/v1/accounts/{owner}",
    "risk": "/v1/risk",
    "listings": "/v1/listings",
}
_LINK_FIELDS = ("peer", "bound", "outbound", "frozen")
_BROKEN = (aiohttp.ClientError, TimeoutError, ConnectionError)


class Client:
    def __init__(
        self, session: aiohttp.ClientSession, gateways: list[str], record: Record, seed: int
    ) -> None:
        self.record = record
        self.gateways = gateways
        self._session = session
        self._random = random.Random(seed)
        self._clock_offsets: dict[int, int] = {}
        self._background: set[asyncio.Task[object]] = set()

    async def close(self) -> None:
        for task in self._background:
            task.cancel()
        await asyncio.gather(*self._background, return_exceptions=True)

    async def request(
        self, path: str, body: Json = None, patience: float = PATIENCE_S, gateway: str | None = None
    ) -> Exchange:
        url = (gateway or self._random.choice(self.gateways)) + path
        sent = now()
        try:
            async with (
                asyncio.timeout(patience),
                self._session.request("POST" if body else "GET", url, json=body) as response,
            ):
                text = await response.text()
        except _BROKEN:
            return Exchange(sent, now(), 0, None)
        is_json = response.content_type == "application/json"
        return Exchange(sent, now(), response.status, json.loads(text) if is_json else text)

    async def get(self, path: str, gateway: str | None = None) -> Exchange:
        """Asks until it is answered."""
        while (answer := await self.request(path, gateway=gateway)).status != 200:
            if answer.status and is_final(answer):
                raise RuntimeError(f"GET {path} was refused: {answer.body}")
            await asyncio.sleep(RETRY_S)
        return answer

    async def read(
        self, what: str, ledger: int = VENUE, owner: str | None = None, linearizable: bool = True
    ) -> Json:
        path = _PATHS[what].format(ledger=ledger, owner=owner)
        answer = await self.get(path if linearizable else path + "?consistency=committed")
        at, value = answer.body["at"], answer.body["value"]
        if what == "links":
            value = [{k: link[k] for k in _LINK_FIELDS} for link in value["links"]]
        if linearizable:
            self._clock_offsets[ledger] = at["stamp"] - answer.sent
        body = {"at": at, "value": value}
        self.record.reads.append(
            Read(answer.sent, answer.received, 200, body, ledger, what, owner, linearizable)
        )
        return value

    def stamp_in(self, ledger: int, seconds: float) -> int:
        """What the ledger's clock will show, going by the last read of it."""
        return now() + self._clock_offsets[ledger] + int(seconds * SECOND)

    async def submit(self, key: Owner, ledger: int, action: Json, life_s: float = 50) -> Json:
        """Sends a command until its answer is final. Returns `done`, or None if it was refused."""
        return await self._until_final(*await self._sign(key, ledger, action, life_s))

    async def report(self, key: Key, prices: Json) -> None:
        """Sends prices in the form that the venue's version of the rules takes."""
        read = (await self.get(f"/v1/ledgers/{VENUE}/versions")).body
        action = {"type": "report"} | prices
        if read["value"]["active"] >= 4:
            echo = {field: read["at"][field] for field in ("term", "stamp")}
            action |= {"type": "timed_report", "echo": echo, "clock": time.time_ns() // 1000}
        await self.submit(key, VENUE, action, life_s=2)

    async def submit_roughly(self, key: Owner, ledger: int, action: Json) -> Json:
        """As `submit`, with the habits of a nervous client on a bad network."""
        entry, body = await self._sign(key, ledger, action, self._random.choice(DEADLINES_S))
        habit = self._random.random()
        if habit < 0.15:  # Hangs up before the answer, and one time in three never asks again.
            await self._send(entry, body, self._random.uniform(0.001, 0.01))
            if habit < 0.05:
                return None
        elif habit < 0.3:  # Sends it through every gateway at once.
            await asyncio.gather(*(self._send(entry, body, gateway=g) for g in self.gateways))
        done = await self._until_final(entry, body)
        if self._random.random() < 0.2:
            self._spawn(self._resend_later(entry, body, self._random.uniform(0, 15)))
        return done

    async def submit_and_bar(self, key: Owner, order: Json) -> None:
        """Races an order against a later cancel of its session, as a lying gateway could."""
        count = self._random.getrandbits(63) | self._random.choice([0, 0xFFFFFF])
        entry, body = await self._sign(key, VENUE, order, 3, count)
        nothing = {"type": "trade", "instructions": [{"type": "cancel", "order": {"id": 0}}]}

        async def bar() -> None:
            await self._until_final(*await self._sign(key, VENUE, nothing, 3, count + 1))
            wanted = {"orders": [command_id(entry.command)], "replicas": []}
            answer = await self.request("/v1/revoke", wanted)
            lists = answer.body["lists"] if answer.status == 200 else []
            entry.is_listed = any(id_hash(entry.command) in it["orders"] for it in lists)

        async def send() -> None:
            await asyncio.sleep(self._random.choice([0, 0.002, 0.005, 0.5]))
            await self._until_final(entry, body)

        await asyncio.gather(send(), bar())

    async def forge(self, victim: Key, thief: Key, ledger: int, action: Json) -> None:
        entry, body = await self._sign(victim, ledger, action, 5)
        entry.flaw = "forged"
        await self._send(entry, body | {"signature": thief.sign(entry.command)})

    async def misaddress(self, key: Key, ledger: int, action: Json) -> None:
        """Sends what the key might have signed for some other deployment."""
        entry, _ = await self._sign(key, ledger, action, 5)
        entry.flaw, entry.command["deployment"] = "misaddressed", os.urandom(16).hex()
        await self._send(entry, _signed(key, entry.command))

    async def pose_as_agent(self, key: Key, account: str, action: Json) -> None:
        entry, body = await self._sign(key, VENUE, action | {"account": account}, 5)
        entry.flaw = "unapproved"
        await self._send(entry, body)

    async def reuse_request(self, key: Key, ledger: int, first: Json, second: Json) -> None:
        """Sends `first`, and once that has run, `second` under the same request id."""
        entry, body = await self._sign(key, ledger, first, 20)
        if await self._until_final(entry, body):
            other = Command(entry.command | {"action": second}, flaw="reused")
            self.record.commands.append(other)
            await self._send(other, _signed(key, other.command))

    async def follow(self, ledger: int, owner: str | None, gateway: str) -> None:
        """Starts a feed, which resumes at any gateway when it breaks. Returns at its snapshot."""
        feed = Feed(ledger, owner)
        self.record.feeds.append(feed)
        self._spawn(self._keep_following(feed, gateway))
        while not feed.messages:
            await asyncio.sleep(0.02)

    async def _sign(
        self, key: Owner, ledger: int, action: Json, life_s: float, count: int | None = None
    ) -> tuple[Command, Json]:
        if isinstance(key, SubAccount):
            action, key = key.parents_action(action), key.parent
        if ledger not in self._clock_offsets:
            clock = await self.get(f"/v1/ledgers/{ledger}/clock")
            self._clock_offsets[ledger] = clock.body["now"] - clock.sent
        deadline = self.stamp_in(ledger, life_s)
        command = {
            "deployment": self.record.deployment["id"],
            "ledger": ledger,
            "signer": key.public,
            "request": (
                (os.urandom(8) if count is None else count.to_bytes(8)) + os.urandom(8)
            ).hex(),
            "deadline": deadline,
            "action": action,
        }
        entry = Command(command)
        self.record.commands.append(entry)
        return entry, _signed(key, command)

    async def _send(
        self, entry: Command, body: Json, patience: float = PATIENCE_S, gateway: str | None = None
    ) -> Exchange:
        # Noted before it leaves, so that a send which is cancelled is still on record.
        send = Exchange(now(), now(), 0, None)
        entry.sends.append(send)
        vars(send).update(vars(await self.request("/v1/commands", body, patience, gateway)))
        return send

    async def _until_final(self, entry: Command, body: Json) -> Json:
        while not is_final(send := await self._send(entry, body)):
            await asyncio.sleep(RETRY_S)
        return send.body["done"] if send.status == 200 else None

    async def _resend_later(self, entry: Command, body: Json, delay_s: float) -> None:
        await asyncio.sleep(delay_s)
        await self._until_final(entry, body)

    def _spawn(self, work: Coroutine[None, None, object]) -> None:
        task = asyncio.create_task(work)
        self._background.add(task)
        task.add_done_callback(self._finished)

    def _finished(self, task: asyncio.Task[object]) -> None:
        self._background.discard(task)
        if not task.cancelled() and task.exception():
            self.record.troubles.append(f"the checker's client failed: {task.exception()!r}")

    async def _keep_following(self, feed: Feed, gateway: str) -> None:
        while True:
            with contextlib.suppress(*_BROKEN):
                await self._follow_once(feed, gateway)
            await asyncio.sleep(RETRY_S)
            gateway = self._random.choice(self.gateways)

    async def _follow_once(self, feed: Feed, gateway: str) -> None:
        topic = {"type": "account", "account": feed.owner} if feed.owner else {"type": "prices"}
        ask = {"type": "subscribe", "id": 1, "ledger": feed.ledger, "topic": topic}
        async with self._session.ws_connect(gateway + "/v1/feeds") as socket:
            if feed.messages:
                last = feed.messages[-1]
                ask["resume"] = {"sequence": last["sequence"], "block": last["at"]["number"]}
                feed.resumes += 1
            await socket.send_json(ask)
            async for frame in socket:
                if frame.type != aiohttp.WSMsgType.TEXT:
                    return
                message = json.loads(frame.data)
                if message["type"] == "error":
                    return
                feed.messages.append(self._trimmed(message) | {"received": now()})
                if self._random.random() < 0.02:  # Hangs up, to try resuming.
                    return

    def _trimmed(self, message: dict[str, Json]) -> dict[str, Json]:
        """Drops the prices of the drill's own markets, which would be most of the record."""
        for event in message.get("events", []):
            if event["type"] == "prices":
                mine = [m for m in event["markets"] if m["market"] == self.record.market]
                event["markets"] = mine
        return message


def _signed(key: Key, command: Json) -> Json:
    return {"command": command, "signature": key.sign(command)}
