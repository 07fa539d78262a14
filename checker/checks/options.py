"""Brackets, trailing stops, expiry and groups do as docs/orders.md says, through faults."""

from collections import Counter
from dataclasses import dataclass
from typing import NamedTuple

from checker.checks.facts import FOREVER, Facts, Findings, Steps, highest_so_far
from checker.checks.feeds import Prices
from checker.checks.replay import SPARING, Order, Replay, closes, past_zero, replays
from checker.units import ONE, SECOND, VENUE, Json, millionths, span

#: The level in a bracket for each kind of trigger.
_LEVELS = {"take_profit": "take_profit", "stop": "stop_loss"}
#: Expired orders are removed in the background, which takes far fewer blocks than this.
REMOVED_WITHIN = 100
#: The furthest ahead that a command's deadline can be.
DEADLINE_MAX = 60 * SECOND


def options_saved(facts: Facts) -> Findings:
    """In every read, an open order has the options that it was sent with."""
    for replay in replays(facts):
        for read in facts.reads("account", replay.owner):
            account = read.body["value"]
            listed = {it["order"]: it["options"] for it in account.get("order_options", [])}
            for order in account["orders"]:
                found, asked = listed.get(order["id"], {}), replay.options(order["order"])
                if any(found.get(name) != asked.get(name) for name in found | asked):
                    yield f"{order} has the options {found} at {read.body['at']}, and not {asked}"


class Leg(NamedTuple):
    market: int
    side: str
    entry: int
    trigger: str


def _leg(order: Order | None) -> Leg | None:
    if order is None or order.entry is None or order.ended:
        return None
    terms = order.terms
    return Leg(terms["market"], terms["side"], order.entry, terms["trigger"]["type"])


def _open_legs(replay: Replay) -> dict[Leg, int]:
    orders = replay.orders.values()
    return {leg: millionths(order.terms["size"]) for order in orders if (leg := _leg(order))}


def legs_follow_fills(facts: Facts) -> Findings:
    """After each block, a leg is as large as what its entry opened, less what either leg closed."""
    for replay in replays(facts):
        due: dict[Leg, int] = {}
        positions: dict[int, str] = {}
        for at, event in replay:
            match event:
                case {"type": "snapshot", "account": account}:
                    due = _open_legs(replay)
                    positions = {it["market"]: it["size"] for it in account["positions"]}
                case {"type": "bracket_leg"}:
                    facts.judged["bracket legs"] += 1
                case {"type": "fill", "fill": fill}:
                    due = _after_fill(due, replay, fill)
                    positions[fill["market"]] = fill["position"]
                case {"type": "orders_voided"} if event["change"] not in SPARING:
                    due = {k: v for k, v in due.items() if event["market"] not in (None, k.market)}
                case {"type": "order", "order": new} if leg := _leg(replay.orders.get(new["id"])):
                    size = millionths(new["order"]["size"])
                    if size == abs(millionths(positions.get(leg.market, "0"))) < due.get(leg, 0):
                        due[leg] = size  # It fired, and was cut to the position.
                case {"type": "end"} if (found := _open_legs(replay)) != due:
                    yield f"{replay.owner} has the legs {found} at {at}, and should have {due}"
                    due = found


def _after_fill(before: dict[Leg, int], replay: Replay, fill: Json) -> dict[Leg, int]:
    size, due = abs(millionths(fill["size"])), Counter(before)
    side, exit_side = ("buy", "sell") if millionths(fill["size"]) > 0 else ("sell", "buy")
    filled = _leg(replay.orders.get(fill["order"]))
    for leg in before:
        if closes(fill) and (leg.market, leg.side) == (fill["market"], side):
            due[leg] = 0
        elif filled and filled.entry == leg.entry:
            due[leg] -= size
    bracket = replay.options(fill).get("bracket") or {}
    for trigger, level in _LEVELS.items():
        if bracket.get(level) and past_zero(fill) > 0:
            due[Leg(fill["market"], exit_side, fill["order"], trigger)] += min(
                size, past_zero(fill)
            )
    return dict(+due)


def ended_orders_never_fill(facts: Facts) -> Findings:
    """No order fills once it is removed or void, or its group or its position has ended."""
    for replay in replays(facts):
        for at, event in replay:
            facts.judged["cancelled groups"] += event["type"] == "group_cancelled"
            if fill := event.get("fill"):
                order = replay.orders.get(fill["order"])
                if fill["order"] in replay.removed or (order and order.ended):
                    yield f"{fill} at {at} is of an order that had ended: {order}"


def _long_ago(facts: Facts) -> Steps[int]:
    """For each block, a stamp by which all that was due should have been removed."""
    blocks = (sighting.at for sighting in facts.sightings[VENUE])
    return highest_so_far((at["number"] + REMOVED_WITHIN, at["stamp"]) for at in blocks)


def orders_expire_on_time(facts: Facts) -> Findings:
    """An order neither fills nor fires from its expiry. It is removed soon after, not before."""
    long_ago = _long_ago(facts)
    for replay in replays(facts):
        for at, event in replay:
            if event["type"] in ("fill", "order"):
                subject = event.get("fill") or event["order"]["order"]
                change = event.get("change", "fill")
                is_late = at["stamp"] >= replay.options(subject).get("expires_at", FOREVER)
                facts.judged["expired orders"] += change == "expired"
                if change in (("fill", "triggered") if is_late else ("expired",)):
                    yield f"{event} happened at {at} to an order with {replay.options(subject)}"
        for read in facts.reads("account", replay.owner):
            for order in read.body["value"]["orders"]:
                expiry = replay.options(order["order"]).get("expires_at", FOREVER)
                if expiry <= long_ago.at(read.body["at"]["number"]):
                    yield f"{order} expired at {expiry}, and is still open at {read.body['at']}"


