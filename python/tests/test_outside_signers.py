"""Keys whose secrets the client never sees, against real processes."""

import asyncio
import os
import time
from decimal import Decimal

import pytest
from nacl.signing import SigningKey

from tidewater import AsyncClient, OutsideSigner, SecretKey, SignerFailed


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
