"""Every check can fail: a true record passes it, and fails it once one thing has been altered.

The record comes from `python -m checker --save FILE`, and is named by `CHECKER_RECORD`.
"""

import gc
import os
import pickle
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from checker import checks
from checker.checks import (
    Check,
    answers,
    books,
    credit,
    families,
    feeds,
    linear,
    links,
    options,
    timing,
)
from checker.checks.facts import Decision, Facts, verdicts
from checker.record import Feed, Read, Record, code
from checker.units import SECOND, VENUE, Json, decimal, millionths

Doctor = Callable[[Facts], object]
DOCTORS: list[tuple[Check, Doctor]] = []


def caught_by(*catchers: Check) -> Callable[[Doctor], Doctor]:
    def register(doctor: Doctor) -> Doctor:
        DOCTORS.extend((check, doctor) for check in catchers)
        return doctor

    return register


def bump(item: Json, name: str, by: int = 1) -> None:
    item[name] = decimal(millionths(item[name]) + by)


def items(facts: Facts, kind: str, change: str | None = None) -> Iterator[tuple[Json, Json]]:
    """Each history item with an event of this kind, and the history that it is in."""
    for history in facts.record.histories.values():
        for item in history:
            if item["event"]["type"] == kind and change in (None, item["event"].get("change")):
                yield item, history


def drop(facts: Facts, kind: str, change: str | None = None) -> None:
    item, history = next(items(facts, kind, change))
    history.remove(item)


def repeat(facts: Facts, kind: str, change: str | None = None) -> None:
    item, history = next(items(facts, kind, change))
    history.insert(history.index(item), item)


def accepted(facts: Facts, kind: str) -> list[Decision]:
    return [d for d in facts.decisions if d.accepted and d.action["type"] == kind]


def reads(facts: Facts, what: str, role: str) -> list[Read]:
    owner, _ = facts.traders(role)[0]
    return [read for read in facts.reads(what, owner) if read.linearizable]


def claims(facts: Facts, role: str) -> list[Json]:
    return [c for read in reads(facts, "account", role) for c in read.body["value"]["claims"]]


@caught_by(answers.one_chain)
def a_block_has_two_stamps(facts: Facts) -> None:
    busiest = max(facts.record.feeds, key=lambda feed: len(feed.messages))
    last = busiest.messages[-1]
    busiest.messages.append(last | {"at": last["at"] | {"stamp": last["at"]["stamp"] + 1}})


@caught_by(answers.real_time_order, linear.balances_linearizable)
def a_read_is_of_an_old_block(facts: Facts) -> None:
    first, *_, last = reads(facts, "holdings", "bank")
    last.body = first.body


@caught_by(answers.resends_agree)
def a_resend_runs_again(facts: Facts) -> None:
    sends = (verdicts(command) for command in facts.record.commands)
    next(s for s in sends if len(s) > 1 and s[0].status == 200)[1].body["block"] += 1


@caught_by(answers.deadlines_hold)
def a_command_runs_late(facts: Facts) -> None:
    command = accepted(facts, "transfer")[0]
    assert command.answer
    command.answer.body["stamp"] = command.deadline + 1


@caught_by(answers.flawed_commands_refused)
def a_forgery_is_accepted(facts: Facts) -> None:
    next(c for c in facts.record.commands if c.flaw == "forged").sends[0].status = 200


@caught_by(answers.flawed_commands_refused)
def a_barred_order_runs(facts: Facts) -> None:
    next(c for c in facts.record.commands if c.is_listed).sends[0].status = 200


@caught_by(answers.flawed_commands_refused)
def a_stranger_cancels_orders(facts: Facts) -> None:
    next(c for c in facts.record.commands if c.flaw == "unapproved").sends[0].status = 200


@caught_by(answers.stamps_keep_time)
def a_ledgers_clock_runs_fast(facts: Facts) -> None:
    for command in accepted(facts, "transfer"):
        assert command.answer
        command.answer.body["stamp"] += command.sent // 100


@caught_by(answers.heights_paced)
def heights_race_after_a_stall(facts: Facts) -> None:
    facts.final_reads("supply")[0].body["at"]["height"] += 30


@caught_by(linear.balances_linearizable)
def an_acknowledged_transfer_is_lost(facts: Facts) -> None:
    sends = (send for command in facts.record.commands for send in verdicts(command)[:1])
    refusal = next(send for send in sends if code(send) == "funds_short")
    refusal.status, refusal.body["done"] = 200, {"type": "accepted"}


