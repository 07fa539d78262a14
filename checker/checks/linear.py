"""Linearizability of transfers and balances: turns a record into operations, to be ordered."""

from bisect import bisect_right
from itertools import accumulate

from checker.checks.facts import FOREVER, Decision, Facts, Findings
from checker.checks.order import Balances, GaveUpError, Operation, first_impossible
from checker.record import code
from checker.units import Json, millionths


def balances_linearizable(facts: Facts) -> Findings:
    """Each transfer happens once, at one moment, or if refused never. Reads agree with them."""
    for ledger in facts.assets:
        keys = [key for key, home in facts.traders("bank") if home == ledger]
        operations = _commands(facts, ledger, keys) + _reads(facts, keys)
        facts.judged["bank operations"] += len(operations)
        facts.judged["unknown outcomes"] += sum(op.block is None for op in operations)
        try:
            if impossible := first_impossible(operations, len(keys)):
                yield f"on ledger {ledger}, no order of the transfers explains {impossible}"
        except GaveUpError as error:
            facts.undecided.append(f"the search for an order on ledger {ledger} gave up: {error}")


def free_balance(holdings: Json) -> int:
    return sum(millionths(balance["free"]) for balance in holdings["balances"])


def _reads(facts: Facts, keys: list[str]) -> list[Operation]:
    """A `committed` read may be as old as it likes, but must be of a state that once was."""
    return [
        Operation(
            read.sent if read.linearizable else 0,
            read.received,
            read.body["at"]["number"],
            saw=(account, free_balance(read.body["value"])),
            is_read=True,
        )
        for account, key in enumerate(keys)
        for read in facts.reads("holdings", key)
    ]


def _commands(facts: Facts, ledger: int, keys: list[str]) -> list[Operation]:
    # An unanswered command is over by the time that a stamp past its deadline has been seen.
    stamps = sorted((s.at["stamp"], s.received) for s in facts.sightings[ledger])
    seen = list(accumulate((time for _, time in reversed(stamps)), min, initial=FOREVER))[::-1]
    operations = []
    for command in facts.decisions:
        if command.ledger != ledger or command.action["type"] not in ("mint", "transfer"):
            continue
        change, answer = _change(command, keys), command.answer
        if answer is None:
            end = max(command.sent, seen[bisect_right(stamps, (command.deadline, FOREVER))])
            operations.append(Operation(command.sent, end, None, change))
        elif command.accepted:
            operations.append(Operation(command.sent, answer.received, command.block, change))
        elif code(answer) == "funds_short":
            available = millionths(answer.body["error"]["available"])
            payer = keys.index(command.owner)
            # A refusal although the funds sufficed is like reading a balance that cannot be.
            saw = (payer, available if available < -change[payer] else -1)
            operations.append(Operation(command.sent, answer.received, command.block, saw=saw))
    return operations


def _change(command: Decision, keys: list[str]) -> Balances:
    action = command.action
    moves = {grant["to"]: millionths(grant["amount"]) for grant in action.get("grants", [action])}
    if action["type"] == "transfer":
        moves[command.owner] = -millionths(action["amount"])
    return tuple(moves.get(key, 0) for key in keys)
