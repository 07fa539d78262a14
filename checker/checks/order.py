"""Finds one order of transfers and balance reads that fits their times and their answers.

Trying every order takes time that doubles with each open transfer, so the blocks that the answers
name say where to look. They are not believed: an order passes only if it keeps to the checker's
clock, overdraws nobody and gives every read its balance. A false block can only cause an objection.
"""

from dataclasses import dataclass
from itertools import combinations, islice
from typing import NamedTuple

from checker.checks.facts import FOREVER, highest_so_far

Balances = tuple[int, ...]

#: How many sets of unanswered transfers are tried against one read, the smallest first.
EXPLANATIONS_MAX = 1_000_000
#: The search may take this many steps, and some more for each operation.
STEPS_MAX, STEPS_FOR_EACH = 1_000_000, 50


class GaveUpError(Exception):
    """The search reached its limit, with neither an order nor an objection."""


@dataclass(frozen=True)
class Operation:
    start: int
    end: int
    #: The block that its answer named. With no answer, it may or may not have run.
    block: int | None
    #: Added to each balance. No balance may go below zero.
    change: Balances = ()
    #: An account, and the balance that it was found to have.
    saw: tuple[int, int] | None = None
    #: A read comes after its block. A command, even a refused one, is somewhere inside it.
    is_read: bool = False

    def after(self, balances: Balances) -> Balances | None:
        if self.saw:
            return balances if balances[self.saw[0]] == self.saw[1] else None
        changed = tuple(map(sum, zip(balances, self.change, strict=True)))
        return changed if min(changed) >= 0 else None


@dataclass(eq=False)
class _Window:
    """The places where an operation may stand. Each read has one, and a block's commands share."""

    operation: Operation
    first: int
    last: int
    ran: bool


class _World(NamedTuple):
    """One way in which the operations so far could have been ordered."""

    balances: Balances
    #: Those of the open windows that it has taken.
    taken: frozenset[_Window]
    #: The latest start of any operation in it. None that ended earlier may follow.
    time: int


def first_impossible(operations: list[Operation], accounts: int) -> Operation | None:
    """An operation that no order of the others explains, if there is one."""
    answered = _place_answered([op for op in operations if op.block is not None])
    unanswered = _place_unanswered([op for op in operations if op.block is None], answered)
    for account in range(accounts):
        if unexplained := _narrow_by_reads(answered, unanswered, account):
            return unexplained
    # A transfer that no read saw can matter only to a command that came after the last reads.
    last_command = max((w.last for w in answered if not w.operation.is_read), default=-1)
    relevant = [w for w in unanswered if w.ran or w.first <= min(w.last, last_command)]
    return _search(answered + relevant, accounts)


def _place_answered(operations: list[Operation]) -> list[_Window]:
    def position(op: Operation) -> tuple[int | None, bool, int]:
        return op.block, op.is_read, op.start if op.is_read else 0

    windows: list[_Window] = []
    for op in sorted(operations, key=position):
        shares = windows and not op.is_read and position(windows[-1].operation) == position(op)
        place = windows[-1].first if shares else len(windows)
        windows.append(_Window(op, place, place, ran=True))
    return windows


def _place_unanswered(operations: list[Operation], answered: list[_Window]) -> list[_Window]:
    """Each lies between whatever ended before it started and whatever started after it ended."""
    before = highest_so_far((w.operation.end, w.first) for w in answered)
    after = highest_so_far((-w.operation.start, FOREVER - w.first) for w in answered)
    return [
        _Window(op, before.at(op.start - 1), FOREVER - after.at(-op.end - 1), ran=False)
        for op in operations
    ]


def _narrow_by_reads(
    answered: list[_Window], unanswered: list[_Window], account: int
) -> Operation | None:
    """Works out which unanswered transfers ran between each two reads of one account.

    Amounts are random to the last digit, so what the receipts leave unexplained names them.
    """
    unseen = [w for w in unanswered if w.operation.change[account]]
    balance, previous = 0, 0
    for window in answered:
        op = window.operation
        balance += op.change[account] if op.change else 0
        if not (op.is_read and op.saw and op.saw[0] == account):
            continue
        if op.saw[1] != balance:
            candidates = [w for w in unseen if w.first <= window.first and previous <= w.last]
            if not (culprits := _adding_up_to(op.saw[1] - balance, candidates, account)):
                return op
            for culprit in culprits:
                unseen.remove(culprit)
                culprit.ran = True
                culprit.first = max(culprit.first, previous)
                culprit.last = min(culprit.last, window.last)
        balance, previous = op.saw[1], window.first
    for window in unseen:
        window.first = max(window.first, previous)
    return None


def _adding_up_to(total: int, candidates: list[_Window], account: int) -> tuple[_Window, ...]:
    newest_first = sorted(candidates, key=lambda window: -window.operation.start)
    sets = (s for size in range(len(candidates)) for s in combinations(newest_first, size + 1))
    for chosen in islice(sets, EXPLANATIONS_MAX):
        if sum(window.operation.change[account] for window in chosen) == total:
            return chosen
    return ()


def _search(windows: list[_Window], accounts: int) -> Operation | None:
    """Sweeps through the places, keeping every world that is still possible."""
    moments = [(w.first, False, n) for n, w in enumerate(windows)]
    moments += [(max(w.first, w.last), True, n) for n, w in enumerate(windows)]
    worlds = {_World((0,) * accounts, frozenset(), 0)}
    opened: set[_Window] = set()
    steps_left = STEPS_MAX + STEPS_FOR_EACH * len(windows)
    for _, closes, number in sorted(moments):
        window = windows[number]
        if not closes:
            opened.add(window)
            continue
        queue = list(worlds)
        while queue:
            world = queue.pop()
            for other in () if window in world.taken else opened - world.taken:
                if (steps_left := steps_left - 1) < 0:
                    raise GaveUpError(f"{len(opened)} operations are open at {window.operation}")
                if (following := _take(world, other)) and following not in worlds:
                    worlds.add(following)
                    queue.append(following)
        opened.remove(window)
        kept = (world for world in worlds if window in world.taken or not window.ran)
        worlds = {world._replace(taken=world.taken - {window}) for world in kept}
        if not worlds:
            return window.operation
    return None


def _take(world: _World, window: _Window) -> _World | None:
    op = window.operation
    if op.end < world.time or (balances := op.after(world.balances)) is None:
        return None
    return _World(balances, world.taken | {window}, max(world.time, op.start))
