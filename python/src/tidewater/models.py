"""What the API answers. Quantities are `Decimal`s, and fields added by a newer server are kept."""

from decimal import Decimal

from . import schema
from .bases import Listed as Listed
from .bases import Model as Model
from .bases import Recorded as Recorded
from .bases import Refusal as Refusal
from .bases import Side as Side
from .bases import Span as Span
from .bases import Tagged as Tagged
from .bases import seizures_in as seizures_in
from .schema import *  # noqa: F403

Collateral = schema.Whereabouts
HistoryItem = schema.Entry
LedgerRead = schema.Reading
Order = schema.NewOrder
Result = schema.InstructionResult
Terms = schema.VenueTerms


class Released(Decimal):
    """How much a release freed. `seizures` is what it took first, for what the account owed."""

    seizures: list[schema.Seizure]


class PastFill(schema.Fill, Recorded):
    stamp: int


class Gap(Model):
    """Blocks that a history lacks: those above `after`, up to `through`."""

    ledger: int
    after: int
    through: int
