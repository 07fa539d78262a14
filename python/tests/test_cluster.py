"""The client and the examples, against real processes."""

import asyncio
import csv
import json
import os
import runpy
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from conftest import ROOT, eventually, patiently
from tidewater import (
    AsyncClient,
    Client,
    LockReturned,
    OutcomeUnknown,
    Refused,
    SecretKey,
    Snapshot,
    Unreachable,
    orders,
)


@pytest.fixture
def lossy(cluster):
    """A proxy that passes commands on, and hangs up instead of answering while `losses` lasts.

    After that it answers commands with `refusal`, if there is one.
    """

    class Proxy(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0))) or None
            headers = {it: self.headers[it] for it in ["tidewater-signed"] if it in self.headers}
            is_command = self.path == "/v1/commands"
            request = urllib.request.Request(cluster.url + self.path, body, headers)
            time.sleep(server.delay)
            answer = urllib.request.urlopen(request).read()
            if is_command and server.losses:
                server.losses -= 1
                return
            if is_command and server.refusal:
                answer = json.dumps(server.refusal).encode()
            self.send_response(400 if is_command and server.refusal else 200)
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(answer)

        do_GET = do_POST

    server = ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    server.refusal, server.delay = None, 0
    server.url = f"http://127.0.0.1:{server.server_port}"
    threading.Thread(target=server.serve_forever).start()
    yield server
    server.shutdown()


def run_example(cluster, tmp_path, key, name, *arguments):
    path = tmp_path / "trader.key"
    path.unlink(missing_ok=True)
    key.write(path)
    command = [sys.executable, ROOT / "python/examples" / name, cluster.url, path, *arguments]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def test_lock_trade_and_leave(cluster):
    (_, alice), (_, bob) = cluster.trader(locked=1_000), cluster.trader(locked=1_000)
    btc = alice.market("btc")
    assert alice.margin().credit == 980

    resting = patiently(bob.order, orders.place(btc, "sell", 3, 101, client_id=7))
    assert patiently(bob.order, orders.amend(client_id=7, total=5)).open == 5
    patiently(bob.order, orders.amend(client_id=7, price=100, size=2))
    preview = patiently(alice.preview, orders.place(btc, "buy", 2))
    assert (preview.after.margin.initial, alice.account().positions) == (20, [])
    bought = patiently(alice.order, orders.place(btc, "buy", 2))
    assert (resting.open, bought.filled, bought.notional) == (3, 2, 200)
    assert alice.trades("BTC")[-1].price == 100

    patiently(bob.order, orders.place(btc, "buy", 2, 100, reduce_only=True))
    patiently(alice.order, orders.place(btc, "sell", 2, reduce_only=True))
    fees = Decimal("0.18")
    assert alice.margin().cash == -fees
    lien = alice.account().claims[0].lien
    with pytest.raises(Refused, match="seizure_too_large"):
        patiently(lambda: alice.release(lien, seize_max="0.17"))
    preview, released = patiently(alice.preview_release, lien), patiently(alice.release, lien)
    assert released == 1_000 - fees
    for seizures in (preview.seizures, released.seizures):
        assert [(it.lien, it.amount, it.value) for it in seizures] == [(lien, fees, fees)]
    eventually(lambda: [it.free for it in alice.collateral().free] == [1_000 - fees])
    eventually(lambda: len(list(alice.history("fill"))) == 2 and list(alice.history("seizure")))
    assert (
        sum(Decimal(row["change"] or 0) for row in csv.DictReader(alice.statement().splitlines()))
        == 0
    )


def test_refusals_have_codes_and_a_batch_has_a_result_for_each_item(cluster):
    _, client = cluster.trader(free=5, locked=100)
    with pytest.raises(Refused) as refused:
        client.lock("SALT", 6, "2h")
    assert (refused.value.code, refused.value.details["available"]) == ("funds_short", "5")
    with pytest.raises(Refused, match="unknown_market: there is no market 'DOGE'; there are BTC"):
        client.book("DOGE")

    too_big, fine = orders.place(0, "buy", 50, 99), orders.place(0, "buy", 1, 99)
    results = patiently(client.trade, too_big, fine, orders.cancel_all())
    assert [it.refusal.code if it.refusal else it.type for it in results] == [
        "margin_short",
        "placed",
        "cancelled",
    ]


def test_a_release_can_be_asked_for_on_the_liens_own_ledger(cluster):
    _, client = cluster.trader(locked=100)
    client.release_at_home(client.account().claims[0].lien, 30, seize_max=0, within="5m")
    eventually(lambda: [it.free for it in client.collateral().free] == [30])


