"""A MAC for each replica, which only followers of version 2 take in place of a signature."""

import hashlib
import hmac

from nacl.bindings import crypto_scalarmult
from nacl.signing import SigningKey, VerifyKey

MAC_BYTES = 8


def mac_key(signer: SigningKey, identity: str) -> bytes:
    """The secret that `signer` shares with the replica that has this identity."""
    replica = VerifyKey(bytes.fromhex(identity))
    own, theirs = signer.to_curve25519_private_key(), replica.to_curve25519_public_key()
    shared = crypto_scalarmult(bytes(own), bytes(theirs))
    parts = [b"tidewater/authenticator/1\0", shared, bytes(signer.verify_key), bytes(replica)]
    return hashlib.sha256(b"".join(parts)).digest()


def authenticator(keys: list[bytes], signed_bytes: bytes, signature: bytes) -> bytes:
    message = hashlib.sha256(signed_bytes).digest() + signature
    return b"".join(hmac.digest(key, message, "sha256")[:MAC_BYTES] for key in keys)
