"""Credit is backed (P2), and new risk needs a link that works (P5).

Two ledgers' clocks are never compared. A venue block is stamped after its commands were sent, so
whatever the checker had seen of a collateral ledger before sending one was true at that stamp.
"""

from collections.abc import Iterator

from checker.checks.books import accounts
from checker.checks.facts import Facts, Findings, Steps
from checker.checks.feeds import Prices
from checker.units import ONE, SECOND, VENUE, Json, millionths

#: What a replica may still do with a proof that a relay handed it just before being killed.
PROOF_IN_HAND = SECOND // 2
INITIAL_MARGIN = 10
#: A bound is this much above the estimate that credit goes by, after an unmeasured outage.
UNMEASURED = 2**52


def _claims(facts: Facts, owner: str) -> Iterator[tuple[int, Json]]:
    """Every state of a claim that the venue showed, with its block."""
    for read in facts.reads("account", owner):
        yield from ((read.body["at"]["number"], claim) for claim in read.body["value"]["claims"])
    yield from ((block, event["claim"]) for block, event in facts.events(owner, "claim"))


def credit_within_haircut(facts: Facts) -> Findings:
    """A claim's credit is at most its value less the haircut, and an account's is their sum."""
    prices = Prices(facts)
    for owner, home in facts.traders():
        share = ONE - millionths(facts.assets[home]["haircut"])
        for block, claim in _claims(facts, owner):
            if (price := prices.at(block, claim["asset"])) is not None:
                facts.judged["claims valued"] += 1
                if (
                    millionths(claim["credit"])
                    > millionths(claim["amount"]) * price * share // ONE**2
                ):
                    yield f"{claim} at block {block} has too much credit for the price {price}"
        for read in facts.reads("account", owner):
            value = read.body["value"]
            # Each claim's credit is rounded down by itself.
            most = sum(millionths(claim["credit"]) + 1 for claim in value["claims"])
            if millionths(value["margin"]["credit"]) > most:
                yield f"{owner} has more credit than its claims give: {read.body}"


def credit_ends_before_expiry(facts: Facts) -> Findings:
    """No credit is given once the lien's real height is within the seizure window of its expiry."""
    heights, window = facts.highest_seen("height"), facts.window // facts.pace
    for owner, home in facts.traders():
        for block, claim in _claims(facts, owner):
            left = claim["expiry"] - heights[home].at(facts.venue_stamped_after.at(block))
            facts.judged["lapsed claims"] += claim["stage"] == "lapsed"
            counts = millionths(claim["credit"]) > 0 and left <= window
            backs = claim["stage"] == "backing" and left <= window * 3 // 2
            if (counts or backs) and millionths(claim["amount"]):
                yield f"{claim} at block {block} had at most {left} heights left"


def claims_backed(facts: Facts) -> Findings:
    """A claim never includes what was already seen to leave its lien, released or seized."""
    seen = facts.highest_seen("number")
    for owner, home in facts.traders():
        gone: dict[str, Steps[int]] = {}
        for block, event in facts.events(owner, "lien"):
            steps = gone.setdefault(event["lien"]["id"], Steps(0))
            if event["change"] in ("released", "seized"):
                steps.set(block, steps.last + millionths(event["amount"]))
        proven: dict[str, Steps[int]] = {}
        for block, event in facts.events(owner, "claim", "lock_returned"):
            steps = proven.setdefault(event["claim"]["lien"], Steps(0))
            if event.get("change", "locked") == "locked":
                steps.set(block, steps.last + millionths(event["amount"]))
        for read in facts.reads("account", owner):
            for claim in read.body["value"]["claims"]:
                locked = proven.get(claim["lien"], Steps(0)).at(read.body["at"]["number"])
                lost = gone.get(claim["lien"], Steps(0)).at(seen[home].at(read.sent))
                if millionths(claim["amount"]) > locked - lost:
                    yield f"{claim} at {read.body['at']}, when {lost} of {locked} had left the lien"


def bounds_true(facts: Facts) -> Findings:
    """The venue's upper bound is above the real height, and a fresh link has recent news."""
    heights = facts.highest_seen("height")
    for read in facts.reads("links"):
        stamped_after = facts.venue_stamped_after.at(read.body["at"]["number"])
        for link in read.body["value"]:
            if link["frozen"]:
                yield f"the link from ledger {read.ledger} to {link['peer']} froze"
            if read.ledger != VENUE or link["bound"]["upper"] is None:
                continue
            bound, real = link["bound"], heights[link["peer"]]
            facts.judged["fresh bounds" if bound["fresh"] else "stale bounds"] += 1
            if bound["upper"] % UNMEASURED < real.at(stamped_after):
                yield f"{link} at {read.body['at']}, when the height was {real.at(stamped_after)}"
            recently = real.at(stamped_after - facts.stale_after * 1_001 // 1_000)
            if bound["fresh"] and bound["proven"] < recently:
                yield f"{link} at {read.body['at']} is fresh, but knows nothing of {recently}"


def margin_covered(facts: Facts) -> Findings:
    """A gambler's new position, or a release or transfer under one, leaves its initial margin."""
    prices = Prices(facts)
    for owner, home in facts.traders("gambler"):
        asset, model = facts.assets[home], accounts(facts, owner)
        backing: Steps[dict[str, int]] = Steps({})
        risky = set()
        for block, event in facts.events(owner, "claim", "fill", "cash"):
            if event["type"] == "claim":
                claim = event["claim"]
                amount = millionths(claim["amount"]) * (claim["stage"] == "backing")
                backing.set(block, backing.last | {claim["lien"]: amount})
            if event.get("change") == "released" or _opens(event.get("fill")) or _sends(event):
                risky.add(block)
        for block in sorted(risky):
            mark, price, account = prices.at(block), prices.at(block, asset["id"]), model.at(block)
            if mark and price and account.size:
                facts.judged["margins"] += 1
                value = sum(backing.at(block).values()) * price // ONE
                credit = value * (ONE - millionths(asset["haircut"])) // ONE
                loss = min(0, account.size * mark // ONE - account.cost)
                needed = abs(account.size) * mark // ONE // INITIAL_MARGIN
                if credit + account.cash + loss + 2 < needed:
                    yield f"at block {block} {owner} has {account} at {mark}, on credit of {credit}"


def _sends(event: Json) -> bool:
    return "with" in event.get("reason", {}) and millionths(event["change"]) < 0


def _opens(fill: Json) -> bool:
    return bool(fill) and millionths(fill["size"]) * millionths(fill["position"]) > 0


def no_new_risk_in_a_blackout(facts: Facts) -> Findings:
    """Once no relay has run for `stale_after`, bids are refused, and cancels still work."""
    for fault in facts.record.faults:
        if fault.what != "blackout":
            continue
        stale = fault.start + facts.stale_after + PROOF_IN_HAND
        for owner, _ in facts.traders("bidder"):
            for command in facts.commands(owner, "trade"):
                answer = command.answer
                if (
                    answer
                    and command.accepted
                    and stale < command.sent < answer.received < fault.end
                ):
                    (result,), (asked,) = command.done["results"], command.action["instructions"]
                    refusal = result.get("refusal", {}).get("code")
                    facts.judged["bids in a blackout"] += asked["type"] == "place"
                    if (asked["type"] == "place") != (refusal == "link_stale"):
                        yield f"with no relay running, {asked} was answered {result}"
