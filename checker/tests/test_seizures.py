"""Last seizures that few runs reach, on small records that the tests make."""

import pytest

from checker.checks import links
from checker.checks.facts import Facts
from checker.record import Feed, Record
from checker.units import SECOND, VENUE, Json

HOME = 1
OLD = {"type": "old"}


class Story:
    """One trader's events, in blocks a second apart. Its asset starts at $1, the mark at $100."""

    def __init__(self) -> None:
        listings = {
            "assets": [{"asset": {"id": 0}, "price": "1"}],
            "markets": [{"market": {"id": 0}, "mark": "93"}],
        }
        at = {"number": 0, "stamp": 0}
        self._feed: list[Json] = [{"type": "snapshot", "at": at, "view": {"value": listings}}]
        self._history: list[Json] = []
        self._seizures = 0
        self.block({"type": "prices", "assets": [], "markets": [{"market": 0, "price": "100"}]})
        self.block()

    def block(self, *events: Json) -> None:
        at = {"number": len(self._feed), "stamp": len(self._feed) * SECOND}
        self._feed.append({"type": "update", "at": at, "events": list(events)})

    def tell(self, kind: str, **fields: Json) -> None:
        at, event = self._feed[-1]["at"], {"type": kind} | fields
        self._history.append(at | {"ledger": VENUE, "block": at["number"], "event": event})

    def seize(self, units: int, expiry: int = 1, stage: str = "lapsed", **terms: str) -> Json:
        self._seizures += 1
        lien, amount = f"1-{expiry}", str(units)
        usual = {"lien": lien, "amount": amount, "value": amount, "reason": "lapse"}
        seizure = {"id": self._seizures} | usual | terms
        self.tell("seizure", seizure=seizure)
        self.tell("claim", change="seized", claim={"lien": lien, "expiry": expiry, "stage": stage})
        self.tell("cash", change=seizure["value"], reason={})
        return seizure

    def pay_a_debt(self, stage: str = "lapsed") -> Json:
        self.tell("cash", change="-100", reason={})
        return self.seize(100, stage=stage)

    def findings(self) -> int:
        protocol = {"pace": "100ms", "stale_after": "2s", "seizure_window": "8s"}
        asset = {"id": 0, "ledger": HOME, "conversion_fee": "0"}
        record = Record(
            deployment={"protocol": protocol, "overtime": "4s", "asset": [asset]},
            market=0,
            traders={"alice": {"role": "gambler", "ledger": HOME}},
            feeds=[Feed(VENUE, None, self._feed)],
            histories={"alice": self._history},
        )
        facts = Facts(record)
        facts.last_read = {VENUE: len(self._feed)}
        return len([*links.seized_only_what_is_owed(facts), *links.payouts_arrive_once(facts)])


def doubt(kind: str, state: Json) -> Json:
    return {"type": "doubt", "of": {"type": kind, kind: 0}, "doubt": state}


@pytest.mark.parametrize(
    ("units", "expiry", "stage", "found"),
    [(100, 2, "lapsed", 0), (101, 2, "lapsed", 1), (100, 1, "lapsed", 1), (100, 2, "backing", 1)],
)
def test_only_a_later_lapsed_lien_stands_in(
    units: int, expiry: int, stage: str, found: int
) -> None:
    story = Story()
    story.pay_a_debt()
    story.seize(units, expiry, stage)
    assert story.findings() == found


def test_nothing_stands_in_for_a_confirmed_seizure() -> None:
    story = Story()
    story.tell("seizure_settled", seizure=story.pay_a_debt(), executed=True)
    story.seize(100, expiry=2)
    assert story.findings() == 1


@pytest.mark.parametrize(("seconds", "found"), [(3, 1), (8, 0)])
def test_a_seizure_from_a_live_claim_has_time_to_land(seconds: int, found: int) -> None:
    story = Story()
    story.pay_a_debt("expiring")
    for _ in range(seconds):
        story.block()
    story.seize(100, expiry=2)
    assert story.findings() == found


@pytest.mark.parametrize(
    ("state", "is_settled", "value", "found"),
    [(OLD, False, 50, 0), (OLD, False, 51, 1), (OLD, True, 50, 1), (None, False, 50, 1)],
)
def test_provisional_cash_is_replaced_as_far_as_the_price_fell(
    state: Json, is_settled: bool, value: int, found: int
) -> None:
    story = Story()
    story.block(doubt("asset", state))
    story.pay_a_debt()
    halved = {"type": "prices", "assets": [{"asset": 0, "price": "0.5"}], "markets": []}
    story.block(doubt("asset", None), halved)
    if is_settled:
        story.tell("held_settled", seizure=1, kept="0", returned="0")
    story.seize(2 * value, value=str(value))
    assert story.findings() == found


@pytest.mark.parametrize(
    ("kind", "units", "found"),
    [("market", 17, 0), ("market", 18, 1), ("asset", 10, 0), ("asset", 11, 1)],
)
def test_margin_covers_a_reported_mark(kind: str, units: int, found: int) -> None:
    story = Story()
    story.tell("fill", fill={"size": "1", "notional": "100"})
    story.block(doubt(kind, OLD))
    story.seize(units)
    assert story.findings() == found


@pytest.mark.parametrize(
    ("state", "kept", "paid", "found"),
    [(OLD, "2", "3", 0), (None, "2", "3", 1), (OLD, "3", "3", 1), (OLD, "2", "4", 2)],
)
def test_units_are_held_in_a_doubt_and_return_unasked(
    state: Json, kept: str, paid: str, found: int
) -> None:
    story = Story()
    story.block(doubt("asset", state))
    story.pay_a_debt()
    story.tell("seizure_settled", seizure=story.seize(5, reason="held", value="0"), executed=True)
    story.block(doubt("asset", None))
    story.tell("held_settled", seizure=2, kept=kept, returned="3")
    story.tell("payout", payout={"id": 1, "amount": paid, "value": "0", "cut": "0"})
    story.tell("paid", payout=1, amount=paid)
    assert story.findings() == found
