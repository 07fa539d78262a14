"""Each kind of lie, told by a gateway that stands before a real one."""

import json
import subprocess
import threading
import tomllib
import urllib.error
import urllib.request
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from conftest import PROGRAM, eventually, patiently, running_cluster
from tidewater import (
    Client,
    FalseAnswer,
    OutcomeUnknown,
    Refused,
    SecretKey,
    Unreachable,
    mandates,
    models,
    orders,
)

REFUSAL = 409, {"error": {"code": "not_allowed"}, "retry": "no", "block": 7}


class Liar(BaseHTTPRequestHandler):
    """`lies` has, by the end of a path, what to answer instead. Each may `ask` the real gateway."""

    def do_GET(self, body=None):
        def ask(change=lambda it: it):
            headers = {it: self.headers[it] for it in ["tidewater-signed"] if it in self.headers}
            sent = body and json.dumps(change(json.loads(body))).encode()
            try:
                url = self.server.gateway + self.path
                answer = urllib.request.urlopen(urllib.request.Request(url, sent, headers))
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


@pytest.fixture(params=["environment", "fingerprint"])
def behind_liar(request, cluster):
    server = ThreadingHTTPServer(("127.0.0.1", 0), Liar)
    server.gateway = cluster.url
    threading.Thread(target=server.serve_forever, args=[0.01]).start()

    def client(key, *others, patience=30, life="3s", **lies):
        server.lies, urls = lies, [f"http://127.0.0.1:{server.server_port}", *others]
        deployment = cluster.fingerprint() if request.param == "fingerprint" else None
        lives = {"deadline": "60s", "order_deadline": life}
        return Client(urls, key, deployment=deployment, patience=patience, **lives)

    yield client
    server.shutdown()


def pass_on_and_refuse(ask):
    ask()
    return REFUSAL


def edited(old, new):
    def lie(ask):
        status, answer = ask()
        return status, answer | {"text": answer["text"].replace(old, new)}

    return lie


def repeating():
    """Passes on the first request, and gives its true answer to every later one too."""
    first = []
    return lambda ask: (first or first.append(ask()) or first)[0]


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


def test_an_approval_that_ran_is_not_said_to_be_refused(cluster, behind_liar):
    (key, owner), agent = cluster.trader(locked=100), SecretKey.generate().public
    with behind_liar(key, commands=pass_on_and_refuse) as client:
        client.approve_agent(agent, "1h")
    assert [it["key"] for it in owner.account().agents] == [agent]


@pytest.mark.parametrize(
    "call",
    [
        lambda client: client.transfer("SALT", SecretKey.generate().public, 1),
        lambda client: client.order(orders.cancel_all()),
        lambda client: client.dead_mans_switch("1h"),
    ],
    ids=["transfer", "cancel", "switch"],
)
def test_a_false_success_is_not_believed_by_default(cluster, behind_liar, call):
    key, _ = cluster.trader(free=100, locked=100)
    with behind_liar(key, commands=(again := repeating())) as client:
        call(client)
        with pytest.raises(OutcomeUnknown, match="no replica confirms it"):
            call(client)
    unsigned = 200, json.loads(again(None)[1]["text"])
    with behind_liar(key, commands=lambda _: unsigned) as client, pytest.raises(OutcomeUnknown):
        call(client)
    with behind_liar(key, cluster.url, commands=lambda _: unsigned) as client:
        call(client)


@pytest.mark.parametrize(
    "lie",
    [
        edited('"open":"1"', '"open":"0"'),
        edited('"filled":"0"', '"filled":"1"'),
        edited('"type":"placed"', '"type":"refused","refusal":{"code":"market_busy"}'),
    ],
)
def test_what_an_order_did_is_not_changed(cluster, behind_liar, lie):
    key, owner = cluster.trader(locked=1_000)
    with behind_liar(key, commands=lie) as client:
        placed = patiently(client.order, orders.place(client.market("BTC"), "buy", 1, 96))
    assert (placed.filled, placed.open, owner.order(orders.cancel_all()).orders) == (0, 1, 1)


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


def test_an_order_that_a_gateway_holds_back_as_shed_is_barred_before_its_deadline(
    cluster, behind_liar
):
    def shed_all_but_barriers(ask):
        def spoil(it):
            if it["command"]["action"]["instructions"][0]["type"] == "cancel":
                return it
            held.append(it)
            return it | {"signature": "00" * 64}

        ask(spoil)
        return 429, {"error": {"code": "overloaded"}, "retry": "resend"}

    (key, owner), held = cluster.trader(locked=1_000), []
    client = behind_liar(key, life="60s", commands=shed_all_but_barriers)
    with client, pytest.raises(Refused, match="overloaded"):
        client.order(orders.place(client.market("BTC"), "buy", 1, 96))
    with pytest.raises(Refused, match="overloaded"):
        owner.resend(held[0])


