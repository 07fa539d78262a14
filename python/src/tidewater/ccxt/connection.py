"""An exchange's client, which follows its settings, since CCXT reads those at every call."""

import time
from typing import Any
from weakref import WeakSet

import ccxt

from ..blocking import Client
from ..keys import SecretKey
from ..models import Listings

DEADLINE_MS = 10_000
ORDERS_KEPT = 100_000
LISTINGS_KEPT_SECONDS = 1.0
"""How long a market's mark is taken to say whether its tick is waived."""
_PROXIES = (
    *("proxy", "proxies", "aiohttp_proxy", "proxyUrl", "proxy_url"),
    *("proxyUrlCallback", "proxy_url_callback"),
    *(
        scheme + name
        for scheme in ("http", "https", "socks")
        for name in ("Proxy", "_proxy", "ProxyCallback", "_proxy_callback")
    ),
)


class Connection:
    def __init__(self) -> None:
        self._current: tuple[object, Client] | None = None
        self._open: WeakSet[Client] = WeakSet()
        """One for earlier settings finishes its calls, and closes once nothing refers to it."""
        self._markets: dict[object, int] = {}
        self._listings: tuple[float, Listings] | None = None

    def client_for(self, exchange: Any) -> Client:
        if proxy := next((it for it in _PROXIES if getattr(exchange, it, None)), None):
            raise ccxt.NotSupported(f"tidewater does not take the setting {proxy}")
        settings, current = settings_of(exchange), self._current
        if current is None or current[0] != settings:
            gateways, secret, options = settings
            key = _key_in(secret) if secret else None
            current = self._current = settings, Client(gateways, key, **options)
            self._open.add(current[1])
            self._markets.clear()
            self._listings = None
        return current[1]

    def listings(self, client: Client, age_max: float = LISTINGS_KEPT_SECONDS) -> Listings:
        now, kept = time.monotonic(), self._listings
        if kept is None or now - kept[0] >= age_max:
            kept = self._listings = now, client.listings()
        return kept[1]

    def note(self, market: int, *names: object) -> None:
        """Remembers a new order's market by its ids, so that its cancel needs no read first."""
        if len(self._markets) >= ORDERS_KEPT:
            self._markets.clear()
        self._markets.update(dict.fromkeys(names, market))

    def has_seen(self, market: int, name: object) -> bool:
        return self._markets.get(name) == market

    def close(self) -> None:
        clients, self._current = list(self._open), None
        for client in clients:
            client.close()


def settings_of(exchange: Any) -> tuple[list[str], str | None, dict[str, Any]]:
    """Its gateways, its key's text and its client's options."""
    urls = exchange.urls["api"]
    options = {
        "account": exchange.walletAddress or None,
        "patience": exchange.timeout / 1_000,
        # After a timeout the caller looks for its order, which must not be able to run later.
        "deadline": f"{min(round(exchange.timeout) or DEADLINE_MS, DEADLINE_MS)}ms",
        **exchange.options.get("client", {}),
    }
    return [urls] if isinstance(urls, str) else list(urls), exchange.privateKey, options


def _key_in(text: str) -> SecretKey:
    try:
        return SecretKey(bytes.fromhex(text.removeprefix("\N{BYTE ORDER MARK}")))
    except ValueError:
        raise ValueError("privateKey must be the text of a key file: 64 hex digits") from None
