"""The risk desk's questions, and reporting prices."""

from decimal import Decimal

import pytest

from conftest import AGED, Cluster, eventually, patiently
from tidewater import Client, Refused, orders


def test_a_what_if_names_the_account_that_is_nearest_to_a_breach(cluster: Cluster) -> None:
    (key, long), (_, short) = cluster.trader(locked=1_030), cluster.trader(locked=50_000)
    eth = long.market("ETH")
    patiently(short.order, orders.place(eth, "sell", 100, 100))
    patiently(long.order, orders.place(eth, "buy", 100, 100))
    cluster.wait_for_report()
    desk: Client = cluster.client()

    def ratio() -> Decimal | None:
        listed = desk.nearest_to_breach(1_000).accounts
        return next((it.margin_ratio for it in listed if it.account == key.public), None)

    # 500 of maintenance margin, against 1,009.40 of credit less a fee of 4.50.
    assert eventually(ratio) == Decimal("0.497561")
    forecast = desk.what_if(prices={"eth": "-8%"}, cancel_orders=True, limit=1_000)
    [hit] = [it for it in forecast.accounts if it.account == key.public]
    assert (hit.breached, hit.bankrupt, hit.closed) == (True, False, 9_200)
    moves = [(it.name, it.before, it.after) for it in forecast.prices]
    unreported = [("DRIFT", None, None)] if AGED else []
    assert moves == [("ETH", 100, 92), *unreported]
    assert long.account().positions[0].size == 100
    [interest] = [it for it in desk.caps() if (it.kind, it.name) == ("open_interest", "ETH")]
    assert interest.used == desk.listings().markets[eth.id].open_interest

    with pytest.raises(Refused, match='no collateral ledger "ferow"; choose from saltmarsh'):
        desk.what_if(dark={"ferow": "10m"})
    patiently(short.order, orders.place(eth, "buy", 100, 100))
    patiently(long.order, orders.place(eth, "sell", 100, 100))


def test_only_a_reporter_reports_and_only_what_is_listed(cluster: Cluster) -> None:
    with pytest.raises(Refused) as refused:
        cluster.trader()[1].report({"BTC": 100})
    assert refused.value.code == "not_allowed"
    with pytest.raises(Refused, match="there is no market 'BTX'"):
        cluster.client(cluster.key("reporter-0")).report({"BTX": 100})
