"""A ledger's clock that is ahead is believed only as far as its replicas have signed for it."""

import json
import time
from types import SimpleNamespace

import pytest

from conftest import ROOT
from stand_in import BOB, FILE, ID, KEY
from tidewater import Client, FalseAnswer, clocks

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


@pytest.mark.xfail(strict=True, raises=FalseAnswer, reason="only the file has keys to check with")
def test_a_true_lead_is_believed_with_only_the_deployments_id(gateway, transfer):
    transfer(TRUE[0], deployment=ID)


@pytest.mark.xfail(strict=True, raises=FalseAnswer, reason="no handover leads to a repair's keys")
def test_a_true_lead_is_believed_once_every_link_has_been_repaired(gateway, transfer):
    transfer(TRUE[-1], handovers=[])
