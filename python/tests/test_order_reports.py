"""The history's reports on random orders, against the venue's own account of them."""

import random
from collections import Counter
from uuid import UUID

import pytest

from conftest import running_cluster
from tidewater import orders


def instruction(rng, market, placed):
    price, draw = rng.choice([None, *range(98, 103)]), rng.random()
    if draw < 0.6 or not placed:
        kind = rng.choice(["limit", "immediate_or_cancel", "post_only" if price else "limit"])
        trigger = rng.choice([{}, {}, {}, {"stop": 101}, {"take_profit": 101}])
        side, size, reduce_only = rng.choice(["buy", "sell"]), rng.randint(1, 9), draw < 0.1
        return orders.place(
            market, side, size, price, kind=kind, reduce_only=reduce_only, **trigger
        )
    if draw < 0.85:
        return orders.amend(rng.choice(placed[-10:]), total=rng.randint(1, 12), price=price)
    return orders.cancel(rng.choice(placed[-10:])) if draw < 0.99 else orders.cancel_all()


def check(trader, placed):
    left = {it.id: it.order.size for it in trader.account().orders}
    filled, fees = Counter(), Counter()
    for fill in trader.fills():
        filled[fill.order] += abs(fill.size)
        fees[fill.order] += fill.fee
    reports = sorted([*trader.open_orders(), *trader.finished_orders()], key=lambda it: it.id)
    assert [it.id for it in reports] == placed
    for it in reports:
        assert (it.filled, it.fee, it.partial) == (filled[it.id], fees[it.id], False)
        assert (it.status == "open") == (it.id in left)
        assert it.status == "cancelled" or it.order.size == it.filled + left.get(it.id, 0)
    return {it.status for it in reports}


def test_every_order_has_one_report_that_agrees_with_its_fills_and_the_book(tmp_path_factory):
    with running_cluster(tmp_path_factory) as cluster:
        rng = random.Random(1)
        traders = [(cluster.trader(locked=it)[1], []) for it in (100_000, 100_000, 300)]
        for _ in range(150):
            trader, placed = rng.choice(traders)
            batch = [instruction(rng, trader.market("BTC"), placed) for _ in range(4)]
            for sent, result in zip(batch, trader.trade(*batch), strict=True):
                if sent["type"] == "place" and result.order:
                    placed.append(result.order)
        cluster.propose("halt", "BTC")  # So that no stop fires between two reads.
        statuses = set().union(*(check(*it) for it in traders))
    assert statuses == {"open", "filled", "cancelled"}


def test_a_client_id_names_an_order_as_it_was_given_or_as_it_came_back() -> None:
    shown = orders.place(0, "buy", 1, client_id=42)["order"]["client_id"]
    named = [orders.cancel(client_id=it)["order"] for it in (42, shown, UUID(int=42))]
    assert named == [{"client_id": "0" * 30 + "2a"}] * 3
    for wrong in ("42", -1, 2**128):
        with pytest.raises(ValueError, match="is not a client id"):
            orders.cancel(client_id=wrong)
    with pytest.raises(TypeError, match=r"client.market\('BTC'\)"):
        orders.place("BTC", "buy", 1)  # type: ignore[arg-type]
