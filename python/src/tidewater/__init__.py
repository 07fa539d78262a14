"""A typed client for Tidewater: `Client` blocks, and `AsyncClient` is the same for asyncio."""

from . import events, gate, models, orders, proofs, risk, treasury
from .blocking import Client
from .client import AsyncClient
from .errors import (
    FalseAnswer,
    FeedBehind,
    HistoryIncomplete,
    LockReturned,
    OutcomeUnknown,
    PriceSkipped,
    Refused,
    SignerFailed,
    TidewaterError,
    Unreachable,
)
from .feeds import Snapshot, Update
from .keys import SecretKey
from .signers import OutsideSigner
from .sub_accounts import sub_account_key
from .words import describe

__all__ = [
    "AsyncClient",
    "Client",
    "FalseAnswer",
    "FeedBehind",
    "HistoryIncomplete",
    "LockReturned",
    "OutcomeUnknown",
    "OutsideSigner",
    "PriceSkipped",
    "Refused",
    "SecretKey",
    "SignerFailed",
    "Snapshot",
    "TidewaterError",
    "Unreachable",
    "Update",
    "describe",
    "events",
    "gate",
    "models",
    "orders",
    "proofs",
    "risk",
    "sub_account_key",
    "treasury",
]
