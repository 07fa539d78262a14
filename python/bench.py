"""Times the Python client against a cluster that `tidewater up` started, and checks its answers.

export TIDEWATER_DEPLOYMENT=tidewater-data/deployment.toml
python python/bench.py http://127.0.0.1:8080 tidewater-data/keys/issuer-SALT.key
"""

import asyncio
import sys
import time
from collections.abc import Awaitable, Callable
from contextlib import aclosing

from tidewater import AsyncClient, SecretKey, Update, orders


async def measure(
    name: str, calls: int, at_once: int, call: Callable[[], Awaitable[object]]
) -> None:
    times: list[float] = []

    async def caller() -> None:
        for _ in range(calls // at_once):
            start = time.perf_counter()
            await call()
            times.append(1_000 * (time.perf_counter() - start))

    start = time.perf_counter()
    await asyncio.gather(*(caller() for _ in range(at_once)))
    rate = len(times) / (time.perf_counter() - start)
    times.sort()
    p50, p99 = times[len(times) // 2], times[len(times) * 99 // 100]
    print(f"{name:<36} {rate:>7.0f} calls/s   p50 {p50:6.2f} ms   p99 {p99:6.2f} ms")


async def main(gateway: str, issuer_file: str) -> None:
    key = SecretKey.generate()
    async with AsyncClient(gateway, SecretKey.read(issuer_file)) as issuer:
        salt = await issuer.asset("SALT")
        grants = [{"to": key.public, "amount": "1000000"}]
        await issuer.execute(salt.ledger, {"type": "mint", "asset": salt.id, "grants": grants})

    async with AsyncClient(gateway, key) as client:
        await client.wait_for_credit(await client.lock("SALT", 900_000, "24h"))
        listed = (await client.listings()).markets[0]
        assert listed.mark is not None
        market = listed.market
        price = listed.mark * 97 / 100 // market.tick * market.tick
        size = (100 / price // market.lot + 1) * market.lot
        bid = orders.place(market, "buy", size, price)

        async def place(count: int) -> None:
            assert [it.open for it in await client.trade(*[bid] * count)] == [size] * count

        async def read_account(open_orders: int) -> None:
            assert len((await client.account()).orders) == open_orders

        async def lock_until_credit() -> None:
            assert (await client.wait_for_credit(await client.lock("SALT", 1, "2h"))).amount == 1

        await measure("collateral", 200, 1, client.collateral)
        await measure("account with no orders", 1_000, 1, lambda: read_account(0))
        await measure("one order", 1_000, 1, lambda: place(1))
        await measure("one order, 64 at once", 3_200, 64, lambda: place(1))
        await measure("100 orders to a call", 40, 1, lambda: place(100))
        await measure("account with 8,200 orders", 20, 1, lambda: read_account(8_200))
        await client.trade(orders.cancel_all())
        async with aclosing(client.feed("account")) as feed:
            await anext(feed)

            async def see_opened() -> None:
                """Passes over the events of the orders that were cancelled before."""
                async for item in feed:
                    if isinstance(item, Update) and any(
                        it.get("change") == "opened" for it in item.events
                    ):
                        return

            async def place_until_fed() -> None:
                await asyncio.gather(place(1), see_opened())

            await measure("one order, until its feed update", 500, 1, place_until_fed)
        await client.trade(orders.cancel_all())
        await measure("lock, until its credit", 200, 1, lock_until_credit)


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
