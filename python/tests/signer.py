"""Signs answers as replicas do. It shares no code with the client's checks."""

import hashlib
import json

from nacl.signing import SigningKey

from tidewater.encoding import signing_bytes

ID = "07" * 16
REPLICAS = [SigningKey(bytes([n] * 32)) for n in range(1, 6)]
STRANGER = SigningKey(bytes([9] * 32))
AT = {"number": 1, "term": 1, "stamp": 1, "height": 1}


def public(key):
    return bytes(key.verify_key).hex()


def seats(keys, generations=(0,) * 5):
    return [
        {"identity": public(k), "generation": g} for k, g in zip(keys, generations, strict=True)
    ]


def signature(message, key=REPLICAS[0], named=None):
    return {"replica": public(named or key), "signature": key.sign(message).signature.hex()}


def digest(*parts):
    return hashlib.sha256(b"".join(parts)).digest()


def result(command, receipt, *signer):
    text, sibling = json.dumps(receipt), b"\xff" * 32
    leaf = digest(b"\0\1", digest(signing_bytes(command)), text.encode())
    subject = bytes.fromhex(command["deployment"]) + command["ledger"].to_bytes(2, "little")
    message = b"tidewater/results/1\0" + subject + digest(b"\1", leaf, sibling)
    return {"text": text, "path": [sibling.hex()], **signature(message, *signer)}


def read(ledger, request, answer, *signer, deployment=ID):
    text = json.dumps({"at": AT, **answer})
    parts = [b"tidewater/read/1\0", bytes.fromhex(deployment), ledger.to_bytes(2, "little")]
    parts += [digest(b"\0", bytes.fromhex(request["nonce"]))]
    parts += [bytes([request["consistency"] == "committed", 1])]
    parts += [digest(request["query"].encode()), digest(text.encode())]
    return {"text": text, "path": [], **signature(b"".join(parts), *signer)}


def evidence(ledger, request, voters=REPLICAS, listed=None, mandates=(), deployment=ID):
    asked = {**request, "query": '{"type":"ledger"}', "consistency": "committed"}
    view = {"value": {"replicas": listed or seats(REPLICAS)}}
    answers = [read(ledger, asked, view, it, deployment=deployment) for it in voters]
    return {"answers": answers, "mandates": list(mandates)}
