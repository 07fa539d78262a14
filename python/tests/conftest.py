"""A real cluster for the whole test run, whose prices the tests set."""

import collections
import json
import os
import re
import signal
import subprocess
import threading
import time
import urllib.error
import urllib.request
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

import stand_in
from tidewater import Client, Refused, SecretKey, TidewaterError

ROOT = Path(__file__).parents[2]
PROGRAM = os.environ.get("TIDEWATER_PROGRAM", ROOT / "target/debug/tidewater")
#: Whether clusters also have an added ledger, a gone one and a delisted market.
AGED = "TIDEWATER_AGED" in os.environ
PACE_MICROS = 100_000
STALE = re.compile("link_stale|prices_stale")
#: How often one test may repeat calls that were refused as stale. With their gaps, that is as long
#: as one call may take.
STALE_RETRIES_MAX = 2_400
stale_retries = collections.Counter()


def eventually(probe, seconds=120):
    give_up = time.monotonic() + seconds
    while not (found := probe()):
        assert time.monotonic() < give_up, "it never happened"
        time.sleep(0.05)
    return found


def patiently(call, *arguments):
    """Repeats a call while it raises or reports staleness, as it may on a busy machine."""

    def attempt():
        try:
            answer = call(*arguments)
        except Refused as refusal:
            if not STALE.fullmatch(refusal.code):
                raise
        else:
            if not STALE.search(repr(answer)):
                return [answer]
        test = os.environ["PYTEST_CURRENT_TEST"]
        stale_retries[test] += 1
        assert stale_retries[test] <= STALE_RETRIES_MAX, "too much was refused as stale"
        return None

    return eventually(attempt)[0]


def pytest_terminal_summary(terminalreporter):
    for test, retries in stale_retries.items():
        terminalreporter.write_line(f"{retries} retries of stale refusals in {test}")


def trading(listings):
    return [it for it in listings.markets if it.status != "delisted"]


def age(folder, founding):
    """The process that runs the added ledger, until its input is closed."""
    command = [ROOT / "scripts/age-cluster", PROGRAM, folder, *founding]
    script = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert script.stdout.readline() == "ready\n"
    return script