def _switch_times(facts: Facts, owner: str) -> list[tuple[int, int]]:
    """Each group whose switch surely ran out, since nothing can have set it again, and when."""
    settings = []
    cuts = [fault for fault in facts.record.faults if fault.what == "power cut"]
    for command in facts.commands(owner, "trade"):
        for place, asked in enumerate(command.action["instructions"]):
            if asked["type"] != "group_switch":
                continue
            if command.answer is None:
                settings.append((asked, command.deadline - DEADLINE_MAX, command.deadline))
            elif command.accepted and command.done["results"][place]["type"] != "refused":
                # A power cut may fire a switch early, and that disarms it.
                until = command.answer.received + span(asked["after"] or "")
                if any(command.sent < cut.end and cut.start < until for cut in cuts):
                    asked = asked | {"after": None}
                settings.append((asked, command.answer.body["stamp"], command.answer.body["stamp"]))
    times = []
    for asked, start, end in settings:
        if start == end and asked["after"]:
            group, due = asked["group"], start + span(asked["after"])
            if sum(it["group"] == group and a < due and start <= b for it, a, b in settings) == 1:
                times.append((group, due))
    return times


def group_switches_fire(facts: Facts) -> Findings:
    """Once a group's switch has run out, the orders that it had cannot fill, and are cancelled."""
    long_ago = _long_ago(facts)
    for replay in replays(facts):
        times = _switch_times(facts, replay.owner)
        facts.judged["switches that ran out"] += len(times)
        for at, event in replay:
            if event["type"] == "fill" and event["fill"]["order"] in replay.orders:
                live, stamp = [replay.orders[event["fill"]["order"]]], at["stamp"]
            elif event["type"] == "end":
                live = [order for order in replay.orders.values() if not order.ended]
                stamp = long_ago.at(at["number"])
            else:
                continue
            for order in live:
                for group, due in times:
                    if order.options.get("group") == group and order.since < due <= stamp:
                        yield f"{order} is live at {at}, though its switch ran out at {due}"


@dataclass
class Guard:
    """A model of one group's market maker protection."""

    limits: Json
    #: A snapshot does not say how much has been counted.
    is_known: bool
    frozen_until: int = 0
    window_end: int = 0
    gross: int = 0
    net: int = 0

    def trips(self, notional: int, stamp: int) -> bool:
        if stamp >= self.window_end:
            self.window_end, self.gross, self.net = stamp + span(self.limits["window"]), 0, 0
        self.gross, self.net = self.gross + abs(notional), self.net + notional
        gross_max, net_max = self.limits["gross_max"], self.limits.get("net_max")
        return self.gross >= millionths(gross_max) or abs(self.net) >= millionths(
            net_max or gross_max
        )

    def after_trip(self, stamp: int) -> "Guard":
        freeze = self.limits.get("freeze")
        return Guard(self.limits, True, stamp + span(freeze) if freeze else FOREVER)


def protection_trips_exactly(facts: Facts) -> Findings:
    """The fill that reaches a group's limit cancels it, no other does, and it is then frozen."""
    for replay in replays(facts):
        guards: dict[int, Guard] = {}
        trips_due: Counter[int] = Counter()
        for at, event in replay:
            match event:
                case {"type": "snapshot", "account": account}:
                    groups = (it for it in account.get("groups", []) if it["protection"])
                    guards = {it["id"]: Guard(it["protection"], False) for it in groups}
                case {"type": "group_protected", "group": group, "protection": None}:
                    guards.pop(group, None)
                case {"type": "group_protected", "group": group, "protection": limits}:
                    guards[group] = Guard(limits, True)
                case {"type": "fill", "fill": {"maker": True} as fill}:
                    group = replay.options(fill).get("group")
                    if group in guards and guards[group].is_known:
                        trips_due[group] += guards[group].trips(
                            millionths(fill["notional"]), at["stamp"]
                        )
                case {"type": "group_cancelled", "change": "protection", "group": group}:
                    facts.judged["tripped groups"] += 1
                    trips_due[group] -= group not in guards or guards[group].is_known
                    if group in guards:
                        guards[group] = guards[group].after_trip(at["stamp"])
                case {"type": "order", "change": "opened", "order": new}:
                    group = replay.options(new["order"]).get("group")
                    if group in guards and at["stamp"] < guards[group].frozen_until:
                        yield f"{new} joined the frozen group {group} at {at}"
                case {"type": "end"} if any(trips_due.values()):
                    yield f"at {at}, {replay.owner} lacks these groups' trips: {dict(trips_due)}"
                    trips_due.clear()


def stops_trail_the_mark(facts: Facts) -> Findings:
    """A trailing stop only moves towards the mark, and to its distance from it."""
    prices = Prices(facts)
    for replay in replays(facts):
        for at, event in replay:
            if (event["type"], event.get("change")) != ("order", "amended"):
                continue
            old, new = replay.orders.get(event["order"]["id"]), event["order"]["order"]
            if old and (trail := old.options.get("trail")):
                facts.judged["trailed stops"] += 1
                below = 1 if new["side"] == "sell" else -1
                before, after = (millionths(it["trigger"]["mark"]) for it in (old.terms, new))
                mark = prices.at(at["number"])
                due = after if mark is None else mark * (ONE - below * millionths(trail)) // ONE
                if before != after and (below * (after - before) < 0 or abs(after - due) > 1):
                    yield f"{old} moved to {after} at {at}, where the mark was {mark}"
