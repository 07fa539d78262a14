"""Keeps an account safe: renews liens before they stop backing risk, and tops up thin margin.

python keeper.py http://127.0.0.1:8080 trader.key --life 24h --renew-ahead 6h
"""

import argparse
import time
from datetime import timedelta
from decimal import ROUND_UP, Decimal

from tidewater import Client, SecretKey, TidewaterError
from tidewater.models import Collateral
from tidewater.values import microseconds


def renew(client: Client, collateral: Collateral, life: str, ahead: str) -> None:
    notice = timedelta(microseconds=microseconds(ahead))
    for it in collateral.liens:
        if it.lien and it.time_left is not None and it.time_left < notice:
            client.extend(it.id, life)
            print(f"renewed {it.id} for {life}", flush=True)


def top_up(client: Client, collateral: Collateral, life: str, cover: Decimal) -> None:
    """Locks free funds until equity is `cover` times maintenance margin."""
    # Whatever is on its way has not been counted yet, and must not be sent a second time.
    settled = all(it.in_flight and not it.in_flight.locking for it in collateral.liens)
    if collateral.margin is None or not settled:
        return
    short = cover * collateral.margin.maintenance - collateral.margin.equity
    listed = {it.asset.id: it for it in client.listings().assets}
    for balance in collateral.free:
        asset, price = listed[balance.asset].asset, listed[balance.asset].price
        if short <= 0 or not price:
            continue
        credit_each = price * (1 - asset.haircut)
        amount = min(balance.free, (short / credit_each).quantize(Decimal("1e-6"), ROUND_UP))
        liens = [it.id for it in collateral.liens if it.lien and it.asset == asset.id]
        lien = (
            client.top_up(liens[0], amount, life) if liens else client.lock(asset.id, amount, life)
        )
        print(f"added {amount} {asset.name} to {lien.id}", flush=True)
        short -= amount * credit_each


def main(options: argparse.Namespace) -> None:
    with Client(options.gateway, SecretKey.read(options.key)) as client:
        while True:
            try:
                collateral = client.collateral()
                renew(client, collateral, options.life, options.renew_ahead)
                top_up(client, collateral, options.life, options.cover)
            except TidewaterError as error:
                if options.once:
                    raise
                print(f"will look again: {error}", flush=True)
            if options.once:
                return
            time.sleep(1)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("gateway")
    parser.add_argument("key", help="the owner's key file; an agent cannot move collateral")
    parser.add_argument("--life", default="24h", help="what to renew liens to")
    parser.add_argument("--renew-ahead", default="6h", help="renew with this much time left")
    parser.add_argument("--cover", type=Decimal, default="3", help="equity over maintenance margin")
    parser.add_argument("--once", action="store_true", help="check once and exit")
    main(parser.parse_args())
