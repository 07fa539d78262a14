"""What crosses a link (P3, P4): each effect has its cause on the other ledger, and happens once."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from itertools import pairwise

from checker.checks.books import Account, after_event
from checker.checks.credit import INITIAL_MARGIN
from checker.checks.facts import Facts, Findings
from checker.checks.feeds import Prices
from checker.units import ONE, Json, millionths, span

#: A seizure rounds its amount up to a millionth of the asset, and its value down.
ROUNDING = 10


@dataclass
class Story:
    """One lien's events, by their `change`, at home and at the venue."""

    home: dict[str, list[int]] = field(default_factory=lambda: defaultdict(list))
    venue: dict[str, list[int]] = field(default_factory=lambda: defaultdict(list))


def _stories(facts: Facts, owner: str) -> dict[str, Story]:
    stories: dict[str, Story] = defaultdict(Story)
    same = {"topped_up": "locked", "lapsed": "released"}
    for _, event in facts.events(owner, "lien", "claim", "lock_returned"):
        if event["type"] == "lock_returned":  # A move can be of too little to be worth a claim.
            for change in ("locked", "released"):
                stories[event["claim"]["lien"]].venue[change].append(millionths(event["amount"]))
            continue
        change, amount = same.get(event["change"], event["change"]), millionths(event["amount"])
        if amount and event["type"] == "lien":
            stories[event["lien"]["id"]].home[change].append(amount)
        elif amount:
            stories[event["claim"]["lien"]].venue[change].append(amount)
    return stories


def locks_credited_once(facts: Facts) -> Findings:
    """The venue's claims are the locks and top-ups that were made: all, once each, in order."""
    for owner, _ in facts.traders():
        for lien, story in _stories(facts, owner).items():
            if story.home["locked"] != story.venue["locked"]:
                yield f"{lien} locked {story.home['locked']}, and claimed {story.venue['locked']}"


def released_only_when_dropped(facts: Facts) -> Findings:
    """Collateral returns early only as the venue dropped it, and always unless it ended first."""
    for owner, _ in facts.traders():
        for lien, story in _stories(facts, owner).items():
            released, dropped = story.home["released"], story.venue["released"]
            facts.judged["releases"] += len(released)
            if released != (dropped[: len(released)] if story.home["expired"] else dropped):
                yield f"{lien} released {released}, and the venue dropped {dropped}"


def dropped_only_when_asked(facts: Facts) -> Findings:
    """Short of a lapse, the venue drops a claim once for each request, and as its receipt says."""
    for owner, home in facts.traders():
        drops = Counter(
            (block, event["claim"]["lien"], millionths(event["amount"]))
            for block, event in facts.events(owner, "claim")
            if event["change"] == "released"
        )
        unanswered: Counter[str] = Counter()
        moves = facts.commands(facts.parent(owner), "move_collateral")
        for command in facts.commands(owner, "release") + moves:
            if command.answer is None or (command.accepted and command.ledger == home):
                unanswered[command.action["lien"]] += 1
            elif command.accepted and command.block and millionths(command.done["amount"]):
                drop = command.block, command.done["lien"], millionths(command.done["amount"])
                drops[drop] -= 1
                if drops[drop] < 0:
                    yield f"{owner} has a receipt for the drop {drop}, which never happened"
        for lien in Counter(lien for _, lien, _ in drops.elements()) - unanswered:
            yield f"the venue dropped its claim on {lien} more often than {owner} asked"


