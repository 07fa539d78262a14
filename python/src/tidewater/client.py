"""The asyncio client."""

import asyncio
import io
import os
import time
from collections.abc import AsyncGenerator, Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from decimal import Decimal
from ssl import SSLContext
from typing import Any, Literal, Self, TypeVar
from urllib.parse import quote, urlencode

from . import feeds, models, proofs, risk, sub_accounts, treasury
from .calls import VENUE, Call, Escorted, Releases, Step
from .clocks import Clocks
from .commands import Commands
from .directory import Directory
from .encoding import lien_parts
from .errors import LockReturned, Refused, TidewaterError, Unreachable, reading_answer
from .files import whole_file
from .gate import Attested, Backlog, Gate, Redeemed, Slot
from .history import PAGE_SIZE, OnGap, Pages, past_fill, period_query, refuse_gap, write_statement
from .keys import public_key, usable_key
from .orders import reference
from .proofs.reads import ProvenReads
from .reads import ALL, Reads
from .results import results_in
from .signers import Signer
from .sockets import Sockets
from .transport import Incomplete, Transport, json_reader, pauses
from .trust import Trust
from .uptime import uptime
from .values import (
    ClientId,
    Duration,
    Json,
    Number,
    Time,
    decimal_text,
    duration_text,
    microseconds,
    millionths,
    named_id,
    stamp,
)
from .whereabouts import Whereabouts

Value = TypeVar("Value")


def _optional(spell: Callable[[Value], str], value: Value | None) -> str | None:
    return None if value is None else spell(value)


def _each(parse: Callable[[Any], Value]) -> Callable[[Any], list[Value]]:
    return lambda items: list(map(parse, items))


def _filter(market: str | int | None, since: Time | None = None, until: Time | None = None) -> Json:
    """The gateway finds the market, since its history can while the venue is down."""
    return {"market": market, **period_query(since, until)}


