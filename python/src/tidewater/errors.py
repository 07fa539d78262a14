"""What can go wrong. `Refused` means that nothing happened, and `OutcomeUnknown` does not."""

from .values import Json


class TidewaterError(Exception):
    """Anything that this package raises about the gateway or a ledger."""


class Refused(TidewaterError):
    """A final no. `code` is stable, and `details` has its fields, such as `needed`."""

    def __init__(self, error: Json, retryable: bool = False) -> None:
        self.code: str = error["code"]
        self.details = error
        self.retryable = retryable
        """Whether the same call may succeed later."""
        super().__init__(f"{self.code}: {error.get('message', '')}")


class Unreachable(TidewaterError):
    """No gateway gave an answer in time."""


class OutcomeUnknown(TidewaterError):
    """The command may have run, or may yet. `resend` takes `signed`, and cannot run it twice."""

    def __init__(self, signed: Json, cause: TidewaterError) -> None:
        self.signed = signed
        super().__init__(f"request {signed['command']['request']} may or may not have run: {cause}")
