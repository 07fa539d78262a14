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
Keys = tuple[int, list[str]]  # An epoch, and its five link keys.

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
        require(re.fullmatch(f"[0-9a-fA-F]{{{2 * size}}}", text), f"{text!r} is not {size} bytes")
        return bytes.fromhex(text)

    return encode


def optional(inner: Encoder) -> Encoder:
    return lambda value: b"\0" if value is None else b"\1" + inner(value)


def listed(inner: Encoder) -> Encoder:
    def encode(values: list[Any]) -> bytes:
        require(type(values) is list, f"{values!r} is not a list")
        return u32(len(values)) + b"".join(map(inner, values))

    return encode


def only(value: Json, *names: str) -> Json:
    """Refuses any other field, since nobody signed it and a reader might trust it."""
    unknown = sorted(value.keys() - set(names))
    require(not unknown, f"the fields {unknown} are not signed")
    return value


def without(value: Json, *names: str) -> Json:
    return {name: field for name, field in value.items() if name not in names}


def record(**fields: Encoder) -> Encoder:
    def encode(value: Json) -> bytes:
        only(value, *fields)
        return b"".join(field(value.get(name)) for name, field in fields.items())

    return encode


def variant(tags: dict[str, int], **kinds: Encoder) -> Encoder:
    def encode(value: Json) -> bytes:
        return bytes([tags[value["type"]]]) + kinds[value["type"]](without(value, "type"))

    return encode


def boolean(value: bool) -> bytes:
    require(type(value) is bool, f"{value!r} is not true or false")
    return bytes([value])


def lien(text: str) -> bytes:
    require(re.fullmatch(r"[0-9]+-[0-9]+", text), f"{text!r} is not a lien")
    ledger, serial = text.split("-")
    return u16(int(ledger)) + u64(int(serial))


def five_keys(keys: list[str]) -> bytes:
    require(len(keys) == 5, "a set of keys must have five")
    return b"".join(map(key, keys))


u8, u16, u32, u64 = integer(1), integer(2), integer(4), integer(8)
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
    "runs": record(version=u16),
    "stated_top_ups": record(lien=lien, added=amount, epoch=u32),
    "seizures_executed": record(seizures=listed(u64)),
    "move_requested": record(
        lien=lien, owner=key, amount=optional(amount), deadline=u64, seize_max=optional(usd)
    ),
    "move_answered": record(lien=lien, deadline=u64, granted=boolean),
    "overtime": record(overtime=record(**{"from": u64}, heights=u64)),
    "reserve": record(asset=u16, backed=decimal(integer(8, signed=True))),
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

message_bytes = variant({kind: tag for tag, kind in enumerate(MESSAGES)}, **MESSAGES)

# The only commands that a receipt holds.
OPERATION = variant(
    {"set_operators": 5, "repair_link": 10},
    set_operators=record(operators=five_keys),
    repair_link=record(
        repair=record(peer=u16, epoch=u32, own_keys=five_keys, peer_keys=five_keys, cash_max=usd)
    ),
)
COMMAND = record(
    deployment=hexadecimal(16),
    ledger=u16,
    signer=key,
    request=hexadecimal(16),
    deadline=u64,
    action=variant(
        {"operate": 12, "propose": 13},
        operate=record(operation=OPERATION),
        propose=record(operation=OPERATION, basis=optional(digest), restored=optional(u64)),
    ),
)


def signing_bytes(checkpoint: Json) -> bytes:
    version = checkpoint.get("version", 1)
    require(u16(version) and version in (1, 2), f"version {version!r} is unknown")
    start = b"tidewater/checkpoint/%d\0" % version + hexadecimal(16)(checkpoint["deployment"])
    fields = CHECKPOINT(without(checkpoint, "version", "deployment", "lane_epoch", "frozen"))
    later = u32(checkpoint.get("lane_epoch", 0)) + boolean(checkpoint.get("frozen", False))
    if version == 1:
        require(not any(later), "version 1 does not sign lane_epoch or frozen")
        return start + fields
    return start + b"\xff\xff" + u16(version) + fields + later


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
    position = int.from_bytes(u64(only(excerpt["before"], "size", "roots")["size"]), "little")
    before, after = excerpt["before"]["roots"], excerpt["boundary"]
    require(0 <= position < head["size"], "the position is outside the lane")
    left, right = cover(0, position), cover(position + 1, head["size"])
    require(type(before) is type(after) is list, "the hashes are not lists")
    require((len(before), len(after)) == (len(left), len(right)), "the hashes do not fit the lane")
    leaf = sha256(b"\0" + bytes.fromhex(excerpt["message"])).digest()
    root = lane_root([*left, 1, *right], [*map(digest, before), leaf, *map(digest, after)])
    require(root == digest(head["root"]), "the hashes do not lead to the signed root")


# Keys.


def check_signature(signer: str, signature: str, signed: bytes) -> None:
    try:
        Ed25519PublicKey.from_public_bytes(key(signer)).verify(hexadecimal(64)(signature), signed)
    except InvalidSignature:
        raise Invalid(f"{signer} did not sign it") from None


def check_final(certificate: Json, keys: list[str], deployment: Json) -> None:
    only(certificate, "checkpoint", "attestations")
    checkpoint, attestations = certificate["checkpoint"], certificate["attestations"]
    require(checkpoint["deployment"] == deployment["id"], "it is for another deployment")
    seats = [u8(only(it, "replica", "signature")["replica"])[0] for it in attestations]
    require(len(seats) == 3 and seats[0] < seats[1] < seats[2] < 5, "it has no quorum")
    for seat, attestation in zip(seats, attestations, strict=True):
        check_signature(keys[seat], attestation["signature"], signing_bytes(checkpoint))


