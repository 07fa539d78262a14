"""A whole Tidewater relay: it copies proofs between ledgers through a gateway's JSON API.

It follows "Write your own" in docs/relays.md, with a thread for each lane.
"""

import argparse
import json
import logging
import ssl
import time
from collections.abc import Iterator
from contextlib import suppress
from http.client import HTTPException, HTTPSConnection
from threading import Thread
from typing import Any, NoReturn
from urllib.parse import urlsplit

from websockets.exceptions import WebSocketException
from websockets.sync.client import ClientConnection, connect

Json = dict[str, Any]

SILENCE = 5.0  # Seconds without a proof or an answer, after which a lane starts again.
PAUSE = 0.2
PAUSE_WHILE_FROZEN = 3.0
RUN_MAX = 2048  # Messages in a joined proof, which keeps it well within a body of 1 MiB.
BROKEN = (OSError, HTTPException, WebSocketException, json.JSONDecodeError)

log = logging.getLogger("relay")


class Refused(Exception):
    """An error that the gateway sent."""

    def __init__(self, error: Json) -> None:
        super().__init__(f"{error['code']}: {error['message']}")
        self.fault: str | None = error.get("fault")


class Gateway:
    """One HTTPS connection, which stays open until it breaks. Each thread needs its own."""

    def __init__(self, host: str, tls: ssl.SSLContext) -> None:
        self.host, self.tls = host, tls
        self.http = HTTPSConnection(host, context=tls, timeout=SILENCE)

    def call(self, path: str, body: Json | None = None) -> Json:
        """Posts the body, or without one gets the path."""
        method, data = ("GET", None) if body is None else ("POST", json.dumps(body).encode())
        try:
            self.http.request(method, path, data, {"Content-Type": "application/json"})
            answer: Json = json.load(self.http.getresponse())
        except BROKEN:
            self.http.close()  # The next request opens it again.
            raise
        if "error" in answer:
            raise Refused(answer["error"])
        return answer

    def stream(self, path: str) -> ClientConnection:
        url = f"wss://{self.host}{path}"
        return connect(url, ssl=self.tls, proxy=None, max_queue=256, close_timeout=PAUSE)


def deliver(gateway: Gateway, proof: Json) -> Json:
    """Posts a proof. A freeze whose keys the other end lacks is helped with their handovers."""
    checkpoint = proof["certificate"]["checkpoint"]
    try:
        return gateway.call("/v1/proofs", proof)
    except Refused as refusal:
        if not (checkpoint.get("frozen") and refusal.fault in ("wrong_epoch", "no_quorum")):
            raise
    path = "/v1/ledgers/{source}/links/{destination}/handovers".format_map(checkpoint)
    for handover in gateway.call(path)["value"]:
        if handover["checkpoint"]["epoch"] >= checkpoint["lane_epoch"]:
            with suppress(Refused):
                gateway.call("/v1/proofs", {"certificate": handover, "run": proof["run"]})
    return gateway.call("/v1/proofs", proof)


def shows_loss(proof: Json, answer: Json) -> bool:
    """Whether the destination lacks messages that the stream has already sent."""
    checkpoint, run = proof["certificate"]["checkpoint"], proof["run"]
    if run["messages"] or checkpoint["next_keys"]:
        return False
    return bool(answer["cursor"]["applied"] < checkpoint["lanes"][run["lane"]]["size"])


def join(first: Json, second: Json) -> Json | None:
    """One proof that does the work of two in a row, if there is one."""
    old, new = first["certificate"]["checkpoint"], second["certificate"]["checkpoint"]
    if old["epoch"] != new["epoch"] or any(c["next_keys"] or c.get("frozen") for c in (old, new)):
        return None
    head, tail = first["run"], second["run"]
    if not head["messages"]:
        return second
    messages = head["messages"] + tail["messages"]
    resumes = tail["start"] if tail["messages"] else new["lanes"][tail["lane"]]["size"]
    if resumes != head["start"] + len(head["messages"]) or len(messages) > RUN_MAX:
        return None
    boundary = tail["boundary"] if tail["messages"] else []
    return {**second, "run": {**head, "messages": messages, "boundary": boundary}}


def receive(stream: ClientConnection, timeout: float) -> Json:
    event = json.loads(stream.recv(timeout))
    if event["type"] == "error":
        raise Refused(event["error"])
    proof: Json = event["proof"]
    return proof


def proofs(stream: ClientConnection) -> Iterator[Json]:
    """A stream's proofs. Those that queue up are joined, or a slow path would never catch up."""
    proof = receive(stream, SILENCE)
    while True:
        try:
            queued = receive(stream, 0)
        except TimeoutError:
            yield proof
            proof = receive(stream, SILENCE)
            continue
        both = join(proof, queued)
        if both is None:
            yield proof
        proof = both or queued


def follow(gateway: Gateway, lane: str) -> None:
    """Delivers from the destination's cursor on, and returns if a delivery was lost."""
    with gateway.stream(f"/v1/lanes/{lane}/stream") as stream:
        for proof in proofs(stream):
            if shows_loss(proof, deliver(gateway, proof)):
                return


def carry(gateway: Gateway, lane: str) -> NoReturn:
    """Serves one lane for ever. Whatever goes wrong, the cure is to pause and start again."""
    while True:
        pause = PAUSE
        try:
            follow(gateway, lane)
            log.warning("lane %s: a delivery was lost", lane)
        except (Refused, *BROKEN) as error:
            log.warning("lane %s: %r", lane, error)
            if isinstance(error, Refused) and error.fault == "frozen":
                pause = PAUSE_WHILE_FROZEN
        time.sleep(pause)


def serve(host: str, tls: ssl.SSLContext) -> NoReturn:
    """Keeps a thread on every lane, including those of ledgers that are added later."""
    gateway = Gateway(host, tls)
    threads: dict[str, Thread] = {}
    while True:
        try:
            for listed in gateway.call("/v1/lanes")["lanes"]:
                lane = "{source}/{destination}/{lane}".format_map(listed)
                if lane not in threads or not threads[lane].is_alive():
                    log.info("lane %s: starting", lane)
                    own = Gateway(host, tls)
                    threads[lane] = Thread(target=carry, args=(own, lane), daemon=True)
                    threads[lane].start()
        except (Refused, *BROKEN) as error:
            log.warning("cannot list the lanes: %r", error)
        time.sleep(SILENCE)


def main() -> None:
    parser = argparse.ArgumentParser(description="Carry proofs between Tidewater's ledgers.")
    parser.add_argument("url", type=urlsplit, help="a gateway, as https://HOST[:PORT]")
    parser.add_argument("--ca", metavar="FILE", help="trust this in place of the public CAs")
    args = parser.parse_args()
    if args.url.scheme != "https" or not args.url.hostname or args.url.path.strip("/"):
        parser.error("the URL must be https://HOST[:PORT]")
    try:
        tls = ssl.create_default_context(cafile=args.ca)
    except OSError as error:
        parser.error(f"cannot read {args.ca}: {error}")
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    with suppress(KeyboardInterrupt):
        serve(args.url.netloc, tls)


if __name__ == "__main__":
    main()
