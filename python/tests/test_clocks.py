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

VECTORS = json.loads((ROOT / "docs/proof-vectors.json").read_text())
PROOFS = [(it["verdict"], it["proof"]) for it in VECTORS["proofs"]]
TRUE = [proof for verdict, proof in PROOFS if verdict == "new"]


def checkpoint(proof):
    return proof["certificate"]["checkpoint"]


@pytest.fixture(autouse=True)
def slow_clock(monkeypatch):
    """This machine's clock says 1970, so that every ledger is ahead of it."""
    monkeypatch.setattr(clocks, "time", SimpleNamespace(monotonic=time.monotonic, time_ns=int))


@pytest.fixture
def transfer(gateway, file):
    keys = json.dumps(VECTORS["ledgers"][1]["link_keys"])
    file.write_text(FILE.replace('name = "saltmarsh"', f"link_keys = {keys}"))

    def transfer(proof, beyond=0, handovers=TRUE, deployment=file):
        chain = [it["certificate"] for it in handovers if checkpoint(it)["next_keys"]]
        gateway.answers |= {
            "/v1/ledgers/1/clock": {"now": checkpoint(proof)["stamp"] + beyond},
            "/v1/lanes/1/0/0/proofs": {"proofs": [proof]},
            "/v1/ledgers/1/links/0/handovers": {"value": chain},
        }
        with Client(gateway.url, KEY, deployment=deployment, deadline="60s") as client:
            client.transfer("SALT", BOB, 7)

    return transfer


def test_a_clock_that_a_checkpoint_proves_is_believed_across_a_change_of_keys(gateway, transfer):
    assert {checkpoint(it)["epoch"] for it in TRUE} == {0, 1}
    for proof in TRUE:
        transfer(proof)
    assert len(gateway.commands) == len(TRUE)


def test_a_forged_or_old_checkpoint_proves_no_clock(gateway, transfer):
    moved = json.loads(json.dumps(TRUE[0]))
    checkpoint(moved)["stamp"] += 1
    false = [(proof,) for verdict, proof in PROOFS if verdict == "no_quorum"]
    for arguments in [*false, (moved,), (PROOFS[0][1],), (TRUE[0], 6_000_000), (TRUE[-1], 0, [])]:
        with pytest.raises(FalseAnswer, match="no checkpoint proves it"):
            transfer(*arguments)
    assert gateway.commands == []


def test_a_true_lead_is_believed_once_every_link_has_been_repaired(gateway, transfer, file):
    """No handover leads to a repair's keys, so it takes a replica's own signature."""
    replica, stranger = SigningKey(bytes([1] * 32)), SigningKey(bytes([2] * 32))
    listed = f'replica = [{{ identity = "{bytes(replica.verify_key).hex()}" }}], link_keys'
    file.write_text(file.read_text().replace("link_keys", listed))
    now = checkpoint(TRUE[-1])["stamp"]

    def transfer_on_the_word_of(key, signed_stamp, said_stamp):
        nothing = {"signer": "0" * 64, "request": "0" * 32, "deadline": 0, "digest": "0" * 64}
        signature = key.sign(outcome_bytes(ID, 1, nothing, signed_stamp, "null")).signature
        said = {"stamp": said_stamp, "receipt": "null", "replica": bytes(key.verify_key).hex()}
        gateway.answers["/v1/ledgers/1/outcome"] = {**said, "signature": signature.hex()}
        transfer(TRUE[-1], handovers=[])

    old = now - 60_000_000
    for false in [(stranger, now, now), (replica, old, now), (replica, old, old)]:
        with pytest.raises(FalseAnswer):
            transfer_on_the_word_of(*false)
    transfer_on_the_word_of(replica, now, now)
    assert len(gateway.commands) == 1
