"""A strategy that trades within minutes, to show that everything works. It will lose money."""

from typing import Any, ClassVar

from freqtrade.strategy import IStrategy


class FollowTheCandle(IStrategy):  # type: ignore[misc]
    """Goes long after a candle that rose, and short after one that fell, at a leverage of 3."""

    timeframe = "1m"
    can_short = True
    stoploss = -0.05
    minimal_roi: ClassVar[dict[str, float]] = {"0": 0.02}
    order_types: ClassVar[dict[str, Any]] = {
        "entry": "market",
        "exit": "market",
        "stoploss": "market",
        "stoploss_on_exchange": True,
    }

    def leverage(self, *_: Any, **__: Any) -> float:
        return 3.0

    def populate_indicators(self, candles: Any, metadata: Any) -> Any:
        candles["rose"] = (candles["close"] > candles["close"].shift()).astype(int)
        candles["fell"] = (candles["close"] < candles["close"].shift()).astype(int)
        return candles

    def populate_entry_trend(self, candles: Any, metadata: Any) -> Any:
        return candles.assign(enter_long=candles["rose"], enter_short=candles["fell"])

    def populate_exit_trend(self, candles: Any, metadata: Any) -> Any:
        return candles.assign(exit_long=candles["fell"], exit_short=candles["rose"])
