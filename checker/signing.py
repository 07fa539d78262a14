"""Keys, and the bytes of a command as docs/signing.md describes them."""

import hashlib
from collections.abc import Callable
from pathlib import Path

from nacl.bindings import crypto_core_ed25519_is_valid_point
from nacl.signing import SigningKey

from checker.units import Json, millionths, span

Encoder = Callable[[Json], bytes]


def _integer(size: int, signed: bool = False) -> Encoder:
    return lambda value: int(value).to_bytes(size, "little", signed=signed)


def _quantity(size: int, signed: bool) -> Encoder:
    return lambda text: _integer(size, signed)(millionths(text))


def _optional(inner: Encoder) -> Encoder:
    return lambda value: b"\0" if value is None else b"\1" + inner(value)


def _list(item: Encoder) -> Encoder:
    return lambda values: _integer(4)(len(values)) + b"".join(map(item, values))


def _fields(**fields: Encoder) -> Encoder:
    return lambda value: b"".join(encode(value.get(name)) for name, encode in fields.items())


def _choice(**cases: Encoder) -> Encoder:
    return lambda value: bytes([list(cases).index(value["type"])]) + cases[value["type"]](value)


def _for_operators(value: Json) -> bytes:
    raise ValueError(f"only the `tidewater` command encodes {value['type']}")


def _span(text: str) -> bytes:
    return _U64(span(text))


def _text(text: str) -> bytes:
    return _integer(4)(len(text.encode())) + text.encode()


def _lien(text: str) -> bytes:
    ledger, serial = text.split("-")
    return _U16(ledger) + _U64(serial)


def _order_ref(value: Json) -> bytes:
    return b"\0" + _U64(value["id"]) if "id" in value else b"\1" + _HEX(value["client_id"])


_HEX = bytes.fromhex
_U8, _U16, _U64 = _integer(1), _integer(2), _integer(8)
_AMOUNT, _SIZE, _USD = _quantity(8, False), _quantity(8, True), _quantity(16, True)
_PRICED, _MARKED = _fields(price=_AMOUNT), _fields(mark=_AMOUNT)

