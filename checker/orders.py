"""Builds the instructions of a `trade`."""

from checker.units import Json, decimal


def place(market: int, side: str, size: int, kind: str, price: float, **fields: Json) -> Json:
    order = {"market": market, "side": side, "size": decimal(size)}
    order["kind"] = {"type": kind, "price": f"{price:.2f}"}
    return {"type": "place", "order": order | fields}


def trade(*instructions: Json) -> Json:
    return {"type": "trade", "instructions": list(instructions)}
