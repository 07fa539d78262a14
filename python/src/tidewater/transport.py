"""HTTP to one of several gateways, repeated unchanged until there is a final answer."""

import asyncio
import json
import random
import time
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from ipaddress import ip_address
from ssl import SSLContext
from typing import Any, Generic, NoReturn, TypeVar
from urllib.parse import urlsplit

import aiohttp

from .errors import Closed, Refused, Unreachable, reading_answer
from .loops import PerLoop
from .values import Json

ATTEMPT_SECONDS = 5.0
"""How long one gateway may stay silent before the next is tried."""
ATTEMPT_SECONDS_MIN = 1.0
"""A short patience is shared among the gateways, down to this."""
PROBE_SECONDS = 1.0
"""How often a gateway is asked whether it is alive, while it works on a slow answer."""
TOO_MANY_REQUESTS = 429
TOO_EARLY = 425
OF_ONE_GATEWAY = ("history_off", "risk_off", "history_damaged", "unknown_ledger")
"""Refusals that say only how one gateway was started, or what is wrong with its own files."""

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


class Shed(Unreachable):
    """An overloaded server turned one copy of a request away."""


class Incomplete(Unreachable):
    """An answer that lacks what a silent ledger knows. Another gateway may have a whole one."""

    def __init__(self, value: Any, extent: int) -> None:
        super().__init__("it cannot hear a ledger")
        self.value = value
        self.extent = extent
        """Of several such answers, the one with the most is the best."""


NO_ANSWER = (aiohttp.ClientError, TimeoutError, Unreachable)


class Transport:
    def __init__(self, urls: Sequence[str], patience: float, tls: SSLContext | None) -> None:
        if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
            raise ValueError(f"expected gateway addresses such as http://127.0.0.1:8080: {urls!r}")
        if exposed := [url for url in urls if not is_private(url)]:
            raise ValueError(f"off loopback a gateway needs https://: {exposed!r}")
        self._urls = list(dict.fromkeys(url.rstrip("/") for url in urls))
        self._tls = tls
        self._sessions = PerLoop(self._new_session)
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
        return self._sessions.get()

    def _new_session(self) -> aiohttp.ClientSession:
        # `ws_connect` has no option to stop redirects, so a trace hook stops them.
        hooks = aiohttp.TraceConfig()
        hooks.on_request_redirect.append(_refuse_redirect)
        return aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=self._tls or True, limit=0),
            timeout=_silence_of(ATTEMPT_SECONDS),
            trace_configs=[hooks],
        )

    def share_of_patience(self) -> float:
        """How long one gateway may stay silent while others have yet to be tried."""
        share = max(self.patience / len(self._urls), ATTEMPT_SECONDS_MIN)
        return min(share, ATTEMPT_SECONDS) if self.patience else ATTEMPT_SECONDS

    def leave(self, url: str) -> None:
        """Moves to the next gateway, unless another call has already left `url`."""
        if url == self.url:
            self._urls.append(self._urls.pop(0))

    def others(self, url: str) -> list[str]:
        return [it for it in self._urls if it != url]

    def after(self, url: str) -> str:
        return self._urls[(self._urls.index(url) + 1) % len(self._urls)]

    async def close(self) -> None:
        self.is_closed = True
        if session := self._sessions.if_made():
            await session.close()

    async def json(
        self, path: str, field: str, parse: Callable[[Json], Value], body: Json | None = None
    ) -> Value:
        """An answer in JSON, which is known from anything else by its `field`."""
        return await self.call(path, json_reader(field, parse), body)

    async def call(
        self,
        path: str,
        read: Reader[Value],
        body: Json | None = None,
        *,
        gateway: str | None = None,
        headers: Mapping[str, str] | None = None,
        silence: float | None = None,
        is_first: bool = True,
        patience: float | None = None,
    ) -> Value:
        """GETs `path`, or POSTs `body` to it, at any gateway unless one is named.

        Every route is safe to call twice. A slow one may keep `silence` for as long as its gateway
        is alive. Unless this copy `is_first`, only a block's refusal is final.
        """

        def attempt(url: str, wait: float, is_first_here: bool) -> Awaitable[Value]:
            request = _Attempt(self.session, path, body, headers, read, silence)
            return request.at(url, wait, is_first and is_first_here)

        return await self.at_any(attempt, gateway=gateway, patience=patience)

    async def at_any(
        self,
        attempt: Callable[[str, float, bool], Awaitable[Value]],
        *,
        gateway: str | None = None,
        patience: float | None = None,
        is_refusal_final: bool = True,
    ) -> Value:
        """Makes `attempt` at one gateway after another, until one gives a value.

        It is told the address, how long that may stay silent, and whether it is the first. The best
        `Incomplete` answer, or a refusal that is not final, is taken once each has been tried.
        """
        patience = self.patience if patience is None else patience
        give_up, waits, url = time.monotonic() + patience, pauses(), gateway or self.url
        offering = {gateway} if gateway else set(self._urls)
        untried, incomplete = set(offering), list[Incomplete]()
        cut_short, is_first = set[str](), True
        while True:
            if self.is_closed:
                raise Closed
            untried.discard(url)
            cut_short.discard(url)
            wait = self.share_of_patience() if untried else ATTEMPT_SECONDS
            try:
                value = await attempt(url, wait, is_first)
            except Refused as refusal:
                refusal.gateway = url
                offering.discard(url)
                if (is_refusal_final and refusal.code not in OF_ONE_GATEWAY) or not offering:
                    raise
                is_late = False
            except Incomplete as answer:
                incomplete.append(answer)
                is_late = time.monotonic() >= give_up
            except NO_ANSWER as error:
                self.leave(url)
                is_slow = isinstance(error, TimeoutError)
                if is_slow and wait < ATTEMPT_SECONDS:
                    cut_short.add(url)
                # A slow route may have been cut short at each live gateway, so one gets full time.
                had_full_time = wait == ATTEMPT_SECONDS and (is_slow or not cut_short)
                is_late = time.monotonic() >= give_up and had_full_time
                if is_late and not incomplete:
                    cause = str(error) or "it did not answer"
                    raise Unreachable(f"{url}: {cause}") from error
            else:
                while incomplete and self.url != url:
                    self.leave(self.url)
                return value
            if incomplete and (is_late or not untried):
                value = max(incomplete, key=lambda it: it.extent).value
                return value
            url, is_first = self.after(url), False
            while url not in offering:
                url = self.after(url)
            await asyncio.sleep(next(waits))

    async def once(
        self,
        url: str,
        path: str,
        read: Reader[Value],
        body: Json | None = None,
        is_first: bool = True,
        seconds: float = ATTEMPT_SECONDS,
        headers: Mapping[str, str] | None = None,
    ) -> Value:
        """One attempt at one gateway. It may raise anything in `NO_ANSWER`."""
        attempt = _Attempt(self.session, path, body, headers, read, None)
        return await attempt.at(url, seconds, is_first)


