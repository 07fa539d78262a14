"""Deposits and redemptions, through the example bridge and a real cluster."""

import csv
import random
import runpy
import subprocess
import sys
import time
from contextlib import closing, contextmanager
from decimal import Decimal

import pytest

from conftest import ROOT, eventually, running_cluster
from tidewater import Refused, events, gate

BRIDGE = ROOT / "python/examples/bridge.py"
bridge = runpy.run_path(str(BRIDGE))
HOME, SALT = 1, 0


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """One of its own, since an asset never leaves its gate."""
    with running_cluster(tmp_path_factory, "--stale-after", "60s") as cluster:
        signer = cluster.key("issuer-SALT").public
        terms = ["--allowance", "SALT=1000000000", "--fee", "SALT=0.5", "--fees-to", signer]
        cluster.propose("gate", "--signers", signer, *terms, ledger="saltmarsh")
        yield cluster


@pytest.fixture(scope="module")
def books(cluster):
    with closing(bridge["open_books"](cluster.folder / "books.db")) as books:
        books.execute("INSERT INTO accounts VALUES ('alice', 1000000000), ('bob', 0)")
        yield books


@contextmanager
def running_bridge(cluster):
    key, file = cluster.folder / "keys/issuer-SALT.key", cluster.folder / "books.db"
    with subprocess.Popen([sys.executable, BRIDGE, cluster.url, key, str(HOME), file]) as process:
        try:
            yield
        finally:
            process.kill()


def free(client):
    return sum(it.free for it in client.collateral().free)


def held(books, account):
    query = "SELECT millionths FROM accounts WHERE name = ?"
    return Decimal(books.execute(query, (account,)).fetchone()[0]).scaleb(-6)


def is_settled(client, books):
    state, [(end,)] = client.gate(HOME), books.execute("SELECT count(*) FROM log")
    return state.progress.cursor == end and not state.books[0].unpaid


def test_two_bridges_that_keep_being_killed_credit_and_pay_each_once(cluster, books):
    (key, client), draw = cluster.trader(), random.Random(1)
    before = client.gate(HOME).books[0]
    bridge["deposit"](books, SALT, "alice", "=mistyped" * 30, Decimal(7))
    for round in range(4):
        with running_bridge(cluster), running_bridge(cluster):
            bridge["deposit"](books, SALT, "alice", key.public, Decimal(100))
            eventually(lambda: client.gate(HOME).progress.deposits == 2 + round)  # noqa: B023
            for to in ["bob"] * 5 + ["nobody"]:
                assert client.redeem("SALT", 10, to).fee == Decimal("0.5")
            time.sleep(draw.uniform(0, 0.25))
    with running_bridge(cluster):
        eventually(lambda: is_settled(client, books))

    assert (free(client), held(books, "bob")) == (400 - 200 - 12, 200)
    after = client.gate(HOME).books[0]
    assert after.owed - before.owed == held(books, "reserve") == 207
    [parked] = client.gate_backlog(HOME).parked
    assert (parked.amount, parked.cause) == (7, "no_account")

    lines = list(csv.DictReader(client.statement(collateral=True).splitlines()))
    kinds = ["deposit", "redemption", "redemption_paid", "redemption_refunded"]
    references = [[it["reference"] for it in lines if it["kind"] == kind] for kind in kinds]
    assert [len(it) for it in references] == [4, 24, 20, 4]
    assert [it[0] for it in references] == ["from alice", "bob", "payment 0", "payment 5"]
    newest = next(client.history("lien")).parsed
    assert isinstance(newest, events.Gate) and newest.entry.kind == "redemption_refunded"


@pytest.mark.parametrize("trusts_gateway", [False, True])
def test_a_signer_endorses_and_reports_a_short_reserve_which_is_covered(
    cluster, books, trusts_gateway
):
    key, _ = cluster.trader()
    client = cluster.client(key, trusts_gateway=trusts_gateway)
    signer = cluster.client(cluster.key("issuer-SALT"), trusts_gateway=trusts_gateway)
    bridge["deposit"](books, SALT, "alice", key.public, Decimal(20))
    assert bridge["step"](signer, HOME, books)
    with pytest.raises(Refused, match="the fee is 0.5"):
        client.redeem("SALT", 1, "bob", fee_max=0)
    id = client.redeem("SALT", 1, "bob").id
    signer.endorse(HOME, eventually(lambda: signer.gate(HOME).slots)[0], "c0ffee")
    [slot] = (state := client.gate(HOME)).slots
    assert (slot.purpose.redemption.id, slot.endorsements[0].signature) == (id, "c0ffee")

    reserves = {SALT: state.books[0].owed - 2}
    short = gate.report(state, state.progress.cursor, [], at_end=True, reserves=reserves)
    assert signer.attest(HOME, short).applied
    with pytest.raises(Refused) as refused:
        client.redeem("SALT", 1, "bob")
    assert refused.value.code == "reserve_short"
    client.cover("SALT", 2)
    assert bridge["step"](signer, HOME, books)
    assert (free(client), client.gate_backlog(HOME, key.public).parked) == (Decimal("16.5"), [])
    assert client.gate(2) is None


def test_a_gated_ledgers_holdings_can_be_proven(cluster, books):
    key, client = cluster.trader()
    with running_bridge(cluster):
        bridge["deposit"](books, SALT, "alice", key.public, Decimal(9))
        eventually(lambda: free(client) == 9 and is_settled(client, books))
    reader = cluster.client(key, deployment=cluster.folder / "deployment.toml", proof_age_max="2m")
    balances = eventually(lambda: reader.proven_holdings(HOME).value.balances)
    assert [it.free for it in balances] == [9]
