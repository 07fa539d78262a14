"""What operators' signed commands prove about who holds a ledger's seats."""

import hashlib
from collections.abc import Iterator, Sequence
from contextlib import suppress

from .answers import verifies
from .encoding import basis_bytes, mandate_bytes
from .values import Json

QUORUM = 3
_BASIS_DIGITS = 48
"""The rest of a proposal's basis says when it was drawn up."""
_OLD_BASIS_MARK = b"over".hex()
"""Begins the request id of a command of version 1, whose last six bytes start its basis."""


def holders(
    mandates: Sequence[Json], deployment: str, ledger: int, operators: list[str]
) -> Iterator[tuple[int, Json]]:
    """Each seat and holder that `operators` or their successors have named, oldest first."""
    for signed in mandates:
        with suppress(AttributeError, LookupError, TypeError, ValueError):
            command = signed["command"]
            is_ours = (command["deployment"].lower(), command["ledger"]) == (deployment, ledger)
            if not is_ours or len(_signers(signed) & {it.lower() for it in operators}) < QUORUM:
                continue
            match command["action"]["operation"]:
                case {"type": "replace_replica", "replica": int(seat), "with": holder}:
                    yield seat, holder
                # They may have signed earlier changes too, which would lead back to retired keys.
                case {"type": "set_operators", "operators": keys} if _is_based(command, operators):
                    operators = keys


def _signers(signed: Json) -> set[str]:
    message = mandate_bytes(signed["command"])
    first = {"key": signed["command"]["signer"], "signature": signed["signature"]}
    signatures = [first, *signed.get("cosignatures", ())]
    return {it["key"].lower() for it in signatures if verifies(it["key"], message, it["signature"])}


def _is_based(command: Json, operators: list[str]) -> bool:
    """Whether it was drawn up while these were the operators."""
    current, request = (
        hashlib.sha256(basis_bytes(operators)).hexdigest(),
        command["request"].lower(),
    )
    if command["action"]["type"] == "propose":
        basis: str = command["action"]["basis"]
        return basis.lower()[:_BASIS_DIGITS] == current[:_BASIS_DIGITS]
    return not request.startswith(_OLD_BASIS_MARK) or current.startswith(request[20:])
