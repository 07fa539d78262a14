"""Proofs land within two seconds (P5): from a receipt on one ledger to a feed of the other."""

from checker.checks.facts import Facts, Findings
from checker.record import Fault
from checker.units import SECOND, VENUE, millionths

PROOFS_LAND_WITHIN = 2 * SECOND
#: How long after a fault ends its ledger may still be short of a majority, or a gateway away.
RECOVERY = 4 * SECOND
#: These get no such time. Loading, replaying and draining a backlog count toward the two seconds.
WITHOUT_RECOVERY = ("kill all", "relay_stop", "kill relay", "pause relay", "blackout")
NEVER = 999 * SECOND


def proof_delays(facts: Facts) -> dict[str, list[int]]:
    """Away from any fault: of locks and top-ups to their credit, and of drops to free funds."""
    delays: dict[str, list[int]] = {"locks": [], "releases": []}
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
            if amount and _calm(facts, start):
                # A snapshot stands in for the updates before it, and an expiry for a late drop.
                instead = next((time for time in snapshots if time > start), start + NEVER)
                end = landed.get((lien, amount), min(instead, landed.get((lien, None), instead)))
                delays["locks" if inward else "releases"].append(max(0, end - start))
    return {what: sorted(times) for what, times in delays.items()}


def _calm(facts: Facts, time: int) -> bool:
    faults = facts.record.faults
    return not any(f.start - PROOFS_LAND_WITHIN < time < _over(f) for f in faults)


def _over(fault: Fault) -> int:
    return fault.end + (0 if fault.what.startswith(WITHOUT_RECOVERY) else RECOVERY)


def proofs_land_in_time(facts: Facts) -> Findings:
    """With every majority and an honest relay, 99% of proofs land within two seconds, each way."""
    for what, delays in proof_delays(facts).items():
        facts.judged[f"timed {what}"] += len(delays)
        late = [delay for delay in delays if delay > PROOFS_LAND_WITHIN]
        if len(late) * 100 > len(delays):
            yield f"{len(late)} of {len(delays)} {what} took over 2 s, one {late[-1] // 1_000} ms"