@dataclass
class _Attempt(Generic[Value]):
    """One request, which is sent once to one gateway at each call of `at`."""

    session: aiohttp.ClientSession
    path: str
    body: Json | None
    headers: Mapping[str, str] | None
    read: Reader[Value]
    silence: float | None
    response: aiohttp.ClientResponse | None = None

    async def at(self, url: str, wait: float, is_first: bool) -> Value:
        if self.silence is None:
            return await self._send(url, _silence_of(wait), is_first)
        async with asyncio.timeout(None) as limit:
            watch = asyncio.create_task(self._watch(url, wait, limit))
            try:
                return await self._send(url, _silence_of(self.silence, wait), is_first)
            finally:
                watch.cancel()

    async def _send(self, url: str, limits: aiohttp.ClientTimeout, is_first: bool) -> Value:
        method = "GET" if self.body is None else "POST"
        request = self.session.request(
            method, url + self.path, json=self.body, headers=self.headers, timeout=limits
        )
        async with request as self.response:
            if self.response.status == 200:
                with reading_answer():
                    return await self.read(url, self.response)
            raise_problem(self.response.status, await self.response.read(), is_first)

    async def _watch(self, url: str, wait: float, limit: asyncio.Timeout) -> None:
        """Ends the attempt once its answer stands still and the gateway answers nothing else."""
        while not self.session.closed:
            received = self._received()
            await asyncio.sleep(min(PROBE_SECONDS, wait / 4))
            if received == self._received() and not self.session.closed:
                with suppress(aiohttp.ClientError):
                    try:
                        async with self.session.get(url + "/health", timeout=_silence_of(wait)):
                            pass
                    except TimeoutError:
                        if received == self._received():
                            break
        limit.reschedule(0)

    def _received(self) -> int:
        return self.response.content.total_bytes if self.response else 0


def json_reader(field: str, parse: Callable[[Json], Value]) -> Reader[Value]:
    async def read(_: str, response: aiohttp.ClientResponse) -> Value:
        return parse(await read_json(response, field))

    return read


async def read_json(response: aiohttp.ClientResponse, field: str) -> Json:
    content = await response.read()
    if field not in (answer := parse_object(content)):
        raise _foreign(response.status, content)
    return answer


def parse_object(content: bytes | str) -> Json:
    """The JSON object in `content`, or an empty one if it holds anything else."""
    try:
        parsed = json.loads(content)
    except (RecursionError, ValueError):
        return {}
    return parsed if isinstance(parsed, dict) else {}


def raise_problem(status: int, content: bytes, is_first: bool) -> NoReturn:
    """Anything but the API's own refusal, such as a proxy's error page, settles nothing."""
    match answer := parse_object(content):
        case {"error": {"code": str()} as error, "retry": retry} if (
            retry in ("no", "sign_again", "check") or status == TOO_EARLY
        ):
            kind = Refused if is_first or "block" in answer else Unsettled
            raise kind(error, retryable=retry == "sign_again")
    raise _foreign(status, content)


def _foreign(status: int, content: bytes) -> Unreachable:
    kind = Shed if status == TOO_MANY_REQUESTS else Unreachable
    return kind(f"HTTP {status}: {content[:200].decode(errors='replace')!r}")


def _silence_of(seconds: float, to_connect: float | None = None) -> aiohttp.ClientTimeout:
    return aiohttp.ClientTimeout(connect=to_connect or seconds, sock_read=seconds)


async def _refuse_redirect(_: Any, __: Any, event: aiohttp.TraceRequestRedirectParams) -> None:
    event.response.close()
    raise aiohttp.ClientError(f"HTTP {event.response.status}: a redirect is never followed")
