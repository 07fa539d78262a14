"""A deployment file's fingerprint protects a client as the file itself does."""

import time
import tomllib
from types import SimpleNamespace

import pytest

from stand_in import BOB, KEY
from tidewater import Client, FalseAnswer, SecretKey, clocks


def test_a_true_lead_is_believed_with_only_the_fingerprint(cluster, monkeypatch):
    (key, _), (payee, reader) = cluster.trader(free=100), cluster.trader()
    monkeypatch.setattr(clocks, "time", SimpleNamespace(monotonic=time.monotonic, time_ns=int))
    cluster.client(key, deployment=cluster.fingerprint()).transfer("SALT", payee.public, 7)
    assert [it.free for it in reader.collateral().free] == [7]


def test_only_a_copy_with_that_fingerprint_is_taken(cluster, start_gateway, tmp_path):
    def keys():
        return [SecretKey.generate().public for _ in range(5)]

    addresses = "".join(f'{it}_address = "hôte:1"\n' for it in ("peer", "client", "metrics"))
    addresses += "generation = 0\n"
    text = (cluster.folder / "deployment.toml").read_text()
    if "added_links" not in (known := tomllib.loads(text)):
        text = f"added_links = [{keys()}]\n{text}"
        text += f'[[ledger]]\nname = "added"\noperators = {keys()}\nlink_keys = {keys()}\n'
        text += "".join(f'[[ledger.replica]]\nidentity = "{it}"\n{addresses}' for it in keys())
        text += f'[[later.market]]\nid = {len(known["market"])}\nname = "REED"\n'
        text += f'[[later.asset]]\nid = {len(known["asset"])}\nname = "LEAD"\nledger = 1\n'
    (file := tmp_path / "deployment.toml").write_text(text, "utf-8")
    fingerprint, liar, honest = cluster.fingerprint(file), start_gateway(), start_gateway()
    honest.answers["/v1/deployment"] = tomllib.loads(text)

    for lie in (
        lambda it: it["asset"][0].update(name="GOLD"),
        lambda it: it["ledger"][1]["replica"][0].update(identity=BOB),
        lambda it: it["added_links"][0].reverse(),
        lambda it: it.update(later={"market": [{"id": 9, "name": "DOGE"}]}),
        lambda it: it.update(venue=None),
    ):
        liar.answers["/v1/deployment"] = copy = tomllib.loads(text)
        lie(copy)
        client = Client(liar.url, KEY, deployment=fingerprint)
        with client, pytest.raises(FalseAnswer, match=fingerprint):
            client.transfer("SALT", BOB, 7)
    assert liar.commands == []
    with Client([liar.url, honest.url], KEY, deployment=fingerprint) as client:
        signed = client.sign(1, {"type": "approve_keeper", "asset": 0, "terms": None})
    assert signed["command"]["deployment"] == known["id"]


def test_no_listing_and_no_added_ledger_outdates_a_fingerprint(cluster, gateway, tmp_path):
    def grown(ledgers, markets, assets):
        text = founded
        for name in ["first", "second"][:ledgers]:
            text += f'[[ledger]]\nname = "{name}"\noperators = {keys}\nlink_keys = {keys}\n'
            text += "".join(f'[[ledger.replica]]\nidentity = "{it}"\n{addresses}' for it in keys)
        for id in range(len(known["market"]), len(known["market"]) + markets):
            text += f'[[later.market]]\nid = {id}\nname = "M{id}"\n'
        for id in range(len(known["asset"]), len(known["asset"]) + assets):
            text += f'[[later.asset]]\nid = {id}\nname = "A{id}"\nledger = 1\n'
        return f"added_links = {[keys] * ledgers}\n{text}"

    def sign_with_fingerprint_of(text):
        (file := tmp_path / "pinned.toml").write_text(text)
        with Client(gateway.url, KEY, deployment=cluster.fingerprint(file)) as client:
            return client.sign(1, {"type": "approve_keeper", "asset": 0, "terms": None})

    founded = (cluster.folder / "deployment.toml").read_text()
    if "added_links" in (known := tomllib.loads(founded)):
        pytest.skip("it needs a file as it was founded")
    keys = [SecretKey.generate().public for _ in range(5)]
    addresses = "".join(f'{it}_address = "host:1"\n' for it in ("peer", "client", "metrics"))
    addresses += "generation = 0\n"

    gateway.answers["/v1/deployment"] = tomllib.loads(grown(2, 200, 3))
    for earlier in ((0, 0, 0), (0, 7, 0), (1, 0, 2), (2, 199, 3), (2, 200, 3)):
        assert sign_with_fingerprint_of(grown(*earlier))["command"]["deployment"] == known["id"]

    # The gateway's file is older than the fingerprint, and the venue has listed still more.
    gateway.answers["/v1/deployment"], listed = known, tomllib.loads(grown(0, 9, 2))
    gateway.answers["/v1/listings"]["value"] = {
        f"{kind}s": [{kind: it} for it in listed[kind] + listed["later"][kind]]
        for kind in ("market", "asset")
    }
    assert sign_with_fingerprint_of(grown(0, 8, 1))["command"]["deployment"] == known["id"]
    with pytest.raises(FalseAnswer):
        sign_with_fingerprint_of(grown(0, 10, 1))
