#!/usr/bin/env python3
"""Measures what one block costs a replica: `bench/blocks.py PROGRAM [SCENARIO]`.

It runs a drill, and for four seconds reads each replica's processor time and wake-ups from /proc
and its blocks from /metrics. Costs include serving clients and relays. Linux only.
"""

import json
import re
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from dataclasses import astuple, dataclass
from pathlib import Path

SECONDS = 4
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@dataclass
class Reading:
    micros: float
    wake_ups: float
    blocks: float
    proposals: float


def process_of(drill: int, ledger: str, seat: int) -> Path:
    wanted = f"--ledger={ledger}\0--replica={seat}\0"
    lists = Path(f"/proc/{drill}/task").glob("*/children")
    children = (Path("/proc", pid) for listed in lists for pid in listed.read_text().split())
    return next(child for child in children if wanted in (child / "cmdline").read_text())


def read(process: Path, address: str) -> Reading:
    text = DIRECT.open(f"http://{address}/metrics", timeout=5).read().decode()
    metrics = dict(re.findall(r"^tidewater_(\S+) (\S+)$", text, re.MULTILINE))
    threads = [path.read_text().split() for path in process.glob("task/*/schedstat")]
    return Reading(
        micros=sum(int(thread[0]) for thread in threads) / 1e3,
        wake_ups=sum(int(thread[2]) for thread in threads),
        blocks=float(metrics["blocks_total"]),
        proposals=float(metrics['stage_seconds_count{stage="replication"}']),
    )


def describe(before: list[Reading], after: list[Reading]) -> str:
    used = [
        Reading(*(end - start for start, end in zip(astuple(first), astuple(last), strict=True)))
        for first, last in zip(before, after, strict=True)
    ]
    leader = max(used, key=lambda replica: replica.proposals)
    followers = [replica for replica in used if replica is not leader]

    def cost(replicas: list[Reading]) -> str:
        blocks = sum(replica.blocks for replica in replicas)
        micros = sum(replica.micros for replica in replicas) / blocks
        return f"{micros:.0f} us {sum(replica.wake_ups for replica in replicas) / blocks:.1f}w"

    rate = leader.blocks / SECONDS
    return f"{rate:.0f}/s leader {cost([leader])} follower {cost(followers)} mean {cost(used)}"


def main(program: str, scenario: str = str(Path(__file__).parent / "small-blocks.toml")) -> None:
    with tempfile.TemporaryDirectory() as folder:
        options = ["--json", f"--data={folder}/data", f"--plot={folder}/timeline.svg"]
        with subprocess.Popen(
            [program, "drill", scenario, *options],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        ) as drill:
            assert drill.stderr is not None
            next(line for line in drill.stderr if "orders/s" in line)
            deployment = tomllib.loads(Path(folder, "data/deployment.toml").read_text())
            ledgers = [
                [
                    (process_of(drill.pid, ledger["name"], seat), replica["metrics_address"])
                    for seat, replica in enumerate(ledger["replica"])
                ]
                for ledger in deployment["ledger"][:2]
            ]
            before = [[read(*replica) for replica in replicas] for replicas in ledgers]
            time.sleep(SECONDS)
            after = [[read(*replica) for replica in replicas] for replicas in ledgers]
            measured = json.loads(drill.communicate()[0])["measured"]
    venue, collateral = map(describe, before, after)
    lock = "/".join(f"{measured[f'lock_to_credit_{it}_ms']:.1f}" for it in ("p50", "p99"))
    print(f"venue {venue}; collateral {collateral}; lock p50/p99 {lock} ms")


if __name__ == "__main__":
    main(*sys.argv[1:])
