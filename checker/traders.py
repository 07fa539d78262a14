"""The checker's traders. Between them they take every path by which money moves.

Each collateral ledger has three bank keys, two savers, a bidder and three gamblers. A house quotes
the checker's own market, whose mark jumps between two prices, so gamblers win and breach by turns.
Each ledger also has a family: a parent with sub-accounts that gamble and save. A bracketer and a
quoter use the options of orders, and a nibbler fills theirs bit by bit.
"""

import asyncio
import os
import random
from collections.abc import Awaitable, Callable
from functools import partial

from checker.client import Client
from checker.linked_orders import LinkedOrders
from checker.orders import place, trade
from checker.signing import Key, Owner, SubAccount
from checker.units import ONE, VENUE, Json, decimal, millionths

MARKS = (100, 93)
MARK_HOLDS_S = 3.0
#: Little more than the least life allowed with the plan's seizure window, and a long one.
SHORT_LIFE, LONG_LIFE = "14s", "2h"
BANK_FUNDS, TRADER_FUNDS = 100 * ONE, 10_000_000 * ONE
CLERKS = 4

Step = Callable[[], Awaitable[object]]


class Traders:
    def __init__(self, client: Client, reporters: list[Key], seed: int, pause_s: float) -> None:
        self._client = client
        self._record = client.record
        self._reporters = reporters
        self._random = random.Random(seed)
        self._pause_s = pause_s
        self._assets = {a["ledger"]: a["id"] for a in self._record.deployment["asset"]}
        self._keys: dict[str, Key] = {}
        self._forgetful: list[Key] = []
        self._steps: list[tuple[Step, float]] = []
        self._mark = MARKS[0]
        #: Once the drill has gone, nobody else reports these.
        self.other_prices: Json = {"markets": [], "assets": []}
        self.trading = True

    async def arrive(self, issuers: dict[int, Key]) -> None:
        """Makes the keys, starts their feeds, and then mints their money."""
        for ledger in self._assets:
            self._cast(ledger)
        house = self._key("house", 1)
        self._steps += [(partial(self._quote, house), 0.3), (self._survey, 0.2)]
        for ledger in self._assets:
            self._cast_family(ledger)
        linked = LinkedOrders(self._client, self._random, lambda: self._mark)
        habits = {"bracketer": linked.enter, "quoter": linked.quote, "nibbler": linked.nibble}
        wealthy = [house]
        for role, habit in habits.items():
            wealthy.append(self._key(role, 1))
            self._steps.append((partial(habit, wealthy[-1]), 0.15 if role == "nibbler" else 0.4))
        gateways = self._client.gateways
        feeds = [self._client.follow(VENUE, None, gateways[0])]
        for number, (owner, trader) in enumerate(self._record.traders.items()):
            for ledger in [trader["ledger"]] + [VENUE] * (trader["role"] != "bank"):
                feeds.append(self._client.follow(ledger, owner, gateways[number % len(gateways)]))
        await asyncio.gather(*feeds)
        await asyncio.gather(*(self._fund(ledger, key) for ledger, key in issuers.items()))
        await asyncio.gather(*(self._lock(key, TRADER_FUNDS // 2, LONG_LIFE) for key in wealthy))

    async def trade(self) -> None:
        """Runs every trader until `trading` is cleared, and each has its last answer."""

        async def repeat(step: Step, pause_s: float) -> None:
            while self.trading:
                await step()
                await asyncio.sleep(self._random.uniform(0, 2 * max(pause_s, self._pause_s)))

        await asyncio.gather(*(repeat(*step) for step in self._steps))

    async def report_prices(self) -> None:
        async def report(key: Key) -> None:
            while True:
                mine = [{"market": self._record.market, "price": str(self._mark)}]
                prices = self.other_prices | {"markets": self.other_prices["markets"] + mine}
                await self._client.report(key, prices)
                await asyncio.sleep(0.4)

        async def swing() -> None:
            while self.trading:
                await asyncio.sleep(MARK_HOLDS_S)
                self._mark = sum(MARKS) - self._mark

        await asyncio.gather(swing(), *map(report, self._reporters))

    async def lock_and_forget(self) -> None:
        await asyncio.gather(*(self._lock(key, 500 * ONE, SHORT_LIFE) for key in self._forgetful))

    async def until_forgotten_liens_end(self) -> None:
        for key in self._forgetful:
            while await self._liens(key):
                await asyncio.sleep(0.3)

    async def leave(self) -> None:
        """Savers and bidders ask for all their collateral back."""

        async def leave(key: Owner) -> None:
            await self._client.submit(key, VENUE, trade({"type": "cancel_all"}))
            for lien in await self._liens(key):
                await self._client.submit(key, VENUE, {"type": "release", "lien": lien["id"]})

        roles = {owner: trader["role"] for owner, trader in self._record.traders.items()}
        leavers = [key for key in self._keys.values() if roles[key.public] in ("saver", "bidder")]
        await asyncio.gather(*map(leave, leavers))

    def _cast(self, ledger: int) -> None:
        bank = [self._key("bank", ledger) for _ in range(3)]
        self._steps += [(partial(self._bank, bank), 0.0)] * CLERKS
        self._steps.append((partial(self._save, self._key("saver", ledger)), 0.1))
        self._steps.append((partial(self._bid, self._key("bidder", ledger)), 0.15))
        self._forgetful.append(self._key("saver", ledger))
        for life in (LONG_LIFE, LONG_LIFE, SHORT_LIFE):
            self._steps.append((partial(self._gamble, self._key("gambler", ledger), life), 0.4))

    def _cast_family(self, ledger: int) -> None:
        parent = self._key("parent", ledger)
        gambler = self._sub_account(parent, 1, "gambler", None)
        isolated = self._sub_account(parent, 2, "gambler", self._record.market)
        elsewhere = self._sub_account(parent, 3, "saver", self._record.market - 1)
        self._steps += [(partial(self._gamble, key, LONG_LIFE), 0.6) for key in (gambler, isolated)]
        self._steps.append((partial(self._save, elsewhere), 0.6))
        self._steps.append((partial(self._take, elsewhere, ONE), 5))
        self._steps.append((partial(self._rebalance, parent, [gambler, isolated, elsewhere]), 0.4))

    def _sub_account(self, parent: Key, number: int, role: str, market: int | None) -> SubAccount:
        account = SubAccount(parent, number, market)
        trader = {"role": role, "parent": parent.public, "market": market}
        self._record.traders[account.public] = self._record.traders[parent.public] | trader
        return account

    def _key(self, role: str, ledger: int) -> Key:
        key = Key(self._random.randbytes(32))
        self._keys[key.public] = key
        self._record.traders[key.public] = {"role": role, "ledger": ledger}
        return key

    def _home(self, key: Owner) -> int:
        return int(self._record.traders[key.public]["ledger"])

    async def _fund(self, ledger: int, issuer: Key) -> None:
        grants = [
            {"to": owner, "amount": decimal(BANK_FUNDS if t["role"] == "bank" else TRADER_FUNDS)}
            for owner, t in self._record.traders.items()
            if t["ledger"] == ledger and "parent" not in t
        ]
        mint = {"type": "mint", "asset": self._assets[ledger], "grants": grants}
        await self._client.submit(issuer, ledger, mint)

    async def _at_home(self, key: Owner, kind: str, **fields: Json) -> Json:
        return await self._client.submit_roughly(key, self._home(key), {"type": kind} | fields)

    async def _at_venue(self, key: Owner, action: Json) -> Json:
        return await self._client.submit_roughly(key, VENUE, action)

    async def _lock(self, key: Owner, amount: int, life: str) -> None:
        home = self._home(key)
        lock = {
            "type": "lock",
            "asset": self._assets[home],
            "amount": decimal(amount),
            "life": life,
        }
        await self._client.submit(key, home, lock)

    async def _liens(self, key: Owner) -> Json:
        return (await self._client.read("holdings", self._home(key), key.public))["liens"]

    def _amount(self, most: int) -> str:
        """Random to the last digit, so that no two effects can be taken for each other."""
        return decimal(self._random.randint(most * ONE // 10, most * ONE))

    async def _bank(self, keys: list[Key]) -> None:
        payer, payee = self._random.sample(keys, 2)
        home, choice = self._home(payer), self._random.random()
        transfer = {"type": "transfer", "asset": self._assets[home], "to": payee.public}
        first, second = (transfer | {"amount": self._amount(80)} for _ in range(2))
        if choice < 0.45:
            await self._client.read("holdings", home, payer.public, linearizable=choice > 0.05)
        elif choice < 0.46:
            await self._client.forge(payer, payee, home, first)
        elif choice < 0.465:
            await self._client.misaddress(payer, home, first)
        elif choice < 0.485:
            await self._client.reuse_request(payer, home, first, second)
        else:
            await self._client.submit_roughly(payer, home, first)

    async def _save(self, key: Owner) -> None:
        """Locks, tops up, extends and releases on either ledger. Many liens are left to expire."""
        liens, choice = await self._liens(key), self._random.random()
        await self._client.read("account", VENUE, key.public)
        if len(liens) < 3 or (len(liens) < 6 and choice < 0.3):
            life = self._random.choice([SHORT_LIFE, SHORT_LIFE, LONG_LIFE])
            asset = self._assets[self._home(key)]
            await self._at_home(key, "lock", asset=asset, amount=self._amount(1_000), life=life)
            return
        lien = self._random.choice(liens)["id"]
        release = {"lien": lien, "amount": self._amount(100) if choice < 0.97 else None}
        if choice < 0.6:
            await self._at_home(key, "top_up", lien=lien, amount=self._amount(100))
        elif choice < 0.63:
            await self._at_home(key, "extend", lien=lien, life=SHORT_LIFE)
        elif self._random.random() < 0.5:
            await self._at_home(key, "release", **release)
        else:
            await self._at_venue(key, {"type": "release"} | release)

    async def _bid(self, key: Owner) -> None:
        """Rests bids that can never fill, and cancels them. Each is new risk on one link."""
        if not await self._liens(key):
            await self._lock(key, 100_000 * ONE, LONG_LIFE)
        orders = (await self._client.read("account", VENUE, key.public))["orders"]
        bid = place(
            self._record.market, "buy", ONE, "post_only", 20, client_id=os.urandom(16).hex()
        )
        if self._random.random() < 0.2:
            await self._client.submit_and_bar(key, trade(bid))
        else:
            await self._at_venue(key, trade(bid))
        if self._random.random() < 0.1:
            stranger = self._random.choice([k for k in self._keys.values() if k is not key])
            await self._client.pose_as_agent(stranger, key.public, trade({"type": "cancel_all"}))
        for order in orders[2:]:
            cancel = {"type": "cancel", "order": {"client_id": order["order"]["client_id"]}}
            await self._at_venue(key, trade(cancel))

    async def _gamble(self, key: Owner, life: str) -> None:
        """Bets at nine times its credit. With short liens, it holds on until they lapse."""
        liens = await self._liens(key)
        account = await self._client.read("account", VENUE, key.public)
        cash, free = (millionths(account["margin"][name]) for name in ("cash", "free"))
        if account["positions"]:
            size = millionths(account["positions"][0]["size"])
            if self._random.random() < 0.3 and liens:  # Tries to leave with what backs it.
                lien = self._random.choice(liens)
                await self._at_venue(key, {"type": "release", "lien": lien["id"]})
            if life == LONG_LIFE and millionths(account["positions"][0]["unrealised"]) > 20 * ONE:
                await self._take(key, -size, reduce_only=True)
        elif cash > ONE and isinstance(key, SubAccount) and self._random.random() < 0.6:
            await self._send_cash(key.parent, key, key.parent, cash)
        elif cash > ONE and self._random.random() < 0.8:
            payout = {"type": "payout", "asset": self._assets[self._home(key)], "cut_max": "1"}
            await self._at_venue(key, payout | {"value": decimal(min(cash, 2_000 * ONE))})
        elif free < 300 * ONE and len(liens) < 4:
            await self._lock(key, millionths(self._amount(2_000)), life)
        elif liens and (free < 300 * ONE or self._random.random() < 0.2):
            await self._at_home(key, "release", lien=liens[0]["id"])
        else:
            leverage = 9 if life == LONG_LIFE else self._random.choice([2, 9])
            size = free * leverage // self._mark // 1_000 * 1_000
            await self._take(key, size * self._random.choice([1, -1]))

    async def _rebalance(self, parent: Key, sub_accounts: list[SubAccount]) -> None:
        """Moves collateral and cash within a family, whatever its members are doing with them."""
        family: list[Owner] = [parent, *sub_accounts]
        source, destination = self._random.sample(family, 2)
        liens, choice = await self._liens(source), self._random.random()
        if choice < 0.2:
            cash = (await self._client.read("account", VENUE, source.public))["margin"]["cash"]
            await self._send_cash(parent, source, destination, max(ONE, millionths(cash) // 2))
        elif choice < 0.25 and liens:
            stranger = self._random.choice([k for k in self._keys.values() if k is not parent])
            theft = {"type": "act_for", "action": {"type": "release", "lien": liens[0]["id"]}}
            await self._client.pose_as_agent(stranger, source.public, theft)
        elif liens:
            has_room = len(await self._liens(destination)) < 4
            await self._at_home(
                parent,
                "move_collateral",
                lien=self._random.choice(liens)["id"],
                to=destination.public,
                amount=self._amount(100) if choice < 0.7 else None,
                life=self._random.choice([SHORT_LIFE, LONG_LIFE]) if has_room else None,
            )

    async def _send_cash(self, parent: Key, source: Owner, destination: Owner, value: int) -> None:
        transfer = {"type": "transfer_cash", "from": source.public, "to": destination.public}
        await self._at_venue(parent, transfer | {"value": decimal(value)})

    async def _take(self, key: Owner, size: int, **options: Json) -> None:
        side, price = ("buy", self._mark + 0.05) if size > 0 else ("sell", self._mark - 0.05)
        order = place(self._record.market, side, abs(size), "immediate_or_cancel", price, **options)
        await self._at_venue(key, trade(order))

    async def _quote(self, house: Key) -> None:
        bid = place(self._record.market, "buy", 2_000 * ONE, "limit", self._mark - 0.01)
        ask = place(self._record.market, "sell", 2_000 * ONE, "limit", self._mark + 0.01)
        await self._at_venue(house, trade({"type": "cancel_all"}, bid, ask))
        await self._client.read("account", VENUE, house.public)

    async def _survey(self) -> None:
        await self._client.read("links")
        if self._random.random() < 0.3:
            await self._client.read("supply", self._random.choice(list(self._assets)))
