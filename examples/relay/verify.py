"""Verifies a Tidewater receipt with only the deployment file, as docs/proof-format.md says."""

import argparse
import json
import re
import sys
import tomllib
from collections.abc import Callable
from hashlib import sha256
from pathlib import Path
from typing import Any

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

Json = dict[str, Any]
Encoder = Callable[[Any], bytes]

VENUE = 0


class Invalid(Exception):
    """The receipt proves nothing."""


def require(condition: object, otherwise: str) -> None:
    if not condition:
        raise Invalid(otherwise)


# The encoding. Each encoder turns one JSON value into its bytes.


def integer(size: int, signed: bool = False) -> Encoder:
    def encode(value: int) -> bytes:
        require(type(value) is int, f"{value!r} is not an integer")
        return value.to_bytes(size, "little", signed=signed)

    return encode


def decimal(millionths: Encoder) -> Encoder:
    def encode(text: str) -> bytes:
        require(re.fullmatch(r"-?[0-9]+(\.[0-9]{1,6})?", text), f"{text!r} is not a decimal")
        whole, _, fraction = text.partition(".")
        return millionths(int(whole + fraction.ljust(6, "0")))

    return encode


def hexadecimal(size: int) -> Encoder:
    def encode(text: str) -> bytes:
        data = bytes.fromhex(text)
        require(len(data) == size, f"{text!r} is not {size} bytes")
        return data

    return encode


def optional(inner: Encoder) -> Encoder:
    return lambda value: b"\0" if value is None else b"\1" + inner(value)


def listed(inner: Encoder) -> Encoder:
    return lambda values: u32(len(values)) + b"".join(map(inner, values))


def record(**fields: Encoder) -> Encoder:
    return lambda value: b"".join(encode(value.get(name)) for name, encode in fields.items())


def boolean(value: bool) -> bytes:
    require(type(value) is bool, f"{value!r} is not true or false")
    return bytes([value])


def lien(text: str) -> bytes:
    ledger, serial = text.split("-")
    return u16(int(ledger)) + u64(int(serial))


def five_keys(keys: list[str]) -> bytes:
    require(len(keys) == 5, "a set of keys must have five")
    return b"".join(map(key, keys))


u16, u32, u64 = integer(2), integer(4), integer(8)
amount, usd = decimal(u64), decimal(integer(16, signed=True))
key = digest = hexadecimal(32)
heads = listed(record(size=u64, root=digest))

# In the order of their tags. No receipt holds a refusal, so that last field is left out.
MESSAGES = {
    "locked": record(lien=lien, owner=key, asset=u16, added=amount, expiry=u64),
    "release_asked": record(lien=lien, owner=key, amount=optional(amount)),
    "seizure_result": record(seizure=u64, executed=boolean),
    "pool_funded": record(asset=u16, amount=amount),
    "seize": record(seizure=u64, lien=lien, amount=amount),
    "drop": record(lien=lien, amount=amount),
    "payout": record(payout=u64, to=key, asset=u16, amount=amount),
    "release_refused": record(lien=lien, owner=key),
    "release_requested": record(
        lien=lien, owner=key, amount=optional(amount), deadline=u64, seize_max=optional(usd)
    ),
    "stated_lien": record(lien=lien, owner=key, asset=u16, remaining=amount, expiry=u64),
    "stated_totals": record(totals=record(owner=key, asset=u16, seized=amount, paid=amount)),
    "stated_pool": record(asset=u16, amount=amount),
    "statement_end": record(height=u64),
    "count_seizures": record(),
    "count_payouts": record(),
    "lower_minimum": record(asset=u16, amount=amount),
}

CHECKPOINT = record(
    source=u16,
    destination=u16,
    epoch=u32,
    next_keys=optional(five_keys),
    block=u64,
    height=u64,
    term=u64,
    stamp=u64,
    lanes=heads,
    cursors=heads,
    echo=optional(record(term=u64, stamp=u64)),
)
SINCE_VERSION_2 = record(lane_epoch=u32, frozen=boolean)


def message_bytes(message: Json) -> bytes:
    kind = message["type"]
    return bytes([list(MESSAGES).index(kind)]) + MESSAGES[kind](message)


def signing_bytes(checkpoint: Json) -> bytes:
    version = checkpoint.get("version", 1)
    require(version in (1, 2), f"version {version!r} is unknown")
    start = b"tidewater/checkpoint/%d\0" % version + hexadecimal(16)(checkpoint["deployment"])
    if version == 1:
        unsigned = checkpoint.get("lane_epoch") or checkpoint.get("frozen")
        require(not unsigned, "version 1 does not sign lane_epoch or frozen")
        return start + CHECKPOINT(checkpoint)
    return start + b"\xff\xff" + u16(version) + CHECKPOINT(checkpoint) + SINCE_VERSION_2(checkpoint)


# Lanes.


def cover(start: int, end: int) -> list[int]:
    """The sizes of the perfect subtrees that hold the positions from start up to end."""
    sizes = []
    while start < end:
        size = 1 << (end - start).bit_length() - 1
        while start % size:
            size //= 2
        sizes.append(size)
        start += size
    return sizes