def founding_keys(checkpoint: Json, deployment: Json) -> list[str]:
    source, ledgers = checkpoint["source"], deployment["ledger"]
    keys: list[str] = ledgers[source]["link_keys"]
    added = deployment.get("added_links", [])
    founders = len(ledgers) - len(added)
    if source == VENUE and checkpoint["destination"] >= founders:
        keys = added[checkpoint["destination"] - founders]
    return keys


def operation_of(signed: Json, operators: list[str], source: int, deployment: Json) -> Json:
    """What three of these operators of the source asked for."""
    command = only(signed, "command", "signature", "cosignatures")["command"]
    is_own = (command["deployment"], command["ledger"]) == (deployment["id"], source)
    require(is_own, "a command of the repair is another ledger's")
    own = {"key": command["signer"], "signature": signed["signature"]}
    signatures = [own, *signed.get("cosignatures", [])]
    for it in signatures:
        only(it, "key", "signature")
        check_signature(it["key"], it["signature"], b"tidewater/command/1\0" + COMMAND(command))
    signers = {key(it["key"]) for it in signatures} & set(map(key, operators))
    require(len(signers) >= 3, "the ledger's operators did not sign a command of the repair")
    operation: Json = command["action"]["operation"]
    return operation


def repaired_keys(checkpoint: Json, commands: list[Json], deployment: Json) -> Keys:
    """The keys that a link's repair began with, reached from the founding operators."""
    source = checkpoint["source"]
    operators = deployment["ledger"][source]["operators"]
    for signed in commands[:-1]:
        operators = operation_of(signed, operators, source, deployment)["operators"]
    repair = operation_of(commands[-1], operators, source, deployment)["repair"]
    link = checkpoint["destination"], checkpoint["lane_epoch"]
    require((repair["peer"], repair["epoch"]) == link, "the repair is not this link's")
    return repair["epoch"], repair["own_keys"]


def signing_keys(receipt: Json, deployment: Json, trusted: Keys | None) -> list[str]:
    """The keys of the receipt's epoch, reached by handovers from the first that are trusted."""
    checkpoint, handovers = receipt["excerpt"]["certificate"]["checkpoint"], receipt["handovers"]
    first, keys = 0, founding_keys(checkpoint, deployment)
    if "repair" in receipt:
        first, keys = repaired_keys(checkpoint, receipt["repair"], deployment)
    if trusted:
        first, keys = trusted
        handovers = [it for it in handovers if it["checkpoint"]["epoch"] >= first]
    count = checkpoint["epoch"] - first
    require(len(handovers) == count, f"it takes {count} handovers from epoch {first}")
    for epoch, handover in enumerate(handovers, first):
        leads_on = handover["checkpoint"]["source"], handover["checkpoint"]["epoch"]
        require(leads_on == (checkpoint["source"], epoch), f"no handover leads on from {epoch}")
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
    for asset in deployment.get("asset", []) + deployment.get("later", {}).get("asset", []):
        if message["type"] == "locked" and asset["id"] == message["asset"]:
            require(asset["ledger"] == home, "the asset lives on another ledger")


def verify(receipt: Json, deployment: Json, trusted: Keys | None = None) -> Json:
    """Returns the message that the receipt proves, or raises Invalid."""
    try:
        message: Json = only(receipt, "message", "excerpt", "handovers", "repair")["message"]
        excerpt = only(receipt["excerpt"], "certificate", "lane", "before", "message", "boundary")
        checkpoint, [lane] = excerpt["certificate"]["checkpoint"], u8(excerpt["lane"])
        require(not checkpoint.get("frozen"), "a frozen link's checkpoint proves no message")
        check_route(message, (checkpoint["source"], checkpoint["destination"], lane), deployment)
        keys = signing_keys(receipt, deployment, trusted)
        check_final(excerpt["certificate"], keys, deployment)
        check_inclusion(excerpt, checkpoint["lanes"][lane])
        signed = bytes.fromhex(excerpt["message"])
        require(message_bytes(message) == signed, "the readable message is not the signed one")
    except (ArithmeticError, AttributeError, LookupError, TypeError, ValueError) as error:
        raise Invalid(f"it is malformed: {error!r}") from error
    return message


def unambiguous(fields: list[tuple[str, Any]]) -> Json:
    """A JSON object. If it had a field twice, another reader might take the unchecked one."""
    require(len(dict(fields)) == len(fields), "it has a field twice")
    return dict(fields)


def main() -> None:
    parser = argparse.ArgumentParser(description="Verify a Tidewater receipt, offline.")
    parser.add_argument("deployment", type=Path, help="the public deployment.toml")
    parser.add_argument("receipt", type=Path, help="a file from `tidewater proof export`")
    parser.add_argument("--link-keys", nargs=5, help="trust these keys, and no earlier ones")
    parser.add_argument("--epoch", type=int, help="the epoch of those keys")
    args = parser.parse_args()
    if (args.epoch is None) != (args.link_keys is None):
        parser.error("--epoch and --link-keys go together")
    trusted = (args.epoch, args.link_keys) if args.link_keys else None
    try:
        deployment = tomllib.loads(args.deployment.read_text("utf-8"))
        receipt = json.loads(args.receipt.read_bytes(), object_pairs_hook=unambiguous)
        print(json.dumps(verify(receipt, deployment, trusted)))
    except (OSError, ValueError) as error:
        parser.error(str(error))
    except Invalid as error:
        sys.exit(f"invalid: {error}")


if __name__ == "__main__":
    main()
