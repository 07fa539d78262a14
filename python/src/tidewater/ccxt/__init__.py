"""Tidewater as a CCXT exchange. It needs the `ccxt` extra: `pip install './python[ccxt]'`."""

from .async_support import AsyncTidewater
from .exchange import Tidewater

__all__ = ["AsyncTidewater", "Tidewater"]
