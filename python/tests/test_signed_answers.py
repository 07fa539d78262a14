"""Which signatures count, shown with a stand-in that holds every replica's key."""

import hashlib
import json
from functools import partial

import pytest
from nacl.signing import SigningKey

import signer
from conftest import ROOT
from signer import REPLICAS, STRANGER, seats
from stand_in import ACCOUNT, ID, KEY, OPERATORS, asset
from tidewater import Client, FalseAnswer, Refused, SecretKey, Unreachable, answers, replicas
from tidewater.encoding import basis_bytes, mandate_bytes

VECTORS = json.loads((ROOT / "docs/answer-vectors.json").read_text())
MARGIN = dict.fromkeys(("cash", "balance", "credit", "equity", "maintenance", "initial", "free"), 7)
NEW = [SigningKey(bytes([n] * 32)) for n in range(40, 45)]
SUCCESSORS = [SecretKey(bytes([n] * 32)) for n in range(50, 55)]


def test_the_signed_bytes_are_those_of_the_vectors():
    subject = VECTORS["deployment"], VECTORS["ledger"]
    for it in VECTORS["reads"]:
        given = *subject, answers.Question(**it["request"]), it["answer"]
        assert answers.read_bytes(*given).hex() == it["bytes"]
        assert answers.signer_of_read(*given) == it["answer"]["replica"]
    for it in VECTORS["results"]:
        given = *subject, it["digest"], it["answer"]
        assert answers.result_bytes(*given).hex() == it["bytes"]
        assert answers.signer_of_result(*given) == it["answer"]["replica"]


@pytest.fixture
def client(gateway, file):
    gateway.answers[f"{ACCOUNT}/margin"] = {"value": MARGIN}
    with Client(gateway.url, KEY, deployment=file, patience=0) as client:
        yield client


def in_service(gateway, reader, voters, listed, mandates=()):
    gateway.sign_read = lambda *asked: signer.read(*asked, reader)
    gateway.evidence = partial(signer.evidence, voters=voters, listed=listed, mandates=mandates)


def mandate(operation, operators, basis=OPERATORS, ledger=0):
    digest = hashlib.sha256(basis_bytes([it.public for it in basis])).hexdigest()
    action = {"type": "propose", "operation": operation, "basis": digest}
    command = {"deployment": ID, "ledger": ledger, "signer": operators[0].public, "action": action}
    command |= {"request": "0" * 32, "deadline": 1}
    first, *others = (
        {"key": it.public, "signature": it._key.sign(mandate_bytes(command)).signature.hex()}
        for it in operators
    )
    return {"command": command, "signature": first["signature"], "cosignatures": others}


def replacements(operators, **terms):
    addresses = {f"{it}_address": "host:1" for it in ("peer", "client", "metrics")}
    return [
        mandate(
            {"type": "replace_replica", "replica": n, "with": it | addresses}, operators, **terms
        )
        for n, it in enumerate(seats(NEW, [1] * 5))
    ]


@pytest.mark.parametrize(
    "lie",
    [
        lambda ledger, asked, it: signer.read(ledger, asked | {"nonce": "0" * 32}, it),
        lambda ledger, asked, it: signer.read(ledger, asked | {"consistency": "committed"}, it),
        lambda ledger, asked, it: signer.read(ledger, asked | {"query": "{}"}, it),
        lambda ledger, asked, it: signer.read(ledger + 1, asked, it),
        lambda ledger, asked, it: signer.read(ledger, asked, it, deployment="08" * 16),
        lambda *asked: signer.read(*asked, STRANGER, REPLICAS[0]),
        lambda *asked: signer.read(*asked) | {"text": json.dumps({"value": MARGIN})},
        lambda *asked: signer.read(*asked) | {"path": ["00" * 32]},
        lambda *asked: signer.read(*asked) | {"signature": ["no"], "replica": None},
    ],
)
def test_a_read_that_was_signed_for_another_request_is_false(gateway, client, lie):
    assert client.margin().free == 7
    gateway.sign_read = lie
    with pytest.raises(FalseAnswer):
        client.margin()


def test_only_a_signed_refusal_of_a_read_is_a_refusal(gateway, client):
    error = {"error": {"code": "unknown_market"}}
    gateway.answers[f"{ACCOUNT}/margin"] = error
    with pytest.raises(Refused, match="unknown_market"):
        client.margin()
    for code, words in (("unknown_market", "no replica has signed"), ("no_such_route", "upgrade")):
        refusal = {"error": {"code": code}, "retry": "no"}
        gateway.answers[f"{ACCOUNT}/margin"] = 404, {}, json.dumps(refusal).encode()
        with pytest.raises(Unreachable, match=words):
            client.margin()


