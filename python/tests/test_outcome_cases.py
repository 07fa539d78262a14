"""The table of outcomes that the Rust and TypeScript clients pass too."""

import hashlib
import json

import pytest

import signer
from conftest import ROOT
from stand_in import ID, KEY
from tidewater import Client, OutcomeUnknown, Refused
from tidewater.encoding import command_id_bytes, outcome_bytes, revoked_bytes, signing_bytes

TABLE = json.loads((ROOT / "docs/outcome-cases.json").read_text())
SIGNERS = {
    "replica": [signer.REPLICAS[0]],
    "stranger": [signer.STRANGER],
    "forger": [signer.STRANGER, signer.REPLICAS[0]],
}
SIGNERS |= {"signed": [], "borrowed": [], "forged": SIGNERS["forger"]}


def answer(name, command=None):
    how, _, name = name.rpartition(" ")
    if how:
        command = command | {"request": "0" * 32} if how == "borrowed" else command
        return 200, {}, json.dumps(signer.result(command, body(name), *SIGNERS[how])).encode()
    if name == "lost":
        return 200, {"Content-Length": 1}, b""
    return TABLE["answers"][name]["status"], {}, json.dumps(body(name)).encode()


def body(name):
    return name and TABLE["answers"][name]["body"]


def id_of(command):
    return {**command, "digest": hashlib.sha256(signing_bytes(command)).hexdigest()}


def signed(by, content):
    return signer.signature(content, *SIGNERS[by])


def signed_outcome(command, by, receipt):
    text = json.dumps(body(receipt))
    return {"stamp": 1, "receipt": text} | signed(by, outcome_bytes(ID, 0, id_of(command), 1, text))


def signed_lists(command, by, names):
    id = id_of(command) | ({"request": "0" * 32} if names == "another" else {})
    orders = [hashlib.sha256(command_id_bytes(id)).hexdigest()]
    return {"lists": [{"orders": orders} | signed(by, revoked_bytes(ID, orders))]}


def outcome_of(call):
    try:
        done = call()
    except Refused as refusal:
        return refusal.code
    except OutcomeUnknown:
        return "unknown"
    return next(name for name in TABLE["answers"] if body(name).get("done") == done)


@pytest.mark.parametrize("case", TABLE["cases"], ids=lambda it: it["name"])
def test_outcome(case, gateway, file):
    copies, action = gateway.commands, TABLE["actions"][case["action"]]
    gateway.answers["/v1/commands"] = lambda: answer(case["answers"][: len(copies)][-1], copies[0])
    gateway.answers["/v1/ledgers/0/outcome"] = lambda: (
        signed_outcome(copies[0], **case["signed"]) if "signed" in case else answer("unavailable")
    )
    if "revoked" in case:
        gateway.answers["/v1/revoke"] = lambda: signed_lists(copies[0], **case["revoked"])
    gateway.answers["/v1/ledgers/0/versions"]["value"]["active"] = case.get("version", 4)
    # Only where the client is meant to give up does its patience run out.
    patience = 1 if case["outcome"] == "unknown" or case["copies"] is None else 60
    options = {"deployment": file, "patience": patience, "trusts_gateway": "trusted" in case}
    with Client(gateway.url, KEY, **options) as client:
        if "saved" in case:
            assert outcome_of(lambda: client.resend(client.sign(0, action))) == case["outcome"]
        else:
            assert outcome_of(lambda: client.execute(0, action)) == case["outcome"]
    assert copies == [copies[0]] * (case["copies"] or len(copies))
    if "barrier" in case:
        first, *barriers = (int(it["request"][:16], 16) for it in [copies[0], *gateway.barriers])
        assert barriers == [first + 1] * case["barrier"]


def test_a_gateway_that_lets_a_cancel_pass_an_order_is_left(start_gateway, file):
    first, second = start_gateway(), start_gateway()
    first.answers["/v1/commands"] = answer("barred")
    second.answers["/v1/commands"] = answer("placed")
    with Client([first.url, second.url], KEY, deployment=file, trusts_gateway=True) as client:
        told = [outcome_of(lambda: client.execute(0, TABLE["actions"]["order"])) for _ in range(2)]
    assert told == ["overloaded", "placed"]


def test_a_gateway_is_kept_when_its_leader_signs_that_it_shed_an_order(start_gateway, file):
    first, second = start_gateway(), start_gateway()
    first.answers["/v1/commands"] = lambda: answer("signed revoked", first.commands[-1])
    second.answers["/v1/commands"] = lambda: answer("signed placed", second.commands[-1])
    with Client([first.url, second.url], KEY, deployment=file) as client:
        told = [outcome_of(lambda: client.execute(0, TABLE["actions"]["order"])) for _ in range(2)]
    assert told == ["overloaded", "overloaded"]
