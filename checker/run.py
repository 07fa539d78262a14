"""One run, in three acts, with the checker's traders busy through the first two.

1. `tidewater drill` founds a cluster, loads it, and stages the plan's faults on its replicas, while
   the checker kills, drains and pauses its own relay and gateways.
2. The drill leaves. The checker starts the twenty replicas from their folders, kills them all at
   once, and brings them back without witnesses and with an empty and an old disk on each ledger.
   Then it kills the only relay, until liens have ended with their drops undelivered.
3. The traders leave, the links empty, and the checker reads the final state and the histories.
"""

import asyncio
import contextlib
import json
import random
import re
import sys
from collections.abc import Iterator

import aiohttp

from checker.client import Client
from checker.paths import paths_not_taken
from checker.plan import LEDGERS, Plan, Step
from checker.record import Fault, Record
from checker.site import OBSERVERS, REPLICAS, Site
from checker.traders import Traders
from checker.units import SECOND, VENUE, Json, now

MARKET = "CHECK"
#: How long any one wait may last before the run is given up.
STUCK_S = 300
FEEDS_CATCH_UP_S = 2
COLLATERAL_LEDGERS = range(1, len(LEDGERS))


async def record_a_run(site: Site, plan: Plan) -> Record:
    record = Record()
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        client = Client(session, site.gateways, record, plan.seed)
        try:
            async with asyncio.TaskGroup() as tasks:
                await _Run(site, plan, client, tasks).play()
        except* Exception as failures:
            record.troubles += [f"the run was cut short: {e!r}" for e in failures.exceptions]
        finally:
            await client.close()
            record.troubles += [f"{name} died unasked" for name in await site.close()]
    return record