_ORDER = _fields(
    market=_U16,
    side=lambda side: bytes([side == "sell"]),
    size=_SIZE,
    kind=_choice(
        limit=_PRICED,
        immediate_or_cancel=_PRICED,
        post_only=_PRICED,
        market=_fields(slippage=_SIZE),
    ),
    reduce_only=lambda flag: bytes([bool(flag)]),
    trigger=_optional(_choice(stop=_MARKED, take_profit=_MARKED)),
    client_id=_optional(_HEX),
)
_BRACKET = _fields(take_profit=_optional(_AMOUNT), stop_loss=_optional(_AMOUNT), slippage=_SIZE)
_OPTIONS = _fields(
    bracket=_optional(_BRACKET),
    trail=_optional(_SIZE),
    expires_at=_optional(_U64),
    group=_optional(_U8),
)
_PROTECTION = _fields(
    window=_span, gross_max=_USD, net_max=_optional(_USD), freeze=_optional(_span)
)
_INSTRUCTION = _choice(
    place=_fields(order=_ORDER),
    amend=_fields(order=_order_ref, price=_AMOUNT, size=_SIZE),
    cancel=_fields(order=_order_ref),
    cancel_all=_fields(market=_optional(_U16)),
    modify=_fields(
        order=_order_ref,
        price=_optional(_AMOUNT),
        total=_optional(_SIZE),
        trigger=_optional(_AMOUNT),
    ),
    place_with=_fields(order=_ORDER, options=_OPTIONS),
    cancel_group=_fields(group=_U8),
    group_switch=_fields(group=_U8, after=_optional(_span)),
    protect_group=_fields(group=_U8, protection=_optional(_PROTECTION)),
)
_PREFERENCE = _choice(
    initial_margin=_fields(market=_U16, rate=_optional(_SIZE)),
    margin_call=_fields(level=_optional(_SIZE)),
    seize_first=_fields(asset=_optional(_U16)),
)
_UPKEEP = {
    "lock": _fields(asset=_U16, amount=_AMOUNT, life=_span),
    "top_up": _fields(lien=_lien, amount=_AMOUNT, life=_optional(_span)),
    "extend": _fields(lien=_lien, life=_span),
}
_PRICES = {
    "markets": _list(_fields(market=_U16, price=_AMOUNT)),
    "assets": _list(_fields(asset=_U16, price=_AMOUNT)),
}
_KEEPER_TERMS = _fields(key=_HEX, life=_span, lien_life_max=_span, budget=_AMOUNT)
_REDEMPTION = _fields(id=_U64, owner=_HEX, asset=_U16, amount=_AMOUNT, to=_text)
_GATE_ITEM = _choice(
    deposit=_fields(asset=_U16, to=_text, amount=_AMOUNT, reference=_text),
    used=_fields(slot=_U64, redemption=_optional(_REDEMPTION), succeeded=_U8, reference=_text),
    call=_fields(call=_text),
)
_GATE_REPORT = _fields(
    restore=_U64,
    after=_U64,
    upto=_U64,
    mark=_text,
    at_end=_U8,
    items=_list(_GATE_ITEM),
    reserves=_list(_fields(asset=_U16, held=_AMOUNT, payable=_optional(_AMOUNT))),
)
_PURPOSE = _choice(empty=_fields(), pay=_fields(redemption=_REDEMPTION), call=_fields(call=_text))
_ACTION: Encoder = _choice(
    mint=_fields(asset=_U16, grants=_list(_fields(to=_HEX, amount=_AMOUNT))),
    transfer=_fields(asset=_U16, to=_HEX, amount=_AMOUNT),
    **_UPKEEP,
    release=_fields(lien=_lien, amount=_optional(_AMOUNT)),
    fund_pool=_fields(asset=_U16, amount=_AMOUNT),
    trade=_fields(account=_optional(_HEX), instructions=_list(_INSTRUCTION)),
    payout=_fields(asset=_U16, value=_USD, cut_max=_SIZE),
    dead_mans_switch=_fields(account=_optional(_HEX), after=_optional(_span)),
    approve_agent=_fields(agent=_HEX, life=_optional(_span)),
    report=_fields(**_PRICES),
    operate=_for_operators,
    propose=_for_operators,
    release_with_limits=_fields(
        lien=_lien, amount=_optional(_AMOUNT), seize_max=_optional(_USD), within=_optional(_span)
    ),
    pay_debt=_fields(lien=_lien, value=_optional(_USD)),
    approve_keeper=_fields(asset=_U16, terms=_optional(_KEEPER_TERMS)),
    keep=_fields(owner=_HEX, upkeep=_choice(**_UPKEEP)),
    timed_report=_fields(**_PRICES, echo=_fields(term=_U64, stamp=_U64), clock=_U64),
    act_for=lambda value: _HEX(value["account"]) + _ACTION(value["action"]),
    fund_sub_account=_fields(account=_HEX, upkeep=_choice(**_UPKEEP)),
    move_collateral=_fields(
        lien=_lien,
        to=_HEX,
        amount=_optional(_AMOUNT),
        life=_optional(_span),
        seize_max=_optional(_USD),
    ),
    transfer_cash=_fields(**{"from": _HEX}, to=_HEX, value=_USD),
    prefer=_fields(account=_optional(_HEX), preference=_PREFERENCE),
    revoke=_fields(orders=_list(_fields(deadline=_U64, digest=_HEX))),
    attest=_fields(report=_GATE_REPORT),
    redeem=_fields(asset=_U16, amount=_AMOUNT, to=_text, fee_max=_AMOUNT),
    endorse=_fields(slot=_U64, purpose=_PURPOSE, signature=_text),
    cover=_fields(asset=_U16, amount=_AMOUNT),
)
_COMMAND = _fields(
    deployment=_HEX, ledger=_U16, signer=_HEX, request=_HEX, deadline=_U64, action=_ACTION
)


def encode(command: Json) -> bytes:
    return b"tidewater/command/1\0" + _COMMAND(command)


def command_id(command: Json) -> Json:
    digest = hashlib.sha256(encode(command)).hexdigest()
    return {name: command[name] for name in ("signer", "request", "deadline")} | {"digest": digest}


def id_hash(command: Json) -> str:
    """How a list of orders that can never run names it."""
    fields = _fields(signer=_HEX, request=_HEX, deadline=_U64, digest=_HEX)
    return hashlib.sha256(fields(command_id(command))).hexdigest()


class Key:
    def __init__(self, seed: bytes) -> None:
        self._secret = SigningKey(seed)
        self.public = bytes(self._secret.verify_key).hex()

    @classmethod
    def read(cls, file: Path) -> "Key":
        return cls(bytes.fromhex(file.read_text().strip()))

    def sign(self, command: Json) -> str:
        return self._secret.sign(encode(command)).signature.hex()


class SubAccount:
    """An account that has no secret, and for which its parent signs (docs/accounts.md)."""

    def __init__(self, parent: Key, number: int, market: int | None) -> None:
        self.parent = parent
        start = bytes.fromhex(parent.public)[:20] + b"subacc" + number.to_bytes(2)
        start += (0xFFFF if market is None else market).to_bytes(2)
        candidates = (start + counter.to_bytes(2) for counter in range(1 << 16))
        self.public = next(filter(crypto_core_ed25519_is_valid_point, candidates)).hex()

    def parents_action(self, action: Json) -> Json:
        """What the parent signs to have this account do `action`. It pays for every lock."""
        if action["type"] == "trade":
            return action | {"account": self.public}
        if action["type"] in ("lock", "top_up"):
            return {"type": "fund_sub_account", "account": self.public, "upkeep": action}
        return {"type": "act_for", "account": self.public, "action": action}


Owner = Key | SubAccount
