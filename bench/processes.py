#!/usr/bin/env python3
"""Times start-up, an idle cluster and the audit, on an empty cluster and a full-size one.

    bench/processes.py target/release/tidewater [--scale 0.05]

The full-size cluster is left by ten seconds of 200,000 orders/s. Every audit must be whole and
clean, and must count every fill that the load saw.
"""

import argparse
import json
import re
import resource
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

IDLE_SECONDS = 8
LOAD = "--duration 10s --orders-per-s 200000 --orders-per-signature 10 --lien-ops-per-s 15000"


def show(name: str, value: float, unit: str) -> None:
    print(f"{name:<34} {value:9.3f} {unit}", flush=True)


def threads(pid: int) -> list[Path]:
    return list(Path(f"/proc/{pid}/task").iterdir())


def cpu_seconds(tasks: list[Path]) -> float:
    return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks) / 1e9


@contextmanager
def up(program: str, name: str, folder: Path, *options: str) -> Iterator[int]:
    """Runs a cluster, timed until every ledger answers and every link is fresh."""
    start, command = time.monotonic(), [program, "up", "--json", "--data", str(folder), *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout and json.loads(process.stdout.readline())["http"]
            show(name, time.monotonic() - start, "s")
            yield process.pid
        finally:
            process.terminate()


def idle(name: str, pid: int) -> None:
    time.sleep(1)
    children = (it for task in threads(pid) for it in (task / "children").read_text().split())
    pids = [pid, *map(int, children)]
    tasks = [task for it in pids for task in threads(it)]
    before = cpu_seconds(tasks)
    time.sleep(IDLE_SECONDS)
    show(name, (cpu_seconds(tasks) - before) / IDLE_SECONDS, "cores")
    pages = sum(int(Path(f"/proc/{it}/statm").read_text().split()[1]) for it in pids)
    show(name, pages * resource.getpagesize() / 1e9, "GB resident")


def audit(program: str, name: str, *options: str) -> Any:
    start = time.monotonic()
    printed = subprocess.check_output([program, "audit", "--json", *options])
    show(name, time.monotonic() - start, "s")
    return json.loads(printed)["coverage"]


def audits(program: str, size: str, folder: Path) -> Any:
    cluster, record = f"--deployment={folder}/deployment.toml", folder / "saved.audit"
    live = audit(program, f"audit, live, {size}", cluster)
    saved = audit(program, f"audit, live and saving, {size}", cluster, f"--save={record}")
    assert audit(program, f"audit, saved, {size}", str(record)) == saved
    assert live["fills"] == saved["fills"]
    megabytes = record.stat().st_size // 10**6
    print(f"  {saved['commands']} commands, {saved['fills']} fills, {megabytes} MB")
    return saved


def load(program: str, folder: Path, scale: str) -> Any:
    """Also shows what the audit's one thread takes, from the load's second 3 to its second 9."""
    command = [program, "load", *LOAD.split(), "--scale", scale, "--data", str(folder), "--json"]
    marks = {}
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        assert process.stdout and process.stderr
        for line in process.stderr:
            if second := re.search(rb"\b([39])s +\d+ orders/s", line):
                own = [it for it in threads(process.pid) if (it / "comm").read_text() == "audit\n"]
                marks[int(second[1])] = cpu_seconds(own)
        result = json.loads(process.stdout.read())
    assert "audit" not in result["missed"]
    show("load", result["measured"]["orders_per_s"], "orders/s")
    show("audit, beside that load", (marks[9] - marks[3]) / 6, "cores")
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("--scale", default="1", help="multiplies the full size and its traffic")
    options = parser.parse_args()
    program = options.program
    with tempfile.TemporaryDirectory() as work:
        empty, full = Path(work, "empty"), Path(work, "full")
        with up(program, "up, founding", empty) as pid:
            idle("idle", pid)
            audits(program, "empty", empty)
        with up(program, "up again, empty", empty, "--no-maker") as pid:
            idle("idle, no maker", pid)
        result = load(program, full, options.scale)
        with up(program, "up again, full", full, "--no-oracle", "--no-maker"):
            assert audits(program, "full", full)["fills"] >= result["audited"]["fills"]


if __name__ == "__main__":
    main()
