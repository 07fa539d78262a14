"""A deployment file's fingerprint protects a client as the file itself does."""

import time
import tomllib
from types import SimpleNamespace

import pytest

from stand_in import BOB, KEY
from tidewater import Client, FalseAnswer, SecretKey, clocks


def test_a_true_lead_is_believed_with_only_the_fingerprint(cluster, monkeypatch, tmp_path):
    (key, _), (payee, reader) = cluster.trader(free=100), cluster.trader()
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))  # As on a machine that runs no gateway.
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
        client.transfer("SALT", BOB, 7)
    assert [it["deployment"] for it in honest.commands] == [known["id"]]
