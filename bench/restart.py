#!/usr/bin/env python3
"""Shows where the time went in the last restart of a drill's venue, from its replicas' logs.

bench/restart.py DATA

Times are seconds after the first of the five began to open its folder.
"""

import re
import sys
from datetime import datetime
from pathlib import Path

STAGES = {
    "opened": "opened its folder",
    "loaded": "loaded a snapshot",
    "elected": "a leader was elected",
    "leading": "lead: leading",
    "saved": "took a snapshot",
}
UNITS = {"µs": 1e-6, "ms": 1e-3, "s": 1.0}


def time_of(line: str) -> float:
    return datetime.fromisoformat(line.split()[0]).timestamp()


def last_start(log: Path) -> tuple[float, list[str]]:
    lines = log.read_text().splitlines()
    first = max(place for place, line in enumerate(lines) if STAGES["opened"] in line)
    number, unit = re.findall(r"took=([\d.]+)(\w+)", lines[first])[0]
    return time_of(lines[first]) - float(number) * UNITS[unit], lines[first:]


def main() -> None:
    starts = [last_start(log) for log in sorted(Path(sys.argv[1]).glob("logs/tidewater-?.log"))]
    began = min(at for at, _ in starts)
    for name, words in STAGES.items():
        found = [line for _, lines in starts for line in [it for it in lines if words in it][:1]]
        facts = re.findall(r"(?:index|after|bytes)=\d+", " ".join(found[:1]))
        print(name, *(f"{time_of(line) - began:.2f}" for line in found), *facts)


if __name__ == "__main__":
    main()
