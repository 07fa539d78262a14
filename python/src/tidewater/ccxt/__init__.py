"""Tidewater as a CCXT exchange. It needs the `ccxt` extra: `pip install './python[ccxt]'`."""

from importlib import import_module

from .exchange import Tidewater
from .watching import AsyncTidewater

__all__ = ["AsyncTidewater", "Tidewater", "register"]


def register() -> None:
    """Lists the exchange in CCXT as `tidewater`, for programs that find exchanges by name."""
    classes = {"ccxt": Tidewater, "ccxt.async_support": AsyncTidewater, "ccxt.pro": AsyncTidewater}
    for name, exchange in classes.items():
        module = import_module(name)
        vars(module)["tidewater"] = exchange
        if "tidewater" not in module.exchanges:
            module.exchanges.append("tidewater")
