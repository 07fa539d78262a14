#!/usr/bin/env python3
"""An experiment: runs the start of `restart-in-crash`, and sums up the trace of its restart."""
import json, os, re, shutil, subprocess, sys
from pathlib import Path

seconds, extra = sys.argv[1], sys.argv[2:]
work = Path(os.environ.get("WORK", "target/trace")); shutil.rmtree(work, ignore_errors=True); work.mkdir(parents=True)
text = Path("drills/restart-in-crash.toml").read_text().replace('"80s"', f'"{seconds}s"')
(work / "s.toml").write_text(text)
run = subprocess.run(["target/release/tidewater", "drill", work / "s.toml", "--json", "--data", work / "data", *extra], capture_output=True, text=True)
try:
    result = json.loads(run.stdout); m = result["measured"]
except Exception:
    sys.exit(run.stdout[-500:] + run.stderr[-1000:])
due = 40 * 80 + (int(seconds) - 40) * 40
print(f"lost {due * (1 - m['served']):.0f}k out {m['outage_max_ms']:.0f} stolen {result['stolen_cores']} proof {m['proof_p99_ms']:.0f} viol {len(result['violations'])} {result['missed']}", {k: v // 1000 for k, v in result["refusals"].items() if v > 3000})
logs = [[(int(w[1]), w[2], w[3:]) for w in (l.split() for l in p.read_text().splitlines() if l.startswith("T "))] for p in sorted(work.glob("data/logs/tidewater-?.log"))]
starts = [max(t for t, k, w in log if w[0] == "start") for log in logs]
zero = min(starts)
killed = max(t for log in logs for t, k, w in log if t < zero)
lead, log = min((t, n) for n, log in enumerate(logs) for t, k, w in log if t > zero and w[0] == "lead")
early = sum(sum(map(int, w[9:13])) for l in logs for t, k, w in l if t < zero and k == "C")
print("shed before", early, "down", (zero - killed) // 1000, "leader", log, *(f"{w[0]} {(t - zero) // 1000}" for t, k, w in logs[log] if t >= zero and k == "L"))
for n, l in enumerate(logs):
    xs = [(t, *map(int, w)) for t, k, w in l if k == "X" and t > zero]
    old = [x for x in xs if x[2] < killed + 300000]
    if old:
        print(f"r{n} {(old[0][0] - zero) // 1000}-{(old[-1][0] - zero) // 1000} log {(old[-1][2] - old[0][2]) // 1000} exec {sum(x[3] for x in old) // 1000} all {sum(x[4] for x in old) // 1000} thr {sum(x[7] for x in old) / len(old):.1f}")
print("ms in late room wait window expired|unch ready max hold lag commit flow|cmds bg busy thr")
edges = [0, 250, 500, 750, 1000, 1500, 2000, 2500, 3000, 3500, 4000, 5000, 6000, 8000]
for a, b in zip(edges, edges[1:]):
    rows = lambda kind: [list(map(int, w)) for t, k, w in logs[log] if k == kind and a <= (t - lead) / 1000 < b]
    c, x = rows("C") or [[0] * 13], rows("X") or [[0] * 7]
    mean = lambda rows, i: sum(r[i] for r in rows) / len(rows)
    print(b, *(sum(r[i] for r in c) // 1000 for i in range(7, 13)), "|", c[-1][0] // 1000, c[-1][1] // 1000, c[-1][2], f"{mean(c, 3):.1f} {mean(c, 4) / 1000:.0f} {mean(c, 5) / 1000:.0f} {mean(c, 6):.1f}", "|", sum(r[4] for r in x) // 1000, sum(r[5] for r in x) // 1000, sum(r[3] for r in x) // 10 // (b - a), f"{mean(x, 6):.1f}")
if not os.environ.get("WORK"):
    shutil.rmtree(work)
