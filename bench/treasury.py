#!/usr/bin/env python3
"""Times a treasurer's commands for an owner with 50,000 liens and 200,000 fills.

    bench/treasury.py target/release/tidewater [--liens N] [--fills N] [--full]

With --full, the cluster also holds the 180,000 traders of `tidewater load`.
It needs the Python client. Each command must succeed, and what it prints is checked.
"""

import argparse
import asyncio
import json
import re
import subprocess
import tempfile
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

from tidewater import AsyncClient, SecretKey, orders

BATCH = 100
#: Orders that are told to try again are repeated at once, so a short stall takes many retries.
RETRIES_PER_FILL_MAX = 10
IN_FLIGHT = 64
ORDER_VALUE_MIN = 10


async def repeat(count: int, call: Callable[[], Awaitable[object]]) -> None:
    turns = iter(range(count))

    async def work() -> None:
        for _ in turns:
            await call()

    await asyncio.gather(*(work() for _ in range(IN_FLIGHT)))


async def fill_history(url: str, folder: Path, liens: int, fills: int) -> str:
    """Gives the owner liens of 2 SALT each and a debt of fees, and returns its last lien."""
    keys = [SecretKey.read(folder / name) for name in ("trader.key", "other.key")]
    file = folder / "tidewater-data/deployment.toml"
    async with (
        AsyncClient(url, keys[0], deployment=file) as owner,
        AsyncClient(url, keys[1], deployment=file) as other,
    ):
        await other.wait_for_credit(await other.lock("SALT", 1_000_000, "24h"))
        await repeat(liens - 1, lambda: owner.lock("SALT", 2, "2h"))
        last = await owner.lock("SALT", 2, "2h")
        await owner.wait_for_credit(last)
        market = (await owner.listings()).markets[0]
        assert market.mark
        lot, tick = market.market.lot, market.market.tick
        price = market.mark // tick * tick
        size = lot * (ORDER_VALUE_MIN // (lot * price) + 1)
        retries = 0
        for turn in range(fills // BATCH):
            await other.order(orders.place(0, "buy" if turn % 2 else "sell", size * BATCH, price))
            take = orders.place(0, "sell" if turn % 2 else "buy", size, price)
            left = BATCH
            while left:
                refusals = [it.refusal for it in await owner.trade(*[take] * left) if it.refusal]
                assert all(it.retryable for it in refusals), refusals[0]
                left = len(refusals)
                retries += left
                assert retries <= RETRIES_PER_FILL_MAX * fills, refusals[0]
        return str(last.id)


def measure(program: str, folder: Path, url: str, liens: int, fills: int) -> None:
    def run(line: str, expected: str = "", name: str = "") -> str:
        began = time.monotonic()
        ran = subprocess.run([program, *line.split()], cwd=folder, capture_output=True, text=True)
        assert ran.returncode == 0 and expected in ran.stdout, (line, ran.stdout[:500], ran.stderr)
        if name:
            print(f"{name:<48} {time.monotonic() - began:8.3f} s", flush=True)
        return ran.stdout

    owner, other, keeper = (
        json.loads(run(f"keys new --json --key {name}.key"))["key"]
        for name in ("trader", "other", "keeper")
    )
    for key in (owner, other):
        run(f"faucet SALT 1000000 --to {key}")
    lien = asyncio.run(fill_history(url, folder, liens, fills))

    run("collateral", f" {liens} ", "collateral")
    run("extend --all --life 3h", f"Extended {liens} ", "extend --all")
    run(f"keeper approve {keeper} SALT=1000")
    keep = f"keeper run {owner} --key keeper.key --once"
    run(keep, f"Renewed {liens} ", "keeper, renewing all")
    run(keep, "", "keeper, with nothing to do")
    run(f"pay-debt {lien} 1", "Paid $1 ", "pay-debt")
    first = re.findall(r"Seizure (\d+) ", run("explain"))[0]
    now = time.time_ns() // 1_000
    run("statement", ",balance,", "statement")
    run(f"statement --from {now}", ",opening,", "statement, from now")
    run("statement --collateral", ",closing,", "statement --collateral")
    run(f"statement --collateral --from {now}", ",opening,", "statement --collateral, from now")
    run("proof list", f"seizure {first},", "proof list")
    run("release --all", "Released ", "release --all")
    run("explain", "Seizure ", "explain, the latest")
    run(f"explain {first}", f"Seizure {first} ", "explain, the first")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=lambda it: str(Path(it).resolve()))
    parser.add_argument("--liens", type=int, default=50_000)
    parser.add_argument("--fills", type=int, default=200_000)
    parser.add_argument("--full", action="store_true")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        folder, program = Path(name), options.program
        start = [program, "up", "--json", "--no-maker", "--no-oracle"]
        if options.full:
            load = [program, "load", "--duration", "3s", "--data", "tidewater-data"]
            subprocess.run(load, cwd=folder, stdout=subprocess.DEVNULL, check=True)
        else:
            start += ["--ledgers", "1"]
        with subprocess.Popen(start, cwd=folder, stdout=subprocess.PIPE, text=True) as up:
            assert up.stdout
            url = json.loads(up.stdout.readline())["http"]
            keys = folder.glob("tidewater-data/keys/reporter-*.key")
            with subprocess.Popen(
                [program, "oracle", "--still", "--key", *keys], cwd=folder
            ) as oracle:
                try:
                    time.sleep(2)  # A lock gives no credit before the first price.
                    measure(program, folder, url, options.liens, options.fills)
                finally:
                    oracle.terminate()
                    up.terminate()


if __name__ == "__main__":
    main()
