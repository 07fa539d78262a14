#!/usr/bin/env python3
"""Runs five etcd members and Tidewater in turn on this machine, and compares their figures.

    bench/beside_etcd.py SCENARIOS --etcd PROGRAM

SCENARIOS is a folder with steady.toml, fivefold.toml and failover.toml. etcd stores plain writes:
it matches no orders and checks no signatures.
"""

import argparse
import json
import math
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
# What is compared: its name, the drill and its figure, and etcd's figure.
ROWS = [
    ("best rate, a second", "fivefold", "orders_per_s", "best_writes_per_s"),
    ("p99 at equal load, ms", "steady", "order_p99_ms", "p99_ms"),
    ("the same, etcd batching", "steady", "order_p99_ms", "batched_p99_ms"),
    ("outage, ms", "failover", "outage_max_ms", "outage_ms"),
]


def last_json(command: list[str], statuses: tuple[int, ...] = (0,)) -> Any:
    """Runs a command, and reads the last line that it prints."""
    done = subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, text=True, check=False)
    if done.returncode not in statuses:
        sys.exit(f"{done.stdout}`{' '.join(command)}` ended with status {done.returncode}")
    return json.loads(done.stdout.splitlines()[-1])


def drill(scenario: Path, scale: float) -> Any:
    """A drill's figures. It may miss an expectation, but counts only with a whole, clean audit."""
    with tempfile.TemporaryDirectory() as folder:
        command = ["cargo", "run", "-q", "--release", "--", "drill", str(scenario), "--json"]
        options = ["--scale", str(scale), "--plot", f"{folder}/timeline.svg"]
        result = last_json(command + options, statuses=(0, 1))
    if "audit" in result["missed"]:
        sys.exit(f"the audit of {scenario} did not finish")
    if result["missed"]:
        print(f"{scenario.stem} missed: {', '.join(result['missed'])}")
    return result["measured"]


def one_round(options: argparse.Namespace) -> dict[str, Any]:
    names = sorted({name for _, name, _, _ in ROWS})
    figures = {name: drill(options.scenarios / f"{name}.toml", options.scale) for name in names}
    rate = str(round(figures["steady"]["orders_per_s"]))
    bench = ["cargo", "bench", "-q", "--bench", "etcd", "--", "--etcd", options.etcd]
    return figures | {"etcd": last_json([*bench, "--rate", rate])}


def summary(values: list[float | None], higher_is_better: bool) -> str:
    """The median and the worst. A latency with no figure never ended."""
    known = [math.inf if value is None else value for value in values]
    worst = min(known) if higher_is_better else max(known)
    return f"{statistics.median(known):,.1f} ({worst:,.1f})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", type=lambda text: Path(text).resolve())
    parser.add_argument("--etcd", default="etcd", help="the etcd program")
    parser.add_argument("--rounds", type=int, default=3, choices=range(1, 11))
    parser.add_argument("--scale", type=float, default=1.0, help="as for `tidewater drill`")
    options = parser.parse_args()

    rounds = [one_round(options) for _ in range(options.rounds)]
    print(f"{'median (worst)':<26}{'Tidewater':>26}{'etcd ' + rounds[0]['etcd']['version']:>26}")
    for title, name, ours, theirs in ROWS:
        cells = [
            summary([figures[source][key] for figures in rounds], key.endswith("_per_s"))
            for source, key in [(name, ours), ("etcd", theirs)]
        ]
        print(f"{title:<26}{cells[0]:>26}{cells[1]:>26}")


if __name__ == "__main__":
    main()
