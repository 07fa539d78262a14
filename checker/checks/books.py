"""Each ledger's own books (P1, P6): receipts, events, reads and statements all add up."""

import csv
from collections import Counter, defaultdict
from typing import NamedTuple

from checker.checks.facts import Decision, Facts, Findings, Steps
from checker.checks.families import arrivals
from checker.checks.linear import free_balance
from checker.units import Json, millionths

_LIEN_COMMANDS = {"lock": "locked", "top_up": "topped_up", "extend": "extended"}

#: Which way each kind of payment moves free funds. Mints are counted by their receipts.
_INWARD = {"paid": 1, "received": 1, "sent": -1, "minted": 0}


class Account(NamedTuple):
    cash: int = 0
    size: int = 0
    #: What the open position cost.
    cost: int = 0


def _amount(item: Json, name: str = "amount") -> int:
    return millionths(item.get(name) or "0")


def lien_commands_ran_once(facts: Facts) -> Findings:
    """Each acknowledged lock, top-up and extension is in its block, and nothing else is."""
    for owner, _ in facts.traders():
        commands = facts.commands(owner, *_LIEN_COMMANDS)
        happened: Counter[tuple[int | None, str, int, str]] = Counter(
            (block, event["change"], _amount(event), event["lien"]["id"])
            for block, event in facts.events(owner, "lien")
            if event["change"] in _LIEN_COMMANDS.values()
        )
        promised = Counter(
            (c.block, *_effect(c), c.done["lien"]["id"]) for c in commands if c.accepted
        )
        facts.judged["locks, top-ups and extensions"] += promised.total()
        for lost in promised - happened:
            yield f"{owner} has a receipt for {lost}, which never happened"
        unasked = Counter(effect[1:3] for effect in (happened - promised).elements())
        unasked -= Counter(("locked", move.amount) for move in arrivals(facts, owner) if move.lien)
        for extra in unasked - Counter(_effect(c) for c in commands if c.answer is None):
            yield f"{owner} had {extra} more often than it asked"


def _effect(command: Decision) -> tuple[str, int]:
    return _LIEN_COMMANDS[command.action["type"]], _amount(command.action)


def lien_ids_unique(facts: Facts) -> Findings:
    """No two locks get the same lien, whatever was lost or restarted between them."""
    locks = (c for c in facts.decisions if c.action["type"] == "lock" and c.accepted)
    for lien, count in Counter(lock.done["lien"]["id"] for lock in locks).items():
        if count > 1:
            yield f"{count} locks were given the lien {lien}"


def holdings_add_up(facts: Facts) -> Findings:
    """Every read of a trader's free funds and liens is what its events add up to."""
    minted: dict[str, Steps[int]] = defaultdict(lambda: Steps(0))
    for command in facts.decisions:
        if command.action["type"] == "mint" and command.accepted and command.block:
            for grant in command.action["grants"]:
                minted[grant["to"]].set(command.block, _amount(grant))
    for owner, _ in facts.traders():
        moved: Steps[int] = Steps(0)
        liens: Steps[dict[str, int]] = Steps({})
        for block, event in facts.events(owner, "lien", "paid", "transfer"):
            amount = _amount(event)
            if event["type"] == "lien":
                into_lien = amount if event["change"] in _LIEN_COMMANDS.values() else -amount
                moved.set(block, moved.last - into_lien * (event["change"] != "seized"))
                liens.set(block, _added(liens.last, event["lien"]["id"], into_lien))
            else:
                moved.set(block, moved.last + amount * _INWARD[event.get("kind", event)["type"]])
        for read in facts.reads("holdings", owner):
            block, holdings = read.body["at"]["number"], read.body["value"]
            found = (
                free_balance(holdings),
                {n["id"]: _amount(n, "remaining") for n in holdings["liens"]},
            )
            due = minted[owner].at(block) + moved.at(block), liens.at(block)
            if found != due:
                yield f"{owner} holds {found} at block {block}, and its events give {due}"
            for lien in holdings["liens"]:
                parts = sum(_amount(lien, part) for part in ("remaining", "seized", "dropped"))
                if parts != _amount(lien, "locked"):
                    yield f"the parts of {lien} do not add up"


def _added(amounts: dict[str, int], lien: str, change: int) -> dict[str, int]:
    changed = amounts | {lien: amounts.get(lien, 0) + change}
    return {name: amount for name, amount in changed.items() if amount}


def accounts(facts: Facts, owner: str) -> Steps[Account]:
    """The owner's cash and position after each block, worked out from its fills and cash events."""
    steps = Steps(Account())
    for block, event in facts.events(owner, "fill", "cash"):
        steps.set(block, after_event(steps.last, event))
    return steps


def after_event(account: Account, event: Json) -> Account:
    if event["type"] == "cash":
        return account._replace(cash=account.cash + _amount(event, "change"))
    realised, fee, size, notional = (
        _amount(event["fill"], name) for name in ("realised", "fee", "size", "notional")
    )
    return Account(
        account.cash + realised - fee, account.size + size, account.cost + notional + realised
    )


def accounts_add_up(facts: Facts) -> Findings:
    """Every read of a trader's cash, position and claims is what its events add up to."""
    for owner, _ in facts.traders():
        model = accounts(facts, owner)
        claims: Steps[dict[str, int]] = Steps({})
        for block, event in facts.events(owner, "claim"):
            change = _amount(event) * {"locked": 1, "stage": 0}.get(event["change"], -1)
            claims.set(block, _added(claims.last, event["claim"]["lien"], change))
        for read in facts.reads("account", owner):
            block, value = read.body["at"]["number"], read.body["value"]
            position: Json = next(iter(value["positions"]), {})
            cash = _amount(value["margin"], "cash")
            held = {c["lien"]: _amount(c) for c in value["claims"] if _amount(c)}
            found = Account(cash, _amount(position, "size"), _amount(position, "cost")), held
            if found != (due := (model.at(block), claims.at(block))):
                yield f"{owner} has {found} at block {block}, and its events give {due}"


