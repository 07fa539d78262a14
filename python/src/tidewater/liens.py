"""Joins what a collateral ledger and the venue each say of an owner's liens."""

from collections import Counter
from dataclasses import dataclass
from decimal import Decimal

from .encoding import lien_parts
from .values import Json, decimal_text, microseconds, millionths


@dataclass
class Sides:
    """What a ledger has not said is `None`."""

    ledger: int
    protocol: Json | None
    height: int | None
    holdings: Json | None
    account: Json | None
    bound: Json | None
    locks: list[Json] | None
    """The owner's locks that the venue has not applied."""
    is_frozen: bool
    """Whether either end of the link waits for a repair."""
    overtime: Json | None = None
    """What the venue counts on, if the ledger itself is silent."""

    def claims(self) -> dict[str, Json]:
        claims = self.account["claims"] if self.account else ()
        return {it["lien"]: it for it in claims if lien_parts(it["lien"])[0] == self.ledger}

    def liens(self) -> list[Json]:
        liens = {it["id"]: it for it in self.holdings["liens"]} if self.holdings else {}
        claims, seizing, locking = self.claims(), Counter[str](), Counter[str]()
        for it in self.account["seizures"] if self.account else ():
            seizing[it["lien"]] += millionths(it["amount"])
        for it in self.locks or ():
            locking[it["lien"]] += millionths(it["added"])
        return [
            self._join(id, liens.get(id), claims.get(id), seizing[id], locking[id])
            for id in sorted(liens.keys() | claims.keys(), key=lien_parts)
        ]

    def _join(
        self, id: str, lien: Json | None, claim: Json | None, seizing: int, locking: int
    ) -> Json:
        known, proven = lien or claim or {}, claim or lien or {}
        expiry, upper = known["expiry"], self.bound["upper"] if self.bound else None
        end = known.get("end") or expiry
        if not lien and self.overtime and expiry >= self.overtime["from"]:
            end += self.overtime["heights"]
        now = upper if self.height is None else self.height

        renew_within = None
        if claim and claim["stage"] in ("expiring", "lapsed"):
            renew_within = "0s"
        elif self.account and self.protocol:
            pace, window = (microseconds(self.protocol[it]) for it in ("pace", "seizure_window"))
            heights = -(-window // pace)
            backing_ends = proven["expiry"] - heights - -(-heights // 2)
            renew_within = self._between(self.height if upper is None else upper, backing_ends)

        in_flight = None
        if self.holdings and self.account and self.locks is not None:
            in_flight = _in_flight(lien, claim, seizing, None if self.is_frozen else locking)
        return {
            "id": id,
            "asset": known["asset"],
            "expiry": expiry,
            "end": end,
            "lien": lien,
            "claim": claim,
            "link_fresh": self.bound["fresh"] if self.bound else None,
            "time_left": self._between(now, expiry),
            "time_to_end": self._between(now, end),
            "renew_within": renew_within,
            "in_flight": in_flight,
        }

    def _between(self, now: int | None, then: int) -> str | None:
        if now is None or self.protocol is None:
            return None
        return f"{max(then - now, 0) * microseconds(self.protocol['pace']) // 10**6}s"


def _in_flight(lien: Json | None, claim: Json | None, seizing: int, locking: int | None) -> Json:
    """What remains of a lien is its claim plus the locks, seizures and drops not yet applied."""
    remaining = millionths(lien["remaining"]) if lien else 0
    unclaimed = max(remaining - (millionths(claim["amount"]) if claim else 0), 0)
    # A frozen link queues no lock, and its repair claims all that is left of each lien.
    locking = max(unclaimed - seizing, 0) if locking is None else min(locking, unclaimed)
    amounts = {"seizing": seizing, "locking": locking}
    amounts["releasing"] = max(unclaimed - locking - seizing, 0)
    texts = {name: decimal_text(Decimal(it).scaleb(-6)) for name, it in amounts.items()}
    return texts | {"extension": bool(lien and claim and lien["expiry"] > claim["expiry"])}


def totals(collateral: Json) -> list[Json]:
    """Each asset's sums. One that depends on a silent ledger is `None`."""
    heard = {it["ledger"] for it in collateral["ledgers"] if it["at"]}

    def empty(asset: int, is_home_heard: bool) -> Json:
        at_home = dict.fromkeys(("free", "locked"), Decimal(0) if is_home_heard else None)
        at_venue = dict.fromkeys(("claimed", "credit"), Decimal(0) if 0 in heard else None)
        return {"asset": asset, "liens": 0, **at_home, **at_venue}

    sums = {it["asset"]: empty(it["asset"], True) | it for it in collateral["free"]}
    for it in collateral["liens"]:
        if it["asset"] not in sums:
            sums[it["asset"]] = empty(it["asset"], lien_parts(it["id"])[0] in heard)
        total = sums[it["asset"]]
        total["liens"] += 1
        if lien := it["lien"]:
            total["locked"] += Decimal(lien["remaining"])
        if claim := it["claim"]:
            total["claimed"] += Decimal(claim["amount"])
            total["credit"] += Decimal(claim["credit"])
    return [sums[asset] for asset in sorted(sums)]