def test_a_batch_that_no_ledger_takes_is_refused_for_good(cluster, behind_liar):
    with behind_liar(cluster.trader()[0]) as client, pytest.raises(Refused, match="past_limit"):
        client.trade(*[orders.place(0, "buy", 1, 1)] * 101)


def test_a_false_read_is_not_believed(cluster, behind_liar):
    (key, owner), rich = cluster.trader(free=5, locked=100), cluster.trader(locked=900)[0].public

    def for_another(it):
        return it | {"query": it["query"].replace(key.public, rich)}

    replayed = repeating()
    with behind_liar(key, read=replayed) as client:
        client.margin()
    for lie in (
        edited('"number":', '"number":1'),
        replayed,
        lambda ask: ask(for_another),
        lambda ask: ask(lambda asked: asked | {"consistency": "committed"}),
    ):
        with behind_liar(key, patience=0, read=lie) as client:
            for read in (client.margin, client.account, lambda: client.preview(orders.cancel(1))):
                with pytest.raises(FalseAnswer):
                    read()
            with suppress(Unreachable):
                assert client.collateral().free == []
        with behind_liar(key, cluster.url, read=lie) as client:
            assert (client.margin().credit, free(client)) == (owner.margin().credit, 5)


def test_a_gateway_cannot_choose_a_market_or_hide_a_lien(cluster, behind_liar):
    key, _ = cluster.trader(locked=100)
    with behind_liar(key, read=edited('"ETH"', '"BTC"')) as client, pytest.raises(FalseAnswer):
        client.market("BTC")
    hide = edited('"liens":[', '"liens":[],"x":[')
    with behind_liar(key, read=hide) as client, pytest.raises(Unreachable, match="not extended"):
        client.extend_all("48h")


def test_the_collateral_is_what_an_honest_gateway_computes(cluster):
    spans = {"time_left", "time_to_end", "renew_within"}
    moving = {"ledgers": {"__all__": {"at"}}, "liens": {"__all__": {*spans, "link_fresh"}}}

    def gateways():
        url = f"{cluster.url}/v1/accounts/{key.public}/collateral"
        with urllib.request.urlopen(url) as answer:
            return models.Collateral.model_validate(json.load(answer))

    def both_of_one_state():
        """Free margin changes when a link or a price turns stale, which can come between reads."""
        before, ours, theirs = gateways(), client.collateral(), gateways()
        return before.margin == theirs.margin and (ours, theirs)

    def compare():
        ours, theirs = eventually(both_of_one_state)
        assert ours.model_dump(exclude=moving) == theirs.model_dump(exclude=moving)
        for one, other in zip(ours.liens, theirs.liens, strict=True):
            for name in spans:
                assert abs(getattr(one, name) - getattr(other, name)).total_seconds() < 30
        return ours

    key, client = cluster.trader(free=500, locked=1_000)
    client.approve_keeper(SecretKey.generate().public, "SALT", 5)
    [lien] = compare().liens
    with cluster.paused("\0relay\0"):
        client.top_up(lien.id, 200, "48h")
        client.lock("SALT", 50, "2h")
        flights = [it.in_flight for it in compare().liens]
    assert [(it.locking, it.extension) for it in flights] == [(200, True), (50, False)]
    cluster.wait_until_healthy()


def test_a_pinned_client_trades_a_market_that_was_listed_later(tmp_path_factory):
    with running_cluster(tmp_path_factory) as cluster:
        pinned = cluster.client(cluster.trader(locked=100)[0], deployment=cluster.fingerprint())
        pinned.listings()
        cluster.propose("list-market", "DOGE")
        assert eventually(lambda: pinned.order(orders.cancel_all(pinned.market("DOGE"))))


def test_real_mandates_name_a_new_replica_and_an_old_file_still_serves(tmp_path_factory, tmp_path):
    with running_cluster(tmp_path_factory) as cluster:
        founded = tomllib.loads(text := (cluster.folder / "deployment.toml").read_text())
        (old_file := tmp_path / "old.toml").write_text(text)
        new = ["init", "replica", "--keys", "keys", "--host", "127.0.0.1", "--port", "1"]
        subprocess.run([PROGRAM, *new, "--out", "new.card"], cwd=tmp_path, check=True)
        first = founded["ledger"][0]["operators"]
        cluster.propose("operators", ",".join([*first[:3], first[4], first[3]]))
        cluster.propose("replace-replica", "4", tmp_path / "new.card")

        def ask():
            body = json.dumps({"nonce": "0" * 32}).encode()
            with urllib.request.urlopen(f"{cluster.url}/v1/ledgers/0/replicas", body) as answer:
                return json.load(answer)["mandates"]

        given = eventually(lambda: it if len(it := ask()) == 2 else None)
        assert mandates._is_based(given[0]["command"], first)
        [(seat, holder)] = mandates.holders(given, founded["id"], 0, first)
        assert (seat, holder["generation"] > 0) == (4, True)
        cluster.client(SecretKey.generate(), deployment=old_file).margin()
