"""A treasurer's work: debts, explanations, statements, many liens at once, and the keeper."""

import csv
import subprocess
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from pathlib import Path

import pytest

from conftest import PROGRAM, Cluster, eventually, patiently
from tidewater import Client, Refused, SecretKey, orders
from tidewater.reads import Reads


def buy_ten(cluster: Cluster, client: Client) -> None:
    """It then owes a fee of 0.45, and needs 50 of maintenance margin."""
    _, other = cluster.trader(locked=1_000)
    patiently(other.order, orders.place(0, "sell", 10, 100))
    patiently(client.order, orders.place(0, "buy", 10))


def run_keeper(cluster: Cluster, folder: Path, owner: SecretKey) -> tuple[int, str]:
    """One look by the key in `folder`, which wants three times maintenance margin."""
    words = ["keeper", "run", owner.public, "--once", "--below", "3", "--key", folder / "key"]
    deployment = ["--deployment", cluster.folder / "deployment.toml"]
    ran = subprocess.run([PROGRAM, *words, *deployment], capture_output=True, text=True)
    return ran.returncode, ran.stdout + ran.stderr


def approve(client: Client, folder: Path, budget: int) -> None:
    subprocess.run([PROGRAM, "keys", "new", "--key", folder / "key"], check=True)
    client.approve_keeper(
        SecretKey.read(folder / "key").public, "SALT", budget, lien_life_max="24h"
    )


def test_a_debt_is_paid_from_the_chosen_lien_and_explained(cluster: Cluster) -> None:
    _, client = cluster.trader(free=50, locked=200, life="2h")
    client.wait_for_credit(later := client.lock("SALT", 50, "24h"))
    buy_ten(cluster, client)
    paid = patiently(client.pay_debt, later.id, "0.25")
    assert (paid.seizure.lien, paid.seizure.value, paid.owed) == (
        later.id,
        Decimal("0.25"),
        Decimal("0.2"),
    )
    told = client.explain(paid.seizure.id)
    steps = {it.what: it.result for it in told.steps}
    assert (told.seizure, steps["Equity"], steps["Debt"]) == (
        paid.seizure,
        Decimal("244.55"),
        Decimal("0.45"),
    )


def test_all_liens_are_extended_and_released_and_the_statement_adds_up(cluster: Cluster) -> None:
    _, client = cluster.trader(free=100)
    liens = [client.lock("SALT", 10, life) for life in ("2h", "3h", "48h")]
    client.wait_for_credit(liens[-1])
    [totals] = client.collateral().totals
    assert (totals.liens, totals.free, totals.locked, totals.credit) == (3, 70, 30, Decimal("29.4"))
    extended = client.extend_all("24h")
    assert (set(extended.done), extended.failed) == ({liens[0].id, liens[1].id}, {})

    def lines(**period: date | int) -> list[tuple[str, str, str]]:
        rows = csv.DictReader(client.statement(collateral=True, **period).splitlines())
        return [(it["kind"], it["free"], it["locked"]) for it in rows]

    rows = list(csv.DictReader(client.statement(collateral=True).splitlines()))
    middle = datetime.fromisoformat(rows[-2]["time"]) + timedelta(microseconds=1)
    assert list(client.release_all(seize_max=0).done.values()) == [10, 10, 10]
    eventually(lambda: not client.collateral().liens)
    releases = [("release", "80", "20"), ("release", "90", "10"), ("release", "100", "0")]
    assert lines(since=middle) == [("opening", "70", "30"), *releases, ("closing", "100", "0")]
    assert lines(since=date(2020, 1, 1), until=middle)[-1] == ("closing", "70", "30")
    with pytest.raises(Refused, match="is after"):
        lines(since=datetime.now(UTC), until=0)


def test_a_keeper_signs_for_its_owner_until_it_is_revoked(cluster: Cluster) -> None:
    (owner, client), key = cluster.trader(free=100), SecretKey.generate()
    keeper = cluster.client(key, account=owner.public)
    client.approve_keeper(key.public, "SALT", 30, lien_life_max="6h")
    lien = keeper.top_up(keeper.lock("SALT", 10, "2h").id, 15)
    assert (lien.owner, lien.remaining, client.collateral().keepers[0].budget) == (
        owner.public,
        25,
        5,
    )
    with pytest.raises(Refused, match="may lock 5 more"):
        keeper.top_up(lien.id, 6)
    with pytest.raises(ValueError, match="only the owner"):
        keeper.release_all()
    client.revoke_keeper("SALT")
    with pytest.raises(Refused, match="may not"):
        keeper.extend(lien.id, "6h")


