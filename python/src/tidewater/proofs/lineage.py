"""Signatures, and the handovers and repairs that lead to the keys which they must be under."""

from dataclasses import dataclass
from typing import Self

from nacl.exceptions import CryptoError
from nacl.signing import VerifyKey

from ..deployment import Deployment
from .reader import Reader, require

Keys = tuple[bytes, ...]
Attestations = list[tuple[int, bytes]]

QUORUM = 3
OPERATE, PROPOSE = 12, 13
SET_OPERATORS, REPAIR_LINK = 5, 10


def verifies(key: bytes, message: bytes, signature: bytes) -> bool:
    try:
        VerifyKey(key).verify(message, signature)
    except CryptoError:
        return False
    return True


def read_attestations(reader: Reader) -> Attestations:
    return reader.each(lambda: (reader.unsigned(1), reader.take(64)))


def is_quorum(message: bytes, attestations: Attestations, keys: Keys) -> bool:
    seats = [seat for seat, _ in attestations]
    return (
        len(seats) == QUORUM
        and seats == sorted(set(seats) & set(range(len(keys))))
        and all(verifies(keys[seat], message, signature) for seat, signature in attestations)
    )


@dataclass
class Handover:
    subject: tuple[bytes, int, int]
    """The deployment, the source and the epoch."""
    next_keys: Keys | None
    message: bytes
    attestations: Attestations

    @classmethod
    def read(cls, reader: Reader) -> Self:
        start, deployment, version = reader.at, reader.take(16), 1
        if (source := reader.unsigned(2)) == 0xFFFF:
            version, source = reader.unsigned(2), reader.unsigned(2)
            require(version == 2, "a checkpoint is of an unknown version")
        reader.take(2)
        epoch, next_keys = reader.unsigned(4), reader.optional(reader.keys)
        reader.take(4 * 8)
        for _ in ("lanes", "cursors"):
            reader.each(lambda: reader.take(8 + 32))
        reader.optional(lambda: reader.take(2 * 8))
        reader.take(4 + 1 if version == 2 else 0)
        message = b"tidewater/checkpoint/%d\0" % version + reader.since(start)
        return cls((deployment, source, epoch), next_keys, message, read_attestations(reader))


@dataclass
class Mandate:
    """The operators' command that names their successors, or repairs a link."""

    subject: tuple[bytes, int]
    repaired: tuple[int, int] | None
    """The link's peer, and its new epoch."""
    keys: Keys
    deadline: int
    message: bytes
    signatures: list[tuple[bytes, bytes]]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        start, subject, signer = reader.at, (reader.take(16), reader.unsigned(2)), reader.take(32)
        reader.take(16)
        deadline = reader.unsigned(8)
        action, operation = reader.take(2)
        is_known = action in (OPERATE, PROPOSE) and operation in (SET_OPERATORS, REPAIR_LINK)
        require(is_known, "a repair has a command of another kind")
        repaired = (reader.unsigned(2), reader.unsigned(4)) if operation == REPAIR_LINK else None
        keys = reader.keys()
        reader.take(5 * 32 + 16 if repaired else 0)
        for size in (32, 8) if action == PROPOSE else ():
            reader.take(size * reader.flag())
        message, first = b"tidewater/command/1\0" + reader.since(start), (signer, reader.take(64))
        others = reader.each(lambda: (reader.take(32), reader.take(64)))
        return cls(subject, repaired, keys, deadline, message, [first, *others])

    def is_signed_by(self, operators: Keys) -> bool:
        signers = {key for key, _ in self.signatures}
        are_good = all(verifies(key, self.message, it) for key, it in self.signatures)
        return are_good and len(signers & set(operators)) >= QUORUM


@dataclass
class Lineage:
    peer: int
    repair: list[Mandate]
    handovers: list[Handover]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        peer, repair = reader.unsigned(2), reader.each(lambda: Mandate.read(reader))
        return cls(peer, repair, reader.each(lambda: Handover.read(reader)))

    def follow(self, deployment: Deployment, ledger: int) -> tuple[int, list[Keys]]:
        """The last epoch, and each set of keys up to it."""
        id, listed = bytes.fromhex(deployment.id), deployment.ledger[ledger]
        first = deployment.links_from(ledger).get(self.peer) or listed["link_keys"]
        epoch, keys = 0, tuple(map(bytes.fromhex, first))
        operators = tuple(map(bytes.fromhex, listed["operators"]))
        for command in self.repair:
            is_theirs = command.subject == (id, ledger) and command.is_signed_by(operators)
            require(is_theirs, "the ledger's operators did not sign a command of the repair")
            is_last = command is self.repair[-1]
            peer, epoch = command.repaired or (None, 0)
            require(peer == (self.peer if is_last else None), "it does not end in this repair")
            operators = keys = command.keys
        history = [keys]
        for handover in self.handovers:
            is_final = is_quorum(handover.message, handover.attestations, history[-1])
            is_next = handover.subject == (id, ledger, epoch) and handover.next_keys
            require(is_final and is_next, "a handover is not that of the keys before it")
            epoch, history = epoch + 1, [*history, handover.next_keys or ()]
        return epoch, history