def expiry_exact(facts: Facts) -> Findings:
    """A lien expires no sooner than was asked, and ends exactly the published overtime later."""
    heights = {
        ledger: {s.at["number"]: s.at["height"] for s in seen if "height" in s.at}
        for ledger, seen in facts.sightings.items()
    }
    overtime = math.ceil(facts.overtime / facts.pace)
    for owner, home in facts.traders():
        for block, event in facts.events(owner, "lien"):
            height, has_ended = heights[home].get(block), event["change"] == "expired"
            facts.judged["expiries"] += has_ended
            if event["lien"].get("end") != (end := event["lien"]["expiry"] + overtime):
                yield f"{event} should show the end {end}"
            if height is not None and has_ended != (height >= end):
                yield f"{event} happened at height {height}"
        for read in facts.reads("holdings", owner):
            for lien in read.body["value"]["liens"]:
                if lien["expiry"] + overtime <= read.body["at"]["height"]:
                    yield f"{lien} is still live at {read.body['at']}"
        for command in facts.commands(owner, "lock", "top_up", "extend"):
            if command.accepted and (height := heights[home].get(command.block)) is not None:
                least = span(command.action.get("life", ""))
                if command.action["type"] != "extend":
                    least = max(least, facts.window * 3 // 2)
                if command.done["lien"].get("end") != command.done["lien"]["expiry"] + overtime:
                    yield f"the receipt {command.done} does not show the lien's end"
                if command.done["lien"]["expiry"] - height < math.ceil(least / facts.pace):
                    yield f"{command.action} at height {height} left only {command.done}"


def seizures_execute_once(facts: Facts) -> Findings:
    """Each seizure is executed once, or comes after its lien's end and is exactly reversed."""
    for owner, _ in facts.traders():
        stories = _stories(facts, owner)
        results, cash = defaultdict(list), defaultdict(list)
        for _, event in facts.events(owner, "seizure_settled", "cash"):
            if event["type"] == "seizure_settled":
                results[event["seizure"]["id"]].append(event["executed"])
            elif "seizure" in event["reason"]:
                cash[event["reason"]["seizure"]].append(millionths(event["change"]))
        executed = defaultdict(list)
        for _, event in facts.events(owner, "seizure"):
            seizure = event["seizure"]
            value, lien = millionths(seizure["value"]), seizure["lien"]
            outcome = results[seizure["id"]], cash[seizure["id"]]
            facts.judged[f"{seizure['reason']} seizures"] += 1
            if outcome == ([True], [value]):
                executed[lien].append(millionths(seizure["amount"]))
            elif outcome == ([False], [value, -value]) and stories[lien].home["expired"]:
                facts.judged["late seizures"] += 1
            else:
                yield f"{seizure} has the results and cash {outcome}"
        for lien, story in stories.items():
            if story.home["seized"] != executed[lien]:
                yield f"{lien} lost {story.home['seized']} to the seizures {executed[lien]}"


def seized_only_what_is_owed(facts: Facts) -> Findings:
    """A seizure takes no more than the debt, at no less than the price less the conversion fee."""
    prices = Prices(facts)
    for owner, home in facts.traders():
        account, asset, made = Account(), facts.assets[home], _seizures(facts, owner)
        unsure = UnsureCash()
        kinds = ("seizure", "seizure_settled", "held_settled", "fill", "cash")
        for block, event in facts.events(owner, *kinds):
            match event:
                case {"type": "seizure", "seizure": {"id": number}}:
                    yield from _judge_seizure(facts, made[number], account, unsure, asset, prices)
                    unsure.unconfirmed[number] = made[number]
                    if prices.may_be_in_doubt(block, "asset", asset["id"]):
                        unsure.provisional[number] = made[number]
                case {"type": "seizure_settled", "seizure": {"id": number}}:
                    unsure.unconfirmed.pop(number, None)
                    if not event["executed"]:
                        unsure.provisional.pop(number, None)
                case {"type": "held_settled", "seizure": number}:
                    unsure.provisional.pop(number, None)
                    if number in made and made[number].terms["reason"] == "held":
                        unsure.provisional.pop(number - 1, None)
                case _:
                    account = after_event(account, event)


@dataclass
class Seizure:
    terms: Json
    block: int
    stamp: int
    #: Its claim, as it was then.
    expiry: int = 0
    is_lapsed: bool = False


def _seizures(facts: Facts, owner: str) -> dict[int, Seizure]:
    made: dict[int, Seizure] = {}
    latest: dict[str, Seizure] = {}
    for item in facts.record.histories[owner]:
        match item["event"]:
            case {"type": "seizure", "seizure": terms}:
                seizure = Seizure(terms, item["block"], item["stamp"])
                made[terms["id"]] = latest[terms["lien"]] = seizure
            case {"type": "claim", "change": "seized", "claim": claim} if claim["lien"] in latest:
                seizure = latest.pop(claim["lien"])
                seizure.expiry, seizure.is_lapsed = claim["expiry"], claim["stage"] == "lapsed"
    return made


def _worth(seizure: Json, asset: Json, price: int) -> int:
    share = ONE - millionths(asset["conversion_fee"])
    return millionths(seizure["amount"]) * price * share // ONE**2


@dataclass
class UnsureCash:
    """The seizures whose cash may yet be taken back. A trader's liens are all on one link."""

    unconfirmed: dict[int, Seizure] = field(default_factory=dict)
    provisional: dict[int, Seizure] = field(default_factory=dict)

    def most_for(self, last: Seizure, window: int, asset: Json, price: int) -> int:
        """The most that a last seizure may stand in for."""
        cash = {
            number: max(0, millionths(it.terms["value"]) - _worth(it.terms, asset, price))
            for number, it in self.provisional.items()
        }
        for number, it in self.unconfirmed.items():
            # Only a lapsed claim can have been sealed. Any other had a whole window left, and the
            # venue measures an outage to within half of one.
            may_be_late = it.is_lapsed or last.stamp - it.stamp >= window // 2
            if may_be_late and it.expiry < last.expiry:
                cash[number] = millionths(it.terms["value"])
        return sum(cash.values())


def _judge_seizure(
    facts: Facts, made: Seizure, account: Account, unsure: UnsureCash, asset: Json, prices: Prices
) -> Findings:
    seizure, block, market = made.terms, made.block, facts.record.market
    mark, price = prices.at(block), prices.at(block, asset["id"])
    value = millionths(seizure["value"])
    if seizure["reason"] == "held":
        if value or not (made.is_lapsed and prices.may_be_in_doubt(block, "asset", asset["id"])):
            yield f"{seizure} at block {block} has a value, or is not of a lapsed claim in doubt"
        return
    if mark is None or price is None or (account.size and block >= prices.first_funding):
        return
    facts.judged["seizures valued"] += 1
    loss = account.cost - account.size * mark // ONE
    owed = loss - account.cash
    if seizure["reason"] == "lapse" and made.is_lapsed:
        if account.size and prices.is_unsure(block, market, asset["id"]):
            # It also pays the margin of a position that cannot be closed.
            if prices.may_be_in_doubt(block, "market", market):
                # No feed tells what has been reported, but the checker only repeats its marks.
                loss = max(account.cost - account.size * it // ONE for it in prices.marks)
            owed = abs(account.size) * mark // ONE // INITIAL_MARGIN + max(0, loss) - account.cash
        owed += unsure.most_for(made, facts.window, asset, price)
    rounding = ROUNDING + price // ONE
    if value > owed + rounding:
        yield f"{seizure} at block {block} is more than the {owed} that was owed"
    if abs((worth := _worth(seizure, asset, price)) - value) > rounding:
        yield f"{seizure} at block {block} is worth {worth} at the price {price}"


def payouts_arrive_once(facts: Facts) -> Findings:
    """Each payout was asked for or returns held units, is charged to cash, and arrives once."""
    for owner, _ in facts.traders():
        issued = {(block, *e["payout"].items()) for block, e in facts.events(owner, "payout")}
        held, kinds = 0, ("seizure_settled", "held_settled", "payout")
        events: list[tuple[int, Json]] = [*facts.events(owner, *kinds), (0, {})]
        for (block, event), (_, following) in pairwise(events):
            if event.get("executed") and event["seizure"]["reason"] == "held":
                held += millionths(event["seizure"]["amount"])
            elif event["type"] == "held_settled":
                held -= millionths(event["kept"]) + millionths(event["returned"])
                if held < 0:
                    yield f"{event} at block {block} settles more than was held"
                payout = following.get("payout", {})
                if (payout.get("amount"), payout.get("value")) == (event["returned"], "0"):
                    issued.discard((block, *payout.items()))
                elif millionths(event["returned"]):
                    yield f"{event} at block {block} has no payout"
        commands = facts.commands(owner, "payout")
        receipts = {(c.block, *c.done["payout"].items()) for c in commands if c.accepted}
        if receipts - issued or len(issued - receipts) > sum(c.answer is None for c in commands):
            yield f"the payouts and receipts of {owner} differ by {issued ^ receipts}"
        payouts = [event["payout"] for _, event in facts.events(owner, "payout")]
        facts.judged["payouts"] += len(payouts)
        arrived = [(e["payout"], e["amount"]) for _, e in facts.events(owner, "paid")]
        if arrived != [(payout["id"], payout["amount"]) for payout in payouts]:
            yield f"{owner} was paid {arrived} for the payouts {payouts}"
        charged: Counter[int] = Counter()
        for _, event in facts.events(owner, "cash"):
            charged[event["reason"].get("payout")] -= millionths(event["change"])
        for payout in payouts:
            if charged[payout["id"]] != millionths(payout["value"]) + millionths(payout["cut"]):
                yield f"{owner} was charged {charged[payout['id']]} for {payout}"
