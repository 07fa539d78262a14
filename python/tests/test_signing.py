import json
import os
from datetime import timedelta
from decimal import Decimal

import pytest

from conftest import ROOT
from tidewater import SecretKey, orders
from tidewater.encoding import signing_bytes
from tidewater.values import decimal_text, microseconds

VECTORS = json.loads((ROOT / "docs/signing-vectors.json").read_text())["vectors"]


@pytest.mark.parametrize("vector", VECTORS, ids=lambda it: it["name"])
def test_the_published_vectors(vector):
    key = SecretKey(bytes.fromhex(vector["seed"]))
    assert signing_bytes(vector["command"]).hex() == vector["bytes"]
    assert key.sign(vector["command"])["signature"] == vector["signature"]


def test_numbers_are_exact_or_refused():
    numbers = [100, "-0.5", Decimal("1E+3"), Decimal("2.50000000"), "0.000001", 0]
    assert [decimal_text(it) for it in numbers] == ["100", "-0.5", "1000", "2.5", "0.000001", "0"]
    for inexact in ["0.0000001", "1,000", "1e3", Decimal("NaN"), ""]:
        with pytest.raises(ValueError):
            decimal_text(inexact)
    with pytest.raises(TypeError, match="not exact"):
        orders.place(0, "buy", 0.1)


def test_durations_read_as_the_server_writes_them():
    assert microseconds("2days 1h 2m 3s 4ms 5us") == 176_523_004_005
    assert microseconds("1day") == microseconds("1d") == microseconds(timedelta(hours=24))
    for unclear in ["", "5", "-1h", "1.5h", "2 weeks", timedelta(seconds=-1)]:
        with pytest.raises(ValueError):
            microseconds(unclear)


def test_a_key_file_reads_however_it_was_saved_but_only_if_private(tmp_path):
    key, path = SecretKey.generate(), tmp_path / "trader.key"
    key.write(path)
    with pytest.raises(FileExistsError):
        SecretKey.generate().write(path)
    path.write_bytes(b"\xef\xbb\xbf" + path.read_bytes().upper().replace(b"\n", b"\r\n\r\n"))
    assert SecretKey.read(path).public == key.public
    path.chmod(0o644)
    with pytest.raises(PermissionError, match="chmod 600"):
        SecretKey.read(path)


def test_a_key_in_place_of_its_file_is_not_printed():
    secret = "5e" * 32
    with pytest.raises(ValueError, match="name of its file") as refused:
        SecretKey.read(secret)
    assert secret not in str(refused.value)


def test_a_key_file_is_synced_with_its_folder_or_not_left_at_all(tmp_path, monkeypatch):
    path, synced = tmp_path / "trader.key", []

    def fail(descriptor):
        raise OSError("the disk is full")

    monkeypatch.setattr(os, "fsync", fail)
    with pytest.raises(OSError, match="full"):
        SecretKey.generate().write(path)
    assert list(tmp_path.iterdir()) == []

    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.append(os.fstat(descriptor).st_ino))
    SecretKey.generate().write(path)
    assert synced == [path.stat().st_ino, tmp_path.stat().st_ino]
