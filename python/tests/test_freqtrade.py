"""Freqtrade, by the steps in docs/ccxt.md. It takes four minutes, since candles must collect."""

import json
import os
import shutil
import subprocess
import sys
import time
import zipfile
from datetime import UTC, datetime

import pytest

from conftest import ROOT, eventually, patiently, running_cluster
from tidewater import orders

pytest.importorskip("freqtrade", reason="it needs: pip install './python[freqtrade]'")


class RisingMarks(dict):
    """Marks for the cluster's oracle, in which ETH gains a cent every five seconds."""

    def __init__(self):
        self.began = time.monotonic()

    def __ror__(self, marks):
        return {**marks, "ETH": f"{100 + (time.monotonic() - self.began) / 500:.2f}"}


@pytest.fixture
def cluster(tmp_path_factory):
    with running_cluster(tmp_path_factory) as cluster:
        cluster.propose("terms", "price_age_max=60s", "settlement_interval=10s")
        cluster.marks = RisingMarks()
        yield cluster


def test_freqtrade_downloads_backtests_and_trades_at_the_leverage_asked_for(cluster, tmp_path):
    (key, trader), (_, maker) = cluster.trader(locked=1_000), cluster.trader(locked=10_000)
    key.write(tmp_path / "trader.key")
    shutil.copytree(ROOT / "python/examples/freqtrade", data := tmp_path / "user_data")
    config = data / "config.json"
    config.write_text(config.read_text().replace("http://127.0.0.1:8080", cluster.url))
    (tmp_path / "tidewater-data").symlink_to(cluster.folder)
    program = [sys.executable, "-m", "tidewater.freqtrade"]
    eventually(lambda: time.sleep(1) or len(list(trader.candles("ETH", mark=True))) >= 5, 600)

    for step in ("download-data --timeframes 1m --days 1", "backtesting"):
        subprocess.run([*program, *step.split()], cwd=tmp_path, check=True)
    [results] = data.glob("backtest_results/*.zip")
    with zipfile.ZipFile(results) as files:
        report = json.loads(files.read(results.with_suffix(".json").name))
    [trade] = report["strategy"]["FollowTheCandle"]["trades"]
    assert (trade["pair"], trade["leverage"], trade["is_short"]) == ("ETH/USD:USD", 3, False)

    eth = maker.market("ETH")
    for side, price in (("buy", "99.99"), ("sell", 100)):
        patiently(maker.order, orders.place(eth, side, 10, price))
    secret = (tmp_path / "trader.key").read_text().strip()
    live = {"FREQTRADE__DRY_RUN": "false", "FREQTRADE__EXCHANGE__PRIVATE_KEY": secret}
    with subprocess.Popen([*program, "trade"], cwd=tmp_path, env=os.environ | live) as bot:
        try:
            [stop] = eventually(lambda: trader.account().orders)
        finally:
            bot.terminate()
    assert [it.cost for it in trader.account().positions] == [300]
    assert (stop.order.size, stop.order.reduce_only, stop.order.trigger.type) == (3, True, "stop")


def test_a_dry_run_counts_every_payment_whatever_its_minute(cluster, tmp_path):
    from freqtrade.enums import CandleType, RunMode
    from freqtrade.resolvers import ExchangeResolver

    import tidewater.freqtrade  # noqa: F401

    _, maker = cluster.trader(locked=100_000)
    patiently(maker.order, orders.place(maker.market("SOL"), "buy", 500, "100.5"))
    eventually(lambda: len([it for it in maker.funding("SOL") if it.rate]) >= 2)
    cluster.propose("terms", "settlement_interval=1h")
    payments = list(maker.funding("SOL"))

    config = json.loads((ROOT / "python/examples/freqtrade/config.json").read_text())
    config |= {"runmode": RunMode.DRY_RUN, "candle_type_def": CandleType.FUTURES}
    config["exchange"]["ccxt_config"] = {"urls": {"api": cluster.url}}
    exchange = ExchangeResolver.load_exchange(config | {"datadir": tmp_path}, validate=False)
    exchange.reload_markets(True)
    opened = datetime.fromtimestamp(payments[-1].stamp // 10**6 // 3_600 * 3_600, UTC)
    counted = exchange.get_funding_fees("SOL/USD:USD", 10, False, opened)
    limits = [exchange._get_stop_limit_rate(100, {}, side) for side in ("sell", "buy")]
    exchange.close()
    assert limits == pytest.approx([50, 150])
    assert counted == pytest.approx(-10 * float(sum(it.per_contract for it in payments)), rel=0.01)
