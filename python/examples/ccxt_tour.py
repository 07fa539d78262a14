"""Trades a little, with nothing but CCXT's unified calls.

usage: TIDEWATER_DEPLOYMENT=deployment.toml ccxt_tour.py GATEWAY KEY_FILE [SYMBOL]
"""

import sys
import uuid
from pathlib import Path
from typing import Any

from tidewater.ccxt import Tidewater


def tour(exchange: Any, symbol: str) -> None:
    """Runs on any CCXT exchange."""
    market = exchange.load_markets()[symbol]
    print("market", market["type"], market["settle"], market["precision"]["price"])
    book = exchange.fetch_order_book(symbol)
    bid, ask = book["bids"][0][0], book["asks"][0][0]
    print("book", bid, ask)
    print("balance", exchange.fetch_balance()["total"]["USD"])

    amount, name = 200 / ask, {"clientOrderId": uuid.uuid4().hex}
    quote = exchange.create_order(symbol, "limit", "buy", amount, bid * 0.98, name)
    print("open", [order["price"] for order in exchange.fetch_open_orders(symbol)])
    exchange.cancel_order(quote["id"], symbol)
    print("cancelled", exchange.fetch_order(None, symbol, name)["status"])

    bought = exchange.fetch_order(exchange.create_market_buy_order(symbol, amount)["id"], symbol)
    print("bought", bought["status"], bought["filled"], bought["average"], bought["fee"]["cost"])
    [position] = exchange.fetch_positions([symbol])
    print("position", position["side"], position["contracts"], position["entryPrice"])
    print("trade", exchange.fetch_my_trades(symbol, limit=1)[0]["takerOrMaker"])
    print("close", exchange.fetch_ohlcv(symbol, "1m", limit=1)[0][4])

    exchange.create_market_sell_order(symbol, position["contracts"], {"reduceOnly": True})
    print("positions", exchange.fetch_positions([symbol]))


if __name__ == "__main__":
    url, key_file, *rest = sys.argv[1:]
    tidewater = Tidewater({"urls": {"api": url}, "privateKey": Path(key_file).read_text("utf-8")})
    tour(tidewater, rest[0] if rest else "BTC/USD:USD")
    tidewater.close()
