"""The bytes that are signed or hashed, computed from their JSON form."""

from collections.abc import Callable
from functools import lru_cache
from typing import Any

from .values import Json, microseconds, millionths

Encoder = Callable[[Any], bytes]

ENCODINGS_KEPT = 4_096
"""For each kind of number."""


def _integer(size: int, read: Callable[[Any], int] = int, signed: bool = False) -> Encoder:
    def encode(value: Any) -> bytes:
        try:
            return read(value).to_bytes(size, "little", signed=signed)
        except OverflowError:
            raise ValueError(f"{value!r} is out of range") from None

    # A maker's markets, sizes and most of its prices come again and again.
    return lru_cache(ENCODINGS_KEPT, typed=True)(encode)


def _hex(size: int) -> Encoder:
    def encode(text: str) -> bytes:
        if len(text) != 2 * size or len(raw := bytes.fromhex(text)) != size:
            raise ValueError(f"{text!r} is not {2 * size} hex digits")
        return raw

    return encode


def _optional(item: Encoder) -> Encoder:
    return lambda value: b"\0" if value is None else b"\1" + item(value)


def _list(item: Encoder) -> Encoder:
    return lambda values: _u32(len(values)) + b"".join(map(item, values))


def _record(**fields: Encoder) -> Encoder:
    pairs = tuple(fields.items())

    def encode_all(value: Json) -> bytes:
        encoded = b""
        for name, encode in pairs:
            encoded += encode(value.get(name))
        return encoded

    return encode_all


def _choice(**variants: Encoder) -> Encoder:
    tags = {name: bytes([tag]) for tag, name in enumerate(variants)}

    def encode(value: Json) -> bytes:
        if (name := value.get("type")) not in variants:
            raise ValueError(f"there is no {name!r}; choose from {', '.join(variants)}")
        return tags[name] + variants[name](value)

    return encode


_u16, _u32, _u64, _key, _id = _integer(2), _integer(4), _integer(8), _hex(32), _hex(16)
_amount = _price = _integer(8, millionths)
_size = _rate = _integer(8, millionths, signed=True)
_usd = _integer(16, millionths, signed=True)
_span = _integer(8, microseconds)


def lien_parts(lien: str) -> tuple[int, int]:
    """A lien's ledger and serial."""
    ledger, _, serial = lien.partition("-")
    if not (ledger.isdecimal() and serial.isdecimal()):
        raise ValueError(f"{lien!r} is not a lien id such as 1-42")
    return int(ledger), int(serial)


def _lien(lien: str) -> bytes:
    ledger, serial = lien_parts(lien)
    return _u16(ledger) + _u64(serial)


def _text(text: str) -> bytes:
    return _u32(len(raw := text.encode())) + raw


def _side(side: str) -> bytes:
    if side not in ("buy", "sell"):
        raise ValueError(f"the side must be 'buy' or 'sell', not {side!r}")
    return b"\1" if side == "sell" else b"\0"


def _operators_only(_: Json) -> bytes:
    raise ValueError("an operators' command is signed with `tidewater operator`")


def _order_ref(ref: Json) -> bytes:
    return b"\0" + _u64(ref["id"]) if "id" in ref else b"\1" + _id(ref["client_id"])


