"""Gives a trade to an entry whose answer was lost.

Freqtrade records an entry only once it has the answer. Without one it would leave the position with
no stop, and enter again. So each entry is saved with a client id before it is sent, and no other is
sent until that id has been looked up.
"""

import json
import logging
import time
import uuid
from dataclasses import asdict, dataclass
from typing import Any, Self

import ccxt
from freqtrade.exceptions import DependencyException
from freqtrade.freqtradebot import FreqtradeBot
from freqtrade.persistence import KeyValueStore, Order, Trade

from .exchange import Tidewater

logger = logging.getLogger(__name__)

ENTRY_KEY, TAG_KEY = "tidewater_entry", "tidewater_entry_tag"
"""The tag has a row of its own, since it may be as long as a row's limit."""
DEADLINE_SECONDS_MAX = 60
"""An earlier process's order may run for this long, since no ledger takes a later deadline."""


@dataclass(frozen=True)
class Entry:
    client_id: str
    pair: str
    is_short: bool
    rate: float
    stake: float
    leverage: float
    trade: int | None
    """The trade that it adds to, if any."""
    tag: str | None

    def save(self) -> None:
        fields = asdict(self)
        KeyValueStore.store_value(TAG_KEY, fields.pop("tag") or "")
        KeyValueStore.store_value(ENTRY_KEY, json.dumps(fields, separators=(",", ":")))

    @classmethod
    def load(cls) -> Self | None:
        if not (text := KeyValueStore.get_string_value(ENTRY_KEY)):
            return None
        return cls(**json.loads(text), tag=KeyValueStore.get_string_value(TAG_KEY) or None)


class SavesEntries(FreqtradeBot):  # type: ignore[misc]
    def __init__(self, config: Any) -> None:
        self._found: Entry | None = None
        """The entry that is being recorded after the fact."""
        self._started = time.monotonic()
        super().__init__(config)

    def manage_open_orders(self) -> None:
        """Each round starts with this, so an entry that is found gets its stop in that round."""
        if self._is_live_here():
            self._look_up_saved_entry()
        super().manage_open_orders()

    def execute_entry(self, pair: str, *terms: Any, **named: Any) -> bool:
        if not self._is_live_here():
            return bool(super().execute_entry(pair, *terms, **named))
        if self._look_up_saved_entry() or Entry.load():
            logger.warning("Not entering %s, since an earlier entry had no answer", pair)
            return False
        entered = bool(super().execute_entry(pair, *terms, **named))
        KeyValueStore.delete_value(ENTRY_KEY)
        return entered

    def get_valid_enter_price_and_stake(
        self, pair: str, price: Any, stake: float, side: str, tag: Any, trade: Any, *rest: Any
    ) -> tuple[float, float, float]:
        """This is where Freqtrade fixes an entry's terms."""
        if found := self._found:
            return found.rate, found.stake, found.leverage
        terms = super().get_valid_enter_price_and_stake(pair, price, stake, side, tag, trade, *rest)
        rate, stake, leverage = terms
        if stake and self._is_live_here():
            self.exchange.entry_id = id = uuid.uuid4().hex
            figures = float(rate), float(stake), float(leverage)
            Entry(id, pair, side == "short", *figures, trade and trade.id, tag).save()
        return rate, stake, leverage

    def handle_similar_open_order(self, *terms: Any, **named: Any) -> bool:
        return not self._found and bool(super().handle_similar_open_order(*terms, **named))

    def _is_live_here(self) -> bool:
        return isinstance(self.exchange, Tidewater) and not self.config["dry_run"]

    def _look_up_saved_entry(self) -> bool:
        """Whether one was found and recorded. It stays saved until its fate is known."""
        if (entry := Entry.load()) is None:
            return False
        # This process's own call ended only once its order could no longer run.
        is_own = entry.client_id == self.exchange.entry_id
        may_yet_run = not is_own and time.monotonic() < self._started + DEADLINE_SECONDS_MAX
        try:
            order = self.exchange.entry_order(entry.pair, entry.client_id)
            is_missed = bool(
                order
                and (order["filled"] or order["status"] == "open")
                and not Order.order_by_id(order["id"], entry.pair)
            )
            if is_missed:
                self._record(entry, order)
        except (DependencyException, ccxt.BaseError) as error:
            logger.warning("Could not look up the entry into %s: %s", entry.pair, error)
            return False
        if order or not may_yet_run:
            KeyValueStore.delete_value(ENTRY_KEY)
        return is_missed

    def _record(self, entry: Entry, order: Any) -> None:
        """Goes through Freqtrade's own steps again, with `order` as the exchange's answer."""
        logger.warning("The entry into %s had no answer, but ran as %s", entry.pair, order["id"])
        self._found, self.exchange.found_entry = entry, order
        try:
            super().execute_entry(
                entry.pair,
                entry.stake,
                is_short=entry.is_short,
                ordertype=order["type"],
                enter_tag=entry.tag,
                trade=entry.trade and Trade.get_trades(Trade.id == entry.trade).first(),
                mode="pos_adjust",  # In this mode the strategy is not asked to confirm.
            )
        finally:
            self._found = self.exchange.found_entry = None
