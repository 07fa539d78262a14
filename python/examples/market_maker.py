"""Quotes both sides of one market around the mark, and leans against its own position.

    export TIDEWATER_DEPLOYMENT=tidewater-data/deployment.toml
    python market_maker.py http://127.0.0.1:8080 maker.key BTC --dollars 1000

The key needs margin first. If this program dies, the dead-man's switch cancels the account's orders
in every market, so give it an account of its own. When it stops, it pulls its quotes and disarms
the switch.
"""

import argparse
import asyncio
import signal
from contextlib import aclosing, suppress
from decimal import Decimal

from tidewater import AsyncClient, SecretKey, orders
from tidewater.models import Market
from tidewater.values import Json

POSITION_LIMIT = 5
"""In quotes. At this position it stops quoting the side that would add to it."""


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
    listings, account, _ = await asyncio.gather(
        client.listings(), client.account(), client.dead_mans_switch("10s")
    )
    listed = next(it for it in listings.markets if it.market.id == market.id)
    position = sum((it.size for it in account.positions if it.market == market.id), Decimal(0))
    fresh = []
    if listed.mark and listed.fresh:
        fresh = quotes(listed.market, listed.mark, position, options.dollars, options.spread)
    # One batch, so that the old quotes go and the new ones come in the same block.
    results = await client.trade(orders.cancel_all(market), *fresh)
    refused = [it.refusal.code for it in results if it.refusal]
    outcome = f"refused {refused}" if listed.fresh else "no quotes: prices_stale"
    print(f"mark {listed.mark}, position {position}, {outcome}", flush=True)


async def main(options: argparse.Namespace) -> None:
    key = SecretKey.read(options.key)
    if task := asyncio.current_task():  # A service manager's stop is as clean as Ctrl-C.
        signal.signal(signal.SIGTERM, lambda *_: task.get_loop().call_soon_threadsafe(task.cancel))
    async with AsyncClient(options.gateway, key, deployment=options.deployment) as client:
        market, rounds = await client.market(options.market), 0
        try:
            async with aclosing(client.feed("prices")) as prices:
                async for _ in prices:
                    await requote(client, market, options)
                    if (rounds := rounds + 1) == options.rounds:
                        return
        finally:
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
    parser.add_argument("--rounds", type=int, help="stop after this many price updates")
    with suppress(KeyboardInterrupt, asyncio.CancelledError):
        asyncio.run(main(parser.parse_args()))
