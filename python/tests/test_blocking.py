"""The blocking client's waits all end: at exit, in a signal handler and after a fork."""

import subprocess
import sys

import pytest

from stand_in import ACCOUNT, KEY, page, with_a_market
from tidewater import Client

START = """
import atexit, os, signal, sys
from tidewater.ccxt import Tidewater
exchange = Tidewater({config!r})
"""


def run(gateway, story):
    source = START.format(config=with_a_market(gateway)) + story
    command = [sys.executable, "-W", "ignore::DeprecationWarning", "-c", source]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120)
    return done.returncode, done.stderr


def test_a_program_ends_with_its_exchange_open_and_can_still_cancel_at_exit(gateway):
    story = "atexit.register(exchange.cancel_all_orders)\nexchange.load_markets()\nsys.exit(3)"
    assert (run(gateway, story), len(gateway.commands)) == ((3, ""), 1)


def test_a_client_can_be_closed_at_exit(gateway):
    assert run(gateway, "atexit.register(exchange.close)\nexchange.load_markets()") == (0, "")


def test_a_forked_child_and_its_parent_both_go_on(gateway):
    story = """
exchange.load_markets()
is_parent = os.fork()
assert not is_parent or os.wait()[1] == 0
exchange.cancel_all_orders()
"""
    assert (run(gateway, story), len(gateway.commands)) == ((0, ""), 2)


def test_a_signal_handler_can_call_at_any_line_of_another_call(gateway):
    story = """
client, lines = exchange.client, set()
signal.signal(signal.SIGUSR1, lambda *_: client.dead_mans_switch(None))

def interrupt(frame, *_):
    if (line := (frame.f_code, frame.f_lineno)) not in lines:
        lines.add(line)
        signal.raise_signal(signal.SIGUSR1)
    return interrupt

sys.settrace(interrupt)
client.listings()
sys.settrace(None)
"""
    assert run(gateway, story) == (0, "")
    assert len(gateway.commands) > 10


def test_a_callback_that_calls_its_client_is_told_so(gateway):
    gateway.answers[f"{ACCOUNT}/history?limit=1000"] = page(gaps=[(3, 8)])
    with Client(gateway.url, KEY) as client, pytest.raises(RuntimeError, match="on_gap"):
        list(client.history(on_gap=lambda _: client.listings()))
