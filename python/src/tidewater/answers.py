"""Checks the signature on a result or a read, by the rules in docs/signing.md.

The signed bytes are built from what this client asked, and from the very text that it then parses.
Whether the signer is a replica in service is for `replicas` to say.
"""

import hashlib
import secrets
from dataclasses import dataclass, field
from functools import lru_cache
from typing import Any

from nacl.exceptions import CryptoError
from nacl.signing import VerifyKey

from .encoding import ledger_bytes
from .values import Json

PATH_MAX = 32
_LEAF, _NODE, _JSON = b"\0", b"\1", b"\1"
_CONSISTENCIES = {"linearizable": b"\0", "committed": b"\1"}
_MALFORMED = (AttributeError, LookupError, TypeError, ValueError)


@dataclass(frozen=True)
class Question:
    """One request for a read. Its nonce is never used again, so no earlier answer fits it."""

    query: str
    consistency: str = "linearizable"
    nonce: str = field(default_factory=lambda: secrets.token_hex(16))


def result_bytes(deployment: str, ledger: int, digest: str, answer: Json) -> bytes:
    leaf = _hash(_LEAF + _JSON + bytes.fromhex(digest) + answer["text"].encode())
    return b"tidewater/results/1\0" + ledger_bytes(deployment, ledger) + _root(leaf, answer["path"])


def read_bytes(deployment: str, ledger: int, question: Question, answer: Json) -> bytes:
    root = _root(_hash(_LEAF + bytes.fromhex(question.nonce)), answer["path"])
    asked = _CONSISTENCIES[question.consistency] + _JSON + _hash(question.query.encode())
    subject = ledger_bytes(deployment, ledger) + root + asked
    return b"tidewater/read/1\0" + subject + _hash(answer["text"].encode())


def signer_of_result(deployment: str, ledger: int, digest: str, answer: Any) -> str | None:
    """The key that has signed `answer` for the command with this digest, if any has."""
    try:
        return signer_of(result_bytes(deployment, ledger, digest, answer), answer)
    except _MALFORMED:
        return None


def signer_of_read(deployment: str, ledger: int, question: Question, answer: Any) -> str | None:
    try:
        return signer_of(read_bytes(deployment, ledger, question, answer), answer)
    except _MALFORMED:
        return None


def signer_of(message: bytes, answer: Json) -> str | None:
    """The answer's `replica`, if its `signature` is that key's."""
    key = answer["replica"].lower()
    return key if verifies(key, message, answer["signature"]) else None


@lru_cache(maxsize=64)  # A block's results share one signature.
def verifies(key: str, message: bytes, signature: str) -> bool:
    try:
        VerifyKey(bytes.fromhex(key)).verify(message, bytes.fromhex(signature))
    except (CryptoError, ValueError):
        return False
    return True


def _root(leaf: bytes, path: list[str]) -> bytes:
    siblings = list(map(bytes.fromhex, path))
    if len(siblings) > PATH_MAX or any(len(it) != len(leaf) for it in siblings):
        raise ValueError("it is not a path")
    for sibling in siblings:
        leaf = _hash(_NODE + min(leaf, sibling) + max(leaf, sibling))
    return leaf


def _hash(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()
