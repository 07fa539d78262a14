"""A stand-in for a gateway, which answers whatever a test tells it to.

A client that asks for signatures gets each JSON answer under one, as from an honest replica.
"""

import json
import threading
import time
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import signer
import tidewater
from signer import ID
from tidewater import SecretKey

KEY, BOB = SecretKey(bytes(32)), SecretKey(b"\xb0" * 32).public
BARRIER = [{"type": "cancel", "order": {"id": 0}}]
ACCOUNT = f"/v1/accounts/{KEY.public}"
OPERATORS = [SecretKey(bytes([n] * 32)) for n in range(20, 25)]
SEATS = ", ".join(f'{{ identity = "{signer.public(it)}" }}' for it in signer.REPLICAS)
PARTY = f"operators = {[it.public for it in OPERATORS]}, replica = [{SEATS}]"
FILE = f"""
id = "{ID}"
ledger = [{{ name = "tidewater", {PARTY} }}, {{ name = "saltmarsh", {PARTY} }}]
market = [{{ id = 0, name = "BTC" }}]
asset = [{{ id = 0, name = "SALT", ledger = 1 }}, {{ id = 1, name = "GOLD", ledger = 1 }}]
"""


def asset(id, name):
    return {"id": id, "name": name, "ledger": 1, "haircut": "0", "conversion_fee": "0"}


def with_a_market(gateway, mark="100"):
    """Lists BTC, and has every instruction rest as order 7."""
    rates = ("initial_margin", "maintenance_margin", "band", "taker_fee", "maker_fee")
    terms = dict.fromkeys(("tick", "lot", "open_interest_cap", *rates), "1")
    figures = {"mark": mark, "fresh": True, "open_interest": "0", "funding_rate": "0"}
    gateway.answers["/v1/listings"]["value"] |= {
        "markets": [{"market": {"id": 0, "name": "BTC", **terms}, **figures}],
        "terms": {"settlement_interval": "1h", "order_value_min": "1"},
    }
    rests = {"type": "placed", "order": 7, "open": "1"}
    gateway.answers["/v1/commands"] = {"done": {"results": [rests]}}
    return {"urls": {"api": gateway.url}, "privateKey": bytes(32).hex()}


def clock(ahead_seconds):
    return lambda: {"now": int((time.time() + ahead_seconds) * 1e6)}


class Gateway(BaseHTTPRequestHandler):
    """Gives each path's answer: JSON, `(status, headers, body)`, or a function that makes one."""

    def do_GET(self):
        self.reply(self.answer_to(self.path))

    def answer_to(self, path):
        answer = self.server.answers[path]
        self.server.asked.append(path)
        return answer() if callable(answer) else answer

    def answer_to_query(self, ledger, query):
        """A part is answered as its whole is, and tickers from the listings."""
        if query["type"] == "tickers":
            markets = self.server.answers["/v1/listings"]["value"]["markets"]
            ids = query["markets"] or range(len(markets))
            return {"value": [{"listed": markets[id], "bid": None, "ask": None} for id in ids]}
        query = query | {"type": query["type"].removesuffix("_part")}
        route = tidewater.reads._ROUTES.get(query["type"], "/v1/ledgers/{ledger}/{type}")
        return self.answer_to(route.format(ledger=ledger, **query))

    def reply(self, answer):
        if isinstance(answer, dict):
            answer = 200, {"Content-Type": "application/json"}, json.dumps(answer).encode()
        status, headers, body = answer
        self.send_response(status)
        for name, value in {"Content-Length": len(body), **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def do_POST(self):
        body = self.server.body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        path, sign, answer = self.path, None, partial(self.answer_to, self.path)
        match path.split("/")[2:]:
            case ["commands"] if body["command"]["action"].get("instructions") == BARRIER:
                self.server.barriers.append(body["command"])
                return self.reply((429, {}, b""))
            case ["commands"]:
                self.server.commands.append(body["command"])
                if "tidewater-signed" in self.headers:
                    sign = partial(signer.result, body["command"])
            case ["ledgers", ledger, "replicas"]:
                return self.reply(self.server.evidence(int(ledger), body))
            case ["ledgers", ledger, "read"]:
                sign = partial(self.server.sign_read, int(ledger), body)
                answer = partial(self.answer_to_query, ledger, json.loads(body["query"]))
            case ["ledgers", ledger, "query"]:
                answer = partial(self.answer_to_query, ledger, body)
        answer = answer()
        self.reply(sign(answer) if sign and isinstance(answer, dict) else answer)

    def log_message(self, *_):
        pass


def start(tls=None):
    server = ThreadingHTTPServer(("127.0.0.1", 0), Gateway)
    server.url = f"http://127.0.0.1:{server.server_port}"
    if tls:
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        server.url = server.url.replace("http:", "https:")
    server.asked, server.commands, server.barriers = [], [], []
    server.evidence, server.sign_read = signer.evidence, signer.read
    swapped = [asset(0, "GOLD"), asset(1, "SALT")]
    listed = [{"asset": it, "price": None, "fresh": False} for it in swapped]
    server.answers = {
        "/v1/deployment": {"id": ID, "ledger": [{}, {}], "asset": swapped},
        "/v1/listings": {"value": {"markets": [], "assets": listed}},
        "/v1/ledgers/0/clock": clock(0),
        "/v1/ledgers/1/clock": clock(0),
        "/v1/ledgers/0/versions": {"at": {"term": 1, "stamp": 10**15}, "value": {"active": 4}},
        "/v1/ledgers/1/versions": {"at": {"term": 1, "stamp": 10**15}, "value": {"active": 4}},
        "/v1/ledgers/0/ledger": {"value": {"restores": []}},
        "/v1/commands": {"done": {"type": "accepted"}},
        "/v1/feeds": (404, {}, b""),
        "/v1/revoke": (404, {}, b""),
        "/v1/ledgers/0/outcome": (404, {}, b""),
        "/v1/ledgers/1/outcome": (404, {}, b""),
    }
    server.socket.listen(256)
    threading.Thread(target=server.serve_forever, args=[0.01]).start()
    return server


def after(seconds, answer):
    def late():
        time.sleep(seconds)
        return answer() if callable(answer) else answer

    return late


def page(*blocks, next=None, gaps=(), undone=()):
    fill = {"ledger": 0, "stamp": 0, "kind": "fill", "event": {}}
    items = [{"id": it, "block": it, "undone": it in undone, **fill} for it in blocks]
    lacking = [{"after": after, "through": through} for after, through in gaps]
    return {"items": items, "next": next, "coverage": [{"ledger": 0, "gaps": lacking}]}


def collateral(*errors, liens=()):
    """The venue answers, and each collateral ledger does unless it has an error or is "gone"."""
    at = {"number": 1, "term": 1, "stamp": 1, "height": 1}
    reads = [{"at": at, "error": None}]
    reads += [{"at": None if it else at, "error": None if it == "gone" else it} for it in errors]
    ledgers = [{"ledger": id, "name": str(id), **it} for id, it in enumerate(reads)]
    lists = {name: [] for name in ("free", "payouts", "keepers", "totals")}
    return {"margin": None, "ledgers": ledgers, "liens": list(liens), **lists}


def lien(id, hours):
    amounts = dict.fromkeys(("locked", "remaining", "seized", "dropped"), "1")
    own = {"id": id, "owner": KEY.public, "asset": 0, "expiry": 1, **amounts}
    unknown = dict.fromkeys(("claim", "link_fresh", "renew_within", "in_flight"))
    return {"id": id, "asset": 0, "lien": own, "time_left": f"{hours}h", **unknown}
