"""Keys, in the same files and with the same addresses that the `tidewater` command uses."""

import hashlib
import os
import re
from pathlib import Path
from typing import Self

from nacl.bindings import crypto_core_ed25519_is_valid_point
from nacl.signing import SigningKey

from .encoding import signing_bytes
from .errors import Refused
from .files import whole_file
from .values import Json


class SecretKey:
    """An Ed25519 key. Its `public` half is the account's name."""

    def __init__(self, seed: bytes) -> None:
        self._key = SigningKey(seed)
        self.public: str = bytes(self._key.verify_key).hex()
        self.address = address_of(self.public)
        """The same name with a checksum, for people to pass on."""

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

    def sign(self, command: Json) -> Json:
        """The body of `POST /v1/commands`."""
        signature = self._key.sign(signing_bytes(command)).signature
        return {"command": command, "signature": signature.hex()}

    def __repr__(self) -> str:
        return f"<the secret key of {self.public}>"


def public_key(name: str) -> str:
    """The key that an address names. Anything else is taken to be a key already."""
    if not (address := name.strip().lower()).startswith("tw"):
        return name
    if not re.fullmatch("tw[0-9a-f]{72}", address) or address_of(address[2:66]) != address:
        raise ValueError(f"the address {name!r} has a wrong checksum; check it for typos")
    return address[2:66]


def usable_key(name: str, role: str) -> str:
    """Refuses a key that no secret has, as is so for 15 of 16 mistyped ones."""
    key = public_key(name)
    if not re.fullmatch("[0-9a-fA-F]{64}", key):
        raise ValueError(f"{name!r} is not an address, and is not 64 hex digits")
    if not crypto_core_ed25519_is_valid_point(bytes.fromhex(key)):
        message = f"the {role} is not a usable key; check it for typos"
        raise Refused({"code": "invalid", "message": message})
    return key


def address_of(key: str) -> str:
    return f"tw{key}{hashlib.sha256(bytes.fromhex(key)).hexdigest()[:8]}"