@pytest.mark.parametrize(
    "voters", [[STRANGER] * 5, REPLICAS[:2], REPLICAS[:2] * 2, [*REPLICAS[:2], STRANGER]]
)
def test_fewer_than_three_replicas_vouch_for_nobody(gateway, client, voters):
    in_service(gateway, STRANGER, voters, seats([STRANGER, *REPLICAS[1:]], [1, 0, 0, 0, 0]))
    with pytest.raises(Unreachable, match="no three"):
        client.margin()


def test_a_successor_is_believed_and_then_the_replica_that_it_replaced_is_not(
    gateway, client, monkeypatch
):
    assert client.margin().free == 7
    now = seats([NEW[0], *REPLICAS[1:]], [1, 0, 0, 0, 0])
    in_service(gateway, NEW[0], REPLICAS[1:4], now)
    assert client.margin().free == 7
    # Three replicas that have not heard of the change do not bring it back.
    for listed in (now, seats(REPLICAS)):
        in_service(gateway, REPLICAS[0], REPLICAS, listed)
        with pytest.raises(Unreachable, match="not in service"):
            client.margin()


def test_a_replacement_that_never_ran_is_forgotten_after_its_inquiry(gateway, client):
    in_service(gateway, REPLICAS[0], REPLICAS, seats(REPLICAS), replacements(OPERATORS[:3])[:1])
    with pytest.raises(Unreachable, match="not in service"):
        client.margin()
    in_service(gateway, REPLICAS[0], REPLICAS, seats(REPLICAS))
    assert client.margin().free == 7


def test_a_replaced_replica_is_believed_for_five_minutes_at_most(gateway, client, monkeypatch):
    assert client.margin().free == 7
    in_service(gateway, REPLICAS[0], REPLICAS[1:], seats([NEW[0], *REPLICAS[1:]], [1, 0, 0, 0, 0]))
    monkeypatch.setattr(replicas, "uptime", lambda real=replicas.uptime: real() + 301)
    with pytest.raises(Unreachable, match="not in service"):
        client.margin()


HANDOVER = {"type": "set_operators", "operators": [it.public for it in SUCCESSORS]}


@pytest.mark.parametrize(
    ("mandates", "is_believed"),
    [
        (replacements(OPERATORS[:3]), True),
        ([None, mandate(HANDOVER, OPERATORS[:3]), *replacements(SUCCESSORS[2:])], True),
        ([], False),
        (replacements(OPERATORS[:2] * 2), False),
        (replacements(SUCCESSORS[:3]), False),
        (replacements(OPERATORS[:3], ledger=1), False),
        ([mandate(HANDOVER, OPERATORS[:3]), *replacements(OPERATORS[:3])], False),
        ([mandate(HANDOVER, OPERATORS[:3], SUCCESSORS), *replacements(SUCCESSORS[:3])], False),
    ],
)
def test_once_every_replica_is_new_only_the_operators_can_say_so(
    gateway, client, mandates, is_believed
):
    in_service(gateway, NEW[0], NEW, seats(NEW, [1] * 5), mandates)
    if is_believed:
        assert client.margin().free == 7
    else:
        with pytest.raises(Unreachable, match="no three"):
            client.margin()


def test_operators_that_a_refresh_has_found_retired_name_nobody(gateway, client, file):
    keys = [it.public for it in SUCCESSORS]
    beside = file.with_suffix(".operators.toml")
    beside.write_text(f'deployment = "{ID}"\noperators = {{ tidewater = {keys} }}')
    in_service(gateway, NEW[0], NEW, seats(NEW, [1] * 5), replacements(OPERATORS[:3]))
    with pytest.raises(Unreachable, match="no three"):
        client.margin()


def test_a_ledger_that_the_file_lacks_has_the_replicas_that_the_venue_names(gateway, client):
    info = {"name": "added", "operators": [], "replica": seats(NEW)}
    gateway.answers["/v1/ledgers/0/ledger"] = {"value": {"added": [{"info": info}]}}
    gateway.answers["/v1/ledgers/2/supply"] = {"value": [{"asset": asset(2, "TIN")}]}
    read = partial(client._run, client._client._reads.value(2, {"type": "supply"}, len))
    gateway.sign_read = lambda id, *asked: signer.read(id, *asked, (NEW if id else REPLICAS)[0])
    gateway.evidence = lambda id, asked: (
        signer.evidence(id, asked, NEW, seats(NEW)) if id else signer.evidence(id, asked)
    )
    assert read() == 1
