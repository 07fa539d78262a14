"""What proven records are worth at the prices of the venue's state."""

from collections import Counter
from collections.abc import Iterator
from typing import Literal

from .. import models
from ..deployment import Deployment
from ..values import microseconds
from .reader import require
from .records import Claim, Record, claims_in, seizures_in
from .results import ProvenAccount, decimal
from .state import Asset, State

UNMEASURED = 1 << 52
NEVER = (1 << 64) - 1
REASONS = ("breach", "release", "lapse", "settlement", "pool_short", "chosen", "held")


class Valuation:
    def __init__(self, venue: State, deployment: Deployment) -> None:
        protocol = {"pace": "100ms", "seizure_window": "30m"} | deployment.protocol
        self.venue = venue
        self.window = -(-microseconds(protocol["seizure_window"]) // microseconds(protocol["pace"]))
        self._uppers = {it.peer: it.upper for it in venue.links}

    def asset(self, id: int) -> Asset:
        require(id < len(self.venue.assets), "a record names an asset that is not listed")
        return self.venue.assets[id]

    def estimate(self, ledger: int) -> int | None:
        """A height that the ledger cannot have passed."""
        upper = self._uppers.get(ledger)
        return upper - UNMEASURED if upper and upper // UNMEASURED == 1 else upper

    def stage(self, claim: Claim) -> Literal["pending", "backing", "expiring", "lapsed"]:
        upper, estimate = self._uppers.get(claim.ledger), self.estimate(claim.ledger)
        if upper is None or estimate is None:
            return "pending"
        if claim.expiry <= estimate + self.window:
            return "lapsed"
        return "expiring" if claim.expiry <= upper - (-3 * self.window // 2) else "backing"

    def credited(self, claim: Claim) -> int:
        return claim.amount if self.stage(claim) in ("backing", "expiring") else 0

    def _shown(self, claim: Claim) -> int:
        """As in the venue's own answers, no credit is shown on the word of wall clocks.

        Before version 5 it is, as the asset's total then shows.
        """
        is_measured = self._uppers.get(claim.ledger) == self.estimate(claim.ledger)
        return self.credited(claim) if is_measured or self.asset(claim.asset).credit else 0

    def _positions(self, account: Record) -> Iterator[tuple[int, int, int, int, int]]:
        """Each one's market, size, cost, unrealised result and funding."""
        for id, size, cost, funded_to in account.rows(4, skip=1):
            require(0 <= id < len(self.venue.markets), "a record names a market that is not listed")
            market = self.venue.markets[id]
            funding = size * (funded_to - market.funding_index) // 10**18
            yield id, size, cost, size * market.mark // 10**6 - cost, funding

    def balance(self, account: Record) -> int:
        return account.first(1)[0] + sum(it[3] + it[4] for it in self._positions(account))

    def account(self, owner: bytes, trees: list[list[Record]]) -> ProvenAccount:
        accounts, claims = trees[0][:1], [it for record in trees[1] for it in claims_in(record)]
        seizures = [it for record in trees[2] for it in seizures_in(record)]
        require(all(it.reason < len(REASONS) for it in seizures), "a seizure has no reason")
        positions = [it for record in accounts for it in self._positions(record)]
        maintenance, units = 0, Counter[int]()
        for id, size, *_ in positions:
            market = self.venue.markets[id]
            maintenance -= -abs(size) * market.mark // 10**6 * market.maintenance_margin // 10**6
        for claim in claims:
            units[claim.asset] += self._shown(claim)
        credit, balance = (
            sum(map(self._credit, units, units.values())),
            sum(map(self.balance, accounts)),
        )
        overdue = sum(it.value for it in seizures if it.expiry <= (self.estimate(it.ledger) or 0))
        in_doubt = sum(self._credit(id, it) for id, it in units.items() if self.asset(id).in_doubt)
        equity = credit + balance - overdue
        fields = ("size", "cost", "unrealised", "funding")
        return ProvenAccount(
            key=owner.hex(),
            cash=decimal(sum(it.first(1)[0] for it in accounts)),
            balance=decimal(balance),
            credit=None if in_doubt else decimal(credit),
            equity=None if in_doubt else decimal(equity),
            credit_bounds=(decimal(credit - in_doubt), decimal(credit)),
            equity_bounds=(decimal(equity - in_doubt), decimal(equity)),
            maintenance=decimal(maintenance),
            positions=[
                models.Position.model_validate(
                    {"market": id, "liquidation_price": None}
                    | dict(zip(fields, map(decimal, figures), strict=True))
                )
                for id, *figures in positions
            ],
            claims=[self._claim(it) for it in claims],
            seizures=[
                models.Seizure(
                    id=it.id,
                    lien=f"{it.ledger}-{it.serial}",
                    asset=it.asset,
                    amount=decimal(it.amount),
                    value=decimal(it.value),
                    reason=REASONS[it.reason],
                )
                for it in seizures
            ],
        )

    def _credit(self, id: int, units: int) -> int:
        return (asset := self.asset(id)).worth(units, asset.haircut)

    def _claim(self, claim: Claim) -> models.Claim:
        return models.Claim(
            lien=f"{claim.ledger}-{claim.serial}",
            asset=claim.asset,
            amount=decimal(claim.amount),
            expiry=claim.expiry,
            stage=self.stage(claim),
            credit=decimal(self._credit(claim.asset, self._shown(claim))),
        )