class AsyncClient:
    """One trader's connection to Tidewater, through the first of `gateways` that answers.

    `key` signs commands. An agent or a keeper passes its own key and the `account` that it acts
    for, and a reader needs no key. A command must run within `deadline`, and an order that may add
    to a position within `order_deadline` too. A call keeps trying for `patience` seconds. Commands
    for one ledger run in the order that their calls began. With an `account` from
    `sub_account_key`, the key acts as that sub-account's owner, and locks from its own free funds.

    `deployment` is the path of the deployment file or its fingerprint, and by default comes from
    `TIDEWATER_DEPLOYMENT`. Every result and every read then rests on a replica's signature, except
    for feeds, the history and the risk routes. A gateway's clock may be at most `clock_skew_max`
    ahead of this one, or of a time that a replica has signed.

    With `trusts_gateway` the client takes a gateway's word, and `deployment` may be left out or be
    only the deployment's id. `TIDEWATER_TRUSTS_GATEWAY=1` does the same if there is no file.
    """

    def __init__(
        self,
        gateways: str | Sequence[str],
        key: Signer | None = None,
        *,
        account: str | None = None,
        deployment: str | os.PathLike[str] | None = None,
        deadline: Duration = "10s",
        order_deadline: Duration = "3s",
        clock_skew_max: Duration = "5s",
        patience: float = 30.0,
        tls: SSLContext | None = None,
        trusts_gateway: bool | None = None,
        proof_age_max: Duration = "10s",
    ) -> None:
        urls = [gateways] if isinstance(gateways, str) else gateways
        self._transport = Transport(urls, patience, tls)
        self._sockets = Sockets(self._transport)
        account = account and public_key(account)
        self._key, self._acts_for = key, account
        self._trust = trust = Trust(self._transport, deployment, trusts_gateway)
        self._reads = reads = Reads(self._transport, trust)
        self._directory, self._whereabouts = Directory(reads, trust), Whereabouts(reads, trust)
        self._proven = ProvenReads(self._transport, trust, microseconds(proof_age_max))
        skew_max = microseconds(clock_skew_max) if trust.is_pinned else None
        signed_reads = reads if trust.has_keys else None
        self._clocks = Clocks(self._transport, signed_reads, self._proven, skew_max)
        self._commands = Commands(
            self._transport,
            self._sockets,
            self._directory,
            self._clocks,
            trust,
            reads,
            key,
            account,
            microseconds(deadline),
            microseconds(order_deadline),
        )

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        self._transport.is_closed = True
        await self._sockets.close()
        await self._reads.replicas.close()
        await self._transport.close()

    # Collateral

    async def lock(self, asset: str | int, amount: Number, life: Duration) -> models.Lien:
        """Puts free funds under a new lien. `wait_for_credit` tells when they are margin."""
        done = await self._move(asset, "lock", amount, life=duration_text(life))
        return models.Lien.model_validate(done["lien"])

    async def top_up(self, lien: str, amount: Number, life: Duration | None = None) -> models.Lien:
        """Adds to a lien, and with `life` makes it last at least that much longer."""
        fields = {"amount": decimal_text(amount), "life": _optional(duration_text, life)}
        return await self._change(lien, {"type": "top_up", **fields}, Call())

    async def extend(self, lien: str, life: Duration) -> models.Lien:
        """Moves a lien's expiry to `life` from now."""
        return await self._extend(life, lien, Call())

    async def release(
        self, lien: str, amount: Number | None = None, *, seize_max: Number | None = None
    ) -> models.Released:
        """Frees `amount` of a lien, or all that can be spared, and returns how much.

        What the account owes is seized first. If that is over `seize_max` dollars, it is refused.
        """
        return await self._release(lien, seize_max, Call(), amount)

    async def release_at_home(
        self,
        lien: str,
        amount: Number | None = None,
        *,
        seize_max: Number | None = None,
        within: Duration | None = None,
    ) -> None:
        """Asks for a release on the lien's own ledger, whose feed gives the answer.

        The request must reach the venue `within` that long, or else by the command's deadline.
        """
        await self.execute(lien_parts(lien)[0], _release(lien, amount, seize_max, within))

    async def extend_all(
        self, life: Duration, asset: str | int | None = None
    ) -> treasury.Outcomes[models.Lien]:
        """Extends every lien, or those on one asset, unless it already lasts longer.

        If a ledger does not answer, this extends the others' liens and then raises `Unreachable`.
        """
        order, outcomes = self._commands.order, treasury.Outcomes[models.Lien]()

        async def extend(lien: str, since: float) -> models.Lien:
            return await self._extend(life, lien, Escorted(since))

        async def extend_on(ledger: int, part: Call) -> list[str]:
            (collateral, called), _ = await asyncio.gather(read(ledger), self._commands.turn(part))
            liens = treasury.by_ledger(treasury.select(collateral, held.id if held else None))
            await outcomes.add(liens.get(ledger, []), extend, called, treasury.IN_FLIGHT_MAX)
            part.leave()
            return treasury.errors_of(collateral, [ledger])

        async def read(ledger: int) -> tuple[models.Collateral, float]:
            if first is None:
                return await self._survey(call.began, [ledger])
            if treasury.errors_of(first[0], [ledger]):
                with suppress(TidewaterError):
                    return await self._survey(first[1], [ledger])
            return first

        with order.place(None) as call:
            # Having had its turn, it cannot lose its place while it reads.
            await self._commands.turn(call)
            held = None if asset is None else await self._directory.held_asset(asset)
            if held:
                first, homes = None, [held.ledger]
            else:
                # Any answer will do here. Other gateways are asked from a silent ledger's own line.
                first = await self._survey(call.began, [])
                homes = [it.ledger for it in first[0].ledgers if it.ledger != VENUE and it.error]
                homes += treasury.by_ledger(first[0].liens)
            with order.split(call, homes) as parts:
                unread = await asyncio.gather(*(extend_on(*it) for it in parts.items()))
        if errors := [error for each in unread for error in each]:
            done = f"{len(outcomes.done)} on other ledgers were, and {len(outcomes.failed)} failed"
            raise Unreachable(f"{errors[0]}. Its liens were not extended; {done}")
        return outcomes

    async def release_all(
        self, asset: str | int | None = None, *, seize_max: Number | None = None
    ) -> treasury.Outcomes[models.Released]:
        """Frees all that margin can spare, and seizes at most `seize_max` dollars in all."""
        if self._commands.principal and not self._commands.child:
            raise ValueError("only the owner's own key can release its liens")
        with self._commands.order.place(VENUE, call := Releases()):
            wanted = None if asset is None else (await self.asset(asset)).id
            collateral, called = await self._survey(call.began)
            if errors := treasury.errors_of(collateral, [VENUE]):
                raise Unreachable(f"{errors[0]}, so nothing was sent")
            return await treasury.release_each(
                treasury.select(collateral, wanted),
                None if seize_max is None else Decimal(decimal_text(seize_max)),
                lambda lien, most, since: self._release(lien, most, Step(call, since)),
                called,
            )

    async def pay_debt(self, lien: str, dollars: Number | None = None) -> treasury.DebtPaid:
        """Pays what the account owes, or at most `dollars` of it, by a seizure from this lien."""
        action = {"type": "pay_debt", "lien": lien, "value": _optional(decimal_text, dollars)}
        return treasury.DebtPaid.model_validate(await self.execute(VENUE, action))

    async def approve_keeper(
        self,
        keeper: str,
        asset: str | int,
        budget: Number,
        *,
        life: Duration = "30d",
        lien_life_max: Duration = "7d",
    ) -> None:
        """For `life`, lets a key renew this asset's liens and lock `budget` more of it in all."""
        lives = {"life": duration_text(life), "lien_life_max": duration_text(lien_life_max)}
        key = usable_key(keeper, "keeper")
        await self._set_keeper(asset, {"key": key, "budget": decimal_text(budget), **lives})

    async def revoke_keeper(self, asset: str | int) -> None:
        await self._set_keeper(asset, None)

    async def transfer(self, asset: str | int, to: str, amount: Number) -> None:
        await self._move(asset, "transfer", amount, to=usable_key(to, "recipient"))

    async def payout(self, asset: str | int, dollars: Number, cut_max: Number = 0) -> models.Payout:
        """Takes cash out as `asset`, accepting a cut of at most the fraction `cut_max`."""
        terms = {"value": decimal_text(dollars), "cut_max": decimal_text(cut_max)}
        with self._commands.order.place(VENUE) as call:
            action = {"type": "payout", "asset": (await self.asset(asset)).id, **terms}
            done = await self.execute(VENUE, action, call=call)
        return models.Payout.model_validate(done["payout"])

    async def wait_for_credit(self, lien: models.Lien) -> models.Claim:
        """Waits until the venue has proof of the lien as `lock`, `top_up` or `extend` left it.

        The claim is smaller than the lien if the venue had room for only part of it.
        """
        give_up, waits = uptime() + self._transport.patience, pauses()
        home = lien_parts(lien.id)[:1]
        while uptime() < give_up:
            collateral = await self._collateral(
                lien.owner, treasury.if_whole, home, {"only": lien.id}
            )
            it = next((it for it in collateral.liens if it.id == lien.id), None)
            heard = [reading.ledger for reading in collateral.ledgers if reading.at]
            if it is None and home[0] in heard:
                raise LockReturned(f"lien {lien.id} has ended; `history('lien')` says why")
            if (
                it
                and it.claim
                and it.claim.stage != "pending"
                and it.in_flight
                and not (it.in_flight.locking or it.in_flight.extension)
            ):
                return it.claim
            await asyncio.sleep(next(waits))
        raise Unreachable(f"lien {lien.id} is locked, but the venue has no proof of it yet")

    # Deposits and redemptions

    async def redeem(
        self, asset: str | int, amount: Number, to: str, *, fee_max: Number | None = None
    ) -> Redeemed:
        """Burns free units, for the custodian or the vault to pay to `to`.

        The gate's fee comes on top. It may be at most `fee_max`, or else what it is now.
        """
        with self._commands.order.place(None) as call:
            found = await self._directory.held_asset(asset)
            if fee_max is None:
                terms = gate.terms.assets if (gate := await self.gate(found.ledger)) else []
                fee_max = next((it.fee for it in terms if it.asset == found.id), 0)
            fields = {"amount": decimal_text(amount), "to": to, "fee_max": decimal_text(fee_max)}
            action = {"type": "redeem", "asset": named_id(found.id, found.name), **fields}
            return Redeemed.model_validate(await self.execute(found.ledger, action, call=call))

    async def cover(self, asset: str | int, amount: Number) -> None:
        """Burns free units for nothing, to make up a short reserve."""
        await self._move(asset, "cover", amount)

    async def gate(self, ledger: int) -> Gate | None:
        """A collateral ledger's gate, if it has one."""
        return await self._reads.value(
            ledger, {"type": "gate"}, lambda it: None if it is None else Gate.model_validate(it)
        )

    async def gate_backlog(self, ledger: int, owner: str | None = None) -> Backlog:
        """Redemptions with no slot yet, parked deposits and debts: all, or those of `owner`."""
        query = {"type": "gate_backlog", "owner": owner and public_key(owner)}
        return await self._reads.value(ledger, query, Backlog.model_validate)

    async def attest(self, ledger: int, report: Json) -> Attested:
        """As a gate's signer, sends a `gate.report`. Sending one again is always safe."""
        done = await self.execute(ledger, {"type": "attest", "report": report})
        return Attested.model_validate(done)

    async def endorse(self, ledger: int, slot: Slot, signature: str) -> None:
        """As a gate's signer, stores a signature for the outside."""
        fields = {"slot": slot.slot, "purpose": slot.purpose.to_json(), "signature": signature}
        await self.execute(ledger, {"type": "endorse", **fields})

    # Sub-accounts

    async def sub_accounts(self, account: str | None = None) -> list[str]:
        """The keys of the sub-accounts that hold or owe anything, on any ledger that answers."""
        parent = self._owner(account)

        async def keys_on(ledger: int) -> list[str]:
            query: Json = {"type": "sub_accounts", "parent": parent, "after": None}
            try:
                found = page = await self._reads.value(ledger, query, _each(public_key))
            except Refused as refusal:
                # The venue does not know this query before version 4.
                if refusal.code == "wrong_ledger":
                    return []
                raise
            while len(page) == sub_accounts.PAGE_MAX:
                after = page[-1]
                page = await self._reads.value(ledger, query | {"after": after}, _each(public_key))
                page = [key for key in page if key > after]
                found = found + page
            return found

        readings = (await self._collateral(parent, treasury.if_whole, liens={"limit": 0})).ledgers
        lists = await asyncio.gather(*(keys_on(id) for id, it in enumerate(readings) if it.at))
        return sorted({key for keys in lists for key in keys})

    async def move_collateral(
        self,
        lien: str,
        to: str,
        amount: Number | None = None,
        *,
        life: Duration | None,
        seize_max: Number | None = None,
    ) -> None:
        """Releases from a lien, and passes that `to` the parent or another sub-account.

        It is locked there for `life`, or with `None` left free. This returns once the lien's ledger
        has asked the venue, and that ledger's feed gives the answer.
        """
        fields = {"to": usable_key(to, "recipient"), "amount": _optional(decimal_text, amount)}
        fields["life"] = _optional(duration_text, life)
        fields["seize_max"] = _optional(decimal_text, seize_max)
        await self.execute(lien_parts(lien)[0], {"type": "move_collateral", "lien": lien, **fields})

    async def transfer_cash(self, to: str, dollars: Number) -> None:
        """Sends cash at the venue `to` the parent or another sub-account, which must be open."""
        ends = {"from": self._account(), "to": usable_key(to, "recipient")}
        await self.execute(VENUE, {"type": "transfer_cash", **ends, "value": decimal_text(dollars)})

    # Trading

    async def trade(self, *instructions: Json, call: Call | None = None) -> list[models.Result]:
        """Runs instructions from `orders`, and returns a result for each, refused or not."""
        action = {"type": "trade", "account": self._acts_for, "instructions": instructions}
        done = await self.execute(VENUE, action, call=call)
        return results_in(done)

    async def order(self, instruction: Json, *, call: Call | None = None) -> models.Result:
        """Runs one instruction, and raises `Refused` if it is."""
        [result] = await self.trade(instruction, call=call)
        if result.refusal:
            raise Refused(result.refusal.model_dump(), result.refusal.retryable)
        return result

    async def dead_mans_switch(self, after: Duration | None, *, call: Call | None = None) -> None:
        """Cancels every order unless this is called again within `after`. `None` disarms it.

        From version 4 of the rules, reduce-only stops and take-profits stay open.
        """
        fields = {"account": self._acts_for, "after": _optional(duration_text, after)}
        await self.execute(VENUE, {"type": "dead_mans_switch", **fields}, call=call)

    async def set_leverage(
        self, market: str | int, leverage: Number | None, *, call: Call | None = None
    ) -> None:
        """Limits new risk, releases and payouts in a market. `None` restores the market's most."""
        rate = None
        if leverage is not None:
            if (times := millionths(decimal_text(leverage))) < 10**6:
                raise ValueError("leverage must be at least 1")
            rate = decimal_text(Decimal(10**12 // times).scaleb(-6))
        with self._commands.order.place(VENUE, call) as call:
            id = (await self.market(market)).id
            await self._prefer({"type": "initial_margin", "market": id, "rate": rate}, call)

    async def set_margin_call(self, level: Number | None) -> None:
        """Asks for a `margin_call` event when equity is under `level` times maintenance margin."""
        await self._prefer({"type": "margin_call", "level": _optional(decimal_text, level)})

    async def seize_first(self, asset: str | int | None) -> None:
        """Has debts seized from `asset` ahead of the other liens that are far from expiry."""
        with self._commands.order.place(VENUE) as call:
            id = None if asset is None else (await self.asset(asset)).id
            await self._prefer({"type": "seize_first", "asset": id}, call)

    async def _prefer(self, preference: Json, call: Call | None = None) -> None:
        action = {"type": "prefer", "account": self._acts_for, "preference": preference}
        await self.execute(VENUE, action, call=call)

    async def approve_agent(self, agent: str, life: Duration | None) -> None:
        """Lets another key trade, but not move collateral, for `life`. `None` stops it."""
        key = public_key(agent) if life is None else usable_key(agent, "agent")
        fields = {"agent": key, "life": _optional(duration_text, life)}
        await self.execute(VENUE, {"type": "approve_agent", **fields})

    async def preview(self, *instructions: Json, brief: bool = False) -> models.Preview:
        """What `trade` would do to margin and liquidation prices.

        A `brief` one leaves out the account's orders and claims, which may be long.
        """
        return await self._preview({"type": "trade", "instructions": instructions}, brief)

    async def preview_release(
        self,
        lien: str,
        amount: Number | None = None,
        *,
        seize_max: Number | None = None,
        brief: bool = False,
    ) -> models.Preview:
        """What `release` would free, and in `seizures` what it would take first."""
        return await self._preview(_release(lien, amount, seize_max), brief)

    # Reading

    async def listings(self) -> models.Listings:
        return await self._directory.listings()

    async def venue_stamp(self, at: Time) -> int:
        """What the venue's clock, which may be ahead, will show when this machine's shows `at`."""
        lead = (await self._clocks.of(VENUE)).stamp_at(uptime()) - time.time_ns() // 1_000
        return stamp(at) + max(lead, 0)

    async def adopt_names(self) -> None:
        """After a restore: takes every bare id, such as a position's, to mean what it now does."""
        await self._directory.adopt_names()

    async def market(self, name: str | int) -> models.Market:
        """A market's terms, by name or id. They may be as old as the last call of `listings`."""
        return await self._directory.market(name)

    async def asset(self, name: str | int) -> models.Asset:
        """An asset's terms, by name or id. They may be as old as the last call of `listings`."""
        return await self._directory.asset(name)

    async def book(self, market: str | int, depth: int = 50) -> models.Book:
        query = {"type": "book", "market": (await self.market(market)).id, "depth": depth}
        return await self._reads.value(VENUE, query, models.Book.model_validate)

    async def tickers(self, markets: Iterable[str | int] | None = None) -> list[models.Ticker]:
        """These markets, or else all, with their best prices, in one read and in order of id."""
        query = {"type": "tickers", "markets": await self._market_ids(markets)}
        return await self._reads.value(VENUE, query, _each(models.Ticker.model_validate))

    async def trades(self, market: str | int) -> list[models.Trade]:
        query = {"type": "trades", "market": (await self.market(market)).id}
        return await self._reads.value(VENUE, query, _each(models.Trade.model_validate))

    async def account(self, account: str | None = None) -> models.Account:
        query = {"type": "account", "account": self._owner(account)}
        return await self._reads.value(VENUE, query, models.Account.model_validate)

    async def account_part(
        self,
        account: str | None = None,
        *,
        orders: int | Sequence[Json] = 0,
        market: str | int | None = None,
        claims: int = 0,
    ) -> models.Account:
        """An account with only its newest `orders` and `claims`, and by default with none.

        `orders` may instead list up to 1,000 names from `orders.reference`. `market` leaves out the
        orders in any other.
        """
        chosen: Json = (
            {"limit": orders} if isinstance(orders, int) else {"limit": ALL, "only": orders}
        )
        if market is not None:
            chosen["market"] = (await self.market(market)).id
        part = {"account": self._owner(account), "orders": chosen, "claims": {"limit": claims}}
        query = {"type": "account_part", **part}
        return await self._reads.value(VENUE, query, models.Account.model_validate)

    async def margin(self, account: str | None = None) -> models.Margin:
        query = {"type": "margin", "account": self._owner(account)}
        return await self._reads.value(VENUE, query, models.Margin.model_validate)

    async def collateral(self, account: str | None = None) -> models.Collateral:
        """Where the collateral is: free, locked, claimed or in flight."""
        return await self._collateral(self._owner(account), treasury.if_whole)

    async def proven_account(
        self, account: str | None = None, *, since: Time = 0
    ) -> proofs.Proven[proofs.ProvenAccount]:
        """An account or its absence, checked against the `deployment` file's keys.

        The state is at most `proof_age_max` old, and is stamped `since` or later.
        """
        return await self._proven.account(self._owner(account), stamp(since))

    async def proven_holdings(
        self, ledger: str | int, owner: str | None = None, *, since: Time = 0
    ) -> proofs.Proven[models.Holdings]:
        """The same for all of an owner's balances and liens on one collateral ledger."""
        return await self._proven.holdings(ledger, self._owner(owner), stamp(since))

    async def backing(self, *, full: bool = False, account: str | None = None) -> proofs.Report:
        """Fetches a recent statement of backing and verifies it here. Judge its `verdict`."""
        return await self._proven.backing(full, account and self._owner(account))

    async def explain(
        self, seizure: int | None = None, *, breach: int | None = None, account: str | None = None
    ) -> treasury.Explanation:
        """The arithmetic behind a seizure, the breach in a block, or else the latest of either."""
        given = {k: v for k, v in {"seizure": seizure, "breach": breach}.items() if v is not None}
        path = f"{self._path(account)}/explanation?{urlencode(given)}"
        return await self._transport.json(path, "steps", treasury.Explanation.model_validate)

    async def statement(
        self,
        account: str | None = None,
        *,
        collateral: bool = False,
        since: Time | None = None,
        until: Time | None = None,
        on_gap: OnGap = refuse_gap,
    ) -> str:
        """CSV that adds up to the balance, or with `collateral` to what is free and locked.

        It runs from `since` to just before `until`. `on_gap` is as for `history`.
        """
        out, path = io.BytesIO(), self._path(account)
        await write_statement(self._transport, path, collateral, (since, until), out, on_gap)
        with reading_answer():
            return out.getvalue().decode()

    async def save_statement(
        self,
        path: str | os.PathLike[str],
        account: str | None = None,
        *,
        collateral: bool = False,
        since: Time | None = None,
        until: Time | None = None,
        on_gap: OnGap = refuse_gap,
    ) -> None:
        """Writes a statement of any size to a file, which appears only once it is whole."""
        route, period = self._path(account), (since, until)
        with whole_file(path, mode=0o666, replace=True) as out:
            await write_statement(self._transport, route, collateral, period, out, on_gap)

    async def history(
        self,
        kind: str | None = None,
        account: str | None = None,
        *,
        market: str | int | None = None,
        since: Time | None = None,
        until: Time | None = None,
        on_gap: OnGap = refuse_gap,
        undone: bool = False,
        oldest: int | None = None,
    ) -> AsyncGenerator[models.HistoryItem, None]:
        """Fills, funding, seizures and the rest, newest first, fetched a page at a time.

        Where the history lacks blocks, this raises `HistoryIncomplete`, or calls `on_gap` and goes
        on. Entries that a restore has undone are left out, unless `undone` is set. `oldest` ends
        the period with the millisecond of that many of its oldest entries, to read a list forwards.
        """
        query = {"kind": kind, "oldest": oldest, **_filter(market, since, until)}
        path, parse = self._path(account) + "/history", models.HistoryItem.model_validate
        async for item in Pages(self._transport, path, query, parse).items(on_gap, undone):
            yield item

    async def order_status(
        self,
        order: int | None = None,
        *,
        client_id: ClientId | None = None,
        account: str | None = None,
    ) -> models.OrderReport:
        """What has become of an order. It takes in every command that has been acknowledged."""
        [name] = reference(order, client_id).values()
        path = f"{self._path(account)}/orders/{name}"
        return await self._transport.json(path, "status", models.OrderReport.model_validate)

    async def order_reports(
        self, orders: Iterable[int], *, account: str | None = None
    ) -> list[models.OrderReport]:
        """`order_status` for many ids at once, in any order. One that is unknown is left out."""
        ids, parse = list(map(str, orders)), _each(models.OrderReport.model_validate)
        route = f"{self._path(account)}/orders/reports?orders="
        paths = [route + ",".join(ids[at : at + PAGE_SIZE]) for at in range(0, len(ids), PAGE_SIZE)]
        reads = [
            self._transport.json(path, "items", lambda it: parse(it["items"])) for path in paths
        ]
        return [report for page in await asyncio.gather(*reads) for report in page]

    async def open_orders(
        self, market: str | int | None = None, *, account: str | None = None
    ) -> AsyncGenerator[models.OrderReport, None]:
        """Newest first, with what each has filled. The list is the venue's, so it has no gap."""
        path, query = self._path(account) + "/orders/open", _filter(market)
        pages = Pages(
            self._transport, path, query, models.OrderReport.model_validate, sorted_by="id"
        )
        async for item in pages.items(on_gap=lambda _: None):
            yield item

    async def finished_orders(
        self,
        market: str | int | None = None,
        *,
        since: Time | None = None,
        until: Time | None = None,
        traded: bool = False,
        account: str | None = None,
        on_gap: OnGap = refuse_gap,
    ) -> AsyncGenerator[models.OrderReport, None]:
        """By when they ended, last first. With `traded`, only those that had a fill."""
        query = {**_filter(market, since, until), "traded": str(traded).lower()}
        path, parse = self._path(account) + "/orders/finished", models.OrderReport.model_validate
        pages = Pages(
            self._transport,
            path,
            query,
            parse,
            sorted_by="updated",
            must_be_current=True,
            lacks_summarised=True,
        )
        async for item in pages.items(on_gap):
            yield item

    async def fills(
        self,
        market: str | int | None = None,
        *,
        since: Time | None = None,
        until: Time | None = None,
        account: str | None = None,
        on_gap: OnGap = refuse_gap,
        oldest: int | None = None,
    ) -> AsyncGenerator[models.PastFill, None]:
        """Newest first, from those of every acknowledged command. `oldest` is as for `history`."""
        path, query = self._path(account) + "/fills", _filter(market, since, until)
        query["oldest"] = oldest
        pages = Pages(self._transport, path, query, past_fill, must_be_current=True)
        async for item in pages.items(on_gap):
            yield item

    async def candles(
        self,
        market: str | int,
        interval: Duration = "1m",
        *,
        mark: bool = False,
        since: Time | None = None,
        until: Time | None = None,
        on_gap: OnGap = refuse_gap,
    ) -> AsyncGenerator[models.Candle, None]:
        """Of trades, or of the `mark`, newest first. An interval with none has no candle."""
        path = f"/v1/markets/{quote(str(market), safe='')}/candles"
        query = {"interval": duration_text(interval), **period_query(since, until)}
        query["mark"] = "true" if mark else None
        pages = Pages(self._transport, path, query, models.Candle.model_validate, sorted_by="start")
        async for item in pages.items(on_gap):
            yield item

    async def days(
        self, markets: Iterable[str | int] | None = None, *, on_gap: OnGap = refuse_gap
    ) -> list[models.MarketDay]:
        """One candle of the last day's trades in each of these markets, or of all, with any."""
        ids, parse = await self._market_ids(markets), models.MarketDay.model_validate
        if ids == []:
            return []
        query = {"markets": ids and ",".join(map(str, ids)), "limit": None}
        pages = Pages(self._transport, "/v1/markets/days", query, parse, sorted_by="start")
        return [item async for item in pages.items(on_gap)]

    async def funding(
        self,
        market: str | int,
        *,
        since: Time | None = None,
        until: Time | None = None,
        on_gap: OnGap = refuse_gap,
    ) -> AsyncGenerator[models.FundingRate, None]:
        """A market's rates, newest first. `history("funding")` has what an account paid."""
        path = f"/v1/markets/{quote(str(market), safe='')}/funding"
        query = period_query(since, until)
        pages = Pages(self._transport, path, query, models.FundingRate.model_validate)
        async for item in pages.items(on_gap):
            yield item

    async def feed(
        self,
        topic: Literal[
            "account", "collateral", "margin", "book", "depth", "trades", "prices", "links"
        ],
        market: str | int | None = None,
        levels: int | None = None,
        *,
        ledger: int = VENUE,
        brief: bool = False,
    ) -> AsyncGenerator[feeds.Snapshot | feeds.Update, None]:
        """A snapshot and then every update, in order, reconnecting until `close`.

        `depth` gives only snapshots, of a book's best 20 `levels` unless told otherwise. With
        `brief`, a large account's snapshot leaves out its orders, claims and liens.
        """
        subject: Json = {}
        if levels is not None and topic != "depth":
            raise ValueError(f"the {topic} feed has no levels")
        if (market is None) == (topic in ("book", "depth", "trades")):
            raise ValueError(f"the {topic} feed {'needs a' if market is None else 'has no'} market")
        if market is not None:
            subject = {"market": (await self.market(market)).id}
        elif topic not in ("prices", "links"):
            subject = {"account": self._account()}
        if topic == "depth":
            subject["levels"] = 20 if levels is None else levels
        subject = {"type": topic, **subject}
        feed = feeds.Feed(self._transport, self._sockets, self._reads, ledger, subject, brief)
        try:
            while item := await feed.next():
                yield item
        finally:
            feed.close()

    # Risk and prices

    async def what_if(
        self,
        *,
        markets: str | None = None,
        prices: Mapping[str, Number] | None = None,
        over: Duration = "0s",
        dark: Mapping[str, Duration] | None = None,
        cancel_orders: bool = False,
        operations: Sequence[Json] = (),
        limit: int = 20,
    ) -> risk.Forecast:
        """Runs a scenario on a copy of the venue, at a gateway that has `--risk`.

        For example, `what_if(markets="-12%", prices={"FERRO": "-30%"}, dark={"ferrow": "10m"})`.
        """
        scenario = risk.scenario(markets, prices or {}, over, dark or {}, operations)
        scenario |= {"cancel_orders": cancel_orders, "limit": limit}
        return await self._ask_of_copy("what-if", risk.Forecast.model_validate, scenario)

    async def nearest_to_breach(self, limit: int = 20) -> risk.Nearest:
        """The accounts with the highest margin ratios, from a gateway that has `--risk`."""
        return await self._ask_of_copy(f"accounts?limit={limit:d}", risk.Nearest.model_validate)

    async def caps(self) -> list[risk.Cap]:
        """Exposure against each of the venue's caps, fullest first."""
        parse = _each(risk.Cap.model_validate)
        return await self._transport.json("/v1/risk/caps", "value", lambda it: parse(it["value"]))

    async def report(self, prices: Mapping[str, Number]) -> None:
        """Reports prices by the name of their market or asset. The key must be a reporter's.

        A bad name or price is left out with a `PriceSkipped` warning, unless all are bad.
        """
        with self._commands.order.place(VENUE) as call:
            await self.execute(VENUE, await self._commands.reports.of_names(prices), call=call)

    async def _ask_of_copy(
        self, route: str, parse: Callable[[Json], Value], body: Json | None = None
    ) -> Value:
        return await self._transport.call(
            f"/v1/risk/{route}",
            json_reader("accounts", parse),
            body,
            silence=risk.WORK_SECONDS,
        )

    # Any command

    async def sign(self, ledger: int, action: Json) -> Json:
        """Makes a new command. Save the result first to be able to `resend` it after a crash."""
        return await self._commands.sign(ledger, action, uptime())

    async def draft(self, ledger: int, action: Json, life: Duration = "24h") -> Json:
        """An unsigned command that can be signed elsewhere, and given to `resend`, within `life`.

        It is for this client's key, or else its `account`. It runs at most once, and never after
        its ledger is restored. `describe` puts it in words.
        """
        return await self._commands.draft(ledger, action, microseconds(life))

    async def resend(self, signed: Json) -> Json:
        """Sends a signed command until it has a result. However often, it runs at most once."""
        return await self._commands.resend(signed)

    async def execute(self, ledger: int, action: Json, *, call: Call | None = None) -> Json:
        """Signs and sends any action in its JSON form, and returns what was done.

        Its deadline and its place in the order count from now, or from a `call` that began earlier.
        """
        return await self._commands.execute(ledger, action, call)

    async def _move(self, asset: str | int, kind: str, amount: Number, **fields: str) -> Json:
        with self._commands.order.place(None) as call:
            found = await self._directory.held_asset(asset)
            action = {
                "type": kind,
                "asset": named_id(found.id, found.name),
                "amount": decimal_text(amount),
                **fields,
            }
            action = self._kept(action) if kind == "lock" else action
            return await self.execute(found.ledger, action, call=call)

    async def _change(self, lien: str, upkeep: Json, call: Call) -> models.Lien:
        action = self._kept({**upkeep, "lien": lien})
        done = await self.execute(lien_parts(lien)[0], action, call=call)
        return models.Lien.model_validate(done["lien"])

    async def _extend(self, life: Duration, lien: str, call: Call) -> models.Lien:
        return await self._change(lien, {"type": "extend", "life": duration_text(life)}, call)

    async def _release(
        self, lien: str, seize_max: Number | None, call: Call, amount: Number | None = None
    ) -> models.Released:
        done = await self.execute(VENUE, _release(lien, amount, seize_max), call=call)
        released = models.Released(done["amount"])
        released.seizures = models.seizures_in(done)
        return released

    async def _survey(
        self, called: float, needed: Sequence[int] | None = None
    ) -> tuple[models.Collateral, float]:
        """The collateral, and the moment that commands for its liens count their deadlines from.

        A silent ledger must not use up the time of the liens on the others. So one gateway's wait
        for it is not counted, nor is asking the other gateways once the answer is in hand. They are
        asked only if a `needed` ledger is silent, which by default is any.
        """
        asked, received = uptime(), list[tuple[models.Collateral, float]]()

        def judge(collateral: models.Collateral) -> models.Collateral:
            try:
                return treasury.if_whole(collateral)
            except Incomplete as answer:
                received.append((answer.value, uptime()))
                if needed is None or treasury.errors_of(answer.value, needed):
                    raise
                return received[-1][0]

        collateral = await self._collateral(self._owner(None), judge)
        for answer, at in received:
            if answer is collateral:
                called += uptime() - max(at - treasury.LEDGER_WAIT_SECONDS, asked)
        return collateral, called

    async def _collateral(
        self,
        owner: str,
        judge: Callable[[models.Collateral], models.Collateral],
        only: Sequence[int] | None = None,
        liens: Json | None = None,
    ) -> models.Collateral:
        """From the first gateway whose answer `judge` takes.

        It may have `only` some ledgers, and only the `liens` that a filter chooses.
        """

        async def ask(url: str, seconds: float, _: bool) -> models.Collateral:
            if not self._trust.trusts_gateway:
                return judge(await self._whereabouts.at(url, owner, only, liens))
            path = self._path(owner) + "/collateral"
            return judge(await self._transport.once(url, path, treasury.read, seconds=seconds))

        await self._trust.file()
        return await self._transport.at_any(ask)

    def _kept(self, upkeep: Json) -> Json:
        """For another's account, a lock, top-up or extension is sent as its keeper."""
        if child := self._commands.child:
            return {"type": "fund_sub_account", "account": child, "upkeep": upkeep}
        owner = self._commands.principal
        return upkeep if owner is None else {"type": "keep", "owner": owner, "upkeep": upkeep}

    async def _set_keeper(self, asset: str | int, terms: Json | None) -> None:
        with self._commands.order.place(None) as call:
            found = await self._directory.held_asset(asset)
            id = named_id(found.id, found.name)
            action = {"type": "approve_keeper", "asset": id, "terms": terms}
            await self.execute(found.ledger, action, call=call)

    async def _preview(self, action: Json, is_brief: bool) -> models.Preview:
        query = {
            "type": "preview_part" if is_brief else "preview",
            "account": self._owner(None),
            "action": action,
        }
        return await self._reads.value(VENUE, query, models.Preview.model_validate)

    async def _market_ids(self, markets: Iterable[str | int] | None) -> list[int] | None:
        return None if markets is None else [(await self.market(it)).id for it in markets]

    def _account(self) -> str:
        if account := self._acts_for or (self._key and self._key.public):
            return account
        raise ValueError("give the client a key, or name an account")

    def _owner(self, account: str | None) -> str:
        return public_key(account or self._account())

    def _path(self, account: str | None = None) -> str:
        return f"/v1/accounts/{quote(self._owner(account), safe='')}"


def _release(
    lien: str, amount: Number | None, seize_max: Number | None, within: Duration | None = None
) -> Json:
    return {
        "type": "release_with_limits",
        "lien": lien,
        "amount": _optional(decimal_text, amount),
        "seize_max": _optional(decimal_text, seize_max),
        "within": _optional(duration_text, within),
    }
