"""Every client, the keeper and the page, far from a gateway, with the largest account.

There are 500 markets, and the account is 25 MB as JSON, which takes 40 s on this path. The tests
count requests and bytes.
"""

import asyncio
import json
import os
import shutil
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import aclosing
from decimal import Decimal
from types import SimpleNamespace

import pytest
from playwright.sync_api import expect, sync_playwright

from conftest import AGED, PROGRAM, ROOT, eventually, steady_cluster
from far import Path
from tidewater import AsyncClient, Client, Refused, SecretKey, Update, orders
from tidewater.ccxt import AsyncTidewater, Tidewater

pytestmark = pytest.mark.skipif(AGED, reason="it runs once, on a new cluster")

MARKETS, ORDERS, LIENS = 500, 100_000, 50_000
SWEPT, FILLS = 300, 3_000
BTC, ETH, SOL = (f"{name}/USD:USD" for name in ("BTC", "ETH", "SOL"))
KB, MB = 10**3, 10**6


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with steady_cluster(tmp_path_factory) as cluster:
        names = [f"M{it}" for it in range(MARKETS - 3)]
        for part in (names[:250], names[250:]):
            file = cluster.folder / "markets.txt"
            file.write_text("".join(f"list-market {name}\n" for name in part))
            cluster.propose("markets", file)
        cluster.marks |= dict.fromkeys(names, "100")
        cluster.wait_until_healthy()
        yield cluster


async def send_all(send, items, at_once):
    """Sends each until it is not shed."""
    items = iter(items)

    async def sender():
        for item in items:
            while True:
                try:
                    await send(item)
                    break
                except Refused as refusal:
                    assert refusal.retryable, refusal

    await asyncio.gather(*(sender() for _ in range(at_once)))


