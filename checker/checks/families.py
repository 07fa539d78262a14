"""Sub-accounts: what moves between relatives is not lost or doubled, and never backs both."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

from checker.checks.facts import FOREVER, Decision, Facts, Findings
from checker.checks.replies import Reply, Request, can_explain
from checker.units import VENUE, Json, millionths


class Arrival(NamedTuple):
    block: int
    source: str
    amount: int
    #: The new lien, if the units were locked as they came.
    lien: str | None


class Answer(NamedTuple):
    """A drop or a refusal that reached a lien's own ledger."""

    block: int
    dropped: int
    #: Where the ledger passed units on to, and how many.
    passed_on: tuple[str, int] | None
    refusal: str | None = None
    #: What a drop left in the lien.
    left: int = 0
    #: That of a `below_minimum` refusal.
    minimum: int = 0

    @property
    def reply(self) -> Reply:
        if self.refusal:
            return Reply("refusal", self.block, may_overtake=self.refusal == "release_expired")
        return Reply("move" if self.passed_on else "release", self.block)


def _members(facts: Facts) -> list[str]:
    parents = {trader.get("parent") for trader in facts.record.traders.values()}
    return [owner for owner in facts.record.traders if facts.parent(owner) in parents]


def _with_next(facts: Facts, owner: str) -> Iterator[tuple[int, Json, Json]]:
    """Each event on the owner's collateral ledger, and the next if it is in the same block."""
    events = facts.events(owner, "lien", "transfer", "release_refused")
    events.append((FOREVER, {}))
    for (block, event), (later, following) in pairwise(events):
        yield block, event, following if later == block else {}


def _received(facts: Facts, owner: str) -> Iterator[Arrival]:
    for block, event, following in _with_next(facts, owner):
        if source := event.get("kind", {}).get("from"):
            locks = (following.get("change"), following.get("amount")) == (
                "locked",
                event["amount"],
            )
            lien = following["lien"]["id"] if locks else None
            yield Arrival(block, source, millionths(event["amount"]), lien)


def _answers(facts: Facts, owner: str) -> dict[str, list[Answer]]:
    answers = defaultdict(list)
    for block, event, following in _with_next(facts, owner):
        if event["type"] == "release_refused":
            refusal = event["refusal"]
            minimum = millionths(refusal["minimum"]) if refusal["code"] == "below_minimum" else 0
            answers[event["lien"]].append(Answer(block, 0, None, refusal["code"], minimum=minimum))
        elif event.get("change") == "released":
            to, dropped = following.get("kind", {}).get("to"), millionths(event["amount"])
            sent = (to, millionths(following["amount"])) if to else None
            if sent and sent[1] != dropped and _is_funding(facts, owner, *sent):
                sent = None
            left = millionths(event["lien"]["remaining"])
            answers[event["lien"]["id"]].append(Answer(block, dropped, sent, left=left))
    return answers


def _is_funding(facts: Facts, payer: str, owner: str, amount: int) -> bool:
    """Whether a parent sent this for a lock. No two amounts that traders choose are alike."""
    locks = facts.commands(owner, "lock", "top_up") if payer == facts.parent(owner) else []
    return any(millionths(lock.action["amount"]) == amount for lock in locks)


def arrivals(facts: Facts, owner: str) -> list[Arrival]:
    """What moves have brought to `owner`."""
    relatives = [key for key in facts.record.traders if facts.parent(key) == facts.parent(owner)]
    sent = {
        (answer.block, source, answer.passed_on)
        for source in relatives
        for answers in _answers(facts, source).values()
        for answer in answers
    }
    return [
        it for it in _received(facts, owner) if (it.block, it.source, (owner, it.amount)) in sent
    ]


def moves_arrive_once(facts: Facts) -> Findings:
    """A move takes its own drop to where it was asked to, and nothing else is passed on."""
    arrived = {
        (owner, *arrival[:3], arrival.lien is not None)
        for owner in _members(facts)
        for arrival in _received(facts, owner)
    }

    def fits(source: str, move: Decision, answer: Answer) -> bool:
        to, asked = move.action["to"], move.action["amount"]
        if answer.passed_on is None:
            return not answer.dropped
        # With no amount, a move is of what the lien held at the time, which a top-up may raise.
        amount = min(answer.dropped, millionths(asked) if asked else answer.passed_on[1])
        arrival = to, answer.block, source, amount, move.action["life"] is not None
        return answer.passed_on == (to, amount) and arrival in arrived

    for owner in _members(facts):
        commands = facts.commands(facts.parent(owner), "move_collateral")
        for lien, answers in _answers(facts, owner).items():
            moves = [move for move in commands if move.action["lien"] == lien]
            unanswered = [move for move in moves if move.answer is None]
            begun = sorted((m for m in moves if m.accepted), key=lambda move: move.block or 0)
            blocks = [move.block or 0 for move in begun] + [FOREVER]
            others = list(answers)
            for move, (start, end) in zip(begun, pairwise(blocks), strict=True):
                # A block applies the venue's messages before it runs its commands.
                fitting = [it for it in others if start < it.block <= end and fits(owner, move, it)]
                facts.judged["moves"] += bool(fitting)
                if fitting:
                    others.remove(max(fitting, key=lambda it: it.passed_on is not None))
                elif end != FOREVER:
                    yield f"{move.action} was replaced before it was answered"
            for answer in (it for it in others if it.passed_on):
                if asked := [move for move in unanswered if fits(owner, move, answer)]:
                    unanswered.remove(asked[0])
                else:
                    yield f"nobody asked to move anything of {lien}, and there was {answer}"
            kept = [it for it in others if it.dropped and not it.passed_on]
            if kept and not _were_released(facts, owner, lien, moves, answers):
                yield f"the units of a move stayed with its source, in one of {kept}"


