"""The habits of the traders who use brackets, trailing stops, expiry and groups."""

import os
import random
from collections.abc import Callable

from checker.client import Client
from checker.orders import place, trade
from checker.signing import Key
from checker.units import ONE, VENUE, Json

SIDES = {"buy": 1, "sell": -1}
#: A bracket's levels are this far from its entry, so that each jump of the mark reaches one.
BRACKET_WIDTH = 3
#: The quoter's groups. The first is protected, and the second has a dead-man's switch.
PROTECTED, SWITCHED = 1, 2


class LinkedOrders:
    def __init__(self, client: Client, choices: random.Random, mark: Callable[[], int]) -> None:
        self._client, self._random, self._mark = client, choices, mark
        self._market = client.record.market

    async def enter(self, key: Key) -> None:
        """Rests or takes entries with brackets, on either side, and places a few trailing stops."""
        side, choice, mark = self._side(), self._random.random(), self._mark()
        gain = SIDES[side] * BRACKET_WIDTH
        levels = {"take_profit": str(mark + gain), "stop_loss": str(mark - gain)}
        price = mark + SIDES[side] * (0.05 if choice < 0.3 else 0)
        order = self._order(side, "limit", price, bracket=levels | {"slippage": "0.02"})
        if choice > 0.8:
            order["order"]["kind"] = {"type": "market", "slippage": "0.02"}
            order["options"] = {"trail": "0.02", "expires_at": self._client.stamp_in(VENUE, 20)}
        await self._client.submit_roughly(key, VENUE, trade(order))
        await self._client.read("account", VENUE, key.public)

    async def quote(self, key: Key) -> None:
        """Quotes ahead of the house in two groups, which it cancels, protects and neglects."""
        protection = {
            "window": self._random.choice(["2s", "1m"]),
            "gross_max": "400",
            "net_max": self._random.choice(["200", None]),
            "freeze": self._random.choice(["1s", None]),
        }
        group, choice = self._random.choice([PROTECTED, SWITCHED]), self._random.random()
        instruction = self._order(self._side(), "post_only", self._mark(), group=group)
        if choice < 0.1:
            instruction = {"type": "protect_group", "group": PROTECTED, "protection": protection}
        elif choice < 0.15:
            instruction = {"type": "group_switch", "group": SWITCHED, "after": "5s"}
        elif choice < 0.2:
            instruction = {"type": "cancel_group", "group": group}
        # This one cannot fill, so the group is seldom empty when it ends.
        distant = self._order("buy", "post_only", 20, group=group)
        await self._client.submit_roughly(key, VENUE, trade(instruction, distant))
        await self._client.read("account", VENUE, key.public)

    async def nibble(self, key: Key) -> None:
        side = self._side()
        price = self._mark() + SIDES[side] * 0.05
        order = place(self._market, side, ONE, "immediate_or_cancel", price)
        await self._client.submit_roughly(key, VENUE, trade(order))

    def _side(self) -> str:
        return self._random.choice(list(SIDES))

    def _order(self, side: str, kind: str, price: float, **options: Json) -> Json:
        """Its client id is how the checks find its options, even if no answer comes."""
        size, name = self._random.randint(10, 30) * ONE // 10, os.urandom(16).hex()
        options["expires_at"] = self._client.stamp_in(VENUE, self._random.choice([0.3, 2, 10]))
        order = place(self._market, side, size, kind, price, client_id=name)
        return order | {"type": "place_with", "options": options}
