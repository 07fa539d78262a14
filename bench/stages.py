#!/usr/bin/env python3
"""Shows where a running local cluster's time goes.

    tidewater drill FILE --data DIR &
    bench/stages.py DIR SECONDS

For the leader and one follower of the first two ledgers, it prints each stage's median and p99 in
milliseconds, rounded up to a histogram bucket. For each kind of thread it prints the cores used,
the cores waited for, and the thousands of wake-ups a second. Then it prints each role's cores, in
all and in the kernel.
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
                role = options["--ledger"] if words[1] == "replica" else words[1]
                found[f"{role} {options.get('--replica', process.name)}"] = process
    return found


def threads(process: pathlib.Path) -> Tally:
    """Seconds on a core, waiting for one and in the kernel, and wake-ups, by thread name."""
    used: Tally = collections.Counter()
    for thread in process.glob("task/*"):
        with contextlib.suppress(OSError):
            name = re.sub(r"-\d+$", "-N", (thread / "comm").read_text().strip())
            running, waiting, runs = map(int, (thread / "schedstat").read_text().split())
            kernel_ticks = int((thread / "stat").read_text().rsplit(")", 1)[1].split()[12])
            used[name, "seconds"] += running / 1e9
            used[name, "waiting"] += waiting / 1e9
            used[name, "kernel"] += kernel_ticks / 100
            used[name, "runs"] += runs
    return used


def stage_times(metrics: Tally) -> Iterator[str]:
    for stage in STAGES.split():
        label = f'stage="{stage}"'
        if count := metrics[f"stage_seconds_count{{{label}}}"]:
            buckets = [name for name in metrics if "bucket" in name and label in name]
            bounds = {float(re.findall('le="(.*?)"', name)[0]): metrics[name] for name in buckets}
            p50, p99 = (min(b for b, n in bounds.items() if n >= q * count) for q in (0.5, 0.99))
            yield f"{stage} {p50 * 1e3:.1f}/{p99 * 1e3:.0f}"


def thread_use(used: Tally, seconds: float) -> Iterator[str]:
    for (name, unit), amount in used.most_common():
        if unit == "seconds" and amount / seconds >= 0.04:
            waiting, runs = used[name, "waiting"] / seconds, used[name, "runs"] / seconds
            yield f"{name} {amount / seconds:.2f}/{waiting:.2f}/{runs / 1e3:.1f}"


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
        for (_, unit), amount in counts.items():
            cores[name.split()[0], unit] += amount / seconds
    roles = sorted({role for role, _ in cores})
    print("cores:", *(f"{it} {cores[it, 'seconds']:.1f}/{cores[it, 'kernel']:.1f}" for it in roles))


if __name__ == "__main__":
    main(sys.argv[1], float(sys.argv[2]))
