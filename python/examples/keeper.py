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
    # Nothing arrives soon over a stale link, so its assets are neither waited for nor added to.
    stale = {it.asset for it in collateral.liens if not it.link_fresh}
    # Whatever else is on its way has not been counted yet, and must not be sent a second time.
    arriving = any(
        it.link_fresh and it.in_flight and it.in_flight.locking for it in collateral.liens
    )
    if collateral.margin is None or arriving:
        return
    short = cover * collateral.margin.maintenance - collateral.margin.equity
    listed = {it.asset.id: it for it in client.listings().assets}
    for balance in collateral.free:
        asset, price = listed[balance.asset].asset, listed[balance.asset].price
        if short <= 0 or not price or asset.id in stale:
            continue
        credit_each = price * (1 - asset.haircut)
        amount = min(balance.free, (short / credit_each).quantize(Decimal("1e-6"), ROUND_UP))
        liens = [it.id for it in collateral.liens if it.lien and it.asset == asset.id]
        lien = (
            client.top_up(liens[0], amount, life) if liens else client.lock(asset.id, amount, life)
        )
        print(f"added {amount} {asset.name} to {lien.id}", flush=True)
        short -= amount * credit_each
    if short > 0:
        print(f"${short:.2f} short of the target, with no free funds within reach", flush=True)


def keep(client: Client, options: argparse.Namespace) -> None:
    collateral = client.collateral()
    venue, *homes = collateral.ledgers
    for home in homes:
        if not home.at:
            print(f"{home.name} does not answer, so its liens are left alone", flush=True)
    if venue.at:
        renew(client, collateral, options.life, options.renew_ahead)
        top_up(client, collateral, options.life, options.cover)
        return
    # Expiry is the only way out of a venue that never returns, and renewing would put it off.
    print("the venue does not answer, so nothing is renewed or topped up", flush=True)
    for it in collateral.liens:
        print(f"{it.id} returns by itself in {it.time_left}", flush=True)


def main(options: argparse.Namespace) -> None:
    key = SecretKey.read(options.key)
    with Client(options.gateway, key, deployment=options.deployment) as client:
        while True:
            try:
                keep(client, options)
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
    parser.add_argument("--deployment", help="the deployment file, to check the gateway against")
    parser.add_argument("--life", default="24h", help="what to renew liens to")
    parser.add_argument("--renew-ahead", default="6h", help="renew with this much time left")
    parser.add_argument("--cover", type=Decimal, default="3", help="equity over maintenance margin")
    parser.add_argument("--once", action="store_true", help="check once and exit")
    main(parser.parse_args())
