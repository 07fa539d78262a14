"""Order status, a market's past and typed events, against real processes."""

import json
import urllib.request
from datetime import UTC, datetime, timedelta
from decimal import Decimal

import pytest
from pydantic.alias_generators import to_pascal

from conftest import patiently
from tidewater import Refused, events, models, orders


def test_an_order_is_found_by_either_id_and_its_fills_carry_both(cluster):
    (_, maker), (_, taker) = cluster.trader(locked=1_000), cluster.trader(locked=1_000)
    eth, start = maker.market("ETH"), datetime.now(UTC) - timedelta(minutes=1)
    feed = maker.feed("account")
    assert next(feed).parsed.margin.credit == 980

    quote = patiently(maker.order, orders.place(eth, "sell", 3, 100, client_id=1)).order
    patiently(taker.order, orders.place(eth, "buy", 1, client_id=2))
    taken = taker.order_status(client_id=2)
    assert (taken.status, taken.filled, taken.fee) == ("filled", 1, Decimal("0.045"))
    assert [(it.id, it.order.size, it.filled) for it in maker.open_orders()] == [(quote, 3, 1)]
    maker.order(orders.cancel(quote))
    assert list(maker.finished_orders("ETH", since=start)) == [maker.order_status(quote)]
    assert list(maker.finished_orders("BTC")) == list(maker.finished_orders(until=start)) == []
    with pytest.raises(Refused, match="no_such_order"):
        taker.order_status(quote)

    [sold], [bought] = maker.fills("ETH", since=start), taker.fills()
    assert (sold.trade, sold.order, int(sold.client_id, 16)) == (bought.trade, quote, 1)
    assert next(maker.candles("ETH", "1h")).close == 100
    assert next(maker.history("fill", market="ETH")).parsed.fill.fee == Decimal("0.015")

    seen = []
    while len(seen) < 4:
        for event in next(feed).parsed:
            match event:
                case events.Order(change=change, order=models.OpenOrder(order=order)):
                    seen.append((change, order.size))
                case events.Fill(fill=fill):
                    seen.append(("fill", fill.size))
    assert seen == [("opened", 3), ("fill", -1), ("partly_filled", 2), ("cancelled", 0)]


def test_every_event_that_a_feed_can_carry_has_a_type_that_fits_the_schema(cluster):
    with urllib.request.urlopen(cluster.url + "/openapi.json") as answer:
        variants = json.load(answer)["components"]["schemas"]["Event"]["oneOf"]
    for variant in variants:
        [name] = variant["properties"]["type"]["enum"]
        assert getattr(events, to_pascal(name)).model_fields.keys() == variant["properties"].keys()
    assert events.parse({"type": "newer", "size": "1"}).model_extra == {"size": "1"}
