"""Writes `schema.py` and `events.py` from a gateway's OpenAPI document.

python python/generate.py http://127.0.0.1:8080

A union of tagged cases becomes one class, with a `type` and every case's fields. An enum is a
`str`, so that a newer server may add to it. An object with no class here stays JSON.
"""

import json
import subprocess
import sys
import textwrap
import urllib.request
from pathlib import Path
from typing import Any

Schema = dict[str, Any]

PACKAGE = Path(__file__).parent / "src/tidewater"
CLASSES = """
    Account Affected Asset AssetPrice AssetTotals Balance BlockInfo Book Bound Bracket Calculation
    Candle Cap CashReason ChosenMargin Claim Difference Doubt Endorsement Entry Explanation FeeTier
    Figures Fill Forecast FundingRate GateAsset GateBacklog GateBooks GateDebt GateEntry GatePhase
    GateProgress GateSlot GateTerms GateView HeldUnits Holdings InFlight InstructionResult Keeper
    Level Lien LienWhereabouts ListedAsset ListedMarket Listings Margin Market MarketDay MarketPrice
    NearBreach Nearest NewOrder OpenOptions OpenOrder OrderGroup OrderKind OrderOptions OrderReport
    ParkedDeposit Payout PayoutInFlight Position Preferences Preview PriceMove Priced Protection
    Reading Redemption Seized Seizure SlotPurpose Ticker Trade Trigger VenueTerms Volume Whereabouts
"""
BASES = {
    "Asset": "Listed",
    "Candle": "Recorded",
    "Entry": "HasEvent",
    "FundingRate": "Recorded",
    "Listings": "HasTerms",
    "Market": "Listed",
    "MarketDay": "Recorded",
    "OrderReport": "Recorded",
    "Preferences": "HasMargins",
    "Preview": "HasSeizures",
    "Redemption": "SentAgain",
    "SlotPurpose": "SentAgain",
}
"""The classes of `bases.py` that give these their methods."""
CLASS_OF = {"Anchor": "MarketPrice", "AssetFigures": "AssetPrice", "MarketFigures": "MarketPrice"}
"""Objects that are read as another, which has some of their fields."""
TYPES = {"Refusal": "Refusal", "Span": "Span", "Side": "Side", "TransferKind": "Tagged"}
CLOSED = {"CapKind", "InstructionResult", "OrderStatus", "Stage", "Trigger"}
"""The enums and unions that never grow."""
AS_JSON = {
    *("Account.seizures", "Explanation.figures", "Holdings.keepers"),
    *("Listings.terms", "OrderReport.options"),
}
"""The fields that programs get as JSON, although their values have a class."""
DEFAULTS = {
    "Account.preferences": "Preferences()",
    "Account.volume": "Volume()",
    "Account.written_down": "Decimal(0)",
    "Entry.block": "0",
    "Entry.ledger": "0",
    "Entry.undone": "False",
    "FundingRate.block": "0",
    "FundingRate.undone": "False",
    "InstructionResult.filled": "Decimal(0)",
    "InstructionResult.notional": "Decimal(0)",
    "InstructionResult.open": "Decimal(0)",
    "InstructionResult.orders": "0",
    "NewOrder.reduce_only": "False",
    "ListedMarket.status": '"open"',
    "Listings.terms": "{}",
    "OrderReport.block": "0",
    "Volume.last_period": "Decimal(0)",
    "Volume.this_period": "Decimal(0)",
}
OPTIONAL = """
    Account.agents Account.fired Account.seizures Asset.issuer Difference.subject Frozen.cause
    Funding.per_lot GateTerms.first_slot GateView.calls GateView.votes Holdings.keepers
    LienWhereabouts.end LienWhereabouts.expiry ListedMarket.fund_risk Listings.fee_tiers
    Listings.fund_total_cap Listings.next_settlement Payout.to Preferences.initial_margins
    Restated.statement Whereabouts.account Whereabouts.keepers Whereabouts.totals
"""
"""The fields that the client does without, although today's gateway always sends them."""
REQUIRED = {"VenueTerms.order_value_min", "VenueTerms.settlement_interval"}
"""The fields that every answer has, although a deployment file may leave them out."""
DECIMALS = {"Calculation.result"}
"""The numbers that the document calls plain text."""
DECIMAL = r"[0-9]+(\.[0-9]{1,"
HEADER = '''"""{summary}"""

# Generated from /openapi.json by `python/generate.py`. Do not edit.

from decimal import Decimal
from typing import Literal

{imports}
from .values import Json
'''


