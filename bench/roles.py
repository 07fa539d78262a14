#!/usr/bin/env python3
"""Shows where the processor time of a drill goes: `bench/roles.py PROGRAM SCENARIO FROM-UNTIL...`.

Between each two such seconds of the drill it reads each thread's time from /proc and each replica's
counters from /metrics. It prints hundredths of a core by role and thread, the checks of each order,
and then the drill's figures, with what the venue's replicas logged after each fault. Linux only.
"""

import json
import re
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from collections import Counter, defaultdict
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

from blocks import DIRECT, process_of

PROPOSALS = 'stage_seconds_count{stage="replication"}'
FIGURES = Path(__file__).parent.parent / "scripts/drill-figures"
STEPS = (
    "opened its folder|loaded a snapshot|fetched a newer|hung up or|was elected|leading|giving up"
)


@dataclass
class Reading:
    seconds: Counter[str]
    metrics: Counter[str]


def read(process: Path, address: str) -> Reading:
    text = DIRECT.open(urllib.request.Request(f"http://{address}/metrics"), timeout=5).read()
    reading = Reading(Counter(), Counter())
    for name, value in re.findall(r"^tidewater_(\S+) (\d+)$", text.decode(), re.MULTILINE):
        reading.metrics[name] = int(value)
    for task in process.glob("task/*"):
        name = "main" if task.name == process.name else (task / "comm").read_text().strip()
        reading.seconds[name] += int((task / "schedstat").read_text().split()[0])
    return reading


def read_ledger(drill: int, ledger: dict[str, Any]) -> list[Reading]:
    return [
        read(process_of(drill, ledger["name"], seat), replica["metrics_address"])
        for seat, replica in enumerate(ledger["replica"])
    ]


def show_roles(before: list[list[Reading]], after: list[list[Reading]], seconds: float) -> None:
    roles: dict[str, Counter[str]] = defaultdict(Counter)
    rates = []
    for number, ledger in enumerate(zip(before, after, strict=True)):
        used = [
            Reading(last.seconds - first.seconds, last.metrics - first.metrics)
            for first, last in zip(*ledger, strict=True)
        ]
        leader = max(used, key=lambda it: it.metrics[PROPOSALS])
        for replica in used:
            role = "leader" if replica is leader else "followers"
            roles[f"{'home' if number else 'venue'} {role}"] += replica.seconds
        rates.append(f"{leader.metrics['blocks_total'] / seconds:.0f}")
        if number == 0:
            total = sum((it.metrics for it in used), Counter[str]())
            checks = total["signature_rechecks_total"] + total["trades_attested_total"]
            commands = leader.metrics["commands_total"]
            print(
                f"{commands / seconds:.0f} commands/s, {1 + checks / commands:.2f} checks", end=""
            )
            print(f", {total['attestations_missed_total']} missed", end="")
    cores = sum(it.total() for it in roles.values()) / seconds / 1e9
    print(f", {'+'.join(rates)} blocks/s, {cores:.2f} cores")
    for role, threads in sorted(roles.items()):
        parts = ((name, round(nanos / seconds / 1e7)) for name, nanos in threads.most_common())
        print(f"{role}:", *(f"{name} {part}" for name, part in parts if part > 1))


def show_steps(logs: Path, since: float) -> None:
    """The first and last replica to log each step, in seconds of the drill."""
    steps = []
    for log in logs.glob("tidewater-*"):
        for stamp, step in re.findall(rf"(20\d\d-\S+Z).*({STEPS})", log.read_text()):
            steps.append((datetime.fromisoformat(stamp).timestamp() - since, step))
    groups: list[tuple[str, list[float]]] = []
    for at, step in sorted(it for it in steps if it[0] > 0):
        group = next((it for it in groups if it[0] == step and at - it[1][0] < 0.9), None)
        if group:
            group[1].append(at)
        else:
            groups.append((step, [at]))
    print(
        *(f"{step.split()[0]} {times[0]:.2f}-{times[-1]:.2f}" for step, times in groups), sep="; "
    )


def show_elections(logs: Path, since: float) -> None:
    terms: dict[str, list[float]] = defaultdict(list)
    for log in logs.iterdir():
        for stamp in re.findall(r"(20\d\d-\S+Z).*leading", log.read_text()):
            terms[log.name.split("-")[0]].append(datetime.fromisoformat(stamp).timestamp())
    print("new leaders:", *(f"{name} {sum(at > since for at in terms[name])}" for name in terms))


def show_result(result: str, progress: str, logs: Path, began: float) -> None:
    seconds = re.findall(r"orders/s +p99 +([\d.]+ m?s|\S+).* (\d+) served/s", progress)
    shown = (f"{int(rate) // 1000}/{re.sub(r'[.]. ms| ms| ', '', p99)}" for p99, rate in seconds)
    print("thousands of orders served each second, and their p99:", *shown)
    show_steps(logs, began)
    show_elections(logs, began)
    report = json.loads(result)
    measured = report["measured"]
    print("pauses, s:ms:", *(f"{it['at_s']:.1f}:{it['ms']:.0f}" for it in measured["pauses"]))
    print(f"slowest order, ms: {measured['order_max_ms']:.4g}")
    print("refused:", *(f"{code} {n}" for code, n in report["refusals"].items()), flush=True)
    subprocess.run([FIGURES], input=result, text=True, check=True)


def main(program: str, scenario: str, *windows: str) -> None:
    with tempfile.TemporaryDirectory() as folder:
        options = ["--json", f"--data={folder}/data", f"--plot={folder}/timeline.svg"]
        with subprocess.Popen(
            [program, "drill", scenario, *options],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        ) as drill:
            assert drill.stderr is not None
            next(line for line in drill.stderr if re.match(r"\s*1s .*orders/s", line))
            began = time.time() - 1
            deployment = tomllib.loads(Path(folder, "data/deployment.toml").read_text())
            for window in windows:
                (start, end), readings = map(float, window.split("-")), []
                for second in (start, end):
                    time.sleep(max(0, began + second - time.time()))
                    readings.append([read_ledger(drill.pid, it) for it in deployment["ledger"]])
                show_roles(readings[0], readings[1], end - start)
            result, progress = drill.communicate()
        show_result(result, progress, Path(folder, "data/logs"), began)


if __name__ == "__main__":
    main(*sys.argv[1:])
