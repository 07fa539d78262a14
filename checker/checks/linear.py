"""Linearizability of transfers and balances, from the checker's clock and the answers alone.

It takes no notice of block numbers. It sweeps through time, keeping every way in which the
operations so far could have been ordered, and fails when none is left.
"""

from bisect import bisect_right
from dataclasses import dataclass
from itertools import accumulate

from checker.checks.facts import Decision, Facts, Findings
from checker.record import code
from checker.units import Json, millionths

Balances = tuple[int, ...]
#: The balances, and which of the operations still in progress they already include.
World = tuple[Balances, frozenset[int]]

FOREVER = 2**63


@dataclass(frozen=True)
class Operation:
    start: int
    end: int
    #: Added to each balance. No balance may go below zero.
    change: Balances = ()
    #: An account, and the balance that it was found to have.
    saw: tuple[int, int] | None = None
    #: Whether it may also have done nothing, because its outcome was never learned.
    optional: bool = False

    def after(self, balances: Balances) -> Balances | None:
        if self.saw:
            return balances if balances[self.saw[0]] == self.saw[1] else None
        changed = tuple(map(sum, zip(balances, self.change, strict=True)))
        return changed if min(changed) >= 0 else None


def first_impossible(operations: list[Operation], accounts: int) -> Operation | None:
    """The first operation that no order of those before and beside it can explain."""
    moments = [(op.start, False, n) for n, op in enumerate(operations)]
    moments += [(op.end, True, n) for n, op in enumerate(operations)]
    worlds: set[World] = {((0,) * accounts, frozenset())}
    running: dict[int, Operation] = {}
    for _, ends, number in sorted(moments):
        if not ends:
            running[number] = operations[number]
            continue
        worlds = _finish(worlds, running, number)
        if not worlds:
            return operations[number]
        del running[number]
    return None


def _finish(worlds: set[World], running: dict[int, Operation], ending: int) -> set[World]:
    reached, queue = set(worlds), list(worlds)
    while queue:
        balances, included = queue.pop()
        if ending in included:
            continue
        for number in running.keys() - included:
            after = running[number].after(balances)
            if after is not None and (world := (after, included | {number})) not in reached:
                reached.add(world)
                queue.append(world)
    optional = running[ending].optional
    return {(b, included - {ending}) for b, included in reached if optional or ending in included}


def balances_linearizable(facts: Facts) -> Findings:
    """Each transfer happens once, at one moment, or if refused never. Reads agree with them."""
    for ledger in facts.assets:
        keys = [key for key, home in facts.traders("bank") if home == ledger]
        operations = _commands(facts, ledger, keys) + _reads(facts, keys)
        facts.judged["bank operations"] += len(operations)
        facts.judged["unknown outcomes"] += sum(op.optional for op in operations)
        if impossible := first_impossible(operations, len(keys)):
            yield f"on ledger {ledger}, no order of the transfers explains {impossible}"


def free_balance(holdings: Json) -> int:
    return sum(millionths(balance["free"]) for balance in holdings["balances"])


def _reads(facts: Facts, keys: list[str]) -> list[Operation]:
    return [
        Operation(read.sent, read.received, saw=(account, free_balance(read.body["value"])))
        for account, key in enumerate(keys)
        for read in facts.reads("holdings", key)
        if read.linearizable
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
            operations.append(Operation(command.sent, end, change, optional=True))
        elif command.accepted:
            operations.append(Operation(command.sent, answer.received, change))
        elif code(answer) == "funds_short":
            available = millionths(answer.body["error"]["available"])
            payer = keys.index(command.signer)
            # A refusal although the funds sufficed is like reading a balance that cannot be.
            saw = (payer, available if available < -change[payer] else -1)
            operations.append(Operation(command.sent, answer.received, saw=saw))
    return operations


def _change(command: Decision, keys: list[str]) -> Balances:
    action = command.action
    moves = {grant["to"]: millionths(grant["amount"]) for grant in action.get("grants", [action])}
    if action["type"] == "transfer":
        moves[command.signer] = -millionths(action["amount"])
    return tuple(moves.get(key, 0) for key in keys)
