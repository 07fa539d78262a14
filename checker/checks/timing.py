"""Proofs land within two seconds (P5): from a receipt on one ledger to a feed of the other."""

from checker.checks.facts import Facts, Findings
from checker.plan import LEDGERS
from checker.record import Fault
from checker.units import SECOND, VENUE, millionths

PROOFS_LAND_WITHIN = 2 * SECOND
#: How long after a fault of its replicas ends a ledger may take to commit. It may have to load its
#: state, elect a leader and replay its log.
COMMITS_AGAIN_WITHIN = 3 * SECOND
#: The faults that strike every ledger. Any other names its ledger, if it has one.
OF_EVERY_LEDGER = ("stop everything", "power cut")
NEVER = 999 * SECOND


def proof_delays(facts: Facts) -> dict[str, list[int]]:
    """Away from any fault: of locks and top-ups to their credit, and of drops to free funds."""
    delays: dict[str, list[int]] = {"locks": [], "releases": []}
    recoveries = [(fault, _recovered(facts, fault)) for fault in facts.record.faults]
    for feed in facts.record.feeds:
        if feed.owner is None:
            continue
        inward = feed.ledger == VENUE
        landed: dict[tuple[str, int | None], int] = {}
        for message in feed.messages:
            for event in message.get("events", []):
                match event:
                    case {"type": "claim", "change": "locked", "claim": {"lien": lien}}:
                        landed[lien, millionths(event["amount"])] = message["received"]
                    case {"type": "lien", "change": "released", "lien": {"id": lien}}:
                        landed[lien, millionths(event["amount"])] = message["received"]
                    case {"type": "lien", "change": "expired", "lien": {"id": lien}}:
                        landed[lien, None] = message["received"]
        snapshots = [m["received"] for m in feed.messages if m["type"] == "snapshot"]
        for command in facts.commands(
            feed.owner, *(("lock", "top_up") if inward else ("release",))
        ):
            if not (command.answer and command.accepted) or command.ledger == feed.ledger:
                continue
            start = command.answer.received
            lien = command.done["lien"]["id"] if inward else command.done["lien"]
            amount = millionths((command.action if inward else command.done)["amount"])
            if amount and (timed_from := _timed_from(start, recoveries)) is not None:
                # A snapshot stands in for the updates before it, and an expiry for a late drop.
                instead = next((time for time in snapshots if time > start), start + NEVER)
                end = landed.get((lien, amount), min(instead, landed.get((lien, None), instead)))
                delays["locks" if inward else "releases"].append(max(0, end - timed_from))
    return {what: sorted(times) for what, times in delays.items()}


def _timed_from(start: int, recoveries: list[tuple[Fault, int]]) -> int | None:
    """When a proof's two seconds begin, unless a fault is in force during them."""
    begins = max([start, *(recovered for fault, recovered in recoveries if fault.end <= start)])
    if any(f.start - PROOFS_LAND_WITHIN < begins and start < f.end for f, _ in recoveries):
        return None
    return begins


def _recovered(facts: Facts, fault: Fault) -> int:
    """Replicas that are still loading are no majority, so a ledger counts from its first commit."""
    return fault.end + min(max(_outages(facts, fault).values(), default=0), COMMITS_AGAIN_WITHIN)


def _outages(facts: Facts, fault: Fault) -> dict[str, int]:
    """For each ledger whose replicas a fault struck: from its end until the next receipt."""
    words = fault.what.split()
    return {
        name: facts.next_receipt(ledger, fault.end) - fault.end
        for ledger, name in enumerate(LEDGERS)
        if fault.what in OF_EVERY_LEDGER or (name in words and not words[0].startswith("relay"))
    }


def ledgers_commit_again_in_time(facts: Facts) -> Findings:
    """Once its replicas are started, woken or reconnected, a ledger commits within 3 s."""
    for fault in facts.record.faults:
        for name, outage in _outages(facts, fault).items():
            facts.judged["timed recoveries"] += 1
            if outage > COMMITS_AGAIN_WITHIN:
                yield f"{name} gave no receipt for {outage // 1_000} ms after '{fault.what}' ended"


def proofs_land_in_time(facts: Facts) -> Findings:
    """With every majority and an honest relay, 99% of proofs land within two seconds, each way."""
    for what, delays in proof_delays(facts).items():
        facts.judged[f"timed {what}"] += len(delays)
        late = [delay for delay in delays if delay > PROOFS_LAND_WITHIN]
        if len(late) * 100 > len(delays):
            yield f"{len(late)} of {len(delays)} {what} took over 2 s, one {late[-1] // 1_000} ms"