@caught_by(linear.balances_linearizable)
def a_transfer_runs_although_it_was_refused(facts: Facts) -> None:
    answer = accepted(facts, "transfer")[20].answer
    assert answer
    answer.status = 409
    answer.body |= {"error": {"code": "deadline_passed"}, "retry": "sign_again"}


@caught_by(linear.balances_linearizable)
def a_transfer_runs_twice(facts: Facts) -> None:
    answer = accepted(facts, "transfer")[20].answer
    assert answer
    commands = facts.record.commands
    once = next(c for c in commands if any(send is answer for send in c.sends))
    once.command["action"]["amount"] = decimal(millionths(once.command["action"]["amount"]) // 2)


@caught_by(linear.balances_linearizable)
def transfers_are_refused_although_the_funds_suffice(facts: Facts) -> None:
    refused = next(d for d in facts.decisions if d.answer and code(d.answer) == "funds_short")
    refused.action["amount"] = "0"


@caught_by(linear.balances_linearizable)
def a_refusal_names_a_balance_that_never_was(facts: Facts) -> None:
    answer = next(d.answer for d in facts.decisions if d.answer and code(d.answer) == "funds_short")
    bump(answer.body["error"], "available", -1)


@caught_by(linear.balances_linearizable)
def unanswered_transfers_run_after_their_deadlines(facts: Facts) -> None:
    for command in facts.record.commands:
        if command.sends and not verdicts(command):
            command.command["deadline"] -= 100 * SECOND
            command.sends[0].sent -= 100 * SECOND


@caught_by(linear.balances_linearizable)
def an_old_balance_is_read_under_a_new_block(facts: Facts) -> None:
    first, *_, last = reads(facts, "holdings", "bank")
    last.body["value"] = first.body["value"]


@caught_by(linear.balances_linearizable)
def a_committed_read_is_of_a_state_that_never_was(facts: Facts) -> None:
    owner, _ = facts.traders("bank")[0]
    read = next(read for read in facts.reads("holdings", owner) if not read.linearizable)
    bump(read.body["value"]["balances"][0], "free")


@caught_by(linear.balances_linearizable, feeds.feeds_match_reads)
def a_balance_is_off_by_a_millionth(facts: Facts) -> None:
    bump(reads(facts, "holdings", "bank")[-1].body["value"]["balances"][0], "free")


@caught_by(feeds.feeds_gapless, feeds.feeds_match_history)
def a_feed_skips_an_update(facts: Facts) -> None:
    saver, home = facts.traders("saver")[0]
    feed = next(f for f in facts.record.feeds if (f.owner, f.ledger) == (saver, home))
    feed.messages.remove(
        next(m for m in feed.messages if any("lien" in event for event in m.get("events", [])))
    )


@caught_by(books.orders_saved)
def a_resting_order_vanishes(facts: Facts) -> None:
    for read in reads(facts, "account", "bidder")[-20:]:
        read.body["value"]["orders"].clear()


@caught_by(books.lien_ids_unique)
def a_lien_id_is_used_again(facts: Facts) -> None:
    first, *_, last = accepted(facts, "lock")
    last.done["lien"]["id"] = first.done["lien"]["id"]


@caught_by(books.supply_conserved, books.ledgers_agree)
def the_pool_gains_from_nowhere(facts: Facts) -> None:
    bump(facts.final_reads("supply")[0].body["value"][0], "pool")


@caught_by(books.lien_commands_ran_once, books.holdings_add_up, links.locks_credited_once)
def an_acknowledged_lock_is_lost(facts: Facts) -> None:
    lock = accepted(facts, "lock")[0]
    history = facts.record.histories[lock.owner]
    history.remove(next(item for item in history if item["event"].get("lien") == lock.done["lien"]))


@caught_by(books.lien_commands_ran_once)
def a_top_up_runs_twice(facts: Facts) -> None:
    repeat(facts, "lien", "topped_up")


@caught_by(books.accounts_add_up, links.locks_credited_once)
def a_lock_is_credited_twice(facts: Facts) -> None:
    repeat(facts, "claim", "locked")


@caught_by(books.fills_saved, books.accounts_add_up)
def an_acknowledged_fill_is_lost(facts: Facts) -> None:
    gamblers = dict(facts.traders("gambler"))
    results = (it.done["results"][0] for it in accepted(facts, "trade") if it.owner in gamblers)
    order = next(result["order"] for result in results if result.get("filled", "0") != "0")
    item, history = next(x for x in items(facts, "fill") if x[0]["event"]["fill"]["order"] == order)
    history.remove(item)


@caught_by(books.positions_net_out)
def a_long_has_no_short(facts: Facts) -> None:
    for listed in facts.final_reads("listings")[0].body["value"]["markets"]:
        bump(listed, "open_interest")


@caught_by(books.statements_add_up)
def a_statement_lacks_a_line(facts: Facts) -> None:
    owner, _ = facts.traders("house")[0]
    heading, _, *rest = facts.record.statements[owner].splitlines()
    facts.record.statements[owner] = "\n".join([heading, *rest])


@caught_by(credit.credit_within_haircut)
def credit_has_no_haircut(facts: Facts) -> None:
    for claim in claims(facts, "bidder"):
        claim["credit"] = claim["amount"]


@caught_by(credit.credit_ends_before_expiry)
def credit_lasts_until_the_expiry_itself(facts: Facts) -> None:
    """The same credit, on liens that end one seizure window sooner."""
    for item, _ in items(facts, "claim"):
        item["event"]["claim"]["expiry"] -= facts.window // facts.pace


@caught_by(credit.claims_backed)
def a_claim_exceeds_its_lien(facts: Facts) -> None:
    bump(claims(facts, "bidder")[0], "amount")


@caught_by(credit.margin_covered)
def positions_open_on_half_the_collateral(facts: Facts) -> None:
    for item, _ in items(facts, "claim"):
        bump(claim := item["event"]["claim"], "amount", -millionths(claim["amount"]) // 2)


def bounds(facts: Facts) -> list[Json]:
    views = (read.body["value"] for read in facts.reads("links") if read.ledger == VENUE)
    return [link["bound"] for view in views for link in view]


@caught_by(credit.bounds_true)
def the_bound_is_the_last_height_seen(facts: Facts) -> None:
    for bound in bounds(facts):
        bound["upper"] = bound["proven"]


@caught_by(credit.bounds_true)
def a_link_never_goes_stale(facts: Facts) -> None:
    for bound in bounds(facts):
        bound["fresh"] = True


@caught_by(credit.no_new_risk_in_a_blackout)
def bids_are_taken_with_no_relay(facts: Facts) -> None:
    for command in accepted(facts, "trade"):
        command.done["results"][0].pop("refusal", None)


def delay_feeds(facts: Facts, at_venue: bool) -> None:
    for feed in facts.record.feeds:
        for message in feed.messages if (feed.ledger == VENUE) == at_venue else ():
            message["received"] += 3 * SECOND


@caught_by(timing.proofs_land_in_time)
def locks_take_three_seconds(facts: Facts) -> None:
    delay_feeds(facts, at_venue=True)


@caught_by(timing.proofs_land_in_time)
def releases_take_three_seconds(facts: Facts) -> None:
    delay_feeds(facts, at_venue=False)


@caught_by(timing.ledgers_commit_again_in_time)
def a_restart_takes_four_seconds(facts: Facts) -> None:
    restart = next(fault for fault in facts.record.faults if fault.what == "kill all tidewater")
    for command in facts.record.commands:
        for send in command.sends:
            send.received += 4 * SECOND * (send.received >= restart.end)


@caught_by(links.released_only_when_dropped)
def collateral_returns_without_a_drop(facts: Facts) -> None:
    repeat(facts, "lien", "released")


@caught_by(links.dropped_only_when_asked)
def the_venue_drops_claims_unasked(facts: Facts) -> None:
    commands = facts.record.commands
    commands[:] = [c for c in commands if c.command["action"]["type"] != "release"]


@caught_by(links.expiry_exact)
def liens_end_a_height_early(facts: Facts) -> None:
    for item, _ in items(facts, "lien", "expired"):
        item["event"]["lien"]["expiry"] += 1
        item["event"]["lien"]["end"] += 1


@caught_by(links.expiry_exact)
def liens_end_at_their_expiry(facts: Facts) -> None:
    for item, _ in items(facts, "lien", "expired"):
        lien = item["event"]["lien"]
        lien["expiry"], lien["end"] = lien["end"], 2 * lien["end"] - lien["expiry"]


@caught_by(links.expiry_exact)
def a_receipt_hides_the_end(facts: Facts) -> None:
    for owner, _ in facts.traders():
        for command in facts.commands(owner, "lock"):
            if command.accepted:
                del command.done["lien"]["end"]


@caught_by(links.seizures_execute_once)
def a_seizure_runs_twice(facts: Facts) -> None:
    repeat(facts, "lien", "seized")


@caught_by(links.seizures_execute_once)
def a_seizure_never_runs(facts: Facts) -> None:
    drop(facts, "lien", "seized")


@caught_by(links.seized_only_what_is_owed)
def seizures_take_a_cent_too_much(facts: Facts) -> None:
    for item, _ in items(facts, "seizure"):
        bump(item["event"]["seizure"], "amount", 10_000)


@caught_by(links.seized_only_what_is_owed)
def lapses_take_margin_while_only_another_markets_price_is_in_doubt(facts: Facts) -> None:
    prices = next(feed for feed in facts.record.feeds if feed.owner is None)
    doubt = {"type": "doubt", "of": {"type": "market", "market": facts.record.market + 1}}
    for message in prices.messages:
        message.setdefault("events", []).append(doubt | {"doubt": {"type": "old"}})
    for item, _ in items(facts, "seizure"):
        seizure = item["event"]["seizure"]
        if seizure["reason"] != "held" and item["event"]["figures"]["markets"]:
            seizure["reason"] = "lapse"
            for name in ("amount", "value"):
                bump(seizure, name, millionths(seizure[name]) // 100)


@caught_by(links.payouts_arrive_once)
def a_payout_arrives_twice(facts: Facts) -> None:
    repeat(facts, "paid")


def a_move(facts: Facts) -> tuple[str, families.Arrival]:
    """A parent, and a move that was locked for it and credited."""
    return next(
        (parent, arrival)
        for parent, _ in facts.traders("parent")
        for arrival in families.arrivals(facts, parent)
        if any(event["claim"]["lien"] == arrival.lien for _, event in facts.events(parent, "claim"))
    )


@caught_by(families.moves_arrive_once, books.holdings_add_up)
def a_move_never_arrives(facts: Facts) -> None:
    parent, arrival = a_move(facts)
    history = facts.record.histories[parent]
    lost = (arrival.block, "transfer")
    history[:] = [item for item in history if (item["block"], item["event"]["type"]) != lost]


@caught_by(families.moves_arrive_once)
def moved_units_stay_with_their_source(facts: Facts) -> None:
    for item, history in list(items(facts, "transfer")):
        history.remove(item)


@caught_by(families.moves_arrive_once)
def collateral_moves_unasked(facts: Facts) -> None:
    commands = facts.record.commands
    commands[:] = [c for c in commands if c.command["action"]["type"] != "move_collateral"]


@caught_by(families.moved_units_back_one_account)
def a_move_is_credited_before_its_source_is_cut(facts: Facts) -> None:
    parent, _ = a_move(facts)
    for item in facts.record.histories[parent]:
        item["block"] = 1 if item["ledger"] == VENUE else item["block"]


def cash_transfers(facts: Facts) -> list[tuple[Json, Json]]:
    return [it for it in items(facts, "cash") if it[0]["event"]["reason"]["type"] == "transfer"]


@caught_by(families.cash_transfers_run_once, books.accounts_add_up)
def a_cash_transfer_has_one_side(facts: Facts) -> None:
    item, history = cash_transfers(facts)[0]
    history.remove(item)


@caught_by(families.cash_transfers_run_once)
def cash_transfers_run_many_times(facts: Facts) -> None:
    for item, history in cash_transfers(facts):
        history += [item] * 10


@caught_by(families.relatives_never_trade)
def all_who_traded_are_relatives(facts: Facts) -> None:
    for owner, _ in facts.traders():
        facts.record.traders[owner]["parent"], _ = facts.traders("house")[0]


@caught_by(families.isolation_holds)
def isolated_accounts_trade_elsewhere(facts: Facts) -> None:
    for owner, _ in facts.traders("gambler"):
        facts.record.traders[owner]["market"] = facts.record.market - 1


def told(facts: Facts, kind: str, change: str | None = None) -> list[tuple[Json, Json, Feed]]:
    """Each event of this kind in a feed, with its message and that feed."""
    return [
        (event, message, feed)
        for feed in facts.record.feeds
        for message in feed.messages
        for event in message.get("events", [])
        if event["type"] == kind and change in (None, event.get("change"))
    ]


def sent_options(facts: Facts) -> list[Json]:
    trades = (d.action.get("instructions", []) for d in facts.decisions)
    return [it["options"] for instructions in trades for it in instructions if "options" in it]


@caught_by(options.options_saved)
def a_failover_forgets_an_orders_options(facts: Facts) -> None:
    event, _, feed = told(facts, "order", "expired")[0]
    facts.final_reads("account", feed.owner)[0].body["value"] |= {
        "orders": [event["order"]],
        "order_options": [],
    }


@caught_by(options.legs_follow_fills)
def a_fill_gets_no_leg(facts: Facts) -> None:
    event, message, _ = told(facts, "bracket_leg")[0]
    del message["events"][message["events"].index(event) :]


@caught_by(options.legs_follow_fills)
def legs_are_larger_than_their_fills(facts: Facts) -> None:
    for event, message, _ in told(facts, "bracket_leg"):
        opening = message["events"][message["events"].index(event) + 1]
        bump(opening["order"]["order"], "size")


def a_trip(facts: Facts) -> tuple[Json, Json, Feed]:
    """A fill that tripped a group's protection, with its message and its feed."""
    trip, message, feed = told(facts, "group_cancelled", "protection")[0]
    before = message["events"][: message["events"].index(trip)]
    return [event for event in before if event["type"] == "fill"][-1], message, feed


@caught_by(options.ended_orders_never_fill)
def a_quote_fills_after_its_group_has_tripped(facts: Facts) -> None:
    fill, message, _ = a_trip(facts)
    message["events"].append(fill)


@caught_by(options.protection_trips_exactly)
def a_fill_past_the_limit_trips_nothing(facts: Facts) -> None:
    fill, message, _ = a_trip(facts)
    message["events"].append(fill | {"fill": fill["fill"] | {"notional": "400"}})


@caught_by(options.protection_trips_exactly)
def a_group_trips_with_no_fill(facts: Facts) -> None:
    trip, message, _ = told(facts, "group_cancelled", "protection")[0]
    message["events"].append(trip)


@caught_by(options.group_switches_fire)
def a_quote_fills_after_its_switch_has_run_out(facts: Facts) -> None:
    fill, message, feed = a_trip(facts)
    stamp, place = message["at"]["stamp"], message["events"].index(fill)
    late = {"at": message["at"] | {"stamp": stamp + 1}, "events": message["events"][place:]}
    del message["events"][place:]
    feed.messages.insert(feed.messages.index(message) + 1, message | late)
    command = next(it for it in accepted(facts, "trade") if it.owner == feed.owner)
    assert command.answer
    command.action["instructions"].append({"type": "group_switch", "group": 1, "after": "5s"})
    command.done["results"].append({"type": "cancelled", "orders": 0})
    command.answer.body["stamp"] = stamp + 1 - 5 * SECOND


@caught_by(options.orders_expire_on_time)
def orders_expire_early(facts: Facts) -> None:
    for sent in sent_options(facts):
        sent["expires_at"] += 3_600 * SECOND


@caught_by(options.orders_expire_on_time)
def orders_fill_after_their_expiry(facts: Facts) -> None:
    for sent in sent_options(facts):
        sent["expires_at"] -= 20 * SECOND


@caught_by(options.stops_trail_the_mark)
def trailing_stops_move_back(facts: Facts) -> None:
    for event, _, _ in told(facts, "order", "amended"):
        order = event["order"]["order"]
        order["trigger"]["mark"] = "1" if order["side"] == "sell" else "1000"


@pytest.fixture(autouse=True)
def collect_garbage_afterwards() -> Iterator[None]:
    """Otherwise the collector walks each copy of the record many times while it is being made."""
    gc.disable()
    yield
    gc.enable()


@pytest.fixture(scope="module")
def true_record() -> bytes:
    if "CHECKER_RECORD" not in os.environ:
        pytest.skip("CHECKER_RECORD names no saved record")
    return pickle.dumps(Record.load(Path(os.environ["CHECKER_RECORD"])))


def test_the_true_record_is_clean(true_record: bytes) -> None:
    assert checks.judge(pickle.loads(true_record), timed=False).exit_status == 0


def test_a_run_that_did_too_little_is_not_clean(true_record: bytes) -> None:
    record = pickle.loads(true_record)
    record.faults.clear()
    assert checks.judge(record, timed=False).shortfalls == ["there were no bids in a blackout"]


@pytest.mark.parametrize(("check", "doctor"), DOCTORS, ids=lambda function: function.__name__)
def test_a_doctored_record_fails(true_record: bytes, check: Check, doctor: Doctor) -> None:
    record = pickle.loads(true_record)
    doctor(Facts(record))
    assert list(check(Facts(record)))


def test_every_check_is_shown_to_fail() -> None:
    every_check = checks.OF_ANSWERS + checks.OF_HISTORIES + checks.TIMED
    assert {check for check, _ in DOCTORS} == set(every_check)
