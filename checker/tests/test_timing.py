"""The time limits around a fault, on records that are made by hand."""

import pytest

from checker.checks import timing
from checker.checks.facts import Facts
from checker.record import Command, Exchange, Fault, Feed, Record
from checker.units import SECOND, VENUE, Json

HOME = 1
FAULT_ENDS = 10


def receipt(ledger: int, at: float, action: Json, done: Json = None) -> Command:
    command = {"ledger": ledger, "signer": "alice", "action": action, "deadline": 0}
    return Command(command, [Exchange(0, round(at * SECOND), 200, {"done": done})])


def findings(fault: str, commits: float, locked: float, credited: float) -> tuple[int, int]:
    """How many findings there are of late proofs and of long outages. Times are from its end."""
    commits, locked, credited = (FAULT_ENDS + time for time in (commits, locked, credited))
    claim = {"type": "claim", "change": "locked", "claim": {"lien": "1-1"}, "amount": "5"}
    update = {"type": "update", "events": [claim], "received": round(credited * SECOND)}
    protocol = {"pace": "100ms", "stale_after": "2s", "seizure_window": "8s"}
    record = Record(
        deployment={"protocol": protocol, "overtime": "4s", "asset": [{"ledger": HOME}]},
        commands=[
            receipt(VENUE, commits, {"type": "trade"}),
            receipt(HOME, locked, {"type": "lock", "amount": "5"}, {"lien": {"id": "1-1"}}),
        ],
        feeds=[Feed(VENUE, "alice", [update])],
        faults=[Fault(fault, 5 * SECOND, FAULT_ENDS * SECOND)],
    )
    late = list(timing.proofs_land_in_time(Facts(record)))
    return len(late), len(list(timing.ledgers_commit_again_in_time(Facts(record))))


def test_the_two_seconds_count_from_a_restarted_ledgers_first_commit() -> None:
    assert findings("kill all tidewater", commits=1, locked=1.1, credited=3.0) == (0, 0)
    assert findings("kill all tidewater", commits=1, locked=1.1, credited=3.2) == (1, 0)


def test_a_lock_made_while_the_venue_loads_has_two_seconds_from_that_commit() -> None:
    assert findings("kill all tidewater", commits=2.5, locked=0.1, credited=4.4) == (0, 0)
    assert findings("kill all tidewater", commits=2.5, locked=0.1, credited=4.6) == (1, 0)


def test_a_long_outage_is_a_finding_of_its_own() -> None:
    assert findings("kill all tidewater", commits=3.1, locked=0.1, credited=3.2) == (0, 1)


@pytest.mark.parametrize("fault", ["kill gateway-0", "pause relay", "relay_stop tidewater"])
def test_a_fault_that_strikes_no_replica_gets_no_time_after_it(fault: str) -> None:
    assert findings(fault, commits=9, locked=0.1, credited=2.2) == (1, 0)
