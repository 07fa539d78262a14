"""A ledger's clock that is ahead is believed only as far as its replicas have signed for it."""

import json
import time
from types import SimpleNamespace

import pytest
from nacl.signing import SigningKey

from conftest import ROOT
from stand_in import BOB, FILE, ID, KEY
from tidewater import Client, FalseAnswer, clocks
from tidewater.encoding import outcome_bytes
from tidewater.outcomes import Outcomes
from tidewater.proofs import reads
from tidewater.transport import Transport

VECTORS = json.loads((ROOT / "docs/proof-vectors.json").read_text())
PROOF = next(it["proof"] for it in VECTORS["proofs"] if it["verdict"] == "new")
NOW = PROOF["certificate"]["checkpoint"]["stamp"]


@pytest.fixture(autouse=True)
def slow_clock(monkeypatch):
    """This machine's clock says 1970, so that every ledger is ahead of it."""
    monkeypatch.setattr(clocks, "time", SimpleNamespace(monotonic=time.monotonic, time_ns=int))


@pytest.fixture
def transfer(gateway, file, monkeypatch):
    keys = json.dumps(VECTORS["ledgers"][1]["link_keys"])
    file.write_text(FILE.replace('name = "saltmarsh"', f"link_keys = {keys}"))

    def transfer():
        gateway.answers |= {
            "/v1/ledgers/1/clock": {"now": NOW},
            "/v1/lanes/1/0/0/proofs": {"proofs": [PROOF]},
            f"/v1/ledgers/1/state?from=0&owner={reads.NOBODY}": (200, {}, b""),
        }
        with Client(gateway.url, KEY, deployment=file, deadline="60s") as client:
            client.transfer("SALT", BOB, 7)

    monkeypatch.setattr(reads, "_now", int)
    return transfer


def test_a_checkpoint_proves_no_clock_since_its_keys_may_be_retired(gateway, transfer):
    with pytest.raises(FalseAnswer, match="no signature proves it"):
        transfer()
    assert gateway.commands == []


def test_a_certified_state_proves_a_clock_only_up_to_its_stamp(cluster, monkeypatch):
    key, _ = cluster.trader(free=7)
    monkeypatch.setattr(Outcomes, "can_check", lambda *_: False)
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


def test_a_true_lead_is_believed_on_a_replicas_signature(gateway, transfer, file):
    replica, stranger = SigningKey(bytes([1] * 32)), SigningKey(bytes([2] * 32))
    listed = f'replica = [{{ identity = "{bytes(replica.verify_key).hex()}" }}], link_keys'
    file.write_text(file.read_text().replace("link_keys", listed))

    def transfer_on_the_word_of(key, signed_stamp, said_stamp):
        nothing = {"signer": "0" * 64, "request": "0" * 32, "deadline": 0, "digest": "0" * 64}
        signature = key.sign(outcome_bytes(ID, 1, nothing, signed_stamp, "null")).signature
        said = {"stamp": said_stamp, "receipt": "null", "replica": bytes(key.verify_key).hex()}
        gateway.answers["/v1/ledgers/1/outcome"] = {**said, "signature": signature.hex()}
        transfer()

    now, old = NOW, NOW - 60_000_000
    for false in [(stranger, now, now), (replica, old, now), (replica, old, old)]:
        with pytest.raises(FalseAnswer):
            transfer_on_the_word_of(*false)
    transfer_on_the_word_of(replica, now, now)
    assert len(gateway.commands) == 1