@pytest.fixture(scope="module")
def large(cluster):
    """It is long ETH, has had many fills there, and bids for SOL at the top of the book."""
    key, owner = cluster.trader(free=10_000_000, locked=500_000)
    _, taker = cluster.trader(locked=5_000_000)
    key.write(file := cluster.folder / "large.key")
    since = time.time_ns() // 10**6

    def bid(market, price, size="0.2"):
        return orders.place(owner.market(market), "buy", size, price)

    for _ in range(FILLS // 100):
        assert all(it.open for it in owner.trade(*[bid("ETH", 100, 5)] * 100))
        left = Decimal(500)
        while left:
            sale = orders.place(taker.market("ETH"), "sell", left, 100, kind="immediate_or_cancel")
            left -= taker.order(sale).filled

    async def fill_up():
        async with AsyncClient(
            cluster.url, key, deployment=cluster.folder / "deployment.toml", trusts_gateway=True
        ) as client:

            async def place(batch):
                assert all(it.open for it in await client.trade(*batch))

            batches = [[bid("SOL", 99)] * 100] * (SWEPT // 100)
            batches += [
                [bid(3 + it % (MARKETS - 3), 96)] * 100 for it in range((ORDERS - SWEPT) // 100)
            ]
            await send_all(place, batches, 8)
            await send_all(lambda _: client.lock("SALT", 1, "24h"), range(LIENS - 1), 500)

    asyncio.run(fill_up())
    eventually(lambda: owner.margin().credit == (500_000 + LIENS - 1) * Decimal("0.98"))
    with pytest.raises(Refused):
        owner.order(bid("BTC", 96))
    with pytest.raises(Refused):
        owner.lock("SALT", 1, "24h")
    return SimpleNamespace(key=key, file=file, owner=owner, taker=taker, since=since)


@pytest.fixture
def path(cluster):
    with Path(cluster.url) as path:
        yield path


def stream_of(cluster):
    return tomllib.loads((cluster.folder / "gateway.toml").read_text())["stream"]


def start(*words, **options):
    return subprocess.Popen(list(map(str, words)), stdout=subprocess.PIPE, text=True, **options)


def output_of(process):
    printed = process.communicate(timeout=300)[0]
    assert process.returncode == 0
    return printed


def result_of(process):
    return json.loads(output_of(process))


def through(cluster, path):
    return "--deployment", cluster.folder / "deployment.toml", "--gateway", path.address


def command_line(cluster, large, path, *words):
    return start(PROGRAM, "--json", *words, "--key", large.file, *through(cluster, path))


def typescript(cluster, large, path, task):
    folder = ROOT / "typescript"
    if not (tsx := folder / "node_modules/.bin/tsx").exists():
        pytest.skip("run `npm ci` in typescript/")
    script = folder / "test/far-reader.ts"
    return start(tsx, script, path.url, cluster.fingerprint(), large.file, task)


def settings(large, path):
    return {"urls": {"api": path.url}, "privateKey": large.file.read_text()}


async def follow_while_trading(cluster, large, path):
    """It replaces one order again and again, and the feed must end up with the last one."""
    client = AsyncClient(path.url, large.key, deployment=cluster.folder / "deployment.toml")
    async with client, aclosing(client.feed("account")) as feed:
        reading = asyncio.create_task(anext(feed))
        [last], commands = (await client.account_part(orders=1)).orders, 0
        bid, id = orders.place(last.order.market, "buy", "0.2", 96), last.id
        while not reading.done():
            id = (await client.trade(orders.cancel(id), bid))[1].order
            commands += 1
            await asyncio.wait([reading], timeout=0.5)
        snapshot = reading.result()
        open, sequence = {it["id"] for it in snapshot.value["orders"]}, snapshot.sequence
        assert len(snapshot.value["claims"]) == LIENS
        while id not in open:
            assert isinstance(update := await anext(feed), Update)
            assert update.sequence == (sequence := sequence + 1)
            for event in (it for it in update.events if it["type"] == "order"):
                assert (event["order"]["id"] in open) != (event["change"] == "opened")
                open ^= {event["order"]["id"]}
        return {"orders": len(open), "commands": commands, "errors": []}


def keep_until_topped_up(cluster, large, path):
    """What the keeper has complained of by then."""
    (key := SecretKey.generate()).write(file := cluster.folder / "keeper.key")
    large.owner.approve_keeper(key.public, "SALT", 5_000_000, lien_life_max="24h")
    margin = large.owner.margin()
    below = f"{margin.equity / margin.maintenance + 1:.1f}"
    words = ["keeper", "run", large.key.public, "--below", below, "--to", below, "--key", file]
    keeper = start(PROGRAM, *words, *through(cluster, path), stderr=subprocess.PIPE)
    try:
        eventually(lambda: large.owner.margin().credit > margin.credit)
    finally:
        keeper.kill()
    return keeper.communicate()[1]


@pytest.fixture(scope="module")
def long_reads(cluster, large):
    """What each gave, and the bytes that it took. They run side by side, each on its own path."""

    def run(address, read):
        with Path(address) as path:
            return read(path), path.total.bytes

    reads = {
        "python": (cluster.url, lambda it: asyncio.run(follow_while_trading(cluster, large, it))),
        "typescript": (cluster.url, lambda it: result_of(typescript(cluster, large, it, "whole"))),
        # Parsing its output here would stop the other threads, and their paths, for a second.
        "account": (
            stream_of(cluster),
            lambda it: output_of(command_line(cluster, large, it, "account")),
        ),
        "keeper": (stream_of(cluster), lambda it: keep_until_topped_up(cluster, large, it)),
    }
    with ThreadPoolExecutor(len(reads)) as pool:
        return {name: pool.submit(run, *it) for name, it in reads.items()}


@pytest.mark.parametrize("client", ["python", "typescript"])
def test_a_feed_reads_the_whole_account_once_while_commands_run(long_reads, client):
    read, carried = long_reads[client].result()
    assert (read["orders"], read["errors"]) == (ORDERS, [])
    assert read["commands"] > 10 and carried < 30 * MB


def test_the_command_line_reads_the_whole_account_once(long_reads):
    printed, carried = long_reads["account"].result()
    assert len(json.loads(printed)["account"]["orders"]) == ORDERS and carried < 8 * MB


def test_the_keeper_tops_up_and_blames_no_ledger(long_reads):
    complaints, carried = long_reads["keeper"].result()
    assert "silent" not in complaints and "not answer" not in complaints
    # Renewals and the top-up each need the liens and claims, which take 7 MB.
    assert carried < 25 * MB


@pytest.mark.parametrize("trusts_gateway", [False, True])
def test_python_reads_only_the_part_that_it_needs(large, path, trusts_gateway):
    with Client(path.url, large.key, trusts_gateway=trusts_gateway) as client:
        market = client.market("M7")
        with path.counting() as traffic:
            part = client.account_part(orders=5, market="M7", claims=2)
            assert [it.order.market for it in part.orders] == [market.id] * 5
            assert (len(part.claims), part.positions[0].size) == (2, FILLS * 5)
            preview = client.preview(orders.cancel(part.orders[0].id), brief=True)
            assert preview.after.margin.initial < preview.before.margin.initial
            assert len(client.order_reports(it.id for it in part.orders)) == 5
            assert next(client.feed("account", brief=True)).parsed.orders == []
            if not trusts_gateway:
                client.wait_for_credit(client.top_up(part.claims[0].lien, 1))
                assert client.sub_accounts() == []
    assert traffic.bytes < 300 * KB


def test_typescript_reads_only_the_part_that_it_needs(cluster, large, path):
    read = result_of(typescript(cluster, large, path, "parts"))
    assert read == {"orders": [0, 10, 0], "tickers": MARKETS, "errors": []}
    assert path.total.bytes < 400 * KB and len(path.total.requests) < 12


def test_the_command_line_reads_only_the_part_that_it_needs(cluster, large):
    [order], [claim] = (it := large.owner.account_part(orders=1, claims=1)).orders, it.claims
    large.owner.order(orders.cancel(order.id))
    with Path(stream_of(cluster)) as path:
        stop = result_of(
            command_line(cluster, large, path, "order", "sell", "ETH", 1, "--stop", 50)
        )
        assert stop["open"] == "1"
        result_of(command_line(cluster, large, path, "extend", claim.lien, "--life", "48h"))
        result_of(command_line(cluster, large, path, "release", claim.lien, "0.5"))
    assert path.total.bytes < 500 * KB


def test_ccxt_reads_no_whole_account_and_asks_once_for_all_markets(large, path):
    exchange = Tidewater(settings(large, path))
    exchange.load_markets()
    listed = large.owner.account_part(orders=3, market="M9").orders
    with path.counting() as traffic:
        assert exchange.fetch_position(ETH)["contracts"] == FILLS * 5
        assert exchange.fetch_leverage(ETH)["longLeverage"] == 10
        assert exchange.fetch_trading_fee(ETH)["taker"] > 0
        assert exchange.fetch_ticker(SOL)["bid"] == 99
        for it in listed:
            exchange.cancel_order(str(it.id), "M9/USD:USD")
    assert traffic.bytes < 50 * KB

    with path.counting() as traffic:
        tickers = exchange.fetch_tickers()
    assert (len(tickers), tickers[ETH]["baseVolume"]) == (MARKETS, FILLS * 5)
    assert len(traffic.requests) <= 4

    with path.counting() as traffic:
        first = exchange.fetch_my_trades(ETH, large.since, 150)
        second = exchange.fetch_my_trades(ETH, first[-1]["timestamp"] + 1, 150)
    oldest = [str(it.trade) for it in large.owner.fills("ETH")][::-1]
    assert [it["id"] for it in first + second] == oldest[: len(first + second)]
    assert min(len(first), len(second)) >= 150 and traffic.bytes < 300 * KB
    exchange.close()


def test_ccxt_follows_a_sweep_in_a_few_requests(large, path):
    async def watch():
        states = {}

        async def wait_for(status):
            while list(states.values()).count(status) < SWEPT:
                states.update({it["id"]: it["status"] for it in await exchange.watch_orders(SOL)})

        async with AsyncTidewater(settings(large, path)) as exchange, asyncio.timeout(120):
            await wait_for("open")
            with path.counting() as traffic:
                sol = large.taker.market("SOL")
                sale = orders.place(sol, "sell", "0.2", 99, kind="immediate_or_cancel")
                for _ in range(SWEPT // 10):
                    await asyncio.to_thread(large.taker.trade, *[sale] * 10)
                await wait_for("closed")
        return traffic

    assert len(asyncio.run(watch()).requests) < SWEPT // 10
    assert path.total.bytes < 1 * MB


def test_the_page_shows_the_account_without_reading_all_its_orders(large, path):
    if not (chromium := os.environ.get("CHROMIUM") or shutil.which("chromium")):
        pytest.skip("chromium is not on the PATH, and CHROMIUM is not set")
    sizes = []
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=chromium).new_page()
        page.goto(f"{path.url}/trade/")
        page.on(
            "response",
            lambda it: sizes.append(
                (it.request.post_data or it.url, int(it.headers.get("content-length", 0)))
            ),
        )
        page.get_by_label("Address").fill(large.key.address)
        page.get_by_role("button", name="Open account").click()
        expect(page.get_by_text("Long 15,000")).to_be_visible(timeout=120_000)
        page.get_by_role("button", name="Open orders (200+)").click()
        page.get_by_role("button", name="Read older orders").click()
        expect(page.get_by_role("button", name="Open orders (400+)")).to_be_visible(timeout=120_000)
    # Only the panel of liens, which lists them all, reads anything long.
    reads = [it for it in sizes if not it[0].endswith("/trade/main.js")]
    assert [it for it in reads if it[1] > 300 * KB and not it[0].endswith("/collateral")] == []
    assert len([it for it in path.total.requests if it.endswith("/collateral")]) == 1