def orders_saved(facts: Facts) -> Findings:
    """A bid that cannot fill rests from its acknowledged placing to its acknowledged cancelling."""
    for owner, _ in facts.traders("bidder"):
        commands = facts.commands(owner, "trade")
        for read in facts.reads("account", owner):
            block, orders = read.body["at"]["number"], read.body["value"]["orders"]
            resting = [order["order"]["client_id"] for order in orders]
            surely, perhaps = _resting(commands, block, read.received)
            facts.judged["reads of resting orders"] += 1
            if not surely <= set(resting) <= perhaps or len(set(resting)) < len(resting):
                yield f"{owner} has the orders {resting} at block {block}, and should have {surely}"


def _resting(commands: list[Decision], block: int, time: int) -> tuple[set[str], set[str]]:
    """A bidder has one command at a time, so only those left unanswered can run out of order."""
    surely: set[str] = set()
    perhaps: set[str] = set()
    for command in commands:
        (instruction,) = command.action["instructions"]
        unknown = command.answer is None and command.sent < time
        ran = command.accepted and (command.block or 0) <= block
        if not unknown and not (ran and command.done["results"][0]["type"] != "refused"):
            continue
        if instruction["type"] == "place":
            perhaps.add(instruction["order"]["client_id"])
            surely |= {instruction["order"]["client_id"]} if ran else set()
        else:
            gone = {instruction["order"]["client_id"]} if "order" in instruction else set(perhaps)
            surely -= gone
            perhaps -= gone if ran else set()
    return surely, perhaps


def fills_saved(facts: Facts) -> Findings:
    """A gambler's orders filled exactly as their receipts said, and no others of its did."""
    for owner, _ in facts.traders("gambler"):
        filled: Counter[tuple[int | None, int]] = Counter()
        for block, event in facts.events(owner, "fill"):
            fill = event["fill"]
            facts.judged[f"{fill['kind']} fills"] += 1
            if fill["kind"] == "order":
                filled[block, fill["order"]] += abs(_amount(fill, "size"))
        commands = facts.commands(owner, "trade")
        for command in commands:
            result = command.done["results"][0] if command.accepted else {}
            if result.get("type") == "placed":
                found = filled.pop((command.block, result["order"]), 0)
                if found != abs(_amount(result, "filled")):
                    yield f"{owner} was told {result} at block {command.block}, and {found} filled"
        if len(filled) > sum(command.answer is None for command in commands):
            yield f"{owner} has fills for orders that it was never told of: {dict(filled)}"


def statements_add_up(facts: Facts) -> Findings:
    """A statement's changes add up to its totals, and to the cash that the events give."""
    for owner, _ in facts.traders():
        total, kinds = 0, set()
        cash = Steps(0)  # The statement may go past the last read, so this takes the whole history.
        for item in facts.record.histories[owner]:
            if item["event"]["type"] in ("fill", "cash"):
                cash.set(item["block"], after_event(Account(cash.last), item["event"]).cash)
        for line in csv.DictReader(facts.record.statements[owner].splitlines()):
            facts.judged["statement lines"] += 1
            total += _amount(line, "change")
            kinds.add(line["kind"])
            if total != _amount(line, "total") or line["kind"] == "not_recorded":
                yield f"the statement of {owner} has {line}, where the sum is {total}"
            if line["kind"] == "cash" and total != cash.at(int(line["block"])):
                yield f"the statement of {owner} has {line}, which is not its cash"
        if not kinds >= {"cash", "balance"}:
            yield f"the statement of {owner} has no end"


def supply_conserved(facts: Facts) -> Findings:
    """On each collateral ledger, what was minted is free, locked or in the pool."""
    for read in facts.reads("supply"):
        for supply in read.body["value"]:
            facts.judged["supply reads"] += 1
            parts = sum(_amount(supply, part) for part in ("free", "locked", "pool"))
            if parts != _amount(supply, "minted"):
                yield f"at block {read.body['at']['number']}, {supply} does not add up"


def ledgers_agree(facts: Facts) -> Findings:
    """With nothing in flight, the venue's claims and pool are the ledgers', for all traders."""
    for risk in facts.final_reads("risk"):
        totals = {asset["asset"]: asset for asset in risk.body["value"]["assets"]}
        for read in facts.final_reads("supply"):
            for supply in read.body["value"]:
                facts.judged["assets reconciled"] += 1
                venue = totals[supply["asset"]["id"]]
                booked = [_amount(venue, n) for n in ("claimed", "pool", "seizures_in_flight")]
                if booked != [_amount(supply, "locked"), _amount(supply, "pool"), 0]:
                    yield f"ledger {read.ledger} ends with {supply}, and the venue with {venue}"


def positions_net_out(facts: Facts) -> Findings:
    """In the checker's market, open interest is its traders' longs or shorts. The fund evens it."""
    models = [accounts(facts, owner) for owner, _ in facts.traders()]
    for read in facts.reads("listings"):
        sizes = [model.at(read.body["at"]["number"]).size for model in models]
        sides = sum(s for s in sizes if s > 0), -sum(s for s in sizes if s < 0)
        for listed in read.body["value"]["markets"]:
            mine = listed["market"]["id"] == facts.record.market
            if mine and _amount(listed, "open_interest") != max(sides):
                yield f"{listed} does not fit longs and shorts of {sides}"
