"""The verifier of statements against the published vectors, and proven reads from a cluster."""

import asyncio
import json
import subprocess
import sys
import tomllib
import urllib.error
import urllib.request
from decimal import Decimal
from pathlib import Path
from types import SimpleNamespace

import pytest

from conftest import PROGRAM, ROOT, Cluster, eventually, patiently
from stand_in import ID
from tidewater import FalseAnswer, SecretKey, orders
from tidewater.deployment import Deployment
from tidewater.proofs import Report, reads, verify_statement
from tidewater.proofs.reader import Reader
from tidewater.proofs.reads import ProvenReads
from tidewater.proofs.statement import Check

VECTORS = json.loads((ROOT / "docs/state-vectors.json").read_text())
DEPLOYMENT = Deployment.model_validate(tomllib.loads(VECTORS["deployment"]))


def assert_same(report: Report, expected: dict) -> None:
    """Python's report on an account has more of its figures, and its own words."""
    found = report.model_dump(mode="json", exclude={"problems"})
    if found["account"]:
        found["account"] = {name: found["account"][name] for name in expected["account"]}
    assert found == {name: expected[name] for name in found}


@pytest.mark.parametrize("vector", VECTORS["statements"], ids=lambda it: it["name"])
def test_each_published_statement_has_its_published_report(vector: dict) -> None:
    statement = bytes.fromhex(vector["bytes"])
    if vector["report"]:
        assert_same(verify_statement(statement, DEPLOYMENT), vector["report"])
    else:
        with pytest.raises(FalseAnswer):
            verify_statement(statement, DEPLOYMENT)


@pytest.mark.parametrize("number", [2, 6])
def test_a_changed_byte_is_refused_or_changes_nothing(number: int) -> None:
    statement = bytes.fromhex(VECTORS["statements"][number]["bytes"])
    honest, refused = verify_statement(statement, DEPLOYMENT), 0
    places = range(0, len(statement), 7)
    for place in places:
        changed = bytearray(statement)
        changed[place] ^= 1 << place % 8
        try:
            assert verify_statement(bytes(changed), DEPLOYMENT) == honest, place
        except FalseAnswer:
            refused += 1
    assert refused > 0.99 * len(places)


def replaying(number: int, age: int, monkeypatch) -> ProvenReads:
    """A reader whose gateway always gives one published statement, which is `age` seconds old."""
    vector = VECTORS["statements"][number]

    async def call(*_, **__) -> bytes:
        return bytes.fromhex(vector["bytes"])

    async def file() -> SimpleNamespace:
        return SimpleNamespace(deployment=DEPLOYMENT)

    monkeypatch.setattr(reads, "_now", lambda: vector["report"]["as_of"] + age * 10**6)
    return ProvenReads(SimpleNamespace(call=call), SimpleNamespace(file=file), 10 * 10**6)


def venue_of(number: int):
    return Check(Reader(bytes.fromhex(VECTORS["statements"][number]["bytes"])), DEPLOYMENT).venue


def test_a_gateway_cannot_replay_an_old_statement(monkeypatch) -> None:
    assert asyncio.run(replaying(0, 20, monkeypatch).backing(False, None)).verdict == "backed"
    for age, why in ((3_600, r"3\d{3}\.\d s old"), (-60, "dated ahead")):
        with pytest.raises(FalseAnswer, match=why):
            asyncio.run(replaying(0, age, monkeypatch).backing(False, None))


def test_later_keys_outdate_a_statement_and_a_read_that_was_under_way(monkeypatch) -> None:
    reader, founding, later = replaying(0, 1, monkeypatch), venue_of(0), venue_of(6)

    async def answer_late(state, earliest: int) -> int:
        if state is founding:
            await reader._confirm_keys(later)
        return earliest

    monkeypatch.setattr(reader, "_ask_witnesses", answer_late)
    for read in (reader._confirm_keys(founding), reader.backing(False, None)):
        with pytest.raises(FalseAnswer, match="later keys"):
            asyncio.run(read)


