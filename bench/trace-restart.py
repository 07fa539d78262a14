#!/usr/bin/env python3
"""An experiment: runs the start of `restart-in-crash`, and sums up the trace of its restart."""
import json, os, re, shutil, subprocess, sys, time
from collections import Counter
from pathlib import Path

seconds, extra = sys.argv[1], sys.argv[2:]
work = Path(os.environ.get("WORK", "target/trace")); shutil.rmtree(work, ignore_errors=True); work.mkdir(parents=True)
text = Path("drills/restart-in-crash.toml").read_text().replace('"80s"', f'"{seconds}s"')
(work / "s.toml").write_text(text)
program = os.environ.get("PROGRAM", "target/release/tidewater")
drill = subprocess.Popen([program, "drill", work / "s.toml", "--json", "--data", work / "data", "--plot", work / "plot.svg", *extra], stdout=open(work / "out", "w"), stderr=open(work / "err", "w"))

def own():
    pids = [drill.pid]
    for pid in pids:
        for task in Path(f"/proc/{pid}/task").glob("*"):
            pids += map(int, (task / "children").read_text().split())
    return pids

def sample():
    found = {}
    for pid in own():
        for task in Path(f"/proc/{pid}/task").glob("*"):
            try:
                found[pid, task.name, (task / "comm").read_text().strip()] = list(map(int, (task / "schedstat").read_text().split()[:2]))
            except OSError:
                pass
    return time.time(), found

def led():
    return sum(p.read_bytes()[-400000:].count(b" L lead") for p in work.glob("data/logs/tidewater-?.log") if p.stat().st_mtime > time.time() - 0.5)

samples = []
try:
    while drill.poll() is None and not re.search(r"^ *43s", (work / "err").read_text(), re.M):
        time.sleep(0.1)
    sizes = {p: p.stat().st_size for p in work.glob("data/logs/tidewater-?.log")}
    def tail(p):
        with open(p, "rb") as f:
            f.seek(sizes[p]); return f.read()
    while drill.poll() is None and not any(b"leading" in tail(p) for p in sizes):
        time.sleep(0.03)
    for step in range(3):
        samples.append(sample())
        if step == 1 and os.environ.get("PERF"):
            tid = max((v, k) for k, v in samples[1][1].items() if k[2] == os.environ["PERF"])[1][1]
            subprocess.Popen(["perf", "record", "-q", "-e", "cpu-clock", "-F", "4000", "-t", tid, "-o", work / "perf", "--", "sleep", "1.5"])
        time.sleep(1.4)
except Exception as error:
    print("sampling:", error)
drill.wait()
try:
    result = json.loads((work / "out").read_text()); m = result["measured"]
except Exception:
    sys.exit((work / "err").read_text()[-1000:])
due = 40 * 80 + (int(seconds) - 40) * 40
print(f"lost {due * (1 - m['served']):.0f}k out {m['outage_max_ms']:.0f} stolen {result['stolen_cores']:.1f} proof {m['proof_p99_ms']:.0f} viol {len(result['violations'])} {result['missed']}")
for (t0, a), (t1, b) in zip(samples, samples[1:]):
    used = {k: [(v[i] - a.get(k, [0, 0])[i]) / 1e7 / (t1 - t0) for i in (0, 1)] for k, v in b.items()}
    leader = max((v, k) for k, v in used.items() if k[2] == "lead")[1][0]
    ran, waited, others = Counter(), Counter(), Counter()
    for (pid, _, name), (r, w) in used.items():
        if pid == leader: ran[name[:11]] += r; waited[name[:11]] += w
        else: others[name[:9]] += r
    print(*(f"{k} {v:.0f}/{waited[k]:.0f}" for k, v in ran.most_common(6)), "|", *(f"{k} {v:.0f}" for k, v in others.most_common(7)), f"all {sum(v[0] for v in used.values()):.0f}")
logs = [[(int(w[1]), w[2], w[3:]) for w in (l.split() for l in p.read_text().splitlines() if l.startswith("T "))] for p in sorted(work.glob("data/logs/tidewater-?.log"))]
zero = min(max(t for t, k, w in log if w[0] == "start") for log in logs)
killed = max(t for log in logs for t, k, w in log if t < zero)
lead, log = min((t, n) for n, log in enumerate(logs) for t, k, w in log if t > zero and w[0] == "lead")
early = sum(sum(map(int, w[9:13])) for l in logs for t, k, w in l if t < zero and k == "C")
first = next(t for t, k, w in logs[log] if t > lead and k == "X" and int(w[4]) > 5)
print("before", early, "leader", log, *(f"{w[0]} {(t - zero) // 1000}" for t, k, w in logs[log] if t >= zero and k == "L"), "first", (first - zero) // 1000)
for n, l in enumerate(logs):
    old = [x for x in ((t, *map(int, w)) for t, k, w in l if k == "X" and t > zero) if x[2] < killed + 300000]
    if old:
        print(f"r{n} {(old[0][0] - zero) // 1000}-{(old[-1][0] - zero) // 1000} log {(old[-1][2] - old[0][2]) // 1000} thr {sum(x[7] for x in old) / len(old):.1f}", end=";")
print()
edges = [0, 250, 500, 1000, 1500, 2000, 3000, 4000, 5000]
for a, b in zip(edges, edges[1:]):
    rows = lambda kind: [list(map(int, w)) for t, k, w in logs[log] if k == kind and a <= (t - lead) / 1000 < b]
    c, x = rows("C") or [[0] * 13], rows("X") or [[0] * 7]
    mean = lambda rows, i: sum(r[i] for r in rows) / len(rows)
    print(b, *(sum(r[i] for r in c) // 1000 for i in range(7, 13)), "|", c[-1][0] // 1000, f"{mean(c, 1):.0f} {mean(c, 2):.0f} {mean(c, 4) / 1000:.0f} {mean(c, 5) / 1000:.0f} {mean(c, 6):.1f}", "|", len(x), sum(r[4] for r in x) // 1000, sum(r[5] for r in x) // 1000, sum(r[3] for r in x) // 10 // (b - a))
if (work / "perf").exists():
    report = subprocess.run(["perf", "report", "-i", work / "perf", "--stdio", "--sort", "sym"], capture_output=True, text=True).stdout
    short = lambda name: "::".join(re.sub(r"<[^<>]*>", "", name).split("::")[-2:])[-24:]
    print(*(f"{m[0]} {short(m[1].strip())}," for m in re.findall(r"^ +(\d+\.\d)\d% +\[.\] (.*)", report, re.M)[:24]))
if not os.environ.get("WORK"):
    shutil.rmtree(work)
