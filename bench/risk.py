#!/usr/bin/env python3
"""Times the risk desk's work on a local cluster that is running.

    tidewater load --duration 3s --data full && tidewater up --data full --no-maker &
    bench/risk.py target/release/tidewater full

It ends by retiring the ledger quillstone, so the cluster is no use for a second run.
"""

import argparse
import json
import os
import subprocess
import time
import tomllib
import urllib.request
from collections.abc import Callable
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

SCENARIOS = [
    "--markets -12% --dark ferrow=10m",
    "--markets -22% --dark ferrow=10m",
    "--markets -22% --dark ferrow=10m --over 40s --cancel-orders",
    "--markets -45% --price FERRO=-45%",
    "--markets -22% --dark ferrow=2h",
]


def show(name: str, began: float, more: str = "") -> None:
    print(f"{name:<70} {time.monotonic() - began:7.3f} s  {more}", flush=True)


class Desk:
    def __init__(self, program: str, folder: Path, work: Path) -> None:
        self.program, self.folder, self.work = program, folder, work
        self.url = "http://" + tomllib.loads((folder / "gateway.toml").read_text())["http"]
        os.environ["TIDEWATER_DEPLOYMENT"] = str(folder / "deployment.toml")

    def run(self, line: str, name: str = "", text: bytes = b"") -> Any:
        """Runs a command. With a `name`, it also shows its time, processor time and memory."""
        began, command = time.monotonic(), [self.program, *line.split(), "--json"]
        process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, cwd=self.work
        )
        assert process.stdin and process.stdout
        process.stdin.write(text)
        process.stdin.close()
        answer = json.load(process.stdout)
        _, status, used = os.wait4(process.pid, 0)
        assert status == 0, line
        if name:
            cpu = used.ru_utime + used.ru_stime
            show(name, began, f"{cpu:6.2f} s of processor, {used.ru_maxrss / 1e6:.2f} GB")
        return answer

    def ask(self, route: str, body: Any = None, name: str = "") -> Any:
        began, data = time.monotonic(), body and json.dumps(body).encode()
        with urllib.request.urlopen(f"{self.url}/v1/{route}", data) as response:
            answer = json.load(response)
        if name:
            show(name, began)
        return answer

    def enact(self, change: str, name: str) -> float:
        """Returns when it was submitted, and the proposal is left in `name`."""
        keys = [self.folder / f"keys/operator-tidewater-{seat}.key" for seat in range(3)]
        propose = f"operator propose --ledger tidewater --key {keys[0]} --out {name} {change}"
        if effect := self.run(propose, f"operator propose {change}")["review"]["effect"]:
            print(f"  foretold: {effect['breached']} breach, {effect['liquidated']} liquidated")
        for key in keys[1:]:
            self.run(f"operator sign {name} --key {key}")
        began = time.monotonic()
        self.run(f"operator submit {name}", "  its submission")
        return began

    def charter(self) -> str:
        operators = [self.run(f"keys new --key {seat}.key")["key"] for seat in range(5)]
        for seat in range(5):
            self.run(f"init replica --keys {seat} --host 127.0.0.1 --port 2{seat}100 --out c{seat}")
        self.run(f"init ledger late c0 c1 c2 c3 c4 --operators {','.join(operators)} --out late")
        return "late"


def until(holds: Callable[[], bool]) -> None:
    while not holds():
        time.sleep(0.05)


def measure(desk: Desk) -> None:
    until(lambda: desk.ask("status")["healthy"])
    desk.run("risk", "risk")
    for scenario in SCENARIOS:
        forecast = desk.run(f"what-if {scenario}", f"what-if {scenario}")
        figures = ("breached", "liquidated", "bankrupt", "deficit_highest", "fund_after")
        print("  " + ", ".join(f"{name} {forecast[name]}" for name in figures))
    desk.ask("risk/caps", name="GET /v1/risk/caps")
    desk.ask("risk/accounts", name="GET /v1/risk/accounts, with no copy")
    desk.ask("risk/accounts", name="GET /v1/risk/accounts, with one")
    scenario_json = {"markets": "-12%", "dark": {"ferrow": "10m"}}
    desk.ask("risk/what-if", scenario_json, "POST /v1/risk/what-if, the first above, with one")

    markets = desk.ask("listings")["value"]["markets"]
    lines = "".join(f"{it['market']['name']} {it['mark']}\n" for it in markets) * 1_000
    oracle = f"oracle --stdin --key {desk.folder}/keys/reporter-0.key"
    desk.run(oracle, f"oracle --stdin, {1_000 * len(markets)} lines", lines.encode())

    desk.enact(f"add-ledger {desk.charter()}", "add.json")
    breaches = desk.ask("risk")["value"]["breaches"]
    began = desk.enact("retire-ledger quillstone", "retire.json")
    until(lambda: desk.ask("risk")["value"]["assets"][2]["claimed"] == "0")
    breaches = desk.ask("risk")["value"]["breaches"] - breaches
    show("  until no claim on it is left", began, f"{breaches} breaches")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("folder", type=Path)
    options = parser.parse_args()
    with TemporaryDirectory() as work:
        measure(Desk(str(options.program.resolve()), options.folder.resolve(), Path(work)))


if __name__ == "__main__":
    main()