def test_a_statement_from_before_a_change_of_keys_is_asked_for_again(monkeypatch) -> None:
    reader, answers = replaying(6, 1, monkeypatch), [6, 2]

    async def confirm(_, earliest: int) -> int:
        return earliest

    async def get(_: str) -> bytes:
        return bytes.fromhex(VECTORS["statements"][answers.pop()]["bytes"])

    monkeypatch.setattr(reader, "_ask_witnesses", confirm)
    monkeypatch.setattr(reader, "_get", get)
    asyncio.run(reader._confirm_keys(venue_of(6)))
    assert asyncio.run(reader.backing(True, None)).verdict == "backed"
    assert answers == []


@pytest.mark.parametrize(
    ("numbers", "verdict"), [([13, 0], "backed"), ([13] * (reads.TRIES + 1), "unproven")]
)
def test_a_statement_from_before_its_links_were_fresh_is_asked_for_again(
    numbers: list[int], verdict: str, monkeypatch
) -> None:
    reader, answers = replaying(13, 1, monkeypatch), list(numbers)

    async def get(_: str) -> bytes:
        return bytes.fromhex(VECTORS["statements"][answers.pop(0)]["bytes"])

    monkeypatch.setattr(reader, "_get", get)
    monkeypatch.setattr(reads, "SHARED_SECONDS", 0)
    assert (asyncio.run(reader.backing(False, None)).verdict, answers) == (verdict, [])


def test_only_a_repair_after_a_restore_may_use_an_epoch_again(monkeypatch) -> None:
    reader, lost, new = replaying(11, 1, monkeypatch), venue_of(11), venue_of(11)

    async def confirm(_, earliest: int) -> int:
        return earliest

    def read(state, restored: int, deadline: int) -> None:
        state.restored, state.lineage.repair[-1].deadline = restored, deadline
        asyncio.run(reader._confirm_keys(state))

    monkeypatch.setattr(reader, "_ask_witnesses", confirm)
    before, after = lost.time - 1, lost.time + 1
    new.keys = [tuple(reversed(keys)) for keys in lost.keys]
    read(lost, before, before)
    for dates in [(before, after), (after, before)]:
        with pytest.raises(FalseAnswer, match="later keys"):
            read(new, *dates)
    read(new, after, after)
    with pytest.raises(FalseAnswer, match="later keys"):
        read(lost, after, after)


def test_a_dark_ledger_may_have_keys_from_before_another_links_repair() -> None:
    check = Check(Reader(bytes.fromhex(VECTORS["statements"][11]["bytes"])), DEPLOYMENT)
    witness = check.latest[2]
    check.venue.links[1].frozen, witness.links[0].frozen, witness.links[0].lag = False, False, 0
    with pytest.raises(FalseAnswer, match="other keys"):
        check.venue.confirmed_at(witness)
    witness.links[0].lag += 60 * 10**6
    assert check.venue.confirmed_at(witness) is None


def test_known_keys_are_taken_only_while_a_linked_ledger_has_recent_news(monkeypatch) -> None:
    reader = replaying(0, 1, monkeypatch)
    check = Check(Reader(bytes.fromhex(VECTORS["statements"][0]["bytes"])), DEPLOYMENT)
    witness, minute = check.latest[1], 60 * 10**6

    async def state_of(_: int):
        return witness, []

    monkeypatch.setattr(reader, "_state", state_of)
    monkeypatch.setattr(reads, "_now", lambda: witness.time)
    asyncio.run(reader._confirm_keys(check.venue))
    witness.time += minute
    witness.links[0].lag += minute
    with pytest.raises(FalseAnswer, match="recent news"):
        asyncio.run(reader._confirm_keys(check.venue))
    witness.links[0].lag -= minute
    asyncio.run(reader._confirm_keys(check.venue))


