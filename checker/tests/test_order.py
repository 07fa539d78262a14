"""The search for an order accepts what is linearizable, and nothing else, and always ends."""

import random
from dataclasses import replace
from itertools import combinations, permutations

import pytest

from checker.checks.order import Balances, GaveUpError, Operation, first_impossible

FUNDS = 10**8
MINT = Operation(0, 1, block=0, change=(FUNDS, 0))


def pay(start: int, end: int, block: int | None, amount: int = 3) -> Operation:
    return Operation(start, end, block, change=(-amount, amount))


def read(start: int, end: int, block: int, account: int, balance: int) -> Operation:
    return Operation(start, end, block, saw=(account, balance), is_read=True)


def holds(*operations: Operation) -> bool:
    return first_impossible([MINT, *operations], 2) is None


def test_a_read_beside_a_transfer_may_see_either_side() -> None:
    assert holds(pay(2, 9, 1), read(3, 4, 0, 1, 0), read(5, 6, 1, 1, 3))


@pytest.mark.parametrize("block", [0, 1])
def test_a_read_after_a_receipt_must_see_it_whatever_block_it_names(block: int) -> None:
    assert not holds(pay(2, 3, 1), read(4, 5, block, 1, 0))


@pytest.mark.parametrize("block", [0, 1])
def test_a_transfer_that_was_seen_stays_seen_on_both_accounts(block: int) -> None:
    assert not holds(pay(2, 9, 1), read(3, 4, 1, 1, 3), read(5, 6, block, 0, FUNDS))


def test_a_resend_that_ran_twice_is_found() -> None:
    assert not holds(pay(2, 9, 1), read(10, 11, 2, 1, 6))
    assert not holds(pay(2, 20, None), read(10, 11, 1, 1, 3), read(12, 13, 2, 1, 6))


def test_the_same_money_cannot_be_spent_twice() -> None:
    assert not holds(pay(2, 9, 1, FUNDS), pay(3, 8, 1, FUNDS - 1))


def test_a_block_may_run_its_commands_in_any_order() -> None:
    refusal = Operation(2, 9, 1, saw=(1, 3))
    assert holds(pay(2, 9, 1, -2), refusal, pay(3, 9, 1))


def test_an_unanswered_transfer_may_run_or_not_but_never_after_its_deadline() -> None:
    unanswered = pay(2, 6, None)
    assert holds(unanswered, read(7, 8, 1, 1, 0))
    assert holds(unanswered, read(3, 4, 1, 1, 0), read(7, 8, 2, 1, 3))
    assert not holds(unanswered, read(7, 8, 1, 1, 0), read(9, 10, 2, 1, 3))


def test_an_unanswered_transfer_takes_from_one_what_it_gives_the_other() -> None:
    assert not holds(pay(2, 20, None), read(3, 4, 1, 1, 3), read(5, 6, 2, 0, FUNDS))


def test_an_unanswered_transfer_that_no_read_saw_may_fund_a_later_one() -> None:
    assert holds(read(2, 3, 0, 1, 0), pay(4, 20, None), pay(5, 6, 2, -1))


def true_history(draw: random.Random, length: int, reach: int, linger: int) -> list[Operation]:
    """What an honest ledger might tell clients, who hear nothing of a fifth of their transfers.

    Like a run, it ends with a read of each account.
    """
    balances, history = [FUNDS, 0], []
    block = 0
    for moment in range(reach + 2, reach + 2 + 2 * length, 2):
        start, end = moment - draw.randrange(reach), moment + draw.randrange(reach)
        payer, amount = draw.randrange(2), draw.randrange(1, FUNDS)
        if draw.random() < 0.45:
            history.append(read(start, end, block, payer, balances[payer]))
            continue
        block += not history or history[-1].is_read or draw.random() < 0.5
        transfer = pay(start, end, block, -amount if payer else amount)
        unanswered = draw.random() < 0.2
        arrives = not unanswered or draw.random() < 0.7
        if unanswered:
            history.append(replace(transfer, block=None, end=end + linger))
        elif amount > balances[payer]:
            history.append(Operation(start, end, block, saw=(payer, balances[payer])))
        else:
            history.append(transfer)
        if arrives and amount <= balances[payer]:
            balances = [a + b for a, b in zip(balances, transfer.change, strict=True)]
    end = 2 * (length + reach + 2)
    return history + [read(end, end + 1, block, n, balance) for n, balance in enumerate(balances)]


def by_brute_force(operations: list[Operation]) -> bool:
    """Goes by times and answers alone."""

    def legal(order: tuple[Operation, ...]) -> bool:
        balances: Balances | None = (FUNDS, 0)
        for operation in order:
            balances = balances and operation.after(balances)
        return balances is not None and all(a.start <= b.end for a, b in combinations(order, 2))

    return any(
        legal(order)
        for count in range(len(operations) + 1)
        for chosen in combinations(range(len(operations)), count)
        if all(op.block is None or n in chosen for n, op in enumerate(operations))
        for order in permutations(operations[n] for n in chosen)
    )


def test_it_accepts_every_true_history() -> None:
    draw = random.Random(1)
    for _ in range(1_000):
        history = true_history(draw, 12, reach=6, linger=draw.randrange(20))
        assert holds(*history), history
        assert holds(*history[:-2]), history


def test_it_accepts_nothing_that_trying_every_order_refuses() -> None:
    draw, refused = random.Random(2), 0
    for _ in range(1_000):
        history = true_history(draw, 4, reach=3, linger=2)[:5]
        index, other = draw.randrange(5), draw.choice(history)
        victim = history[index]
        history[index] = draw.choice(
            [
                replace(victim, start=other.start, end=other.end),
                replace(other, start=victim.start, end=victim.end),
                replace(other, start=victim.start, end=victim.end, block=victim.block or 0),
            ]
        )
        if not by_brute_force(history):
            refused += 1
            assert not holds(*history), history
    assert refused > 100


def test_it_decides_with_scores_of_unanswered_transfers_open_at_once() -> None:
    history = true_history(random.Random(3), 3_000, reach=8, linger=700)
    assert holds(*history)
    history.remove(next(op for op in history[2_000:] if op.change and op.block))
    assert not holds(*history)


def test_it_gives_up_rather_than_search_for_ever() -> None:
    with pytest.raises(GaveUpError):
        holds(*(pay(2, 9, 1, amount) for amount in range(1, 60)))
