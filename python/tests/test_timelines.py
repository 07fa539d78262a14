"""Whatever could do harm after a restore names the timeline before it."""

import json

import pytest

from conftest import ROOT
from stand_in import BOB, KEY
from tidewater import Client, OutcomeUnknown, Refused, timelines

TABLE = json.loads((ROOT / "docs/timeline-cases.json").read_text())


def show(gateway, ledger, version, term, restored_at=None):
    restores = [] if restored_at is None else [{"kept": 0, "stamp": restored_at}]
    versions = {"at": {"term": term, "stamp": 1}, "value": {"active": version}}
    gateway.answers[f"/v1/ledgers/{ledger}/versions"] = versions
    gateway.answers[f"/v1/ledgers/{ledger}/ledger"] = {"value": {"restores": restores}}


@pytest.mark.parametrize("case", TABLE["cases"], ids=lambda it: it["name"])
def test_request_id(case, gateway, file):
    show(gateway, 0, case["version"], case["term"], case["restored_at"])
    with Client(gateway.url, KEY, deployment=file) as client:
        request = client.sign(0, TABLE["actions"][case["action"]])["command"]["request"]
    assert len(request) == 32
    if case["ending"]:
        assert request.endswith(case["ending"])
    else:
        assert b"saved:".hex() not in request and b"term".hex() not in request


def test_a_restore_costs_one_unknown_outcome_or_none_after_a_pause(gateway, file, monkeypatch):
    monkeypatch.setattr(timelines, "KEPT_SECONDS", 600)
    monkeypatch.setattr(timelines, "RENEWAL_SECONDS", 600)
    done = gateway.answers["/v1/commands"]
    with Client(gateway.url, KEY, deployment=file) as client:
        show(gateway, 1, 7, term=1)
        client.transfer("SALT", BOB, 7)
        show(gateway, 1, 7, term=2)
        gateway.answers["/v1/commands"] = {"block": 1, "error": {"code": "outcome_forgotten"}}
        with pytest.raises(OutcomeUnknown):
            client.transfer("SALT", BOB, 7)
        gateway.answers["/v1/commands"] = done
        client.transfer("SALT", BOB, 7)
        show(gateway, 1, 7, term=3)
        monkeypatch.setattr(timelines, "KEPT_SECONDS", 0)
        client.transfer("SALT", BOB, 7)
    assert [int(it["request"][-8:], 16) // 2 for it in gateway.commands] == [1, 1, 2, 3]


@pytest.mark.parametrize(("restored_at", "name"), [(None, 0), (9, 6)])
def test_a_saved_command_names_a_term_only_after_a_restore(gateway, file, restored_at, name):
    show(gateway, 0, 7, 3, restored_at)
    with Client(gateway.url, KEY, deployment=file) as client:
        request = client.draft(0, TABLE["actions"]["release"], "1h")["request"]
    assert request.endswith(f"{b'saved:'.hex()}{name:08x}")


def test_a_late_order_makes_no_later_one_wait_for_reads_that_fail(gateway, file):
    gateway.answers["/v1/commands"] = {"block": 1, "error": {"code": "deadline_passed"}}
    with Client(gateway.url, KEY, deployment=file, order_deadline="10s") as client:
        for _ in range(2):
            with pytest.raises(Refused, match="deadline_passed"):
                client.execute(0, TABLE["actions"]["order"])
            gateway.answers["/v1/ledgers/0/versions"] = 503, {}, b""
    assert len(gateway.commands) == 2
