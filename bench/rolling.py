#!/usr/bin/env python3
"""Upgrades all four ledgers under a drill's traffic, by the runbook, and prints what that cost.

    bench/rolling.py OLD_PROGRAM NEW_PROGRAM drills/steady.toml [--scale 0.05]

The last release founds the cluster and keeps running the relays. The new one runs the drill, and so
reports the prices. Times are in seconds of the drill, which must outlast the upgrade.
"""

import argparse
import os
import re
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from blocks import DIRECT
from roles import show_result

LEDGERS = ["tidewater", "ledger1", "ledger2", "ledger3"]
SEATS = range(5)
VERSION = 7
FOUND = Path(__file__).parent.parent / "scripts/found-rehearsal"


class Cluster:
    def __init__(self, site: Path, first_port: int) -> None:
        self.site, self.first_port = site, first_port
        self.running: dict[str, subprocess.Popen[bytes]] = {}

    def port(self, ledger: str, seat: int) -> int:
        return self.first_port + 3 * (len(SEATS) * LEDGERS.index(ledger) + seat)

    def run(self, program: Path, command: str) -> None:
        subprocess.run([program, *command.split()], cwd=self.site, check=True, capture_output=True)

    def start(self, name: str, program: Path, command: str) -> None:
        if earlier := self.running.get(name):
            earlier.terminate()
            earlier.wait()
        with (self.site / "logs" / name).open("a") as log:
            words = [str(program), *command.split()]
            self.running[name] = subprocess.Popen(words, cwd=self.site, stdout=log, stderr=log)

    def found(self, program: Path, new: Path) -> None:
        replicas = [(ledger, seat) for ledger in LEDGERS for seat in SEATS]
        addresses = [f"127.0.0.1:{self.port(*it)}" for it in replicas]
        environment = os.environ | {"TIDEWATER": str(new), "TIDEWATER_FOUNDER": str(program)}
        subprocess.check_output([FOUND, self.site, *addresses], env=environment)
        (self.site / "logs").mkdir()
        for ledger, seat in replicas:
            self.run(program, f"{replica(ledger, seat)} --found")
            self.start(f"{ledger}-{seat}", program, replica(ledger, seat))
        for ledger in LEDGERS:
            self.start_observers(ledger, program)
        for number in range(3):
            self.start(f"relay-{number}", program, "relay")
        for ledger in LEDGERS:
            self.run(program, f"operator may-stop --ledger {ledger} --replica 0")

    def start_observers(self, ledger: str, program: Path) -> None:
        for name in (f"{ledger}-observer-0", f"{ledger}-observer-1"):
            folders = f"--keys keys/{name} --data data/{name}"
            self.start(name, program, f"observer --ledger {ledger} {folders}")

    def version(self, ledger: str, seat: int) -> int:
        text = DIRECT.open(f"http://127.0.0.1:{self.port(ledger, seat) + 2}/metrics").read()
        return int(re.findall(rb"^tidewater_active_version (\d+)", text, re.MULTILINE)[0])

    def upgrade(self, ledger: str, program: Path, began: float) -> str:
        restarts = []
        for seat in SEATS:
            self.run(program, f"operator may-stop --ledger {ledger} --replica {seat}")
            restarts.append(f"{time.time() - began:.1f}")
            self.start(f"{ledger}-{seat}", program, replica(ledger, seat))
        self.run(program, f"operator may-stop --ledger {ledger} --replica 0")
        self.start_observers(ledger, program)
        assert all(self.version(ledger, seat) < VERSION for seat in SEATS)
        change = f"{ledger}.json"
        first, *others = (f"--key keys/operator-{ledger}-{number}.key" for number in range(3))
        proposal = f"--ledger {ledger} {first} --out {change} activate {VERSION}"
        self.run(program, f"operator propose {proposal}")
        for key in others:
            self.run(program, f"operator sign {change} {key}")
        submitted = time.time() - began
        self.run(program, f"operator submit {change}")
        active = time.time() - began
        return f"{ledger}: restarts {' '.join(restarts)}, activation {submitted:.1f}-{active:.1f}"

    def stop(self) -> None:
        for process in self.running.values():
            process.kill()
            process.wait()


def replica(ledger: str, seat: int) -> str:
    name = f"{ledger}-{seat}"
    return f"replica --ledger {ledger} --replica {seat} --keys keys/{name} --data data/{name}"


def upgrade_under_load(cluster: Cluster, program: Path, *drill_options: str) -> None:
    site = cluster.site
    command = [str(program), "drill", *drill_options, "--json", f"--cluster={site}"]
    with subprocess.Popen(
        [*command, f"--plot={site}/timeline.svg"],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    ) as drill:
        try:
            assert drill.stderr is not None
            next(line for line in drill.stderr if re.match(r"\s*1s .*orders/s", line))
            began = time.time() - 1
            with ThreadPoolExecutor() as parties:
                for line in parties.map(lambda it: cluster.upgrade(it, program, began), LEDGERS):
                    print(line)
            assert drill.poll() is None, "the drill ended before the upgrade"
            result, progress = drill.communicate()
        finally:
            drill.kill()
    assert all(cluster.version(ledger, seat) == VERSION for ledger in LEDGERS for seat in SEATS)
    show_result(result, progress, site / "logs", began)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path)
    parser.add_argument("new", type=Path)
    parser.add_argument("scenario")
    parser.add_argument("--scale", default="1", help="multiplies the population and its traffic")
    parser.add_argument("--port", type=int, default=7100, help="the first of 60 ports")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(Path(folder, "site"), options.port)
        os.environ["TIDEWATER_DEPLOYMENT"] = str(cluster.site / "deployment.toml")
        try:
            cluster.found(options.old.resolve(), options.new.resolve())
            scale = f"--scale={options.scale}"
            upgrade_under_load(cluster, options.new.resolve(), options.scenario, scale)
        except subprocess.CalledProcessError as error:
            raise SystemExit(f"{error} {error.stderr!r}") from error
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
