"""A ledger's clock that is ahead is believed only as far as its replicas have signed for it."""

import asyncio
import json
import time
import tomllib
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

import signer
from conftest import ROOT
from stand_in import BOB, FILE, KEY
from tidewater import Client, FalseAnswer, clocks
from tidewater.deployment import Deployment
from tidewater.proofs import reads, statement
from tidewater.proofs.reader import Reader
from tidewater.transport import Transport

VECTORS = json.loads((ROOT / "docs/proof-vectors.json").read_text())
PROOF = next(it["proof"] for it in VECTORS["proofs"] if it["verdict"] == "new")
NOW = PROOF["certificate"]["checkpoint"]["stamp"]
STATES = json.loads((ROOT / "docs/state-vectors.json").read_text())
DEPLOYMENT = Deployment.model_validate(tomllib.loads(STATES["deployment"]))
SECOND = 10**6
ALLOWANCE = 5 * SECOND


@pytest.fixture(autouse=True)
def slow_clock(monkeypatch):
    """This machine's clock says 1970, so that every ledger is ahead of it."""
    monkeypatch.setattr(clocks, "time", SimpleNamespace(monotonic=time.monotonic, time_ns=int))


@pytest.fixture
def transfer(gateway, file, monkeypatch):
    keys = json.dumps(VECTORS["ledgers"][1]["link_keys"])
    file.write_text(FILE.replace('name = "saltmarsh"', f"link_keys = {keys}"))

    gateway.answers["/v1/ledgers/1/versions"] = {
        "at": {"stamp": 0, "term": 1},
        "value": {"active": 7},
    }

    def transfer():
        gateway.answers |= {
            "/v1/ledgers/1/clock": {"now": NOW},
            "/v1/lanes/1/0/0/proofs": {"proofs": [PROOF]},
            f"/v1/ledgers/1/state?from=0&owner={reads.NOBODY}": (200, {}, b""),
        }
        with Client(gateway.url, KEY, deployment=file, deadline="60s", patience=0) as client:
            client.transfer("SALT", BOB, 7)

    monkeypatch.setattr(reads, "_now", int)
    return transfer


def test_a_checkpoint_proves_no_clock_since_its_keys_may_be_retired(gateway, transfer):
    with pytest.raises(FalseAnswer, match="no signature proves it"):
        transfer()
    assert gateway.commands == []


def test_a_certified_state_proves_a_clock_only_up_to_its_stamp(cluster, monkeypatch):
    key, _ = cluster.trader(free=7)
    monkeypatch.setattr(clocks, "_signed_stamp", AsyncMock(side_effect=TimeoutError))
    monkeypatch.setattr(clocks, "ANSWER_SECONDS", 60)
    file = cluster.folder / "deployment.toml"
    options = {"deployment": file, "proof_age_max": "2m", "clock_skew_max": "2m"}
    cluster.client(key, **options).transfer("SALT", BOB, 1)
    reader = cluster.client(key, **options)
    honest = Transport.json

    async def an_hour_ahead(self, path, *more, **named):
        answer = await honest(self, path, *more, **named)
        return answer + 3_600 * 10**6 if path.endswith("/clock") else answer

    monkeypatch.setattr(Transport, "json", an_hour_ahead)
    with pytest.raises(FalseAnswer, match="no signature proves it"):
        reader.transfer("SALT", BOB, 1)


@pytest.fixture
def venue(monkeypatch):
    """The venue's published state, and a gateway that has its witnesses. No time passes."""
    proofs, read_proof = {}, statement.read_proof

    def read_and_keep(reader):
        start = reader.at
        state, trees = read_proof(reader)
        proofs[state.ledger] = reader.since(start)
        return state, trees

    monkeypatch.setattr(statement, "read_proof", read_and_keep)
    statement.Check(Reader(bytes.fromhex(STATES["statements"][0]["bytes"])), DEPLOYMENT)
    state, _ = read_proof(Reader(proofs[0]))
    monkeypatch.setattr(reads, "read_trees", lambda *_: [])  # A short statement has no records.
    monkeypatch.setattr(reads, "_now", lambda: state.time)
    monkeypatch.setattr(clocks, "uptime", float)
    monkeypatch.setattr(clocks, "ANSWER_SECONDS", None)

    def believe(now, proof):
        answers = {f"/v1/ledgers/{id}/state": it for id, it in (proofs | {0: proof}).items()}
        call = AsyncMock(side_effect=lambda path, *_, **__: answers[path.partition("?")[0]])
        transport = SimpleNamespace(json=AsyncMock(return_value=now), call=call)
        file = AsyncMock(return_value=SimpleNamespace(deployment=DEPLOYMENT))
        proven = reads.ProvenReads(transport, SimpleNamespace(file=file), 10 * SECOND)
        return asyncio.run(clocks.Clocks(transport, None, proven, ALLOWANCE).of(0)).stamp

    signatures = [bytes([seat]) + signature for seat, signature in state._attestations]
    return SimpleNamespace(
        stamp=state.block.stamp, proof=proofs[0], signatures=signatures, believe=believe
    )


@pytest.mark.parametrize("excess", [1, SECOND])
def test_a_state_proves_no_lead_past_the_allowance(venue, excess):
    most = venue.stamp + ALLOWANCE
    assert venue.believe(most, venue.proof) == most
    with pytest.raises(FalseAnswer, match="no signature proves it"):
        venue.believe(most + excess, venue.proof)


def test_a_state_whose_stamp_was_raised_proves_no_clock(venue):
    signed, raised = ((venue.stamp + more).to_bytes(8, "little") for more in (0, 1))
    with pytest.raises(FalseAnswer, match="no signature proves it"):
        venue.believe(venue.stamp + 1, venue.proof.replace(signed, raised, 1))


def test_a_state_with_two_signatures_proves_no_clock(venue):
    three, two = (n.to_bytes(4, "little") + b"".join(venue.signatures[:n]) for n in (3, 2))
    with pytest.raises(FalseAnswer, match="no signature proves it"):
        venue.believe(venue.stamp, venue.proof.replace(three, two))


def test_a_true_lead_is_believed_on_a_replicas_signature(gateway, transfer, file):
    replica, stranger = signer.REPLICAS[0], signer.STRANGER

    def transfer_on_the_word_of(key, signed_stamp, said_stamp):
        def sign(*asked):
            answer = signer.read(*asked, key)
            return answer | {"text": answer["text"].replace(str(signed_stamp), str(said_stamp))}

        gateway.answers["/v1/ledgers/1/versions"]["at"]["stamp"] = signed_stamp
        gateway.sign_read = sign
        transfer()

    now, old = NOW, NOW - 60_000_000
    for false in [(stranger, now, now), (replica, old, now), (replica, old, old)]:
        with pytest.raises(FalseAnswer):
            transfer_on_the_word_of(*false)
    transfer_on_the_word_of(replica, now, now)
    assert len(gateway.commands) == 1