def _were_released(
    facts: Facts, owner: str, lien: str, moves: list[Decision], answers: list[Answer]
) -> bool:
    """Whether each drop that stayed with `owner` can be a release's, a lapse or a returned lock."""
    releases = [it for it in facts.commands(owner, "release") if it.action["lien"] == lien]
    asked = [it for it in releases + moves if it.answer is None or it.accepted]
    requests = [
        Request("release" if it.action["type"] == "release" else "move", it.block)
        for it in asked
        if it.ledger != VENUE
    ]
    # Once the lien has ended, its own ledger refuses a move too.
    last = max(place for place, it in enumerate(answers) if it.dropped)
    # Right after its drop, it also refuses a move that passes on or leaves behind too little.
    amounts = [millionths(it.action["amount"]) for it in moves if it.action["amount"]]
    too_small = {
        drop
        for drop, following in pairwise(answers)
        if drop.dropped and (following.block, following.refusal) == (drop.block, "below_minimum")
        if min(drop.dropped, drop.left, *amounts) < following.minimum
    }
    replies = [
        it.reply for it in answers[: last + 1] if (it.dropped or it.refusal) and it not in too_small
    ]
    events = facts.events(owner, "claim", "lock_returned")
    causes = [it.get("change", it["type"]) for _, it in events if it["claim"]["lien"] == lien]
    unasked = causes.count("lapsed") + causes.count("lock_returned")
    return can_explain(requests, replies, len(asked) - len(requests) + unasked)


def moved_units_back_one_account(facts: Facts) -> Findings:
    """The venue credits a move's destination only after it has cut the claim of its source."""
    credited = {}
    for owner in _members(facts):
        claims = reversed(facts.events(owner, "claim"))
        first = {event["claim"]["lien"]: block for block, event in claims}
        for arrival in _received(facts, owner):
            credited[arrival.block, arrival.source, (owner, arrival.amount)] = first.get(
                arrival.lien
            )
    for owner in _members(facts):
        drops = defaultdict(list)
        for block, event in facts.events(owner, "claim", "lock_returned"):
            if event.get("change", "released") in ("released", "lapsed"):
                drops[event["claim"]["lien"]].append((block, millionths(event["amount"])))
        for lien, answers in _answers(facts, owner).items():
            freed = 0
            for answer in answers:
                freed += answer.dropped
                if answer.passed_on and (
                    at := credited.get((answer.block, owner, answer.passed_on))
                ):
                    facts.judged["credited moves"] += 1
                    if sum(amount for block, amount in drops[lien] if block < at) < freed:
                        yield f"{answer} was credited at block {at}, while {lien} still claimed it"


def cash_transfers_run_once(facts: Facts) -> Findings:
    """Cash leaves one relative and reaches another in one block, once for each that was asked."""
    sent: Counter[tuple[int | None, str, str, int]] = Counter()
    received = sent.copy()
    for owner in _members(facts):
        for block, event in facts.events(owner, "cash"):
            other, change = event["reason"].get("with"), millionths(event["change"])
            if other and change < 0:
                sent[block, owner, other, -change] += 1
            elif other:
                received[block, other, owner, change] += 1
    facts.judged["cash transfers"] += sent.total()
    for half in (sent - received) + (received - sent):
        yield f"the transfer {half} changed only one account"

    def effect(command: Decision) -> tuple[str, str, int]:
        return command.action["from"], command.action["to"], millionths(command.action["value"])

    commands = [command for command in facts.decisions if command.action["type"] == "transfer_cash"]
    promised = Counter((c.block, *effect(c)) for c in commands if c.accepted)
    for lost in promised - sent:
        yield f"there is a receipt for the transfer {lost}, which never happened"
    unasked = Counter(transfer[1:] for transfer in (sent - promised).elements())
    for extra in unasked - Counter(effect(c) for c in commands if c.answer is None):
        yield f"the transfer {extra} ran more often than it was asked for"


def relatives_never_trade(facts: Facts) -> Findings:
    """No order fills against an order of the same family."""
    sides = Counter(
        (facts.parent(owner), event["fill"]["trade"])
        for owner in _members(facts)
        for _, event in facts.events(owner, "fill")
        if event["fill"]["order"] is not None
    )
    for (parent, trade), count in sides.items():
        if count > 1:
            yield f"the family of {parent} was on both sides of trade {trade}"


def isolation_holds(facts: Facts) -> Findings:
    """An isolated sub-account can place no order in another market."""
    for owner, trader in facts.record.traders.items():
        trades = facts.commands(owner, "trade") if trader.get("market") is not None else []
        for command in (command for command in trades if command.accepted):
            for asked, result in zip(
                command.action["instructions"], command.done["results"], strict=True
            ):
                if asked.get("order", {}).get("market") not in (None, trader["market"]):
                    facts.judged["orders outside an isolated market"] += 1
                    if result["type"] != "refused":
                        yield f"{owner} is isolated elsewhere, and placed {asked}"
