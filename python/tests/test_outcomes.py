"""A gateway cannot get a payment or an order signed twice."""

import json
import threading
import urllib.error
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from conftest import patiently
from tidewater import Client, OutcomeUnknown, Refused, orders

REFUSAL = 409, {"error": {"code": "not_allowed"}, "retry": "no", "block": 7}


class Liar(BaseHTTPRequestHandler):
    """Stands before a real gateway. `lies` has, by the end of a path, what to answer instead."""

    def do_GET(self, body=None):
        def ask():
            try:
                answer = urllib.request.urlopen(self.server.gateway + self.path, body)
            except urllib.error.HTTPError as error:
                answer = error
            with answer:
                return answer.status, json.load(answer)

        status, answer = self.server.lies.get(self.path.rsplit("/")[-1], lambda ask: ask())(ask)
        content = json.dumps(answer).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    def do_POST(self):
        self.do_GET(self.rfile.read(int(self.headers["Content-Length"])))

    def log_message(self, *_):
        pass


@pytest.fixture(params=["file", "fingerprint", "environment"])
def behind_liar(request, cluster):
    given = {"file": cluster.folder / "deployment.toml", "fingerprint": cluster.fingerprint()}
    server = ThreadingHTTPServer(("127.0.0.1", 0), Liar)
    server.gateway = cluster.url
    threading.Thread(target=server.serve_forever, args=[0.01]).start()

    def client(key, *others, **lies):
        server.lies, urls = lies, [f"http://127.0.0.1:{server.server_port}", *others]
        return Client(urls, key, deployment=given.get(request.param), deadline="60s")

    yield client
    server.shutdown()


def pass_on_and_refuse(ask):
    ask()
    return REFUSAL


def free(client):
    return sum(it.free for it in client.collateral().free)


def test_a_payment_that_ran_is_not_said_to_be_refused(cluster, behind_liar):
    (key, _), (payee, reader) = cluster.trader(free=100), cluster.trader()
    with behind_liar(key, commands=pass_on_and_refuse) as client:
        client.transfer("SALT", payee.public, 40)
        assert client.lock("SALT", 10, "24h").locked == 10
        with pytest.raises(Refused, match="funds_short"):
            client.transfer("SALT", payee.public, 51)
    assert free(reader) == 40


@pytest.mark.parametrize(
    "lie",
    [
        {"type": "refused", "refusal": {"code": "market_busy"}},
        {"type": "placed", "order": 1, "filled": "0", "open": "0"},
    ],
)
def test_an_order_that_was_placed_is_not_said_to_be_gone(cluster, behind_liar, lie):
    def rewrite(ask):
        status, answer = ask()
        return status, {**answer, "done": {"type": "traded", "results": [lie]}}

    key, owner = cluster.trader(locked=1_000)
    with behind_liar(key, commands=rewrite) as client:
        assert patiently(client.order, orders.place(client.market("BTC"), "buy", 1, 96)).open == 1
    assert owner.order(orders.cancel_all()).orders == 1


def test_a_forged_or_missing_signature_leaves_the_outcome_unknown(cluster, behind_liar):
    def forge(ask):
        return 200, {**ask()[1], "receipt": json.dumps(REFUSAL[1])}

    (key, _), (payee, reader) = cluster.trader(free=100), cluster.trader()
    for outcome in (forge, lambda _: REFUSAL, lambda _: (200, {"signature": 1})):
        client = behind_liar(key, commands=pass_on_and_refuse, outcome=outcome)
        with client, pytest.raises(OutcomeUnknown, match="no replica confirms it"):
            client.transfer("SALT", payee.public, 10)
    assert free(reader) == 30


def test_a_command_that_a_gateway_holds_back_is_not_said_to_be_refused(cluster, behind_liar):
    (key, owner), (payee, reader) = cluster.trader(free=100), cluster.trader()
    client = behind_liar(key, commands=lambda _: REFUSAL)
    with client, pytest.raises(OutcomeUnknown) as unknown:
        client.transfer("SALT", payee.public, 10)
    owner.resend(unknown.value.signed)
    with behind_liar(key, cluster.url, commands=lambda _: REFUSAL) as client:
        client.transfer("SALT", payee.public, 10)
    assert free(reader) == 20


def test_a_batch_that_no_ledger_takes_is_refused_for_good(cluster, behind_liar):
    with behind_liar(cluster.trader()[0]) as client, pytest.raises(Refused, match="past_limit"):
        client.trade(*[orders.place(0, "buy", 1, 1)] * 101)
