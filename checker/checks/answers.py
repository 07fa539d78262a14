"""What every answer promises, whatever the command: resends, deadlines, and one order of blocks."""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from itertools import pairwise

from checker.checks.facts import Facts, Findings, highest_so_far, verdicts
from checker.record import Exchange, code, is_final
from checker.units import SECOND, Json

#: How long past its deadline a result is kept (docs/api.md).
RESULTS_KEPT = 5 * SECOND


def _meaning(send: Exchange) -> Json:
    """A refusal that was never committed, or for a passed deadline, only says "it never ran"."""
    if send.status == 200 or (send.status == 409 and code(send) != "deadline_passed"):
        return send.body
    return "never ran"


def resends_agree(facts: Facts) -> Findings:
    """Every final answer to one command is the first, so a refusal is as definite as a receipt."""
    for command in facts.record.commands:
        for first, later in pairwise(verdicts(command)):
            facts.judged["resends"] += 1
            if _meaning(first) != _meaning(later):
                yield f"{command.command} was answered {first.body} and then {later.body}"


def deadlines_hold(facts: Facts) -> Findings:
    """Nothing runs after its deadline, and nothing is called late or forgotten too soon."""
    clocks = {
        ledger: sorted(
            (read.sent, read.body["at"]["stamp"])
            for read in facts.record.reads
            if read.linearizable and read.ledger == ledger
        )
        for ledger in facts.ledgers
    }
    for command in facts.record.commands:
        deadline, clock = command.command["deadline"], clocks[command.command["ledger"]]
        for send in filter(is_final, command.sends):
            facts.judged["passed deadlines"] += code(send) == "deadline_passed"
            if send.status == 200 and send.body["stamp"] > deadline:
                yield f"{command.command} ran after its deadline: {send.body}"
            if code(send) == "deadline_passed" and send.body["stamp"] <= deadline:
                yield f"{command.command} was called late too soon: {send.body}"
            if code(send) == "outcome_forgotten":
                facts.judged["forgotten outcomes"] += 1
                following = bisect_right(clock, (send.received, 0))
                if following < len(clock) and clock[following][1] < deadline + RESULTS_KEPT:
                    yield f"{command.command} was forgotten before {clock[following][1]}"


def flawed_commands_refused(facts: Facts) -> Findings:
    """Nothing runs that is forged, misaddressed, unapproved or barred, or reuses a request id."""
    for command in facts.record.commands:
        facts.judged["barred orders"] += command.is_listed
        if command.is_listed and any(send.status == 200 for send in command.sends):
            yield f"the barred order {command.command} was accepted"
        if command.flaw:
            facts.judged[f"{command.flaw} commands"] += 1
            if any(send.status == 200 for send in command.sends):
                yield f"the {command.flaw} command {command.command} was accepted"


def one_chain(facts: Facts) -> Findings:
    """A block number means one block for good, and terms, stamps and heights never fall."""
    for ledger, sightings in facts.sightings.items():
        for field in ("term", "stamp", "height"):
            chain = sorted({(s.at["number"], s.at[field]) for s in sightings if field in s.at})
            facts.judged["blocks"] += len(chain) * (field == "stamp")
            facts.judged["terms"] += len({term for _, term in chain}) * (field == "term")
            for (earlier, low), (later, high) in pairwise(chain):
                if earlier == later or high < low:
                    yield (
                        f"ledger {ledger} has {field} {low} at block {earlier}, "
                        f"and {high} at block {later}"
                    )


def real_time_order(facts: Facts) -> Findings:
    """A command lands after, and a read reflects, every block that was seen before it was sent."""
    seen = facts.highest_seen("number")
    for read in facts.record.reads:
        if read.linearizable:
            facts.judged["linearizable reads"] += 1
            block, known = read.body["at"]["number"], seen[read.ledger].at(read.sent)
            if block < known:
                yield f"ledger {read.ledger} was read at block {block}, after {known} was seen"
    for command in facts.decisions:
        if command.accepted and command.block is not None:
            known = seen[command.ledger].at(command.sent)
            if command.block <= known:
                yield f"{command.action} ran in block {command.block}, after {known} was seen"


def stamps_keep_time(facts: Facts) -> Findings:
    """Within a term, a block's stamp lies between the sending of its commands and their receipts.

    The ledger's clock is not ours, so this asks for one offset that makes it true of them all.
    """
    for ledger, sightings in facts.sightings.items():
        blocks = sorted({(s.at["number"], s.at["term"]) for s in sightings if "term" in s.at})
        by_term = defaultdict(list)
        for command in facts.decisions:
            if command.ledger == ledger and command.answer and command.block is not None:
                index = bisect_left(blocks, (command.block, 0))
                if 0 < index < len(blocks) and blocks[index - 1][1] == blocks[index][1]:
                    stamp = command.answer.body["stamp"]
                    by_term[blocks[index][1]].append((stamp, command.sent, command.answer.received))
        for term, commands in by_term.items():
            facts.judged["stamps"] += len(commands)
            least, stamp = max((stamp - received, stamp) for stamp, _, received in commands)
            most, other = min((stamp - sent, stamp) for stamp, sent, _ in commands)
            if least - most > abs(stamp - other) // 1_000:
                yield (
                    f"in term {term} of ledger {ledger}, the stamp {stamp} "
                    f"is {least - most} µs too late to fit with the stamp {other}"
                )


def heights_paced(facts: Facts) -> Findings:
    """A height rises at most once a `pace`, by its ledger's stamps and by the checker's clock."""
    for ledger in facts.assets:
        blocks = {
            (s.at["stamp"], s.at["height"]) for s in facts.sightings[ledger] if "height" in s.at
        }
        lag = -math.inf
        for stamp, height in sorted(blocks):
            lag = max(lag, stamp - height * facts.pace)
            if stamp - height * facts.pace < lag - facts.pace:
                yield f"ledger {ledger} rose to height {height} too fast, at the stamp {stamp}"
    yield from _paced_by_our_clock(facts)


def _paced_by_our_clock(facts: Facts) -> Findings:
    rate = 1.001 / facts.pace
    reads = defaultdict(list)
    for read in facts.record.reads:
        if read.linearizable:
            reads[read.ledger].append(read)
    for ledger in facts.assets:
        # A read shows that the height was no greater when it was sent. Each is kept as how far the
        # ledger was behind a clock that ticks once a pace: a lag that can never be made up.
        lag = highest_so_far(
            (r.sent, math.floor(r.sent * rate) - r.body["at"]["height"]) for r in reads[ledger]
        )
        for sighting in facts.sightings[ledger]:
            if "height" in sighting.at and lag.at(sighting.received):
                most = math.ceil(sighting.received * rate) - lag.at(sighting.received) + 2
                if sighting.at["height"] > most:
                    yield f"ledger {ledger} reached {sighting.at}, when pace allows {most}"
