"""HTTP to one of several gateways, repeated unchanged until there is a final answer."""

import asyncio
import json
import random
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from ipaddress import ip_address
from ssl import SSLContext
from typing import Any, NoReturn, TypeVar
from urllib.parse import urlsplit

import aiohttp

from .errors import Closed, Refused, Unreachable
from .values import Json

ATTEMPT_SECONDS = 5.0
"""How long one gateway may stay silent before the next is tried."""
TOO_EARLY = 425

Value = TypeVar("Value")
Reader = Callable[[str, aiohttp.ClientResponse], Awaitable[Value]]
"""Makes a value of a gateway's address and its 200 response, or raises `Unreachable`."""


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


class Incomplete(Unreachable):
    """An answer that lacks what a silent ledger knows. Another gateway may have a whole one."""

    def __init__(self, value: Any) -> None:
        super().__init__("it cannot hear a ledger")
        self.value = value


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
        self.is_closed = False

    @property
    def url(self) -> str:
        """The gateway in use."""
        return self._urls[0]

    @property
    def session(self) -> aiohttp.ClientSession:
        if self.is_closed:
            raise Closed
        if self._session is None:
            # `ws_connect` has no option to stop redirects, so a trace hook stops them.
            hooks = aiohttp.TraceConfig()
            hooks.on_request_redirect.append(_refuse_redirect)
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(ssl=self._tls or True, limit=0),
                timeout=_silence_of(ATTEMPT_SECONDS),
                trace_configs=[hooks],
            )
        return self._session

    def leave(self, url: str) -> None:
        """Moves to the next gateway, unless another call has already left `url`."""
        if url == self.url:
            self._urls.append(self._urls.pop(0))

    async def close(self) -> None:
        self.is_closed = True
        if self._session is not None:
            await self._session.close()

    async def json(self, path: str, field: str, body: Json | None = None) -> Json:
        """An answer in JSON, which is known from anything else by its `field`."""
        return await self.call(path, lambda _, response: read_json(response, field), body)

    async def call(
        self,
        path: str,
        read: Reader[Value],
        body: Json | None = None,
        *,
        gateway: str | None = None,
        silence: float = ATTEMPT_SECONDS,
        is_first: bool = True,
    ) -> Value:
        """GETs `path`, or POSTs `body` to it, at any gateway unless one is named.

        Every route is safe to call twice. An `Incomplete` answer is taken only once every other
        gateway has been tried. Unless this copy `is_first`, only a block's refusal is final.
        """
        give_up, waits = time.monotonic() + self.patience, pauses()
        method = "GET" if body is None else "POST"
        untried, incomplete = {gateway} if gateway else set(self._urls), None
        while True:
            url, session = gateway or self.url, self.session
            try:
                request = session.request(
                    method, url + path, json=body, timeout=_silence_of(silence)
                )
                async with request as response:
                    if response.status == 200:
                        return await read(url, response)
                    _raise_problem(response.status, await response.read(), is_first)
            except (aiohttp.ClientError, TimeoutError, Unreachable) as error:
                self.leave(url)
                untried.discard(url)
                incomplete = error if isinstance(error, Incomplete) else incomplete
                is_late = time.monotonic() >= give_up
                if incomplete and (is_late or not untried):
                    value: Value = incomplete.value
                    return value
                if is_late:
                    cause = str(error) or "it did not answer"
                    raise Unreachable(f"{url}: {cause}") from error
            is_first = False
            await asyncio.sleep(next(waits))


async def read_json(response: aiohttp.ClientResponse, field: str) -> Json:
    content = await response.read()
    if field not in (answer := parse_object(content)):
        raise _foreign(response.status, content)
    return answer


def parse_object(content: bytes | str) -> Json:
    """The JSON object in `content`, or an empty one if it holds anything else."""
    try:
        parsed = json.loads(content)
    except ValueError:
        return {}
    return parsed if isinstance(parsed, dict) else {}


def _raise_problem(status: int, content: bytes, is_first: bool) -> NoReturn:
    """Anything but the API's own refusal, such as a proxy's error page, settles nothing."""
    match answer := parse_object(content):
        case {"error": {"code": str()} as error, "retry": retry} if (
            retry in ("no", "sign_again", "check") or status == TOO_EARLY
        ):
            kind = Refused if is_first or "block" in answer else Unsettled
            raise kind(error, retryable=retry == "sign_again")
    raise _foreign(status, content)


def _foreign(status: int, content: bytes) -> Unreachable:
    return Unreachable(f"HTTP {status}: {content[:200].decode(errors='replace')!r}")


def _silence_of(seconds: float) -> aiohttp.ClientTimeout:
    return aiohttp.ClientTimeout(sock_connect=ATTEMPT_SECONDS, sock_read=seconds)


async def _refuse_redirect(_: Any, __: Any, event: aiohttp.TraceRequestRedirectParams) -> None:
    event.response.close()
    raise aiohttp.ClientError(f"HTTP {event.response.status}: a redirect is never followed")
