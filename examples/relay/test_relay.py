"""Checks the verifier against the published vectors, and the relay against a real cluster."""

import json
import os
import re
import ssl
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta
from ipaddress import ip_address
from pathlib import Path
from typing import Any, TypeVar
from unittest.mock import Mock

import pytest
import relay
import verify
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from verify import Json

T = TypeVar("T")

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
PROGRAM = Path(os.environ.get("TIDEWATER_PROGRAM", ROOT / "target/debug/tidewater")).absolute()
PATIENCE = 180  # Seconds. Only a test that fails waits this long.

VECTORS = json.loads((ROOT / "docs/proof-vectors.json").read_text())
DEPLOYMENT = {"id": VECTORS["id"], "ledger": VECTORS["ledgers"], "asset": VECTORS["assets"]}
PROOFS = {vector["name"]: vector["proof"] for vector in VECTORS["proofs"]}


@pytest.mark.parametrize("vector", VECTORS["messages"], ids=lambda v: v["message"]["type"])
def test_message_vectors(vector: Json) -> None:
    refusal = "08" if "refusal" in vector["message"] else ""  # The verifier stops before it.
    message = verify.without(vector["message"], "refusal")
    assert verify.message_bytes(message).hex() + refusal == vector["bytes"]


@pytest.mark.parametrize("vector", VECTORS["proofs"], ids=lambda v: v["name"])
def test_checkpoint_vectors(vector: Json) -> None:
    checkpoint = vector["proof"]["certificate"]["checkpoint"]
    assert verify.signing_bytes(checkpoint).hex() == vector["signing_bytes"]


@pytest.mark.parametrize("vector", VECTORS["receipts"], ids=lambda v: v["name"])
def test_receipt_vectors(vector: Json) -> None:
    if vector["valid"]:
        assert verify.verify(vector["receipt"], DEPLOYMENT) == vector["receipt"]["message"]
    else:
        with pytest.raises(verify.Invalid):
            verify.verify(vector["receipt"], DEPLOYMENT)


def test_a_receipt_without_its_repair_needs_the_published_keys() -> None:
    [whole] = [it["receipt"] for it in VECTORS["receipts"] if it["name"] == "after a repair"]
    repair = whole["repair"][-1]["command"]["action"]["operation"]["repair"]
    trusted = repair["epoch"], repair["own_keys"]
    assert verify.verify(verify.without(whole, "repair"), DEPLOYMENT, trusted) == whole["message"]


def test_a_field_that_comes_twice_is_refused() -> None:
    with pytest.raises(verify.Invalid):
        json.loads('{"added": "9", "added": "1"}', object_pairs_hook=verify.unambiguous)


def heartbeat(proof: Json) -> Json:
    return {**proof, "run": {**proof["run"], "messages": [], "boundary": []}}


def stream_of(*proofs: Json) -> Mock:
    """A stream on which these proofs are queued, and which is then silent."""
    events = [json.dumps({"type": "proof", "proof": proof}) for proof in proofs]
    return Mock(recv=Mock(side_effect=[*events, TimeoutError, TimeoutError]))


def test_queued_proofs_are_joined_but_never_across_a_handover() -> None:
    first, handover = PROOFS["the first three messages"], PROOFS["a handover"]
    long, rest = PROOFS["a long run with a boundary"], PROOFS["the rest"]
    proofs = relay.proofs(stream_of(heartbeat(first), first, handover, long, rest, heartbeat(rest)))
    messages = long["run"]["messages"] + rest["run"]["messages"]
    joined = {**rest, "run": {**long["run"], "messages": messages, "boundary": []}}
    assert [next(proofs) for _ in range(3)] == [first, handover, joined]
    assert relay.join(long, heartbeat(rest)) is None


def test_only_a_heartbeat_shows_a_lost_delivery() -> None:
    proof = PROOFS["the first three messages"]
    assert relay.shows_loss(heartbeat(proof), {"cursor": {"applied": 2}})
    assert not relay.shows_loss(heartbeat(proof), {"cursor": {"applied": 3}})
    assert not relay.shows_loss(proof, {"cursor": {"applied": 2}})
    assert not relay.shows_loss(PROOFS["a handover"], {"cursor": {"applied": 2}})


def test_a_freeze_under_unknown_keys_follows_their_handovers() -> None:
    freeze, handover = PROOFS["a freeze"], PROOFS["a handover"]["certificate"]
    refusal = relay.Refused({"code": "bad_proof", "fault": "wrong_epoch", "message": ""})
    gateway = Mock(call=Mock(side_effect=[refusal, {"value": [handover]}, refusal, {}]))
    relay.deliver(gateway, freeze)
    assert [call.args for call in gateway.call.call_args_list] == [
        ("/v1/proofs", freeze),
        ("/v1/ledgers/1/links/0/handovers",),
        ("/v1/proofs", {"certificate": handover, "run": freeze["run"]}),
        ("/v1/proofs", freeze),
    ]