def test_a_lock_past_the_supply_cap_is_cut_and_then_returned(cluster):
    key, client = cluster.trader()
    cluster.mint("FERRO", key, 10**8)
    flood = client.lock("FERRO", 10**8 - 100, "2h")
    assert 49_000_000 < client.wait_for_credit(flood).amount <= 50_000_000
    with pytest.raises(LockReturned):
        client.wait_for_credit(client.lock("FERRO", 100, "2h"))
    patiently(client.release, flood.id)


def test_an_agent_trades_for_the_account_but_cannot_release(cluster):
    (key, owner), agent_key = cluster.trader(locked=100), SecretKey.generate()
    owner.approve_agent(agent_key.public, "1h")
    agent = cluster.client(agent_key, account=key.public)
    patiently(agent.order, orders.place(0, "buy", 1, 96))
    assert agent.order(orders.cancel(owner.account().orders[0].id)).orders == 1
    with pytest.raises(Refused):
        agent.release(owner.account().claims[0].lien)


def test_lost_answers_never_make_a_command_run_twice(cluster, lossy):
    key, direct = cluster.trader(free=100)
    with Client(lossy.url, key, patience=120) as client:
        lossy.losses = 3
        client.lock("SALT", 10, "2h")
        assert lossy.losses == 0
    with Client(lossy.url, key, patience=0) as client:
        lossy.losses = 1
        with pytest.raises(OutcomeUnknown) as unknown:
            client.lock("SALT", 20, "2h")
    assert direct.resend(unknown.value.signed)["lien"]["locked"] == "20"
    eventually(lambda: [it.free for it in direct.collateral().free] == [70])


def test_a_deadline_too_far_is_no_refusal_since_a_copy_can_run_later(cluster):
    key, _ = cluster.trader()
    early = cluster.client(key, deadline="1h")
    action = {"type": "approve_agent", "agent": SecretKey.generate().public, "life": None}
    with pytest.raises(OutcomeUnknown, match="deadline_too_far"):
        early.execute(0, action)
    with pytest.raises(OutcomeUnknown, match="deadline_too_far"):
        early.resend(early.sign(0, action))


def test_a_refusal_of_a_second_copy_says_nothing_of_the_first(cluster, lossy):
    key, direct = cluster.trader(free=100)
    lossy.losses, lossy.refusal = 1, {"error": {"code": "wrong_deployment"}, "retry": "no"}
    with Client(lossy.url, key) as client, pytest.raises(OutcomeUnknown):
        client.lock("SALT", 20, "2h")
    eventually(lambda: [it.free for it in direct.collateral().free] == [80])


def test_a_price_report_has_a_short_deadline(cluster):
    client = cluster.client(cluster.key("reporter-0"), deadline="50s")
    report = client.sign(0, {"type": "report", "markets": [], "assets": []})
    other = client.sign(0, {"type": "dead_mans_switch", "account": None, "after": None})
    assert other["command"]["deadline"] - report["command"]["deadline"] > 40_000_000


def test_waiting_for_the_clock_uses_up_a_deadline(cluster, lossy):
    lossy.delay = 2.1
    with Client(lossy.url, cluster.trader()[0], patience=120, deadline="2s") as client:
        signed = client.sign(0, {"type": "dead_mans_switch", "account": None, "after": None})
    with pytest.raises(Refused, match="deadline_passed"):
        cluster.client().resend(signed)


def test_a_feed_and_concurrent_commands_carry_on_when_the_gateway_is_killed(cluster):
    key, _ = cluster.trader(free=100)

    async def story():
        async with AsyncClient(cluster.url, key, patience=120, deadline="60s") as client:
            feed = client.feed("collateral")
            items = [await anext(feed)]
            await asyncio.gather(*(client.lock("SALT", 1, "2h") for _ in range(10)))
            os.kill(*cluster.processes("\0gateway\0"), signal.SIGKILL)
            await asyncio.gather(*(client.lock("SALT", 1, "2h") for _ in range(10)))
            liens = []
            while len(liens) < 20:
                items.append(await anext(feed))
                liens += [event["claim"]["lien"] for event in items[-1].events]
            await feed.aclose()
            return items, liens

    items, liens = asyncio.run(story())
    assert isinstance(items[0], Snapshot)
    assert [it.sequence - items[0].sequence for it in items] == list(range(len(items)))
    assert len(set(liens)) == 20


