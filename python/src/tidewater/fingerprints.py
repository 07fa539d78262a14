"""Finds the deployment file that has a fingerprint, from a gateway's older or newer copy of it.

A refresh appends ledgers, markets and assets. So an earlier file is a later one with those three
lists cut short, and whichever cut has the fingerprint is the file that was meant.
"""

import hashlib
from collections.abc import Iterator
from itertools import islice

from .encoding import founding_bytes, later_name_bytes, later_terms_bytes
from .values import Json

TRIES_MAX = 1 << 18
"""Enough for 1,024 later markets, 64 later assets and three added ledgers. It takes about 0.3 s."""


def file_with(fingerprint: str, copy: Json) -> Json | None:
    """`copy`, without whatever was added after the file had this fingerprint."""
    try:
        for digest, (added, markets, assets) in islice(_earlier_files(copy), TRIES_MAX):
            if digest == fingerprint.lower():
                later = copy.get("later", {})
                names = {"market": later.get("market", [])[:markets]}
                names["asset"] = later.get("asset", [])[:assets]
                return _with_added(copy, added) | {"later": names}
    except (AttributeError, LookupError, TypeError, ValueError):
        pass
    return None


def with_listings(copy: Json, listings: Json) -> Json:
    """`copy` as a refresh would leave it after these `listings`."""
    later = {
        kind: [it[kind] for it in listings[f"{kind}s"][len(copy.get(kind, [])) :]]
        for kind in ("market", "asset")
    }
    return copy | {"later": later}


def _with_added(copy: Json, added: int) -> Json:
    links = copy.get("added_links", [])
    ledgers = len(copy["ledger"]) - len(links) + added
    return copy | {"ledger": copy["ledger"][:ledgers], "added_links": links[:added]}


def _earlier_files(copy: Json) -> Iterator[tuple[str, tuple[int, int, int]]]:
    """Each one's fingerprint, and how many added ledgers, later markets and later assets it has."""
    markets, assets = (
        [b"", *(later_name_bytes(kind, it) for it in copy.get("later", {}).get(kind, []))]
        for kind in ("market", "asset")
    )
    terms = later_terms_bytes(copy)
    for added in range(len(copy.get("added_links", [])) + 1):
        with_markets = hashlib.sha256(founding_bytes(_with_added(copy, added)))
        for market_count, market in enumerate(markets):
            with_markets.update(market)
            with_assets = with_markets.copy()
            for asset_count, asset in enumerate(assets):
                with_assets.update(asset)
                (whole := with_assets.copy()).update(terms)
                yield whole.hexdigest(), (added, market_count, asset_count)