def lane_root(sizes: list[int], roots: list[bytes]) -> bytes:
    """The root of a lane, from those of the subtrees that cover it."""
    stack: list[tuple[int, bytes]] = []

    def join() -> None:
        (left_size, left), (right_size, right) = stack[-2:]
        stack[-2:] = [(left_size + right_size, sha256(b"\1" + left + right).digest())]

    for subtree in zip(sizes, roots, strict=True):
        stack.append(subtree)
        while len(stack) > 1 and stack[-1][0] == stack[-2][0]:
            join()
    while len(stack) > 1:
        join()
    return stack[0][1]


def check_inclusion(excerpt: Json, head: Json) -> None:
    position = excerpt["before"]["size"]
    before, after = excerpt["before"]["roots"], excerpt["boundary"]
    require(0 <= position < head["size"], "the position is outside the lane")
    left, right = cover(0, position), cover(position + 1, head["size"])
    require((len(before), len(after)) == (len(left), len(right)), "the hashes do not fit the lane")
    leaf = sha256(b"\0" + bytes.fromhex(excerpt["message"])).digest()
    root = lane_root([*left, 1, *right], [*map(digest, before), leaf, *map(digest, after)])
    require(root == digest(head["root"]), "the hashes do not lead to the signed root")


# Keys.


def check_final(certificate: Json, keys: list[str], deployment: Json) -> None:
    checkpoint, attestations = certificate["checkpoint"], certificate["attestations"]
    require(checkpoint["deployment"] == deployment["id"], "it is for another deployment")
    seats = [attestation["replica"] for attestation in attestations]
    require(len(seats) == 3 and 0 <= seats[0] < seats[1] < seats[2] < 5, "it has no quorum")
    for seat, attestation in zip(seats, attestations, strict=True):
        signer = Ed25519PublicKey.from_public_bytes(key(keys[seat]))
        try:
            signer.verify(bytes.fromhex(attestation["signature"]), signing_bytes(checkpoint))
        except InvalidSignature:
            raise Invalid(f"replica {seat} did not sign it") from None


def signing_keys(checkpoint: Json, handovers: list[Json], deployment: Json) -> list[str]:
    """The keys of a checkpoint's epoch, reached from the founding ones by handovers."""
    source, ledgers = checkpoint["source"], deployment["ledger"]
    keys: list[str] = ledgers[source]["link_keys"]
    added = deployment.get("added_links", [])
    founders = len(ledgers) - len(added)
    if source == VENUE and checkpoint["destination"] >= founders:
        keys = added[checkpoint["destination"] - founders]
    by_epoch = {handover["checkpoint"]["epoch"]: handover for handover in handovers}
    for epoch in range(checkpoint["epoch"]):
        require(epoch in by_epoch, f"no handover leads on from epoch {epoch}")
        handover = by_epoch[epoch]
        require(handover["checkpoint"]["source"] == source, "a handover is another ledger's")
        check_final(handover, keys, deployment)
        keys = handover["checkpoint"]["next_keys"]
        require(keys, "a handover names no keys")
    return keys


# Receipts.


def check_route(message: Json, route: tuple[int, int, int], deployment: Json) -> None:
    """Checks that the message's source, destination and lane are those of its kind."""
    require(message["type"] in ("locked", "seize", "drop"), "it is not a lock, seizure or drop")
    home = int(message["lien"].split("-")[0])
    require(VENUE < home < len(deployment["ledger"]), "the lien is on no collateral ledger")
    routes = {"locked": (home, VENUE, 0), "seize": (VENUE, home, 0), "drop": (VENUE, home, 1)}
    require(route == routes[message["type"]], "it was not sent between the lien's two ledgers")
    for asset in deployment.get("asset", []):
        if message["type"] == "locked" and asset["id"] == message["asset"]:
            require(asset["ledger"] == home, "the asset lives on another ledger")


def verify(receipt: Json, deployment: Json) -> Json:
    """Returns the message that the receipt proves, or raises Invalid."""
    try:
        message: Json = receipt["message"]
        excerpt = receipt["excerpt"]
        checkpoint, lane = excerpt["certificate"]["checkpoint"], excerpt["lane"]
        check_route(message, (checkpoint["source"], checkpoint["destination"], lane), deployment)
        keys = signing_keys(checkpoint, receipt["handovers"], deployment)
        check_final(excerpt["certificate"], keys, deployment)
        check_inclusion(excerpt, checkpoint["lanes"][lane])
        signed = bytes.fromhex(excerpt["message"])
        require(message_bytes(message) == signed, "the readable message is not the signed one")
    except (ArithmeticError, AttributeError, LookupError, TypeError, ValueError) as error:
        raise Invalid(f"it is malformed: {error!r}") from error
    return message


def main() -> None:
    parser = argparse.ArgumentParser(description="Verify a Tidewater receipt, offline.")
    parser.add_argument("deployment", type=Path, help="the public deployment.toml")
    parser.add_argument("receipt", type=Path, help="a file from `tidewater proof export`")
    args = parser.parse_args()
    try:
        deployment = tomllib.loads(args.deployment.read_text("utf-8"))
        print(json.dumps(verify(json.loads(args.receipt.read_bytes()), deployment)))
    except (OSError, ValueError) as error:
        parser.error(str(error))
    except Invalid as error:
        sys.exit(f"invalid: {error}")


if __name__ == "__main__":
    main()
