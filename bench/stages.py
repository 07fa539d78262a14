#!/usr/bin/env python3
"""Shows where a running local cluster's time goes.

    tidewater drill FILE --data DIR &
    bench/stages.py DIR SECONDS

For the leader and one follower of the first two ledgers, it prints each stage's mean, p99 and
maximum in milliseconds (the last two rounded up to a histogram bucket), and each kind of thread's
cores and wake-ups a second. Then it prints the cores that each role used.
"""

import collections
import contextlib
import itertools
import pathlib
import re
import sys
import time
import tomllib
import urllib.request
from collections.abc import Iterator
from typing import Any

# Counters subtract and default to zero, which suits fractions too.
Tally = Any

STAGES = """queue signature_check proof_check block_wait replication execution_wait execution
    signing feed query"""


def scrape(address: str) -> Tally:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        text = opener.open(f"http://{address}/metrics", timeout=5).read().decode()
    except OSError:
        text = ""
    samples = re.findall(r"^tidewater_(.*) (.*)$", text, re.MULTILINE)
    return collections.Counter({name: float(value) for name, value in samples})


def processes(folder: str) -> dict[str, pathlib.Path]:
    """Each process of the cluster, by a name such as "relay 123" or "ferrow 2"."""
    found = {}
    for process in pathlib.Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            words = re.split("[\0=]", (process / "cmdline").read_text())
            if words[0].endswith("tidewater") and any(folder in word for word in words):
                options = dict(itertools.pairwise(words))
                role = options.get("--ledger", words[1])
                found[f"{role} {options.get('--replica', process.name)}"] = process
    return found


def threads(process: pathlib.Path) -> Tally:
    """Seconds on a core, and times put on one, by thread name."""
    used: Tally = collections.Counter()
    for thread in process.glob("task/*"):
        with contextlib.suppress(OSError):
            name = (thread / "comm").read_text().strip()
            nanoseconds, _, runs = map(int, (thread / "schedstat").read_text().split())
            used.update({(name, "seconds"): nanoseconds / 1e9, (name, "runs"): runs})
    return used


def stage_times(metrics: Tally) -> Iterator[str]:
    for stage in STAGES.split():
        label = f'stage="{stage}"'
        if count := metrics[f"stage_seconds_count{{{label}}}"]:
            buckets = [name for name in metrics if "bucket" in name and label in name]
            bounds = {float(re.findall('le="(.*?)"', name)[0]): metrics[name] for name in buckets}
            p99, most = (min(b for b, n in bounds.items() if n >= q * count) for q in (0.99, 1))
            mean = metrics[f"stage_seconds_sum{{{label}}}"] / count
            yield f"{stage} {mean * 1e3:.2f}/{p99 * 1e3:.1f}/{most * 1e3:.0f}"


def thread_use(used: Tally, seconds: float) -> Iterator[str]:
    for (name, unit), amount in used.most_common():
        if unit == "seconds" and amount / seconds >= 0.02:
            yield f"{name} {amount / seconds:.2f}/{used[name, 'runs'] / seconds:.0f}"


def main(folder: str, seconds: float) -> None:
    ledgers = tomllib.loads((pathlib.Path(folder) / "deployment.toml").read_text())["ledger"]
    addresses = {
        f"{ledger['name']} {seat}": replica["metrics_address"]
        for ledger in ledgers[:2]
        for seat, replica in enumerate(ledger["replica"])
    }
    running = processes(folder)

    def sample() -> tuple[dict[str, Tally], dict[str, Tally]]:
        metrics = {name: scrape(address) for name, address in addresses.items()}
        return metrics, {name: threads(process) for name, process in running.items()}

    metrics_before, used_before = sample()
    time.sleep(seconds)
    metrics, used = sample()
    used = {name: used[name] - used_before[name] for name in used}
    for ledger in ledgers[:2]:
        seats = [f"{ledger['name']} {seat}" for seat in range(5)]
        for name in sorted(seats, key=lambda name: -metrics[name]["is_leader"])[:2]:
            grown = metrics[name] - metrics_before[name]
            print(f"{name}: {grown['blocks_total'] / seconds:.0f} blocks/s", *stage_times(grown))
            print(" ", *thread_use(used.get(name, collections.Counter()), seconds))
    cores: Tally = collections.Counter()
    for name, counts in used.items():
        cores[name.split()[0]] += sum(n for (_, unit), n in counts.items() if unit == "seconds")
    print("cores:", *(f"{role} {total / seconds:.1f}" for role, total in cores.items()))


if __name__ == "__main__":
    main(sys.argv[1], float(sys.argv[2]))
