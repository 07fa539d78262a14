"""Times the replacing of a maker's quotes in each client, through a gateway, with signed answers.

    cargo build --release -p tidewater -p tidewater-client --bin tidewater --example quoting
    python bench/quoting/run.py [MARKETS LEVELS]

It needs the Python package with its `ccxt` extra, and `npm ci` in `typescript/`. Each client's
program quotes LEVELS prices on each side of MARKETS markets, and prints the milliseconds of each of
ROUNDS. CCXT cancels in a command of its own. They take turns, and this prints each turn's median.
The client has one core, and the cluster has the others.
"""

import json
import os
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from contextlib import ExitStack
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = os.environ.get("TIDEWATER_PROGRAM", ROOT / "target/release/tidewater")
TURNS, ROUNDS, WARM_UP_ROUNDS = 3, 25, 5


def run(*words: object) -> str:
    return subprocess.check_output(list(map(str, words)), text=True)


def start(stack: ExitStack, *words: object) -> subprocess.Popen[str]:
    pipe = subprocess.PIPE
    process = subprocess.Popen([PROGRAM, *map(str, words)], stdin=pipe, stdout=pipe, text=True)
    stack.enter_context(process)
    stack.callback(process.terminate)
    return process


def propose(*change: str) -> None:
    first, *others = (f"tidewater-data/keys/operator-tidewater-{it}.key" for it in range(3))
    run(
        PROGRAM,
        "operator",
        "propose",
        "--ledger=tidewater",
        "--key",
        first,
        "--out=change",
        *change,
    )
    for key in others:
        run(PROGRAM, "operator", "sign", "change", "--key", key)
    run(PROGRAM, "operator", "submit", "change")
    os.remove("change")


def found(stack: ExitStack, markets: int) -> str:
    """Starts a cluster whose markets are all at $100, with a maker, and gives its address."""
    up = start(
        stack, "up", "--json", "--ledgers=1", "--no-oracle", "--no-maker", "--stale-after=60s"
    )
    assert up.stdout
    url = str(json.loads(up.stdout.readline())["http"])
    names = [f"M{it}" for it in range(markets)]
    for at in range(0, markets, 250):
        Path("markets").write_text("".join(f"list-market {it}\n" for it in names[at : at + 250]))
        propose("markets", "markets")
    propose("terms", "price_age_max=60s")
    run(PROGRAM, "operator", "refresh")
    oracle = start(
        stack, "oracle", "--stdin", "--key", *Path("tidewater-data/keys").glob("reporter-*")
    )
    prices = dict.fromkeys([*names, "BTC", "ETH", "SOL"], "100") | {"SALT": "1"}
    stopping = threading.Event()
    stack.callback(stopping.set)

    def report() -> None:
        while not stopping.wait(1):
            print(json.dumps(prices), file=oracle.stdin, flush=True)

    threading.Thread(target=report).start()
    for words in ("keys new", "faucet SALT 5000000", "lock SALT 5000000 --life 1day"):
        run(PROGRAM, *words.split())
    time.sleep(3)
    return url


def main(markets: int = 200, levels: int = 5) -> None:
    with ExitStack() as stack:
        os.chdir(stack.enter_context(tempfile.TemporaryDirectory()))
        *others, own = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, others)
        url, file = found(stack, markets), "tidewater-data/deployment.toml"
        os.sched_setaffinity(0, [own])
        stream = tomllib.loads(Path("tidewater-data/gateway.toml").read_text())["stream"]
        fingerprint = json.loads(run(PROGRAM, "init", "fingerprint", "--json"))["fingerprint"]
        python = sys.executable, ROOT / "bench/quoting/quote.py"
        tsx = ROOT / "typescript/node_modules/.bin/tsx"
        ways = {
            "Rust": (ROOT / "target/release/examples/quoting", stream, file),
            "TypeScript": (tsx, ROOT / "typescript/scripts/quoting.ts", url, fingerprint),
            "Python": (*python, "client", url, file),
            "CCXT": (*python, "ccxt", url, file),
        }
        medians: dict[str, list[float]] = {name: [] for name in ways}
        for _ in range(TURNS):
            for name, words in ways.items():
                times = run(*words, "trader.key", markets, levels, ROUNDS).split()[WARM_UP_ROUNDS:]
                medians[name].append(statistics.median(map(float, times)))
        for name, each in medians.items():
            print(f"{name:<12}", *(f"{it:7.1f}" for it in sorted(each)), "ms")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