class Cluster:
    def __init__(self, folder, *founding):
        self.folder, self.clients = folder, []
        self.marks = {}
        founding = ["--ledgers", "2", *founding]
        self.added = age(folder, founding) if AGED else None
        arguments = ["up", "--json", "--data", folder, "--no-oracle", "--no-maker", *founding]
        self.up = subprocess.Popen([PROGRAM, *arguments], stdout=subprocess.PIPE, text=True)
        self.url = json.loads(self.up.stdout.readline())["http"]
        self.stopping = threading.Event()
        self.reporting = threading.Lock()
        self.oracle = threading.Thread(target=self.report)

    def client(self, key=None, **options):
        usual = {"patience": 120, "deployment": self.folder / "deployment.toml"}
        self.clients.append(Client(self.url, key, **usual | options))
        return self.clients[-1]

    def mint(self, asset, to, amount):
        issuer = self.client(self.key(f"issuer-{asset}"))
        found, grants = issuer.asset(asset), [{"to": to.public, "amount": str(amount)}]
        issuer.execute(found.ledger, {"type": "mint", "asset": found.id, "grants": grants})

    def key(self, name):
        return SecretKey.read(self.folder / "keys" / f"{name}.key")

    def fingerprint(self, file=None):
        file = file or self.folder / "deployment.toml"
        command = [PROGRAM, "init", "fingerprint", "--json", "--deployment", file]
        return json.loads(subprocess.check_output(command))["fingerprint"]

    def propose(self, *change, ledger="tidewater"):
        """Has three of a ledger's operators make a change."""
        file = self.folder / "change.json"
        first, *others = (self.folder / f"keys/operator-{ledger}-{n}.key" for n in range(3))
        steps = [["propose", "--ledger", ledger, "--key", first, "--out", file, *change]]
        steps += [["sign", file, "--key", key] for key in others] + [["submit", file]]
        environment = {"TIDEWATER_DEPLOYMENT": self.folder / "deployment.toml"}
        for step in steps:
            subprocess.run([PROGRAM, "operator", *step], env=environment, check=True)
        file.unlink()

    def report(self):
        reporters = [self.client(self.key(f"reporter-{n}")) for n in range(3)]
        listings = reporters[0].listings()
        assets = {it.asset.name: "1" for it in listings.assets if it.asset.name != "DRIFT"}
        while not self.stopping.wait(0.2):
            marks = {it.market.name: "100" for it in trading(listings)} | self.marks
            for reporter in reporters:
                with self.reporting, suppress(TidewaterError):
                    reporter.report({name: mark for name, mark in marks.items() if mark} | assets)

    def trader(self, free=0, locked=0, life="24h"):
        """A new key and its client, with that many dollars free and locked."""
        key = SecretKey.generate()
        client = self.client(key)
        if free + locked:
            self.mint("SALT", key, free + locked)
        if locked:
            client.wait_for_credit(client.lock("SALT", locked, life))
            eventually(lambda: client.margin().free > 0)
        return key, client

    def processes(self, *words):
        """The ids of `up`'s own children whose command lines have all of `words`."""
        files = Path(f"/proc/{self.up.pid}/task").glob("*/children")
        children = [int(pid) for file in files for pid in file.read_text().split()]
        lines = {pid: Path(f"/proc/{pid}/cmdline").read_text() for pid in children}
        found = [pid for pid, line in lines.items() if all(word in line for word in words)]
        assert found
        return found

    def replicas(self, ledger):
        """Words for `paused` that match the five replicas of `ledger`."""
        return "\0replica\0", f"\0--ledger={ledger}\0"

    def wait_for_mark(self, name, price):
        reader = self.client()
        market = reader.market(name).id
        eventually(lambda: reader.listings().markets[market].mark == price)

    def wait_for_report(self):
        """Until the venue has read a new report, which lets the units locked so far pay a debt."""

        def read():
            url, headers = f"{self.url}/v1/ledgers/0/query", {"Content-Type": "application/json"}
            request = urllib.request.Request(url, b'{"type": "reporters"}', headers)
            with suppress(urllib.error.HTTPError), urllib.request.urlopen(request) as answer:
                return json.load(answer)

        def wait(gap):
            since = eventually(read)["at"]["stamp"] + gap

            def has_reported():
                reporters = eventually(read)["value"]
                return all((it["reported_at"] or 0) >= since for it in reporters)

            eventually(has_reported)

        wait(0)
        # A report may lie unread for a pace, so a second one shows that this has passed.
        wait(PACE_MICROS)

    def wait_until_healthy(self):
        def get(path):
            with urllib.request.urlopen(f"{self.url}/v1/{path}") as answer:
                return json.load(answer)

        def is_healthy():
            return get("status")["healthy"] and all(it.fresh for it in trading(reader.listings()))

        reader = self.client()
        try:
            eventually(is_healthy)
        except AssertionError:
            raise AssertionError(f"it stays unhealthy: {get('findings')}") from None

    @contextmanager
    def paused(self, *words, at_most=None):
        pids = self.processes(*words)[:at_most]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)


@contextmanager
def running_cluster(tmp_path_factory, *founding):
    cluster = Cluster(tmp_path_factory.mktemp("cluster") / "data", *founding)
    cluster.oracle.start()
    try:
        cluster.wait_until_healthy()
        yield cluster
    finally:
        cluster.stopping.set()
        cluster.oracle.join()
        for client in cluster.clients:
            client.close()
        cluster.up.terminate()
        cluster.up.communicate()
        if cluster.added:
            cluster.added.communicate()


@contextmanager
def steady_cluster(tmp_path_factory):
    """One whose links and prices outlast a busy machine's pauses, so each order is sent once."""
    with running_cluster(tmp_path_factory, "--stale-after", "60s") as cluster:
        cluster.propose("terms", "price_age_max=60s")
        cluster.wait_until_healthy()
        yield cluster


@pytest.fixture(scope="session", autouse=True)
def state_folder(tmp_path_factory):
    """Keeps what commands remember out of the home folder."""
    os.environ["XDG_STATE_HOME"] = str(tmp_path_factory.mktemp("state"))


@pytest.fixture(autouse=True)
def environment(request, monkeypatch):
    """A client that is given no `deployment` has its test's cluster's, or trusts a stand-in."""
    monkeypatch.delenv("TIDEWATER_DEPLOYMENT", raising=False)
    monkeypatch.setenv("TIDEWATER_TRUSTS_GATEWAY", "1")
    if "cluster" in request.fixturenames:
        folder = request.getfixturevalue("cluster").folder
        monkeypatch.setenv("TIDEWATER_DEPLOYMENT", str(folder / "deployment.toml"))


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    with running_cluster(tmp_path_factory) as cluster:
        yield cluster


@pytest.fixture
def start_gateway():
    servers = []

    def start(tls=None):
        servers.append(stand_in.start(tls))
        return servers[-1]

    yield start
    for server in servers:
        server.shutdown()


@pytest.fixture
def gateway(start_gateway):
    return start_gateway()


@pytest.fixture
def file(tmp_path):
    (path := tmp_path / "deployment.toml").write_text(stand_in.FILE)
    return path