class Module:
    def __init__(self, schemas: dict[str, Schema], prefix: str) -> None:
        self._schemas, self._prefix = schemas, prefix
        self.classes: dict[str, str] = {}
        """The text of each, after those that it uses."""

    def add(self, name: str, schema: Schema, base: str) -> None:
        fields, required = self._fields(schema, name in CLOSED)
        lines = [f"class {name}({base}):", *_docstring(schema), ""]
        for field in sorted(fields.keys() - ({"type"} if self._prefix else set())):
            path = f"{name}.{field}"
            kind = "Decimal" if path in DECIMALS else self._type(fields[field], path in AS_JSON)
            if path in DEFAULTS:
                kind += f" = {DEFAULTS[path]}"
            elif path not in REQUIRED and (field not in required or path in OPTIONAL.split()):
                is_list = kind.startswith("list[") and not kind.endswith("None")
                kind = kind.removesuffix(" | None") + (" = []" if is_list else " | None = None")
            # A keyword cannot name a field, which is then kept as an unknown one is.
            if field not in ("from", "with"):
                lines += [f"    {field}: {kind}", *_docstring(fields[field])]
        self.classes[name] = "\n".join(lines)

    def add_named(self, name: str) -> None:
        if name not in self.classes:
            self.add(name, self._schemas[name], BASES.get(name, "Model"))

    def _fields(self, schema: Schema, is_closed: bool) -> tuple[dict[str, Schema], set[str]]:
        """Its fields, and which of them it always has."""
        if "$ref" in schema:
            return self._fields(self._schemas[_name_in(schema)], is_closed)
        if not (parts := schema.get("allOf") or schema.get("oneOf")):
            return schema["properties"], set(schema.get("required", []))
        each, required = zip(*(self._fields(it, is_closed) for it in parts), strict=True)
        fields = {name: field for it in each for name, field in it.items()}
        if "allOf" in schema:
            return fields, set.union(*required)
        cases = [it["type"]["enum"][0] for it in each]
        fields["type"] = {"type": "string", "cases": cases if is_closed else None}
        return fields, set.intersection(*required)

    def _type(self, schema: Schema, as_json: bool) -> str:
        if "$ref" in schema:
            name = CLASS_OF.get(_name_in(schema), _name_in(schema))
            if name in TYPES:
                return TYPES[name]
            if name in CLASSES.split() and not as_json:
                if not self._prefix:
                    self.add_named(name)
                return self._prefix + name
            named = self._schemas[name]
            return self._type(named | {"cases": name in CLOSED and named.get("enum")}, as_json)
        kinds = schema.get("type", "object")
        if isinstance(kinds, list) or "oneOf" in schema:
            parts = schema.get("oneOf") or [schema | {"type": it} for it in kinds]
            found = dict.fromkeys(self._type(it, as_json) for it in parts)
            return " | ".join(sorted(found, key=lambda it: it == "None"))
        if kinds == "array":
            return f"list[{self._type(schema['items'], as_json)}]"
        if kinds != "string":
            return {"integer": "int", "boolean": "bool", "null": "None", "object": "Json"}[kinds]
        if schema.get("cases"):
            return f"Literal{json.dumps(schema['cases'])}"
        return "Decimal" if DECIMAL in schema.get("pattern", "") else "str"


def _name_in(reference: Schema) -> str:
    return str(reference["$ref"].rpartition("/")[2])


def _docstring(schema: Schema) -> list[str]:
    """An optional field's description is on the case that is not null."""
    cases = schema.get("oneOf", []) if {"type": "null"} in schema.get("oneOf", []) else []
    texts = [it["description"] for it in (schema, *cases) if "description" in it]
    quoted = f'"""{" ".join(texts[0].split())}"""' if texts else ""
    return textwrap.wrap(quoted, 100, initial_indent="    ", subsequent_indent="    ")


def _text(file: str, summary: str, imports: str, module: Module) -> str:
    text = "\n\n".join([HEADER.format(summary=summary, imports=imports), *module.classes.values()])
    for tool in (["check", "--fix-only", "--select=F401,I"], ["format"]):
        command = ["ruff", *tool, "--quiet", "--stdin-filename", str(PACKAGE / file)]
        text = subprocess.check_output(command, input=text, text=True)
    return text


def files(gateway: str) -> dict[str, str]:
    """Each file's text, by its name."""
    with urllib.request.urlopen(f"{gateway}/openapi.json") as answer:
        schemas = json.load(answer)["components"]["schemas"]
    models, events = Module(schemas, ""), Module(schemas, "schema.")
    for name in CLASSES.split():
        models.add_named(name)
    for case in schemas["Event"]["oneOf"]:
        name = case["properties"]["type"]["enum"][0].title().replace("_", "")
        is_of_account = "account" in case["required"]
        events.add(name, case, "AccountEvent" if is_of_account else "Event")
    imports = "from .bases import " + ", ".join({"Model", *BASES.values(), *TYPES.values()})
    of_events = "AccountEvent as AccountEvent, Event as Event, parse as parse"
    return {
        "schema.py": _text("schema.py", "What the API answers.", imports, models),
        "events.py": _text(
            "events.py",
            "Events as types, for `match`. Each class is named after its `type` in the API.",
            f"from . import schema\nfrom .bases import {of_events}, {', '.join(TYPES.values())}",
            events,
        ),
    }


if __name__ == "__main__":
    for name, text in files(sys.argv[1]).items():
        (PACKAGE / name).write_text(text)
