"""The blocking client, which runs an `AsyncClient` on a thread of its own.

So there is one implementation, feeds stay alive between calls, and threads may share a client.
"""

import asyncio
import functools
import os
import weakref
from collections.abc import AsyncGenerator, Callable, Coroutine, Generator, Iterator, Sequence
from contextlib import contextmanager
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from .calls import VENUE, Call
from .client import AsyncClient
from .errors import Closed
from .feeds import Snapshot, Update
from .models import Market
from .signers import Signer
from .worker import Worker

Arguments = ParamSpec("Arguments")
Value = TypeVar("Value")


def _call(
    method: Callable[Concatenate[AsyncClient, Arguments], Coroutine[Any, Any, Value]],
) -> Callable[Concatenate["Client", Arguments], Value]:
    @functools.wraps(method)
    def call(self: "Client", /, *args: Arguments.args, **kwargs: Arguments.kwargs) -> Value:
        return self._run(method(self._client, *args, **kwargs))

    return call


def _iterate(
    method: Callable[Concatenate[AsyncClient, Arguments], AsyncGenerator[Value, None]],
    ends_on_close: bool = False,
) -> Callable[Concatenate["Client", Arguments], Generator[Value, None, None]]:
    @functools.wraps(method)
    def iterate(
        self: "Client", /, *args: Arguments.args, **kwargs: Arguments.kwargs
    ) -> Generator[Value, None, None]:
        # The event loop closes the source once nothing refers to it.
        source = method(self._client, *args, **kwargs)

        async def advance() -> Value | None:
            return await anext(source, None)

        try:
            while (item := self._run(advance())) is not None:
                yield item
        except Closed:
            if not ends_on_close:
                raise

    return iterate


class Client:
    """`AsyncClient` with every method blocking. Use it in a `with` block, or call `close`."""

    def __init__(
        self, gateways: str | Sequence[str], key: Signer | None = None, **options: Any
    ) -> None:
        self._client = AsyncClient(gateways, key, **options)
        self._workers: dict[int, Worker] = {}
        """By process, since a forked child needs one of its own."""
        # Not at exit, where the program's own handlers may still cancel its orders.
        weakref.finalize(self, _stop, self._client, self._workers).atexit = False
        self._is_closed = False
        self._worker()

    lock = _call(AsyncClient.lock)
    top_up = _call(AsyncClient.top_up)
    extend = _call(AsyncClient.extend)
    release = _call(AsyncClient.release)
    release_at_home = _call(AsyncClient.release_at_home)
    extend_all = _call(AsyncClient.extend_all)
    release_all = _call(AsyncClient.release_all)
    pay_debt = _call(AsyncClient.pay_debt)
    approve_keeper = _call(AsyncClient.approve_keeper)
    revoke_keeper = _call(AsyncClient.revoke_keeper)
    transfer = _call(AsyncClient.transfer)
    payout = _call(AsyncClient.payout)
    wait_for_credit = _call(AsyncClient.wait_for_credit)
    redeem = _call(AsyncClient.redeem)
    cover = _call(AsyncClient.cover)
    gate = _call(AsyncClient.gate)
    gate_backlog = _call(AsyncClient.gate_backlog)
    attest = _call(AsyncClient.attest)
    endorse = _call(AsyncClient.endorse)
    sub_accounts = _call(AsyncClient.sub_accounts)
    move_collateral = _call(AsyncClient.move_collateral)
    transfer_cash = _call(AsyncClient.transfer_cash)
    trade = _call(AsyncClient.trade)
    order = _call(AsyncClient.order)
    dead_mans_switch = _call(AsyncClient.dead_mans_switch)
    set_leverage = _call(AsyncClient.set_leverage)
    set_margin_call = _call(AsyncClient.set_margin_call)
    seize_first = _call(AsyncClient.seize_first)
    approve_agent = _call(AsyncClient.approve_agent)
    preview = _call(AsyncClient.preview)
    preview_release = _call(AsyncClient.preview_release)
    listings = _call(AsyncClient.listings)
    venue_stamp = _call(AsyncClient.venue_stamp)
    adopt_names = _call(AsyncClient.adopt_names)
    asset = _call(AsyncClient.asset)
    book = _call(AsyncClient.book)
    tickers = _call(AsyncClient.tickers)
    trades = _call(AsyncClient.trades)
    account = _call(AsyncClient.account)
    account_part = _call(AsyncClient.account_part)
    margin = _call(AsyncClient.margin)
    collateral = _call(AsyncClient.collateral)
    proven_account = _call(AsyncClient.proven_account)
    proven_holdings = _call(AsyncClient.proven_holdings)
    backing = _call(AsyncClient.backing)
    explain = _call(AsyncClient.explain)
    statement = _call(AsyncClient.statement)
    save_statement = _call(AsyncClient.save_statement)
    history = _iterate(AsyncClient.history)
    order_status = _call(AsyncClient.order_status)
    order_reports = _call(AsyncClient.order_reports)
    open_orders = _iterate(AsyncClient.open_orders)
    finished_orders = _iterate(AsyncClient.finished_orders)
    fills = _iterate(AsyncClient.fills)
    candles = _iterate(AsyncClient.candles)
    days = _call(AsyncClient.days)
    funding = _iterate(AsyncClient.funding)
    feed = _iterate(AsyncClient.feed, ends_on_close=True)
    what_if = _call(AsyncClient.what_if)
    nearest_to_breach = _call(AsyncClient.nearest_to_breach)
    caps = _call(AsyncClient.caps)
    report = _call(AsyncClient.report)
    sign = _call(AsyncClient.sign)
    draft = _call(AsyncClient.draft)
    resend = _call(AsyncClient.resend)
    execute = _call(AsyncClient.execute)

    def market(self, name: str | int) -> Market:
        """A market's terms, by name or id. They may be as old as the last call of `listings`."""
        # A maker asks for each quote, and waking the other thread costs more than the quote does.
        known = None if self._is_closed else self._client._directory.known_market(name)
        return known or self._run(self._client.market(name))

    async def async_feed(
        self, *args: Any, **kwargs: Any
    ) -> AsyncGenerator[Snapshot | Update, None]:
        """`feed`, for an event loop that must not block. It raises `Closed` in place of ending."""
        source = self._client.feed(*args, **kwargs)

        async def advance() -> Snapshot | Update | None:
            return await anext(source, None)

        while item := await self._worker().run_async(advance()):
            yield item
        raise Closed

    @contextmanager
    def place_in_order(self) -> Iterator[Call]:
        """Keeps a place for a command to the venue that another thread will send as its `call`.

        It never blocks.
        """
        call, worker = Call(), self._worker()
        worker.soon(lambda: self._client._commands.order.join(call, VENUE))
        try:
            yield call
        finally:
            worker.soon(call.leave)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Ends every feed. A call that another thread is waiting for fails as in an outage."""
        self._is_closed = True
        _stop(self._client, self._workers)
        if worker := self._workers.get(os.getpid()):
            worker.join()

    def _run(self, work: Coroutine[Any, Any, Value]) -> Value:
        if self._is_closed:
            work.close()
            raise Closed
        return self._worker().run(work)

    def _worker(self) -> Worker:
        if os.getpid() not in self._workers:
            new = Worker()
            if self._workers.setdefault(os.getpid(), new) is not new:
                new.stop(lambda: asyncio.sleep(0))
        return self._workers[os.getpid()]


def _stop(client: AsyncClient, workers: dict[int, Worker]) -> None:
    if worker := workers.get(os.getpid()):
        worker.stop(client.close)
