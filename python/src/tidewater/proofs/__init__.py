"""Checks certified states and statements of backing, as `docs/state-format.md` describes them.

This shares no code with the Rust verifier, so either can be run against the other's verdict.
"""

from .results import Proven, ProvenAccount, Report
from .statement import verify_statement

__all__ = ["Proven", "ProvenAccount", "Report", "verify_statement"]
