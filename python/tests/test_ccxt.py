"""CCXT's unified calls, on a cluster of their own so that the books hold only what is put there."""

import asyncio
import subprocess
import sys

import ccxt
import pytest

from conftest import ROOT, eventually, steady_cluster
from tidewater.ccxt import AsyncTidewater, Tidewater

BTC, ETH, SOL = (f"{name}/USD:USD" for name in ("BTC", "ETH", "SOL"))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with steady_cluster(tmp_path_factory) as cluster:
        cluster.propose("terms", "settlement_interval=3s")
        yield cluster


@pytest.fixture
def trader(cluster, tmp_path):
    """Makes exchanges for new accounts with $980 of credit. The last one's key is `trader.key`."""
    made = []

    def make(kind=Tidewater):
        (path := tmp_path / "trader.key").unlink(missing_ok=True)
        cluster.trader(locked=1_000)[0].write(path)
        config = {"urls": {"api": cluster.url}, "privateKey": path.read_text(), "timeout": 120_000}
        made.append(kind(config))
        return made[-1]

    yield make
    for exchange in made:
        if isinstance(exchange, Tidewater):
            exchange.cancel_all_orders()
            exchange.close()


def quote(maker, symbol, bid=99, ask=100):
    sides = {"buy": bid, "sell": ask}
    order = {"symbol": symbol, "type": "limit", "amount": 5, "params": {"postOnly": True}}
    return maker.create_orders([{**order, "side": it, "price": sides[it]} for it in sides])


def test_a_script_of_unified_calls_reads_places_fetches_and_cancels(cluster, trader, tmp_path):
    quote(trader(), BTC)
    trader()
    command = [sys.executable, "../examples/ccxt_tour.py", cluster.url, tmp_path / "trader.key"]
    said = subprocess.check_output(command, cwd=ROOT / "python/tests", text=True)
    assert said.splitlines() == [
        "market swap USD 0.01",
        "book 99.0 100.0",
        "balance 980.0",
        "open [97.02]",
        "cancelled canceled",
        "bought closed 2.0 100.0 0.09",
        "position long 2.0 100.0",
        "trade taker",
        "close 100.0",
        "positions []",
    ]


def test_orders_are_edited_triggered_listed_and_refused_as_ccxt_expects(trader):
    maker, taker = trader(), trader()
    # The venue's clock may be up to a second behind this machine's.
    start = maker.client.collateral().ledgers[0].at.stamp // 1_000
    bid, ask = quote(maker, ETH)
    rest = taker.create_order(ETH, "limit", "buy", 6, 100, {"timeInForce": "IOC"})
    assert (rest["status"], rest["filled"], rest["remaining"]) == ("canceled", 5, 1)
    edited = maker.edit_order(bid["id"], ETH, "limit", "buy", 2, 98)
    assert (edited["id"], edited["amount"], edited["price"]) == (bid["id"], 2, 98)
    for symbol, side in [(ETH, "sell"), (BTC, "buy")]:
        with pytest.raises(ccxt.InvalidOrder, match="symbol or side"):
            maker.edit_order(bid["id"], symbol, "limit", side, 3, 97)
    listed = [(it["id"], it["status"], it["fee"]["cost"]) for it in maker.fetch_orders(ETH)]
    assert listed == [(bid["id"], "open", 0), (ask["id"], "closed", 0.075)]
    assert [maker.fetch_position(it)["contracts"] for it in (ETH, BTC)] == [5, 0]
    for since in (0, start - 86_400_000):
        assert [it[1:] for it in maker.fetch_ohlcv(ETH, "1m", since, 5)] == [[100] * 4 + [5]]
    assert [it["id"] for it in maker.fetch_closed_orders(ETH, start)] == [ask["id"]]
    assert [it["id"] for it in taker.fetch_canceled_orders()] == [rest["id"]]
    [made], [public] = maker.fetch_order_trades(ask["id"]), maker.fetch_trades(ETH)
    assert (made["id"], made["side"], made["cost"]) == (public["id"], "sell", 500)
    ticker = maker.fetch_ticker(ETH)
    assert [ticker[it] for it in ("bid", "ask", "last", "baseVolume")] == [98, None, 100, 5]

    taker.create_stop_market_order(ETH, "sell", 1, 91)
    for params in ({"triggerPrice": 90}, {"triggerPrice": 110}, {"stopLossPrice": 80}):
        taker.create_order(ETH, "market", "sell", 1, None, params)
    held = [
        (it["info"]["order"]["trigger"]["type"], it["reduceOnly"])
        for it in taker.fetch_open_orders()
    ]
    assert held == [("stop", False), ("stop", False), ("take_profit", False), ("stop", True)]

    for error, arguments in [
        (ccxt.InsufficientFunds, (ETH, "limit", "buy", 9_000, 97)),
        (ccxt.OrderImmediatelyFillable, (ETH, "limit", "sell", 1, 98, {"postOnly": True})),
        (ccxt.InvalidOrder, (ETH, "limit", "buy", 1, 200)),
        (ccxt.BadSymbol, ("DOGE/USD:USD", "limit", "buy", 1, 97)),
        (ccxt.NotSupported, (ETH, "limit", "buy", 1, 97, {"timeInForce": "FOK"})),
        (ccxt.NotSupported, (ETH, "limit", "buy", 1, 97, {"trailingAmount": 5})),
        (ccxt.BadRequest, (ETH, "limit", "buy", 1, 97, {"clientOrderId": "mine"})),
    ]:
        with pytest.raises(error):
            taker.create_order(*arguments)
    for call in (taker.fetch_order, taker.cancel_order):
        with pytest.raises(ccxt.OrderNotFound):
            call(bid["id"])
    assert [it["status"] for it in quote(taker, ETH, 97, 98)] == ["open", "rejected"]


def test_funding_and_fee_tiers_are_reported_and_asyncio_works(cluster, trader):
    maker, taker = trader(), trader(AsyncTidewater)
    quote(maker, SOL)

    async def buy():
        await taker.load_markets()
        return (await taker.createMarketBuyOrder(SOL, 2))["cost"]

    async def buy_across_a_charge():
        assert await buy() == 200
        since = maker.fetch_my_trades(SOL)[0]["timestamp"] + 1
        rates = eventually(lambda: maker.fetch_funding_rate_history(SOL, since))
        cluster.propose("fee-tiers", "200:0.0004:-0.0001")
        await buy()
        await taker.close()
        return rates[0]

    charge = asyncio.run(buy_across_a_charge())
    assert charge["info"]["rate"] == "0.0001" and 0 < charge["fundingRate"] < 1e-6
    assert [it["fee"]["cost"] for it in maker.fetch_my_trades(SOL)] == [0.03, -0.02]
    [payment] = maker.fetch_funding_history(SOL)
    assert (payment["symbol"], payment["amount"] > 0) == (SOL, True)
    fee = maker.fetch_trading_fee(SOL)
    assert (fee["taker"], fee["maker"]) == (0.0004, -0.0001)
    assert maker.fetch_funding_rate(SOL)["markPrice"] == 100
    cluster.propose("fee-tiers")


def test_a_market_that_the_file_lacks_is_named_by_the_venue(cluster, tmp_path):
    head, btc, *_ = (cluster.folder / "deployment.toml").read_text().split("[[market]]")
    (file := tmp_path / "old.toml").write_text(f"{head}[[market]]{btc}")
    exchange = Tidewater(
        {"urls": {"api": cluster.url}, "options": {"client": {"deployment": file}}}
    )
    assert list(exchange.fetch_tickers([BTC, ETH])) == [BTC, ETH]
    exchange.close()
