"""Runs a cluster under load and faults, records what clients are told, and judges the record.

The exit status is 0 if every promise held, 1 if the run fell short of its plan, 2 for a bad call,
and 3 for a broken promise. The folder is kept unless the status is 0.
"""

import argparse
import asyncio
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from checker.checks import Verdict, judge
from checker.checks.facts import Facts
from checker.checks.timing import proof_delays
from checker.plan import Plan
from checker.record import Record
from checker.run import record_a_run
from checker.site import Site

FINDINGS_SHOWN, CHARACTERS_SHOWN = 3, 900


def main() -> int:
    parser = argparse.ArgumentParser("python -m checker", description=__doc__)
    add = parser.add_argument
    add("--program", type=Path, default=Path("target/release/tidewater"), help="what to check")
    add("--seed", type=int, default=1, help="draws the faults and the traders' choices")
    add("--scale", type=float, default=1.0, help="1 is 180,000 traders and 40,000 orders/s")
    add("--untimed", action="store_true", help="skip P5's time limits, on a slow machine")
    add("--save", type=Path, metavar="FILE", help="keep the record here")
    add("--judge", type=Path, metavar="FILE", help="only judge this saved record")
    options = parser.parse_args()
    if options.judge:
        return _report(Record.load(options.judge), not options.untimed)
    if not options.program.is_file():
        parser.error(f"there is no {options.program}; run `cargo build --release`")

    folder = Path(tempfile.mkdtemp(prefix="tidewater-checker-"))
    site, plan = Site(options.program.resolve(), folder), Plan(options.seed, options.scale)
    # Being told to stop unwinds the run as Ctrl-C does, so that no process is left behind.
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))
    record = asyncio.run(record_a_run(site, plan))
    record.save(options.save or folder / "record.json.gz")
    status = _report(record, not options.untimed)
    if status == 0:
        shutil.rmtree(folder)
    else:
        print(f"The logs, disks and scenario of seed {options.seed} are in {folder}")
    return status


def _report(record: Record, timed: bool) -> int:
    verdict = judge(record, timed)
    _show_extent(record, verdict)
    for name, findings in verdict.findings.items():
        print(
            f"{'FAILED' if findings else 'ok':6}  {name}" + f" ({len(findings)})" * bool(findings)
        )
        for finding in findings[:FINDINGS_SHOWN]:
            print(f"        {finding[:CHARACTERS_SHOWN]}")
    for shortfall in verdict.shortfalls:
        print(f"SHORT   {shortfall}")
    print({0: "Clean.", 1: "Not finished.", 3: "A promise was broken."}[verdict.exit_status])
    return verdict.exit_status


def _show_extent(record: Record, verdict: Verdict) -> None:
    print(
        f"\n{len(record.commands)} commands, {len(record.reads)} reads, {len(record.faults)} faults"
    )
    if record.drill and record.traders:
        load = record.drill["measured"]
        print(
            f"Beside {load['positions']} positions, {load['orders_per_s']:.0f} orders/s "
            f"and {load['lien_ops_per_s']:.0f} lien operations/s"
        )
    for what, delays in (proof_delays(Facts(record)) if record.traders else {}).items():
        if delays:
            median, slowest = delays[len(delays) // 2] // 1_000, delays[-1] // 1_000
            print(f"Proofs of {what}, away from faults: median {median} ms, slowest {slowest} ms")
    print("Judged: " + ", ".join(f"{n} {what}" for what, n in sorted(verdict.judged.items())))


if __name__ == "__main__":
    sys.exit(main())