_order = _record(
    market=_u16,
    side=_side,
    size=_size,
    kind=_choice(
        limit=_record(price=_price),
        immediate_or_cancel=_record(price=_price),
        post_only=_record(price=_price),
        market=_record(slippage=_rate),
    ),
    reduce_only=_integer(1, bool),
    trigger=_optional(_choice(stop=_record(mark=_price), take_profit=_record(mark=_price))),
    client_id=_optional(_id),
)
_group = _integer(1)
_bracket = _record(take_profit=_optional(_price), stop_loss=_optional(_price), slippage=_rate)
_options = _record(
    bracket=_optional(_bracket),
    trail=_optional(_rate),
    expires_at=_optional(_u64),
    group=_optional(_group),
)
_protection = _record(
    window=_span, gross_max=_usd, net_max=_optional(_usd), freeze=_optional(_span)
)
_instruction = _choice(
    place=_record(order=_order),
    amend=_record(order=_order_ref, price=_price, size=_size),
    cancel=_record(order=_order_ref),
    cancel_all=_record(market=_optional(_u16)),
    modify=_record(
        order=_order_ref, price=_optional(_price), total=_optional(_size), trigger=_optional(_price)
    ),
    place_with=_record(order=_order, options=_options),
    cancel_group=_record(group=_group),
    group_switch=_record(group=_group, after=_optional(_span)),
    protect_group=_record(group=_group, protection=_optional(_protection)),
)
_upkeep = {
    "lock": _record(asset=_u16, amount=_amount, life=_span),
    "top_up": _record(lien=_lien, amount=_amount, life=_optional(_span)),
    "extend": _record(lien=_lien, life=_span),
}
PRICE_ITEMS = {
    "market": _record(market=_u16, price=_price),
    "asset": _record(asset=_u16, price=_price),
}
_prices = {f"{kind}s": _list(item) for kind, item in PRICE_ITEMS.items()}
_echo = _record(term=_u64, stamp=_u64)
_flag = _integer(1, bool)
_redemption = _record(id=_u64, owner=_key, asset=_u16, amount=_amount, to=_text)
_gate_item = _choice(
    deposit=_record(asset=_u16, to=_text, amount=_amount, reference=_text),
    used=_record(slot=_u64, redemption=_optional(_redemption), succeeded=_flag, reference=_text),
    call=_record(call=_text),
)
_gate_report = _record(
    restore=_u64,
    after=_u64,
    upto=_u64,
    mark=_text,
    at_end=_flag,
    items=_list(_gate_item),
    reserves=_list(_record(asset=_u16, held=_amount, payable=_optional(_amount))),
)
_purpose = _choice(empty=_record(), pay=_record(redemption=_redemption), call=_record(call=_text))
_action: Encoder = _choice(
    mint=_record(asset=_u16, grants=_list(_record(to=_key, amount=_amount))),
    transfer=_record(asset=_u16, to=_key, amount=_amount),
    **_upkeep,
    release=_record(lien=_lien, amount=_optional(_amount)),
    fund_pool=_record(asset=_u16, amount=_amount),
    trade=_record(account=_optional(_key), instructions=_list(_instruction)),
    payout=_record(asset=_u16, value=_usd, cut_max=_rate),
    dead_mans_switch=_record(account=_optional(_key), after=_optional(_span)),
    approve_agent=_record(agent=_key, life=_optional(_span)),
    report=_record(**_prices),
    operate=_operators_only,
    propose=_operators_only,
    release_with_limits=_record(
        lien=_lien, amount=_optional(_amount), seize_max=_optional(_usd), within=_optional(_span)
    ),
    pay_debt=_record(lien=_lien, value=_optional(_usd)),
    approve_keeper=_record(
        asset=_u16,
        terms=_optional(_record(key=_key, life=_span, lien_life_max=_span, budget=_amount)),
    ),
    keep=_record(owner=_key, upkeep=_choice(**_upkeep)),
    timed_report=_record(**_prices, echo=_echo, clock=_u64),
    act_for=_record(account=_key, action=lambda inner: _action(inner)),
    fund_sub_account=_record(account=_key, upkeep=_choice(**_upkeep)),
    move_collateral=_record(
        lien=_lien,
        to=_key,
        amount=_optional(_amount),
        life=_optional(_span),
        seize_max=_optional(_usd),
    ),
    transfer_cash=_record(**{"from": _key}, to=_key, value=_usd),
    prefer=_record(
        account=_optional(_key),
        preference=_choice(
            initial_margin=_record(market=_u16, rate=_optional(_rate)),
            margin_call=_record(level=_optional(_rate)),
            seize_first=_record(asset=_optional(_u16)),
        ),
    ),
    revoke=_record(orders=_list(_record(deadline=_u64, digest=_hex(8)))),
    attest=_record(report=_gate_report),
    redeem=_record(asset=_u16, amount=_amount, to=_text, fee_max=_amount),
    endorse=_record(slot=_u64, purpose=_purpose, signature=_text),
    cover=_record(asset=_u16, amount=_amount),
)
_header = _record(deployment=_id, ledger=_u16, signer=_key, request=_id, deadline=_u64)