class Failed(Exception):
    """A `tidewater` command failed."""


def eventually(attempt: Callable[[], T | None]) -> T:
    """Repeats an attempt until it gives something true."""
    deadline = time.monotonic() + PATIENCE
    while True:
        try:
            if result := attempt():
                return result
        except (Failed, relay.Refused, OSError):
            if time.monotonic() > deadline:
                raise
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.2)


def issue_certificate(folder: Path) -> None:
    """Writes ca.pem, and the cert.pem and key.pem that it certifies for 127.0.0.1."""
    ca_key, key = (ec.generate_private_key(ec.SECP256R1()) for _ in range(2))
    ca_name, name = (x509.Name.from_rfc4514_string(f"CN={cn}") for cn in ("Test CA", "gateway"))
    now = datetime.now(UTC)
    common = (
        x509.CertificateBuilder(issuer_name=ca_name)
        .not_valid_before(now - timedelta(days=1))
        .not_valid_after(now + timedelta(days=1))
    )
    signs_certificates = x509.KeyUsage(False, False, False, False, False, True, False, False, False)
    ca = (
        common.subject_name(ca_name)
        .public_key(ca_key.public_key())
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(signs_certificates, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(ca_key.public_key()), False)
    )
    issuer = x509.AuthorityKeyIdentifier.from_issuer_public_key(ca_key.public_key())
    leaf = (
        common.subject_name(name)
        .public_key(key.public_key())
        .add_extension(
            x509.SubjectAlternativeName([x509.IPAddress(ip_address("127.0.0.1"))]), False
        )
        .add_extension(issuer, critical=False)
    )
    for file, builder in ("ca.pem", ca), ("cert.pem", leaf):
        signed = builder.serial_number(x509.random_serial_number()).sign(ca_key, hashes.SHA256())
        (folder / file).write_bytes(signed.public_bytes(Encoding.PEM))
    (folder / "key.pem").touch(mode=0o600)
    secret = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    (folder / "key.pem").write_bytes(secret)


def stop(process: subprocess.Popen[bytes]) -> None:
    process.terminate()
    try:
        process.wait(PATIENCE)
    finally:
        process.kill()


class Cluster:
    """A venue, saltmarsh, still prices and a gateway with TLS, but no relay."""

    def __init__(self, folder: Path, cleanup: ExitStack) -> None:
        self.folder, self.cleanup = folder, cleanup
        self.env = {k: v for k, v in os.environ.items() if not k.startswith("TIDEWATER_")}
        self.start("up", PROGRAM, "up --json --ledgers 1 --relays 0 --no-oracle --no-maker")
        self.logged("up", '"deployment"')
        reporters = " ".join(f"tidewater-data/keys/reporter-{n}.key" for n in range(3))
        prices = "--price BTC=100000 --price SALT=1"
        self.start("oracle", PROGRAM, f"oracle --still {prices} --key {reporters}")
        issue_certificate(folder)
        tls = "--tls-cert cert.pem --tls-key key.pem"
        self.start("gateway", PROGRAM, f"gateway --json --http 127.0.0.1:0 {tls}")
        self.host = self.logged("gateway", r'"address":"(127\.0\.0\.1:\d+)"')[1]
        self.gateway = relay.Gateway(
            self.host, ssl.create_default_context(cafile=folder / "ca.pem")
        )
        cleanup.callback(self.gateway.http.close)

    def command(self, program: Path, args: str) -> list[str]:
        return [sys.executable] * (program.suffix == ".py") + [str(program), *args.split()]

    def start(self, name: str, program: Path, args: str) -> None:
        with (self.folder / f"{name}.log").open("w") as log:
            command = self.command(program, args)
            process = subprocess.Popen(
                command, cwd=self.folder, env=self.env, stdout=log, stderr=log
            )
        self.cleanup.callback(stop, process)

    def logged(self, name: str, pattern: str) -> re.Match[str]:
        return eventually(lambda: re.search(pattern, (self.folder / f"{name}.log").read_text()))

    def execute(self, program: Path, args: str) -> subprocess.CompletedProcess[str]:
        command = self.command(program, args)
        return subprocess.run(
            command, cwd=self.folder, env=self.env, capture_output=True, text=True, timeout=PATIENCE
        )

    def run(self, args: str) -> Any:
        """Runs `tidewater`. Status 1 means that nothing changed, so it is safe to try again."""

        def attempt() -> str:
            done = self.execute(PROGRAM, f"--json {args}")
            if done.returncode == 1:
                raise Failed(f"{args}: {done.stdout}{done.stderr}")
            assert done.returncode == 0, f"{args}: {done.stdout}{done.stderr}"
            return done.stdout or "null"

        return json.loads(eventually(attempt))

    def expect(self, **totals: str) -> None:
        """Waits until the trader's SALT has exactly these totals."""

        def matches() -> bool:
            found = self.run("collateral")["totals"]
            print(found)
            return any(totals.items() <= asset.items() for asset in found)

        eventually(matches)

    def change(self, ledger: str, change: str) -> None:
        keys = [f"--key tidewater-data/keys/operator-{ledger}-{n}.key" for n in range(3)]
        self.run(f"operator propose --ledger {ledger} {keys[0]} --out change.json {change}")
        for key in keys[1:]:
            self.run(f"operator sign change.json {key}")
        self.run("operator submit change.json")
        (self.folder / "change.json").unlink()

    def rotate(self, ledger: str) -> None:
        cards = [f"{ledger}-{seat}.card" for seat in range(5)]
        for seat, card in enumerate(cards):
            self.run(
                f"operator new-link-key --keys tidewater-data/keys/{ledger}-{seat} --out {card}"
            )
        self.change(ledger, "rotate-keys " + " ".join(cards))

    def link(self, ledger: int) -> Any:
        return self.gateway.call(f"/v1/ledgers/{ledger}")["value"]["links"][0]

    def verify(self, receipt: Json) -> subprocess.CompletedProcess[str]:
        (self.folder / "receipt.json").write_text(json.dumps(receipt))
        return self.execute(HERE / "verify.py", "tidewater-data/deployment.toml receipt.json")


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with ExitStack() as cleanup:
        yield Cluster(tmp_path, cleanup)


