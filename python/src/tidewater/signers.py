"""Keys whose secrets stay outside this process, such as in an HSM or among several people."""

import asyncio
import inspect
from collections.abc import Awaitable, Callable

from .answers import verifies
from .encoding import signing_bytes
from .errors import SignerFailed
from .keys import SecretKey, usable_key
from .loops import on_new_thread
from .values import Json


class OutsideSigner:
    """A client takes this in place of a `SecretKey`. `public` is the key, or its address.

    `sign` gets the whole message, and returns the 64 bytes of its Ed25519 signature. It may be an
    `async` function, and any other runs on a thread. Several calls may be under way at once, and
    each has until its command's deadline.
    """

    def __init__(self, public: str, sign: Callable[[bytes], Awaitable[bytes] | bytes]) -> None:
        self.public = usable_key(public, "signer").lower()
        self._sign = sign

    async def sign(self, command: Json, seconds: float | None = None) -> Json:
        """The body of `POST /v1/commands`, with a signature that has been checked."""
        message, limit = signing_bytes(command), asyncio.timeout(seconds)
        try:
            async with limit:
                signature = await self._ask(message)
        except Exception as error:
            late = "it did not answer before the command's deadline"
            raise SignerFailed(late if limit.expired() else repr(error)) from error
        is_bytes = isinstance(signature, bytes | bytearray)
        if not (is_bytes and verifies(self.public, message, signature.hex())):
            raise SignerFailed(f"its answer is not a signature by {self.public}")
        return {"command": command, "signature": signature.hex()}

    async def _ask(self, message: bytes) -> bytes:
        is_async = inspect.iscoroutinefunction(self._sign)
        answer = (
            self._sign(message) if is_async else await on_new_thread(lambda: self._sign(message))
        )
        signature: bytes = await answer if inspect.isawaitable(answer) else answer
        return signature

    def __repr__(self) -> str:
        return f"<the outside signer of {self.public}>"


Signer = SecretKey | OutsideSigner
