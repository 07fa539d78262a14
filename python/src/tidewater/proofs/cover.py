"""Whether each of the venue's claims is backed, and what winners are owed."""

from collections import Counter

from .liens import Liens
from .records import Claim, Record, claims_in, seizures_in
from .results import Cover, decimal
from .valuation import Valuation

FUND = b"\2".ljust(32, b"\0")


class Sums:
    """Units by asset, and dollars by owner."""

    def __init__(self, valuation: Valuation, homes: dict[int, Liens], problems: list[str]) -> None:
        self._valuation, self._homes, self._problems = valuation, homes, problems
        self.claimed, self.credited, self.backed = Counter[int](), Counter[int](), Counter[int]()
        self.in_flight, self._collectable = Counter[int](), Counter[int]()
        self._seizable, self._late = Counter[bytes](), Counter[bytes]()
        self.claims = 0

    def add(self, claims: list[Record], seizures: list[Record]) -> None:
        for record in seizures:
            for seizure in seizures_in(record):
                liens = self._homes.get(self._valuation.asset(seizure.asset).ledger)
                self.in_flight[seizure.asset] += seizure.amount
                if liens and liens.can_collect(seizure):
                    self._collectable[seizure.asset] += seizure.amount
                else:
                    self._late[record.owner] += seizure.value
        for record in claims:
            for claim in claims_in(record):
                self._add_claim(record.owner, claim)

    def _add_claim(self, owner: bytes, claim: Claim) -> None:
        asset, credited = self._valuation.asset(claim.asset), self._valuation.credited(claim)
        self.claims += 1
        self.claimed[claim.asset] += claim.amount
        self.credited[claim.asset] += credited
        if claim.ledger != asset.ledger:
            self._complain(owner, claim, "is of another ledger's asset")
        elif liens := self._homes.get(claim.ledger):
            held, until = liens.take(owner, claim)
            self._seizable[owner] += asset.worth(held, asset.conversion_fee)
            self.backed[claim.asset] += min(held, credited)
            if held < credited:
                self._complain(
                    owner, claim, f"is of {decimal(credited)}, with {decimal(held)} locked"
                )
            elif credited and until < claim.expiry:
                self._complain(owner, claim, f"outlasts that lien, which expires at {until}")

    def _complain(self, owner: bytes, claim: Claim, what: str) -> None:
        self._problems.append(
            f"the claim of {owner.hex()} on lien {claim.ledger}-{claim.serial} {what}"
        )

    def cover(self, accounts: list[Record]) -> Cover:
        owed = debts = pools = seizures = 0
        for account in (it for it in accounts if it.owner != FUND):
            balance = self._valuation.balance(account) - self._late.pop(account.owner, 0)
            owed += max(balance, 0)
            debts += min(max(-balance, 0), self._seizable.pop(account.owner, 0))
        for id, asset in enumerate(self._valuation.venue.assets):
            liens = self._homes.get(asset.ledger)
            pool = min(max(liens.pools[id], 0), asset.pool) if liens else 0
            pooled = asset.worth(max(pool - asset.held, 0))
            pools += pooled
            seizures += asset.worth(max(pool + self._collectable[id] - asset.held, 0)) - pooled
        figures = {"owed": owed, "pools": pools, "seizures": seizures, "debts": debts}
        figures["surplus"] = pools + seizures + debts - owed
        return Cover.model_validate({name: decimal(value) for name, value in figures.items()})
