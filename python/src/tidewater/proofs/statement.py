"""Verifies a statement of backing, with no network and no clock."""

import os
from typing import Any

from ..deployment import Deployment, DeploymentFile
from .cover import Sums
from .liens import Liens
from .reader import Reader, require
from .records import Record, read_trees
from .results import AssetReport, LedgerReport, Report, decimal
from .state import VENUE, Asset, LinkEnd, State, read_proof, stale_after
from .valuation import NEVER, Valuation

MAGIC = b"tidewater/backing/1\0"
FORMS = ("short", "account", "full")
PROBLEMS_SHOWN = 20


def verify_statement(statement: bytes, deployment: Deployment | str | os.PathLike[str]) -> Report:
    """What a statement shows, given the deployment file. Judge its `verdict` and its `as_of`.

    This raises `FalseAnswer` if the statement is malformed or is not genuine.
    """
    if not isinstance(deployment, Deployment):
        deployment = DeploymentFile.at(deployment).deployment
    return Check(Reader(statement), deployment).report()


class Check:
    def __init__(self, reader: Reader, deployment: Deployment) -> None:
        require(reader.take(len(MAGIC)) == MAGIC, "it is not a statement of backing")
        require((form := reader.unsigned(1)) < len(FORMS), "it is of an unknown form")
        self.form, self.deployment = FORMS[form], deployment
        self.owner = reader.take(32) if self.form == "account" else None
        self.venue, trees = read_proof(reader)
        self.venue.verify(deployment, VENUE)
        self.records = self._records(self.venue, trees)
        self.valuation = Valuation(self.venue, deployment)
        self.latest, self.doubts = {VENUE: self.venue}, {VENUE: "keys_unconfirmed"}
        self.states = [self.venue]
        self.confirmed: dict[State, int] = {}
        """The latest time at which each state's keys are shown to have been in force."""
        self.homes: dict[int, Liens] = {}
        self.problems: list[str] = []
        count, founders = reader.unsigned(4), len(deployment.ledger) - len(deployment.added_links)
        peers = [it.peer for it in self.venue.links]
        is_whole = founders - 1 <= count == len(peers) and peers == list(range(1, count + 1))
        require(is_whole, "it does not have a part for each collateral ledger")
        for ledger in peers:
            if doubt := self._add_home(reader, ledger):
                self.doubts[ledger] = doubt
        reader.finish()
        if self.venue in self.confirmed:
            del self.doubts[VENUE]

    def _records(self, state: State, trees: list[bytes]) -> list[list[Record]]:
        if self.form != "short":
            return read_trees(state, trees, self.owner)
        require(not trees, "a short statement has records")
        return [[], [], []]

    def _add_home(self, reader: Reader, ledger: int) -> str | None:
        """Returns why the ledger cannot be compared, if it cannot."""
        is_listed = ledger < len(self.deployment.ledger)
        if not reader.flag():
            return "missing" if is_listed else "not_in_file"
        before, trees = read_proof(reader)
        after = reader.optional(lambda: State(reader)) or before
        lanes = [reader.each(reader.counted) for _ in range(3)]
        if not is_listed:
            return "not_in_file"
        for state in {before, after}:
            state.verify(self.deployment, ledger)
            self.states.append(state)
            self._confirm(state, self.venue)
            self._confirm(self.venue, state)
        self.latest[ledger], records = after, self._records(before, trees)
        early, near, late = before.link(VENUE), self.venue.link(ledger), after.link(VENUE)
        if not (early and near and late):
            return "missing"
        liens, estimate = Liens(before, after, records[1]), self.valuation.estimate(ledger)
        if doubt := _doubt_about(early, near, late):
            return doubt
        if estimate is not None and liens.height > estimate + self.valuation.window:
            return "far_apart"
        if before not in self.confirmed or after not in self.confirmed:
            return "keys_unconfirmed"
        # The venue cannot vouch for a ledger that has other keys for it.
        if early.peer_keys not in self.venue.keys or late.peer_keys not in self.venue.keys:
            return "keys_unconfirmed"
        liens.catch_up((early, near, late), lanes, self.form == "short")
        self.homes[ledger] = liens
        return None

    def _confirm(self, state: State, witness: State) -> None:
        if (time := state.confirmed_at(witness, stale_after(self.deployment))) is not None:
            self.confirmed[state] = max(time, self.confirmed.get(state, 0))

    def report(self) -> Report:
        sums = Sums(self.valuation, self.homes, self.problems)
        sums.add(*self.records[1:])
        assets = [self._asset(id, asset, sums) for id, asset in enumerate(self.venue.assets)]
        cover = sums.cover(self.records[0]) if self.form == "full" else None
        ledgers = [self._ledger(it) for it in range(len(self.venue.links) + 1)]
        needed = {VENUE} | {it.ledger for it in assets if it.credited}
        needed |= {it.ledger for it in ledgers if self.form != "account" and not it.retired}
        # The full form leaves out what it cannot compare, and the venue's own figure counts it.
        unseen = (it for it in self.venue.assets if it.ledger in self.doubts)
        unproven = decimal(sum(it.worth(it.pool + it.in_flight) for it in unseen))
        most = cover.surplus + unproven if cover else decimal(self.venue.fund_value)
        is_short = self.form != "account" and most < 0
        may_be_short = self.form != "account" and 0 <= most < unproven
        verdicts = {
            # Retired keys must not be able to accuse the venue either.
            "unbacked": self.problems and VENUE not in self.doubts,
            "unproven": needed & self.doubts.keys() or may_be_short,
            "deficit": is_short,
            "backed": True,
        }
        report: dict[str, Any] = {
            "form": self.form,
            "verdict": next(verdict for verdict, applies in verdicts.items() if applies),
            "as_of": min(min(it.time, self.confirmed.get(it, it.time)) for it in self.states),
            "ledgers": ledgers,
            "assets": assets,
            "claims": sums.claims,
            "cover": cover,
            "fund_value": decimal(self.venue.fund_value),
            "account": self.valuation.account(self.owner, self.records) if self.owner else None,
            "problems": self.problems[:PROBLEMS_SHOWN],
            "problem_count": len(self.problems),
        }
        return Report.model_validate(report)

    def _ledger(self, id: int) -> LedgerReport:
        state, listed = self.latest.get(id), self.deployment.ledger[id : id + 1]
        return LedgerReport(
            ledger=id,
            name=listed[0]["name"] if listed else f"ledger {id}",
            block=state.block.number if state else None,
            time=state.time if state else None,
            restored=state.restored if state else None,
            retired=self.valuation.estimate(id) == NEVER,
            doubt=self.doubts.get(id),
        )

    def _asset(self, id: int, asset: Asset, sums: Sums) -> AssetReport:
        listed = self.deployment.find("asset", id)
        is_home = (
            0 < asset.ledger <= len(self.venue.links) and (listed or asset).ledger == asset.ledger
        )
        require(is_home, "the venue lists an asset on the wrong ledger")
        liens, credited, backed = self.homes.get(asset.ledger), sums.credited[id], sums.backed[id]
        if asset.credit > asset.worth(asset.credited, asset.haircut):
            self.problems.append(f"the credit for {asset.name!r} is more than its haircut allows")
        if self.form == "short":
            credited, backed = asset.credited, min(liens.locked[id], asset.credited) if liens else 0
            if liens and liens.locked[id] + min(liens.pools[id] - asset.pool, 0) < credited:
                if self.venue.is_ageing:
                    self.doubts[asset.ledger] = "ageing"
                else:
                    self.problems.append(f"the venue counts on more {asset.name!r} than there is")
        if self.form == "full":
            is_whole = (asset.claimed, asset.in_flight) == (sums.claimed[id], sums.in_flight[id])
            if not is_whole or (asset.credited > credited and not self.venue.is_ageing):
                self.problems.append(f"the totals of {asset.name!r} are not those of its records")
            if liens and liens.pools[id] < asset.pool:
                self.problems.append(f"the pool holds less {asset.name!r} than the venue counts")
        return AssetReport(
            asset=id,
            name=asset.name,
            ledger=asset.ledger,
            credited=decimal(credited),
            credit=decimal(asset.worth(credited, asset.haircut)),
            backed=decimal(backed),
            pool=decimal(asset.pool),
        )


def _doubt_about(before: LinkEnd, venue: LinkEnd, after: LinkEnd) -> str | None:
    ends = before, venue, after
    if [(len(it.sent), len(it.applied)) for it in ends] != [(1, 2), (2, 1), (1, 2)]:
        return "missing"
    if any(it.frozen for it in ends):
        return "frozen"
    if venue.restating or len({it.lane_epoch for it in ends}) > 1:
        return "under_repair"
    pairs = [*zip(before.applied, venue.sent, strict=True)]
    pairs += [(venue.applied[0], after.sent[0]), (before.sent[0], after.sent[0])]
    return "out_of_order" if any(earlier[0] > later[0] for earlier, later in pairs) else None
