"""A call that waits was not sent, one that is out is unknown, and after its end nothing is read."""

import asyncio
import json
import threading
from decimal import Decimal

import pytest

import signer
from stand_in import BOB, KEY, after, clock, with_a_market
from test_outcome_cases import TABLE, answer
from tidewater import AsyncClient, Client, OutcomeUnknown, OutsideSigner, Refused, SignerFailed
from tidewater.ccxt import Tidewater

DOWN = 503, {}, b""
CLOCK = "/v1/ledgers/0/clock"
PAYMENT = {"type": "transfer", "asset": 0, "to": BOB, "amount": "7"}


@pytest.mark.parametrize("said", [DOWN, {"ledger": []}], ids=["silent", "another file"])
def test_a_resend_that_cannot_fetch_its_file_is_unknown(gateway, said):
    with Client(gateway.url, KEY) as client:
        signed = client.sign(1, PAYMENT)
    gateway.answers["/v1/deployment"] = said
    client = Client(gateway.url, KEY, deployment="ab" * 32, patience=0)
    with client, pytest.raises(OutcomeUnknown) as unknown:
        client.resend(signed)
    assert unknown.value.signed == signed


def test_a_false_read_after_a_close_has_left_is_an_unknown_outcome(gateway, file):
    def late():
        gateway.sign_read = lambda *asked: signer.read(*asked) | {"signature": "00" * 64}
        return answer("deadline_passed")

    gateway.answers["/v1/commands"] = late
    client = Client(gateway.url, KEY, deployment=file, patience=0)
    with client, pytest.raises(OutcomeUnknown):
        client.execute(0, TABLE["actions"]["exit"])


def test_any_error_after_a_command_has_left_is_an_unknown_outcome(gateway, file, monkeypatch):
    async def refuse(*_):
        raise Refused({"code": "malformed"})

    monkeypatch.setattr("tidewater.replicas.Replicas.believes", refuse)
    gateway.answers["/v1/commands"] = lambda: answer("signed cancelled", gateway.commands[0])
    with Client(gateway.url, KEY, deployment=file) as client, pytest.raises(OutcomeUnknown):
        client.execute(0, TABLE["actions"]["cancel"])


@pytest.mark.parametrize("is_batch", [False, True])
def test_ccxt_reads_nothing_after_an_order_has_run(gateway, is_batch, monkeypatch):
    monkeypatch.setattr("tidewater.directory.KEPT_SECONDS", 0)
    exchange = Tidewater(with_a_market(gateway))
    done, malformed = (
        gateway.answers["/v1/commands"],
        {"error": {"code": "malformed"}, "retry": "no"},
    )

    def run():
        for path in ("/v1/listings", "/v1/accounts/" + "0" * 64 + "/margin"):
            gateway.answers[path] = 400, {}, json.dumps(malformed).encode()
        return done

    gateway.answers["/v1/commands"] = run
    order = {"symbol": "BTC/USD:USD", "type": "limit", "side": "buy", "amount": 1, "price": 99}
    [placed] = exchange.create_orders([order]) if is_batch else [exchange.create_order(**order)]
    exchange.close()
    assert (placed["id"], placed["symbol"]) == ("7", "BTC/USD:USD")
    assert gateway.asked[-1] == "/v1/commands"


def test_orders_that_expire_in_an_outage_share_one_read_and_drop_no_cancel(gateway):
    gateway.answers[CLOCK] = after(1.5, clock(0))
    gateway.answers["/v1/commands"] = answer("cancelled")

    async def calls():
        async with AsyncClient(gateway.url, KEY, deadline="60s", order_deadline="1s") as client:
            actions = [TABLE["actions"][it] for it in ["cancel"] + ["order"] * 20]
            sending = (client.execute(0, it) for it in actions)
            return await asyncio.gather(*sending, return_exceptions=True)

    cancel, *quotes = asyncio.run(calls())
    assert cancel["type"] == "traded" and {it.code for it in quotes} == {"deadline_passed"}
    assert (gateway.asked.count(CLOCK), len(gateway.commands)) == (1, 1)


def test_a_decimal_is_sent_by_http_as_it_is_on_a_socket(gateway):
    async def pay():
        async with AsyncClient(gateway.url, KEY) as client, asyncio.timeout(20):
            await client.execute(1, PAYMENT | {"amount": Decimal("7.5")})

    asyncio.run(pay())
    assert gateway.commands[0]["action"]["amount"] == "7.5"


def test_signatures_that_hang_keep_no_later_one_from_being_asked_for(gateway):
    released = threading.Event()
    with Client(gateway.url, KEY) as client:
        command = client.sign(1, PAYMENT)

    async def calls():
        hung = OutsideSigner(KEY.public, lambda _: released.wait())
        sound = OutsideSigner(KEY.public, lambda _: bytes.fromhex(command["signature"]))
        try:
            asking = (hung.sign(command["command"], 0.05) for _ in range(40))
            failures = await asyncio.gather(*asking, return_exceptions=True)
            assert all(isinstance(it, SignerFailed) for it in failures)
            return await sound.sign(command["command"], 20)
        finally:
            released.set()

    assert asyncio.run(calls()) == command


@pytest.mark.parametrize("to", ["Zürich", " ", "x" * 161])
def test_a_destination_that_no_ledger_takes_is_not_signed(gateway, to):
    action = {"type": "redeem", "asset": 0, "amount": "1", "to": to, "fee_max": "0"}
    with Client(gateway.url, KEY) as client:
        for call in (client.execute, client.draft):
            with pytest.raises(ValueError, match="printable"):
                call(1, action)
