"""The checker's own encoder gives the published bytes and signatures."""

import json
from pathlib import Path

import pytest

from checker.signing import Key, SubAccount, encode
from checker.units import Json

VECTORS = json.loads((Path(__file__).parents[2] / "docs/signing-vectors.json").read_text())


@pytest.mark.parametrize("vector", VECTORS["vectors"], ids=lambda vector: vector["name"])
def test_published_vector(vector: Json) -> None:
    assert encode(vector["command"]).hex() == vector["bytes"]
    assert Key(bytes.fromhex(vector["seed"])).sign(vector["command"]) == vector["signature"]


def test_a_sub_accounts_key_is_the_published_one() -> None:
    move = next(
        v for v in VECTORS["vectors"] if v["command"]["action"]["type"] == "move_collateral"
    )
    parent = Key(bytes.fromhex(move["seed"]))
    assert SubAccount(parent, 0, 2).public == move["command"]["action"]["to"]
