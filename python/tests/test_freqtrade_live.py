"""The real bot's records agree with the venue's, however a trade ends."""

import json
import os
import sqlite3
import subprocess
import sys
from contextlib import ExitStack, closing, contextmanager
from decimal import Decimal

import pytest

from conftest import ROOT, eventually, patiently, running_cluster
from tidewater import orders

pytest.importorskip("freqtrade", reason="it needs: pip install './python[freqtrade]'")

STRATEGY = '''
import time
from pathlib import Path

from freqtrade.persistence import Trade
from freqtrade.strategy import IStrategy


class Once(IStrategy):
    """Buys once, with no wait for candles, and sells when there is a file called `sell`."""

    timeframe, stoploss, minimal_roi = "1m", {stoploss}, {{}}
    order_types = dict.fromkeys(("entry", "exit", "stoploss"), "market")
    order_types["stoploss_on_exchange"] = {has_stop}

    def populate_indicators(self, candles, metadata):
        return candles

    populate_entry_trend = populate_exit_trend = populate_indicators

    def leverage(self, *_, **__):
        return 10 / 3

    def get_entry_signal(self, *_):
        return None if Trade.get_trades_proxy() else "long", None

    def custom_exit(self, *_, **__):
        return Path("sell").exists()

    def confirm_trade_exit(self, *_, exit_reason, **__):
        return exit_reason == "custom_exit"
'''

RESTING_EXIT = '''
    order_types["exit"], use_custom_stoploss = "limit", True

    def analyze(self, _):
        """With no candles, each round counts as a new one. Cached rates expire at once."""
        self.dp._exchange._exit_rate_cache.clear()
        with open("rounds", "a") as rounds:
            rounds.write(".")

    def custom_exit_price(self, *_, **__):
        return 101

    def check_exit_timeout(self, *_, **__):
        return not Path("sell").exists()
'''

HELD_EXIT = """
    def confirm_trade_exit(self, *_, exit_reason, **__):
        Path("held").touch()
        while not Path("go").exists():
            time.sleep(0.05)
        return exit_reason == "custom_exit"
"""

