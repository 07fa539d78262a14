"""Keys whose secrets the client never sees, against real processes."""

import asyncio
import json
import os
import subprocess
import time
import tomllib
from decimal import Decimal

import pytest
from nacl.signing import SigningKey

from conftest import PROGRAM, ROOT
from tidewater import AsyncClient, OutcomeUnknown, OutsideSigner, SecretKey, SignerFailed, describe


def funded(cluster):
    """A secret with 100 SALT, and its public key."""
    key = SecretKey(seed := os.urandom(32))
    cluster.mint("SALT", key, 100)
    return SigningKey(seed), key.public


def free(cluster, public):
    reader = cluster.client(account=public)
    query = {"type": "holdings", "owner": public}
    reading = reader._client._reads.value(reader.asset("SALT").ledger, query, dict)
    return sum(Decimal(it["free"]) for it in reader._run(reading)["balances"])


def test_commands_run_in_the_order_of_their_calls_whichever_is_signed_first(cluster):
    (secret, public), delays = funded(cluster), [0.5, 0.4, 0.3, 0.2, 0.1, 0]

    async def sign(message):
        await asyncio.sleep(delays.pop(0))
        return secret.sign(message).signature

    async def lock_six():
        async with AsyncClient(cluster.url, OutsideSigner(public, sign), deadline="50s") as client:
            return await asyncio.gather(*(client.lock("SALT", 10, "24h") for _ in range(6)))

    serials = [int(it.id.partition("-")[2]) for it in asyncio.run(lock_six())]
    assert serials == sorted(serials) and not delays


def test_a_signer_that_fails_hangs_or_signs_wrongly_sends_nothing(cluster):
    (secret, public), to = funded(cluster), SecretKey.generate().public

    def refuse(_):
        raise PermissionError("wrong PIN")

    def late(message):
        time.sleep(5)
        return secret.sign(message).signature

    for sign, cause in [
        (refuse, "wrong PIN"),
        (late, "did not answer"),
        (lambda it: SigningKey.generate().sign(it).signature, "not a signature"),
        (lambda _: None, "not a signature"),
    ]:
        client = cluster.client(OutsideSigner(public, sign), deadline="4s")
        with pytest.raises(SignerFailed, match=cause):
            client.transfer("SALT", to, 1)
    good = OutsideSigner(public, lambda it: secret.sign(it).signature)
    cluster.client(good).transfer("SALT", to, 30)
    assert free(cluster, public) == 70


def test_the_published_vectors_have_the_published_words():
    file = json.loads((ROOT / "docs/signing-vectors.json").read_text())
    for vector in file["vectors"]:
        command = vector["command"] | {"action": vector["command"]["action"] | {"note": "unsigned"}}
        if "words" not in vector:
            with pytest.raises(ValueError, match="can be saved"):
                describe(command)
            continue
        for given in command, bytes.fromhex(vector["bytes"]):
            assert describe(given, file["names"]) == vector["words"]


@pytest.mark.parametrize("trusts_gateway", [False, True])
def test_a_saved_command_is_signed_elsewhere_and_runs_once(cluster, tmp_path, trusts_gateway):
    key, file = SecretKey.generate(), tmp_path / "pay.json"
    clerk = cluster.client(account=key.address, trusts_gateway=trusts_gateway)
    salt, to = clerk.asset("SALT"), SecretKey.generate().public
    payment = {"type": "transfer", "asset": salt.id, "to": to, "amount": "30"}
    command = clerk.draft(salt.ledger, payment)
    file.write_text(json.dumps(command))
    names = tomllib.loads((cluster.folder / "deployment.toml").read_text())
    shown = subprocess.check_output([PROGRAM, "saved", "show", "--json", file])
    assert json.loads(shown)["words"] == describe(command, names)

    signed = key.sign(json.loads(file.read_text()))
    # A stranger has no slot, and that is no refusal.
    with pytest.raises(OutcomeUnknown, match="deadline_too_far"):
        clerk.resend(signed)
    cluster.mint("SALT", key, 100)
    assert clerk.resend(signed) == clerk.resend(signed)
    with pytest.raises(OutcomeUnknown, match="outcome_forgotten"):
        clerk.resend(key.sign(command | {"request": command["request"][:-1] + "1"}))
    assert free(cluster, key.public) == 70
    with pytest.raises(ValueError, match="at most 24h"):
        clerk.draft(salt.ledger, payment, "25h")