def signing_bytes(command: Json) -> bytes:
    if isinstance(command, EncodedCommand):
        return command.encoded
    return b"tidewater/command/1\0" + _header(command) + _action(command["action"])


class EncodedCommand(Json):
    """A command that nobody will change, so it is encoded once for its signature and its digest."""

    def __init__(self, command: Json) -> None:
        super().__init__(command)
        self.encoded = signing_bytes(command)


command_id_bytes = _record(signer=_key, request=_id, deadline=_u64, digest=_hex(32))


def outcome_bytes(deployment: str, ledger: int, command: Json, stamp: int, receipt: str) -> bytes:
    subject, text = ledger_bytes(deployment, ledger) + command_id_bytes(command), receipt.encode()
    return b"tidewater/outcome/1\0" + subject + _u64(stamp) + _u32(len(text)) + text


def ledger_bytes(deployment: str, ledger: int) -> bytes:
    return _id(deployment) + _u16(ledger)


def revoked_bytes(deployment: str, orders: list[str]) -> bytes:
    return b"tidewater/revoked/1\0" + _id(deployment) + _list(_hex(32))(orders)


def _key_set(keys: list[str]) -> bytes:
    if len(keys) != 5:
        raise ValueError(f"{keys!r} is not five keys")
    return b"".join(map(_key, keys))


_replica = _record(
    identity=_key, peer_address=_text, client_address=_text, metrics_address=_text, generation=_u64
)
_operations = {
    "set_operators": (5, _record(operators=_key_set)),
    "replace_replica": (6, _record(replica=_integer(1), **{"with": _replica})),
}
_proposals = {
    "operate": (12, _record()),
    "propose": (13, _record(basis=_optional(_hex(32)), restored=_optional(_u64))),
}


def _mandate(action: Json) -> bytes:
    (tag, rest), operation = _proposals[action["type"]], action["operation"]
    kind, fields = _operations[operation["type"]]
    return bytes([tag, kind]) + fields(operation) + rest(action)


def mandate_bytes(command: Json) -> bytes:
    """What the operators signed to replace a replica or themselves."""
    return b"tidewater/command/1\0" + _header(command) + _mandate(command["action"])


def basis_bytes(operators: list[str]) -> bytes:
    return b"tidewater/basis/1\0" + _key_set(operators)


_market = _record(
    id=_u16,
    name=_text,
    tick=_price,
    lot=_size,
    initial_margin=_rate,
    maintenance_margin=_rate,
    open_interest_cap=_size,
    band=_rate,
    taker_fee=_rate,
    maker_fee=_rate,
)
_founding = _record(
    id=_id,
    drill=_integer(1, bool),
    protocol=_record(pace=_span, stale_after=_span, seizure_window=_span, backlog_max=_u64),
    venue=_record(
        reporters=_list(_key),
        price_age_max=_span,
        settlement_interval=_span,
        order_value_min=_usd,
        withdrawal_margin=_rate,
        liquidation_fee=_rate,
        fund_risk_cap=_rate,
    ),
    ledger=_list(
        _record(name=_text, operators=_key_set, link_keys=_key_set, replica=_list(_replica))
    ),
    asset=_list(
        _record(id=_u16, name=_text, ledger=_u16, issuer=_key, haircut=_rate, conversion_fee=_rate)
    ),
    market=_list(_market),
)
_later = {
    "market": _record(id=_u16, name=_text),
    "asset": _record(id=_u16, name=_text, ledger=_u16),
}


def founding_bytes(deployment: Json) -> bytes:
    """A file's fingerprint hashes this, its later markets, its later assets and its terms."""
    added = map(_key_set, deployment.get("added_links", []))
    return b"".join([b"tidewater/deployment/1\0", _founding(deployment), *added])


def later_name_bytes(kind: str, name: Json) -> bytes:
    return _text(kind) + _later[kind](name)


def later_terms_bytes(deployment: Json) -> bytes:
    """The founding terms that files of earlier releases lack."""
    terms = {"founding_version": _u16, "overtime": _span}
    given = (name for name in terms if deployment.get(name) is not None)
    return b"".join(_text(name) + terms[name](deployment[name]) for name in given)
