"""Puts a price report in the form that the venue's active version of the rules takes."""

import time
import warnings
from collections.abc import Mapping

from . import encoding
from .directory import Directory
from .errors import PriceSkipped, Refused
from .reads import Reads
from .timelines import version_at
from .uptime import uptime
from .values import Json, Number, decimal_text

REPORT_TYPES = ("report", "timed_report")
TIMED_SINCE = 4
UPGRADED_MARK = (b"rules" + bytes([TIMED_SINCE])).hex()
"""Begins the request id of a reporter that can send timed reports. The activation waits for it."""
_UNKNOWN = ("unknown_market", "unknown_asset")


class Reports:
    def __init__(self, reads: Reads, directory: Directory) -> None:
        self._reads, self._directory = reads, directory

    async def of_names(self, prices: Mapping[str, Number]) -> Json:
        report: Json = {"type": "report", "markets": [], "assets": []}
        faults: list[tuple[str, Exception]] = []
        for name, price in prices.items():
            try:
                for kind, id in await self._directory.priced(name):
                    report[f"{kind}s"].append({kind: id, "price": decimal_text(price)})
            except (Refused, TypeError, ValueError) as fault:
                faults.append((name, fault))
        return _despite(faults, report)

    async def checked(self, ledger: int, report: Json) -> Json:
        """Leaves out the prices that could not be signed, so that they stop no others."""
        kept: Json = report | {"markets": [], "assets": []}
        faults: list[tuple[str, Exception]] = []
        for kind in ("market", "asset"):
            for item in report.get(f"{kind}s", ()):
                try:
                    encoding.PRICE_ITEMS[kind](item)
                    await self._directory.check_action(ledger, item)
                    kept[f"{kind}s"].append(item)
                except (Refused, TypeError, ValueError) as fault:
                    faults.append((f"{kind} {item.get(kind)}", fault))
        return _despite(faults, kept) if faults else report

    async def timed(self, command: Json, called: float) -> Json:
        """The command for a plain report whose prices the user had when it `called`."""
        query = {"type": "versions"}
        version, term, stamp = await self._reads.whole(command["ledger"], query, version_at)
        action = command["action"]
        if version >= TIMED_SINCE:
            # The prices are no newer for having waited for this block.
            waited = int((uptime() - called) * 1e6)
            echo = {"term": term, "stamp": stamp - waited}
            clock = time.time_ns() // 1_000 - waited
            action = action | {"type": "timed_report", "echo": echo, "clock": clock}
        request = UPGRADED_MARK + command["request"][len(UPGRADED_MARK) :]
        return command | {"request": request, "action": action}


def skipped_in(done: Json) -> list[str]:
    return [f"{it['type']} {it[it['type']]}" for it in done.get("skipped", ())]


def warn_of_skipped(done: Json) -> None:
    for name in skipped_in(done):
        _warn(name, "it is not listed, is out of range, or was overtaken by a later report")


def _despite(faults: list[tuple[str, Exception]], report: Json) -> Json:
    """Warns of each fault, unless it is not that of one price, or no price is left."""
    for _, fault in faults:
        is_general = isinstance(fault, Refused) and fault.code not in _UNKNOWN
        if is_general or not report["markets"] + report["assets"]:
            raise fault
    for name, fault in faults:
        _warn(name, fault)
    return report


def _warn(name: str, cause: object) -> None:
    warnings.warn(f"the price of {name} was skipped: {cause}", PriceSkipped, stacklevel=1)
