"""The trees of records, and what the records hold."""

from collections.abc import Iterator
from hashlib import sha256
from typing import NamedTuple

from .reader import Reader, numbers_in, require
from .state import VENUE, State

LEAF, BRANCH, PRUNED = range(3)
OWNER_DEPTH, DEPTH_MAX = 32, 64


class Record(NamedTuple):
    owner: bytes
    id: int
    data: bytes

    def rows(self, width: int, skip: int = 0) -> Iterator[list[int]]:
        numbers = numbers_in(self.data)[skip:]
        require(len(numbers) % width == 0, "a record lacks numbers")
        return (numbers[at : at + width] for at in range(0, len(numbers), width))

    def first(self, count: int) -> list[int]:
        require(len(numbers := numbers_in(self.data)) >= count, "a record lacks numbers")
        return numbers[:count]


class Claim(NamedTuple):
    ledger: int
    serial: int
    asset: int
    amount: int
    expiry: int


class Seizure(NamedTuple):
    id: int
    ledger: int
    serial: int
    asset: int
    amount: int
    value: int
    reason: int
    expiry: int


def claims_in(record: Record) -> list[Claim]:
    claims = [Claim(*row) for row in record.rows(5)]
    require(all(min(it) >= 0 for it in claims), "a claim has a negative number")
    return claims


def seizures_in(record: Record) -> list[Seizure]:
    seizures = [Seizure(*row) for row in record.rows(8)]
    require(all(min(it._replace(value=0)) >= 0 for it in seizures), "a seizure is out of range")
    return seizures


def read_trees(state: State, trees: list[bytes], owner: bytes | None) -> list[list[Record]]:
    """All of `owner`'s records in each tree, or with no owner all records."""
    count = 3 if state.ledger == VENUE else 2
    require(len(trees) == len(state.roots) == count, "a tree has been left out")
    return [_read_tree(tree, root, owner) for tree, root in zip(trees, state.roots, strict=True)]


def _read_tree(written: bytes, root: bytes, owner: bytes | None) -> list[Record]:
    reader, records = Reader(written), list[Record]()
    path = int.from_bytes(sha256(owner or b"").digest()[:8], "big")

    def node(depth: int, is_needed: bool) -> bytes:
        tag = reader.unsigned(1)
        require((tag == PRUNED) != is_needed, "a tree is not pruned as it must be")
        if tag == PRUNED:
            return reader.take(32)
        if tag == LEAF:
            leaf = Reader(reader.counted())
            while not leaf.is_done:
                records.append(Record(leaf.take(32), leaf.unsigned(8), leaf.counted()))
            return sha256(b"\0" + leaf.data).digest()
        require(tag == BRANCH and depth < DEPTH_MAX, "a tree has an unknown node, or is too deep")
        is_whole = owner is None or depth >= OWNER_DEPTH
        needed = range(4) if is_whole else [path >> 2 * (OWNER_DEPTH - 1 - depth) & 3]
        return sha256(b"\1" + b"".join(node(depth + 1, it in needed) for it in range(4))).digest()

    require(node(0, True) == root, "the records do not lead to the root that was signed")
    reader.finish()
    return [it for it in records if owner in (None, it.owner)]
