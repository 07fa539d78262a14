"""Notices that a feed's reader is falling behind, whether its gateway, its path or it is slow."""

import math
import warnings

from .errors import FeedBehind
from .uptime import uptime

BEHIND_SECONDS = 3.0
"""A reader is told each time that it has fallen this much further behind."""


class Lag:
    """It compares each item's age with the least so far, so the two clocks need not agree."""

    def __init__(self, topic: str) -> None:
        self._topic, self._least_age, self._told_age = topic, math.inf, math.inf

    def note(self, stamp: int) -> None:
        """Takes the stamp of an item that the reader is about to get."""
        age = uptime() - stamp / 1e6
        self._least_age, self._told_age = min(self._least_age, age), min(self._told_age, age)
        if age - self._told_age > BEHIND_SECONDS:
            self._told_age = age
            message = f"the {self._topic} feed is {age - self._least_age:.1f} s behind"
            warnings.warn(message, FeedBehind, stacklevel=1)
