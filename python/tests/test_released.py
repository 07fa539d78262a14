"""The Python client of 0.5.0 against today's program.

The fixture was made by `git archive --format=zip -9 0d1081fe:python/src`.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from conftest import patiently, running_cluster
from tidewater import orders

RELEASED = Path(__file__).parent / "fixtures/client-0.5.0.zip"
STORY = """
import sys, tidewater
from conftest import eventually, patiently
from tidewater import Client, Refused, SecretKey, Snapshot, orders

url, key, deployment = sys.argv[1:]
assert "0.5.0.zip" in tidewater.__file__
with Client(url, SecretKey.read(key), deployment=deployment, patience=120) as client:
    account, home = client.feed("account"), client.feed("account", ledger=1)
    assert all(isinstance(next(it), Snapshot) for it in (account, home))

    def until(feed, kind):
        updates = (it for it in feed if not isinstance(it, Snapshot))
        return next(event for it in updates for event in it.parsed if event.type == kind)

    lien = client.lock("SALT", 1_000, "24h")
    print(client.wait_for_credit(lien).credit, until(home, "lien").amount)
    market = client.market("SOL")
    for side in ("buy", "sell"):
        done = patiently(client.order, orders.place(market, side, 2))
        print(done.filled, until(account, "fill").fill.size, client.order_status(done.order).status)
    try:
        client.lock("SALT", 1, "24h")
    except Refused as refusal:  # It believes this only under a replica's signature.
        print(refusal.code)
    released = patiently(client.release, lien.id)
    eventually(lambda: [it.free for it in client.collateral().free] == [released])
    print(released, len(list(client.fills())), client.statement().splitlines()[-1].split(",")[2])
"""


@pytest.fixture
def cluster(tmp_path_factory):
    """One of its own, since other tests move the shared one's marks."""
    with running_cluster(tmp_path_factory) as cluster:
        yield cluster


def test_the_released_client_locks_trades_releases_and_follows_feeds(cluster, tmp_path):
    (key, _), (_, maker) = cluster.trader(free=1_000), cluster.trader(locked=1_000)
    key.write(path := tmp_path / "trader.key")
    for side, price in (("buy", "99.5"), ("sell", "100.5")):
        patiently(maker.order, orders.place(maker.market("SOL"), side, 2, price))
    search = os.pathsep.join(map(str, [RELEASED, Path(__file__).parent]))
    command = [sys.executable, "-c", STORY, cluster.url, path, cluster.folder / "deployment.toml"]
    said = subprocess.check_output(command, env={**os.environ, "PYTHONPATH": search}, timeout=600)
    assert said.decode().splitlines() == [
        "980 1000",
        "2 2 filled",
        "2 -2 filled",
        "funds_short",
        "997.82 2 balance",
    ]
