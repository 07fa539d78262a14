"""A call acts for the account that it names, and by its deadline, or is refused."""

import json
import pickle

import pytest

from stand_in import ACCOUNT, BOB, KEY, after, collateral, lien, with_a_market
from tidewater import Client, OutcomeUnknown, Refused, Unreachable, orders, treasury
from tidewater.keys import public_key

OWNERS_CALLS = {
    "transfer": ("SALT", BOB, 7),
    "payout": ("SALT", 7),
    "release": ("1-1",),
    "release_at_home": ("1-1",),
    "pay_debt": ("1-1",),
    "approve_agent": (KEY.public, None),
    "approve_keeper": (BOB, "SALT", 7),
    "revoke_keeper": ("SALT",),
    "execute": (0, {"type": "trade", "instructions": []}),
}


@pytest.mark.parametrize("name", OWNERS_CALLS)
def test_a_client_for_anothers_account_never_acts_on_its_keys_own(gateway, name):
    with Client(gateway.url, KEY, account=BOB) as client:
        with pytest.raises(Refused, match="only the owner"):
            getattr(client, name)(*OWNERS_CALLS[name])
        client.dead_mans_switch(None)
    assert [it["action"]["account"] for it in gateway.commands] == [BOB]


def test_a_client_may_name_its_keys_own_account(gateway):
    with Client(gateway.url, KEY, account=KEY.public) as client:
        client.transfer("SALT", BOB, 7)
    assert len(gateway.commands) == 1


@pytest.mark.parametrize(
    ("name", "arguments", "slow"),
    [
        ("report", [{"BTC": 1}], "/v1/listings"),
        ("payout", ["SALT", 7], "/v1/listings"),
        ("transfer", ["SALT", BOB, 7], "/v1/deployment"),
        ("revoke_keeper", ["SALT"], "/v1/deployment"),
        ("order", [orders.cancel_all()], "/v1/ledgers/0/clock"),
    ],
)
def test_what_a_call_reads_first_uses_up_its_deadline(gateway, name, arguments, slow):
    with_a_market(gateway)
    gateway.answers[slow] = after(0.3, gateway.answers[slow])
    client = Client(gateway.url, KEY, deadline="250ms")
    with client, pytest.raises(Refused, match="deadline_passed") as refused:
        getattr(client, name)(*arguments)
    assert refused.value.retryable and gateway.commands == []


def test_commands_for_many_liens_do_not_wait_out_an_outage(gateway):
    liens = collateral(None, liens=[lien(f"1-{it}", 1) for it in range(70)])
    gateway.answers[ACCOUNT + "/collateral"] = after(0.3, liens)
    with Client(gateway.url, KEY, deadline="250ms") as client:
        for outcomes in (client.release_all(), client.extend_all("9h")):
            assert (len(outcomes.failed), gateway.commands) == (70, [])

    passed = {"error": {"code": "deadline_passed"}, "retry": "sign_again"}
    gateway.answers["/v1/commands"] = 409, {}, json.dumps(passed).encode()
    with Client(gateway.url, KEY, deadline="60s", trusts_gateway=True) as client:
        failed = client.release_all().failed
    assert [type(it) for it in failed.values()] == [Refused] + [Unreachable] * 69
    assert len(gateway.commands) == 1


def test_a_dark_ledger_excuses_only_a_gateways_wait_for_it(gateway, monkeypatch):
    monkeypatch.setattr(treasury, "LEDGER_WAIT_SECONDS", 0.1)
    liens = collateral(None, "dark", liens=[lien("1-1", 1)])
    gateway.answers[ACCOUNT + "/collateral"] = after(0.4, liens)
    with Client(gateway.url, KEY, deadline="250ms") as client:
        assert (client.release_all().failed["1-1"].code, gateway.commands) == (
            "deadline_passed",
            [],
        )


def test_a_feed_refuses_a_market_that_it_would_not_filter_by(gateway):
    with Client(gateway.url) as client, pytest.raises(ValueError, match="has no market"):
        next(client.feed("prices", "BTC"))


def test_an_error_crosses_a_process_pool_whole():
    refused = Refused({"code": "funds_short", "message": "no"}, retryable=True)
    for error in (refused, OutcomeUnknown({"command": {"request": "07"}}, refused)):
        copy = pickle.loads(pickle.dumps(error))
        assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))


def test_an_address_stands_for_its_key_and_a_mistyped_one_gets_nothing_signed(gateway):
    assert public_key(f"tw{0:064}66687aad") == "0" * 64
    with Client(gateway.url, KEY, account=KEY.address) as client:
        calls = [
            lambda name: client.transfer("SALT", name, 7),
            lambda name: client.approve_agent(name, "1h"),
            lambda name: client.approve_keeper(name, "SALT", 7),
        ]
        for call in calls:
            for place in range(2, len(KEY.address)):
                wrong = f"{int(KEY.address[place], 16) ^ 1:x}"
                with pytest.raises(ValueError, match="checksum"):
                    call(KEY.address[:place] + wrong + KEY.address[place + 1 :])
            with pytest.raises(Refused, match="not a usable key"):
                call("4" + KEY.public[1:])
            call(KEY.address)
    assert [KEY.public in json.dumps(it["action"]) for it in gateway.commands] == [True] * 3
