"""Judges a record. Every check is a pure function of it, so a saved record can be judged again."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from checker.checks import answers, books, credit, families, feeds, linear, links, options, timing
from checker.checks.facts import Facts, Findings
from checker.record import Record

Check = Callable[[Facts], Findings]

#: These need no history, so they can judge a run that was cut short.
OF_ANSWERS: list[Check] = [
    answers.one_chain,
    answers.real_time_order,
    answers.resends_agree,
    answers.deadlines_hold,
    answers.flawed_commands_refused,
    answers.stamps_keep_time,
    answers.heights_paced,
    linear.balances_linearizable,
    feeds.feeds_gapless,
    books.orders_saved,
    books.lien_ids_unique,
    books.supply_conserved,
    credit.bounds_true,
    credit.no_new_risk_in_a_blackout,
    families.isolation_holds,
    options.options_saved,
    options.legs_follow_fills,
    options.ended_orders_never_fill,
    options.orders_expire_on_time,
    options.group_switches_fire,
    options.protection_trips_exactly,
    options.stops_trail_the_mark,
]
OF_HISTORIES: list[Check] = [
    feeds.feeds_match_reads,
    feeds.feeds_match_history,
    books.lien_commands_ran_once,
    books.fills_saved,
    books.holdings_add_up,
    books.accounts_add_up,
    books.statements_add_up,
    books.positions_net_out,
    books.ledgers_agree,
    credit.credit_within_haircut,
    credit.credit_ends_before_expiry,
    credit.claims_backed,
    credit.margin_covered,
    links.locks_credited_once,
    links.released_only_when_dropped,
    links.dropped_only_when_asked,
    links.expiry_exact,
    links.seizures_execute_once,
    links.seized_only_what_is_owed,
    links.payouts_arrive_once,
    families.moves_arrive_once,
    families.moved_units_back_one_account,
    families.cash_transfers_run_once,
    families.relatives_never_trade,
]
TIMED: list[Check] = [timing.proofs_land_in_time, timing.ledgers_commit_again_in_time]

#: A run in which one of these never happened has not shown what it set out to.
MUST_HAPPEN = (
    "resends",
    "forged commands",
    "misaddressed commands",
    "reused commands",
    "unapproved commands",
    "barred orders",
    "passed deadlines",
    "unknown outcomes",
    "forgotten outcomes",
    "feed resumes",
    "order fills",
    "releases",
    "expiries",
    "lapsed claims",
    "breach seizures",
    "seizures valued",
    "payouts",
    "stale bounds",
    "bids in a blackout",
    "assets reconciled",
    "credited moves",
    "cash transfers",
    "bracket legs",
    "expired orders",
    "tripped groups",
    "trailed stops",
)


@dataclass
class Verdict:
    #: The findings of each check that was run.
    findings: dict[str, list[str]]
    #: Why the record does not show all that it should.
    shortfalls: list[str]
    judged: Counter[str]

    @property
    def exit_status(self) -> int:
        return 3 if any(self.findings.values()) else 1 if self.shortfalls else 0


def judge(record: Record, timed: bool) -> Verdict:
    findings: dict[str, list[str]] = {}
    shortfalls = list(record.troubles)
    if record.drill:
        findings["the drill's audit"] = [str(v) for v in record.drill["violations"]]
        shortfalls += [f"the drill missed {what}" for what in record.drill["missed"]]
        shortfalls += [f"the drill says: {trouble}" for trouble in record.drill["troubles"]]
    if not record.traders:
        return Verdict(findings, [*shortfalls, "no trader ever arrived"], Counter())
    facts = Facts(record)
    whole = record.statements.keys() == record.traders.keys()
    for check in OF_ANSWERS + OF_HISTORIES * whole + TIMED * timed:
        findings[check.__name__] = list(check(facts))
    shortfalls += facts.undecided
    required = MUST_HAPPEN + ("timed locks", "timed releases", "timed recoveries") * timed
    shortfalls += [f"there were no {what}" for what in required if not facts.judged[what]]
    return Verdict(findings, shortfalls, facts.judged)
