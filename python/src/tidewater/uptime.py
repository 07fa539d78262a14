"""The clock that deadlines count on.

`time.monotonic` stops while Linux or macOS sleeps, and a ledger's clock does not.
"""

import sys
import time


def uptime() -> float:
    """Seconds that never go back, and that count the machine's sleep."""
    if sys.platform == "linux":
        return time.clock_gettime(time.CLOCK_BOOTTIME)
    if sys.platform == "darwin":
        return time.clock_gettime(time.CLOCK_MONOTONIC)
    return time.monotonic()


def time_asleep() -> float:
    """Seconds that grow only while the machine sleeps."""
    return uptime() - time.monotonic()
