"""A command in words, for whoever must approve it.

They are read back from the bytes that would be signed, so a field that is not signed is never
shown. Each action's fields below are in the order of their encoding.
"""

import itertools
from collections.abc import Callable
from datetime import UTC, datetime
from functools import partial

from .encoding import signing_bytes
from .keys import address_of
from .proofs.reader import Reader
from .values import Json

_LAST_DATE = 253_402_300_799
_UNITS = {"d": 86_400_000_000, "h": 3_600_000_000, "m": 60_000_000, "s": 1_000_000, "us": 1}


class _Fields(Reader):
    def __init__(self, data: bytes, names: Json) -> None:
        super().__init__(data)
        self._names = names

    def named(self, kind: str) -> str:
        id = self.unsigned(2)
        listed = [*self._names.get(kind, ()), *self._names.get("later", {}).get(kind, ())]
        name = next((it["name"] for it in listed if it["id"] == id), None)
        return f"{name} ({kind} {id})" if name else f"{kind} {id}"


Value = Callable[[_Fields], str]
Lines = Callable[[_Fields], list[str]]


def _decimal(millionths: int) -> str:
    whole, fraction = divmod(abs(millionths), 1_000_000)
    return "-" * (millionths < 0) + f"{whole}.{fraction:06}".rstrip("0").rstrip(".")


def _duration(fields: _Fields) -> str:
    rest, parts = fields.unsigned(8), []
    for unit, size in _UNITS.items():
        count, rest = divmod(rest, size)
        parts += [f"{count}{unit}"] * bool(count)
    return " ".join(parts) or "0s"


def _quoted(fields: _Fields) -> str:
    """Whoever drew up the command chose this text, so it must not pass for other lines."""
    text = fields.counted().decode()
    escaped = (it if " " <= it <= "~" and it not in '"\\' else f"\\u{{{ord(it):x}}}" for it in text)
    return f'"{"".join(escaped)}"'


def _all(*parts: Lines) -> Lines:
    return lambda it: [line for part in parts for line in part(it)]


def _titled(title: str, *parts: Lines) -> Lines:
    return _all(lambda _: [title], *parts)


def _unless_absent(label: str, absent: str, *parts: Lines) -> Lines:
    return lambda it: _all(*parts)(it) if it.flag() else [f"  {label}: {absent}"]


def _line(value: Value, label: str, absent: str | None = None) -> Lines:
    """With `absent`, the field is optional."""
    if absent:
        return _unless_absent(label, absent, _line(value, label))
    return lambda it: [f"  {label}: {value(it)}"]


def _each(*parts: Lines) -> Lines:
    return lambda it: list(itertools.chain(*it.each(lambda: _all(*parts)(it))))


def _one_of(*variants: Lines) -> Lines:
    return lambda it: variants[it.unsigned(1)](it)


def _never_saved(_: _Fields) -> list[str]:
    raise ValueError("only a command that can be saved is put in words")


def _action(fields: _Fields) -> list[str]:
    return _ACTIONS(fields)


