"""Freqtrade with Tidewater among its exchanges. `tidewater-freqtrade` takes its usual arguments.

Freqtrade has no plug-ins for exchanges, so this adds the class before it starts.
"""

from typing import Any, ClassVar

import freqtrade.exchange
import freqtrade.main
from freqtrade.enums import MarginMode, TradingMode

from .ccxt import register
from .values import Json


class Tidewater(freqtrade.exchange.Exchange):  # type: ignore[misc]
    _ft_has: ClassVar[Json] = {
        "stoploss_on_exchange": True,
        "stoploss_order_types": {"limit": "limit", "market": "market"},
        "stoploss_blocks_assets": False,
        "order_time_in_force": ["GTC", "IOC", "PO"],
        "ohlcv_candle_limit": 1_000,
        # Freqtrade takes a pair with no recent candle to be out of date, and ignores its signals.
        "ohlcv_params": {"fillFromMark": True},
        "balance_includes_unrealized_pnl": True,
    }
    _supported_trading_mode_margin_pairs: ClassVar[list[Any]] = [
        (TradingMode.FUTURES, MarginMode.CROSS)
    ]

    def dry_run_liquidation_price(
        self,
        pair: str,
        open_rate: float,
        is_short: bool,
        amount: float,
        stake_amount: float,
        leverage: float,
        wallet_balance: float,
        open_trades: list[Any],
    ) -> float | None:
        """The mark at which equity falls to maintenance, with other trades at their open rates."""
        others = (it for it in open_trades if it.pair != pair)
        spare = wallet_balance - sum(
            it.amount * it.open_rate * self._maintenance(it.pair) for it in others
        )
        size = -amount if is_short else amount
        mark: float = (size * open_rate - spare) / (size - amount * self._maintenance(pair))
        return max(mark, 0.0)

    def _maintenance(self, pair: str) -> float:
        return float(self.get_maintenance_ratio_and_amt(pair, 0)[0])


def main() -> None:
    freqtrade.main.main()


# This is done on import, since the processes that Freqtrade starts do not run `main`.
register()
freqtrade.exchange.Tidewater = Tidewater

if __name__ == "__main__":
    main()
