"""What can go wrong. `Refused` means that nothing happened, and `OutcomeUnknown` does not."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import TYPE_CHECKING, Any

from .values import Json

if TYPE_CHECKING:
    from .models import Gap


class TidewaterError(Exception):
    """Anything that this package raises about the gateway or a ledger."""

    def __reduce__(self) -> tuple[Any, ...]:
        """Unpickles without `__init__`, whose arguments are not `args`, for process pools."""
        return Exception.__new__, (type(self), *self.args), self.__dict__


class Refused(TidewaterError):
    """A final no. `code` is stable, and `details` has its fields, such as `needed`."""

    gateway = ""
    """The address that it came from, if any."""

    def __init__(self, error: Json, retryable: bool = False) -> None:
        self.code: str = error["code"]
        self.details = error
        self.retryable = retryable
        """Whether the same call may succeed later."""
        super().__init__(f"{self.code}: {error.get('message', '')}")


def unsent(code: str, reason: str) -> Refused:
    """The refusal of a command that never left this process."""
    return Refused({"code": code, "message": f"it was not sent, since {reason}"}, retryable=True)


class SignerFailed(Refused):
    """An outside signer raised an error, took too long or gave a wrong signature."""

    def __init__(self, cause: str) -> None:
        message = f"the signer failed, so nothing was sent: {cause}"
        super().__init__({"code": "signer_failed", "message": message})


class Unreachable(TidewaterError):
    """No gateway gave an answer in time."""


@contextmanager
def reading_answer() -> Iterator[None]:
    """An answer that cannot be read counts as none, so that another gateway is asked."""
    try:
        yield
    except (ArithmeticError, AttributeError, LookupError, TypeError, ValueError) as error:
        raise Unreachable(f"its answer cannot be read: {error!r:.200}") from error


class Closed(Unreachable):
    def __init__(self) -> None:
        super().__init__("the client is closed")


class FalseAnswer(TidewaterError):
    """An answer contradicts its signature, its proof, the deployment file or the clock."""


class LockReturned(TidewaterError):
    """The lien is gone, so it gives no credit. What was left of it is free again."""


class HistoryIncomplete(TidewaterError):
    """The gateway's history lacks the blocks of `gap`, so entries may be missing."""

    def __init__(self, gap: "Gap") -> None:
        self.gap = gap
        blocks = f"blocks {gap.after + 1} to {gap.through} of ledger {gap.ledger}"
        super().__init__(f"the history lacks {blocks}; ask another gateway, or pass `on_gap`")


class OutcomeUnknown(TidewaterError):
    """The command may have run, or may yet. `resend` takes `signed`, and cannot run it twice."""

    runs_until = 0.0
    """The `time.monotonic()` of its deadline, if this call signed it."""

    def __init__(self, signed: Json, cause: Exception) -> None:
        self.signed = signed
        super().__init__(f"request {signed['command']['request']} may or may not have run: {cause}")


class PriceSkipped(UserWarning):
    """One price in a report was left out, and the others were sent."""


class FeedBehind(RuntimeWarning):
    """A feed's items reach their reader several seconds later than they did."""