def test_the_market_maker_quotes_both_sides_and_cleans_up(cluster, tmp_path):
    key, client = cluster.trader(locked=10_000)
    feed = client.feed("account")
    next(feed)
    example = ["market_maker.py", "ETH", "--rounds", "1"]
    printed = patiently(run_example, cluster, tmp_path, key, *example)
    assert printed == "mark 100, position 0, refused []\n"
    quotes = [it["order"]["order"] for it in next(feed).events]
    assert [(it["side"], it["size"], it["kind"]["price"]) for it in quotes] == [
        ("buy", "10", "99.9"),
        ("sell", "10", "100.11"),
    ]
    assert (client.account().orders, client.account().cancel_at) == ([], None)


def test_the_market_maker_quotes_again_after_each_kind_of_passing_trouble(
    cluster, tmp_path, monkeypatch
):
    key, client = cluster.trader(locked=10_000)
    key.write(tmp_path / "key")
    signed = {"command": {"request": "0"}}
    troubles = [Refused({"code": it}, retryable=True) for it in ("overloaded", "deadline_passed")]
    troubles += [Unreachable("it is down"), OutcomeUnknown(signed, Unreachable("it is down"))]
    real, quoted = AsyncClient.trade, []

    async def trade(self, *instructions, **options):
        if len(instructions) > 1:
            if troubles:
                raise troubles.pop()
            quoted.append(len(instructions))
        return await real(self, *instructions, **options)

    monkeypatch.setattr(AsyncClient, "trade", trade)
    monkeypatch.setattr(signal, "signal", lambda *_: None)
    monkeypatch.setattr(
        sys, "argv", ["", cluster.url, str(tmp_path / "key"), "ETH", "--rounds", "1"]
    )
    runpy.run_path(str(ROOT / "python/examples/market_maker.py"), run_name="__main__")
    assert (troubles, quoted, client.account().orders) == ([], [3], [])


def test_the_models_are_generated_from_the_gateways_document(cluster):
    generate = runpy.run_path(str(ROOT / "python/generate.py"))
    for name, text in generate["files"](cluster.url).items():
        assert (generate["PACKAGE"] / name).read_text() == text, "run python/generate.py"


def test_an_order_that_meets_a_stale_link_is_retryable(cluster):
    _, client = cluster.trader(locked=100)
    with cluster.paused("\0relay\0"):
        eventually(lambda: client.collateral().liens[0].link_fresh is False)
        with pytest.raises(Refused, match="the link to saltmarsh is stale") as refused:
            client.order(orders.place(0, "buy", 1, 96))
    cluster.wait_until_healthy()
    assert refused.value.retryable


@pytest.mark.parametrize(
    "story",
    [
        "with Client(url) as client:\n    next(feed := client.feed('prices'))\nprint(list(feed))",
        "client = Client(url)\n"
        "next(feed := client.feed('trades', 'ETH'))\n"
        "(reader := threading.Thread(target=lambda: list(feed))).start()\n"
        "client.close()\nreader.join()\nprint([])",
        "async def story():\n"
        "    async with AsyncClient(url) as client:\n"
        "        global feed\n"
        "        await anext(feed := client.feed('prices'))\n"
        "asyncio.run(story())\nprint([])",
    ],
    ids=["blocking", "from another thread", "asyncio"],
)
def test_closing_a_client_ends_its_feeds_quietly(cluster, story):
    imports = "import asyncio, threading\nfrom tidewater import AsyncClient, Client\n"
    command = [sys.executable, "-c", f"{imports}url = {cluster.url!r}\n{story}"]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert (done.stdout, done.stderr) == ("[]\n", "")


@pytest.mark.parametrize("url", ["http://gateway.example", "http://localhost:1@gateway.example"])
def test_a_gateway_off_loopback_is_never_reached_in_the_clear(url):
    with pytest.raises(ValueError, match="needs https://"):
        Client(url)


def test_every_follower_checks_a_traders_signature(cluster):
    _, client = cluster.trader(free=1_000)
    with urllib.request.urlopen(f"{cluster.url}/v1/ledgers/0") as answer:
        addresses = [it["metrics_address"] for it in json.load(answer)["value"]["replicas"]]

    def counts(name):
        pages = [urllib.request.urlopen(f"http://{it}/metrics").read().decode() for it in addresses]
        return [int(page.split(f"\ntidewater_{name}_total ")[1].split()[0]) for page in pages]

    before = counts("signature_rechecks")
    for _ in range(100):
        patiently(client.trade, orders.cancel_all())

    def four_have_checked_them():
        checked = map(int.__sub__, counts("signature_rechecks"), before)
        return sum(count >= 100 for count in checked) >= 4

    eventually(four_have_checked_them)
