"""What the generated classes of `schema` and `events` are built on, and their methods."""

from collections.abc import Sequence
from datetime import timedelta
from decimal import Decimal
from typing import TYPE_CHECKING, Annotated, Any, Literal

from pydantic import BaseModel, BeforeValidator, ConfigDict
from pydantic.alias_generators import to_snake

from .errors import reading_answer
from .values import Json, decimal_text, microseconds, named_id

if TYPE_CHECKING:
    from . import schema

Side = Literal["buy", "sell"]
Span = Annotated[timedelta, BeforeValidator(lambda it: timedelta(microseconds=microseconds(it)))]


class Model(BaseModel):
    """Quantities are `Decimal`s, and fields added by a newer server are kept."""

    model_config = ConfigDict(frozen=True, extra="allow")


class Tagged(Model):
    """One of several cases, whose other fields depend on its `type`."""

    type: str


class Refusal(Model):
    code: str
    message: str = ""
    retryable: bool = False
    """Whether the same instruction may succeed later."""


class Event(Model):
    """Any event. One that this version does not know is left as this, with its fields untyped."""

    type: str

    def __init_subclass__(cls) -> None:
        _EVENTS[to_snake(cls.__name__)] = cls


_EVENTS: dict[str, type[Event]] = {}


class AccountEvent(Event):
    account: str


def parse(event: Json) -> Event:
    return _EVENTS.get(event["type"], Event).model_validate(event)


class Listed(Model):
    id: int
    """It remembers the name, so it is not signed once a restore has given it to another."""
    name: str

    def model_post_init(self, _: object, /) -> None:
        self.__dict__["id"] = named_id(self.id, self.name)


class Recorded(Model):
    """Something in a history. One with no `block` of its own comes after every gap."""

    ledger: int = 0
    block: int = 0
    undone: bool = False
    """Whether its ledger was restored to a time before it, so that it no longer counts."""


class HasEvent(Recorded):
    event: Json

    @property
    def parsed(self) -> Event:
        """`event`, as one of the types in `tidewater.events`."""
        with reading_answer():
            return parse(self.event)


class HasTerms(Model):
    terms: Json = {}

    @property
    def venue_terms(self) -> "schema.VenueTerms":
        from . import schema  # It imports this module.

        with reading_answer():
            return schema.VenueTerms.model_validate(self.terms)


class HasMargins(Model):
    initial_margins: Sequence[Any] = []

    def initial_margin(self, market: "schema.Market") -> Decimal:
        """What new risk needs in a market, which is one over the leverage."""
        chosen = (it.rate for it in self.initial_margins if it.market == market.id)
        return max([market.initial_margin, *chosen])


class HasSeizures(Model):
    done: Json | None = None

    @property
    def seizures(self) -> list["schema.Seizure"]:
        """What a release would take first, for what the account owes."""
        return seizures_in(self.done)


def seizures_in(done: Json | None) -> list["schema.Seizure"]:
    from . import schema  # It imports this module.

    return [schema.Seizure.model_validate(it) for it in (done or {}).get("seizures", [])]


class SentAgain(Model):
    def to_json(self) -> Json:
        """Its known fields, as a command takes them."""
        fields = ((name, getattr(self, name)) for name in type(self).model_fields)
        return {name: _as_json(it) for name, it in fields if it is not None}


def _as_json(value: object) -> object:
    if isinstance(value, SentAgain):
        return value.to_json()
    return decimal_text(value) if isinstance(value, Decimal) else value
