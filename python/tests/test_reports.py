"""Price reports, in the form that the venue takes and without their bad prices."""

import json
import time
from urllib.request import urlopen

import pytest

from tidewater import Client, PriceSkipped, SecretKey

VERSIONS = "/v1/ledgers/0/versions"
PLAIN = {"type": "report", "markets": [], "assets": [{"asset": 0, "price": "1"}]}
MARK = b"rules\x04".hex()


def command_for(gateway, answer):
    gateway.answers[VERSIONS] = answer
    with Client(gateway.url, SecretKey.generate()) as client:
        return client.sign(0, PLAIN)["command"]


def running(version):
    return {"at": {"term": 7, "stamp": 10**15}, "value": {"active": version, "supported": 4}}


def test_a_report_shows_that_its_reporter_is_upgraded(gateway):
    new = command_for(gateway, running(3))
    assert new["action"] == PLAIN and new["request"].startswith(MARK)


def test_a_timed_report_is_as_old_as_its_call(gateway):
    def slowly():
        time.sleep(0.3)
        return running(4)

    action = command_for(gateway, slowly)["action"]
    assert (action["type"], action["echo"]["term"]) == ("timed_report", 7)
    assert action["echo"]["stamp"] <= 10**15 - 300_000
    assert 0.3 <= time.time() - action["clock"] / 1e6 < 60


@pytest.mark.parametrize(
    "bad", [{"BTX": 1}, {"ETH": 0}, {"ETH": -1}, {"ETH": "NaN"}, {"ETH": None}]
)
def test_a_bad_price_stops_no_other(cluster, bad):
    reporter = cluster.client(cluster.key("reporter-0"))
    # The cluster's oracle has the same key, and a later report of its own would overtake this one.
    with cluster.reporting, pytest.warns(PriceSkipped, match="BTX|ETH|market 1"):
        reporter.report(bad | {"SALT": 1})


def test_the_receipt_names_a_number_that_is_not_listed(cluster):
    report = PLAIN | {"markets": [{"market": 999, "price": "5"}]}
    # The cluster's oracle has the same key, and a later report of its own would overtake this one.
    with cluster.reporting, pytest.warns(PriceSkipped, match="market 999"):
        with urlopen(cluster.url + VERSIONS) as answer:
            at = json.load(answer)["at"]
        echo = {"term": at["term"], "stamp": at["stamp"]}
        report |= {"type": "timed_report", "echo": echo, "clock": time.time_ns() // 1_000}
        done = cluster.client(cluster.key("reporter-0")).execute(0, report)
    assert done == {"type": "partly_reported", "skipped": [{"type": "market", "market": 999}]}
