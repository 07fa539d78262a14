"""HTTP to one of several gateways, repeated unchanged until there is a final answer."""

import asyncio
import json
import random
import time
from collections.abc import Iterator, Sequence
from ipaddress import ip_address
from ssl import SSLContext
from urllib.parse import urlsplit

import aiohttp

from .errors import Refused, Unreachable
from .values import Json

ATTEMPT_SECONDS = 5.0
"""How long one gateway may stay silent before the next is tried."""
TOO_EARLY = 425


def pauses() -> Iterator[float]:
    """Waits that grow from 10 ms to a second, jittered so that clients do not retry in step."""
    pause = 0.01
    while True:
        yield pause * random.uniform(0.5, 1)
        pause = min(2 * pause, 1.0)


def is_private(url: str) -> bool:
    """Whether nobody on the way can forge an answer, such as that a command was refused."""
    parts = urlsplit(url)
    if parts.scheme == "https" or parts.hostname == "localhost":
        return True
    try:
        return ip_address(parts.hostname or "").is_loopback
    except ValueError:
        return False


class Unsettled(Refused):
    """An answer about one copy of a request, when an earlier copy went unanswered."""


class Transport:
    def __init__(self, urls: Sequence[str], patience: float, tls: SSLContext | None) -> None:
        if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
            raise ValueError(f"expected gateway addresses such as http://127.0.0.1:8080: {urls!r}")
        if exposed := [url for url in urls if not is_private(url)]:
            raise ValueError(f"off loopback a gateway needs https://: {exposed!r}")
        self._urls = [url.rstrip("/") for url in urls]
        self._tls = tls
        self._session: aiohttp.ClientSession | None = None
        self.patience = patience

    @property
    def url(self) -> str:
        """The gateway in use."""
        return self._urls[0]

    @property
    def session(self) -> aiohttp.ClientSession:
        if self._session is None:
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(ssl=self._tls or True, limit=0),
                timeout=aiohttp.ClientTimeout(
                    sock_connect=ATTEMPT_SECONDS, sock_read=ATTEMPT_SECONDS
                ),
            )
        return self._session

    def leave(self, url: str) -> None:
        """Moves to the next gateway, unless another call has already left `url`."""
        if url == self.url:
            self._urls.append(self._urls.pop(0))

    async def close(self) -> None:
        if self._session is not None:
            await self._session.close()

    async def json(self, path: str, body: Json | None = None) -> Json:
        answer: Json = json.loads(await self.text(path, body))
        return answer

    async def text(self, path: str, body: Json | None = None) -> str:
        """GETs `path`, or POSTs `body` to it. Every route is safe to call twice."""
        give_up, waits = time.monotonic() + self.patience, pauses()
        is_first = True
        while True:
            url = self.url
            try:
                return await self._attempt(url + path, body, is_first)
            except (aiohttp.ClientError, TimeoutError, Unreachable) as error:
                if time.monotonic() >= give_up:
                    cause = str(error) or "it did not answer"
                    raise Unreachable(f"{url}: {cause}") from error
            is_first = False
            self.leave(url)
            await asyncio.sleep(next(waits))

    async def _attempt(self, url: str, body: Json | None, is_first: bool) -> str:
        method = "GET" if body is None else "POST"
        async with self.session.request(method, url, json=body, allow_redirects=False) as response:
            text = await response.text()
        if response.status == 200:
            return text
        # Anything but the API's own refusal, such as a proxy's error page, settles nothing.
        answer = json.loads(text) if response.content_type == "application/json" else {}
        if answer.get("retry") in ("no", "sign_again", "check") or response.status == TOO_EARLY:
            kind = Refused if is_first or "block" in answer else Unsettled
            raise kind(answer["error"], retryable=answer["retry"] == "sign_again")
        raise Unreachable(f"HTTP {response.status}: {text[:200]}")
