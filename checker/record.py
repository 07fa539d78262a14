"""What a run leaves behind: everything sent and received, with times, and nothing derived."""

import gzip
import json
from dataclasses import dataclass, field
from pathlib import Path

from checker.units import Json


@dataclass
class Exchange:
    """One HTTP request and its answer. `status` is 0 if no answer came."""

    sent: int
    received: int
    status: int
    body: Json


@dataclass
class Command:
    """One signed command, and each time that it was sent."""

    command: Json
    sends: list[Exchange] = field(default_factory=list)
    #: Why it must not run: "forged" if its signature is another key's, "misaddressed" if it names
    #: another deployment, "unapproved" if it acts for a stranger, "reused" if its id was decided.
    flaw: str | None = None
    #: Whether a replica has listed it among the orders that can never run.
    is_listed: bool = False


@dataclass
class Read(Exchange):
    """An answered query. `what` is holdings, supply, account, risk, listings or links."""

    ledger: int
    what: str
    owner: str | None
    linearizable: bool


@dataclass
class Feed:
    """One subscription's snapshots and updates, across all its reconnections."""

    ledger: int
    #: None for the prices.
    owner: str | None
    #: Each message, with the time that it was `received` added.
    messages: list[Json] = field(default_factory=list)
    resumes: int = 0


@dataclass
class Fault:
    what: str
    start: int
    end: int


@dataclass
class Record:
    #: The `protocol`, `overtime` and `asset` parts of the deployment.
    deployment: Json = None
    #: The market that only the checker's traders use.
    market: int = 0
    #: Each trader's `role` and home `ledger`, by public key. A sub-account also has its `parent`,
    #: and the `market` that it is isolated in, if any.
    traders: dict[str, Json] = field(default_factory=dict)
    commands: list[Command] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    feeds: list[Feed] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    #: When the faults and the trading were over, and every link had been emptied.
    settled: int | None = None
    #: Each trader's history, oldest first, and its statement, as fetched at the end.
    histories: dict[str, list[Json]] = field(default_factory=dict)
    statements: dict[str, str] = field(default_factory=dict)
    #: The result of the drill that supplied the load.
    drill: Json = None
    #: Whatever kept the run from doing all that it planned.
    troubles: list[str] = field(default_factory=list)

    def save(self, file: Path) -> None:
        with gzip.open(file, "wt", compresslevel=6) as output:
            output.write(json.dumps(self, default=vars, separators=(",", ":")))

    @classmethod
    def load(cls, file: Path) -> "Record":
        with gzip.open(file, "rt") as source:
            saved = json.load(source)
        for command in saved["commands"]:
            command["sends"] = [Exchange(**send) for send in command["sends"]]
        for name, kind in dict(commands=Command, reads=Read, feeds=Feed, faults=Fault).items():
            saved[name] = [kind(**item) for item in saved[name]]
        return cls(**saved)


def is_final(send: Exchange) -> bool:
    """Whether a client may stop resending, going by docs/api.md."""
    return send.status == 200 or (send.status != 0 and send.body["retry"] != "resend")


def is_verdict(send: Exchange) -> bool:
    """Whether the answer says that the command ran, or that it never will."""
    return is_final(send) and send.body.get("retry") != "check"


def code(send: Exchange) -> str | None:
    return None if send.status in (0, 200) else str(send.body["error"]["code"])
