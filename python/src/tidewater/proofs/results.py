"""What has been proven."""

from decimal import Decimal
from typing import Generic, Literal, TypeVar

from ..models import BlockInfo, Claim, Model, Position, Seizure

Value = TypeVar("Value")


def decimal(millionths: int) -> Decimal:
    """Exactly, however many digits it has."""
    whole, fraction = divmod(abs(millionths), 10**6)
    return Decimal(f"{'-' * (millionths < 0)}{whole}.{fraction:06}".rstrip("0").rstrip("."))


class Proven(Model, Generic[Value]):
    at: BlockInfo
    time: int
    """When that block was by the replicas' wall clocks, in microseconds since 1970."""
    value: Value


class ProvenAccount(Model):
    """A missing one is empty.

    While the price of any of its collateral is in doubt, the venue may give less credit than the
    records show. `credit` and `equity` are then `None`, and only their bounds are proven.
    """

    key: str
    cash: Decimal
    balance: Decimal
    credit: Decimal | None
    equity: Decimal | None
    credit_bounds: tuple[Decimal, Decimal]
    equity_bounds: tuple[Decimal, Decimal]
    maintenance: Decimal
    positions: list[Position]
    claims: list[Claim]
    seizures: list[Seizure]


class LedgerReport(Model):
    ledger: int
    name: str
    block: int | None
    time: int | None
    restored: int | None
    retired: bool
    doubt: str | None
    """Why it could not be compared."""


class AssetReport(Model):
    asset: int
    name: str
    ledger: int
    credited: Decimal
    credit: Decimal
    backed: Decimal
    pool: Decimal


class Cover(Model):
    owed: Decimal
    pools: Decimal
    seizures: Decimal
    debts: Decimal
    surplus: Decimal


class Report(Model):
    """`docs/backing.md` says what each form proves, and what it does not."""

    form: Literal["short", "account", "full"]
    verdict: Literal["backed", "deficit", "unproven", "unbacked"]
    as_of: int
    ledgers: list[LedgerReport]
    assets: list[AssetReport]
    claims: int
    cover: Cover | None
    fund_value: Decimal
    account: ProvenAccount | None
    problems: list[str]
    """The first 20."""
    problem_count: int
