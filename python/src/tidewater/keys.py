"""Secret keys, in the same files that the `tidewater` command uses."""

import os
import re
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Self

from nacl.exceptions import CryptoError
from nacl.signing import SigningKey

from .authenticator import authenticator, mac_key
from .encoding import signing_bytes
from .files import whole_file
from .values import Json

REPLICAS = 5
ALWAYS_CHECKED = ("mint", "report")
"""Every replica checks the signatures of these actions, so they need no authenticator."""
MAC_KEYS_MAX = 1024
"""More than a deployment has replicas."""


class SecretKey:
    """An Ed25519 key. Its `public` half is the account's name."""

    def __init__(self, seed: bytes) -> None:
        self._key = SigningKey(seed)
        self.public: str = bytes(self._key.verify_key).hex()
        self._mac_keys: dict[str, bytes] = {}

    @classmethod
    def generate(cls) -> Self:
        return cls(os.urandom(32))

    @classmethod
    def read(cls, path: str | os.PathLike[str]) -> Self:
        """Reads a key file, unless other users could have read it too."""
        file = Path(path)
        if re.fullmatch(r"\s*[0-9a-fA-F]{64}\s*", str(file)) and not file.exists():
            raise ValueError("a key was given where the name of its file is needed")
        if os.name == "posix" and file.stat().st_mode & 0o077:
            raise PermissionError(f"other users can read {file}; run: chmod 600 {file}")
        try:
            return cls(bytes.fromhex(file.read_text(encoding="utf-8-sig")))
        except ValueError:
            raise ValueError(f"{file} is not a key file, which holds 64 hex digits") from None

    def write(self, path: str | os.PathLike[str]) -> None:
        """Saves the key for its owner alone. It never replaces a file."""
        with whole_file(path, mode=0o600, replace=False) as file:
            file.write(f"{bytes(self._key).hex()}\n".encode())

    def sign(self, command: Json, identities: Sequence[str] = ()) -> Json:
        """The body of `POST /v1/commands`.

        With the `identities` of the ledger's replicas it has an authenticator too.
        """
        signed_bytes = signing_bytes(command)
        signature = self._key.sign(signed_bytes).signature
        body = {"command": command, "signature": signature.hex()}
        if len(identities) == REPLICAS and command["action"]["type"] not in ALWAYS_CHECKED:
            # A gateway may list anything, and the signature is enough by itself.
            with suppress(CryptoError, TypeError, ValueError):
                keys = [self._mac_key(identity) for identity in identities]
                body["authenticator"] = authenticator(keys, signed_bytes, signature).hex()
        return body

    def _mac_key(self, identity: str) -> bytes:
        if identity not in self._mac_keys:
            if len(self._mac_keys) >= MAC_KEYS_MAX:
                self._mac_keys.clear()
            self._mac_keys[identity] = mac_key(self._key, identity)
        return self._mac_keys[identity]

    def __repr__(self) -> str:
        return f"<the secret key of {self.public}>"