_key = partial(_line, lambda it: address_of(it.take(32).hex()))
_amount = partial(_line, lambda it: _decimal(it.unsigned(8)))
_dollars = partial(_line, lambda it: _decimal(it.signed(16)))
_rate = partial(_line, lambda it: _decimal(it.signed(8)))
_number = partial(_line, lambda it: str(it.unsigned(8)))
_flag = partial(_line, lambda it: "yes" if it.flag() else "no")
_span, _text = partial(_line, _duration), partial(_line, _quoted)
_ASSET = _line(lambda it: it.named("asset"), "Asset")
_LIEN = _line(lambda it: f"{it.unsigned(2)}-{it.unsigned(8)}", "Lien")
_AMOUNT, _LIFE = _amount("Amount"), _span("Life")
_SPARE = _amount("Amount", "all that the margin can spare")
_SEIZED = _dollars("Most dollars seized", "no limit")
_OWN = _key("Account", "the signer's")
_STOPS, _DEFAULT = "none, which stops it", "the default"
_UPKEEP = (
    _titled("Lock free funds", _ASSET, _AMOUNT, _LIFE),
    _titled("Add to a lien", _LIEN, _AMOUNT, _span("Life", "unchanged")),
    _titled("Extend a lien", _LIEN, _LIFE),
)
_KEEPER = _all(_key("Keeper"), _LIFE, _span("Longest life of a lien"), _amount("Budget"))
_PREFERENCE = _one_of(
    _titled(
        "Initial margin", _line(lambda it: it.named("market"), "Market"), _rate("Rate", _DEFAULT)
    ),
    _titled("Margin call", _rate("Level", _DEFAULT)),
    _titled("Seize first", _unless_absent("Asset", _DEFAULT, _ASSET)),
)
_REDEMPTION = _all(_number("Redemption"), _key("Owner"), _ASSET, _AMOUNT, _text("To"))
_CALL = _titled("A call", _text("Call"))
_USED = _all(_number("Slot"), _unless_absent("Redemption", "none", _REDEMPTION), _flag("Succeeded"))
_GATE_ITEM = _one_of(
    _titled("A deposit", _ASSET, _text("To"), _AMOUNT, _text("Reference")),
    _titled("A slot was used", _USED, _text("Reference")),
    _CALL,
)
_GATE_REPORT = _all(
    *map(_number, ("Restore", "After", "Up to")),
    _text("Mark"),
    _flag("At the end"),
    _each(_GATE_ITEM),
    _each(_titled("A reserve", _ASSET, _amount("Held"), _amount("Payable", "no limit"))),
)
_PURPOSE = _one_of(_titled("It is empty"), _titled("It pays", _REDEMPTION), _CALL)
_LEFT_FREE = _span("Life", "none, so it is left free")
_ACTIONS = _one_of(
    _titled("Mint new units", _ASSET, _each(_key("To"), _AMOUNT)),
    _titled("Transfer free funds", _ASSET, _key("To"), _AMOUNT),
    *_UPKEEP,
    _titled("Release collateral", _LIEN, _SPARE),
    _titled("Give free funds to the insurance fund", _ASSET, _AMOUNT),
    _never_saved,
    _titled("Take cash out of the venue", _ASSET, _dollars("Dollars"), _rate("Largest cut")),
    _titled("Set the dead-man's switch", _OWN, _span("Cancel after", "never")),
    _titled("Let an agent trade", _key("Agent"), _span("Life", _STOPS)),
    *[_never_saved] * 3,
    _titled(
        "Release collateral", _LIEN, _SPARE, _SEIZED, _span("Reach the venue within", _DEFAULT)
    ),
    _titled("Pay a debt from a lien", _LIEN, _dollars("Most dollars", "all that is owed")),
    _titled("Replace the keeper", _ASSET, _unless_absent("Keeper", _STOPS, _KEEPER)),
    _titled("As a keeper", _key("Owner"), _one_of(*_UPKEEP)),
    _never_saved,
    _titled("For a sub-account", _key("Account"), _action),
    _titled("For a sub-account, from its parent's funds", _key("Account"), _one_of(*_UPKEEP)),
    _titled("Move collateral", _LIEN, _key("To"), _SPARE, _LEFT_FREE, _SEIZED),
    _titled("Move cash", _key("From"), _key("To"), _dollars("Dollars")),
    _titled("Make a choice", _OWN, _PREFERENCE),
    _never_saved,
    _titled("Report to a gate", _GATE_REPORT),
    _titled("Withdraw free funds", _ASSET, _AMOUNT, _text("To"), _amount("Highest fee")),
    _titled("Endorse a gate's slot", _number("Slot"), _PURPOSE, _text("Signature")),
    _titled("Burn free funds for a short reserve", _ASSET, _AMOUNT),
)


def describe(command: Json | bytes, names: Json | None = None) -> str:
    """What a signature on a command, or on the bytes that a signer is given, would stand for.

    `names` is a trusted deployment file, as `tomllib` reads it. Without it, assets have numbers.
    """
    fields = _Fields(command if isinstance(command, bytes) else signing_bytes(command), names or {})
    if fields.take(20) != b"tidewater/command/1\0":
        raise ValueError("these bytes are no command")
    deployment, ledger, signer = fields.take(16).hex(), fields.unsigned(2), fields.take(32).hex()
    request, deadline, lines = fields.take(16).hex(), fields.unsigned(8), _action(fields)
    fields.finish()
    until = str(deadline)
    if (seconds := deadline // 1_000_000) <= _LAST_DATE:
        until = f"{datetime.fromtimestamp(seconds, UTC):%Y-%m-%dT%H:%M:%SZ}"
    lines += [f"Signer: {address_of(signer)}", f"Ledger: {ledger} of deployment {deployment}"]
    return "\n".join([*lines, f"Request: {request}", f"Until: {until}"])