def test_the_keeper_renews_a_lien_and_tops_up_margin_once(cluster: Cluster, tmp_path: Path) -> None:
    key, client = cluster.trader(free=1_000, locked=120, life="2h")
    buy_ten(cluster, client)
    approve(client, tmp_path, 1_000)

    def healthy_run() -> tuple[int, str] | None:
        ran = run_keeper(cluster, tmp_path, key)
        return ran if ran[0] == 0 else None

    eventually(healthy_run)
    assert eventually(healthy_run) == (0, "")

    # Equity was 117.60 less a fee of 0.45, and the keeper wants three times the 50 of maintenance.
    eventually(lambda: client.margin().equity >= 150)
    [it] = client.collateral().liens
    assert it.lien and it.lien.locked == Decimal("153.520409")
    assert it.time_left and it.time_left > timedelta(hours=23)


def test_the_keeper_tops_up_from_another_ledger_while_one_is_dark(
    cluster: Cluster, tmp_path: Path
) -> None:
    key, client = cluster.trader(free=1_000)
    cluster.mint("FERRO", key, 150)
    client.wait_for_credit(client.lock("FERRO", 150, "24h"))
    buy_ten(cluster, client)
    approve(client, tmp_path, 1_000)
    with cluster.paused(*cluster.replicas("ferrow")):
        status, printed = run_keeper(cluster, tmp_path, key)
    cluster.wait_until_healthy()

    # Equity was 120 less a fee of 0.45, which is 30.45 short of 150.
    assert "Added 31.071429 SALT" in printed
    assert (status, "ferrow does not answer, so its liens are left alone" in printed) == (4, True)
    eventually(lambda: client.margin().equity == 150)


def test_with_the_venue_down_free_funds_move_and_the_keeper_renews_nothing(
    cluster: Cluster, tmp_path: Path
) -> None:
    key, client = cluster.trader(free=10, locked=100, life="2h")
    (friend_key, friend), [before] = cluster.trader(), client.collateral().liens
    approve(client, tmp_path, 5)
    with cluster.paused(*cluster.replicas("tidewater")):
        for deployment, amount in [(None, 1), (cluster.folder / "deployment.toml", 2)]:
            cluster.client(key, deployment=deployment).transfer("SALT", friend_key.public, amount)
        assert [it.free for it in friend.collateral().free] == [3]
        status, printed = run_keeper(cluster, tmp_path, key)
        closing = client.statement(collateral=True).splitlines()[-1]
    cluster.wait_until_healthy()
    assert (status, "the last lien returns by itself in 1day 1h" in printed) == (1, True)
    assert ",closing,SALT,,,7,100," in closing
    assert [it.lien for it in client.collateral().liens] == [before.lien]


def test_an_unknown_kind_of_order_is_named_and_a_cap_is_a_number(cluster: Cluster) -> None:
    with pytest.raises(ValueError, match="no kind 'fill_or_kill'; choose from limit"):
        orders.place(0, "buy", 1, 100, kind="fill_or_kill")  # type: ignore[arg-type]
    assert isinstance(cluster.client().market("BTC").open_interest_cap, Decimal)


@pytest.mark.parametrize(
    ("ledger", "kind"), [(0, "unacknowledged"), (1, "unacknowledged"), (1, "ledger")]
)
def test_a_ledger_has_an_error_if_any_of_its_reads_is_withheld(cluster, monkeypatch, ledger, kind):
    key, _ = cluster.trader(free=7)
    client, once = cluster.client(key, deployment=cluster.fingerprint()), Reads.once

    async def withholding(self, url, id, query, *more):
        if (id, query["type"]) == (ledger, kind) and query.get("peer") != 2:
            raise Refused({"code": "malformed"})
        return await once(self, url, id, query, *more)

    monkeypatch.setattr(Reads, "once", withholding)
    assert "malformed" in client.collateral().ledgers[ledger].error
