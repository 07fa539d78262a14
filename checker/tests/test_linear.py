"""The search for an order accepts what is linearizable, and nothing else."""

import random
from itertools import combinations, permutations

from checker.checks.linear import Balances, Operation, first_impossible

MINT = Operation(0, 1, change=(10, 0))


def pay(start: int, end: int, amount: int = 3, optional: bool = False) -> Operation:
    return Operation(start, end, change=(-amount, amount), optional=optional)


def read(start: int, end: int, account: int, balance: int) -> Operation:
    return Operation(start, end, saw=(account, balance))


def holds(*operations: Operation) -> bool:
    return first_impossible([MINT, *operations], 2) is None


def test_a_read_beside_a_transfer_may_see_either_side() -> None:
    assert holds(pay(2, 9), read(3, 4, 0, 10), read(5, 6, 0, 7))


def test_a_read_after_a_receipt_must_see_it() -> None:
    assert not holds(pay(2, 3), read(4, 5, 0, 10))


def test_a_transfer_that_was_seen_stays_seen_on_both_accounts() -> None:
    assert not holds(pay(2, 9), read(3, 4, 1, 3), read(5, 6, 0, 10))


def test_a_resend_that_ran_twice_is_found() -> None:
    assert not holds(pay(2, 9), read(10, 11, 1, 6))


def test_the_same_money_cannot_be_spent_twice() -> None:
    assert not holds(pay(2, 9, 6), pay(3, 8, 7))


def test_an_unanswered_transfer_may_run_or_not_but_never_after_its_deadline() -> None:
    unanswered = pay(2, 6, optional=True)
    assert holds(unanswered, read(7, 8, 1, 0))
    assert holds(unanswered, read(3, 4, 1, 0), read(7, 8, 1, 3))
    assert not holds(unanswered, read(7, 8, 1, 0), read(9, 10, 1, 3))


def by_brute_force(operations: list[Operation]) -> bool:
    def legal(order: tuple[Operation, ...]) -> bool:
        balances: Balances | None = (10, 0)
        for operation in order:
            balances = balances and operation.after(balances)
        return balances is not None and all(a.start <= b.end for a, b in combinations(order, 2))

    return any(
        legal(order)
        for count in range(len(operations) + 1)
        for chosen in combinations(range(len(operations)), count)
        if all(op.optional or n in chosen for n, op in enumerate(operations))
        for order in permutations(operations[n] for n in chosen)
    )


def test_it_agrees_with_trying_every_order() -> None:
    draw, verdicts = random.Random(1), []
    for _ in range(500):
        operations = []
        for _ in range(5):
            start, end = sorted(draw.sample(range(2, 20), 2))
            transfer = pay(start, end, draw.choice([5, 5, -5]), optional=draw.random() < 0.3)
            seen = read(start, end, draw.randrange(2), draw.choice([0, 5, 10]))
            operations.append(draw.choice([transfer, seen]))
        verdicts.append(holds(*operations))
        assert verdicts[-1] == by_brute_force(operations), operations
    assert 50 < sum(verdicts) < 450
