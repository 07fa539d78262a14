"""Quotes both sides of one market around the mark, and leans against its own position.

    export TIDEWATER_DEPLOYMENT=tidewater-data/deployment.toml
    python market_maker.py http://127.0.0.1:8080 maker.key BTC --dollars 1000

The key needs margin first. If this program dies, the dead-man's switch cancels the account's orders
in every market, so give it an account of its own. When it stops, it pulls its quotes and disarms
the switch.
"""

import argparse
import asyncio
import random
import signal
import sys
from contextlib import aclosing, suppress
from decimal import Decimal

from tidewater import (
    AsyncClient,
    OutcomeUnknown,
    Refused,
    SecretKey,
    TidewaterError,
    Unreachable,
    orders,
)
from tidewater.models import Market
from tidewater.values import Json

POSITION_LIMIT = 5
"""In quotes. At this position it stops quoting the side that would add to it."""
QUIET_SECONDS_MAX = 3
"""It quotes again after this long with no new price, which also keeps the switch from firing."""
RETRY_SECONDS = 0.5


def quotes(
    market: Market, mark: Decimal, position: Decimal, dollars: Decimal, spread: Decimal
) -> list[Json]:
    size = max(dollars / mark // market.lot * market.lot, market.lot)
    fullness = position / size / POSITION_LIMIT
    middle = mark * (1 - spread * fullness / 2)
    bid = middle * (1 - spread / 2) // market.tick * market.tick
    ask = (middle * (1 + spread / 2) // market.tick + 1) * market.tick
    return [
        *([orders.place(market, "buy", size, bid, kind="post_only")] if fullness < 1 else []),
        *([orders.place(market, "sell", size, ask, kind="post_only")] if fullness > -1 else []),
    ]


async def requote(client: AsyncClient, market: Market, options: argparse.Namespace) -> None:
    [ticker], account, _ = await asyncio.gather(
        client.tickers([market.id]), client.account_part(), client.dead_mans_switch("10s")
    )
    listed = ticker.listed
    position = sum((it.size for it in account.positions if it.market == market.id), Decimal(0))
    fresh = []
    if listed.mark and listed.fresh:
        fresh = quotes(listed.market, listed.mark, position, options.dollars, options.spread)
    # One batch, so that the old quotes go and the new ones come in the same block.
    results = await client.trade(orders.cancel_all(market), *fresh)
    refused = [it.refusal.code for it in results if it.refusal]
    outcome = f"refused {refused}" if listed.fresh else "no quotes: prices_stale"
    print(f"mark {listed.mark}, position {position}, {outcome}", flush=True)


async def wait_out(error: TidewaterError) -> None:
    """Overload and failovers pass. An unknown outcome is safe, as the next batch replaces all."""
    if isinstance(error, Refused) and not error.retryable:
        raise error
    print(f"trying again: {error}", file=sys.stderr, flush=True)
    await asyncio.sleep(RETRY_SECONDS * random.uniform(0.5, 1))


async def watch_prices(client: AsyncClient, moved: asyncio.Event) -> None:
    while True:
        try:
            async with aclosing(client.feed("prices")) as prices:
                async for _ in prices:
                    moved.set()
            return
        except (Refused, Unreachable) as error:
            await wait_out(error)


async def main(options: argparse.Namespace) -> None:
    key = SecretKey.read(options.key)
    if task := asyncio.current_task():  # A service manager's stop is as clean as Ctrl-C.
        signal.signal(signal.SIGTERM, lambda *_: task.get_loop().call_soon_threadsafe(task.cancel))
    async with AsyncClient(options.gateway, key, deployment=options.deployment) as client:
        market, rounds, moved = await client.market(options.market), 0, asyncio.Event()
        watching = asyncio.create_task(watch_prices(client, moved))
        try:
            while rounds != options.rounds:
                # Updates that came during the last round need only one more.
                with suppress(TimeoutError):
                    await asyncio.wait_for(moved.wait(), QUIET_SECONDS_MAX)
                moved.clear()
                try:
                    await requote(client, market, options)
                    rounds += 1
                except (Refused, Unreachable, OutcomeUnknown) as error:
                    await wait_out(error)
        finally:
            watching.cancel()
            # If the cancel fails, the switch stays armed, and pulls the quotes.
            await client.order(orders.cancel_all(market))
            await client.dead_mans_switch(None)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("gateway")
    parser.add_argument("key", help="a key file")
    parser.add_argument("market")
    parser.add_argument("--deployment", help="in place of $TIDEWATER_DEPLOYMENT")
    parser.add_argument("--dollars", type=Decimal, default="1000", help="the size of each quote")
    parser.add_argument("--spread", type=Decimal, default="0.002", help="as a fraction of the mark")
    parser.add_argument("--rounds", type=int, help="stop after quoting this many times")
    with suppress(KeyboardInterrupt, asyncio.CancelledError):
        asyncio.run(main(parser.parse_args()))
