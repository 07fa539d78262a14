"""Replaces a maker's quotes again and again, for `run.py`, which says what its arguments are."""

import asyncio
import sys
import time
from collections.abc import Iterator
from decimal import Decimal
from pathlib import Path

from tidewater import AsyncClient, SecretKey, orders
from tidewater.models import Side

way, url, file, key = sys.argv[1:5]
markets, levels, rounds = map(int, sys.argv[5:])


def quotes(market: int, round: int) -> Iterator[tuple[Side, Decimal]]:
    for level in range(levels):
        away = Decimal(10 + 20 * level + (round + market) % 20) / 100
        yield "buy", 100 - away
        yield "sell", 100 + away


async def with_the_client() -> None:
    async with AsyncClient(url, SecretKey.read(key), deployment=file) as client:
        listed = [it.market for it in (await client.listings()).markets[:markets]]
        step = 100 // (1 + 2 * levels)
        for round in range(rounds):
            began, sent = time.perf_counter(), []
            for at in range(0, markets, step):
                batch = []
                for market in listed[at : at + step]:
                    batch.append(orders.cancel_all(market))
                    for side, price in quotes(market.id, round):
                        batch.append(orders.place(market, side, 10, price, kind="post_only"))
                sent.append(client.trade(*batch))
            assert not any(it.refusal for results in await asyncio.gather(*sent) for it in results)
            print((time.perf_counter() - began) * 1e3)


async def with_ccxt() -> None:
    from tidewater.ccxt import AsyncTidewater

    settings = {"privateKey": Path(key).read_text(), "options": {"client": {"deployment": file}}}
    async with AsyncTidewater({"urls": {"api": url}, **settings}) as exchange:
        symbols = {int(it["id"]): it["symbol"] for it in (await exchange.load_markets()).values()}
        terms = {"type": "limit", "amount": 10, "params": {"postOnly": True}}
        for round in range(rounds):
            began = time.perf_counter()
            wanted = [
                {"symbol": symbols[market], "side": side, "price": float(price), **terms}
                for market in range(markets)
                for side, price in quotes(market, round)
            ]
            await exchange.cancel_all_orders()
            sent = (
                exchange.create_orders(wanted[at : at + 100]) for at in range(0, len(wanted), 100)
            )
            assert all(
                it["status"] == "open" for placed in await asyncio.gather(*sent) for it in placed
            )
            print((time.perf_counter() - began) * 1e3)


asyncio.run(with_ccxt() if way == "ccxt" else with_the_client())
