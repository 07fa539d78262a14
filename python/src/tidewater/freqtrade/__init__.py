"""Freqtrade with Tidewater among its exchanges. `tidewater-freqtrade` takes its usual arguments.

Freqtrade has no plug-ins for exchanges, so this adds the classes before it starts.
"""

try:
    import freqtrade.exchange
    import freqtrade.main
    import freqtrade.worker
except ModuleNotFoundError as error:
    if error.name != "freqtrade":
        raise
    raise SystemExit("Freqtrade is not installed. Install tidewater-client[freqtrade].") from None

from ..ccxt import register
from .bot import Bot
from .exchange import Tidewater


def main() -> None:
    freqtrade.main.main()


# This is done on import, since the processes that Freqtrade starts do not run `main`.
register()
freqtrade.exchange.Tidewater = Tidewater
freqtrade.worker.FreqtradeBot = Bot
