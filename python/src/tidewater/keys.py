"""Secret keys, in the same files that the `tidewater` command uses."""

import os
from pathlib import Path
from typing import Self

from nacl.signing import SigningKey

from .encoding import signing_bytes
from .values import Json


class SecretKey:
    """An Ed25519 key. Its `public` half is the account's name."""

    def __init__(self, seed: bytes) -> None:
        self._key = SigningKey(seed)
        self.public: str = bytes(self._key.verify_key).hex()

    @classmethod
    def generate(cls) -> Self:
        return cls(os.urandom(32))

    @classmethod
    def read(cls, path: str | os.PathLike[str]) -> Self:
        """Reads a key file, unless other users could have read it too."""
        file = Path(path)
        if os.name == "posix" and file.stat().st_mode & 0o077:
            raise PermissionError(f"other users can read {file}; run: chmod 600 {file}")
        try:
            return cls(bytes.fromhex(file.read_text(encoding="utf-8-sig")))
        except ValueError:
            raise ValueError(f"{file} is not a key file, which holds 64 hex digits") from None

    def write(self, path: str | os.PathLike[str]) -> None:
        """Saves the key for its owner alone. It never replaces a file."""
        with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "w") as file:
            print(bytes(self._key).hex(), file=file, flush=True)
            os.fsync(file.fileno())

    def sign(self, command: Json) -> Json:
        """The body of `POST /v1/commands`."""
        signature = self._key.sign(signing_bytes(command)).signature
        return {"command": command, "signature": signature.hex()}

    def __repr__(self) -> str:
        return f"<the secret key of {self.public}>"
