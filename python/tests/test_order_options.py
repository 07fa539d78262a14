"""Brackets, trails, expiry and groups, on a cluster of their own, since they move its marks."""

from decimal import Decimal

import ccxt
import pytest

from conftest import eventually, patiently, running_cluster
from tidewater import Refused, orders
from tidewater.ccxt import Tidewater


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(tmp_path_factory) as cluster:
        cluster.propose("terms", "price_age_max=60s")
        yield cluster


def test_a_stop_loss_closes_its_entry_and_the_history_has_both_legs(cluster):
    [(_, maker), (_, trader)] = [cluster.trader(locked=10_000) for _ in range(2)]
    btc, exits = trader.market("BTC"), orders.bracket(take_profit=103, stop_loss=98)

    def enter():
        patiently(maker.order, orders.place(btc, "sell", 2, 100))
        return trader.trade(orders.place(btc, "buy", 2, bracket=exits))[0].order

    entry, account = eventually(enter), trader.account()
    assert [it.entry for it in account.order_options] == [entry, entry]
    cluster.marks["BTC"] = "98"
    eventually(lambda: trader.account().fired)

    def is_closed():
        patiently(maker.trade, orders.cancel_all(), orders.place(btc, "buy", 2, 98))
        return not trader.account().positions

    eventually(is_closed)
    legs = [trader.order_status(it.id) for it in account.orders]
    assert [(it.order.trigger.mark, it.status, it.filled, it.partial) for it in legs] == [
        (103, "cancelled", 0, False),
        (98, "filled", 2, False),
    ]


def test_protection_stops_a_sweep_and_freezes_its_group(cluster):
    [(_, maker), (_, taker)] = [cluster.trader(locked=10_000) for _ in range(2)]
    eth, protect = maker.market("ETH"), orders.protect_group(7, 200, window="1h")
    bid = orders.place(eth, "buy", 1, 100, group=7)
    maker.trade(protect, orders.group_switch(7, "1h"))

    def sweep():
        placed = patiently(maker.trade, orders.cancel_group(7), *[bid] * 5)
        taker.trade(orders.place(eth, "sell", 5))
        return maker.account().groups[0].frozen and placed[-1].order

    assert maker.order_status(eventually(sweep)).change == "protection"
    assert maker.account().positions[0].size == 2
    with pytest.raises(Refused, match="group 7 is frozen"):
        maker.order(bid)
    patiently(maker.trade, protect, bid)
    assert maker.order(orders.cancel_group(7)).orders == 1


def test_ccxt_sends_each_option(cluster, tmp_path):
    key, client = cluster.trader(locked=10_000)
    key.write(path := tmp_path / "trader.key")
    config = {"urls": {"api": cluster.url}, "privateKey": path.read_text(), "timeout": 120_000}
    exchange, sol = Tidewater(config), "SOL/USD:USD"
    cluster.clients.append(exchange)
    # Held orders need no margin, so a link that goes stale for a moment refuses none.
    until, held = exchange.milliseconds() + 3_600_000, {"stopPrice": 110}
    exchange.create_order_with_take_profit_and_stop_loss(
        sol, "market", "buy", 1, None, 120, 105, held
    )
    exchange.create_trailing_percent_order(sol, "market", "sell", 1, None, 2.5, None, {})
    expiring = {"timeInForce": "GTD", "goodTillDate": until, "group": 0}
    exchange.create_order(sol, "market", "buy", 1, None, {"stopPrice": 110} | expiring)
    exchange.cancel_all_orders_after(3_600_000, {"group": 0})

    account = client.account()
    bracket, trailing, grouped = (it.options for it in account.order_options)
    assert (bracket.bracket.take_profit, bracket.bracket.stop_loss) == (120, 105)
    assert (trailing.trail, account.orders[1].order.trigger.mark) == (Decimal("0.025"), 97.5)
    assert (grouped.expires_at, grouped.group) == (until * 1_000, 0)
    assert account.groups[0].cancel_at
    assert not account.cancel_at
    with pytest.raises(ccxt.NotSupported):
        exchange.cancel_all_orders(sol, {"group": 0})
    assert exchange.cancel_all_orders(None, {"group": 0})[0]["info"]["orders"] == 1
    assert len(exchange.fetch_open_orders()) == 2
