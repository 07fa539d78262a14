"""An owner's choices, against real processes."""

from decimal import Decimal

import ccxt
import pytest

from conftest import patiently
from tidewater import Refused, orders
from tidewater.ccxt import Tidewater


def test_choices_are_shown_and_leverage_limits_orders(cluster):
    _, owner = cluster.trader(locked=100)
    owner.set_leverage(0, 3)
    owner.set_margin_call("1.5")
    owner.seize_first("SALT")
    chosen = owner.account().preferences
    assert chosen.initial_margin(owner.market(0)) == Decimal("0.333333")
    assert (chosen.margin_call, chosen.seize_first) == (Decimal("1.5"), owner.asset("SALT").id)
    with pytest.raises(Refused, match="margin"):
        patiently(owner.order, orders.place(0, "buy", 4, 96))
    owner.set_leverage(0, None)
    patiently(owner.order, orders.place(0, "buy", 4, 96))
    owner.order(orders.cancel_all())
    with pytest.raises(ValueError, match="at least 1"):
        owner.set_leverage(0, 0)


def test_a_bot_sets_and_reads_its_leverage(cluster, tmp_path):
    key, _ = cluster.trader(locked=100)
    key.write(path := tmp_path / "key")
    exchange = Tidewater({"urls": {"api": cluster.url}, "privateKey": path.read_text()})
    symbol = next(iter(exchange.load_markets()))
    assert exchange.fetch_leverage(symbol)["longLeverage"] == 10
    exchange.set_leverage(3, symbol)
    assert exchange.fetch_leverage(symbol)["longLeverage"] == 3
    with pytest.raises(ccxt.ExchangeError, match="must be from"):
        exchange.set_leverage(11, symbol)