def test_the_relay_alone_carries_a_link(cluster: Cluster) -> None:
    for key in "trader.key", "seller.key":
        cluster.run(f"keys new --key {key}")
        cluster.run(f"faucet SALT 10000 --key {key}")

    # A lock waits until there is a relay. Without a price, the venue would return it.
    eventually(lambda: cluster.gateway.call("/v1/listings")["value"]["assets"][0]["price"])
    lien = cluster.run("lock SALT 5000")["lien"]["id"]
    cluster.expect(free="5000", locked="5000", claimed="0", credit="0")
    cluster.start("relay", HERE / "relay.py", f"https://{cluster.host} --ca ca.pem")
    cluster.expect(free="5000", locked="5000", claimed="5000", credit="4900")

    assert cluster.run(f"release {lien} 1000")["released"] == "1000"
    cluster.expect(free="6000", locked="4000", claimed="4000", credit="3920")

    # Each ledger learns the other's new keys, and a top-up crosses under them.
    cluster.rotate("saltmarsh")
    cluster.rotate("tidewater")
    eventually(lambda: cluster.link(0)["peer_epoch"] == cluster.link(1)["peer_epoch"] == 1)
    cluster.run(f"top-up {lien} 500")
    cluster.expect(free="5500", locked="4500", claimed="4500", credit="4410")

    # A taker's fee on $10,000 is $4.50, and paying it is a seizure.
    cluster.run("lock SALT 5000 --key seller.key")
    cluster.run("order sell BTC 0.1 --price 100000 --key seller.key")
    cluster.run("order buy BTC 0.1 --price 100000")
    assert cluster.run(f"pay-debt {lien}")["seizure"]["amount"] == "4.5"
    cluster.expect(free="5500", locked="4495.5", claimed="4495.5", credit="4405.59")

    eventually(lambda: len(cluster.run(f"proof list {lien}")) == 4)
    ids = sorted(item["id"] for item in cluster.run(f"proof list {lien}"))
    receipts = [cluster.run(f"proof export {number}") for number in ids]
    proven = set()
    for receipt in receipts:
        done = cluster.verify(receipt)
        assert done.returncode == 0, done.stderr
        message = json.loads(done.stdout)
        field = "added" if message["type"] == "locked" else "amount"
        epoch = receipt["excerpt"]["certificate"]["checkpoint"]["epoch"]
        proven.add((message["type"], message[field], epoch))

        # A larger amount fails, even with bytes to match.
        receipt["message"][field] = "9999"
        assert "not the signed one" in cluster.verify(receipt).stderr
        receipt["excerpt"]["message"] = verify.message_bytes(receipt["message"]).hex()
        done = cluster.verify(receipt)
        assert done.returncode == 1 and "signed root" in done.stderr
    assert proven == {
        ("locked", "5000", 0),
        ("drop", "1000", 0),
        ("locked", "500", 1),
        ("seize", "4.5", 1),
    }

    report = cluster.run("audit")
    assert report["violations"] == report["partial"] == []
    assert report["coverage"]["seizures"] == report["coverage"]["releases"] == 1