def test_an_answer_that_never_ends_is_refused(monkeypatch) -> None:
    async def for_ever():
        while True:
            yield bytes(1_000)

    monkeypatch.setattr(reads, "BYTES_MAX", 10_000)
    with pytest.raises(FalseAnswer, match="larger"):
        asyncio.run(reads._body("", SimpleNamespace(content=SimpleNamespace(iter_any=for_ever))))


def test_proven_reads_agree_with_the_ledgers_and_show_absence(cluster: Cluster) -> None:
    (key, client), (_, other) = cluster.trader(free=7, locked=500), cluster.trader(locked=500)
    patiently(other.order, orders.place(0, "sell", 10, 100))
    patiently(client.order, orders.place(0, "buy", 10))
    reader = cluster.client(key, deployment=cluster.folder / "deployment.toml", proof_age_max="2m")

    proven = eventually(lambda: (it := reader.proven_account()).value.positions and it)
    assert [it.size for it in proven.value.positions] == [10]
    assert proven.value.maintenance == Decimal(50)
    assert [it.lien for it in proven.value.claims] == [it.lien for it in client.account().claims]
    holdings = reader.proven_holdings("saltmarsh", since=proven.at.stamp).value
    assert ([it.free for it in holdings.balances], [it.locked for it in holdings.liens]) == (
        [7],
        [500],
    )

    nobody = SecretKey.generate().public
    assert reader.proven_account(nobody).value.claims == []
    assert reader.proven_holdings(1, nobody).value.balances == []
    report = eventually(
        lambda: (it := reader.backing(account=key.public)).verdict == "backed" and it
    )
    assert report.account and report.account.key == key.public
    with pytest.raises(ValueError, match="deployment"):
        cluster.client(key, deployment=ID, trusts_gateway=True).proven_account()


def test_a_gateway_cannot_change_a_proof_or_replay_one(cluster: Cluster, monkeypatch) -> None:
    key, _ = cluster.trader(free=7)
    reader = cluster.client(key, deployment=cluster.folder / "deployment.toml", proof_age_max="2m")
    answers, honest = [], ProvenReads._get

    async def keep(self: ProvenReads, path: str) -> bytes:
        answer = await honest(self, path)
        answers.extend([answer] if "owner" in path else [])
        return answer

    monkeypatch.setattr(ProvenReads, "_get", keep)
    proven = eventually(lambda: (it := reader.proven_holdings(1)).value.balances and it)

    def refusal(answer: bytes, **options) -> str:
        async def lie(self: ProvenReads, path: str) -> bytes:
            return answer if "owner" in path else await honest(self, path)

        monkeypatch.setattr(ProvenReads, "_get", lie)
        with pytest.raises(FalseAnswer) as raised:
            reader.proven_holdings(1, **options)
        return str(raised.value)

    seven, more = (b"\3" + (it * 10**6).to_bytes(3, "little") for it in (7, 8))
    assert "root" in refusal(answers[-1].replace(seven, more))
    assert "earlier state" in refusal(answers[-1], since=proven.at.stamp + 1)


def test_both_verifiers_give_one_report_on_a_live_statement(
    cluster: Cluster, tmp_path: Path
) -> None:
    cluster.trader(locked=500)
    file, deployment = tmp_path / "full.backing", cluster.folder / "deployment.toml"
    export = [PROGRAM, "backing", "export", file, "--full", "--json", "--deployment", deployment]
    printed = eventually(lambda: subprocess.run(export, capture_output=True).stdout)
    assert_same(verify_statement(file.read_bytes(), deployment), json.loads(printed))
    ran = subprocess.run(
        [sys.executable, "-m", "tidewater.proofs", file, deployment], capture_output=True
    )
    assert json.loads(ran.stdout)["as_of"] == json.loads(printed)["as_of"]


def test_a_state_from_the_far_future_is_refused_and_not_awaited(cluster):
    with pytest.raises(urllib.error.HTTPError) as refused:
        urllib.request.urlopen(f"{cluster.url}/v1/ledgers/0/state?from={2**52}")
    assert refused.value.code == 400
    assert "more than a minute" in json.load(refused.value)["error"]["message"]