class _Run:
    def __init__(self, site: Site, plan: Plan, client: Client, tasks: asyncio.TaskGroup) -> None:
        self._site, self._plan, self._client, self._tasks = site, plan, client, tasks
        self._record = client.record
        self._loading, self._playing = asyncio.Event(), asyncio.Event()
        self._staging = {step.process: asyncio.Lock() for step in plan.steps}
        #: When the drill's events count from, by the checker's clock.
        self._origin = sys.maxsize

    async def play(self) -> None:
        drill = self._tasks.create_task(self._drill())
        await self._loading.wait()
        await self._site.start("gateway-0", "gateway-1", "relay")
        await self._playing.wait()
        staged = [self._tasks.create_task(self._stage(step)) for step in self._plan.steps]
        async with _stage_of("the traders arrive"):
            traders = await self._gather_traders()
        prices = self._tasks.create_task(traders.report_prices())
        trading = self._tasks.create_task(traders.trade())
        await asyncio.gather(drill, *staged)

        await self._take_over(traders)
        await self._cut_power()
        await self._black_out(traders)

        async with _stage_of("the traders take the paths that they have missed"):
            while missed := paths_not_taken(self._record):
                print(f"waiting for {', '.join(missed)}", file=sys.stderr)
                await asyncio.sleep(2)
        async with _stage_of("the traders leave"):
            traders.trading = False
            await trading
            await traders.leave()
        async with _stage_of("the links empty"):
            await self._settle()
        prices.cancel()
        async with _stage_of("the histories are fetched"):
            await asyncio.sleep(FEEDS_CATCH_UP_S)
            await self._fetch_histories()

    async def _drill(self) -> None:
        (self._site.folder / "scenario.toml").write_text(self._plan.scenario())
        options = f"--data cluster --json --untimed --scale {self._plan.scale}".split()
        pipe = asyncio.subprocess.PIPE
        drill = await self._site.spawn("drill", "scenario.toml", *options, output=pipe)
        assert drill.stdout and drill.stderr
        result = asyncio.ensure_future(drill.stdout.read())
        try:
            async for line in drill.stderr:
                self._note_progress(line.decode().rstrip())
            status = await drill.wait()
        finally:
            with contextlib.suppress(ProcessLookupError):
                drill.kill()
        self._record.drill = json.loads(await result or "null")
        if not self._playing.is_set() or not self._record.drill:
            raise RuntimeError(f"the drill ended early, with status {status}")
        for event in self._plan.events:
            start = self._origin + int(event["at"] * SECOND)
            what = " ".join(str(v) for k, v in event.items() if k not in ("at", "for"))
            self._record.faults.append(Fault(what, start, start + int(event["for"] * SECOND)))

    def _note_progress(self, line: str) -> None:
        print(line, file=sys.stderr)
        if line.startswith("loading"):
            self._loading.set()
        if second := re.match(r"\s*(\d+)s ", line):
            self._origin = min(self._origin, now() - int(second[1]) * SECOND)
            self._playing.set()

    async def _stage(self, step: Step) -> None:
        await asyncio.sleep(step.at + (self._origin - now()) / SECOND)
        async with self._staging[step.process]:  # A drain can outlast its slot.
            with self._fault(f"{step.kind} {step.process}"):
                if step.kind == "pause":
                    self._site.pause(step.process, True)
                elif step.kind == "kill":
                    await self._kill(step.process)
                elif status := await self._site.drain(step.process):
                    self._record.troubles.append(f"{step.process} drained with status {status}")
                await asyncio.sleep(step.seconds)
                self._site.pause(step.process, False)
                await self._site.start(step.process)

    async def _gather_traders(self) -> Traders:
        deployment = (await self._client.get("/v1/deployment")).body
        kept = ("id", "protocol", "overtime", "asset")
        self._record.deployment = {key: deployment[key] for key in kept}
        await self._site.list_market(MARKET)
        markets = [m["market"] for m in (await self._client.read("listings"))["markets"]]
        self._record.market = next(m["id"] for m in markets if m["name"] == MARKET)
        count = len(deployment["venue"]["reporters"])
        reporters = [self._site.key(f"reporter-{n}") for n in range(count)]
        pause_s = 0.02 if self._plan.scale >= 0.25 else 0.15
        traders = Traders(self._client, reporters, self._plan.seed, pause_s)
        issuers = {a["ledger"]: self._site.key(f"issuer-{a['name']}") for a in deployment["asset"]}
        await traders.arrive(issuers)
        return traders

    async def _take_over(self, traders: Traders) -> None:
        async with _stage_of("the replicas restart from their folders"):
            end = self._origin + self._plan.duration_s * SECOND
            for ledger in LEDGERS:
                await asyncio.to_thread(self._site.copy_disk, self._victims(ledger)[0])
            await self._site.start(*REPLICAS, *OBSERVERS)
            listings = await self._client.read("listings")
            traders.other_prices = _last_prices(listings, self._record.market)
            await self._until_whole()
            self._record.faults.append(Fault("stop everything", end, now()))
            await asyncio.sleep(4)

    async def _cut_power(self) -> None:
        async with _stage_of("the power is cut, and two disks of each ledger are lost"):
            # Only a survivor could fill a gap in the history, and one may have just been rebuilt.
            await self._until_history_is_current()
            with self._fault("power cut"):
                await self._kill(*REPLICAS, *OBSERVERS, "relay")
                if self._site.forget_witnesses() != len(REPLICAS):
                    self._record.troubles.append("not every witness was found and removed")
                for old, empty in map(self._victims, LEDGERS):
                    await asyncio.to_thread(self._site.restore_disk, old)
                    await asyncio.to_thread(self._site.empty_disk, empty)
                await self._site.start(*REPLICAS, *OBSERVERS, "relay")
                await self._until_whole()
            await asyncio.sleep(3)

    async def _black_out(self, traders: Traders) -> None:
        async with _stage_of("the only relay is killed"):
            await traders.lock_and_forget()
            await self._kill("relay")
            with self._fault("blackout"):
                await traders.until_forgotten_liens_end()
            await self._site.start("relay")
            await asyncio.sleep(3)

    async def _settle(self) -> None:
        """Reads everything, until no message was sent or in flight from before that to after."""
        while True:
            start, before = now(), await self._lanes()
            reads = [self._client.read("risk"), self._client.read("listings")]
            reads += [self._client.read("supply", ledger) for ledger in COLLATERAL_LEDGERS]
            for owner, trader in self._record.traders.items():
                reads.append(self._client.read("holdings", trader["ledger"], owner))
                reads.append(self._client.read("account", VENUE, owner))
            await asyncio.gather(*reads)
            await asyncio.sleep(1)
            if before == await self._lanes() and all(
                x["sent"] == x["acknowledged"] for x in before
            ):
                self._record.settled = start
                return

    async def _lanes(self) -> list[Json]:
        views = await asyncio.gather(*(self._client.read("links", n) for n in range(len(LEDGERS))))
        return [lane for links in views for link in links for lane in link["outbound"]]

    async def _fetch_histories(self) -> None:
        gateway = self._site.gateways[0]
        for coverage in await self._until_history_is_current():
            if coverage["gaps"]:
                self._record.troubles.append(f"the history has gaps: {coverage}")
        for owner in self._record.traders:
            statement = await self._client.get(f"/v1/accounts/{owner}/statement", gateway)
            items, path = [], f"/v1/accounts/{owner}/history?limit=1000"
            page = (await self._client.get(path, gateway)).body
            items += page["items"]
            while page["next"] is not None:
                page = (await self._client.get(f"{path}&before={page['next']}", gateway)).body
                items += page["items"]
            self._record.histories[owner] = items[::-1]
            self._record.statements[owner] = statement.body

    async def _until_history_is_current(self) -> Json:
        views = [await self._client.get(f"/v1/ledgers/{n}") for n in range(len(LEDGERS))]
        while True:
            page = await self._client.get("/v1/liquidations?limit=1", self._site.gateways[0])
            coverage = page.body["coverage"]
            if all(c["through"] >= views[c["ledger"]].body["at"]["number"] for c in coverage):
                return coverage
            await asyncio.sleep(0.2)

    async def _until_whole(self) -> None:
        """Waits until every link is fresh, and all twenty replicas are back at work."""
        while True:
            status = (await self._client.get("/v1/status")).body
            replicas = [r["status"] for ledger in status["ledgers"] for r in ledger["replicas"]]
            if status["healthy"] and all(
                r and r["role"] in ("leader", "follower") for r in replicas
            ):
                return
            await asyncio.sleep(0.3)

    async def _kill(self, *names: str) -> None:
        self._record.troubles += [f"{name} died unasked" for name in await self._site.kill(*names)]

    def _victims(self, ledger: str) -> list[str]:
        seats = random.Random(f"{self._plan.seed} {ledger}").sample(range(5), 2)
        return [f"{ledger}-{seat}" for seat in seats]

    @contextlib.contextmanager
    def _fault(self, what: str) -> Iterator[None]:
        start = now()
        yield
        self._record.faults.append(Fault(what, start, now()))


def _stage_of(what: str) -> asyncio.Timeout:
    print(what, file=sys.stderr)
    return asyncio.timeout(STUCK_S)


def _last_prices(listings: Json, but: int) -> Json:
    markets = [(m["market"]["id"], m["mark"]) for m in listings["markets"]]
    return {
        "markets": [{"market": m, "price": mark} for m, mark in markets if mark and m != but],
        "assets": [{"asset": a["asset"]["id"], "price": a["price"]} for a in listings["assets"]],
    }