LOST = """
    def bot_start(self):
        import ccxt

        api = self.dp._exchange._api
        create = api.create_order

        def lose_the_first_answer(*terms, **named):
            order = create(*terms, **named)
            if order["side"] == "{side}" and order["filled"] and not Path("lost").exists():
                Path("lost").touch()
                Path("sell").unlink(missing_ok=True)
                raise ccxt.RequestTimeout("the answer was lost")
            return order

        api.create_order = lose_the_first_answer
"""
LOST_ENTRY, LOST_EXIT = LOST.format(side="buy"), LOST.format(side="sell")
CRASH_IN_ENTRY = LOST_ENTRY.replace(
    'raise ccxt.RequestTimeout("the answer was lost")',
    "import os, sys; os.execv(sys.executable, sys.orig_argv)",
)
UNSENT_ENTRY = LOST_ENTRY.replace(
    "create(*terms, **named)",
    'create(*terms, **named) if Path("lost").exists() else dict(side="buy", filled=1)',
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(tmp_path_factory) as cluster:
        cluster.propose("terms", "price_age_max=60s", "settlement_interval=10s")
        yield cluster


class Market:
    """One market with its own maker, whose bid is over the mark so that longs pay funding."""

    def __init__(self, cluster, name):
        self.cluster, self.name, self.maker = cluster, name, cluster.trader(locked=1_000_000)[1]
        self.move_to(100)
        self.place("buy", "100.5")
        self.place("sell", "100.6")

    def place(self, side, price, size=2_000):
        order = orders.place(self.maker.market(self.name), side, size, Decimal(price))
        patiently(self.maker.order, order)

    def withdraw(self):
        self.maker.order(orders.cancel_all())

    def move_to(self, mark):
        """The old bid stays, so that whatever the move sets off can fill."""
        self.cluster.marks[self.name] = str(mark)
        self.cluster.wait_for_mark(self.name, mark)


@pytest.fixture
def make_market(cluster):
    """No test leaves its maker's orders to the next."""
    with ExitStack() as stack:

        def make(name):
            market = Market(cluster, name)
            stack.callback(market.withdraw)
            return market

        yield make


@contextmanager
def bot_in_a_trade(market, key, trader, folder, stoploss, stake=900, methods=""):
    """Gives a function that reads the bot's record of its trade, once funding has fallen due."""
    (strategies := folder / "user_data/strategies").mkdir(parents=True)
    (strategies / "once.py").write_text(
        STRATEGY.format(stoploss=stoploss or -0.99, has_stop=bool(stoploss)) + methods
    )
    (folder / "tidewater-data").symlink_to(market.cluster.folder)
    key.write(folder / "trader.key")
    config = json.loads((ROOT / "python/examples/freqtrade/config.json").read_text())
    config |= {"dry_run": False, "strategy": "Once", "stake_amount": stake, "liquidation_buffer": 0}
    config["internals"] = {"process_throttle_secs": 1}
    config["exchange"]["pair_whitelist"] = [f"{market.name}/USD:USD"]
    config["exchange"]["ccxt_config"]["urls"]["api"] = market.cluster.url
    (folder / "user_data/config.json").write_text(json.dumps(config))
    secret = {"FREQTRADE__EXCHANGE__PRIVATE_KEY": (folder / "trader.key").read_text().strip()}

    def record():
        assert bot.poll() is None
        with closing(sqlite3.connect(folder / "tradesv3.sqlite", timeout=120)) as database:
            database.row_factory = sqlite3.Row
            trade = database.execute("SELECT * FROM trades WHERE amount > 0").fetchone()
            return trade and dict(trade)

    command = [sys.executable, "-m", "tidewater.freqtrade", "trade"]
    with subprocess.Popen(command, cwd=folder, env=os.environ | secret) as bot:
        try:
            eventually(lambda: bot.poll() is not None or trader.account().positions, 300)
            eventually(lambda: record() and (trader.account().orders or not stoploss))
            eventually(lambda: trader.account().positions[0].funding)
            yield record
        finally:
            bot.kill()


def assert_closed_as_at_the_venue(record, trader, reason):
    eventually(lambda: not record()["is_open"])
    eventually(lambda: not trader.account().orders)
    fills, trade = list(trader.fills()), record()
    funding = sum(it.parsed.change for it in trader.history("funding"))
    profit = funding - sum(it.notional + it.fee for it in fills)
    assert (trade["exit_reason"], trader.account().positions) == (reason, [])
    assert funding and trade["funding_fees"] == pytest.approx(float(funding), abs=1e-7)
    assert trade["close_profit_abs"] == pytest.approx(float(profit), abs=1e-4)


def liquidate_in_part(market, trader):
    """A position over $100,000 is closed a fifth at a time. Gives its size from before.

    The bid rests before the fall, or the fund might take the position over. It is above the
    liquidation price, or Freqtrade would sell of its own accord.
    """
    [position] = trader.account().positions
    level = round(position.liquidation_price, 1)
    market.withdraw()
    market.place("buy", level + Decimal("0.5"))
    market.move_to(level - 1)
    eventually(lambda: trader.account().positions[0].size < position.size)
    return position.size


def test_the_profit_of_an_exit_counts_funding(cluster, make_market, tmp_path):
    market, (key, trader) = make_market("ETH"), cluster.trader(locked=10_000)
    with bot_in_a_trade(market, key, trader, tmp_path, -0.5) as record:
        (tmp_path / "sell").touch()
        assert_closed_as_at_the_venue(record, trader, "custom_exit")


def test_the_bot_outlives_an_empty_book(cluster, make_market, tmp_path):
    def wait_for_a_whole_round():
        begun = len((tmp_path / "rounds").read_text())
        eventually(lambda: record() and len((tmp_path / "rounds").read_text()) >= begun + 2)

    market, (key, trader) = make_market("ETH"), cluster.trader(locked=10_000)
    with bot_in_a_trade(market, key, trader, tmp_path, None, methods=RESTING_EXIT) as record:
        [position] = trader.account().positions
        (tmp_path / "sell").touch()
        eventually(lambda: trader.account().orders)
        market.withdraw()
        wait_for_a_whole_round()
        assert len(trader.account().orders) == 1

        patiently(market.maker.order, orders.place(market.maker.market("ETH"), "buy", 5, 101))
        (tmp_path / "sell").unlink()
        eventually(lambda: record()["amount"] == float(position.size - 5))
        wait_for_a_whole_round()
        assert not trader.account().orders


def test_the_profit_of_a_stop_counts_funding(cluster, make_market, tmp_path):
    market, (key, trader) = make_market("ETH"), cluster.trader(locked=10_000)
    with bot_in_a_trade(market, key, trader, tmp_path, -0.05) as record:
        market.move_to(99)
        assert_closed_as_at_the_venue(record, trader, "stoploss_on_exchange")


def test_a_liquidation_closes_the_trade(cluster, make_market, tmp_path):
    market, (key, trader) = make_market("SOL"), cluster.trader(locked=1_000)
    with bot_in_a_trade(market, key, trader, tmp_path, -0.05) as record:
        market.withdraw()
        market.move_to(60)
        eventually(lambda: not trader.account().positions)
        assert_closed_as_at_the_venue(record, trader, "liquidation")


def test_a_partial_liquidation_shrinks_the_trade(cluster, make_market, tmp_path):
    market, (key, trader) = make_market("BTC"), cluster.trader(locked=55_000)
    with bot_in_a_trade(market, key, trader, tmp_path, None, stake=50_000) as record:
        size = liquidate_in_part(market, trader)
        eventually(lambda: record()["amount"] < float(size))
        eventually(lambda: record()["amount"] == float(trader.account().positions[0].size))
        (tmp_path / "sell").touch()
        assert_closed_as_at_the_venue(record, trader, "custom_exit")


def test_an_exit_that_a_liquidation_overtakes_closes_the_trade(cluster, make_market, tmp_path):
    market, (key, trader) = make_market("BTC"), cluster.trader(locked=55_000)
    with bot_in_a_trade(market, key, trader, tmp_path, None, 50_000, HELD_EXIT) as record:
        (tmp_path / "sell").touch()
        eventually((tmp_path / "held").exists)
        liquidate_in_part(market, trader)
        (tmp_path / "go").touch()
        assert_closed_as_at_the_venue(record, trader, "custom_exit")


def test_an_exit_into_a_thin_book_shrinks_the_trade(cluster, make_market, tmp_path):
    market, (key, trader) = make_market("ETH"), cluster.trader(locked=10_000)
    with bot_in_a_trade(market, key, trader, tmp_path, -0.5) as record:
        [position] = trader.account().positions
        market.withdraw()
        market.place("buy", "100.5", size=20)
        (tmp_path / "sell").touch()
        eventually(lambda: record()["amount"] == float(position.size - 20))
        market.place("buy", "100.5")
        assert_closed_as_at_the_venue(record, trader, "custom_exit")


def test_an_exit_whose_answer_is_lost_closes_the_trade(cluster, make_market, tmp_path):
    market, (key, trader) = make_market("ETH"), cluster.trader(locked=10_000)
    with bot_in_a_trade(market, key, trader, tmp_path, -0.5, methods=LOST_EXIT) as record:
        (tmp_path / "sell").touch()
        assert_closed_as_at_the_venue(record, trader, "sold_on_exchange")


def test_a_partial_exit_whose_answer_is_lost_shrinks_the_trade(cluster, make_market, tmp_path):
    market, (key, trader) = make_market("ETH"), cluster.trader(locked=10_000)
    with bot_in_a_trade(market, key, trader, tmp_path, -0.5, methods=LOST_EXIT) as record:
        [position] = trader.account().positions
        market.withdraw()
        market.place("buy", "100.5", size=20)
        (tmp_path / "sell").touch()
        eventually(lambda: record()["amount"] == float(position.size - 20))
        market.place("buy", "100.5")
        assert (tmp_path / "lost").exists()
        (tmp_path / "sell").touch()
        assert_closed_as_at_the_venue(record, trader, "custom_exit")


@pytest.mark.parametrize("fault", [LOST_ENTRY, CRASH_IN_ENTRY], ids=["timeout", "crash"])
def test_an_entry_whose_answer_is_lost_is_counted(cluster, make_market, tmp_path, fault):
    market, (key, trader) = make_market("ETH"), cluster.trader(locked=10_000)
    with bot_in_a_trade(market, key, trader, tmp_path, -0.5, methods=fault) as record:
        assert record()["amount"] == float(trader.account().positions[0].size)
        assert (tmp_path / "lost").exists() and len(list(trader.fills())) == 1
        (tmp_path / "sell").touch()
        assert_closed_as_at_the_venue(record, trader, "custom_exit")


def test_an_entry_that_timed_out_and_never_ran_is_made_again(cluster, make_market, tmp_path):
    market, (key, trader) = make_market("ETH"), cluster.trader(locked=10_000)
    with bot_in_a_trade(market, key, trader, tmp_path, -0.5, methods=UNSENT_ENTRY) as record:
        assert record()["amount"] == float(trader.account().positions[0].size)
        assert (tmp_path / "lost").exists() and len(list(trader.fills())) == 1
